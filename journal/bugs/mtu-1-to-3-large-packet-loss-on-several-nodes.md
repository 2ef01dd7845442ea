# mtu-1 to mtu-3: the probe rule under two faults at once (open)

- **Found by:** an independent tester (a model), on three real processes with 6 shards, 3 KB writes and small reads through one node, and packets above 1,400 bytes dropped. It ran 30 combinations of faults.
- No write was lost and no answer was wrong. The causes come from reading the code, and no fix has been tried.

| ID | Fault | 8e7ec58 | With [the probe rule](../leadership.md) | Probable cause | Idea |
|---|---|---|---|---|---|
| mtu-1, a regression | Two nodes cannot send large packets | All shards recovered in 2 of 3 runs | 0 of 3 | A probe needs padded replies, although a leader needs only small acknowledgements | Accept an unpadded reply for a forced transfer |
| mtu-2 | The leader cannot receive large packets, and its peers sync in 800 ms | No large write for 30 s | The same, in one run each | Failed link checks and a slow disk both rank as `Avoiding` | Rank failed link checks as worse |
| mtu-3, a regression | No link carries large packets | Reads hung in 0 of 9 runs | 10 of 15 | A large write blocks the gateway's socket, which still receives heartbeats, so `exchange.handleTick` sees no silence. A useless transfer used to end that write | Reset a socket whose sent data has timed out repeatedly |

With all links at 60 kB/s, about 23% fewer writes succeeded than on 8e7ec58, in three pairs of runs. The link checks are the probable cause.

The rule stays, because it fixes the single faults: a leader that alone cannot receive large packets, and the repeated transfers back to one that cannot send them.
