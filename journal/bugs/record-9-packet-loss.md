# record-9: subscribers were late after packet loss (partly open)

- **Found by:** an independent tester of recorded client histories (a model).
- **Symptom:** After 12 s of 60% loss, about 20 of 120 deliveries were late, by up to 9.5 s.
- **Cause:** A new connection waited in TCP's retransmission backoff, and no other relay was asked.
- **Fix:** Those of [record-8](record-8-tcp-backoff.md) and [client-12](client-12-paused-relay.md). A cap that followed the round trip of the handshake
  left 5 of 120 late, since a lost packet inflates that sample. With a fixed cap the slowest took 0.9 s.
- **Test:** Those of the two fixes.
- **Cost and limits:** It needs Linux 6.15 on both ends.
