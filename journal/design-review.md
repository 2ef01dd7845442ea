# Design review

The findings are model-labelled: language models that had not written the code reviewed it in three passes, and no person has checked their judgement.

## What was read

| Pass | Read line by line | Tools |
|---|---|---|
| First | `internal/{rpc,wire,transport,shard,server,backup,transfer}`, about half of `client` and of the CLI | Import graph, `deadcode` with and without tests, repeated lines, names used once |
| Second | `internal/{multiraft,raftlog,history,segment,shard,catchup,doorbell,transport,placement,check,bench,gateway,auth,certificate,jsonform,localcluster,demo}`, the planner, `tree`, `mirror`, and the client's write, diff and follow paths | The same, except the import graph, which a test now enforces |
| Third | Every line of non-test Go that was added after commit `cda9c89`: eviction and deltas, relay moves and collectors, delegates and gossip, revocation, limits, the CLI, the checker's HTTP clients, and the changes to the benchmarks and the etcd driver. Then `docs/`, except the two pages of figures | `deadcode` with and without tests, repeated lines, and a script that looks up the flags, metrics, names and links of every page |

No pass read the AVX-512 assembly, or the older parts of `bench/interfaces` and the etcd driver, for design. The third searched the new tests only for vocabulary.
Outside generated code, the last search for repeated lines reported 78 pairs. The 40 largest are import lists, declarations and short runs of the same shape.
With the tests as roots, `deadcode` reports nothing in hand-written code.
No hand-written file has more than 600 lines.

## A fault: the client never learnt a node's new address

The compatibility test starts a stored cluster on other ports. 6 of 9 runs hung before the first request. The nodes had found each other, but the
client embedded in each gateway kept the first address that it saw for a node ID, also after a newer topology. Any Go client that outlived a node's move
had the same fault. The placement tests restart nodes at new addresses, but have no client.

A new topology now drops such a node and fails its streams, so that their requests are retried. Only replacing the entry would have left those streams
without a silence check. 18 of 18 runs passed afterwards. `TestLeaderIsReachedAtItsNewAddress` hangs without the fix.

The faults that the second pass found are in [library-review.md](library-review.md).

## Small faults

The second pass found the first five, and the third fixed them. None loses data.

| Fault | Fix | Test |
|---|---|---|
| A benchmark ceiling without a sample, such as doorbell latency on etcd or the RSS of an unreachable node, had the figure 0 and counted as met | The report leaves it out. A memory figure of 0 can be real, so that target asks whether the RSS was sampled | `TestUnmeasuredTargetsAreLeftOut` |
| The cache stored a shared diff target under the page key with a zero target root. A request that named that root got an empty page instead of `resnapshot` | Page keys and target keys start with different bytes | `TestRequestForZeroRootDoesNotReadSharedTarget`, which fails without the fix |
| A deposed metadata leader could list a revoked token | The list waits for a quorum. Without one it is `unavailable`, not `outcome_unknown`, since it changes nothing | `TestLeaderWithoutQuorumAnswersNoRequestFromItsOwnState` |
| The memory target subtracted a copy of the default cache size, also with `--serve-flag=--cache-size` or an existing cluster | The driver reads `rootdiff_cache_limit_bytes`. Sharing the constant would have fixed neither case | `TestCacheBudgetIsReadFromTheNode` |
| The checker has no validator for a doorbell within a second under load | Not added: its faults and its shared cores would make the bound a timing test. The manual says that the benchmarks check it | |
| The compatibility fixture had only full node records, so it protected no delta encoding. Its generator rewrote every key between two checkpoints | The generator also changes a few keys many times, and restarts the nodes. Inserting and deleting only at the start of those rounds gave no delta with other keys, probably because that checkpoint still had rewritten leaves; they are now spread over the rounds | `TestCompatibilityFixturesHaveEveryStoredForm`, which fails with the earlier fixture |

## Changes that keep behaviour

