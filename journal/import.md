# Import, export and backup

The target for import was 500,000 records/s on five local nodes, with later lines winning and a bad file changing nothing.
All runs used 3,000,000 records (950 MB of JSON Lines, random keys), 512 shards and 3 replicas, on a 32-core machine that other
work kept at a load average of 50 to 80. Wall times are therefore noisy; the nodes' CPU time is the steadier figure.

## Parsing

A file is parsed twice, once to check it and once to write it, so parsing counts double.

| Parser, one core (`BenchmarkRead`) | Per record |
|---|---|
| `encoding/json` with the check for invalid Unicode | 7.1 µs (one run) |
| A parser for the usual line, with `encoding/json` for all others | 0.67, 0.90, 1.05 µs |
| `encoding/csv` | 1.1, 1.4, 1.7, 2.0 µs |

Two passes at 7.1 µs would have been more than half of the 25 µs that a write may cost in total. The short parser accepts only lines that
it is sure of, and a fuzz test compares it with `encoding/json`. Both formats are split into 256 KiB chunks that are parsed in
parallel; a CSV chunk ends at a line break with an even number of quotes before it.

## Order of writes

The first version wrote records in file order. It took 7.9 s, but 4.1 s for an export of the same data, which is ordered by shard.
The first guess was that 32 MB of unacknowledged writes was too few. A larger window helped the wall time a little and left the nodes'
CPU time as it was. The cause was that random keys reach each of 512 shards a few at a time, and cost is mostly per batch.

| Design | Wall time, s | Nodes' CPU time, s |
|---|---|---|
| File order, 32 MB in flight | 13.6, 11.8 | 137, 146 |
| File order, up to the client's 64 MB buffer (alternating with the row above) | 11.8, 9.5 | 142, 141 |
| File order, 32 MB (alternating with the rows below) | 12.8, 14.3 | 134, 133 |
| **Groups of 16 MiB, issued shard by shard** | 7.1, 12.6 | 87, 91 |
| Groups of 32 MiB | 7.2, 9.3 | 83, 80 |

Grouping saves a third of the cluster's CPU time. Equal keys share a shard and keep their order. The larger group saves 8% more,
but two of them fill the client's buffer and make the resume point coarser, so 16 MiB stayed. A later series, with less
competing work, took 5.1, 5.8 and 6.3 s. An idle machine was not available.

## CSV that stays text

The usual defence against formulas, a leading apostrophe, cannot be undone exactly: import cannot tell it from an apostrophe in a
user's own file. Separate base64 columns leave the text columns without any escape rule. Base64 can itself start with `+` or be all
digits, so there it does get an apostrophe, which is not in its alphabet. `encoding/csv` turns CRLF inside a field into LF, so control
characters go to base64 too.

That made `12.5`, dates and telephone numbers unreadable. They now get the apostrophe, and a fifth column, `escaped`, names the cells that have one,
so a user's own apostrophe still stays. New names for the text columns would also have worked, but would have broken more programs.

## Bare quotes

`24" monitor` needs `LazyQuotes`, with which an unclosed quote silently consumes the following rows. Splitting chunks by the parity of quotes breaks too.
One scan of the quotes now finds the chunk boundaries and refuses a malformed quoted field, before `encoding/csv` parses.

Files with other spellings of dates, numbers and headers import with those spellings, and a row of totals imports as a record: values are never interpreted.

## Counting replaced values, and undo

| Option | Verdict |
|---|---|
| A diff from the starting roots | Counts other writers' changes, and an undo would revert them: 3 million in a 10 s import at peak |
| A probe before each put (delete if absent) | Exact, and needs no upgrade. The first choice |
| A "replaced" outcome for every write | Released clients take an unknown outcome for `outcome_unknown` |
| **A condition that always holds and asks for that outcome**, and a fingerprint of each write in an undo file | Chosen. Before format version 2 the count is unknown |

With 2 million records, 5 nodes and 32 idle cores, in three alternating runs, an import took 3.0–3.5 s before and 4.9–5.3 s with probes and fingerprints.
The guess that a probe is cheap because it changes nothing was wrong. For 1 million records on a shared machine, the nodes took 28.2 and 29.1 CPU-s with probes
and 17.1 and 17.8 without. On 32 idle cores, 2 million records then took 2.6, 2.6 and 2.5 s, alternating with 3.9, 3.2 and 3.1 s for 0.1.0.
`del --prefix` of 2 million keys took 0.9–1.8 s, and its undo 2.6–3.9 s, when both read their diffs twice; with `--force` they now read them once.

The first `del --prefix` was unconditional. A model-labelled review found that its undo then lost a write made between the count and the delete.

## Restoring twice

A restore must refuse a cluster with other data, yet continue after an interruption. A marker key would change a root, and a local
state file would tie the restore to one machine. Instead it checks that the cluster's records are a subset of the backup's, by merging
a scan with the sorted shard files. That needs no state and works for any shard count. It costs one read of what was already restored.

## Times of 8e7ec58

Its undo file had a fingerprint of each write. [Bulk commands](bulk-commands.md) has the design that replaced it.

Measured with `time` on 2,000,000 records of about 280 bytes in random key order, as JSON Lines, against `rootdiff dev --nodes 5` (512 shards, 3 replicas).
The command and all nodes shared a 32-core AMD EPYC machine whose host had other tenants. Each figure is the range of three runs, which alternated with those of commit `46be621`.

| Command | Seconds | `46be621` |
|---|--:|--:|
| `import`, with its check of the file | 10.3–10.7 | 2.8–3.7 |
| `import --undo-file /dev/null` | 2.5–2.8 | 2.7–3.0 |
| `del --prefix` of all records | 3.7–4.1 | 1.0–1.6 |
| `undo` of that deletion | 6.6–7.6 | 2.4–3.0 |

`rootdiff bench bulk` [times](../docs/benchmarks.md) exports and backups. With one shard of 3.9 million records on 3 nodes, in two runs on such a machine, `export` took 1.2–1.5 s
and `backup create` 2.3–2.6 s.
