package client

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateSharedNode runs clients with unlimited demand against a FIFO node that answers one write of 4 KiB per
// serviceTime, at a distance of roundTrip. Client i starts after i%3 seconds. It returns figures of the last 2 of 9 s.
func simulateSharedNode(windows []writeWindow, serviceTime, roundTrip time.Duration) (answerCounts []int, maxLatency time.Duration) {
	const byteCount = 4 << 10
	type write struct {
		client             int
		sentAt, answeredAt time.Duration
	}
	var queue []write
	var idleAt time.Duration
	answerCounts = make([]int, len(windows))
	for now := time.Duration(0); now < 9*time.Second; now += time.Millisecond {
		for ; len(queue) > 0 && queue[0].answeredAt <= now; queue = queue[1:] {
			windows[queue[0].client].recordAnswer(now, queue[0].sentAt, byteCount, false)
			if now >= 7*time.Second {
				answerCounts[queue[0].client]++
				maxLatency = max(maxLatency, now-queue[0].sentAt)
			}
		}
		for client := range windows {
			for now >= time.Duration(client%3)*time.Second && windows[client].admitSend(now) {
				windows[client].recordSend(now, byteCount)
				idleAt = max(idleAt, now) + serviceTime
				queue = append(queue, write{client, now, idleAt + roundTrip})
			}
		}
	}
	return answerCounts, maxLatency
}

func TestWriteWindowFillsTheNodeWithABoundedQueueAtAnyDistance(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 10 * time.Millisecond, 200 * time.Millisecond} {
		answerCounts, maxLatency := simulateSharedNode(slices.Repeat([]writeWindow{{roundTripTime: roundTrip}}, 3), time.Millisecond, roundTrip)
		require.InEpsilon(t, 2000, answerCounts[0]+answerCounts[1]+answerCounts[2], 0.02, "round trip %s", roundTrip)
		require.Less(t, maxLatency, roundTrip+2*targetWriteDelay)
		for _, count := range answerCounts {
			require.Greater(t, count, 400, "round trip %s: %v", roundTrip, answerCounts)
		}
	}
}

func TestManyClientsLeaveANodeTimeToAnswerWhatTheySend(t *testing.T) {
	// The node takes 10 MB/s.
	_, maxLatency := simulateSharedNode(make([]writeWindow, 64), 400*time.Microsecond, 0)
	require.Less(t, maxLatency, 2*targetWriteDelay)
}

func TestSlowAnswersHoldBackOnlyWritesWithAShortTimeout(t *testing.T) {
	// The node answers after 300 ms, whatever its load, and the client offers 1 MB/s.
	countHeldWrites := func(timeout time.Duration) (heldCount int) {
		const latency, byteCount = 300 * time.Millisecond, 1000
		window := writeWindow{timeout: timeout}
		var sendTimes []time.Duration
		for now := time.Duration(0); now < 10*time.Second; now += time.Millisecond {
			for ; len(sendTimes) > 0 && sendTimes[0]+latency <= now; sendTimes = sendTimes[1:] {
				window.recordAnswer(now, sendTimes[0], byteCount, false)
			}
			for heldCount++; heldCount > 0 && window.admitSend(now); heldCount-- {
				window.recordSend(now, byteCount)
				sendTimes = append(sendTimes, now)
			}
		}
		return heldCount
	}
	require.Zero(t, countHeldWrites(5*time.Second))
	require.Greater(t, countHeldWrites(900*time.Millisecond), 5000)
}

func TestBulkWriterKeepsTheQueueShortWithAnyTimeout(t *testing.T) {
	// The node takes 40 MB/s.
	_, maxLatency := simulateSharedNode([]writeWindow{{timeout: time.Minute}}, 100*time.Microsecond, 0)
	require.Less(t, maxLatency, 2*targetWriteDelay)
}

func TestCongestionRefusesAWriteAfterAThirdOfItsTimeoutAndBeforeItsAnswerWouldBeLate(t *testing.T) {
	for timeout, expectedWait := range map[time.Duration]time.Duration{
		90 * time.Millisecond: 30 * time.Millisecond, 900 * time.Millisecond: 300 * time.Millisecond, 5 * time.Second: 4350 * time.Millisecond,
	} {
		window, batch, waiter := writeWindow{congestedUntil: time.Hour}, new(batchPool).take(0, 0), &writeWaiter{ready: make(chan struct{}, 1)}
		batch.record(transaction{waiter: waiter, deadline: timeout})
		writer := &shardWriter{cluster: &cluster{client: &Client{}}, queue: []*writeBatch{batch}}
		writer.refuseLateWrites(expectedWait-1, window.getDeadlineLimits(expectedWait-1))
		require.Empty(t, waiter.ready, "timeout %s", timeout)
		writer.refuseLateWrites(expectedWait, window.getDeadlineLimits(expectedWait))
		require.ErrorIs(t, waiter.err, ErrOverloaded, "timeout %s", timeout)
	}
}

func TestWriteThatWouldNotBeAnsweredInTimeIsNotSent(t *testing.T) {
	const now, ms = time.Minute, time.Millisecond
	congested, slow := writeWindow{congestedUntil: time.Hour, latency: 200 * ms}, writeWindow{latency: 200 * ms, answeredAt: now}
	for name, test := range map[string]struct {
		window   writeWindow
		timeout  time.Duration
		expected error
	}{
		"congested node":               {congested, 300 * ms, ErrOverloaded},
		"congested node, long timeout": {congested, 500 * ms, nil},
		"slow node":                    {slow, 150 * ms, ErrOverloaded},
		"slow node, long timeout":      {slow, 250 * ms, nil},
		"formerly slow node":           {writeWindow{latency: 200 * ms, answeredAt: now - writeAgePeriod}, 150 * ms, nil},
		"expired write":                {writeWindow{}, 0, ErrUnavailable},
	} {
		batch, waiter := new(batchPool).take(0, now), &writeWaiter{ready: make(chan struct{}, 1)}
		batch.record(transaction{waiter: waiter, deadline: now + test.timeout})
		writer := &shardWriter{cluster: &cluster{client: &Client{}}, queue: []*writeBatch{batch}}
		writer.refuseLateWrites(now, test.window.getDeadlineLimits(now))
		require.ErrorIs(t, waiter.err, test.expected, name)
	}
}

func TestUnansweredWritesDoNotCloseTheWindowForLong(t *testing.T) {
	var window writeWindow
	window.recordSend(0, 1<<20)
	require.False(t, window.admitSend(writeAgePeriod))
	require.True(t, window.admitSend(2*writeAgePeriod))
}

func TestOnlyCongestionRefusesWrites(t *testing.T) {
	const roundTrip = 35 * time.Millisecond
	var window writeWindow
	var now time.Duration
	for ; now < time.Second; now += roundTrip {
		require.True(t, window.admitSend(now))
		window.recordSend(now, 1000)
		window.recordAnswer(now+roundTrip, now, 1000, false)
	}
	require.Zero(t, window.getDeadlineLimits(now))
	window.recordSend(now, 1<<20)
	require.False(t, window.admitSend(now))
	limits := window.getDeadlineLimits(now)
	require.Equal(t, now+targetWriteDelay+writeAgePeriod, limits.risky)
	require.InDelta(t, 3*roundTrip/2, limits.infeasible-now, float64(roundTrip/2))
}
