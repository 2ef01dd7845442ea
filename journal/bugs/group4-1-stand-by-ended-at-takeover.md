# group4-1: A stand-by ended when its first load failed at a takeover

- **Found by:** An independent tester of the clients and connectors (a model), by reading; reproduced against real nodes.
- **Symptom:** One error of `LoadCursors` ended the `Follow` of a stand-by just when the group needed it.
- **Cause:** The first load was taken for the start of the program, where an error is returned, however late it came.
- **Fix:** That applies only during the 4 s in which a group is divided. Later loads are retried. A member cannot tell the two apart by its assignments, since a starting
  member's first is usually empty too.
- **Test:** `TestStandByRetriesItsFirstLoadAtATakeover`.
- **Cost:** A misconfigured member that gets its first shards after 4 s reports to `OnError` instead of returning.
