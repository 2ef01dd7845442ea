# traft-3: a draining source did not take a replica back from a dead target

- **Found by:** an independent tester of the fix of [ops3-6](ops3-6-promoted-target-that-dies.md) (a model).
- **Symptom:** During a drain, the dead target of a move stayed a fourth voter if no other target existed.
- **Cause:** A draining node was no candidate for the replica that it still held.
- **Fix:** It takes the replica back, and the drain continues when a target returns.
- **Test:** `TestMoveToPromotedTargetThatIsDownIsAbandoned`.
- **Cost:** None.
