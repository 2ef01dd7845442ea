package client

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestAllClientsFallBackToTheSameRelays(t *testing.T) {
	table := &routingTable{relayIDs: []uint32{1, 2}}
	for id := range uint32(1002) {
		table.nodeIDs = append(table.nodeIDs, id+1)
	}
	for range 100 {
		relays := table.listRelays(rand.Uint64(), 1)
		require.Len(t, relays, 6)
		require.Equal(t, []uint32{2, 1}, []uint32{relays[0], relays[5]})
		require.ElementsMatch(t, []uint32{3, 253, 503, 753}, relays[1:5])
	}
	require.ElementsMatch(t, []uint32{1, 2}, (&routingTable{nodeIDs: []uint32{1, 2}, relayIDs: []uint32{1, 2}}).listRelays(0, 0))
}

func TestWatchesSpreadOverAddedRelay(t *testing.T) {
	t.Parallel()
	fake := startFakeCluster(t, 2)
	writer := fake.newClient(t, Config{})
	// The third node is a relay that never has current roots.
	fake.runLocked(func() { fake.nodes[2].isStale = true })
	var watches []*testWatch
	expectedCounts := []int{0, 0, 0}
	for len(watches) < 6 || expectedCounts[0] == 0 || expectedCounts[1] == 0 {
		client := fake.newClient(t, Config{})
		watch := startWatch(t, client, WatchOptions{})
		watch.waitUntil(t, "the relay is connected", func() bool { return watch.staleCount == 0 })
		watch.waitUntil(t, "the flag is reset", func() bool { watch.hadStaleShards = false; return true })
		watches = append(watches, watch)
		hub := &client.cluster.Load().hub
		hub.mutex.Lock()
		expectedCounts[(wire.ChooseRelay(hub.feed.seed, []uint32{1, 2, 3})-1)%2]++
		hub.mutex.Unlock()
	}

	fake.runLocked(func() { fake.frameRelayIDs = []uint32{1, 2, 3} })
	var last WriteResult
	for index, isSpread, start := 0, false, time.Now(); !isSpread; index++ {
		require.Less(t, time.Since(start), testTimeout)
		last = putValue(t, writer, "key", strconv.Itoa(index))
		wait.Sleep(t.Context(), 20*time.Millisecond)
		fake.runLocked(func() {
			isSpread = slices.Equal(expectedCounts, []int{fake.nodes[0].watchCount, fake.nodes[1].watchCount, fake.nodes[2].watchCount})
		})
	}
	for _, watch := range watches {
		watch.waitForWrite(t, last)
		watch.waitUntil(t, "no shard was stale", func() bool { return !watch.hadStaleShards })
	}
}

func TestStaleRelayIsReadUntilReplacementAnswers(t *testing.T) {
	t.Parallel()
	fake := startFakeCluster(t, 1)
	watch := startWatch(t, fake.newClient(t, Config{}), WatchOptions{})
	watch.waitUntil(t, "the relay is connected", func() bool { return watch.staleCount == 0 })
	fake.runLocked(func() { fake.nodes[0].isStale, fake.nodes[1].isSilent, fake.nodes[2].isSilent = true, true, true })
	for _, candidate := range fake.nodes[1:] {
		waitUntil(t, "the stale relay is read while a silent one is tried", func() (isTried bool) {
			fake.runLocked(func() { isTried = candidate.watchCount == 1 })
			return isTried
		})
		// The pause lets the server notice a stream that the client has ended.
		time.Sleep(monitorInterval)
		fake.runLocked(func() { assert.Positive(t, fake.nodes[0].watchCount) })
	}

	fake.runLocked(func() { fake.nodes[2].isSilent = false })
	waitUntil(t, "the stale relay is left", func() (isLeft bool) {
		fake.runLocked(func() { isLeft = fake.nodes[0].watchCount == 0 && fake.nodes[2].watchCount == 1 })
		return isLeft
	})
}

func TestStaleRelayIsNotLeftForOneWithMoreStaleShards(t *testing.T) {
	t.Parallel()
	fake := startFakeCluster(t, 2)
	watch := startWatch(t, fake.newClient(t, Config{}), WatchOptions{})
	watch.waitUntil(t, "the relay is connected", func() bool { return watch.staleCount == 0 })
	fake.runLocked(func() { fake.nodes[0].staleShardCount, fake.nodes[1].isStale, fake.nodes[2].isStale = 1, true, true })
	for _, expectedTrialCount := range []int{1, 0} {
		waitUntil(t, "a trial starts and ends", func() (isReached bool) {
			var currentCount int
			fake.runLocked(func() {
				currentCount, isReached = fake.nodes[0].watchCount, fake.nodes[1].watchCount+fake.nodes[2].watchCount == expectedTrialCount
			})
			require.Positive(t, currentCount)
			return isReached
		})
	}
}

