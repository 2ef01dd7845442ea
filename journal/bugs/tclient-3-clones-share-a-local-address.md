# tclient-3: the sinks of two cloned databases on `localhost` share a group

- **Found by** an independent model tester, on real processes. It is the remainder of [tlang-3](tlang-3-cloned-database-shares-the-group.md).
- **Symptom:** two machines from one image each ran a database and a sink with the same `--dsn`. Each table followed half of the shards, without a message.
- **Cause:** the default group is a hash of the address, the database's identity and the table, which were all equal.
- **Fix:** for a socket or a loopback address, the hash includes the server's start time. Two groups for one table only repeat work, whereas one group for two tables is wrong.
- **Rejected:** the host name, which images often share. The start time for every address would split the sinks of a remote database into two groups after each of its restarts.
- **Cost:** a local sink that starts after a restart of its server has a new group, and so no hold, unless `--group` names it.
- **Remainder:** vfollower-1 has since extended the start time to every address.
- **Test:** `TestAnotherServerAtALocalAddressHasItsOwnGroup`.
