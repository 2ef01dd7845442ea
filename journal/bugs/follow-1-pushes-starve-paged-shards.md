# follow-1: pushes starved the other shards of a `Follow`

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** With 512 shards, 5,000 writes/s of 1 KB and a handler of 10 ms, 128 shards got no batch in 60 s.
- **Cause:** A busy follower requested pages only while its buffer was half empty, and queued pushes kept it full. A page that had arrived then queued behind every pushed shard, while it
  occupied the window, so only one window of pages was handled per round.
- **Fix:** Pushes and pages have separate budgets. A shard draws a sequence number when it falls behind or has had its call, and keeps it through the request, so both queues have one order.
  The longest gap between two batches of a shard fell from 5,878 batches to 520, and the largest lag from 60 s to 17 s.
  Rejected without a trial: a window as large as the round, which would hold a page of every shard; and pages before all pushes, which would let one long snapshot starve them.
- **Test:** `TestPagedShardsGetAsManyBatchesAsPushedOnes`, with a case for each cause.
- **Cost:** A slow follower may hold 8 MiB of pushes beside 8 MiB of pages. Queueing and delivering a push to an empty handler took 900 ns instead of 875 (medians of 30 alternating runs on a busy machine, which
  ranged from 770 to 960). In three alternating runs of `peak --scale 0.01` on 3 cores, the apply p99 of the first 8 s was 147 to 164 ms, and 168 to 178 ms before.
