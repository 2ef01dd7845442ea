package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func TestWriteAfterIdleStreamClosedGoesToSameLeader(t *testing.T) {
	t.Parallel()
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
	fake.setWriteFault(func(node *fakeNode, _ *rootdiffv1.ShardWrite, apply func() *rootdiffv1.ShardWriteResult) *rootdiffv1.ShardWriteResult {
		nodeIDs = append(nodeIDs, node.id)
		return apply()
	})
	putValue(t, client, "key", "b")
	fake.runLocked(func() { require.Equal(t, []uint32{1}, nodeIDs) })
	require.False(t, leader.isDown())
	require.Equal(t, []string{"a", "b"}, fake.getAppliedValues())
}
