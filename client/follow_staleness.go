package client

import (
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// staleLag is how far behind a shard must be for OnHeartbeat to list it, once it has been current or if its reads fail.
const staleLag = 1500 * time.Millisecond

// shardStaleness keeps a shard listed after an outage, until the consumer has the changes made during it.
type shardStaleness struct {
	// wasUnavailable is true if, at the last heartbeat, the shard had no confirmation or its diffs failed.
	wasUnavailable bool
	// hasBeenCurrent is true once the handler has completed a batch with CaughtUp.
	hasBeenCurrent bool
	// requiredPosition is that of the newest doorbell at the end of the last outage, and storedPosition
	// the target of the last diff that the handler completed.
	requiredPosition, storedPosition wire.Position
}

// addOutdatedShards adds the shards whose copy is stale, although their doorbells arrive, to the sorted
// staleShards of a heartbeat that was just taken. The caller holds the mutex.
func (f *follower) addOutdatedShards(staleShards []uint32) []uint32 {
	f.collectDoorbells() // The heartbeat covers the doorbells that preceded it.
	now, unconfirmed := getMonotonicTime(), staleShards
	for index, shardID := range f.shardIDs {
		shard := &f.shards[index]
		if shard.wasUnavailable {
			shard.requiredPosition = shard.latest.Position
		}
		_, isUnconfirmed := slices.BinarySearch(unconfirmed, shardID)
		isLagging := shard.isBehind && now-shard.behindSince >= staleLag
		shard.wasUnavailable = isUnconfirmed || isLagging && shard.readFailureCount > 0
		if shard.wasUnavailable || isLagging && shard.hasBeenCurrent || shard.storedPosition.Compare(shard.requiredPosition) < 0 {
			staleShards = append(staleShards, shardID)
		}
	}
	slices.Sort(staleShards)
	return slices.Compact(staleShards)
}
