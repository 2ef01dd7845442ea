# slot-1: reports with many slots made the holds too large to commit

- **Found by:** an independent tester of holds (a model), on real processes.
- **Symptom:** Reports with 512 slots each under a held name, within one token's quota, gave `cannot replicate a metadata entry`. 2,650 of 2,702 reports failed, and three nodes grew to 0.8–1 GB.
- **Cause:** The quota counted a slot as 8 bytes of its record, but each open slot is also an element of the holds, which are one log entry.
- **Fix:** A record counts once for each of its slots. The same reports are now refused within a second, and the nodes stay below 120 MB.
- **Test:** `TestEachSlotOfARunCountsAsARecord`.
