package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// runFollowerOfOneShard gives test a follower without workers, whose shard has caught up.
func runFollowerOfOneShard(t *testing.T, test func(*testing.T, *follower, *followedShard)) {
	runVirtualCluster(t, 1, func(t *testing.T, fake *fakeCluster) {
		f, shard := newHandlingFollower(pushJoining)
		var err error
		f.cluster, err = fake.newClient(t, Config{}).getCluster(t.Context())
		require.NoError(t, err)
		f.ctx, shard.latest = context.Background(), shard.reader.from
		test(t, f, shard)
	})
}

// overload-1, known-44.
func TestRefusedShardReadsAPageBeforeItJoinsAgain(t *testing.T) {
	for kind, expectedCanJoin := range map[wire.PushKind]bool{wire.PushRefused: false, wire.PushUnavailable: true} {
		runFollowerOfOneShard(t, func(t *testing.T, f *follower, shard *followedShard) {
			shard.pushSubscription = &pushSubscription{shardCount: 2}
			f.leaveSubscription(shard, kind)
			time.Sleep(2 * resubscribeDelay)
			require.Equal(t, expectedCanJoin, f.canJoin(shard))
		})
	}
}

// known-44.
func TestOverloadedProcessRetriesItsJoinsLessOften(t *testing.T) {
	const tickDelay = time.Second
	runFollowerOfOneShard(t, func(t *testing.T, f *follower, shard *followedShard) {
		isDeferredAfter := func(duration time.Duration) bool {
			time.Sleep(duration)
			synctest.Wait()
			f.mutex.Lock()
			defer f.mutex.Unlock()
			return shard.isBackingOff
		}
		f.cluster.pushes.handleTick(tickDelay)
		f.cluster.pushes.handleTick(tickDelay)
		f.mutex.Lock()
		f.deferJoin(shard)
		f.mutex.Unlock()
		require.True(t, isDeferredAfter(2*tickDelay))
		require.False(t, isDeferredAfter(2*hedgeQueueFactor*tickDelay))
	})
}
