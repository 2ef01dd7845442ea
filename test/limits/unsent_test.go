package limits_test

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// requestValues asks for count copies of the value of key on a new stream of the Go client's protocol.
func (f *fixture) requestValues(connection *grpc.ClientConn, key string, count int) rootdiffv1.Replica_ExchangeClient {
	topology, err := f.client.GetTopology(f.ctx)
	require.NoError(f.t, err)
	stream, err := rootdiffv1.NewReplicaClient(connection).Exchange(metadata.AppendToOutgoingContext(f.ctx, wire.ClusterIDHeader, hex.EncodeToString(topology.ClusterId)))
	require.NoError(f.t, err)
	requests := &rootdiffv1.Requests{}
	for id := range uint64(count) {
		requests.Reads = append(requests.Reads, &rootdiffv1.KeyRead{Id: id, Key: []byte(key)})
	}
	require.NoError(f.t, stream.Send(requests))
	return stream
}

func TestSlowGoClientsShareAQuarterOfTheBudgetForValues(t *testing.T) {
	const streamCount, readCount = 4, 64
	f := newFixture(t, 1)
	key := f.putLargeValues(1)[0]
	var streams []rootdiffv1.Replica_ExchangeClient
	for range streamCount {
		pool := rpc.NewPool()
		defer pool.Close()
		framed, err := pool.Get(f.node.GRPCAddress)
		require.NoError(t, err)
		streams = append(streams, f.requestValues(f.dialGRPC(), key, readCount), f.requestValues(framed, key, readCount))
	}
	f.waitForMetric(stalledMetric, func(stalledBytes int) bool { return stalledBytes >= len(streams)*wire.MaxValueBytes })
	for _, stream := range streams {
		answeredIDs := map[uint64]bool{}
		for len(answeredIDs) < readCount {
			responses, err := stream.Recv()
			require.NoError(t, err)
			for _, result := range responses.Reads {
				require.True(t, bytes.Equal(makeLargeValue(key), result.Value))
				answeredIDs[result.Id] = true
			}
		}
	}
	require.Zero(t, f.readNumber("/metrics", disconnectMetric))
}

func TestUnreadResponsesNeverExceedTheBudget(t *testing.T) {
	f := newFixture(t, 1)
	key, peakBytes := f.putLargeValues(1)[0], 0
	for range 2 * budgetBytes / wire.MaxValueBytes {
		f.requestValues(f.dialGRPC(), key, 1)
		peakBytes = max(peakBytes, f.readNumber("/metrics", budgetMetric))
	}
	f.waitForMetric(disconnectMetric, func(evictionCount int) bool {
		peakBytes = max(peakBytes, f.readNumber("/metrics", budgetMetric))
		return evictionCount >= budgetBytes/wire.MaxValueBytes
	})
	require.LessOrEqual(t, peakBytes, budgetBytes)
	record, err := f.client.Get(f.ctx, []byte(key))
	require.NoError(t, err)
	require.True(t, bytes.Equal(makeLargeValue(key), record.Value))
}
