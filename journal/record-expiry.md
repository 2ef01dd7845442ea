# Records expire by a sweep on the leader

Options without figures were rejected by reasoning and not built. [The manual](../docs/time.md#expiry) has the rules.

## The problem

Applications ran their own jobs to delete old records, which raced with rewrites. Writes must not pay for expiry, and a wrong clock must not delete data.

| Option | Verdict |
|---|---|
| A deadline per write | Changes every stored format, the tree hash and every client |
| An index of deadlines | A second ordered write per write on every replica, and state to transfer and repair |
| Hiding due records in reads | A root's content would depend on the time, so copies would not match their roots |
| **The leader scans a rule's prefix and proposes conditional deletes** | Chosen. No replicated state but the rules, and consumers see ordinary deletes |

A delete has the condition that the key still has the value that was read. Its stored write-back depth is the reserved value 63, which is how `expired` reaches consumers without a format change.
The sweep uses [the shard's time](reads-by-time.md), and only up to an applied entry, so it has seen every jump before it.

A quorum of wrong clocks is indistinguishable from an outage. Both suspend a rule if the time jumps by over an hour after the rule was added. The first guess was that an idle shard needs no entries;
an election then looks like such a jump, so a shard with a rule gets one every 10 minutes.

## Figures

Finding and parsing the field takes 441 ns in a record of about 250 bytes.

Three nodes made a pass over a million such records in 4 shards in 8.2 s. Over 10 s that raised their CPU use by 5.3, 4.8 and 4.6% of a core. None of the records was due.

The checker's `expiry_exact` and three simulation tests cover faults, one wrong clock, a jump of all clocks, and the rate.

## What remains

- A record stays readable for up to one pass, and a new leader starts its pass again.
- Like other deletes with a depth, an expiry makes diffs across it read history instead of comparing trees.
- Backups have no rules, and the rules have no HTTP interface.
