# Request metrics, and the busiest keys and tokens

## The problem

A node exported commits and bytes, but nothing about requests. An operator could not tell which operation failed, which token caused a load, or which key was hot, and the consumer alerts said only "a consumer".
The write path has a budget of 20 µs per write in all nodes together, at a million writes a second, so the usual `CounterVec.WithLabelValues` and `Histogram.Observe` per request were ruled out: they share cache lines between all cores.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where are a Go client's requests counted? | (a) In the callback of each write, on the apply worker. (b) From the packed answers of each response message | (b). It touches no code of the shard or the outbox, and takes the clock and the meter's lock once per message |
| How is a write timed? | (a) One sampled write per stream. (b) Answers consume arrivals in order. (c) By its ID | (c). (a) misses the writes that queue behind a slow one. (b) has the right mean, but spreads one stalled shard's delay over all writes, so the tail vanishes. The client's IDs increase, so one arrival time per message suffices |
| One lock, or counters per stream? | Counters per stream need a list of streams, and a flush for idle ones | One lock per node, held for one map lookup per message |
| A request through the gateway also passes `Exchange` | | The gateway counts it under its token, and `Exchange` skips the streams of nodes. Keys are sampled only in `Exchange`, which sees both kinds |
| Labels | 3,000 displays may each have a token | The first 100 tokens of a node get a label, and lose it after an idle hour. The histogram has no token. `top tokens` does not use the labels, so it finds any token |
| Hot keys | (a) A count-min or space-saving sketch, which hashes every key. (b) Every Nth key. (c) Geometric skips | (c): one decrement per transaction. (b) misses a key in a periodic pattern. The interval follows the rate, for 200 samples a second, so a quiet node is exact |
| Order of `top keys` | At a million writes a second one sample stands for over a thousand, so any cold key that is drawn once would outrank a quiet node's hot key | The order leaves one sample out, and the output shows the number of samples |
| Consumers | | One series per name, for the largest values, so the worst consumer is always among them and its alert names it |

## Cost

`BenchmarkMeteredWrite`, with 20 writes per message on a busy machine: 58 ns per write in one run, or 0.3% of that budget. Only the leader pays it.

## Limits

- The dashboard's queries are tested against Prometheus. No Grafana has rendered the file.
- The time of a request ends when its response is handed to the connection.
- A refused batch of a Go client counts as one request, since its answer does not say how many transactions it had.

## Twelve minutes of restarts and moves

Four nodes on 3 cores took 15,000 writes/s with 202 consumers and a retention of 20 s, in one run. Every 40 s, one node was stopped or killed and another was drained and returned. No write failed, and every copy was exact.
The benchmark counted 810 disconnects, which it does not expect in `peak`; none was of a slow subscriber, and they were not traced to the restarts one by one. The meter took about 0.6% of a node's CPU in a profile of 30 s.

| A node that never restarted | After 90 s | After 706 s | 25 s after the load |
|---|--:|--:|--:|
| Resident MiB, at a limit of 700 | 579 | 604 | 604 |
| Goroutines | 1,043 | 1,080 | 237 |
| Descriptors | 290 | 335 | 151 |
| Files; their MiB without `RESERVE` | 214; 117 | 281; 202 | 223; 126 |

The keys grew from 200,000 to 680,000 meanwhile, so this run cannot separate a slow leak of files from that growth. [An hour at a constant size](soak.md) found none.
