# Leads of the replication and storage tests

The independent testers left these leads untried.

| Lead | Result |
|---|---|
| A failed replay makes a returning replica delete its history | A loss, fixed as leads-2 |
| The check for disk space during a move | Wrong, but no loss; [fixed](bugs/space-check-during-a-move.md) |
| A replica stays closed after a transient `EIO` | Fixed as mixed-3. The case of replication-2 with real `EIO` keeps all 220 writes |
| Power losses that undo renames | No loss in `TestPowerLossDuringAReplacementKeepsAllHistory`, which drops all unsynced directory changes before each operation. A filesystem whose rename between two directories is not atomic was not tried |
| Wall-clock jumps | Found as restore-1, in consumers' reports. Not tried again here |
| Faults in a cluster of mixed releases | Found as mixed-4 to mixed-7 and operations-15. What remains is in storage-1 and hist-5 |
| A closed store without its only run is no source | Fixed as K21 |
| A slow or paused repair keeps its peers' files | No loss. Fixed for a full or hung disk as replication-12. A slow repair still keeps them while it reads |
| A kill between two outputs of a compaction leaves garbage | Not run: it keeps files, and deletes none |
| The scrub closes an idle sole replica | Fixed as mixed-2 |
| A leader change delays expiry | Not run: it only keeps history longer |
| Five replicas under the storage model, states above 256 MiB in a snapshot, and the expiry of idempotency keys | Not run with the storage tester's checker |
| An expired bare root gets `invalid_argument` | Fixed as mixed-1 |
