# combined-4: an upgrade from 46be621 loses a group's last stored cursors

- **Found by** an independent model tester. A group and then the nodes were stopped cleanly, and after the upgrade the group repeated 50 of 50 records.
- **Cause:** 46be621 replicates such cursors only periodically, so they are on no disk. No later program can recover them.
- **Fix:** the changelog's steps for that release wait 15 s between the two stops, with which the tester's script passes.
- **Test:** none, since the faulty program is released.
