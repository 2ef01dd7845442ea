# K13: a repair from a diverged peer repeated

- **Found by:** a review of the design (a model).
- **Symptom:** A partial replica that had copied a diverged peer's files failed every attempt until their root expired.
- **Cause:** The copy was checked only against the local history, which does not reach back to it.
- **Fix:** The repair discards a copy whose root no source knows, provided that all sources are reachable.
- **Test:** `TestRepairDiscardsTheCopyOfADivergedPeer`.
