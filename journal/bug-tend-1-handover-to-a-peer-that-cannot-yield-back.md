# tend-1: an unhealthy leader hands a working shard to a peer that cannot commit (open)

- **Found by:** an independent tester of the fixes of handovers and undo (a model).
- **Symptom:** With all three replicas degraded, the shard took no write until the runs ended, after 31-67 s.
- **Cause:** The fix of tmove-1 lets a new verdict try a peer that has yielded. That peer finds no successor while the others report stalls, as in ttiming-2 and tend-2.
- **Fix:** None tried. Undoing that fix would bring back tmove-1, which needs only one faulty node at a time.
- **Test:** Those of ttiming-2 and tend-2 show the missing yield.
- **Cost:** None.
