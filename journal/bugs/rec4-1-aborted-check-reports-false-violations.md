# rec4-1: an aborted `rootdiff check` reported violations for a correct history

- **Found by:** an independent tester of the core (a model), from an [unexplained run](K32-intermittent-failures.md) whose history had not been kept.
- **Symptom:** After the checker and its nodes were paused for 12 s and the nodes then killed, `linearizable` and `roots_committed` were `violated`. The tester's own checker found a linearization and recomputed every root. That the first run had this cause too is an inference.
- **Cause:** Without the final contents, a write counted as never applied if a follower's batch arrived 10 s later without its receipt, although that batch's root could be older than the write. The search for a root's contents also could not select one contended write among hundreds of pipelined ones.
- **Fix:** Only the final contents, or a read after a later acknowledged write, prove that a write never applied. A second search combines prefixes of the pipelined writes with subsets of the others. Both verdicts now hold for the tester's three histories. The searches remain bounded, and an exhausted one still fails the run.
- **Test:** `TestLateBatchOfAnAbortedRunResolvesNoWrite`, `TestRootIsExplainedByOneWriteAmongManyUnknownPipelinedWrites`.
- **Cost:** A root without an explanation takes up to twice as long to reject.
