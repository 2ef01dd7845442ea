package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// endRecorder records the end of a subscription.
type endRecorder struct {
	pushReceiver
	hasEnded, isNodeFault bool
	kind                  wire.PushKind
}

func (r *endRecorder) endSubscription(_ *pushSubscription, kind wire.PushKind, isNodeFault bool) {
	r.hasEnded, r.kind, r.isNodeFault = true, kind, isNodeFault
}

// follow-4. It needs a real socket, whose kernel records when bytes last arrived.
func TestPushStreamIsNotSilentWhileItsSocketReceives(t *testing.T) {
	fake := startFakeCluster(t, 1)
	client, node := fake.newClient(t, Config{}), fake.nodes[0]
	cluster, err := client.getCluster(t.Context())
	require.NoError(t, err)
	connection, err := client.getConnection(node.address)
	require.NoError(t, err)
	// tickOverdueStream runs one tick for a stream whose last message is age old.
	tickOverdueStream := func(age time.Duration) endRecorder {
		var recorder endRecorder
		stream := &pushStream{nodeID: node.id, address: node.address, cancel: func() {}, builtAt: time.Now().Add(-age), receivedAt: time.Now().Add(-age),
			probe: new(rootdiffv1.PageRead), subscriptions: map[uint64]*pushSubscription{1: {receiver: &recorder, expiresAt: time.Now().Add(time.Hour)}}}
		hub := &pushHub{cluster: cluster, streams: map[uint32]*pushStream{node.id: stream}, failedAt: map[uint32]time.Duration{}, probedAt: map[uint32]time.Duration{}}
		hub.checkAt.Store(1)
		hub.handleTick(0)
		return recorder
	}
	const overdueAge, excessiveAge = 2 * maxHeartbeatDelay, time.Minute
	// A gRPC ping can wait in the socket during a tick, which then blames this process.
	waitUntil(t, "an overdue stream is kept, and the shards of one that is too old read pages", func() bool {
		_, err := rootdiffv1.NewReplicaClient(connection).GetTopology(t.Context(), new(rootdiffv1.GetTopologyRequest))
		return err == nil && tickOverdueStream(excessiveAge) == endRecorder{hasEnded: true, kind: wire.PushRefused} && !tickOverdueStream(overdueAge).hasEnded
	})
	waitUntil(t, "the stream is silent once no bytes arrive", func() bool {
		return tickOverdueStream(overdueAge) == endRecorder{hasEnded: true, kind: wire.PushUnavailable, isNodeFault: true}
	})
}
