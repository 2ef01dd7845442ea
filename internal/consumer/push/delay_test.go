package push

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func (s *testShard) setConfirmation(frozenAt time.Time) { s.update(func() { s.frozenAt = frozenAt }) }

func TestLateLeaderKeepsItsMembersAndPushesNoOldRoot(t *testing.T) {
	for retention, expectedGeneration := range map[time.Duration]uint64{time.Minute: 0, 24 * time.Hour: 1} {
		runNode(t, func(t *testing.T, n *testNode) {
			n.retention.Store(int64(retention))
			shard, c := &n.shards[0], n.startConsumer()
			shard.update(func() { shard.isLeader = true })
			actual := c.subscribe(0, 0, false)
			shard.setConfirmation(time.Now())
			c.waitAndVerify(2 * maxFollowerDelay)
			n.publishValue(0, "key", "1", 0)
			c.waitAndVerify(settleTime)
			require.Equal(t, expectedGeneration, actual.generation)
			require.Greater(t, c.heartbeat.ConfirmationAge, 2*maxFollowerDelay)
			require.Zero(t, c.heartbeat.PushAge)

			shard.setConfirmation(time.Time{})
			c.waitAndVerify(settleTime)
			require.Equal(t, []any{uint64(1), wire.PushDiff}, []any{actual.generation, actual.lastKind})
			shard.setConfirmation(time.Now())
			c.waitAndVerify(maxOwnDelay + settleTime)
			require.Equal(t, wire.PushUnavailable, actual.lastKind)
		})
	}
}

func TestOnlyTheFirstStallOfANodeExcusesItsFollowers(t *testing.T) {
	const stallDuration = 3 * maxFollowerDelay / 2
	runNode(t, func(t *testing.T, n *testNode) {
		c := n.startConsumer()
		actual := c.subscribe(0, 0, false)
		for index, expectedKind := range []wire.PushKind{wire.PushDiff, wire.PushUnavailable} {
			n.shards[0].setConfirmation(time.Now())
			n.stallDuration.Store(int64(stallDuration))
			n.publishValue(0, "key", fmt.Sprint(index), 0)
			c.waitAndVerify(stallDuration + settleTime/2)
			n.shards[0].setConfirmation(time.Time{})
			c.waitAndVerify(settleTime / 2)
			require.Equal(t, []any{uint64(1), expectedKind}, []any{actual.generation, actual.lastKind})
		}
	})
}

// push-1.
func TestStallOfANodeWithoutSubscriptionsExcusesItsFollowers(t *testing.T) {
	const stallDuration = 3 * maxFollowerDelay
	runNode(t, func(t *testing.T, n *testNode) {
		n.publishValue(0, "key", "value", 0)
		time.Sleep(settleTime)
		n.shards[0].setConfirmation(time.Now())
		n.stallDuration.Store(int64(stallDuration))
		time.Sleep(stallDuration)
		n.stallDuration.Store(0)
		c := n.startConsumer()
		actual := c.subscribe(0, 0, false)
		time.Sleep(maxFollowerDelay / 2)
		n.shards[0].setConfirmation(time.Time{})
		c.waitAndVerify(settleTime)
		require.Equal(t, []any{uint64(1), wire.PushDiff}, []any{actual.generation, actual.lastKind})
	})
}

func TestLateFollowerKeepsACrowdLongerAndEndsItWithProgress(t *testing.T) {
	const memberCount = int(maxFollowerDelay / moveCost)
	runNode(t, func(t *testing.T, n *testNode) {
		c := n.startConsumer()
		for range memberCount {
			c.addShard(c.openSubscription(false, wire.MaxProgressInterval, "unwritten/"), 0, 0, 0)
		}
		c.waitAndVerify(settleTime)
		n.shards[0].setConfirmation(time.Now())
		n.publishValue(0, "key", "1", 0)
		c.waitAndVerify(2*maxFollowerDelay - sweepInterval)
		require.Equal(t, memberCount, n.service.Stats().MemberCount)
		c.waitAndVerify(settleTime)
		for _, actual := range c.copies {
			require.Equal(t, []any{uint64(1), wire.PushUnavailable}, []any{actual.generation, actual.lastKind})
		}
	})
}

func TestCostlyJoinsTakeTurnsAndDelayNoMember(t *testing.T) {
	const readDelay = 40 * time.Millisecond
	runNode(t, func(t *testing.T, n *testNode) {
		c := n.startConsumer()
		member, request := c.subscribe(0, 0, false), c.openSubscription(false, 0)
		var joiners []*testCopy
		for shard := uint32(1); shard < testShardCount; shard++ {
			n.shards[shard].update(func() { n.shards[shard].readDelay = readDelay })
			for index := range maxJoinCost / entryJoinCost {
				n.publishValue(shard, "key", fmt.Sprint(index), 0)
			}
		}
		n.stallDuration.Store(int64(time.Millisecond)) // All requests precede one tick.
		for shard := uint32(1); shard < testShardCount; shard++ {
			joiners = append(joiners, c.addShard(request, shard, 0, 0))
		}
		c.waitAndVerify(2 * time.Millisecond)
		for turn := range joiners {
			n.publishValue(0, "key", fmt.Sprint(turn), 0)
			c.waitAndVerify(readDelay)
			joinedCount := 0
			for _, joiner := range joiners {
				joinedCount += joiner.diffCount
			}
			require.Equal(t, turn+1, joinedCount)
			require.GreaterOrEqual(t, member.generation, uint64(turn))
		}
	})
}

func TestLeaderPassesTheCrowdOfAHotShardToAFollower(t *testing.T) {
	const subscriptionCount, keyCount = 2 * maxLeaderCopyFactor, minLeaderCopyCount / maxLeaderCopyFactor
	for isLeader, expectedCount := range map[bool]int{false: subscriptionCount, true: maxLeaderCopyFactor + 1} {
		runNode(t, func(t *testing.T, n *testNode) {
			n.shards[0].update(func() { n.shards[0].isLeader = isLeader })
			c := n.startConsumer()
			var requests []*rootdiffv1.PushSubscription
			for index := range subscriptionCount {
				requests = append(requests, c.openSubscription(false, 0))
				c.addShard(requests[index], 0, 0, 0)
			}
			c.waitAndVerify(settleTime)
			require.Equal(t, subscriptionCount, n.service.Stats().MemberCount)
			n.stallDuration.Store(int64(time.Millisecond)) // One read has all keys.
			for index := range keyCount {
				n.publishValue(0, fmt.Sprint(index), "1", 0)
			}
			c.waitAndVerify(settleTime)
			require.Equal(t, expectedCount, n.service.Stats().MemberCount)
		})
	}
}
