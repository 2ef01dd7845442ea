# Checking the promises

## Problem

The package tests were written together with the code that they test, and none of them runs the whole system under load and faults.
`rootdiff check` was written from the requirements and the public documents by someone else. The product's source was read for its wiring
and to place the hooks and planted bugs, not to decide what is right.

The hard requirement is to recompute *every* announced root. That needs a shard's exact contents at a position, but writes that commit together
share a position, and some writes have no known outcome.

## Knowing the contents

| Option | Why not, or result |
|---|---|
| Fetch each root's contents with a diff and hash them | Not built. It checks diffs against diffs, and with an 8 s retention a root can expire during a fault before it is fetched |
| Resolve unknown outcomes by retrying with an idempotency key | Not built. Every write would take the idempotency path, which would hide a bug in session deduplication |
| Search all subsets of the unknown writes at each root | Not built. A 100 s run has about 750 unknown writes, and those that never applied stay candidates for ever |
| **Receipts, and a small search** | Chosen |

Most keys belong to one pipelined writer per shard, whose order is known. Only three keys per shard are contended. A write with a short timeout also
creates a key of its own, its receipt, so the final contents say whether it applied. What stays open at a root is the order of a few contended writes and
the position of a few unknown ones, and the root's hash selects among those. The same receipts take the writes that never applied out of porcupine's input.

The root check works per key, so it would accept a mixture of two contended batches that share a position. Porcupine checks their atomicity.

## Power loss and clock jumps on one machine

A build tag would leave hooks in the product's source. Buffering unsynced writes in the node's memory would make every SIGKILL a power loss, and
lose the case of a kill with an intact page cache. The hooks are instead added by `go build -overlay`: writes go to the real files with an undo record, and a signal
undoes the unsynced ones. An fsync takes about 0.1 ms here, so a random instant would rarely find unsynced data. Syncs therefore hang for the last 100 ms. Directory operations
are not undone; the package tests on the crashable filesystem cover those.

At the default thresholds a shard in this workload fills a memtable only every 30 to 60 s (estimated from its write rate), so the first passing runs said little
about checkpoints, compaction or snapshots. `-small-limits` flushes every 12 to 24 roots and keeps 3 MiB of log.

## Failures

All runs shared a 32-core machine with other work, at load averages of 30 to 190.

| Run | Failure | Cause | Fix |
|---|---|---|---|
| Seed 21 | `convergence`: 2.29 s after `cluster_restart` | Product. Start-up took 0.7 to 1.6 s, and replicas then waited a full election timeout (0.65 s) for a leader that could not exist | A restarted replica pre-votes after one tick. Before it, the slowest doorbell of a run was 0.45 to 2.29 s, median 1.42 s (10 runs); after it, 0.54 to 1.96 s, median 1.05 s (20 runs) |
| Seed 34 | Aborted in `cluster_power_loss` | Checker. It removed the node's confirmation file after a read that had failed just before the file appeared | Remove it only after reading it |
| Planted `dropped_delete`, first form | **The check passed** | The page's change count no longer matched, so the client returned an error instead of a wrong diff, and the checker ignored diff errors | A diff that keeps failing outside a fault is now a violation. That form is kept as `malformed_page`; `dropped_delete` now keeps the count consistent |
| Planted `vote_from_old_disk` | Found, but `writes_durable` was `unchecked` | The lost writes left sessions stuck, the run aborted, and the final contents were never read | They are now read after an abort too |
| Seeds 41, 43, 45, 47, 49, 61, 62 | `diffs_exact`: failed without a fault | Checker. The new rule counted `invalid_argument` for another shard's cursor, which is an explicit refusal | That one case is exempt. The saved histories then passed |
| Seed 71, nodes built with `-race` | `convergence`: up to 3.72 s after `cluster_power_loss` | The instrumented nodes took up to 1.7 s to start, at a load average above 150. The rest was not traced | None. The run was for data races, and found none |
| Seed 81, 64 shards on 7 nodes | `commits_unaffected`: a write took 5.1 s | Checker. The workload starts by writing 3 MiB per shard, and the median was 3.9 s before any subscriber stalled. That burst also inflated the baseline of smaller runs | The baseline starts after the burst. The seed then passed a 45 s run, with a slowest write of 138 ms |

No run of the unmodified product lost a write, announced a wrong root or returned a wrong diff.

A replica that corrupts itself is rebuilt without any client noticing, so the check also fails if a node with undamaged files logs an error.

## Results

Commit `0c7b422`, seeds 101 to 120, 2 minutes each, seven at a time, with hooks; the seeds not divisible by 3 with `-small-limits`. All 20 passed:
479 faults, 3,558,580 acknowledged writes, 277,414 recomputed roots and 24,644 diffs. Nineteen runs injected all 23 kinds. Seven runs took 11.7 cores together.

Earlier runs also passed with 5 replicas on 6 nodes, with 8,000 writes per second and a 20 s retention, with `--endpoints` and a pause from outside, and
with `--shared` beside `bench peak --scale 0.02`. All nine planted bugs were found.

In each of the 20 runs the slowest doorbell followed the restart of a majority, where the 2 s include the nodes' start-up. Three were within 0.2 s of the limit.
A larger log takes longer to replay, so there the limit is a property of this workload and not of the design.

## Second check, after the last fixes

Another reader listed the promises again. These had no validator:

| Promise | How it is checked |
|---|---|
| Idempotency keys | All attempts of a write, through any client or HTTP, are one write in the history. A second application then shows as an unexplained root, and a repeat must return the first position |
| A no-op keeps the position | Under load each position has real changes too, which would hide an advance. The no-ops are therefore sent in the pauses, between two reads of the root |
| `write_loop` | A follower that rewrites its own key must get exactly 32 write-backs, also during faults |
| Proofs | A second verifier, written from the format's document, and the model's value at the proof's root |
| Diffs through HTTP | One diff in five, with the same validators |
| `CaughtUp` with a shared target | No two followers ever had the same cursor, so the shared target was never used. Three now return together. `CaughtUp` must cover the writes acknowledged before the call |

### Runs

| Run | Result |
|---|---|
| Seed 200, with 4 nodes and the checker on 2 shared cores | Failed `repeats_idempotent`: the checker recorded the position of a failed condition for a repeat but not for the first attempt. It now records neither. Failed `convergence`, 2.6 s after `cluster_restart`: the first node took 2.0 s to start, and another was still starting after 3.2 s |
| Seed 201, the same 2 cores, `kill` and `partition` only | Passed |
| Seed 202, the same 2 cores, five kinds of fault | Passed |
| `c4f1f7b`, seeds 301–320 with `-small-limits`, three per 8-core machine at about 90% CPU | **16 passed.** See below for 304, 307, 313 and 318 |
| `c4f1f7b`, seeds 321–324, release binary | Passed |
| `c4f1f7b`, seeds 400–403 and 410–413, separate machines, close to [schedules A and B](separate-machines.md) without clock changes | Passed. Latest root within 0.94 s of the window's end (410's figure was not kept) |
| `c4f1f7b`, seed 500, `--shared` beside `bench peak`, no faults | Passed. The benchmark had no violation but **failed** its limit of 1 s: the worst shard's apply p99 was 1.25 s |
| `c2c2e2f`, seed 501, the same with a power loss and a partition | Passed. The benchmark had no violation and **failed** the same limit, with 2.16 s |
| `c2c2e2f`, seeds 307 and 313, after their fixes | Passed |
| `6c35d63`, seeds 331–350 with `-small-limits`; 351 and 352 with the release binary; 304 and 318 again | Passed |
| `6c35d63`, seeds 420–423, separate machines, ending with a power loss of all | Passed. Latest root within 1.00 s |
| `6c35d63`, seed 502, as 501 but with other load machines | Passed, and so did the benchmark, with 0.93 s |

In 500 and 501 the same one of four load machines failed, and in 500 its writes were twice as slow as the others'. The worst shard was one that the checker also loads.
The two possible causes were not separated.

### Failures

No run lost a write or returned a wrong answer. A seed does not fix the timing, so a repeat that passes proves little; the two product fixes have tests that fail without them.

