# Parallel, compressed diffs

## Problem

A long diff came one page at a time, uncompressed, from one replica, and plain gRPC and the command line took three times as long as the Go client. The replica built each page
in eight parts ([long diffs](long-diffs.md)), but one node's cores and one round trip per 512 KiB bounded it.

## Ranges

The diff must stay in key order, resumable, and in bounded memory.

| Option | Outcome |
|---|---|
| One large range per replica | Not built. In key order, the second and third must wait or be buffered whole |
| A stream that the replica pushes | Not built. It holds state and pins for a slow consumer, and uses one replica |
| **Ranges of about one page, requested ahead** | Each is an ordinary page request with an end key. The reader above it, its cursors and its retries did not change |

A page that completes its range reports the range's end as its last key, and is not "done". A node of the first release ignores the end key and returns a longer page, which is
still a right page. A prefetched page is used only if it starts where the last one ended. So no version check is needed, and the split keys may be bad estimates: a range that
overflows is split again. The seeded test gives one replica the old behaviour, random strides and random failures.

- The window starts at 2 and grows only while the consumer waits, so a slow consumer holds little. The first version let stalled diffs keep the client's whole read-ahead budget, as the
  queued shards of an export would. Each may now take only as much as it leaves.
- Prefetches have a stream of their own. On the stream of ordinary pages, a diff's next page would queue behind its own later ones.
- Live pages are neither split nor compressed: thousands of consumers share them on one replica.

## Codec

One sorted page of the workloads' JSON, 278 B per record, on a busy machine (`experiments/page-compression`):

| Codec | Bytes per record | Encode, ns | Decode, ns |
|---|--:|--:|--:|
| MinLZ, super fast | 128 | 408 | 166 |
| MinLZ, fastest | 120 | 616 | 188 |
| **MinLZ, super fast with SIMD entropy coding** | 93 | 421 | 65 |
| MinLZ, fastest with SIMD entropy coding | 89 | 657 | 56 |
| Zstandard, fastest | 88 | 1,573 | 281 |

Random values cost 161 ns and gain nothing. **Compression is about 40% of a replica's CPU for a snapshot**, and pure cost on loopback. It stays because 15 GB in 8 s is 15 Gbit/s without it.

HTTP was first built to follow `Accept-Encoding`. Parallel compression needs several Zstandard frames, and the issue trackers of Node.js, urllib3, reqwest and zstd-ruby each report
a decoder that stops after the first, in some cases without an error. Libraries send that header unasked, so working programs could have lost changes. It is a query parameter now.

## Other interfaces

`DiffOptions.Encode` converts each page on the goroutine that decompressed it, so formatting runs on as many cores as there are pages in flight. Backups compress and hash there too,
as one Zstandard frame per page, which the first release reads. What was then slowest, with 1.5M records on a shared machine, in seconds:

| Gap | Change | Before | After |
|---|---|--:|--:|
| `diff` into a pipe; the Go client took 0.25 to 0.6 | A pipe of 1 MiB instead of 64 KiB | 0.86, 1.06 | 0.44, 0.48 |
| `scan` into a pipe | The same | 1.16, 1.21 | 0.55, 0.58 |
| `follow` into a pipe | The same, and each batch encoded in four parts | 1.33, 1.42 | 0.98, 1.06 |
| Follow over HTTP | Each batch encoded in four parts. The second run had a busier machine, so no gain is shown | 0.68, 0.79 | 0.72, 0.74 |
| A scan of 4M records in 512 shards; node CPU 17 to 20 s before, 9 s after | Pages grow from 32 to 96 KiB once the scan is long; the heap holds 16 bytes of each key; pages are prefetched 2 KiB at a time. Not timed apart | 4.7, 7.3 | 1.4 |

Plain gRPC is bound by the caller's decoder, which allocates three objects per change; `use_columns` avoids that.

## Result

`rootdiff bench bulk --repeats 1` on an otherwise idle machine of 32 cores, alternating with the first release, in seconds. It includes [history in key order](sorted-history.md), whose gain was not
timed apart. Of three runs of the new version, the first exceeded a limit of 130 s for the whole run, on a contended host, and printed nothing; the others took 100 and 106 s.

| 3.9M records | Go client | gRPC | gRPC with columns | HTTP | CLI |
|---|--:|--:|--:|--:|--:|
| Diff of 1.6M keys, first release | 3.2, 3.3, 4.0 | 2.9, 3.0, 5.3 | 2.6, 2.8, 4.0 | 2.8, 4.9, 5.6 | 2.9, 3.0, 3.5 |
| **The same diff** | 0.57, 0.60 | 0.94, 1.24 | 0.58, 0.66 | 0.39, 0.45 | 0.64, 0.64 |
| Snapshot | 0.85, 0.92 | **2.30, 2.65** | 1.29, 1.43 | 0.97, 1.02 | 1.37, 1.42 |
| Scan | 0.65, 0.85 | **2.16, 2.40** | | 1.69, 1.74 | 1.67, 1.73 |
| Follow from a snapshot | 0.72, 0.76 | **2.06, 2.51** | 1.36, 1.51 | 1.67, 1.83 | **2.65, 2.87** |

The diff took 149 MB instead of 448, and 1.6 to 1.8 µs of the nodes' CPU per key instead of 6.3 to 8.0. `export` took 1.15 and 1.51 s, and `backup create` 2.30 and 2.58 s.

## Open

`follow` on the command line encodes a batch and then writes it, for one shard in turn. `Encode` for `Follow` would overlap the two.

`bench catch-up`, with 300 consumers at different roots on shards of 390 keys, shares no page. On a machine at a load average of 60 it took 33 s. Building pages was 40% selection,
33% values, read from the same 4 KiB blocks by every consumer, and 23% compression. A cache of decoded blocks would save about 30%. Sharing a page between consumers whose changed keys are equal
was estimated to gain little, since each miss would select twice.
