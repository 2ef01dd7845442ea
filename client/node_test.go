package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriteAfterIdleStreamClosedGoesToSameLeader(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		client := fake.newClient(t, Config{})
		putValue(t, client, "key", "a")
		leader := client.cluster.Load().getNode(1)
		stream := leader.appendExchanges(nil)[0]
		leader.closeIfIdle(stream)
		require.Len(t, leader.appendExchanges(nil), 1, "a stream in recent use stays open")

		for range idlePrimaryStreamTicks {
			stream.handleTick(false)
		}
		leader.closeIfIdle(stream)
		require.Empty(t, leader.appendExchanges(nil))
		var nodeIDs []uint32
		fake.setWriteFault(func(node *fakeNode, _ *shardWrite, apply func() *writeAnswer) *writeAnswer {
			nodeIDs = append(nodeIDs, node.id)
			return apply()
		})
		putValue(t, client, "key", "b")
		fake.runLocked(func() { require.Equal(t, []uint32{1}, nodeIDs) })
		require.False(t, leader.isDown())
		require.Equal(t, []string{"a", "b"}, fake.getAppliedValues())
	})
}