| Seed | Failure | Cause | Fix |
|---|---|---|---|
| 307 | `cluster_recovers`: removing a dead node did not finish in 60 s | Product. A node joined just after another was killed. The metadata group began to grow from 3 voters to all 5 nodes, and could not finish without the dead one. It shrinks only when no change is in progress, and there was no substitute | The planner returns to the present voters, and shrinks from there. A *shard* that is moving to a node that dies still waits for the repair grace |
| 318 | `convergence`: 2.22 s after `old_disk_election` | Product. A recovering replica takes a term without campaigning in it. The only electable replica can learn that term from a rejected pre-vote, and then waited a whole vote timeout. This was deduced from the skipped epoch and reproduced in the simulator; the full 2.22 s was not | It campaigns again after its rank's delay. Longest simulated gap: 890 ms before, 390 ms after. Slowest doorbell in four runs of that fault alone: 1.42–1.57 s before (with debug logging requested), 1.10–1.23 s after. 6,000 simulated schedules passed |
| 313 | `cluster_recovers`: a killed node never served again | Local cluster. Its proxy never listened again. That port, 20480, was in the machine's ephemeral range (16384–32767), so an outgoing connection had most likely taken it | Ports are picked below 16384 |
| 304 | `proofs_valid`: a read timed out after 2 s, 1 s into the run | Overload. Three checks wrote their initial 24 MiB each at once, writes took up to 2.15 s, and the replica that was asked lagged | None. The validator still rejects this, although no read latency is promised |

## Intermittent failures of the tests

Two tests failed on an idle 32-core machine, and repeating the suites on overloaded cores found three more. None was a fault of the product.

| Test | Failure | Cause | Fix |
|---|---|---|---|
| Planted `generation_reset` | `issue_order` held, and the nodes exited about 290 times | The store refuses a position that descends, and that stops the node. A client saw the reset only if its acknowledgement left before the exit | The bug now removes that guard too. No node exits, and each leader change gives a violation |
| `TestScanAndLiveDiffReadLittle` | A live diff read 539,133 bytes | The unseeded flush jitter started a flush within the 20 roots of the diff, and the test then started another. A store keeps only the latest flushed memtable, by design. Of 300 seeds 11 failed, exactly those with such a flush, and two with the same byte count | The jitter has a seed. The test writes its last roots within the minimum age of a memtable, and asserts that no flush lies among them |
| Any check, under overload | `linearizable`: no order was found in 20 s | Checker. A write that timed out and applied had no return time unless a read saw its receipt, and each such write can double porcupine's search | The first root that contains the receipt bounds it, which is also stricter. On 36 valid shard histories with 8 to 29 such writes, 3 exceeded 5 s before; the slowest now takes 25 ms |
| Operations under load | The stall of subscribers lasted until 22 s, into the fault window | The stall waits for 1,200 doorbells, whose rate falls with load, but the test began its procedure at a fixed time | The checker opens the window after the stall, and tells the test. The window's length is the same |
| `TestTokensWithoutMetadataLeader` | `unavailable` from a restarted node | The test took `/livez` for the end of the start-up | It waits until an administrator is served |

One more failure was the product's. `TestGracefulStopAnswersAcceptedRequests` had passed only because the local cluster's readiness probe went through the node that it stops. A gateway that had served no request
knew no node but its own, whose listener was closed, so it could not answer a write that it had accepted (15 of 15 runs). A stopping node now loads the topology first.

The lost writes of `acknowledge_before_fsync` and `vote_from_old_disk` showed in `writes_durable` mainly through the final contents. That needs every shard to be readable
after an aborted run, and the lost keys not to have been written again. Each read with a proof is now compared with the acknowledged writes as well.

Each of the nine planted bugs was then run three times before that change and three times after it, four or five at a time on 8 to 10 busy cores. All 54 runs gave the required verdicts. The smallest counts were
6 violations of `issue_order` (`generation_reset`) and 6 of the 8 shards for `linearizable` (`stale_read`). Run one after another the bugs take 686 s, so CI runs five at a time at a low priority.

## Scans and HTTP streams

A scan does not name its roots, so they cannot be looked up. It covers only the pipelined writers' keys, whose order of writes is known: a shard's records must equal the contents after some write
between the last acknowledged before the call and the last issued before the return. Batches through HTTP come from the idempotent writer, which retries until it has an answer. Sent once, such a batch could apply
during a later pause and move a position that `no_op_keeps_position` expects to stay. A follow event names its target only at the end of a diff, so the checker joins a diff's events into one batch.

## Third check, after eviction, collectors and the windowed replay

This section was written by an AI model that wrote none of the code or tests that it judges.

### What the check did not reach

A node binary with coverage counters, written out every 3 s because nodes are killed, showed which lines a run executes. The trees of a run take about 1 MB a node, against a budget of hundreds of MB,
so by the thresholds no earlier run had evicted a leaf, written a checkpoint in steps, or used a collector. After the changes to `-small-limits` and with the new `-large-cluster`, one run made 26,000 evictions,
127,000 pending deltas and 215 replays of a tree, in which it evicted 803 times and wrote 48 segments. It also ran the collectors, the moves between relays and the closing of idle streams.
A smaller block size did not produce heartbeat delegates, since every node of a small cluster is a relay; that patch was dropped.

Reading the same code found no further fault in the recycling of leaves, the pending deltas, the log's window, the collectors' confirmations or the closing of idle streams.

### Verdicts on changed tests (judged by a model)

| Change | Verdict | Action |
|---|---|---|
| `linearizable` bounds an unknown write by the first root with its receipt | Stricter, and sound: that root was committed when it was seen | |
| Scans, HTTP streams and batches; proof reads in `writes_durable` | Stricter. The three Go watchers and followers remain, and the stall counts only their doorbells | |
| `generation_reset` also removes the store's guard | As strict. The same verdicts are required | |
| Planted bugs run concurrently, at low priority | **Looser.** Overload alone can violate `linearizable` and `diffs_exact`, so three bugs could count as found without being found | They must now produce the violation's own text |
| The fault window of the operations tests opens after the stall | The stall's length is no promise, and the window is as long. **Looser** in one respect: the procedure began 1 s earlier in the window | The second is restored |
| `TestScanAndLiveDiffReadLittle` excludes a second flush | As strict: the same limits, with its premise asserted | |
| The flush jitter has a seed | **Looser** for `TestEveryDiffEqualsModel`, whose six seeds then shared one jitter seed | Each has its own |
| That test's tree budgets are 2, 8 and 20 KiB instead of 8 | Broader, with the same seeds | |
| `TestTokensWithoutMetadataLeader` waits for the start-up | As strict. It now also requires that a revoked token is refused | |
| `TestCertificatesAndAuthorityReload` wrote once before it killed two nodes | **Looser:** the kill no longer met the elections that the new CA causes | The write is removed; 21 of 21 runs pass |
| `TestMetadataGroupAbandonsChangeToDeadNode` waits for convergence instead of 10 rounds | **Looser:** up to 2,000 rounds | It must converge in 10 |
| `TestMoveToFailedTargetIsRedirected` replaces the test of a dead target | More cases in fewer rounds, but it lost the assertion that the move ends | Restored |
| Tests of `Transport.Call` and `Tree.Unload` are deleted | Their subjects are gone. Eviction has its own tests, and the order-independence test evicts at more points | |

### Runs

| Commit | Run | Result |
|---|---|---|
| Before the election fix | Seeds 601–605, new limits, on a busy machine | 4 passed; see 603 below |
| `53fbfab` | Seeds 620–623; 620 with `-race` in nodes and clients | Passed, with no data race |
| `5460fde` | Seed 630, `--shared` beside `bench peak --scale 0.02` | Passed |
| `847bcf9` | Seeds 701–714 | Passed: 327 faults, 2,566,190 writes, slowest doorbell 1.31 s |
| `e9d0714` | Seeds 741–761 | Passed: 491 faults, 4,033,044 writes, slowest doorbell 1.02 s |
| `e9d0714` | Seed 730, beside `bench peak` at 300,000 writes/s, with a kill and a pause | Passed. The benchmark had no violation or failed write, and reported failure for 596 disconnections, about the killed node's share of 3,000 consumers |
| `e9d0714` | Seeds 800–840 on [separate machines](separate-machines.md) | 802, 803 and 840 failed |

