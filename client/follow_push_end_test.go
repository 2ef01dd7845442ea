package client

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	lastConfirmationTime = 3 * time.Second
	resumeTime           = 20 * time.Second
	lastPushedGeneration = handledGeneration + 1
)

// newUnsubscribedFollower returns a shard whose subscription has ended while a push waited for the handler.
func newUnsubscribedFollower(t *testing.T) (*follower, *followedShard) {
	f, shard := newHandlingFollower(pushActive)
	f.ctx, f.cluster, f.shards, f.shardIDs = t.Context(), &cluster{shardCount: 1}, []*followedShard{shard}, []uint32{0}
	f.cluster.routing.Store(&routingTable{retentionMargin: math.MaxInt64})
	hub := f.subscription.hub
	hub.cluster, f.subscription.lapsed = f.cluster, newShardSet(1)
	hub.rootTable, hub.confirmed = newRootTable(1), newShardSet(1)
	shard.pushSubscription = &pushSubscription{shardCount: 2, stream: &pushStream{confirmedAt: processStart.Add(lastConfirmationTime)}}
	f.acceptPush(shard, buildPushBetween(handledGeneration, lastPushedGeneration), lastConfirmationTime-time.Second)
	f.leaveSubscription(shard, wire.PushUnavailable)
	shard.resubscribeAt = math.MaxInt64 // The cluster has no replica to join.
	return f, shard
}

func deliverResumedDoorbell(f *follower, generation uint64) {
	s := f.subscription
	s.hub.roots[0], s.dirtySince = buildRootAt(generation), resumeTime
	s.dirty.setShard(0, true)
	f.collectDoorbells()
}

func requireBehindSinceLastConfirmation(t *testing.T, shard *followedShard) {
	t.Helper()
	require.True(t, shard.isBehind)
	require.Equal(t, lastConfirmationTime, shard.behindSince)
}

// tpush-1.
func TestQueuedPushIsNoFresherThanItsConfirmation(t *testing.T) {
	for _, isDoorbellFirst := range []bool{false, true} {
		f, shard := newUnsubscribedFollower(t)
		if isDoorbellFirst {
			deliverResumedDoorbell(f, lastPushedGeneration+5)
		}
		storeQueuedPush(shard, resumeTime)
		requireBehindSinceLastConfirmation(t, shard)
		shard.isHandling = false
		deliverResumedDoorbell(f, lastPushedGeneration+5)
		requireBehindSinceLastConfirmation(t, shard)
		shard.reader.from = shard.latest
		shard.recordStoredDiff(shard.latest.Position, resumeTime)
		require.False(t, shard.isBehind)
	}
}

func TestResumedDoorbellWithoutChangesEndsTheLagOfAQueuedPush(t *testing.T) {
	for _, generation := range []uint64{handledGeneration, lastPushedGeneration} {
		f, shard := newUnsubscribedFollower(t)
		deliverResumedDoorbell(f, generation)
		storeQueuedPush(shard, resumeTime)
		require.False(t, shard.isBehind)
	}
}

// tpush-1: a sparse follower joins again before its doorbells resume.
func TestJoinKeepsTheLagOfTheLastSubscriptionUntilItsFirstPushIsStored(t *testing.T) {
	for _, toGeneration := range []uint64{lastPushedGeneration, lastPushedGeneration + 5} {
		f, shard := newUnsubscribedFollower(t)
		shard.reader.from, shard.queuedPushes, shard.pushState = shard.queuedPushes[0].To, nil, pushJoining
		f.acceptPush(shard, buildPushBetween(lastPushedGeneration, toGeneration), resumeTime)
		shard.recordStoredDiff(shard.reader.from.Position, resumeTime)
		if toGeneration > lastPushedGeneration {
			requireBehindSinceLastConfirmation(t, shard)
			storeQueuedPush(shard, resumeTime)
		}
		require.False(t, shard.isBehind)
	}
}

// tpush-1: a doorbell from before the outage shows no change, and the join then mutes the later ones.
func TestJoinAfterAnOutageListsTheShardUntilItsFirstPushIsStored(t *testing.T) {
	f, shard := newUnsubscribedFollower(t)
	deliverResumedDoorbell(f, lastPushedGeneration)
	storeQueuedPush(shard, resumeTime)
	shard.isHandling, shard.wasUnavailable = false, true
	shard.pushState, shard.pushSubscription = pushJoining, &pushSubscription{isConfirmed: true}
	f.acceptPush(shard, buildPushBetween(lastPushedGeneration, lastPushedGeneration+5), math.MaxInt64)
	require.Equal(t, []uint32{0}, f.listStaleShards(nil))
	shard.reader.from, shard.queuedPushes, shard.isHandling = shard.queuedPushes[0].To, nil, true
	f.subscription.lapsed.setShard(0, true)
	require.Equal(t, []uint32{0}, f.listStaleShards(nil))
	shard.recordStoredDiff(shard.reader.from.Position, resumeTime)
	require.Empty(t, f.listStaleShards(nil))
}
