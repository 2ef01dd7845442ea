package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

func TestNodeRefusesAnotherProtocolVersion(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: 1})
	connection, err := grpc.NewClient(cluster.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	requireRefusal := func(ctx context.Context, method, expected string) {
		refusal := apierror.Convert(connection.Invoke(ctx, method, &rootdiffv1.GetTopologyRequest{}, &rootdiffv1.Topology{}))
		require.ErrorIs(t, refusal, client.ErrInvalidArgument, method)
		require.ErrorContains(t, refusal, "expected protocol version 5, actual "+expected, method)
	}
	for _, method := range []string{"/rootdiff.v1.Replica/GetTopology", "/rootdiff.v1.Push/PushChanges", "/rootdiff.peer.v1.Placement/Sync"} {
		requireRefusal(t.Context(), method, "3 or earlier")
	}
	for _, version := range []string{"4", "6"} {
		requireRefusal(metadata.AppendToOutgoingContext(t.Context(), "rootdiff-protocol", version), rootdiffv1.Replica_GetTopology_FullMethodName, `"`+version+`"`)
	}
	_, err = rootdiffv1.NewStoreClient(connection).ListShards(t.Context(), &rootdiffv1.ListShardsRequest{})
	require.NoError(t, err, "a plain client names no version")
}

// A node of an earlier release and of another cluster takes over the address. It ignores the cluster ID of a call.
func TestEarlierReleaseEndsNoCall(t *testing.T) {
	tokenRefusal, err := status.New(codes.Unauthenticated, "the token is unknown").WithDetails(&errdetails.ErrorInfo{Domain: "rootdiff", Reason: "unauthenticated"})
	require.NoError(t, err)
	for name, refusal := range map[string]*status.Status{"token": tokenRefusal, "service": status.New(codes.Unimplemented, "unknown service")} {
		t.Run(name, func(t *testing.T) {
			r := startAddressReuse(t, 1)
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			var heartbeatCount atomic.Int64
			server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
				method, _ := grpc.MethodFromServerStream(stream)
				assert.Contains(t, method, "/rootdiff.routed.", "an earlier release may serve this method")
				if method == rootdiffv1.RoutedGroups_RenewMembership_FullMethodName {
					heartbeatCount.Add(1)
				}
				return refusal.Err()
			}))
			go func() { _ = server.Serve(listener) }()
			t.Cleanup(server.Stop)
			store := r.newClient(1)
			for _, options := range []client.FollowOptions{{ConsumerName: "search"}, {Group: "dock"}} {
				var hasBatch atomic.Bool
				startFollow(t, store, options, func(context.Context, *client.Batch) error { hasBatch.Store(true); return nil })
				waitUntil(t, hasBatch.Load)
			}
			r.target.Store(listener.Addr().String())
			r.original.Kill(0)
			waitUntil(t, func() bool { return heartbeatCount.Load() > 5 || t.Failed() })
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			err = store.ConfirmCursors(ctx, client.Confirmation{Group: "dock"})
			require.ErrorIs(t, err, client.ErrUnavailable)
			require.ErrorContains(t, err, "the node runs an earlier release")
		})
	}
}