### Failures

| Seed | Failure | Cause | Fix |
|---|---|---|---|
| 603, at the lowest priority, load average 100 | `convergence`: 2.01 s after `old_disk_election` | With a 3 MiB log both other replicas need a snapshot before the new leader can commit. The run's log does not show that, so the fault was traced alone on an idle machine (613–616, 18 faults): up to 0.79 s for the election and 0.25 s for the snapshots, 1.06 s in all. The rest is attributed to the overload. The election was slow because a replica that learned a term from a rejected pre-vote waited for its rank a second time | It campaigns on the next tick. Simulated gap for the last rank: 720 ms before, 390 ms after; 3,000 schedules passed. The guarantee now names the snapshot |
| 611, 612, load average 700 | `commits_unaffected` (6.4 s); `convergence` (3.4 s) | Traces for the row above, beside a cluster of 1,000 nodes. Each step that needs an fsync took about 0.3 s | None: the nodes had no spare CPU |

## Fourth check, after the background replay

This section was written by an AI model that wrote none of the code or tests that it judges. It did write the fixes below, and nobody else has reviewed them.

### What the check missed

| Gap | Change |
|---|---|
| A shard that a heartbeat does not list is current. Scenarios checked only that a cut-off shard is listed at some time | `staleness_reported`. Its 3.5 s are the documented 1.5 s plus the 2 s for a delivery, and were set before the first run. It found two product faults |
| Only one node was ever killed during its recovery, but Raft now commits before the shards open | The fault `interrupted_recovery` |
| Without `--binary`, the documented `./rootdiff-faults check` did not find its own hooks, and left out power loss and clock jumps | Fixed. The report did list them as not injected |
| Scans and HTTP had no planted bug | `scan_mixes_roots` (55 violations in its first run), `http_drops_events` (40 in diffs, 238 in doorbells, 2,017 in follows) and `http_ignores_idempotency_key` (382) |
| With `-small-limits` a replay took one step | Steps of 3 entries, and 2 urgent steps or 1 background step at a time |

Temporary counters showed what the replay reaches. The "slow" build also slept up to 200 ms before opening a shard and up to 1 ms in each step. It is not kept, since the sleeps count against `convergence`.

| Build | Shards opened | Steps that left entries | Steps as the leader | Steps during which a snapshot began |
|---|--:|--:|--:|--:|
| Earlier `-small-limits`, one run | 384 | 1 | 0 | 0 |
| New `-small-limits`, two runs | 514 | 8,041 | 57 | 0 |
| Slow, two runs | 443 | 15,022 | 823 | 9 |

### Verdicts on changed tests (judged by a model)

No test was loosened from `1e4f530` to `ea02200`. The simulation's split keeps its seeds, faults and assertions. The gateway's fixture has a limiter that closes no connection, which `test/stalls` covers.
`testWatch` now requires a refusal where it required an empty event ID. The benchmark omits a partial CPU time instead of understating it.

### Runs

Each ran for 2 minutes with `-small-limits`, up to three on 6 shared cores, at load averages of 70 to 600. None lost a write or returned a wrong root, diff or scan.
Seeds 901, 903, 905 and 906 first refused to start, which exposed the `--binary` fault.

| Code | Seeds | Faults | Result |
|---|---|---|---|
| `441e20a` | 901, 903 (earlier limits), 906 (slow) | Restarts, reboots, power losses | Passed; slowest doorbell 0.59 s |
| `441e20a` | 902 (slow), 904 | Old, empty and damaged disks, drains, reboots | Passed |
| `441e20a` | 905 (slow) | Removals, drains, restarts, power losses, damage | **Failed** `cluster_recovers` |
| With the new validator | 907, 908 | Network faults; interrupted recoveries, old disks, damage | Passed, with unlisted lags of 3.10 and 3.21 s |
| The same | 909 | `old_disk_election`, `interrupted_recovery`, `partition` | **Failed** `staleness_reported`: 4.91 s |
| `06c4823` and the first fixes | 910 | The same | **Failed** `staleness_reported`: 4.53 s |
| The same | 911 (slow, `-large-cluster`), 912 | Any kind; 9 removals, damage, power losses | Passed |
| `ea02200` and all fixes | 913, 914 (slow, `-large-cluster`), 915 | `old_disk_election`; as 909; network faults | Passed: lags of 1.78, 1.63 and 2.10 s, slowest doorbell 1.07 s |
| `9c7ed2a` and all fixes | 916 | Any kind | Passed: lag 1.44 s, slowest doorbell 0.49 s |

### Failures

Each fix has a test that failed before it.

| Seed | Cause | Fix |
|---|---|---|
| 905 | Local cluster. A new node joined through the first five nodes, which had all been removed | Running nodes come first |
| 909, a follower | Product. After an outage `Follow` stopped listing a shard as soon as its doorbell returned. Until the diff arrived, a copy as old as the outage met the documented test for being current | The shard stays listed until the handler has reached that doorbell |
| 909, watchers | Product. A relay does not list a newly requested shard for 500 ms. A client leaves a relay that lists shards, so a shard without a quorum could look current after each move | In a stream's first second, only a doorbell ends a shard's staleness |
| 910 | The fix above was incomplete: it missed streams that take over from a stale relay, which had been added in the meantime | Each stream has its own first second |

## Fifth check, after the relay trial and the start-up gates

This section was written by an AI model that wrote none of the code or tests that it judges. Its reviews are model-labelled.

### Runs

All ran on one 32-core machine. None lost a write or returned a wrong root, diff or scan. The plain runs took 2 minutes each, seven at a time, at load averages of 100 to 140. Each set of 21 had 8 runs with
`-small-limits`, 7 also with `-large-cluster`, 4 with hooks only and 2 with the release binary. Every run with hooks injected both kinds of power loss, except 1120.

A *peak* run is `--shared` beside `bench peak` at 300,000 writes/s with 3,000 consumers, on 5 nodes. One node is killed for 10 s and another paused for 8 to 11 s. With a *reboot*, all are then killed for 6 s, lose their sync
markers, and start at the window's end, with about 1 GiB of log each in a warm page cache.

| Commit | Seeds | Run | Result |
|---|---|---|---|
| `ec9a5a2` | 1001–1021 | Plain | Passed: 530 faults, 4,404,619 writes, slowest doorbell 0.84 s |
| `ec9a5a2` | 1030 | Peak | Passed, 0.09 s |
| `ec9a5a2` | 1031 | Peak, reboot | **Failed** `convergence`: 3.35 s |
| `ec9a5a2` | 1032 | The same, with the benchmark suspended during the restart | **Failed** `convergence`: 2.16 s |
| `ec9a5a2` | 1206, 1207 | 5 replicas, `-small-limits`; all nodes paused for 4 s, 27 times | **Both failed** `staleness_reported`: 4.04 and 4.12 s |
| `4f7aacf` | 1031 | Peak, reboot | Passed, 1.50 s |
| `4f7aacf` | 1101–1121 | Plain | Passed: 525 faults, 4,173,713 writes, 0.80 s. See 1120 below |
| `4f7aacf` | 1201–1205 | As 1206, 65 pauses | Passed; longest unlisted lag 0.93 s |
| `cb3eb0d` | 1301–1307 | Plain | Passed: 181 faults, 1,428,090 writes, 0.70 s |
| `cb3eb0d` | 1031 | Peak, reboot | Passed, 1.32 s |
| `cb3eb0d` | 1311–1313 | As 1206, 39 pauses | Passed; lag 0.98 s |
| `cb3eb0d` | 1321–1324 | 100 s with hooks and `--faults replace_node,clock_jump`, to trace 1120 | 1321 and 1323 passed. **1322 and 1324 failed** `convergence` |

In each peak run but 1032, whose count was not read, the benchmark verified 10,960 shard copies with no violation or failed write. It reported failure for the disconnections, and after a reboot also for its latency and generator lag.
In the three runs of 1031 its longest write gap was 10.3, 9.2 and 10.9 s, so the gates made the doorbells earlier, but not the writes.

