# tpush-1: after a pause, heartbeats omitted shards that were up to 18 s behind

- **Found by:** an independent tester of pushes (a model).
- **Symptom:** A follower was paused, and the pushes of some shards ended meanwhile, by a partition or by full buffers. Up to 40 of 64 shards then left the stale list for about a second, without the writes of the pause.
- **Causes:**
  1. The end of a subscription set `behindSince` to its last confirmation. Storing an older, queued push overwrote that.
  2. After an outage, `requiredPosition` came from the newest doorbell. A sparse follower joins again at once, which mutes the doorbells, so that one could precede the outage.
- **Fix:**
  1. The end of a subscription adds a lag mark for the generation after its last push. Only a later diff removes it, or a doorbell or join that shows no change.
  2. `requiredPosition` includes the pushes that the handler has yet to store. A muted shard no longer counts as lapsed, so an outage of a relay does not list a pushed shard.
- **Tried:** The tester set `wasUnavailable` at the end of an unconfirmed subscription. That, and the first fix alone, each left followers of a prefix wrong after a partition (up to 15 and 22 shards).
  Raising `latest` to the first push was rejected, since an older doorbell would then look like a rollback.
- **Test:** `TestQueuedPushIsNoFresherThanItsConfirmation`, `TestJoinKeepsTheLagOfTheLastSubscriptionUntilItsFirstPushIsStored`, `TestJoinAfterAnOutageListsTheShardUntilItsFirstPushIsStored`.
- **Cost:** One lag mark of 16 bytes for a shard that leaves a subscription.
