package client

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateSharedNode runs clients with unlimited demand against a FIFO node that answers one write of 4 KiB per
// serviceTime, at a distance of roundTrip. Client i starts after i seconds. It returns figures of the last 2 of 9 s.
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
			for now >= time.Duration(client)*time.Second && windows[client].admitSend(now) {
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
	require.Zero(t, window.getEarliestDeadline(now))
	window.recordSend(now, 1<<20)
	require.False(t, window.admitSend(now))
	require.Equal(t, now+3*roundTrip, window.getEarliestDeadline(now))
}