### Failures

| Seed | Cause | Fix |
|---|---|---|
| 1031 | Product. The nodes were up after 0.39 to 0.77 s, but the first roots of the 8 shards came one by one from 1.10 to 3.06 s. Meanwhile the recovered shards took a backlog of up to 1.2 million writes/s, and 31 cores were busy | A node admits writes and reads only after its shards have recovered; see [restart-time.md](restart-time.md) |
| 1032 | Four nodes were up after 0.3 s and the fifth after 1.89 s. The roots followed within 0.27 s. **Why that node was slow is unknown**; a build had run on the machine seconds before. As a control for 1031 the run is inconclusive | None |
| 1206, 1207 | Product, first seen on [separate machines](separate-machines.md). After a pause, a new confirmation was paired with the root published before it. These two runs show that the schedule finds the fault | An overdue publish point ends the confirmation |
| 1322, 1324 | Product. A client that only watches refreshes its topology only when it leaves a relay or tries another. Its four endpoints and the other nodes that it knew were replaced while its relay lived. When that was replaced too, it had no address left. It listed its shards as stale. This is deduced from the source and from its last doorbell, which came at the kill of a node | It refreshes when a frame names an unknown relay (`2102f7d`). Seeds 1321–1328 then passed, run by the fix's author |
| 1120, 1321 (both passed) | Product. Removing a dead node took about 60 s, which is also the checker's limit. In 1321, a move for balance was planned 0.9 s after the kill, and kept the replica on the dead node. A move ends only when all desired replicas are current, and during a move the planner evicts a voter only after the repair grace. The logs of 1120 were not kept | The planner evicts a draining voter that is down also during a move; see [placement.md](placement.md#failures) |

While all nodes were down, the benchmark's process with its 3,000 consumers used 19 to 22 cores, against 7 normally. One attempt to profile that failed: it overlapped another run, and its profile covered only 1 s.
With `--endpoints`, a restart of a node also made the benchmark's node counters wrong; `diff_sent_bytes` was negative. What a node counted after its last scrape is lost, so they are now left out in that case.

### Review

No test was loosened from `ea02200` to `cb3eb0d`. The product changes from `0c328f4` to `cb3eb0d` showed no data race or wrong answer, and these weaknesses:

| Change | Finding |
|---|---|
| Confirmation of published roots | The first fix dated an unpublished change by its local application, so it missed a follower that learns of the commit after the pause. 65 pauses did not show that. `cb3eb0d` covers it, and its changed test requires that case |
| Relay trial | It compares the numbers of stale shards, not the sets. A client can stay on a relay that lacks one shard although a worse relay has it. The shard is listed as stale |
| Redialling | While half of the collectors are down, a substitute feed can wait 9.6 s between attempts, until the planner has replaced them |
| Preloaded stores | `Restore` does not discard a preloaded store. That is safe only because a replica refuses a snapshot until its machine is open |

## Sixth check, after the catalog, the shorter log and the dial budgets

This section was written by an AI model that wrote none of the product code that it judges. It did write the fault `damaged_catalog`, which nobody else has reviewed. Its reviews are model-labelled.

### New promises

| Promise since `027c648` | Checked by |
|---|---|
| A catalog is a cache, and may be lost | **Missed.** `damaged_segment` hits a catalog rarely, on one node, and then permits errors and a rebuild. The new `damaged_catalog` damages those of all nodes at once, and permits no error |
| Slow commits count toward expiry | `roots_retained` would find an expiry that is now too early; seeds 1412 and 1414 had 46 delays. `roots_expire` excludes the time of faults, so only package tests and an overloaded run cover a late one |
| The log keeps 6 s of writes | The runs beside `bench peak` |
| A lost response to an administrative change is `outcome_unknown`; metadata voters spread over hosts; round trips of 3 s | Not by the checker. The manual now lists them |
| A recovering node is not ready | Not by the checker, which waits for `/livez` |
| A draining node that is down is replaced at once | `cluster_recovers`, but only against its 60 s. The slowest recovery in seed 1422, with 13 replacements, was 1.7 s |

Temporary counters showed what `-small-limits` reaches in the catalog:

| Count | Seeds 1401 and 1402 | Seed 1413: only disk faults, 6 of them `damaged_catalog` |
|---|--:|--:|
| Catalogs created; appended to | 434; 1,048 | 277; 512 |
| Stores opened | 780 | 458 |
| With a catalog that was used | 434 | 234 |
| Of those, with an invalid tail | 0 | 90 |
| With no valid record | 32 | 101 |
| Rejected, since its last file was deleted | 1 | 17 |
| Footers verified in the background | 8,538 | 5,162 |

No run had a valid record that differed from its file, or a failed background verification. Only package tests reach those.

No test was loosened from `027c648` to `29aa8c0`. `TestFileCapacityFollowsLoad` and `TestDiskUseLevelsOff` changed with the documented behaviour, and still assert exact values.
The narrowed search in `linearizable` is sound: it only adds constraints, and only the full search rejects.

### Runs

All ran the product code of `29aa8c0` on one 32-core machine. None lost a write or returned a wrong root, diff or scan. The plain runs took 2 minutes each, five to seven at a time. At least 12% of the CPU was idle in every 5 s sample; a run used 3 to 4 cores.

