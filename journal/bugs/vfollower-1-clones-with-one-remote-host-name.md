# vfollower-1: the sinks of cloned databases with one remote host name share a group (open)

- **Found by** an independent model tester, on real processes.
- **Symptom:** two environments had databases from one image, each named `db`. Half of each table's rows stayed outdated, with a lag of 0.
- **Cause:** the default group is a hash of the host name, the database's identity and the table. It includes the server's start time only for a local address.
- **Considered, but not built:**
  - The server's IP address misses equal private networks on two machines.
  - The start time for every address tells all clones apart. But after a restart or a failover, old and new sinks of one table would be in two groups, and compete for every batch.
  - Running sinks could move to the new group when the start time changes. Each restart would then leave an abandoned group with a hold and a growing lag, unless the sinks delete it, which must spare the group of a clone's original. This is the option to try next.
- **Workaround:** a different `--group` for each database.
- **Test:** `TestClonesWithOneRemoteHostNameHaveTheirOwnGroups` expects the failure.
