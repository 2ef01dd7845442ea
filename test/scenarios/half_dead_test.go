//go:build cluster

package scenarios

import (
	"context"
	"encoding/hex"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

func TestWithdrawalEndsExchangesButNoWatch(t *testing.T) {
	const stuttering = 0
	c := startParallel(t, localcluster.Config{ShardCount: 3})
	replica := rootdiffv1.NewReplicaClient(c.GetConnection(stuttering))
	topology, err := replica.GetTopology(c.newContext(), &rootdiffv1.GetTopologyRequest{})
	require.NoError(t, err)
	ctx := metadata.AppendToOutgoingContext(c.newContext(), wire.ClusterIDHeader, hex.EncodeToString(topology.ClusterId))
	watch, err := replica.WatchFrames(ctx, &rootdiffv1.WatchFramesRequest{})
	require.NoError(t, err)
	exchange, err := replica.Exchange(ctx)
	require.NoError(t, err)

	stutterContext, stopStutter := context.WithCancel(ctx)
	stutterResult := make(chan error, 1)
	go func() {
		var err error
		for err == nil && wait.Sleep(stutterContext, 100*time.Millisecond) {
			err = c.Pause(stuttering)
			time.Sleep(600 * time.Millisecond)
			err = errors.Join(err, c.Resume(stuttering))
		}
		stutterResult <- err
	}()
	_, err = exchange.Recv()
	stopStutter()
	require.NoError(t, <-stutterResult)
	require.ErrorContains(t, err, "is unhealthy")

	// The first doorbells are those of the empty shards. Any others follow the withdrawal.
	c.WriteEveryShard()
	for doorbellCount := 0; doorbellCount <= int(topology.ShardCount); {
		frame, err := watch.Recv()
		require.NoError(t, err)
		doorbellCount += len(frame.Doorbells) / wire.DoorbellBytes
	}
}
