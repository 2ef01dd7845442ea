# Poll

## Problem

A gRPC or HTTP stream is written until the socket buffers are full. A consumer that needs 20 ms per batch then replays every state in them, and got a marker 42 s late. A Go consumer skips states, since its
client knows when the handler is free.

## Options

| Option | Verdict |
|---|---|
| Acknowledgements on the stream | Server-sent events have no return path |
| A stateless poll, which diffs every shard from the request's cursors | It costs a quorum read and a page per shard and poll, and forces early roots. A group's member and a named consumer's slot could not outlast it |
| **A poll that continues a parked follow** | Chosen |

## Design

The request's cursors alone decide where the answer starts, so any node can serve it, and a lost response costs nothing. The node keeps the follow after a response, and the next poll continues it only if it has that response's cursors.
Between polls the follow requests no page and merges its pushes, so the consumer gets net state. Only the one batch that its handler had already taken is older.

- A member with stored cursors has no cursors to pass, and a later confirmation would cover a lost response. So it passes the last response's cursors, which both confirm it and prove that it arrived.
- Behind a load balancer every poll may start a follow. The parked ones therefore share an eighth of the memory budget, the oldest ends first, and a first response waits up to a second for every shard, so that slow shards are not starved.

## Sessions of members

Testers found twelve bugs, most because a session held state that no request names. A member with stored cursors is the hard case: after an empty response it passes no cursors at all.

| How a poll proves that it continues a session | Verdict |
|---|---|
| Its cursors equal the last response's | An empty response from another node looks the same |
| The session's lease has not expired | A process that was replaced learns of it up to 500 ms later. The simulation returns to the first node within that time |
| A token in every request | It changes the protocol, and released consumers lack it |
| A renewal after the response's last read | It is sufficient, but adds a serial round trip, with the forwarder's 20 ms, to every response |
| **A renewal that starts after the poll has arrived** | Chosen. It overlaps with the poll's confirmation |

That renewal leaves one case. An abandoned poll starts a session, which joins and reads a page, while the consumer gets a later page from the replaced session. So a session that has delivered nothing is not continued with a page.

The cost, for one HTTP consumer of 64 shards, with three nodes on 3 shared cores, in three alternating runs:

| Consumer | Snapshot of 40 MB, before; after (s) | Idle poll (ms, median) | Poll with a waiting change (ms, median) |
|---|---|---|---|
| No group | 0.86, 0.49, 0.41; 0.78, 0.56, 0.45 | 3.45; 3.31 | 4.5; 4.4 |
| Own cursors | 0.42, 0.43, 0.42; 0.50, 0.39, 0.44 | 3.27; 3.32 | 4.5; 4.5 |
| Stored cursors | 3.08, 3.04, 2.97; 3.28, 3.12, 3.26 | 3.17; 3.15 | 28.2; 28.6 |

The later build also has other changes of the follower.

`TestPolledCopiesEqualTheWrites` runs ten pollers of all kinds, which change nodes, lose responses, delay requests and get evicted, beside node faults. Its first version passed on the old code: with steady writes, no response is empty.
With quiet rounds, and a check that no older batch follows a newer one, 3 of 4 seeds fail there.

## Limits

A poll carries every shard's cursor: 56 KB for 512 shards. A [continuation](language-clients.md) has since removed that cost.

## What failed

`caught_up` was first the conjunction of each shard's last batch. A continued session thus answered true with 294 of 300 older writes missing, because those batches were from earlier polls. It now also asks its
follower for unread doorbells, queued pushes and blocked batches, and a poll that follows a false returns as soon as that is true.
