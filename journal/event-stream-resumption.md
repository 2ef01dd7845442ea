# Resuming an event stream

## Problem

`EventSource` reconnects with its original URL and the last event's ID. The gateway gave an event its cursor as ID whenever the prefixes named one shard, although `shards=0,1`
made the stream longer. After an event of the other shard, a reconnect lost the first shard's cursor, and a key that had been delivered and then deleted stayed in the copy.
Also, any status but 200 closes an `EventSource` for good, and a starting node answered 503. Both were reproduced in Chromium.

## Options

| Option | Verdict |
|---|---|
| Refuse every reconnect of several shards | Exact, but a display of three depots could not resume |
| All cursors in every ID | 512 shards take 50 KB per event, at 5,000 events a second |
| All cursors only in the last event of each write | A disconnect in between is refused, so resuming would work most of the time. That is a worse contract than never |
| Positions without roots | Still 3 KB per event, and a cursor could no longer be checked against its root |
| **All cursors up to 16 shards and 8,000 bytes, and a refusal beyond** | Chosen. An ID has one element per shard, so the single cursor that the first release sent is recognized and refused |

For the 503, holding the request until the node is ready would not cover `overloaded` or a token that cannot be checked yet. One wrapper around all handlers turns 429 and 5xx into an
error event with status 200, only for requests that accept `text/event-stream`.
