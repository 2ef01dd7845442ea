# A shard's time comes from a quorum of wall clocks

Options without figures were rejected by reasoning and not built. [The manual](../docs/time.md) has the commands.

## The problem

People know when a mistake happened, not its generation. The shard clock only measures elapsed time under a leader, so it cannot name a second.
The state at a second must be the same on every replica and in every later read, and one wrong wall clock must not change it.

| Option | Verdict |
|---|---|
| Each replica dates the roots that it applies | Replicas disagree, and a rebuilt one has no dates |
| The leader's wall clock in each entry | One wrong clock misdates writes, and would expire records |
| A table of times and cursors in the metadata group | 512 cursors a second for ever, and only as exact as their reports |
| **Marks that map the shard clock to the median clock of the voters** | Chosen. Roots already store the shard clock, so history files are unchanged |

Heartbeat replies carry a wall time. An entry has a mark only if the mapped time would otherwise be over 5 ms behind and in an earlier second, or over 5 s ahead. A smaller lead is slewed.
Before the first write of a new second, the leader publishes the writes of the old one with an empty entry. A second is therefore always a root, at the cost of at most one more root per second and busy shard.
A read waits until an entry has reached its second, and requests one on an idle shard, which is why only the leader answers and why the answer never changes.

## Wrong guesses

- **A peer's clock as a point.** Network delay then looks like skew. A reading is an interval, and counts as the leader's clock if it contains that.
- **Otherwise, the bound nearest to the leader's clock.** A new leader with a wrong clock then believed a paused peer's late first reply, and the simulation found a write dated 0.9 s late. Such a reading now keeps both bounds.
- **The lower of two clocks** while the third voter is silent. A wrong one can be either. The leader keeps both quorum bounds, and the shard's own time breaks the tie.
- **If the lower bound is far behind, the upper one is right.** That deleted live records ([tcore-9](bugs/tcore-9-minority-clock-advances-the-time.md)). The leader now lists every possible median, and passes one only if its *upper* bound is behind.
- **The round's start time** for a write. A round can be older than the request, which dated a write before it was sent.
- **Resetting the publish interval at a boundary.** All busy shards would then publish in the same rounds.
- `history` stopped at its version limit inside an undo run, whose next record completes the last version. The model test found it.

## Figures

One shard of 3.9 million records after 6 hours of writes, in 27 runs (`BenchmarkAgedReads -aged.hours 6`, 300 reads each). Cold is after dropping the files from the page cache.

| Read in the store | Median | p99 | Cold median | Cold p99 |
|---|---|---|---|---|
| A key at a time | 0.11 ms | 0.49 ms | 0.81 ms | 1.9 ms |
| A key's history | 1.4 ms | 2.8 ms | 3.0 ms | 7.3 ms |

On a local cluster with a million records, the whole command took 23 ms for `get --at`, 24 ms for `history` and 25 ms for a plain `get` (medians of 100).

A small `peak` (3 nodes, 10 shards, 6,000 writes/s, 3 cores of a shared machine) took 261, 281 and 293 µs of node CPU per write before the marks, and 279 and 283 with them.
A third run with them is not comparable: for 9 s its commits took hundreds of milliseconds with idle cores, probably because of the shared disk. The full size was not compared.

The checker's `times_exact` compares reads by time with the acknowledged writes under faults. The simulation also gives one node a wrong clock.

## What remains

- With a voter down, a second voter whose clock is behind can delay the time by its error, and always delays expiry by it.
- A leader's clock that is wrong by less than the delay of a peer's replies (500 ms, or the link's round trip) cannot be told from a right one until a faster reply arrives.
- If most clocks are set back by over 5 s, earlier seconds become ambiguous and get `resnapshot`.
- `cluster recover` can lose writes, and so change the state at a second.
