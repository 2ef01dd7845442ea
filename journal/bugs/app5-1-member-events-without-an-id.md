# app5-1: an `EventSource` of a group member resumed from the stale cursors of its URL

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** In Chromium, a follow with `group`, `member` and `cursor` reconnected after a node's restart, and got the diff from the URL's cursor. The page kept a key that had been added and deleted since. No release has this bug.
- **Cause:** The ID `several-shards` had become a field of `eventIDs`, which a group's stream left empty. The browser then sent no `Last-Event-ID`, so the reconnect was not refused.
- **Fix:** A group's stream sets that field. Every other stream uses the constructor.
- **Test:** `TestResumedEventStreams/MemberWithOwnCursorsIsRefused`.
- **Cost:** None.
