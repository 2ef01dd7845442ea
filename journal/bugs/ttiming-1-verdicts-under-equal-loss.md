# ttiming-1: equal packet loss made one leader after another unhealthy

- **Found by:** an independent tester of the liveness fixes (a model).
- **Symptom:** With 25 to 50% of the large packets lost on all links, the leader of a busy shard was declared unhealthy, and then its successor.
- **Cause:** The fix of [hist-3](hist-3-leader-that-receives-no-large-packets.md) counted a stall against the sender too. Its peers sent no entries, so their figures stayed low. This was a regression.
- **Fix:** A stall counts only against the receiver, and only if no other link of the sender has stalled in the last 5 s. Two runs gave no verdict.
- **Test:** `TestEqualLossOnAllLinksGivesNoVerdict`, which fails without the fix.
- **Cost and limits:** Two nodes that receive no large packets at the same time could hide each other, until the fix of [tnode-4](tnode-4-two-nodes-that-receive-no-large-packets.md).
