# Failure detection in the peer transport

## Problem

Traffic must flow within 0.5 s after a partition heals, but TCP's retransmission timeout grows to two minutes and gRPC's
keepalive cannot go below 10 s. A short application timeout has the opposite fault: on a busy machine or a slow link it
closes healthy connections, and the handshakes add load.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Assessment |
|---|---|
| `TCP_USER_TIMEOUT` | Unaffected by a busy peer, but Linux-only, and blind to a paused process or a proxy |
| Close after a fixed silence | Each false alarm loses the messages in flight. A message that takes longer than the timeout never arrives. |
| Two streams on one connection | Heartbeats still wait behind entries in the socket buffer |
| **A connection per class; dial a replacement before closing; adaptive timeout** | A false alarm costs one dial, and loses nothing if the old stream answers first |

Acknowledgements are requested only with data, so an unused link sends nothing, and it closes after a minute. Connection
attempts overlap, one every 200 ms, so recovery does not depend on the kernel's SYN retransmission after 1 s.

## Results

Loopback on a shared 32-core virtual machine. Partitions dropped all packets with nftables in a private network
namespace; the times include starting `nft`.

| Measure | Result |
|---|---|
| First message after a 5-minute partition | 31, 53, 143 ms |
| After 0.5, 0.7, 1, 3 and 10 s | 75, 76, 177, 60, 41 ms |
| SIGKILL until `PeerGone`, small process, 10 runs | 2.7–4.4 ms |
| One 100-byte message at a time (`BenchmarkSend`) | 45–48 µs |
| 100-byte messages, 4,096 in flight | 182–189 ns each |
| 8 KiB messages, 256 in flight | 1.27–1.39 GB/s |

## Failure

The raised timeout first halved every 10 s without a stall. A 1 MiB message on a 100 KiB/s link takes 10.2 s, so the timeout
shrank while the message was in flight and it did not arrive (`TestLargeMessageCrossesSlowNetwork`). It now halves only
after 10 s in which the base timeout would have sufficed.