| Finding | Change |
|---|---|
| Nothing enforced the direction of imports, which was right | `test/layering`, which also lists the libraries that `client` may link |
| Directory sync in four packages | `internal/base/fsync`. The two versions of directory creation differed, and the one that also syncs the deepest existing ancestor was kept: one more fsync per new replica |
| Six cancellable sleeps, eight non-blocking sends, two bound contexts | `internal/base/wait` |
| Three encoders of protobuf fields, with twelve field numbers copied from the schema | `rpc.AppendField`; the numbers come from the descriptors |
| Shard selection and varint lists, each twice | `wire.SelectShards`, `wire.AppendUvarints` |
| `known_doorbells` was never sent, and gave the relay a map and a separate frame per subscriber | Removed with its unit test. The client drops the roots that it has, which `TestScenarioResumeDuplicate` covers in `client` and `test/scenarios` |
| The transport had a request-response call that only its own test used, and a snapshot response that was always empty. `deadcode` misses both, because they implement interfaces | Removed, with the RPC and the link's list of waiting calls |
| In `multiraft`, `host.go`, `replica.go` and `worker.go` each had three or four jobs | Bootstrap, leadership transfer, ticks, log writes and Raft's storage have their own files. The package comment lists the duties toward Raft |
| The `import` command's file held the input flags of three commands | `cmd/rootdiff/input.go` |
| Metaphors and everyday words in names: detour, debt, victim, reluctance, orphan, useless | fallback replica, pending delay, target, extra campaign delay, leaderless, down or damaged |
| Mutexes that did not say what they guard | Comments |
| Two averages of commit latency, in `shard.Manager` and `pacing.Governor` | The governor keeps both, with their time constants. One average was not tried: the intervals need a steady, capped value, and catch-up's throttle a fast one |
| The size of a large cluster, durable creation of a directory, and running a function after each garbage collection were each written again | `wire.LargeClusterNodeCount`, `fsync.CreateDirectory`, `internal/node/goheap` |
| `Transport.Send` took several parts and its caller passed one; `tree.NewBuilder` returned the zero value | One slice; removed |
| Files with a second job: history's `policy.go`, placement's `agent.go` and `forward.go`, localcluster's `readiness.go` | `budget.go`, `call.go`, `leader_connection.go`, `start.go`, `topology.go` |
| Booleans without `is` or `has`, methods named after builtins, and everyday words: calm, usual, crowded, worth, shed | Renamed |

## Left as it is

| Finding | Reason |
|---|---|
| `atomicfile` syncs a directory itself | Calling `internal/base/fsync` was tried. It added Pebble and its dependencies to the modules of the billing example and the etcd benchmark |
| `tree` has its own decoder beside `wire.Decoder` | `tree` is public and must not depend on gRPC |
| `internal/testing/check` has its own tree, proof parser and JSON types | It must not share a fault with what it checks |
| `history.Store.Put` and `Delete`, and `wire.AppendChange`, are called only by tests | The tests of several packages share them |
| A closed store's entries stay in the history cache | They are unreachable, within the cache's budget, and evicted in time. Invalidating them needs a pass over the whole cache for each replica that closes |
| `client` and `tree` each have a loop that prefetches cache lines | `tree` must stay independent, and neither should export it |
| `bench/histogram` instead of HdrHistogram | It has 72 lines, and merges as JSON across load processes |
| `jsonform` writes JSON by hand, and `history` has its own merge heap and key table | They run once per change |
| `catchup` has its own page cache, although `history` uses otter | It is two FIFO queues under the service's mutex |
| `segment` has its own cache of open files | It must not close a file during a read, and otter evicts asynchronously without pinning |

## Review of repair and state transfer

One more model-labelled pass, by reading only unless a test is named: `historysync`, the shard's repair, fetch and directory swaps, the stop witnesses, and both scrubs.
It found no way to lose an acknowledged write. It did not run mixed-version clusters or inject crashes of its own.

| Finding | Result |
|---|---|
| Until a shard's first expiry its horizon is 0, so a replica that had loaded its state as records served diffs from the empty root and from its seed roots. Their net changes were right, but they lacked reverted keys, and a bare root could resolve to a position that no other replica has | A partial store refuses roots of epoch 0: `TestPartialStoreServesNoDiffAcrossItsSeed` |
| Halving a span halves its byte count, but the remaining versions still refer to every page | Left. By calculation a span then holds up to about 250 MiB in place of 32, and only after a sudden rise in the size of change sets |
| `confirm-disk` ends the wait for witnesses without a claim. If they stay up and out of reach for that whole run, they later confirm a restored copy of the disk | Left. It takes an override, a lasting partition and a restore |
| A repair that starts from the files of a peer which has diverged unnoticed fails as unreadable, and keeps those files | Left. It installs nothing wrong, but repeats until their root has expired |

## Continuous integration

`.ci/run` has stages, so that no suite with a time bound runs beside one that saturates the CPU or the disk; see [intermittent-tests.md](intermittent-tests.md).
Fuzzing is bounded by executions, not by time.

The first full run hung in the planted bug `generation_reset`, which crashes most nodes. `Client.Close` had since been changed to flush for
`Config.Timeout`, and the checker had set that to 30 minutes so that writes outlast outages. The writes now get that deadline from their context, and
`Close` waits 2 s. The subtest takes 133 s.
