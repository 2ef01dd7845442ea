# operations-1: death during drain

- **Found by** an independent tester of the operator's procedures (a model).
- **Symptom:** A death during a drain stopped all moves and repairs.
- **Cause:** The drain's moves waited for the dead node and filled the move limit. Replacing that node needed a free slot too.
- **Fix:** A shard that is moving needs no second slot. Drains get three quarters of the limits, and start no move in a shard with a node that is down.
- **Tests:** `TestDeathDuringDrainIsRepaired`, `TestStalledDrainLeavesRoomForRepairs`.
- **Cost:** A drain runs 48 moves at once, and 6 per target, instead of 64 and 8.
