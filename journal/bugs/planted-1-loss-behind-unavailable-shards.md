# planted-1: `rootdiff check` missed lost writes while some shards had no leader

- **Found by:** CI, in which `TestCheckFindsPlantedBugs/acknowledge_before_fsync` failed.
- **Symptom:** After the power loss, six of eight shards had no leader, and the other two had lost acknowledged writes. `writes_durable` was `unchecked`, although other verdicts failed the run.
- **Cause:** There were three.
  - The checker read the final contents of all shards or of none.
  - It stopped comparing proof reads with the acknowledged writes at a shard's first pipelined write with an unknown outcome. A loss always leaves such writes.
  - The planted bug also skipped the sync of a frame that seals a log file. If the power failed just then, the node found "the end of file N is lost" and discarded its log, and its shards waited for it (K10). If the metadata group waited too, no client could read anything, so no checker could have seen the loss. CI kept no node logs, so that its run had this cause is inferred from the status, in which no replica of one running node answered.
- **Fix:** A proof read is compared per key, and each unknown write only adds a permitted value. Without final contents, the checker reads every small key of each shard that answers. The planted bug syncs sealing frames, so its loss is always silent. The test's assertions, limits and seed are unchanged.
- **Test:** `TestReadAfterAnUnknownWriteShowsALostWrite`. With `-small-limits`, which seals files often, and only the checker's fixes, a node lost its log in 7 of 8 runs; both verdicts were violated in the 3 runs with a readable shard. With all fixes, they were in 15 of 15.
- **Cost:** An aborted run takes up to 2 s longer per shard without a leader. The nodes of a release are unchanged.
