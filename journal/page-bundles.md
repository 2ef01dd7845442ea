# Sending values as they are stored

## Problem

A page of a real-size hour cost a node 1.6 µs per key. Of that, 0.2 decoded the [stored codes](symbol-coding.md) of the values, and 0.56 compressed them again.
At full size the clients' links limit a catch-up as much as any CPU, so a cheaper page must not be much larger.

## Options

One page of 3,700 records of 279 bytes, on one core (`experiments/page-compression/codes_test.go.txt`):

| Page | Bytes per key | Node, ns | Client, ns |
|---|--:|--:|--:|
| Decoded, then MinLZ with entropy coding, as before | 93 | 120 + 443 | 54 |
| Codes and front-coded keys, interleaved | 118 | 0 | 120 |
| The same through MinLZ, which finds nothing and gives up | 118 | 42 | 122 |
| Codes through `huff0`, keys through MinLZ | 100 | 193 | Not timed |
| **All keys, then all codes, as one MinLZ block** | 101 | 91 | 19 + 77 to 120 |

**Wrong guess: codes cost a third more bytes.** I had taken them for incompressible. They have 7.1 bits of entropy per byte, and MinLZ applies its Huffman stage once the keys at the start of the block have made it worthwhile.
It also still finds long repeats between values, since equal text has equal codes.

A **bundle** knows nothing of changes. It is a byte string, a list of its coded extents, and their tables. Values in memory, in undo runs and below 48 bytes stay literal, so there is one path for all data.

**A table holds fragments of up to 8 bytes from any key's values.** Only a request without prefixes gets one, since its token may read all keys. The identity by which pages are shared includes that choice.
Blanking the unused symbols would allow filters too, for a pass over the codes.

## Result

The hour and two consumers at different roots, 4.9 million keys, on 4 shared cores, one run each:

| CPU seconds | Before | After |
|---|--:|--:|
| Nodes: pages | 7.85 | 5.87 |
| Of that, selecting keys; reading values; compressing | 1.94; 2.44; 2.73 | 1.92; 2.04; 1.23 |
| Client, in all | 2.18 | 2.42 |

Where consumers share a node's pages, only the client's cost shows: in `catch-up` its decoding rose from 17 to 23 of 220 CPU-s.

## One consumer

The hour of one shard is limited by the goroutine that parses and handles its pages. Prefetched pages are now parsed where they are decompressed, while they are in that processor's cache. On 4 saturated cores that changed nothing.
A page of tiny changes is left to the handler's goroutine, because its parsed form would be many times its size.
On 32 threads the hour took 0.51 s with bundles alone. With every change it took 0.65 and 0.84 s on a contended host, so the gain of parsing in parallel is unproven, and the target of 0.4 s is missed.
