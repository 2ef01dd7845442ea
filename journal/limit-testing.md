# Independent test of trees, frames, rate limits and polls

A model that wrote none of this code followed the manual on real processes: 1 or 3 nodes with 2 to 8 shards, on 4 shared cores. These are that model's findings, from one or two runs each.
Its writers compared gets, proofs, a final scan and a follower's copy with a map of the acknowledged writes.

## Found

| Finding | Outcome |
|---|---|
| A member's poll with rewound cursors got `caught_up` without the changes | [Fixed](bugs/limit-1-poll-ignores-rewound-cursors.md). Random polls missed it, since every shard had had a batch. Reading the code suggested it |
| After a lost first poll, shards wait for a generated member | [Fixed](bugs/limit-2-lost-first-poll-of-a-generated-member.md) |
| `token set --byte-rate 0.4` removed the limit, and a size of 8 EiB or more overflowed | Fixed: every size flag refuses both |
| `GODEBUG=cpu.sha=off` does not reach `batchhash`, which reads CPUID itself | Left: `cpu.avx2=off` disables its SHA instructions |
| With `--memory-limit` at 96 or 128 MiB, the resident size peaked at 210 to 336 MiB. At 256 MiB it reached 366, and at 512 MiB 545 | Left: the limit is soft |

## Held

| Test | Result |
|---|---|
| One cluster with `cpu.avx512f=off` and `GOMAXPROCS=1`, `cpu.sha=off` or `cpu.all=off`, and `purego`; 128 MiB with a cache of 4 MiB; 1.26 million keys; kills of each node and of all | No wrong answer. The roots matched `verify` of both builds. The unpaced fill overloaded it, and 9% of those writes had an unknown outcome |
| Keys of 4 KiB, prefixes of 4,090 common bytes, and keys that are prefixes of each other, with 96 MiB and a cache of 1 MiB | The same, with each node down in turn. One node also ran with a limit of 8 MiB, and with a cache of 1 byte |
| Deletion of all 2 million keys, with default limits | The arenas fell from 347 MB to under 17 MB at once, and the live heap from 707 to 229 MB in 150 s. The resident size was then still 1.2 to 1.8 GiB |
| The tests of `tree`, `batchhash`, `arena`, `prefetch` and `symbolcode` for arm64, under QEMU | Passed. An emulator does not test memory ordering |
| 1,000 concurrent gets of 1 MiB with 256 MiB; 64 writers of such values over TLS | No error |
| Six stopped clients with 300 such gets each | They held 15 MB per node until they were killed. Another client's slowest get took 109 ms |
| 25 clients killed while they wrote; 1,764 TLS clients opened and closed | The client memory returned to its start. After the latter, so did descriptors and goroutines |
| A dialer that splits and delays TLS reads and writes, and closes at random | No wrong answer |
| A token revoked during a follow, a poll and writes | All ended with `unauthenticated` within a second. Seven writes in flight had an unknown outcome |
| A limit of 200 writes/s, also across a kill of the metadata leader and a restart of all nodes | 207 to 226 per second, with the first second's burst. HTTP on three nodes, `import`, `del --prefix` and `undo` were limited too, and no refused write was applied |
| Polls of all four kinds with lost responses, timeouts, changing nodes and a kill; gRPC polls with old values of 1 MiB; 29 odd or invalid requests | Every copy converged. The largest response had 2.3 MB |

A wrong guess: a cluster that stayed without a leader was the test's fault. It had restarted two nodes before the killed processes released their locks.
