# lease-2: a delayed `is_leaving` ended the restarted member

- **Found by:** an independent tester of groups (a model), by reading. Three trials with a paused node did not show it, since that node notices the closed connection first.
- **Symptom:** A departure that is delayed between a node and the coordinator, while its retry succeeds, freed the leases of the next process with that member ID. Another member then shared its shards.
- **Cause:** A join names the process that it replaces, but a departure named only the member.
- **Fix:** The node asks for the process and then names it, which takes one more round trip. That was incomplete, and [lease-5](lease-5-departure-learns-a-later-process.md) has replaced it.
- **Test:** `TestDelayedDepartureReleasesNoLeaseOfALaterProcess`.
