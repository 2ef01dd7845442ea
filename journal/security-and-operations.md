# Tokens without a metadata leader, and what the operations tests found

## Should a node that is cut off honour tokens?

Each node checks tokens against its own copy, so one that cannot reach the metadata leader misses revocations.

| Option | Verdict |
|---|---|
| Ask the leader on every request | Puts the metadata group on the data path |
| Refuse all tokens after a lease | Losing three metadata voters would stop every client of a 1,000-node cluster whose shards all have quorums |
| Refuse tokens at once without contact with a majority of the nodes | The same, for even a short loss of three nodes of five. Not built |
| Honour the copy, and alert | The first choice. A node that reached its shard peers but no voter served a revoked token until its search for a leader happened on one of them: one random member per cycle of up to eight timeouts. A node that was alone served it indefinitely |
| Send the token version with every Raft message and forwarded request | No delay, but it touches every hot path for a rare case. Not built |
| **Fetch the state from any member, and refuse tokens when alone** | Chosen. Every state is committed and versioned, so the source does not matter. It costs nothing while there is a leader or no token, and otherwise four short connections per node and second |
| **Also a lease of 10 minutes, renewed by the leader or by a majority of all nodes** | Added later, because a zone that was cut off honoured a revoked token until it healed |

One side of a partition sees exactly what it would see if the other side were dead, so it cannot stop honouring tokens in one case and continue in the other.
The only choice is which side stops. With the majority rule, losing the metadata group still stops no client, unless half the nodes are lost too. By then about half
the shards or more have no quorum, and with three equal zones the remaining zone has none. The price is highest on five nodes without zones: after the loss of three, the
30% of shards that have a quorum on the other two refuse tokens after 10 minutes. That duration outlasts a reboot, and the alert fires after one minute.

The existing state fetches renew the lease, so there is no new message. Their fan-out grows with the cluster, to 7 other members per round at 1,000 nodes, so that two
cycles fit in the lease even if every round times out. That size was computed, not run.

Two gaps remain. A revocation that commits on a minority of the nodes does not reach the majority, which must continue; `token revoke` names those nodes. And a start
grants a lease, since a node that restarts among 1,000 without a metadata leader would otherwise refuse tokens for a minute while it leads shards.

The opposite error was a bug. A node that was starting, or had been down while a token was created, answered `unauthenticated`. Clients take that as
final, so one such node failed a valid client. It now answers `unavailable` for an unknown token unless the leader answered its last call. The cost is
that a wrong token gets a less precise error during a metadata outage.

## Revoking certificates

A leaked certificate used to need a new CA and a rolling restart.

| Option | Verdict |
|---|---|
| A deny list in the metadata group | One command reaches every node, but it needs a leader, a leaked node certificate can write to that group, and clients cannot see the list. Not built |
| A revocation list in a file of its own | Another flag, which nobody sets before the leak. Not built |
| **A revocation list inside the CA file** | Chosen. Nodes already reload that file, and the command line reads it too |

Each reload also checks the chains of the open connections. The first draft applied the list together with the rest of a reload, so a node whose own key
file was unusable would have ignored it. Revocations now apply whenever the CA file parses, and a process never forgets one.

`cert revoke` rewrote the CA file without a lock, so of 16 concurrent commands, 5 reported success and 4 revocations were kept. It now locks the directory. The Go client took any `tls.Config`, and the
billing example built one that ignored the list; `client.LoadTLSConfig` now shares the command line's code.

## Limits of the listeners

gRPC's defaults allow any number of streams and 16 MiB of headers on each. The Go client multiplexes its requests over three streams, so a limit of 1,024
does not touch it. A limit of 256 would bound memory better, but would cap a plain gRPC connection at 3,000 writes/s when a write takes 86 ms.
`netutil.LimitListener` was not used: it hides the socket from gRPC, which then sets no `TCP_USER_TIMEOUT`, and it leaves excess connections waiting.

The stream limit alone bounds little. With 50 streams that were never read (one node, 16 shards, 1.5 million small records), the live heap grew by 3.5 MB
per diff, 7.7 MB per follow and 16 MB per scan, so one connection's scans could take 16 GB. A node now runs 32 scans of all shards at once, and holds 256 MiB of
unanswered writes. Diffs and follows have no limit per node, since a reconnect storm needs hundreds of them. A request that is still arriving is bounded only
by the 16 MiB message limit, times the streams.

## Defaults that gave a wrong result

Found by rereading each caveat of the manual, and by following it on a local cluster with TLS.

