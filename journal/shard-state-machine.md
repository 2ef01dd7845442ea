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
If the whole cluster is paused in between, the stamp is arbitrarily old and the root would expire early. The leader therefore does
not count time during which a commit is more than 500 ms late, and the horizon allows for those 500 ms.

## One diff, one Follow

Scans, snapshots, exports and backups are all diffs from the empty tree. A diff is pulled one stateless page per request, which makes
pins and server-side streams unnecessary: a consumer that stops reading holds nothing. The price is that every page locates its start
again, so change sets need a seekable index ([history-storage.md](history-storage.md)).

The any-node gRPC and HTTP API runs on an embedded Go client. That costs a loopback hop, and keeps routing, sessions, cursors and
`Follow` in one implementation ([interfaces.md](interfaces.md) has the figures).
