# group4-2: Stored cursors were lost after a clean stop

- **Found by:** An independent tester of the clients and connectors (a model), as a lead; reproduced against real nodes.
- **Symptom:** `follow --group` and then the nodes got SIGTERM. The next run repeated all 200 records.
- **Cause:** Cursors in heartbeats were replicated only with the group's next record, even those of a member's last heartbeat, which nothing repeats.
- **Fix:** The coordinator replicates the cursors of the member's shards before it answers that heartbeat.
- **Test:** `TestLastHeartbeatReplicatesTheStoredCursors`.
- **Cost:** One metadata commit when a member with stored cursors stops. The member still waits at most 1 s for it.
- **Resolution:** The test was deleted in the change to [exclusive leases and fenced sinks](../stored-cursors.md).