func TestUnknownRelayInAFrameRefreshesTheTopology(t *testing.T) {
	t.Parallel()
	fake := startFakeCluster(t, 1)
	client := fake.newClient(t, Config{})
	watch := startWatch(t, client, WatchOptions{})
	watch.waitUntil(t, "the relay is connected", func() bool { return watch.staleCount == 0 })
	getNextRefresh := func() time.Duration {
		client.refreshMutex.Lock()
		defer client.refreshMutex.Unlock()
		return client.nextRefresh
	}
	hub := &client.cluster.Load().hub
	hub.mutex.Lock()
	seed := hub.feed.seed
	hub.mutex.Unlock()
	// The feed must not prefer the added relay, since a move refreshes the topology too.
	relayIDs := []uint32{1, fakeNodeCount + 1}
	for wire.ChooseRelay(seed, relayIDs) != 1 {
		relayIDs[1]++
	}
	previousRefresh := getNextRefresh()
	fake.runLocked(func() { fake.frameRelayIDs = relayIDs })
	waitUntil(t, "the topology is refreshed", func() bool { return getNextRefresh() != previousRefresh })
}

func TestSecondFailoverTriesTheRelaysBeforeOtherNodes(t *testing.T) {
	t.Parallel()
	fake := startFakeCluster(t, 1)
	client := fake.newClient(t, Config{})
	watch := startWatch(t, client, WatchOptions{})
	// forceFailover makes only current stale, once it has been healthy for trialDuration, and returns its replacement.
	forceFailover := func(current *fakeNode) (replacement *fakeNode) {
		watch.waitForWrite(t, putValue(t, client, "key", "before"))
		time.Sleep(trialDuration)
		watch.waitForWrite(t, putValue(t, client, "key", "after"))
		waitUntil(t, "the stale relay is left", func() bool {
			fake.runLocked(func() {
				for _, node := range fake.nodes {
					if node.isStale = node == current; current.watchCount == 0 && node.watchCount == 1 {
						replacement = node
					}
				}
			})
			return replacement != nil
		})
		return replacement
	}
	relay := fake.nodes[0]
	require.Equal(t, relay.id, forceFailover(forceFailover(relay)).id)
}

func TestProbeLeavesOnlyUnreachableRelay(t *testing.T) {
	t.Parallel()
	fake := startFakeCluster(t, 1)
	var isUnreachable atomic.Bool
	client := fake.newClient(t, Config{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		if isUnreachable.Load() {
			return nil, syscall.EHOSTUNREACH
		}
		return rpc.NewDialer(nil)(ctx, address)
	}})
	watch := startWatch(t, client, WatchOptions{})
	watch.waitUntil(t, "the relay is connected", func() bool { return watch.staleCount == 0 })
	for _, expected := range []error{nil, errSilentRelay} {
		var actual error
		feed := &relayFeed{hub: &doorbellHub{cluster: client.cluster.Load()}, address: fake.nodes[0].address,
			abortStream: func(cause error) { actual = cause }, silence: silenceDetector{relaySilenceTicks}}
		isUnreachable.Store(expected != nil)
		feed.probeRelay(feed.address)
		require.Equal(t, expected, actual)
	}
}

func TestSilentRelaysRaiseTheLimitOnlyInLargeCluster(t *testing.T) {
	for nodeCount, expected := range map[int][]int{5: {9, 9, 9, 9, 9, 9, 9}, wire.LargeClusterNodeCount: {9, 18, 27, 27, 45, 9, 9}} {
		c := &cluster{client: &Client{pool: rpc.NewPool()}}
		c.routing.Store(&routingTable{nodeIDs: make([]uint32, nodeCount)})
		feed := &relayFeed{hub: &doorbellHub{cluster: c}}
		countTicksUntilAbort := func(hasFrame bool) (tickCount int) {
			feed.abortStream, feed.hasStreamFrame = func(error) {}, hasFrame
			for feed.silence.reset(); feed.abortStream != nil; tickCount++ {
				feed.handleTick(false)
			}
			return tickCount
		}
		var actual []int
		for _, hasFrame := range []bool{true, true, true, true, false} {
			actual = append(actual, countTicksUntilAbort(hasFrame))
		}
		feed.isConnectionReused = true
		actual = append(actual, countTicksUntilAbort(false))
		for range switchResetTicks {
			feed.handleTick(false)
		}
		require.Equal(t, expected, append(actual, countTicksUntilAbort(true)))
	}
}
