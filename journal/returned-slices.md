# Who owns a returned slice

## Problem

128 goroutines, each on its own key, ran `Put(key, append(record.Value, event...))` after a `Get`, and every key ended up with other keys' bytes.
The client decodes a response without copying, and the generated decoder does not clip capacity, so a value extended over the other results of its message.

## What else was found

| Slice | Fault | Now |
|---|---|---|
| `Get`, `GetWithProof`: value, proof | Capacity over other callers' results | Copied, which also frees the message |
| `Record.Key` | The caller's own slice, with its capacity | Copied |
| `GetTopology` | `ClusterId` extended over the address strings of the routing table, which also shared `RelayNodeIds` | Cloned |
| `Page.Changes`, `Batch`, doorbells, stale shards | Overwritten after the handler returned. Doorbells came from a pool, so a retained slice showed another watch's | New for each call |
| `mirror.Get` | The verified copy itself | Copied |
| `ScanOptions.Prefix`, `AfterKey` | Read when the iteration began, not at the call | Copied at the call |
| Keys and values of pages, parsed cursors, arguments of asynchronous writes | None: clipped, or copied | Tested |

## Options

- Clipping the capacity in the decoder fixes `append` alone. A retained 10-byte value would still hold a message of 1 MiB.
- Copying each key and value of a page costs two allocations per change. They are disjoint and clipped already, so they stay in the page.
- The reuse of `Changes` and doorbells was documented, but a mistake gave wrong data without an error. Reuse is now an option. The default costs 80 bytes per
  change and 104 per doorbell; 3,000 watches of 512 shards at 10 Hz in one process would allocate 1.6 GB/s, so the gateway and the benchmarks turn reuse on.
