# ttiming-2: a leader that cannot commit stays if all its peers have yielded lately

- **Found by:** an independent tester of the liveness fixes (a model).
- **Symptom:** All links lost large packets for 10 s, and then only the leader's did. Its shard took no write for another 54 s.
- **Cause:** A leader stays while every candidate reports a stall, which lasts a minute. That rule is the fix of [hist-2](hist-2-yields-while-all-lose-packets.md).
- **Fix:** None. The followers exchange no large packets, so nothing shows that their links have healed. Trying them sooner would end the settling that hist-2 requires. Large probes between followers were not tried.
- **Attempt:** A leader that had committed a write in its term ignored its peers' earlier yields. That passes the test below, but not a simulation of the symptom above, in which the last leader never commits one. A small write before each large one would also restart the series of hist-2. It was not kept.
- **Test:** `TestLeaderThatAloneLosesEntriesYieldsToPeersThatHaveYieldedLately`, an expected failure.

**Resolution.** While all links lose large packets, no probe succeeds and nobody transfers. A leader whose own link checks fail ignores earlier commit failures of its voters. The test is an assertion. See [the design record](../leadership.md).
