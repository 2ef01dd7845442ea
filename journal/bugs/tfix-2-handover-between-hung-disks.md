# tfix-2: leaders on two hung disks handed over, and reads stopped

- **Found by:** an independent tester of the latest fixes (a model). The fix of [oper-2](oper-2-most-disks-hang.md) made it frequent.
- **Symptom:** Ten seconds after two of three idle disks hung, their shards lost their leaders and refused reads.
- **Cause:** A node told its leaders that it cannot store a vote only once a write of its log had stalled. A leader whose own write stalled first still counted that vote.
- **Fix:** A node also tells them while any file operation has lasted 10 s.
- **Test:** `TestHungDiskBlocksTransfersUntilItAnswers`. The finder's script failed 5 times of 5, and now passes 3 of 3.
- **Cost:** None measured.
