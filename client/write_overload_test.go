package client

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

const (
	overloadValueBytes = 1000
	// A slow node answers slowNodeRate writes of overloadValueBytes per second.
	slowNodeRate = 200
)

// applySlowly is the writeFault of a slow node.
func applySlowly(node *fakeNode, request *shardWrite, apply func() *writeAnswer) *writeAnswer {
	node.responseDelay += time.Duration(len(request.Transactions)/overloadValueBytes) * time.Second / slowNodeRate
	return apply()
}

type outcomeCounts struct{ acknowledged, refused, unknown int }

// offerWrites issues rate writes per second to keyCount keys for duration, and waits for their outcomes.
func offerWrites(t *testing.T, client *Client, rate, keyCount int, duration time.Duration) (counts outcomeCounts) {
	value := make([]byte, overloadValueBytes)
	for index := range rate * int(duration.Seconds()) {
		require.NoError(t, client.PutAsync(context.Background(), fmt.Append(nil, index%keyCount), value, func(_ WriteResult, err error) {
			switch {
			case err == nil:
				counts.acknowledged++
			case errors.Is(err, ErrOutcomeUnknown):
				counts.unknown++
			default:
				counts.refused++
			}
		}))
		time.Sleep(time.Second / time.Duration(rate))
	}
	require.NoError(t, client.Flush(t.Context()))
	return counts
}

// K31: the queue sent each write 0.9 s before its deadline, and with all others of its shard.
func TestLastingOverloadKeepsTheThroughputAndLeavesNoOutcomeUnknown(t *testing.T) {
	runVirtualCluster(t, 2, func(t *testing.T, fake *fakeCluster) {
		const duration = 12 * time.Second
		fake.setWriteFault(applySlowly)
		client := fake.newClient(t, Config{Timeout: 5 * time.Second})
		time.AfterFunc(9*time.Second, func() { fake.runLocked(func() { fake.defersRequests = true }) })
		time.AfterFunc(10500*time.Millisecond, func() { fake.runLocked(func() { fake.defersRequests = false }) })
		counts := offerWrites(t, client, 3*slowNodeRate, 8, duration)
		require.Zero(t, counts.unknown)
		require.Positive(t, counts.refused)
		require.GreaterOrEqual(t, float64(counts.acknowledged), 0.9*slowNodeRate*duration.Seconds())
	})
}

func TestBacklogThatMeetsItsDeadlinesIsNotRefused(t *testing.T) {
	runVirtualCluster(t, 2, func(t *testing.T, fake *fakeCluster) {
		fake.setWriteFault(applySlowly)
		// The last write waits for 3 s.
		counts := offerWrites(t, fake.newClient(t, Config{Timeout: 5 * time.Second}), 2*slowNodeRate, 8, 3*time.Second)
		require.Equal(t, outcomeCounts{acknowledged: 6 * slowNodeRate}, counts)
	})
}

// K31: refusals left the window open, so the retries were sent until their deadline.
func TestShardThatRefusesWritesAsOverloadedLeavesNoOutcomeUnknown(t *testing.T) {
	runVirtualCluster(t, 1, func(t *testing.T, fake *fakeCluster) {
		fake.setWriteFault(func(node *fakeNode, _ *shardWrite, _ func() *writeAnswer) *writeAnswer {
			node.responseDelay = 300 * time.Millisecond
			return newRefusal(apierror.Overloaded)
		})
		counts := offerWrites(t, fake.newClient(t, Config{Timeout: 3 * time.Second}), 2, 1, 10*time.Second)
		require.Equal(t, outcomeCounts{refused: 20}, counts)
	})
}

func TestWriteThatMayHaveBeenAppliedIsRetriedBeforeTheBacklogsOfOtherShards(t *testing.T) {
	const shardCount = 32
	runVirtualCluster(t, shardCount, func(t *testing.T, fake *fakeCluster) {
		var (
			startedAt           = time.Now()
			failedShard         uint32
			failedAt, retriedAt time.Time
		)
		fake.setWriteFault(func(node *fakeNode, request *shardWrite, apply func() *writeAnswer) *writeAnswer {
			switch {
			case failedAt.IsZero() && time.Since(startedAt) > 3*time.Second:
				failedShard, failedAt = request.Shard, time.Now()
				return newRefusal(apierror.OutcomeUnknown)
			case !failedAt.IsZero() && retriedAt.IsZero() && request.Shard == failedShard && request.MayBeApplied:
				retriedAt = time.Now()
			}
			return applySlowly(node, request, apply)
		})
		offerWrites(t, fake.newClient(t, Config{Timeout: time.Minute}), 10*slowNodeRate, 4*shardCount, time.Second)
		// A turn of all shards takes over 2.5 s.
		require.WithinRange(t, retriedAt, failedAt, failedAt.Add(1500*time.Millisecond))
	})
}

func TestRefusalsWidenTheMarginOnlyToTheirOwnTimeoutAndOnlyWhileTheyLast(t *testing.T) {
	const margin = targetWriteDelay + writeAgePeriod
	window := writeWindow{congestedUntil: time.Hour}
	getMargin := func(now time.Duration) time.Duration { return window.getDeadlineLimits(now).risky - now }
	window.recordLateRefusal(time.Second, 90*time.Millisecond)
	require.Equal(t, margin, getMargin(time.Second))
	window.recordLateRefusal(time.Second, 6*time.Second)
	window.recordLateRefusal(time.Second+writeAgePeriod, 90*time.Millisecond)
	require.Equal(t, 4*time.Second, getMargin(time.Second+writeAgePeriod))
	require.Equal(t, margin, getMargin(time.Second+writeAgePeriod+1))
}
