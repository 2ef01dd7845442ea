# record-6: Replication stayed stalled for 12 s after packet loss ended

- **Found by:** an independent tester of recorded histories (a model).
- **Symptom:** After 55 s without large packets, the first commit took 12.5 s.
- **Cause:** Each stall doubled the bulk link's timeout, and the last connection then waited in TCP's backoff.
- **Fix:** The raised timeout does not apply once the kernel has retransmitted for a second without an acknowledgement. From Linux 6.15 on, the capped retransmission interval of record-8 helps too: with that alone the commit took 0.9 s.
- **Test:** `TestRaisedTimeoutDoesNotOutlastPacketLoss`.
- **Cost and limits:** A loss of a second restarts a large message. Only Linux reports the retransmissions.
