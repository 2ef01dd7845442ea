# K27: a write-back loop escapes the depth limit (fixed up to a limit of the failure model)

- **Found by:** a review of the project's code and notes (a model); an independent tester (a model) reproduced it on real processes.
- **Symptom:** A handler that passes on a batch's or doorbell's depth made 100 write-backs while outside writes continued. A delete in a long diff had depth 0, and so had a
  doorbell for history that a restarted replica had flushed; package tests showed both.
- **Cause:** That depth is the minimum over the changes, and an outside write has depth 0. A tree stores nothing for a deleted key. The depths by generation were only in memory.
- **Fix:** From format version 3, the shard's state has those depths and the generation of the last delete by a write-back, so restarts and snapshots keep them. A diff from before
  that generation reads change sets instead of comparing trees.
- **Open:** A doorbell that covers an outside write and one of depth 32 must have depth 32 to end the loop, and depth 0 for the outside write's write-back
  to succeed ([record-7](record-7-depth-too-high.md)). Only the handler knows which it answers. Splitting a batch wherever the depth changes would cost every consumer of such a
  shard up to a transaction per key. The minimum loses no write, and the chain ends within 32 write-backs of the last outside write. A change's own depth is exact.
- **Tests:** `TestDepthsSurviveARestart`, `TestDeleteInALongDiffKeepsItsDepth`; expected failure: `TestLoopThroughADoorbellContextEndsBesideOutsideWrites`.
- **Cost:** Such a diff reads the change index of every unmerged segment, as one with reverted keys does (not measured). The state grows by at most 33 marks.
