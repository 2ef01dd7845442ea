# app5-3: a hold passed the cursor of a pipe's reader

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** The reader of a held `follow --name` was killed while it committed a batch, and its stored cursor then got `resnapshot`.
- **Cause:** `follow` reported a batch's cursor as the start of the held range once the pipe was read. A reader stores it later.
- **Fix:** Unless the output is a regular file, the reports have no generations, so the hold keeps all history. Unlike with `DeferConfirmation`, they still have the lag.
- **Test:** `TestHoldCoversTheCursorThatThePipesReaderHasStored`.
- **Cost:** A hold on such a consumer keeps the history of every shard up to its limit, as for an HTTP stream. The listed lag still omits the reader's own delay.
