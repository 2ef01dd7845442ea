package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newFallbackFeed returns a feed that does not run, and its stream to node 2, whose frame names relay 1.
func newFallbackFeed(t *testing.T, fake *fakeCluster) (*relayFeed, *relayStream) {
	cluster, err := fake.newClient(t, Config{}).getCluster(t.Context())
	require.NoError(t, err)
	feed := &relayFeed{hub: &cluster.hub}
	stream := feed.newStream(t.Context(), 2)
	stream.frame.relayIDs = []uint32{1}
	return feed, stream
}

func TestFailedMoveFindsTheNewAddressOfTheRelay(t *testing.T) {
	t.Parallel()
	fake := startFakeCluster(t, 1)
	feed, stream := newFallbackFeed(t, fake)
	previous, moved := fake.nodes[0], fake.startNode(t, 1)
	fake.runLocked(func() { fake.nodes[0], fake.moveCount = moved, 1 })
	previous.server.Stop()
	feed.startTrial(t.Context(), stream, 1, trialTimeout, errMovedRelay)
	waitUntil(t, "the routing table has the new address", func() bool {
		address, _ := feed.hub.cluster.routing.Load().findAddress(1)
		return address == moved.address
	})
}

func TestOnlyFailedMovesRaiseTheMoveDelay(t *testing.T) {
	t.Parallel()
	feed, stream := newFallbackFeed(t, startFakeCluster(t, 1))
	feed.planMove(t.Context(), stream)
	feed.mover.attemptCount, stream.relayID = 5, 1
	feed.planMove(t.Context(), stream)
	stream.relayID = 2
	for range 7 {
		stream.frame.staleShards = []uint32{0}
		feed.planMove(t.Context(), stream)
		require.Zero(t, feed.mover.dueAt)
		stream.frame.staleShards = nil
		feed.planMove(t.Context(), stream)
		require.NotZero(t, feed.mover.dueAt)
		require.LessOrEqual(t, feed.mover.dueAt-getMonotonicTime(), moveDelay)
	}
}
