# Second test of the data plane

A model-labelled independent test, on real processes and 3 cores of a busy machine, from c62dd9c6 to 87da7387. It says nothing about latency.

## Method

Two writers recorded the outcome and position of every put and delete. Four followers at a non-loopback address (plain, slow with a zone, filtered with old values, and one that kept disconnecting) recorded every change.
After each complete diff, a copy had to equal the acknowledged writes up to that position. Gets and a final scan were checked against the same record. Values were random bytes, JSON or 18 symbols, in runs and mixed.

| Run | Acknowledged writes; diffs compared | Result |
|---|---|---|
| 60,000 writes/s; kills of one, two and all nodes, pause, partitions, wipes, swapped addresses | 5.9 million; 17,029 | Exact |
| Saturated, 110,000 to 265,000 writes/s outside a client's partition; kills, stops, pause, partitions | 13.5 million; 29,389 | Exact |
| The same faults beside builds, with a retention of 40 s | 8.2 million; 19,854 | The disconnecting follower got `resnapshot`, so the run failed. See below |
| Values up to 1 MB, 4 nodes, a hold; kills, wipe, swaps | 129,000; 33,595 | Exact. A faster run was aborted for disk space, and not validated |
| Two or three full disks, with a hold, a growing filler and kills; 5 runs | 1.4 million; 76,994 | Exact, and no refused write applied; [plane-6](bugs/plane-6-growing-filler-takes-the-reserve.md) |
| A frozen filesystem, then a full disk and a kill of all nodes | 607,000; 25,140 | Exact. The frozen node's replicas were replaced |
| Four rotations of a token and of the CA under `follow --group`, `watch` and a piped `import`, with kills | 19,969 keys | No command exited, and the copies were exact |
| 8e7ec58 killed at 40,000 writes/s, and the upgrade killed twice | 94,466 keys | None of 792 recorded keys was lost, and an old follower's cursors continued exactly |
| A wrong `--advertise` | | [plane-3](bugs/plane-3-alias-of-a-members-address.md), [plane-4](bugs/plane-4-connection-to-a-former-address.md), [plane-5](bugs/plane-5-hint-outlives-a-corrected-address.md) |

`rootdiff check` passed with seeds 770101 and 770102. With fault hooks and small limits, on cores that two other loads shared, it failed three times. They were [traced later](promise-check.md#three-failures-on-overloaded-cores):

| Seed | Failure |
|---|---|
| 770103 | The consumer that was to be held got `resnapshot` at 14 s, with a retention of 8 s, before its hold and before any fault |
| 770104 | No reconciliation finished, so that promise was unchecked |
| 770105 | `remove_node` timed out while the node still hosted 3 groups |

## Open

- The retention of a resumed diff's target runs from the diff's start. With 10 s, a diff that began at 2 s and ended at 9.5 s left a cursor that was refused at 17.6 s. That may explain the `resnapshot` above, which did not recur with more CPU.
- `top keys` listed nothing during an `import`, while `top tokens` counted its writes.
- Tokens' write rate limits and the merge limit of a quorum got no test of their own.
