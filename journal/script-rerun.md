# Rerun of the testers' scripts

Independent testers left 184 scripts that reproduce their findings of `46be621` and `8e7ec58` on real processes. A model ran all of them against `2322dd9a`, several at a time on 3 cores
with about 25% steal time. The verdicts are model-labelled.

| Result | Scripts | IDs |
|---|--:|---|
| Pass unchanged | 157 | |
| Pass after an adaptation | 18 | Below |
| Failed, and are fixed | 2 | [client-3](bugs/client-3-unlisted-lag.md), a regression; [report-1](bugs/report-1-crash-loop-starves-shards.md), which had been neither fixed nor listed |
| Fail as documented | 5 | K28, a known issue; K10, K12, K27 and K30, limits of the failure model |
| Obsolete | 2 | operations-11 mixes releases; client-10 expects a client to change its cluster |

None showed a lost write or a wrong diff. Most ran once, so a race may have been missed. The controls of 64 scripts ran, including all that were adapted or failed, except K12, leads-1, review-4 and the obsolete ones.

## Adaptations

| Change of the product | Scripts |
|---|---|
| `cluster recover` exists | stress-2, stress-3 |
| Shards pass on only for a fenced sink; a paused member keeps them for 5 minutes | K1, K20, connectors-5, connectors-7 |
| A group's pipe needs confirmations | cli-3; report-1 uses files |
| `token revoke` exits with 7 beside a cut-off node | K8, leads-1 |
| `placement/` is `cluster/` | leads-11, operations-9, replication-5 |
| `confirm-disk` needs `--marker-deleted`; an upgrade is a full stop | operations-6; operations-15 |
| A hold covers diffs from the consumer's own cursors, not from those of `/v1/shards` | K29 |
| The indexer uses HTTP | connectors-9 |
| 80 MB of writes no longer always give a run file | storage-3 |
| An import writes in a few steps | adoption-2 |

review-4 did not fill its socket in 90 s beside six other scripts, and passed in 46 s beside one. K2 passes because a sole replica refuses its disk; its control now confirms the disk.

## Lessons

- client-3 had a regression test, which ran without pushes. The script kept testing the promise when the mechanism changed.
- adoption-2 passed unchanged for a wrong reason: its import no longer produced many batches. With single writes, `Poll` is on time, and `Follow` had not delivered the marker by then.
- K23 passed its one run, at a quarter of the load generator's rate. That does not close it.
