# timports-3: a repeated pipe that took over 10 s to read was refused

- **Found by:** an independent model tester, on real processes.
- **Symptom:** A producer that never paused and needed 14 s, piped into `import --rate 1500`, was refused with 2 in 3 of 3 runs. Nothing was written. No release has this bug.
- **Cause:** The 10 s for later lines count only the time outside the writes. The second fix of [vbulk-3](vbulk-3-repeated-pipe-is-refused-halfway.md) read the pipe without writing, so the producer's whole time counted.
- **Fix:** That fix is undone. Rejected: counting only idle time, which never refuses a busy live source, and would there record it without a bound.
- **Cost:** vbulk-3 is open again. That includes a producer that is 10 s slower than the writes.
- **Test:** `TestRepeatedPipeThatIsFasterThanItsWritesIsAccepted`.
