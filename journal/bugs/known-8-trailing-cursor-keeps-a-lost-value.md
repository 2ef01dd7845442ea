# known-8: a trailing cursor hides a value that a recovery lost (open)

- **Found by:** an independent tester of recoveries (a model).
- **Symptom:** A consumer applied one batch beyond its saved cursor. After `cluster recover` had lost that batch, it resumed without an error and kept the value.
- **Cause:** The cursor's root survived, so its diff is exact and omits the key. Only a group's stored cursors are checked for batches beyond them (`catchup/task.go`).
- **Fix:** None is possible without the consumer's help; see below.
- **Test:** `TestTrailingCursorDoesNotKeepALostValue` in `internal/simulation` expects the failure.

## Why the cluster cannot tell

A consumer saves the cursor of root R. The lost nodes then commit R+1, which no survivor receives. In one history the consumer applies R+1 and stops. In the other it stops first.
The survivors' disks and the next request are the same in both, since only the lost nodes and the consumer's copy have seen R+1.

| Answer to R | Verdict |
|---|---|
| The diff from R | Exact in the second history, and wrong in the first |
| A diff that reverts R+1 | No survivor knows its keys |
| `resnapshot` | Right in both, but then no cursor survives any recovery. That breaks the promise that a cursor at a surviving root continues, as in [operator-6](operator-6-prefix-follower-refused-after-recovery.md) |

So the request must say that its cursor may trail. `DiffOptions.RevertedKeys` and the stored cursors of groups do, and get `resnapshot`. Such a consumer needs them without a recovery too: a diff from R omits a key that has changed and changed back.
