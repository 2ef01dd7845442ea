# K15: two fixes had never run on real processes

- **Found by:** the project's own full-size run. An independent tester of the operator's procedures (a model) ran the fixes.
- **Concurrent history copies:** On a disk that ends with 15% free, 7 of 8 completed, and the last once space was freed; with more space all 8 took 6 s. A target with 5 to 10% free never finished: [ops-2](ops-2-move-to-low-disk.md).
- **Moves after a bulk load:** None under one metadata leader, and three after its restart: [ops-1](ops-1-moves-after-bulk-load.md).
- **Tests and costs:** See those two.
