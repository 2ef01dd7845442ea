# The cost of each interface

## Problem

The workloads use only the Go client. Nothing showed what gRPC, HTTP and the command line add, so `bench interfaces` times all four.

## First run

300,000 records, load average about 110, so only the ratios mean anything. Median milliseconds with one caller:

| Case | Client | gRPC | HTTP | CLI |
|---|--:|--:|--:|--:|
| Get 16 B | 0.47 | 0.98 | 1.07 | 33 |
| Get 1 MiB | 3.5 | 7.6 | 11.4 | 45 |
| Scan 10 records | 21 | 24 | 23 | 57 |
| Diff of 10 records | 1.1 | 1.3 | 1.2 | 28 |
| Scan 300,000 records | 105 | 234 | 172 | 238 |
| Diff of 300,000 records | 42 | 125 | 81 | 166 |

- **gRPC streams were slower than JSON.** The gateway built a message struct for each record. It now encodes records straight into the
  response. Encoding 10,000 small changes took 4.4, 8.8 and 8.9 ms with 1.8 MB allocated, and now 0.9, 1.0 and 1.5 ms with 0.5 MB
  (`BenchmarkAppendChanges`, busy machine). End to end the gain was below that machine's noise. The caller still decodes a struct per record.
- A small gRPC or HTTP call costs twice the client's, because it has a second hop.
- A small scan asks all 512 shards through any interface. A prefix with a `{tag}` asks one.
- `rootdiff version` alone takes 20 ms of CPU and 1,300 page faults, spread over the initializers of many packages. No single one is worth removing.
