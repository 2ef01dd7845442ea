package client

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// simulateLink has clientCount clients read for 20 s through one FIFO link, after baseLatency for the node and the
// distance. The share pausedShare of the pages also reports a pause of its node as delay. It returns the longest queueing delay and each client's bytes in the last 10 s.
func simulateLink(clientCount int, bytesPerSecond float64, baseLatency time.Duration, pausedShare float64) (maxDelay time.Duration, receivedBytes []int) {
	type page struct {
		client, byteCount int
		sentAt, arrivesAt time.Duration
	}
	var (
		pages           []page
		now, linkFreeAt time.Duration
	)
	random := rand.New(rand.NewPCG(1, 2))
	windows, receivedBytes := make([]bulkWindow, clientCount), make([]int, clientCount)
	requestPages := func(client int) {
		for window := &windows[client]; window.hasRoom(); {
			byteCount := min(int(window.getRangePageBytes()), wire.RangeBytes)
			window.inFlightBytes += byteCount
			linkFreeAt = max(linkFreeAt, now+baseLatency) + time.Duration(float64(byteCount)/bytesPerSecond*float64(time.Second))
			pages = append(pages, page{client, byteCount, now, linkFreeAt})
		}
	}
	for client := range windows {
		requestPages(client)
	}
	for ; now < 20*time.Second; pages = pages[1:] {
		arrived := pages[0]
		now = arrived.arrivesAt
		window, latency := &windows[arrived.client], now-arrived.sentAt
		var pause time.Duration
		if random.Float64() < pausedShare {
			pause = 4 * targetBulkDelay
		}
		window.recordPage(arrived.byteCount, latency+pause, latency+pause-baseLatency)
		window.inFlightBytes -= arrived.byteCount
		requestPages(arrived.client)
		if now > 10*time.Second {
			maxDelay = max(maxDelay, latency-baseLatency)
			receivedBytes[arrived.client] += arrived.byteCount
		}
	}
	return maxDelay, receivedBytes
}

func TestBulkWindowsFillALinkAndKeepItsQueueShort(t *testing.T) {
	for _, test := range []struct {
		name                  string
		clientCount           int
		bytesPerSecond        float64
		baseLatency, maxDelay time.Duration
		pausedShare           float64
	}{
		{"one client", 1, 750e6, 5 * time.Millisecond, 25 * time.Millisecond, 0},
		{"a distant or busy node", 1, 750e6, 150 * time.Millisecond, 25 * time.Millisecond, 0},
		{"a node with a long queue", 1, 250e6, 300 * time.Millisecond, 40 * time.Millisecond, 0},
		{"nodes that pause", 8, 750e6, 100 * time.Millisecond, 40 * time.Millisecond, 0.4},
		{"a slow link", 1, 4e6, 5 * time.Millisecond, 50 * time.Millisecond, 0},
		{"the fleets of one machine", 22, 750e6, 10 * time.Millisecond, 40 * time.Millisecond, 0},
		{"all consumers of one machine", 188, 750e6, 10 * time.Millisecond, 60 * time.Millisecond, 0},
	} {
		maxDelay, receivedBytes := simulateLink(test.clientCount, test.bytesPerSecond, test.baseLatency, test.pausedShare)
		totalBytes := 0
		for _, byteCount := range receivedBytes {
			totalBytes += byteCount
		}
		assert.LessOrEqual(t, maxDelay, test.maxDelay, test.name)
		assert.Greater(t, float64(totalBytes), 0.85*10*test.bytesPerSecond, test.name)
		maxSpread := 2
		if test.pausedShare > 0 { // Each window then takes a random walk.
			maxSpread = 16
		}
		assert.Less(t, slices.Max(receivedBytes), maxSpread*slices.Min(receivedBytes), test.name)
	}
}

func TestLongDiffRequestsLessWhileItsPagesAreDelayedInTransit(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake, client, expected := startSplittingCluster(t, Config{})
		// No probe is ever due, so the result does not depend on this process's CPU.
		queue := &client.cluster.Load().bulkQueue
		queue.mutex.Lock()
		queue.schedulingDelay.probeDueAt = math.MaxInt64
		queue.mutex.Unlock()
		var lastPageBytes uint32
		pageCounts := map[uint32]int{}
		fake.runLocked(func() {
			fake.modifyPage = func(node *fakeNode, request *rootdiffv1.PageRead, page *rootdiffv1.PageReadResult) {
				applyRangeFields(t, request, page, func() int { return fakePageChanges - 1 })
				// The second page of a node has its shortest transit, since the first may wait for a connection.
				page.BulkServiceUs, lastPageBytes = 1, request.MaxBytes
				pageCounts[node.id]++
				if pageCounts[node.id] > 2 {
					node.responseDelay += 5 * targetBulkDelay
				}
			}
		})
		actual, _, err := readDiff(t, client, DiffOptions{}, 0)
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
		fake.runLocked(func() { assert.Less(t, lastPageBytes, uint32(wire.FullPageBytes)) })
	})
}

func TestProbeFromAnOldRootIsNotTimed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		client := fake.newClient(t, Config{})
		putKeys(t, client, "k", 1, "v")
		fake.runLocked(func() {
			fake.modifyPage = func(_ *fakeNode, _ *rootdiffv1.PageRead, page *rootdiffv1.PageReadResult) { page.BulkServiceUs = 1 }
		})
		cluster := client.cluster.Load()
		stream, refusal := cluster.selectExchange(0, 0, 0, pageLane)
		require.Nil(t, refusal)
		call := cluster.newRead(t.Context(), 0, pagesField)
		call.setRequest(&rootdiffv1.PageRead{Id: call.id})
		require.Nil(t, stream.enqueue(nil, call))
		_, err := client.waitForPage(t.Context(), call)
		require.NoError(t, err)
	})
}

func TestShortestTransitExpiresOnlyDuringAPause(t *testing.T) {
	const ms = time.Millisecond
	n, sentAt := &node{}, time.Duration(0)
	require.Zero(t, n.observeTransit(sentAt, ms, ms))
	for range 10 {
		sentAt += minTransitLifetime / 2
		require.Equal(t, 50*ms, n.observeTransit(sentAt, 51*ms, 51*ms))
	}
	sentAt += 2 * minTransitLifetime
	require.Zero(t, n.observeTransit(sentAt, 51*ms, 51*ms))
	require.Equal(t, 9*ms, n.observeTransit(sentAt+time.Second, 60*ms, 60*ms))
}