| Default | Now |
|---|---|
| With `ROOTDIFF_ENDPOINTS` exported, as the manual says, `bench` and `check` loaded that cluster instead of a temporary one. Local nodes inherited `ROOTDIFF_JOIN` and the credentials | Only the flag selects a cluster, and those variables are not passed on |
| The manual paired `safe-to-stop 2` with host `10.0.2.1`. In its first run here, that host was node 3 | The `node` commands take an address |
| `--if-value-hash ""`, as from an unset variable, wrote unconditionally | Refused, as are an empty idempotency key and token file |
| CSV import turned CRLF between quotes into LF, which `encoding/csv` always does | The line breaks are restored from the input. Export was not affected, since it uses base64 for them |
| `verify --proof --root` accepted a proof of absence from another shard's tree | It needs `--shard` |
| `mirror.Get` reported a key as absent until its shard's snapshot had arrived | `ErrNoCopy` |
| `EventSource` resumed a follow of several shards from the cursors in its URL, which misses the deletion of a key that was added since | The reconnect is refused |
| A sync marker outside a tmpfs was restored with the disk, and vouched for it | Its name has the boot ID |
| An unreadable cgroup limit selected the machine's memory | 4 GiB is assumed. Exiting was rejected, since a container need not mount the cgroup filesystem |
| A second `export` to the same file truncated the first one's, and both appended: 60,122 lines for 40,000 records, and the first exited with 0 | The partial file is locked |
| `cert revoke` of a file with two certificates revoked the first, and reported success | Refused |
| `token create > FILE`, as in its help, left the secret readable by every user | The file is restricted to its owner |
| `verify --roots` took the length of the list as the shard count. With `/v1/shards?shards=0`, it confirmed the absence of a key that shard 3 held | Each source of roots states `shard_count`, and an incomplete list is refused |
| A `PUT` with `Content-Range` replaced the value with the fragment. One with `Content-Encoding: gzip` stored the compressed bytes, and an empty `Idempotency-Key` deduplicated nothing | Refused |
| A consumer's name reached the administrator's terminal with its control characters | Quoted |

A replacement of the CA under an import of 2,000 records/s, with open connections closed at step 4 and no restart, failed no write (three nodes, one run).

## Other faults

| Fault | Found by | Change |
|---|---|---|
| A `write` token could send a `check` operation through `Replica.Exchange`, but not through `Store` or HTTP | Listing the cases for the rights test | Both call `Principal.CheckOperations` |
| A revoked token's idle `Exchange` stream stayed open until its next message | Reading: the handler blocks in `RecvMsg` | The interceptor ends the stream without waiting for the handler |
| A node loaded a certificate from an untrusted CA or for another host, so that its new connections failed | Writing the CA replacement test | A reload verifies the chain and the advertised host |
| gRPC buffered a unary request of up to 16 MiB before authentication | A review of the library | The headers are checked first. Health checks, which need no credential, are still buffered |
| The expiry metric ignored the CA | The same | It reports the earliest expiry in the chain |
| A graceful stop closed HTTP and `Store` requests in flight | Reading | They get 0.5 s. Streams never finish, so each stop takes that much longer |
| The quorum alert was silent without a metadata leader, which exports its series | Comparing rules with metrics | A second rule uses each node's own count |
| `status` said "healthy" while two of three disks were full and writes were refused | Running the full-disk procedure | A full disk is unhealthy |
| systemd would have restarted a removed node once a second | Running the replacement procedure | Exit code 4 prevents a restart |

## A wrong test

The first tests of a rolling restart, growth and removal required that the checker count no refused or unknown write. All three failed, with about 1,000
unknown and 50 refused writes each. The checker gives some writes a timeout of under 2 ms on purpose, so those counts are never zero. Separate writers
with the client's default timeout of 10 s now run during each procedure, on shards of their own, and any error fails the test. The checker's verdicts are still required.

With 24 shards on four cores of a shared machine, one run each, no write failed and every promise that was checked held:

| Procedure | Duration | Slowest write |
|---|--:|--:|
| Rolling restart of 3 nodes | 6.7 s | 115 ms |
| Growth from 3 to 6 nodes | 7.7 s | 499 ms |
| Add, drain and remove | 4.5 s | 85 ms |

**Independent check of the replacement (Claude, a model that did not write it): the old assertion was wrong, but the new one was weaker than
the promise, and has been strengthened.** The promise is that Go clients see no failed write. The separate writers sent one unconditional
write at a time, so they never had several in flight during a handover, and an overwrite would have hidden a loss. Now every second writer
pipelines 16 writes, and each write requires its predecessor's value. The table above predates that change.

With the new writers, on two cores shared with compilers and another checker, no write failed in any of the three procedures (one run each;
the slowest write or group of 16 took 0.40, 2.2 and 0.41 s). **That run did not pass as a whole.** In the restart and the removal, the checker's subscriber stall,
which waits for a number of doorbells, ended at 23 s, after the fault window had opened at 20 s, and `cluster_recovers` reports that overlap. No other
verdict was violated. The growth test was stopped before its verdicts.

## How the manual was run

The commands of `docs/operations.md` ran in a private network namespace, with `127.0.x.y` for `10.0.x.y`, 512 shards, and a 1 GiB tmpfs per node. systemd was not
running: a shell function started the unit's `ExecStart` with its environment file, and the unit passed only `systemd-analyze verify`. A reboot was the
deletion of the marker directory. Of the remedies for a full disk, deleting a file freed the space; the others were not run to that point.

Importing 2.1 million skewed updates retained only 188 bytes per write, against 471 for uniform ones. An import puts far more writes into a root than live
traffic does, so repeated keys probably merged. The manual uses the uniform figure.

## How the Kubernetes manifest was tested

A Kubernetes 1.34 API server accepted the manifest with strict validation, and without a warning under the `restricted` pod security profile. Three nodes ran with its
arguments, as user 65532, each in its own network namespace and in a root directory with only the executable. They formed a cluster, answered both
probes, and recovered from the loss of a marker. **No container engine has built the image, and no kubelet has run the pods.**

The liveness probe allows a minute of silence, and `/livez` answers during a log replay and without a quorum. The volume is `ReadWriteOncePod`, because two processes must never use one data directory.

## Name lookups

The figures are those of commit `8e7ec58`.

Every new connection looks up its host name. If that fails or takes over 0.1 s, nodes and Go clients use the name's previous addresses, unless the name no longer exists.
