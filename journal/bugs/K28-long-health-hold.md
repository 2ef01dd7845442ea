# K28: a recovered node stayed unhealthy for minutes (partly open)

- **Found by:** a review of the project's code (a model); an independent tester of recorded histories (a model) showed it on real processes.
- **Symptom:** After four stalls of 8 s, `/readyz` failed for 3, 10, 34 and over 70 s.
- **Cause:** The hold grew to 5 minutes with every repeated verdict. It exists for a fault that disappears with the node's work, but also applied where the node could see the fault end.
- **Fix:** The hold is at most 32 s if the resource was still slow after the handover, or is a queue that a follower uses as much as a leader.
- **Test:** `TestNodeIsHealthyAMinuteAfterRepeatedSlowness` and `TestNodeIsHealthyAMinuteAfterFaultsThatOutlastedItsHandovers`; both fail without the fix.
- **Cost:** A node with such an intermittent fault can take work again after 32 s instead of 5 minutes.
- **Still open:** Four faults of the process, reads, network or connections that each end within about 3 s of their verdict. The node's measurements then equal those of a node that is
  slow only with work, which `TestNodeThatIsSlowOnlyWithWorkGetsItRarely` requires to stay out. `TestNodeIsHealthyAMinuteAfterFaultsThatEndedWithItsHandovers` is the expected failure.
- **Attempt:** The hold was limited to 56 s, and a node that had reached the limit got its next verdict after one slow period instead of four. The node was then healthy within a minute. But one later stall of 0.5 s made it unhealthy for another 56 s, and a node that is slow only with work had that work for 78 s of an hour, where the test allows under 72. It was not kept.
- **Why it stays open:** That limit of 2% needs a hold of 49 s for each slow period before a verdict. A hold below a minute thus needs a verdict on a single stall, which the documentation rules out.
