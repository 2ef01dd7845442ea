# record-8: an open watch resumed 12 s after healing (partly open)

- **Found by:** an independent tester of recorded client histories (a model).
- **Symptom:** An HTTP watch that stayed connected through a cut of 15 s got the latest root after 11.7 s.
- **Cause:** TCP's retransmission interval doubles during the cut.
- **Fix:** Accepted and dialled sockets set `TCP_RTO_MAX_MS` to 1 s. The same case now takes 1.0 s.
- **Test:** `TestWatchThatStaysConnectedConvergesAfterPartition`.
- **Cost and limits:** The option needs Linux 6.15; on other kernels the bug remains. A link with a round trip above 1 s can retransmit needlessly for its first
  10 s, after which the cap is five round trips; that was not measured.
