# noisy-1: a uniformly overloaded cluster declares nodes unhealthy

- **Found by:** a developer (a model), when an unrelated change shifted the simulator's random schedule. It was shown only in the simulator.
- **Symptom:** `TestNoisyOverloadMovesNoLeader` passed on seed 1, and failed for 26 of the seeds 1 to 40. The same seeds fail on 261dc5b and on the release 46be621.
- **Cause:** A pause of the process lengthens any operation that it interrupts. By chance, pauses interrupted one node's log syncs in four of five seconds and almost none of its peers'. It reported about 100 ms against their 3 ms, and became unhealthy. Of the 80 elections, 42 were handovers after a verdict and 38 were the returns. Disabling the early yield or raising the election timeout to 1 s changed no seed's result.
- **Fix:** A resource's limit is at least its floor plus the Process delay that the node and its median peer both report. All of the seeds 1 to 200 now pass. No message changes.
- **Test:** `TestOnlyASharedPauseRaisesTheLogLimit`, and `TestNoisyOverloadMovesNoLeader`, which now runs the seeds 1 to 6. Seeds 4 to 6 fail without the fix.
- **Cost:** While a node and its peers all pause, a really slow resource gets no verdict until its delay exceeds the floor plus those pauses.
