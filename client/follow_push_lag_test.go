package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// These tests drive one shard without a cluster, while its handler has the diff to handledGeneration (client-3, follow-3).
const handledGeneration = 10

func buildRootAt(generation uint64) wire.Root {
	return wire.Root{Position: wire.Position{Epoch: 1, Generation: generation}}
}

func newHandlingFollower(state pushState) (*follower, *followedShard) {
	s := &subscription{hub: new(doorbellHub), shards: newShardSet(1), muted: newShardSet(1), suspended: newShardSet(1), dirty: newShardSet(1), heldBack: newShardSet(1)}
	shard := &followedShard{isHandling: true, reader: diffReader{selection: new(diffSelection), fromKind: rootExact, from: buildRootAt(handledGeneration)}}
	shard.pushState = state
	return &follower{options: new(FollowOptions), subscription: s}, shard
}

func buildPushBetween(fromGeneration, toGeneration uint64) *wire.Push {
	return &wire.Push{FromGeneration: fromGeneration, To: buildRootAt(toGeneration)}
}

// storeQueuedPush has the effect of a successful handler call for the first queued push.
func storeQueuedPush(shard *followedShard, startedAt time.Duration) {
	shard.reader.from, shard.queuedPushes = shard.queuedPushes[0].To, shard.queuedPushes[1:]
	shard.recordStoredDiff(shard.reader.from.Position, startedAt)
}

func TestFirstPushKeepsTheLagOfEarlierDoorbells(t *testing.T) {
	// A doorbell can be ahead of the first push, and then be followed by no push.
	for _, lastDoorbellGeneration := range []uint64{handledGeneration + 2, handledGeneration + 5} {
		f, shard := newHandlingFollower(pushJoining)
		for index, generation := range []uint64{handledGeneration, handledGeneration + 1, lastDoorbellGeneration} {
			shard.latest = buildRootAt(generation)
			shard.recordUnreadDoorbell(time.Duration(index+1) * time.Second)
		}
		f.acceptPush(shard, buildPushBetween(handledGeneration, handledGeneration+2), 10*time.Second)
		shard.recordStoredDiff(shard.reader.from.Position, 9*time.Second)
		require.True(t, shard.isBehind)
		require.Equal(t, 2*time.Second, shard.behindSince)
		storeQueuedPush(shard, 11*time.Second)
		require.False(t, shard.isBehind)
		require.Empty(t, shard.lagMarks)
	}
}

func TestPushesDiscardedDuringAHandlerCallKeepTheirLag(t *testing.T) {
	f, shard := newHandlingFollower(pushActive)
	f.acceptPush(shard, buildPushBetween(handledGeneration, handledGeneration+1), 2*time.Second)
	f.discardQueuedPushes(shard)
	shard.recordStoredDiff(shard.reader.from.Position, 9*time.Second)
	require.True(t, shard.isBehind)
	require.Equal(t, 2*time.Second, shard.behindSince)
	shard.reader.from = buildRootAt(handledGeneration + 1)
	shard.recordStoredDiff(shard.reader.from.Position, 10*time.Second)
	require.False(t, shard.isBehind)
}

func TestPushesDiscardedDuringAFailedHandlerCallLeaveNoLagAfterTheNextDiff(t *testing.T) {
	f, shard := newHandlingFollower(pushActive)
	f.acceptPush(shard, buildPushBetween(handledGeneration, handledGeneration+1), 2*time.Second)
	f.discardQueuedPushes(shard)
	f.finishHandlerCall(shard)
	f.stopPushes(shard)
	shard.reader.from = buildRootAt(handledGeneration + 1)
	shard.recordStoredDiff(shard.reader.from.Position, 10*time.Second)
	require.False(t, shard.isBehind)
}
