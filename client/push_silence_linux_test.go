package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// follow-4. It needs a real socket, whose kernel records when bytes last arrived.
func TestPushStreamIsNotSilentWhileItsSocketReceives(t *testing.T) {
	fake := startFakeCluster(t, 1)
	client, address := fake.newClient(t, Config{}), fake.nodes[0].address
	cluster, err := client.getCluster(t.Context())
	require.NoError(t, err)
	connection, err := client.getConnection(address)
	require.NoError(t, err)
	overdue := &pushStream{address: address, receivedAt: time.Now().Add(-time.Minute)}
	for sampleCount := 0; sampleCount < 10; {
		startedAt := time.Now()
		_, err := rootdiffv1.NewReplicaClient(connection).GetTopology(t.Context(), new(rootdiffv1.GetTopologyRequest))
		require.NoError(t, err)
		isSilent := cluster.pushes.isSilent(overdue, time.Now())
		if time.Since(startedAt) < maxHeartbeatDelay/2 { // A pause of the host invalidates the sample.
			require.False(t, isSilent)
			sampleCount++
		}
	}
	waitUntil(t, "the stream is silent once no bytes arrive", func() bool { return cluster.pushes.isSilent(overdue, time.Now()) })
}
