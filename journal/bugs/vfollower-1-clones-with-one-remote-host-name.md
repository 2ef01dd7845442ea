# vfollower-1: the sinks of cloned databases with one remote host name shared a group

- **Found by** an independent model tester, on real processes.
- **Symptom:** two environments had databases from one image, each named `db`. Half of each table's rows stayed outdated, with a lag of 0.
- **Cause:** the default group is a hash of the host name, the database's identity and the table. It included the server's start time only for a local address.
- **Fix:** it includes the start time for every address. Nothing stored in a database tells a clone from a restart, so a default name that survives the one is shared by the other.
- **Rejected:**
  - The server's IP address misses equal private networks on two machines.
  - Running sinks could move to the new group when the start time changes. A database that restarts often would then use up the cluster's groups.
  - A sink could keep the stable name until it notices shards that no sink of its server has. That takes a timeout, during which the table is wrong, and a dead member during an outage of the coordinator looks the same.
- **Cost:** a sink that starts after a restart or failover of its server has a new group, without the former one's hold. The former group stays, with a growing lag, until it is removed. Until the older sinks restart, both groups compete for each batch, which the cursor swap keeps exact. `--group` avoids all three.
- **Test:** `TestClonesWithOneRemoteHostNameHaveTheirOwnGroups`.
