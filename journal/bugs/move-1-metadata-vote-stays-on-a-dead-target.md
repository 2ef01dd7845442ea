# move-1: a metadata vote stayed on the dead target of a move

- **Found by:** a review of the project's code (a model); a developer (a model) reproduced it on real processes.
- **Symptom:** One of four nodes was drained, and the new metadata voter was killed between its promotion and the removal of the source. The move was still pending 25 s later, with a repair grace of 10 s. The group had four voters, so the loss of one more node left it without a leader. `status --check` failed, as it should.
- **Cause:** Only a shard's move returned to a draining source from a target that votes and is down. The metadata group abandoned only a target without a vote.
- **Fix:** Both use `findReversal`. In the same run, the group returned to its three voters and kept a leader without one of them.
- **Test:** `TestMetadataMoveToPromotedTargetThatIsDownIsAbandoned`, which fails without the fix.
- **Cost:** If the target returns, it copies the metadata again.
