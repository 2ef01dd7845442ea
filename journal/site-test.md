# Independent test of the standby site

A model that wrote none of this code followed the manual on real processes. These are that model's findings, from one or two runs each.
[`experiments/site-runbooks`](../experiments/site-runbooks) has the scripts: 3 + 3 nodes, 16 shards, up to 350 writes/s, and up to six such clusters at once on 3 shared cores. Packet filters cut or policed the link, which had no delay.

Six consumers ran throughout: billing, `follow` into a file, and `follow --group`, each with and without the standby-only option. Their output was compared with the writer's record and a final export: the old value of every change,
one root per position, rising positions, and the final copy. The ledger's primary key excludes a second charge, so the test counted the deliveries that billing had to skip instead.

## Found

| Finding | Outcome |
|---|---|
| After a restart during a cut, the lag was far below the real loss | [Fixed](bugs/site-1-lag-restarts-from-zero.md) in `status` |
| A recovery stopped a group member that had restarted during the cut | [Fixed](bugs/site-2-recovery-stops-a-restarted-member.md) |
| After `recover --lost-site b` and a later recovery in `b`, both sites serve | [Fixed](bugs/site-3-removed-standby-cannot-fence.md) |
| The billing example could not read standby-only | Added `-standby-only` |
| The dry run for a lost standby site said only "would restart 0 groups" | It names the nodes that would be removed |
| A reversal needs a live node for each replica; a restarted standby node has no time of loss; a dead one blocks the recovery until it is declared lost | Documented |
| After a lost quorum of the primary site, the best replicas were the standby ones, so the leaders were in that site for some seconds. `status --check` succeeded once while their votes were still returning, and failed a second later | Left: no write was lost |

## Held

| Area | What was tried | Result |
|---|---|---|
| Switchover | There and back; with a dead node before or during it; 8 rounds of concurrent, opposite commands with kills, pauses and cuts | No write lost, and no resnapshot |
| A lost site | With TLS and a token; three losses and failbacks in a row; either site during a switchover; all primary disks wiped and restarted first; after a cut longer than the repair grace, with restarts of both sites | Standby-only consumers saw no lost write and got no resnapshot, and billing skipped nothing. All others ended exact |
| An interrupted recovery | Three concurrent commands, and four rounds of kills 50 or 400 ms after the fence | The repetition succeeded, with the same result |
| The old primary site | Still serving behind the cut, paused, and restarted with its disks | It exited once it reached a survivor. No position recurred |
| An incomplete standby site | A loss during the first copy, with 0 or 10 of 16 shards complete; a dead standby node | The other shards stayed unavailable until `--empty-lost-shards`, and then every consumer got a snapshot of them |
| A lost quorum | With and without a standby site; with that site lost too, and a stale survivor | Every consumer ended exact |
| Holds | A stopped consumer with a retention of 10 s, from before the first copy until after a switchover and a loss | Its cursors continued |
| Backups | Increments whose parents had lost roots | Written in full |
| A late recovery | 11 minutes after the loss, with TLS, when the tokens had stopped working | Every client continued without a restart |
| Exclusive leases | A standby-only group without a fenced sink; one member restarted and one joined during the cut | Their files matched the final roots, without a resnapshot |
| The link | Imports of 200,000 records, three times in turn with the link up, cut, and policed to 30 kB/s, in one cluster | 1.6–4.4 s, 1.2–1.3 s and 1.2–1.4 s. Both sites shared the cores, which probably explains why a working link was the slowest |
| Bad input | Unknown, swapped and empty site names; a live site declared lost; a node restarted with another `--site`; draining the last standby node | Refused, with the reason |

## Not tested

Delay on the link, sustained heavy load, shards of real size, a cut that outlasts the 4 GiB of log, and power losses.
