# K30: a root expires in the receive buffer (open)

- **Found by:** a review of the project's code and notes (a model); an independent tester (a model) reproduced it on real processes.
- **Symptom:** With a retention of 5 s, a subscriber that did not read for 20 s stayed connected, and its first root got `resnapshot`.
- **Cause:** The subscriber's kernel or library had received the root long before the program read it.
- **Fix:** None exists in the present protocol. Until the receive window closes, a node sees the same acknowledgements from a program that reads and one that
  does not, and a watch has no messages from the subscriber. The refusal is explicit, and needs the unread time and the age of the cursor to exceed the
  retention plus its margin.
- **Test:** `TestRootThatWaitedInTheReadersBufferIsDiffable`, an expected failure.
