# plane-2: a poll reported `caught_up` while most changes were missing

- **Found by:** reading `pollSession`, and then on one node with 64 shards. Never released.
- **Symptom:** After a poll with `caught_up`, 300 puts of 20 KB and a pause of 5 s, the next poll had 6 of the changes and `caught_up` again. A job that polls until then kept a partial copy.
- **Cause:** A continued session kept the flag of each shard's last batch, also from an earlier poll.
- **Fix:** The flag also requires that the session's follower knows of no undelivered change.
- **Test:** `TestGateway/PollSkipsStates`.