| Seeds | Run | Result |
|---|---|---|
| 1401–1412 | Plain, before `damaged_catalog` existed | Passed: 325 faults, 2,632,253 writes, slowest doorbell 0.78 s |
| 1413–1427 | Plain, with 17 such faults | Passed: 403 faults, 3,147,667 writes, 0.68 s |
| 1431 | Peak, reboot, with the times of the [run on 8 machines](separate-machines.md) and a pause instead of its partition | Passed, 1.11 s |
| 840, 850–853 | Trials of the scripts for separate machines, in network namespaces, with only some kills and no benchmark | Passed. A third trial was stopped before any verdict |
| 840, 850–853 | On [separate machines](separate-machines.md#with-the-shorter-log-and-the-catalog) | Passed, 1.55 s and 0.65–1.09 s |

Five plain runs had chosen faults: 1412, 1414 and 1423 mostly those of the network, 1413 those of disks, and 1422 replacements and clock jumps. Seeds 1406, 1408, 1417 and 1420 had 5 replicas on 6 nodes; 1408 first refused to start with 5 nodes.

In 1431 four nodes had 198–236 MiB of log and were up after 0.27–0.36 s. The one that had been paused had 477 MiB, and took 0.52 s. The benchmark verified 10,960 shard copies with no violation or failed write.
It reported failure for 3,567 disconnections, its latency and its generator lag; the longest write gap was 10.3 s.

`bench large-cluster` cannot partition a local cluster, so `TestLargeClusterConvergesAfterPartition` ran instead, alone on the machine. Each cell has the slowest outage of each run.

| Nodes | Commit | Outages per run | Watchers, s | Consumers that read diffs, s |
|--:|---|--:|--:|--:|
| 100 | `29aa8c0` | 4 | 0.31, 0.29, 0.37 | 0.93, 1.49, 0.98 |
| 1,000 | `29aa8c0` | 6 | **3.69** | **3.55** |
| 1,000 | `29aa8c0`, alternating with the next row | The first 3 | 1.21, 1.22, 0.93 | 1.34, 1.61, 0.94 |
| 1,000 | `027c648` | The first 3 | 0.96, 1.50, 0.76 | 1.34, 1.97, 1.13 |

### Failure

**With 1,000 nodes, the outage of 1.6 s missed the bound**, with medians of 3.3–3.5 s on both sides. The other five took 0.54–1.09 s for watchers. For 10 s around that outage only 0–7% of the CPU was idle:
the hypervisor's steal time was 27–32%, and up to 1,077 threads waited for the disk. That is the likely cause, but the run was not traced, and a run of `027c648` passed although its steal time peaked at 55%.
The six alternating runs looked for a regression from the dial budgets and show none. They do not replace the failed run.

## Seventh check, after the backup collectors and the paced searches

This section was written by an AI model that wrote none of the product code or tests that it judges. It did write the fault `slow_sync`, which nobody else has reviewed. Its reviews are model-labelled.

### New promises

The guarantees are unchanged since `a42d6e1`. The changes touch these promises:

| Promise | Checked by |
|---|---|
| Doorbells are ordered, name committed roots and converge, and stale shards are listed, also through a backup collector | `doorbell_order`, `roots_committed`, `convergence` and `staleness_reported`, with `-large-cluster`. The uses of a backup were not counted |
| A slow fsync delays only a follower's first campaign | **Missed:** no fault delayed an fsync. The new `slow_sync` blocks syncs and then forces elections; by hand, a stall of 2 s made a write take 1.9 s. It checks the guarantees, not the order of campaigns, and was not run on the old code |
| A client of a large cluster keeps a relay with few stale shards for up to 10 s | `staleness_reported`, and `convergence` after healing. The manual still promised 0.5 to 1 s, and was corrected. With 8 shards the timeout is at most 7 s |
| A client that only watches finds replaced relays, with fewer topology requests | `convergence`; seed 1510 had mostly removals, replacements and kills |
| Searches for the metadata leader are paced; a silent relay keeps its role | Only package tests check the rates and times. The default 4 nodes have no delegates, so seeds 1522 and 1523 had 36 |

### Changed tests

No limit, workload or seed changed from `a42d6e1` to `08acd7c`.

| Change | Judgement |
|---|---|
| `synctest.Wait()` before the kill in `TestHeartbeatsThroughDelegates` | As strict: it advances no virtual time, and the assertion is the same. The test passed 200 of 200 runs with it and 194 without. It failed 10 of 10 if the delegate reported no disconnection, and 10 of 10 if it did so 1 ms after the test's limit. A kill between two calls is found only by the 5 s timeout, and the manual promises no more |
| A function replaces the DNS server in `TestDialerTriesTheNextAddressOfAHost` | The same assertions, which fail if the dialer tries only the first address or prefers a refusal to a timeout. **Narrower by one line:** the dialer's tests now pass if `NewDialer` supplies a lookup that returns the host unresolved. The old test failed for that defect. `1e297ff` restored it, and installs its resolver before the first test |
| The client's fake node omits placements if the known version is at least its own | It matches the changed server |
| `virtualtime.RunTest` replaces `synctest.Test` | No assertion changed. Under the race detector, bubbles now have one thread in six more packages, and the other tests of three packages no longer do |

### Runs

All ran on one 32-core machine, with the product code of `08acd7c` unless stated. Nothing ran on separate machines. No run lost a write or returned a wrong root, diff or scan.
Idle and steal time are from `vmstat 1` over the whole run, as shares of all 32 cores.

`TestLargeClusterConvergesAfterPartition` ran alone and unchanged, with 1,000 nodes, 512 shards and 1,500 subscribers. All four runs passed. Each cell has the slowest watcher and the slowest consumer that reads diffs, in seconds.

| Cores | 10 s | 1.6 s | 3.3 s | 5 s | 7 s | 20 s | Idle: mean, worst 5 s | Steal: mean, maximum |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 32 | 0.51, 1.16 | 0.71, 0.54 | 1.03, 1.10 | 0.96, 1.00 | 1.20, 1.48 | 0.79, 1.15 | 50%, 5% | 8.2%, 22% |
| 32 | 0.61, 1.10 | 0.55, 0.44 | 0.59, 0.75 | 0.72, 1.17 | 0.55, 1.03 | 0.62, 1.16 | 56%, 34% | 3.5%, 9% |
| 32 | 0.45, 0.97 | 0.52, 0.52 | 0.78, 0.67 | 0.63, 1.12 | 0.69, 1.04 | 0.57, 1.21 | 61%, 43% | 0.7%, 4% |
| 22 | 0.71, 0.97 | 0.63, 0.63 | 0.88, 0.82 | 1.32, 1.14 | 1.22, 1.07 | 0.81, 1.26 | 65%, 45% | 0.1%, 1% |

The 10 unused cores are 31 points of the last row's idle time. No run had the 27–32% of steal time of the sixth check's failure.

| Seeds | Run | Result | Idle: mean, worst 5 s | Maximum steal |
|---|---|---|--:|--:|
| 1501–1521 | Plain, 2 minutes each, seven at a time | Passed: 526 faults, slowest doorbell 0.81 s | 18–21%, 12% | 2% |
| 1522, 1523 | The same with 36 nodes and 16 shards, two at a time | Passed: 49 faults, 0.23 s | 36%, 19% | 0% |
| 1531 | Peak, reboot, with the times of 1431 | Passed, 1.73 s | 28%, 7% | 3% |
| 1532 | The same | Passed, **1.95 s** | 29%, 6% | 1% |
| 1532 | The same on `a42d6e1`, as a control | Passed, **2.00 s** | 27%, 6% | 1% |
| 1533 | The same on `08acd7c` | Passed, **1.99 s** | 29%, 7% | 2% |
| | `bench large-cluster` | Passed | 35%, 0% | 5% |

Seeds 1506, 1509, 1510, 1517 and 1523 had chosen faults, and 1509 had 8 nodes. Seeds 1503, 1511, 1517 and 1520 had 5 replicas on 6 nodes. The plain runs injected `slow_sync` 59 times.

**The peak runs have no margin.** The last three were added because 1531 was much slower than the 1.11 s of 1431. The control, a single run, shows no regression. The slowest node was up after 0.61, 1.17, 1.08 and 0.98 s,
against 0.52 s in 1431. Why is unknown; the script was rebuilt from the schedule, and no run was traced. Each time the benchmark verified 10,960 shard copies with no violation or failed write. As before, it reported failure for about
3,600 disconnections, its latency and its generator lag. Its longest write gaps were 9.3–10.8 s.

In `bench large-cluster` the cluster was ready in 14.6 s, and the largest idle node had 41.4 MB. The lost zone was repaired 28.2 s after the kill, with a grace of 15 s, and the latest roots came 0.30 s after its restart.
All 10,960 shard copies were exact, and no write failed.

| Phase | Write p99 | Doorbell p99.9 | Worst apply p99 | Longest write gap |
|---|--:|--:|--:|--:|
| Steady | 34 ms | 324 ms | 340 ms | 102 ms |
| The zone's loss, repair and restart, which has no latency bound | 713 ms | 713 ms | 1,573 ms | 1,634 ms |
| The next 10 s | 35 ms | 324 ms | 348 ms | 70 ms |

## Eighth check, after sorted runs, repair, pushes, groups and format 2

This check is model-labelled, and its author wrote none of the code under test.

### Promises

| Promise in the manual | Covered by |
|---|---|
| Groups, holds and reconciliation are exact | Their three verdicts, each with a planted bug. The takeover's 3 s are checked against 5 s |
| Pushed diffs, and diffs in compressed key ranges | `follow_exactly_once` and `diffs_exact`; `-small-limits` divides pages and ranges by 256 |
| History in runs | The data directories of `-small-limits` runs held base, forward and undo runs |
| Damage is found and repaired; a stalling node hands its work over; a full disk | The faults `bit_rot`, `stutter`, `frozen_disk`, `stalled_reads`, `no_descriptors` and `disk_full` |
| A rolling upgrade fails no write | `TestUpgradeFromRelease`, which passed, and the mixed runs below |
| Stop witnesses | The simulation and one scenario. No fault of the checker stops a node cleanly while another is down |
| The memory budget, overload, cursors that the cluster stores, groups over HTTP, `Last-Event-ID`, revocation | Their own tests, without the checker's faults |

### Changed tests

Every test that changed or was removed since `da7a993` was read. None had to be restored.

| Change | Judgement |
|---|---|
| `TestLongDiffWorkFollowsChangedKeys` runs without merges | It tests the tree diff, which merges bypass. **The merged path then had no bound across shard sizes.** `TestMergedDiffWorkFollowsChangedKeys` adds one; see below |
| `TestTreeBeyondBudgetWritesLittleMore` runs without merges | As strict: merges would add the same bytes to both sides of its ratio |
| The dock display's reasons are read from the console | The same two strings are required, and now also that the banner changes only once |
| `roots_expire` ignores served diffs on the held half of the shards | Narrower, and necessary, since a hold keeps roots. Their contents are still checked by `diffs_exact` |
| "The disk is full" is no logged error on a node whose disk the checker filled | Limited to that text and those nodes |
| The tests of `pacing`, `sendlimit`, the flush pacer and the relay trials were removed with their code | Those of `admission`, the flush turn and the relay plan assert the same behaviour. The scenarios and their time bounds are unchanged |
| Damage that a compaction finds no longer stops the writer; the batch window is 20 ms; more CSV input is accepted; `Last-Event-ID` resumes | Intended changes of behaviour, each asserted in its new form |

A merged diff of 200 keys with old values read 0.42 MB in a shard of 5,000 keys and 1.40 MB in one of 50,000, against 0.75 and 2.08 MB without merges. The old test's limit of 3 times between
the two sizes does not hold, at 3.3, so the new test bounds the bytes. **With 500,000 keys it read 239,305 entries and 6.2 MB.** Its `from` root directly follows the load, and so probably shares a run with the
load's last segment, whose keys the diff scans. A diff to the current root can therefore cost a whole run, if the writes slow down sharply just after its `from` root. The answer was exact.

### Runs before the last fixes

These ran for 150 s each, three at a time, on builds from `db62477` to `4e43320`. Other work kept the load average of the 32 cores between 30 and 110.

| Seeds | Run | Result |
|---|---|---|
| 2101–2105, 2107–2110, 2112–2116 | 13 with `-small-limits`, 4 of those with `-large-cluster`; 3 with 5 replicas; 297 faults of all 32 kinds; 3,727,603 writes and 22,817 diffs | **2110 violated `cluster_recovers`.** Every other verdict held. Slowest doorbell 0.67 s, slowest takeover 2.5 s |
| 2106, 2111 | Nodes of `8618c2c`, each of which came back from its first fault as the new build; 64 faults, also emptied, old and damaged disks and moves; 529,017 writes | The format rose after about 70 and 100 s. The group and the hold, which need format 2 from the first seconds on, failed their verdicts and `cluster_recovers`. Every other verdict held |

**Seed 2110.** A stuttering node still had its relay role after 10 s, and lost it at 10.2 s. It had declared itself unhealthy after 3.7 s. The status showed it as not live, and peers logged that it answered no connection attempt, so
its report probably never reached the metadata leader: on that machine its 20 ms of every 520 gave it almost no CPU. The leader then waits for 5 s of silence and its next round, of up to 1 s. With the 4 s of the verdict, that leaves no margin.
`convergence` and `staleness_reported` held. It was the only miss in 23 stutters. Neither the limit nor the system was changed.

### Runs on the final code

Seeds 2117–2119 passed on `387d9f8`, with 65 faults and 664,681 writes. Seeds 3026–3053 and 3126–3153 ran on `6a97c16`, two at a time on each of 14 virtual machines of 8 cores, which were about 90% busy.
Fifty passed. No verdict on a write, root, diff or scan failed. No seed was repeated, and none of these failures is fixed.

| Seed | Failure | Cause |
|---|---|---|
| 3039 | A stuttering node still relayed after 10 s, and no longer at 10.4 s | As in 2110: the status showed it as not live |
| 3026, 3138 | A node with stalled reads still relayed after 10 s | Not found. The status showed it as live and unhealthy, with a process that stopped for 2.2 and 5.4 s. In 3026 its verdict came after 4 s. Like 2110 and 3039, both had `-large-cluster` |
| 3035 | A stuttering node passed `/readyz` after 10 s | Its log shows that it became healthy for 1 s during the fault. Why is unknown. A long pause counts as one period, and the next verdict reported one of 2.1 s |
| 3027 | `convergence` of one shard took 2.08 s after `old_disk_election` | Not traced. The next slowest of all runs took 1.27 s, after the same fault |
| 3137 | `commits_unaffected`: a median of 3.1 ms before the stall and 25.8 ms during it; slowest 107 ms | Not traced. The machine's other run began at about the same time, and may have taken its CPU |

[separate-machines.md](separate-machines.md#with-sorted-runs-and-format-2) has the runs with real power losses.

## Ninth check, after back-pressure, base-run transfers and the shared failure detector

This check is model-labelled. Its author wrote none of the code under test, except the fix below, which nobody else has reviewed.

### Promises

| Promise | Covered by |
|---|---|
| The requirements: durability, order of doorbells, committed roots, 2 s after healing, exact diffs or a refusal, commits that never wait, stalled subscribers, write-back loops | `writes_durable`, `doorbell_order`, `roots_committed`, `convergence`, `diffs_exact`, `roots_retained`, `roots_expire`, `commits_unaffected`, `stalled_disconnected`, `write_loops_end` |
| The requirements: every change within 1 s at 3,000 consumers; an offline hour; the reconnect storm | The benchmarks |
| The other rows of the guarantees | The verdict that each names |
| A copy with stored cursors ends equal to the root | `stored_cursors_converge`, new since the last check |
| Stop witnesses; stalled flushes; a blocked query for disk space | The new faults `planned_reboot`, `restored_stop`, `stalled_flushes` and `stalled_statfs` |
| A new replica gets its history as runs; a repair passes damaged trailers | `empty_disk`, the moves and `bit_rot`, with `holds_exact` and `diffs_exact`; the aged runs |
| Released data opens whole, and released clients keep working | The upgrades below |
| The 2 s for **every** shard | **Missed by the checker:** beside `peak` it watches the first shards, which are opened first. A separate watcher of all 512 now ran beside it |
| Expiry of a stop's token; consumer names bound to tokens; back-pressure; `ReportReplacement` | Only their own tests |

`holds_exact` now accepts the refusal of a diff that has outlasted its target's retention, if the repeat is served with a later target and is exact. That is the refusal which the guarantees allow, and a lost source still fails, so it is as strict as the promise.

### Runs

All ran on `9d767cd` and one 32-core machine, six at a time, with 15% of the CPU idle on average and 8% in the worst 5 s. Load averages were 100 to 145. None lost a write or returned a wrong root, diff or scan.

| Seeds | Run | Result |
|---|---|---|
| 2110, 3026, 3027, 3035, 3039, 3137, 3138 | The seeds that missed a bound in the eighth check. With four more kinds of fault their order differs, so these are new runs in all but name | Passed |
| 4101–4104, 4111–4114, 4121–4125, 4131 | All kinds of fault. 4122 and 4124 had only hooks, and 4123 was a release | Passed |
| 4141–4144 | Only stalling nodes; old disks and witnesses; damage and full disks; moves and power losses | Passed |
| 4145 | Only stalling nodes | **Failed** `cluster_recovers` |
| 4151–4153 | Five nodes of `8618c2c`, upgraded in random order under `--endpoints`. Meanwhile a kill, a pause, an emptied new node and a rebooted old one; after the format's switch a kill, and a reboot of all. 4152 used the released checker | Passed, with recomputed roots |
| 4154 | Two shards of 150,000 records aged 28 hours, with nothing expired; `--shared` beside `real-size`'s steady step. A kill, a pause, an emptied disk, a reboot of all | Passed |
| 4155 | Two shards of 750,000 records that `8618c2c` had aged 3 hours, with the faults of 4151 | Passed |
| 4001–4005 | Trials of the scripts on slightly earlier commits, beside other work | Passed |

In 4154 and 4155 the benchmark found no violation and no failed write, and failed its limits on latency and disconnections, which assume no faults. Six diffs with old values between fixed cursors of the old history, of 4,300 to 650,000 changes, were identical before and after each run.
In 4004 that comparison failed, because it included the cursor line after each page, and the two releases divide pages differently. The output was not kept; in 4005 it was, and was identical without those lines.

No local run was beside `peak`; [separate-machines.md](separate-machines.md#with-leaders-replayed-first) has two on eight machines.

### Failure

**Seed 4145.** One node drew four of the five faults within 80 s. Each verdict counted as a relapse, so its hold grew from 2 to 128 s, and it was still unhealthy 60 s after its stutter had ended. Clients saw nothing.
The verdicts were on reads, reads, writes and the process. The hold grows because a node without work may hide its fault, and a verdict on another resource is no evidence of that. It now grows for each resource separately (`TestVerdictOnAnotherResourceIsNoRelapse`).
On `a0405a8` the seed then passed, with the same first five faults and two more; its slowest recovery was 33.9 s, which fits a third verdict on reads. The new seed 4161 passed too.

Four verdicts on one resource still give 128 s, which the manual documents and the checker's 60 s reject. A limit of 32 s would end that conflict, but would give a node that is slow only with work its leaderships back every 36 s instead of every 5 minutes. Neither was changed.

## Tenth check, through every interface

An AI model that wrote none of the product ran this on real processes and four cores of a busy machine, from `2322dd9a` to `d0491bb2`. It says nothing about latency or full size. **No acknowledged write was lost outside a lost site's lag, and no diff was wrong.**

Six writers and seven followers recorded every result, one per interface, beside two PostgreSQL sinks, on two sites of three nodes. After each complete diff a copy had to equal the acknowledged writes up to that position, and each old value the copy.
The faults were kills of a node, a zone and all nodes, a pause, a partition, an old and an empty disk, a cut link, a switchover, a crash of PostgreSQL, and at last the loss of a site. After that loss, copies were compared with their old values and the final export only.

| Promise | How checked | Result |
|---|---|---|
| Every verdict of the checker | With hooks and release limits; once more with `--sites` | Hold |
| Writes are durable and in order, and a read sees them | That record: Go, gRPC, HTTP, command line, Python, TypeScript; about 200,000 writes a run | Holds |
| Diffs are exact, positions rise, and a position has one root | The same; about 29,000 diffs a run | Holds |
| A switchover loses nothing, and a lost site only its lag; standby-only cursors survive | The same, allowing 2 s of lag | Holds |
| The sink's table equals the store | The same, with a killed and a paused sink | Holds |
| The sink's fixes, tlang-1 to 6 | Each symptom, and variants | Hold, but `ASSERT` [blocked a shard](bugs/tlang-5-trigger-blocks-a-shard.md): fixed. `--force` with a forbidden prefix still empties the table |
| An asynchronous write has one true outcome, and applies in order | 12 goroutines per client with reused buffers, cancellations, `Flush` and a concurrent `Close`, under faults; 860,000 writes | Holds |
| Crowded pushes are exact, and converge in 2 s | 300 clients on 4 shards, with filters and slow handlers, under faults and general stalls; 364,000 diffs | Holds; 0.34 and 0.41 s |
| Reads come from the client's zone | Packet counters; the zone is cut off, paused and killed | Holds, with gaps of up to 2.3 s. Reads return only when the fallback subscription expires, after up to a minute |
| A light token keeps its latency | Beside one and four flooding clients | Holds: a median of 8.4 and 9.4 ms, against 9.9 alone |
| A flooding token is only slowed | The same | **Fails** with four clients: [fair-1](bugs/fair-1-bulk-writes-time-out.md) |
| A token's rate limit holds, and refused writes never apply | Go across a kill; HTTP on all nodes | Holds |
| Slow merges limit writes only in a majority, and starve no shard | A build with a backlog limit of 24 MiB and merges of 3 MB/s, at 12 MB/s | Holds: 12.0 MB/s with one slow node; 1.8 to 3.4 with two, and a backlog near 50 MiB. The floor was not told apart from the minimum rate, and a minority's mandatory limit was not reached |
| An expiry deletes exactly the due records | Rules over HTTP and Go; 25 values that must stay; rewrites of due records; one wrong clock, and jumps of all; the rate | Holds |
| A seek replays exactly the later changes | HTTP and Go, with kills of all nodes; refusals and rights | Holds |
| A second has one state, with the writes before it; `history` has the right times | 5,600 reads, while single clocks jumped and nodes restarted | Holds. After all clocks went back by 30 s, the repeated seconds had other states, which the manual excludes |
| A deleted value leaves the files in time | A search of all files for random values | Holds under load. **Up to 1.6 s late** on idle shards: [erase-1](bugs/erase-1-idle-shard-erases-late.md) |
| A group that changes `StandbyOnly` is exact or refused | All 16 sequences around a cut and a loss, fenced and exclusive; a removal of the group or of the site in the cut | Holds |
| An exclusive shard has one holder | A hung member across a recovery; a delayed departure | The departure **failed**, despite lease-2's fix, when the delay came before its node had learned the process. `run_id` fixed that: 8 of 8 trials pass, twice |
| A stopping node answers accepted writes | SIGTERM while all syncs block for 2 s | Holds |
| bulk-1, bulk-2, slot-1, plane-3 to 5, site-2, site-3 | Each symptom, and variants | Hold |

Backups, upgrades, credentials' renewal and revocation, and full size were not part of this check.

Two of its failures were its own. A write that was unanswered at the loss of a site can apply there and again after the recovery, so a follower of the lost site sees it before its acknowledged position. And a member needs a few seconds to get its shards after a restart of all nodes.

### Three failures on overloaded cores

All three seeds of [the data plane's second test](data-plane-retest.md) lacked CPU.

| Seed | Rerun | Cause |
|---|---|---|
| 770103 | Passed on four cores. Its failure recurred with another seed on two | In the saved history, diffs took up to 11 s, against a retention of 8 s. The held consumer's first diff was refused, as a diff that outlasts its root must be |
| 770104 | Failed beside a build, in a drain like 770105's | In the saved history, diffs took 7 to 11 s. A reconciliation has 5 s, so none finished |
| 770105 | Failed beside a build, and twice with only `remove_node` on two cores | See below |

A new replica replays the change sets after its peer's runs. With `-small-limits` a page has 4 KiB, so a timed build counted 73 to 184 sequential queries for 2 to 5 MB. Each took 50 to 80 ms on the overloaded cores, and was followed by a yield of 90 to 180 ms.
A shard so took 21 to 32 s, four at a time, and the drain exceeded the checker's 60 s. With the release's pages of 2 MiB, the same run on the same two cores drained in 12 s, and passed.
The yield counts a query's wait as work, which about doubles that time. It was left unchanged.

## Eleventh check, after the last fix

Another AI model repeated the tenth check on `d3626ec9` with seed 918273, in two halves on four cores each. All 25 scenarios passed, apart from the known [fair-1](bugs/fair-1-bulk-writes-time-out.md). Idle shards now erase in time.
Both runs of the checker passed, with nine kinds of fault on one site, and only `clock_jump` and `lost_site` on two. Every verdict that the guarantees name held.

[push-2](bugs/push-2-compressed-join-out-of-key-order.md) was tested on three nodes and one shard. Go followers on a second address, with shuffled and overlapping prefixes, restarted together while nodes and followers paused.
Each batch's key order and each copy were checked. The test first passed **without the fix**, because [a real node never compresses a push](bugs/push-3-pushes-are-never-compressed.md). The last three runs below therefore used a build that does.

| Build | Writes | Compressed pushes | Pushes that met push-2's condition | Result |
|---|--:|--:|--:|---|
| `d3626ec9` | 113,000 | Not counted | Not counted | Ordered and exact |
| Compressing, without the fix | 87,000 | 1,309 | 46 | **57 batches out of order, and 22 wrong states** |
| Compressing, with the fix | 87,000 | 1,292 | 49 | Ordered and exact |
| The same, at a higher rate | 315,000 | 1,979 | 72 | Ordered and exact |

## Not covered

Independent faults that overlap on one machine, failed syncs, the gateway's gRPC streams beyond their disconnection, and idempotency keys older than a run.
The Go client drops doorbells that do not advance, and the gateway uses it, so `doorbell_order` tests what a consumer sees and not the relay's own filter. The validators of no-ops, proofs and write-backs have
invalid histories as tests, but no planted bugs. Heartbeats through HTTP are not validated.

## Summary of the runs up to `8e7ec58`

These runs predate the watchers of all shards, the undoing of directory changes, failed syncs, `packet_loss` and the overlapping kinds.

**No run lost an acknowledged write or returned a wrong answer. One of the 39 runs missed a time bound, and so did some shards that the checker did not watch.**
The local runs shared one machine of 32 cores, six at a time at about 85% CPU. The others used virtual machines of 8 cores, whose speeds vary by up to a factor of 2.
After a power loss the processes start with an empty page cache, and convergence counts from their start.

| Run | Checked | Slowest convergence | Missed |
|---|---|--:|---|
| 26 local clusters for 130 s each: 23 with `-small-limits`, 9 of them also with `-large-cluster`, and 3 with 5 replicas | 487 faults of all 36 kinds, 6,055,249 writes, 663,687 roots, 42,558 diffs, 9,318 scans, 4,956 held diffs, 3,845 reconciliations | 1.00 s | `cluster_recovers` once. Its cause is fixed, and the seed then passed |
| `--endpoints`, three rolling upgrades from 0.1.0 with kills, a pause, an emptied disk and a reboot of all. One used that release's checker and client | 806,984 writes, 105,577 roots, 7,261 diffs | 0.48 s | None |
| `--shared` beside `bench real-size` on two aged shards, with such faults: 28 hours on 300,000 records, and 3 hours on 1.5 million with an upgrade | 235,674 writes. The benchmark verified 189,901 diffs, and 12 diffs of the old history were identical before and after the faults | 0.63 s | None |
| `--endpoints`, six clusters on the same 5 machines: partitions with power losses behind them, pauses, packet loss, an emptied disk, and three power losses of all | 762,274 writes, 133,461 roots, 6,769 diffs | 1.41 s | None |
| `--shared` on 8 of 512 shards, on 8 machines beside `bench peak` at 300,000 writes/s, with 5 million records and 3,000 consumers: power loss of one, a partition, power loss of all. One run with TLS and one without | 330,163 writes and 2,019 diffs. The benchmark verified 20,040 of 21,920 shard copies, and no write failed | 1.59 and 1.42 s | None |

**After those two power losses at peak load, 11 and 51 of the 512 shards missed the 2 s.** A watcher of all shards had half of them after 1.3 and 1.0 s, and the last after 2.6 and 2.5 s. The checked shards are the first to be opened.

The longest takeover in a group was 2.1 s. Each of 71 stalling nodes lost its work within 10 s. The review and the analyses are model-labelled. The journal has every run and failure, on one machine and on several.

## The workload and the faults at `8e7ec58`

| Client | What it does |
|---|---|
| One pipelined writer per shard | Puts, deletes, batches, recurring and empty values, and a compare-and-swap chain, on 800 small and 64 large (48 KiB) keys |
| Three contending clients per shard | Reads, conditional writes and batches on three keys. Short timeouts leave some outcomes unknown |
| One idempotent writer per shard | Retries each write or batch with its idempotency key, through any client or any node's HTTP API, and repeats earlier ones, some with another value |
| A proof reader | Reads the pipelined writers' keys with proofs |
| A scanner | Scans the pipelined writers' keys across all shards, with `after_key`, limits and keys only. One scan in three uses HTTP |
| A write-back loop | Answers each change of a key by writing that key, until `write_loop` |
| Four watchers | Record doorbells. One restarts from its cursors every few seconds. Another does so through HTTP, and disconnects while writes are paused |
| Four watchers of all shards | One per protocol: the Go client, HTTP, gRPC, and a relay's unfiltered frames. Each stays with its node until the stream ends or is silent for 1 s. Four more connect at each healing |
| Three diff readers | Diff from roots of all ages, as cursors and bare roots, with prefixes, keys only and old values. They abandon diffs between pages and resume them on other clients. One diff in five uses HTTP |
| Four followers | Crash before or after storing a batch, mostly in the middle of a diff, and stay offline for up to 4 s. One uses HTTP, and moves to another node every few seconds |
| Three returning followers | Start together every few seconds from the same cursors, which are 6 s old |
| A group of three members | Swap cursors in one store, while they are killed, paused and partitioned in turn |
| A group with stored cursors | Applies batches to one copy without a fence. One member is always paused with a batch, until after the last write |
| A held consumer | Stops after 3 s, and keeps diffing from its last cursors |
| A reconciler | Damages a copy, reconciles it, sometimes with an interruption, and continues with a diff |
| Up to four stalled subscribers | Open a watch and a follow stream at the start, and stop reading |

Each kind comes once per shuffled round, after the cluster has recovered from the previous one; the last four overlap several faults. A round takes about 270 s. The report lists the kinds that the run injected and
those that it did not.

| Fault | What happens |
|---|---|
| `kill`, `pause`, `graceful_restart` | SIGKILL to a minority; SIGSTOP or SIGTERM to one node |
| `reboot` | A node loses its sync marker, and is killed again while it recovers |
| `planned_reboot` | A node is stopped by a signal while a shard peer is dead, and loses its sync marker. Its witnesses confirm its disk |
| `cluster_restart`, `cluster_reboot` | All nodes are killed, and keep or lose their markers |
| `interrupted_recovery` | The same, and then any nodes are killed again, four times, while they elect leaders and replay |
| `power_loss`, `cluster_power_loss` | One node or all lose their markers, unsynced writes, and unsynced creations, renames and removals. Needs hooks |
| `isolation`, `partition`, `one_way_partition` | A node is cut off from everyone; nodes are split while clients reach both sides; one direction is blocked |
| `client_partition`, `delay` | Responses to clients are withheld; up to 600 ms is added |
| `packet_loss` | On the links of any number of nodes, 1 to 30% of the transmissions stall the connection for 200 ms, as TCP's retransmissions do |
| `old_disk` | A node restarts from a copy that is 1 to 2 s old, with or without its marker |
| `old_disk_election` | The same, while the only other running replica of a shard has missed the writes since the copy |
| `restored_stop` | After a planned reboot and further writes, the node restarts from the disk of that stop, beside only the replicas that missed them. One time in three, the first start reaches no witness and gets `confirm-disk` |
| `empty_disk`, `damaged_segment`, `damaged_log` | A data directory is deleted; bits flip in up to four files |
| `bit_rot` | Bits flip in up to eight history files on each of two running nodes (four with five replicas), whose scrubs must find them. The scrub runs every 3 s throughout |
| `damaged_catalog` | All nodes are killed, and most of their catalogs are deleted, truncated or get a flipped bit. No node may log an error. Few catalogs exist without `-small-limits` |
| `slow_sync` | The syncs of any number of nodes block for 0.6 to 5.5 s. Two times in three, a partition or a kill follows at once. Needs hooks |
| `failed_sync`, `failed_flush` | On any number of nodes, one sync of any file, or of a shard's file, fails and drops its data. Those nodes must exit within 10 s. Needs hooks, and the second `-small-limits` |
| `stalled_statfs` | The query for free disk space blocks on all nodes, which must stay ready. Needs hooks |
| `stutter`, `frozen_disk`, `stalled_reads`, `stalled_flushes`, `no_descriptors` | One node is paused for 500 ms of every 520; its syncs block for 1.2 s of every 1.4; its reads block; the syncs of its history files block; it can open no file. Within 10 s it must lead and relay nothing, and `status` and `/readyz` must report it. All but the first need hooks, and the last three `-small-limits` |
| `disk_full` | Any number of nodes have only their reserve of disk space, or none. One may restart meanwhile. Needs hooks |
| `clock_jump` | Wall clocks move by 30 s to 30 days, either way. Needs hooks |
| `add_node`, `drain_node`, `remove_node`, `replace_node` | Replicas move: to a new node, while a node is killed, off a live node, off a dead one |
| `overlap` | During an isolation, partition, delay or packet loss: a kill, reboot, interrupted recovery, power loss, old disk, damaged segment, failed sync or full disk. Needs hooks |
| `power_loss_in_repair`, `power_loss_in_move` | Any number of nodes lose power twice, after a node's files were damaged or while one drains. Needs hooks |
| `repair_on_low_disks` | `power_loss_in_repair` while all nodes have only their reserve of disk space. Needs hooks |

Network faults go through TCP proxies, which hold bytes back and deliver them later. They do not affect HTTP.

At a power loss its syncs stop completing, and 100 ms later it undoes the unsynced writes to its files, some partly. It also undoes all or a random half of the
creations, renames and removals of the last 30 s whose directory was not synced. What an earlier process left unsynced counts as durable. A clock jump offsets `time.Now` in that process only.
