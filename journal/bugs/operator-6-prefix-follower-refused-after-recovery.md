# operator-6 (open): a prefix follower at a surviving cursor gets `resnapshot` after a recovery

- **Found by** an independent model tester, at 1f3fee5a.
- **Symptom:** only keys outside the prefix were written and lost. The running follower exited with 6, although a diff from its last cursor was exact.
- **Cause:** `skipProgress` moves the reader to a root that the consumer never gets, and `handleReadError` does not return to the delivered cursor.
- **State:** the tester's script passed 3 of 3 times on later code. In the two runs that were read, the follower had already printed a cursor at a lost root, for which the refusal is right. The cause is unchanged, so that shows no fix.
- **Test:** none.
