# Tree shape

## Problem

A root must depend on the contents alone, so node boundaries must be a function of the keys, and the function can never
change once consumers store roots. It also sets the cost of every write: the bytes hashed, and the nodes that a checkpoint stores.

`experiments/tree` had compared structures. A prolly tree with fanout 16 was the best compromise. A 16-way trie stored 31% less on
scattered keys but needed 55-63% more memory, and its shape follows the key encoding. Two problems remained:

- A boundary probability that rises with the node's length hashes 39% fewer bytes than a constant one. But each boundary
  then depends on the previous one, and crafted keys let one insert move all of them.
- The path-copying prototype cost 4.4 µs per write on one 20,000-key tree and 16 µs at 4 million keys, in batches of 30, and allocated
  2.3-4.6 KB per write.

## Boundary rule

`cd experiments/boundary && go run .` splits one level with each rule, with a maximum of 64 entries. It samples 4 million entries for
sizes and 100,000 inserts. The crafted input has 200,000 keys; it is the worst that we found, not a proven bound, and its hash count is
calculated from the widths of the priority intervals.

| Rule | Entries: min / mean / p99 / max | Nodes at 64 entries | Leaf bytes hashed per update | New leaves per insert: mean / p99.9 / max | Crafted keys: most new leaves | Hashes to craft |
|---|---|--:|--:|---|--:|--:|
| constant 1/16 | 1 / 15.7 / 64 / 64 | 1.7556% | 961 | 1.12 / 3 / 4 | 3126 | 2e+05 |
| rising, Weibull shape 4 | 1 / 16.0 / 26 / 34 | 0.0000% | 585 | 1.46 / 10 / 18 | 11765 | 1e+07 |
| lowest of lengths 8 to 24 | 8 / 16.5 / 24 / 24 | 0.0000% | 607 | 1.22 / 5 / 8 | 14285 | 2e+09 |
| lower than previous 9 | 10 / 16.9 / 35 / 64 | 0.0004% | 642 | 1.21 / 4 / 5 | 3126 | 1e+09 |
| local minimum, radius 7 | 8 / 15.0 / 33 / 64 | 0.0004% | 584 | 1.12 / 2 / 2 | 3126 | 2e+09 |
| local minimum, radius 8 | 9 / 17.0 / 37 / 64 | 0.0013% | 658 | 1.11 / 2 / 2 | 3126 | 1e+09 |

**Choice: the local minimum with radius 7.** It hashes as few bytes as the rising probability and disturbs as few nodes as the
constant one; no ordinary insert created more than 2 leaves. Its minimum node length of 8 also bounds the height for any keys. With a
threshold rule, crafted keys can make every node a single entry, level after level.

Its cost is lookahead: an insert or delete also reads the next node, and the previous node if it is among the first 7 entries.

Wrong guesses:

- We expected the local minimum to be immune to crafted keys. It is not. Ascending priorities have no local minimum, the maximum length
  takes over, and one insert rewrites the whole run. The rule only makes the search quadratic: 200 times the hashes of the
  rising probability at this size, for a quarter of the damage. The effect is work, never a wrong root or diff.
- "Lowest of lengths 8 to 24" first looked immune (1 new leaf), and the rising probability looked tolerable (51). Both results came from weak
  crafted inputs. Inputs made for each rule gave the figures above.

A boundary requires all 7 successors to exist. Otherwise appending ascending keys would keep creating and removing a boundary near the end.
The priority includes the level, because boundary keys are exactly those with low priorities on the level below.

## Node hash and memory layout

The first plan was to hash the keys and value hashes in one buffer. Most writes change no key, so the node hash instead covers a separate
keys hash, which is computed once per node. For 15 keys of 24 bytes, an update hashes 515 bytes instead of 873 (calculated), and the cost is
the same for 4 KiB keys.

A node is one pointer-free buffer that contains both SHA-256 inputs verbatim. An update overwrites the entry and sets one bit per
ancestor, and `Root` hashes each marked node once. Only inserts and deletes allocate. The edits of a batch descend together, one level at a
time, so that their cache misses overlap.

`go test ./tree -run '^$' -bench . -cpu 1`, on a shared AMD EPYC virtual machine at 2.6 GHz, with 24-byte scattered keys. A write is a
`Get` plus its share of an `Apply` of 30 edits and a `Root`, including key generation and sorting, excluding the value hash. Mixed is
88% updates and 12% inserts and deletes.

| Workload | µs per write, each run | Allocated bytes per write |
|---|---|--:|
| One tree of 10,000 keys, mixed | 2.3, 3.0, 3.0 | 243 |
| 300 such trees, updates only | 3.8, 3.8, 4.0 | 0 |
| 300 such trees, mixed | 4.4, 4.5, 5.1 | 231 |
| 4 million keys, mixed | 10.8, 11.2, 11.7 | 250 |
| The same within 32 MiB, including flushes and decoding, with storage in memory | 18.7, 19.2, 23.4 | 6,400 |

A key takes 102 bytes in memory and 58 in storage. Decoding a node takes 2.0-2.3 µs. Without a node cache, and verifying each node, a diff of
200,000 keys takes 0.42-0.46 µs per change when all keys changed, and 14-17 µs per change when 1 in 1,000 did.

**The target of 2 µs per write on 300 trees was missed.** SHA-256 runs at 1.07 GB/s here and takes 1.1 µs per write in the profile of the
single tree, which is the floor with the standard library. The 2 µs between one tree and 300 are cache misses in a 300 MB heap.

Variants on 300 trees, mixed, run alternately (µs per write):

| Variant | Runs | Kept |
|---|---|---|
| Baseline: `Get` and `Apply` read each cache line of a node ahead | 4.9, 5.1, 5.8 | Yes |
| No reading ahead | 5.4, 6.3, 6.4 | No |
| Reading ahead in `Apply` only | 4.8, 5.3, 5.5 | No: within noise |
| Also reading the child pointers ahead | 4.5, 4.9, 5.4 | No: within noise |
| Branchless binary search instead of a linear count | 4.4, 5.4, 5.6 | No: within noise |
| Node header and buffer in one allocation (baseline in that series: 4.5, 4.6, 4.6, 4.9, 5.4) | 4.5, 4.5, 5.3, 5.6, 5.8 | No: no gain |

Not tried: hashing several nodes at once in assembly, and huge pages. Neither changes the format. [write-path.md](write-path.md) continues from here.

## Errors

`Apply` modifies nodes in place and may need to read a neighbor halfway through. An undo log would burden every write for a failure after which
the replica is rebuilt anyway, so a failed `Apply` or `Flush` makes the `Tree` unusable instead. The last flushed root stays valid.
