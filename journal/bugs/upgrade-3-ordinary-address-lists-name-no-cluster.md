# upgrade-3: two ordinary address lists name no cluster

Both worked in the last release.

| Setup | Symptom | Resolution | Test |
|---|---|---|---|
| The first node has no `--join`, and the others list all three | `cluster init` waits for ever, since the first member lists only itself | For a cluster that still awaits its first nodes, an address that answers as an empty node counts. Such a cluster has no data, and a silent address still counts against it | `TestFirstNodeNeedsNoJoinList` |
| Two host names as endpoints, nodes that advertise IP addresses, one node down | Every command fails with `unavailable` | If the answers select no cluster, the names are resolved, and one counts if the cluster lists its IP address | `TestHostNameOfADeadMemberCountsForItsCluster` |

Two load balancers with one down still need a token or the cluster ID: nothing relates the dead address to the cluster.
