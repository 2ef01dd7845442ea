# app4-6: gRPC range reads take a node to three times its memory limit

- **Found by:** an independent tester of the clients and connectors (a model).
- **Symptom:** With `--memory-limit 1GiB`, 600 concurrent `ReadRanges` of 65,536 short ranges took a node past 3,000 MiB.
- **Cause:** The registrar decoded a request and then reserved its encoded size. A decoded short range takes over ten times that.
- **Fix:** For every method with one request message, the registrar counts the nested messages and list elements in the encoding, reserves their memory, and only then decodes. The estimate raises a reservation to at most a quarter of the budget, so a sole request still fits on a small node. The same load peaked at 1,023 MiB. Since tmem-1, decoded ranges count toward a limit of their own.
- **Test:** `TestRequestIsReservedAtItsDecodedSize`; `TestSoleRequestWithTheMostRangesSucceeds` checks the documented maximum.
- **Cost:** One more pass over the fields of each request. A request with over about 120 nested messages can get `overloaded` while memory is short.
- **Second fix:** With 400 such callers hardly a read completed, because their incomplete messages could fill all of the budget that admitted reads wait for. They and the undecoded ones now have 5/8 of it, and stalled ones beyond that are evicted
  (`TestIncompleteMessagesLeaveRoomForAdmittedReads`). On 4 cores, 400 callers that retry at once completed 59 reads in 6 s instead of 10, and 100 callers 120 instead of 74 (one run each). 10 callers complete 880: a refused request of 1.3 MB has still been received.
