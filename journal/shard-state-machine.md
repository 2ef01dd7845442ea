# Sessions, the shard clock and the protocol split

## Opening a session on first use

A retried write must never apply twice. If a session opens on first use, a retry that arrives after the session expired would open it again.

| Option | Cost |
|---|---|
| Open it with a log entry of its own | A second round trip for every first write to a shard. With 512 shards that is most writes of a quiet client, and every CLI write |
| Trust the client to stop retrying in time | A request can wait for any time in a paused process |
| **Send a known log index** | None until a session of that shard has expired |

A session always opens at an index above any that its client knew before. The shard remembers the highest opening index of an
expired session, and refuses a new session whose known index is below it. The refusal carries a current index. A write that was
first sent less than the session lifetime ago cannot have been applied and then forgotten, so the client resends it in a new session.
The alternatives were rejected by reasoning, not measured.

## When a root counts as superseded

An entry is stamped with the shard clock when it is proposed, but the root that it supersedes can be delivered until the entry commits.
If the whole cluster is paused in between, the stamp is arbitrarily old and the root would expire early. The shard clock therefore stays
within 500 ms of the oldest uncommitted entry's stamp, and the horizon allows for those 500 ms.

At first the clock stopped altogether while a commit was over 500 ms late, and the horizon followed from it alone. With a steady commit latency of 600 ms no root ever expired.
Seed 852 in [separate-machines.md](separate-machines.md) showed the effect. The table has the longest time for which a superseded root was served in
`TestSlowCommitsDoNotPostponeExpiry`, in simulated time. Retention and margin are 10 s, and a run lasts 40 s.

| Option | 1.5 s commits for 6 s | Always 0.6 s | Always 2 s | Always 4 s |
|---|--:|--:|--:|--:|
| Stop the clock | 16.1 s | never expired | never | never |
| Limit it to 500 ms past the oldest uncommitted stamp, with distinct stamps | 14.45 s | 15.35 s | never | never |
| **The same, and the leader also derives the horizon from its own commit times** | 10.65 s | 11.2 s | 12.6 s | 14.6 s |
| The same without distinct stamps | 11.65 s | within 11.3 s | 14.05 s | 18.05 s |

What remains is the latency of the entry that carries the horizon. Three other options were rejected:

- **Let the clock run.** After a pause of 5 s, a root expired 5.35 s after the commit that superseded it. A live leader could hold its horizon back, but its successor does not know when the entries committed.
- **Replicate the commit times.** It needs new entry and state versions, to gain only an earlier expiry after a leader change. Not built.
- **Let followers keep their own apply times for when they lead.** An outage would then use up the retention. Not built.

So a leader change loses the commit times, and expiry falls back to the shard clock, which is late and never early. The age that `consumer list` shows follows the shard clock too, so after slow commits it is too low by the lost time.

## One diff, one Follow

Scans, snapshots, exports and backups are all diffs from the empty tree. A diff is pulled one stateless page per request, which makes
pins and server-side streams unnecessary: a consumer that stops reading holds nothing. The price is that every page locates its start
again, so change sets need a seekable index ([history-storage.md](history-storage.md)).

The any-node gRPC and HTTP API runs on an embedded Go client. That costs a loopback hop, and keeps routing, sessions, cursors and
`Follow` in one implementation ([interfaces.md](interfaces.md) has the figures).
