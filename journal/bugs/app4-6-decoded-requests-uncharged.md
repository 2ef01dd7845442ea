# app4-6: gRPC range reads take a node to three times its memory limit

- **Found by:** an independent tester of the clients and connectors (a model).
- **Symptom:** With `--memory-limit 1GiB`, 600 concurrent `ReadRanges` of 65,536 short ranges took a node past 3,000 MiB.
- **Cause:** The registrar decoded a request and then reserved its encoded size. A decoded short range takes over ten times that.
- **Fix:** For every method with one request message, the registrar counts the nested messages and list elements in the encoding, reserves their memory, and only then decodes. The estimate raises a reservation to at most a quarter of the budget, so a sole request still fits on a small node. The same load peaked at 1,023 MiB. Since tmem-1, decoded ranges count toward a limit of their own.
- **Test:** `TestRequestIsReservedAtItsDecodedSize`; `TestSoleRequestWithTheMostRangesSucceeds` checks the documented maximum.
- **Cost:** One more pass over the fields of each request. A request with over about 120 nested messages can get `overloaded` while memory is short.
- **Open:** With 400 such callers no read completed in 10 s, before or after the fix. From the code, their incomplete messages fill the part of the budget that admitted reads wait for. No fix was built; `TestIncompleteMessagesLeaveRoomForAdmittedReads` expects the failure. With 100 callers that retry, 43 reads completed in 10 s, against 81 before (one run each).
