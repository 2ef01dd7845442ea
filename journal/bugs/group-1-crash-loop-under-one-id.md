# group-1 (open): a crash loop under one member ID keeps its shards unread

- **Found by:** an independent tester of the fix of [report-1](report-1-crash-loop-starves-shards.md) (a model), on three real nodes with 8 shards.
- **Symptom:** Beside two healthy members of a fenced group, a third was killed 0.2 s after each start, for 20 s. No change was lost, and the copy was exact afterwards. Each row is one run.

| The third member | Restart delay, s | Changes delayed by over 5 s | Slowest, s |
|---|--:|--:|--:|
| New IDs, stores what it reads | 0.3 | 0 of 522 | 1.9 |
| New IDs, stores nothing | 0.3 | 0 of 487 | 3.0 |
| One ID, stores what it reads | 0.3; 1.2 | 0 of 462; 0 of 577 | 1.8; 2.8 |
| **One ID, stores nothing** | 0.3 | **113 of 498** | **21.6**, the whole loop |

- **Cause,** from reading the code: Each run renews the membership before it expires, so the member is established and keeps its share. Whether the limit of 5 minutes without a confirmation ends such a loop was not run.
- **Reach:** The restarts must come within the lease of 2 s, which a supervisor with a backoff soon exceeds. A group without a fenced sink waits for that member by design.
- **Fix:** None yet. A new process under a known ID could count as a new member, but members with their own cursors send no process ID, and an HTTP member reopens its stream at each gain.
- **Test:** None.
