package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestRootThatWaitedBeyondTheMarginNeedsAConfirmation(t *testing.T) {
	t.Parallel()
	// The monitor never runs, as in a paused process.
	cluster := &cluster{shardCount: 1, lifetime: t.Context()}
	cluster.routing.Store(&routingTable{retentionMargin: time.Minute})
	cluster.isMonitorArmed.Store(true)
	hub := &cluster.hub
	hub.cluster = cluster
	subscription := hub.subscribe(nil, false, nil)
	subscription.shards.addShard(0)
	source := &relaySource{delivered: newShardSet(1), stale: newShardSet(1), confirmed: newShardSet(1), behind: newShardSet(1), stream: new(relayStream)}
	hub.feed.planner.sources = []*relaySource{source}
	deliverFrame := func(delay time.Duration, doorbells []byte) (generations []uint64) {
		source.clock = relayClock{builtAt: time.Now().Add(-delay), reading: 1}
		source.stream.frame = frame{doorbells: doorbells, relayClock: 1}
		hub.applyFrame(hub.feed, source, source.stream)
		subscription.takeDoorbells(func(_ uint32, _ wire.DepthHistory, root *wire.Root) {
			generations = append(generations, root.Generation)
		})
		return generations
	}
	packDoorbell := func(generation uint64) []byte {
		return wire.AppendDoorbell(nil, &wire.Doorbell{Root: wire.Root{Position: Position{Epoch: 1, Generation: generation}}})
	}
	require.Equal(t, []uint64{1}, deliverFrame(10*time.Second, packDoorbell(1)))
	require.Empty(t, deliverFrame(time.Hour, packDoorbell(2)))
	require.Empty(t, deliverFrame(time.Hour, nil))
	require.Equal(t, []uint64{2}, deliverFrame(0, nil))
}
