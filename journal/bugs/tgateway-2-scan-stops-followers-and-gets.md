# tgateway-2: beside many followers, one scan stops every follower and get

- **Found by:** an independent tester of the fix of [overload-4](overload-4-http-followers-stay-stale.md) (a model).
- **Symptom:** 195 followers held 70 of 96 MiB, and a scan raised that to 102. No follower got a change for the scan's 9 s, and small gets were refused. A slower reader of the scan was disconnected as stalled.
- **Cause:** `hasRoom` admitted the scan on two thirds of what the followers left to `Bulk`, 9 MiB, and the budget then charged all 32.
- **Fix:** A scan of all shards reserves at most those two thirds, and sizes its pages to its reservation. The tester's case now holds 79 MiB, and changes and gets take under 0.1 s.
  A request that cannot shrink, such as a large value or a range read, is still admitted on a capped size. The budget records the rest as an overdraft, which counts against `Bulk` and further overdrafts, but not against live pages and small requests.
- **Rejected:** Admitting every request on its whole size. A follower's large page would never fit beside the followers, and it waits without a timeout. Charging only the capped size: the gauge would be wrong, and further large requests would be admitted.
- **Test:** `TestGateway/ScanFitsBesideFollowers`, `TestOverdraftLeavesRoomForLivePagesAndSmallRequests`.
- **Cost:** Such a scan reads smaller pages. During an overdraft the node can exceed its budget by that much, and a slow reader of that request can still be disconnected.
