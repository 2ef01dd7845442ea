# rec-3: with TLS, a node that received no large packets kept its shards

- **Found by:** an independent tester of the core under recorded load (a model).
- **Symptom:** With TLS, and packets above 1,400 bytes to one of three nodes dropped, its two shards took no write of 3,000 bytes in 60 s.
- **Cause:** The fix of [hist-3](hist-3-leader-that-receives-no-large-packets.md) measured only established bulk connections, which time out within a second. A replacement never got that far, because its ClientHello is a large packet too.
- **Fix:** A bulk link also reports a stall while the kernel retransmits its newest handshake. A refusal, a failed lookup, an unanswered SYN and a handshake that the peer's kernel has acknowledged do not count. TLS is unchanged. The shards resume within 5 s.
  That alone spread a wrong verdict to TLS that already occurred without it: with one node down, a sender that lost its own large packets made the third node unhealthy. So a sender now reports a stall only while it hears another peer.
- **Test:** `TestBulkStatusReportsOnlyRetransmittedHandshakesWhileDialling` and `TestStallIsReportedOnlyWhileAnotherPeerIsHeard`. Each fails without its part of the fix.
- **Cost and limits:** One read of `TCP_INFO` per tick during a bulk link's handshake. The open part of hist-3 applies with TLS too. A fault that drops only the SYNs of new connections gives no verdict.
