# Holds are slots that the cursor names and the shard enforces

Options without figures were rejected by reasoning and not built. [Expiry and holds](expiry-and-holds.md) has the earlier design, whose ranges and horizons remain.

## The problem

A hold followed asynchronous reports, and a report identified its process by a random number. Eight open bugs had two causes.

- **The leader had to guess** which stopped process a restarted one continued, from overlapping generations. A wrong guess dropped another process's cursors
  (connectors-2, tlast5-1, cons-11), and a cautious one kept all history (tgroups2-2, thold5-3). The guess had grown to 184 lines and three stored fields.
- **Nothing tied a read to a report.** A run none of whose reports arrived, and any `Diff`, received roots outside the range (app3-7, K29).

| Option | Verdict |
|---|---|
| One owner per name | Cannot tell a restart from a second consumer |
| A replication slot as in PostgreSQL | Keeps all later history: three times the disk for 72 h |
| Report before each batch | Puts the metadata group on every consumer's path |
| **An ID in the cursors, and an open set in each shard** | Chosen. The consumer's own store says who it is, and a lost report can only delay a read or widen a range |

## Where the build differs from the first design

| First design | Built | Why |
|---|---|---|
| Every shard entry has the open slots | Only entries until the shard has applied their version | 3,000 displays with one held name would add about 55 KB to each entry. The ranges still travel with each horizon |
| An epoch per slot and shard | The run's random ID, and a list of claimed shards until one report is recorded | A run cannot know its epoch before an answer, so a repeated first report takes a new one either way. A record per run also releases a slot by no longer naming it |
| One slot per run | One per shard of a run | After a change of partitions a process loads the cursors of several slots. With one, the others would stay behind, offline and held |
| Reports wait in the node and travel with its heartbeats | The node passes each to the leader at once | A fenced run must get an answer, and a heartbeat through a forwarder carries none. Clients send to a relay, so few nodes need that connection. Reads still never wait without a hold |
| A group's slot is a stored range | Derived from its committed cursors; stored only while it is closed | There is then no moment, such as the first entry after the migration, at which a group exists and its range does not |
| `hold` returns after its commit | After every shard has applied it, or with `outcome_unknown` | Until then a shard serves a slot that has never reported |

The end of a range is the shard's generation at the entry that closed the slot. A replica tests the slot after it has the target, and the applier shows the new set before
it publishes a later root, so the bound holds on a follower that is behind and on a deposed leader. It needs no quorum confirmation, which the old end generations did.

A token without the right to a name reports as `TOKEN/name`, but its slots have the hash of `name`. The first guess was to test only the hashes of held names. That would
have blocked such a reader for good, and left a hold on `TOKEN/name` unenforced. A hold now lists the hashes of its own slots, and every slot with such a hash is opened, held or not.

## Lag

An instance shows its slowest slot, also a silent one, which closes thold5-4. Alone, that rule would page for every consumer that stores no cursors, since each of its restarts
leaves a slot behind. A run without `LoadCursors`, or with an unknown position, is therefore *transient*: its slot leaves the lag, though not the hold, once a later new slot has replaced it.
A run that has reloaded a cursor which it did not store is transient too: two processes on one database fence each other, and the last to claim may be the one that stops.
The price is that a stopped HTTP consumer is hidden by a later one of the same name that starts without cursors.

K6: a replica cannot know for how long the shard clock stood still before its start. It now says so, and the leader then dates the cursor by the slot's last current report.
The same applies to a run's first report, which has no page yet. Without that, the first report would reset the time that the rule needs.

## Tests

- `TestEveryDeliveredCursorIsHeld`: three stores, 40 seeds of 1,500 steps, with lost, delayed and unanswered reports, cut-off shards and leader changes.
- `TestEveryCursorOfAHeldConsumerStaysDiffable`, in the simulation. With the shard's test disabled, its first version failed only 2 of 12 seeds, because the ranges of four stores
  mostly cover each other. It now ends with a run without reports after every slot has closed, and fails 8 of 8.
- That first version also failed 1 of 240 seeds on the real code: a root that should have expired was still served. It took that root 12 s after the closing, under
  random writes every 0.5 s, and so did not ensure that the shard had changed in between. That cause fits the rate but is unconfirmed, since the run did not repeat. The test now writes to every shard first.
- The planted bug `hold_keeps_only_reported_root` needs a consumer that sends no final report, so the checker's now closes its client.

## What remains

- A copy of a consumer's cursors under its name is its restart. The original keeps a slot only if it sends one more report and stores the next batch.
- A `Diff` from a cursor without a slot, as from `shards` or a doorbell, is not the consumer's, even at the same root.
- A shard has four ranges per hold. More stopped slots join the oldest, and so keep the history between them.
