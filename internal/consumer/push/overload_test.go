package push

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func (n *testNode) sumQueueBytes() (byteCount int64) {
	n.service.mutex.Lock()
	subscribers := append([]*subscriber(nil), n.service.subscribers...)
	n.service.mutex.Unlock()
	for _, next := range subscribers {
		next.mutex.Lock()
		byteCount += int64(cap(next.queue))
		next.mutex.Unlock()
	}
	return byteCount
}

// fillBudget leaves freeBytes below the ceiling of priority, and takes the guaranteed share of the pushes.
func (n *testNode) fillBudget(priority admission.Priority, freeBytes int) {
	budget := n.service.config.Budget
	stats := budget.Stats()
	if priority == admission.Bulk {
		stats.LimitBytes = stats.LimitBytes / 8 * 7
	}
	n.service.memory.usedBytes.Add(n.service.memory.guaranteedBytes)
	budget.OpenAccount(n.t.Context(), nil).Charge(int(stats.LimitBytes-stats.UsedBytes) - freeBytes)
}

// overload-1. The consumers do not read during the 100 ms of the burst, which is too short for a stall.
func TestQueuedPushesCountTowardTheClientBudget(t *testing.T) {
	runNode(t, func(t *testing.T, n *testNode) {
		for range 4 {
			n.openStream().subscribe(0, 0, false)
		}
		for index := range 20 {
			n.publishValue(0, fmt.Sprint(index), strings.Repeat("v", 400<<10), 0)
			time.Sleep(5 * time.Millisecond)
		}
		time.Sleep(settleTime)
		require.Greater(t, n.sumQueueBytes(), int64(4<<20))
		require.GreaterOrEqual(t, n.service.config.Budget.Stats().UsedBytes, n.sumQueueBytes())

		time.Sleep(2 * maxSendDelay)
		require.Zero(t, n.service.config.Budget.Stats().UsedBytes, "the streams have ended")
		require.Zero(t, n.service.memory.usedBytes.Load())
	})
}

func TestQueuesStayWithinTheFreeBudget(t *testing.T) {
	const freeBytes, valueBytes, consumerCount = 2 << 20, 200 << 10, 20
	runNode(t, func(t *testing.T, n *testNode) {
		c := n.startConsumer()
		request := c.openSubscription(false, 0)
		for range consumerCount {
			c.addShard(c.openSubscription(false, 0), 0, 0, 0)
		}
		small := c.addShard(request, 1, 0, 0)
		c.waitAndVerify(settleTime)
		n.fillBudget(admission.Bulk, freeBytes)
		n.publishValue(0, "key", strings.Repeat("v", valueBytes), 0)
		c.waitAndVerify(settleTime)
		require.Greater(t, c.byteCount, valueBytes)
		require.Less(t, c.byteCount, freeBytes)
		require.Equal(t, wire.PushRefused, c.copies[consumerCount-1].lastKind)

		n.fillBudget(admission.Interactive, 0)
		n.publishValue(1, "key", "small", 0)
		c.waitAndVerify(settleTime)
		require.Equal(t, []any{uint64(1), wire.PushDiff}, []any{small.generation, small.lastKind})
	})
}

func TestPushesHaveAShareOfAFullBudget(t *testing.T) {
	runNode(t, func(t *testing.T, n *testNode) {
		c, budget := n.startConsumer(), n.service.config.Budget
		actual := c.subscribe(0, 0, false)
		budget.OpenAccount(t.Context(), nil).Charge(int(budget.GetLimitBytes()))
		n.publishValue(0, "key", strings.Repeat("v", 200<<10), 0)
		c.waitAndVerify(settleTime)
		require.Equal(t, []any{uint64(1), wire.PushDiff}, []any{actual.generation, actual.lastKind})
	})
}

func TestLargeReadWithoutMemorySelectsNoValue(t *testing.T) {
	runNode(t, func(t *testing.T, n *testNode) {
		c := n.startConsumer()
		actual := c.subscribe(0, 0, true)
		n.fillBudget(admission.Interactive, 0)
		n.publishValue(0, "key", strings.Repeat("v", readReservationBytes), 0)
		c.waitAndVerify(settleTime)
		require.Equal(t, wire.PushRefused, actual.lastKind)
		n.shards[0].update(func() { require.Zero(t, n.shards[0].oldValueCount) })
	})
}

// overload-1.
func TestBurstSendsACrowdToPagesAndIsNotRepeatedForAJoiner(t *testing.T) {
	const subscriptionCount, valueBytes = 2 * maxLeaderCopyFactor, 200 << 10
	runNode(t, func(t *testing.T, n *testNode) {
		crowd, other := n.startConsumer(), n.startConsumer()
		for range subscriptionCount {
			crowd.addShard(crowd.openSubscription(false, 0), 0, 0, 0)
		}
		small := other.subscribe(0, 0, false, "small")
		crowd.waitAndVerify(settleTime)
		n.shards[0].update(func() { n.shards[0].readDelay = time.Millisecond })
		n.publishValue(0, "first", "1", 0)
		time.Sleep(time.Millisecond / 2) // The next read has both of the following keys.
		n.publishValue(0, "large", strings.Repeat("v", valueBytes), 0)
		n.publishValue(0, "small", "1", 0)
		crowd.waitAndVerify(settleTime)
		other.waitAndVerify(0)
		require.Less(t, crowd.byteCount, crowdBytesPerCore+valueBytes)
		require.Equal(t, wire.PushRefused, crowd.copies[subscriptionCount-1].lastKind)
		require.Equal(t, []any{uint64(3), wire.PushDiff}, []any{small.generation, small.lastKind})

		readCount := n.service.Stats().ReadCount
		repeated := other.subscribe(0, 1, false)
		other.waitAndVerify(settleTime)
		require.Equal(t, []any{readCount, wire.PushRefused}, []any{n.service.Stats().ReadCount, repeated.lastKind})
		current := other.subscribe(0, 3, false)
		other.waitAndVerify(settleTime)
		require.False(t, current.lastKind.IsEnd())
	})
}

// known-44.
func TestSparseFilterJoinsFromARootThatAnOverloadHasAged(t *testing.T) {
	runNode(t, func(t *testing.T, n *testNode) {
		n.publishValue(0, "other", "1", 0)
		time.Sleep(2 * maxFromAge)
		c := n.startConsumer()
		request := c.openSubscription(false, wire.MaxProgressInterval, "key")
		joined := c.addShard(request, 0, 0, 0)
		c.waitAndVerify(maxFromIntervalCount * wire.MaxProgressInterval)
		require.Equal(t, []any{uint64(1), wire.PushProgress}, []any{joined.generation, joined.lastKind})
		refused := c.addShard(request, 0, 0, 0)
		c.waitAndVerify(settleTime)
		require.Equal(t, wire.PushRefused, refused.lastKind)
	})
}
