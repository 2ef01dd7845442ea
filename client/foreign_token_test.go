package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

// newTokenClient returns a client with a token of cluster, whose connections go to the results of resolveAddress.
func newTokenClient(t *testing.T, cluster *localcluster.Cluster, endpoints []string, resolveAddress func(string) string) *client.Client {
	connection, err := grpc.NewClient(cluster.Endpoints()[0], rpc.NewDialOptions()...)
	require.NoError(t, err)
	defer func() { _ = connection.Close() }()
	token, err := rootdiffv1.NewAdminClient(connection).CreateToken(t.Context(), &rootdiffv1.CreateTokenRequest{Name: "dock", Rights: []string{"read", "write"}})
	require.NoError(t, err)
	time.Sleep(time.Duration(token.RemainingWaitMs) * time.Millisecond)
	store, err := client.New(client.Config{Endpoints: endpoints, Token: token.Secret, Timeout: time.Minute,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", resolveAddress(address))
		}})
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func TestClientAvoidsAnotherClusterThatRefusesItsToken(t *testing.T) {
	t.Parallel()
	original := clustertest.Start(t, localcluster.Config{NodeCount: 3, ShardCount: 6})
	foreign := clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: 1})
	reusedAddress := original.Endpoints()[2]
	store := newTokenClient(t, original, original.Endpoints(), func(address string) string {
		if address == reusedAddress {
			return foreign.Endpoints()[0]
		}
		return address
	})
	original.Kill(2)
	const keyCount = 20
	var changeCount atomic.Int64
	startFollow(t, store, client.FollowOptions{}, func(_ context.Context, batch *client.Batch) error {
		changeCount.Add(int64(len(batch.Changes)))
		return nil
	})
	for index := range keyCount {
		key := fmt.Append(nil, index)
		_, err := store.Put(t.Context(), key, nil)
		require.NoError(t, err)
		_, err = store.Get(t.Context(), key)
		require.NoError(t, err)
	}
	waitUntil(t, func() bool { return changeCount.Load() == keyCount || t.Failed() })
}

func TestGetTopologyOutlivesAnotherClusterThatRefusesItsToken(t *testing.T) {
	r := startAddressReuse(t, 1)
	store := newTokenClient(t, r.original, []string{"127.0.0.1:1"}, func(string) string { return r.target.Load().(string) })
	_, err := store.GetTopology(t.Context())
	require.NoError(t, err)
	r.switchClusters()
	waitUntil(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = store.GetTopology(ctx)
		return !errors.Is(err, client.ErrUnavailable) || strings.Contains(err.Error(), "belongs to another cluster")
	})
	require.ErrorIs(t, err, client.ErrUnavailable)
}

func TestMemberOutlivesAnotherClusterThatRefusesItsToken(t *testing.T) {
	r := startAddressReuse(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	store := newTokenClient(t, r.original, []string{"127.0.0.1:1"}, func(string) string { return r.target.Load().(string) })
	switchClusters := sync.OnceFunc(func() {
		r.switchClusters()
		time.AfterFunc(2*wire.GroupLeaseDuration, cancel)
	})
	require.ErrorIs(t, store.Follow(ctx, client.FollowOptions{Group: "dock", OnError: func(error) {}}, func(context.Context, *client.Batch) error {
		switchClusters()
		return nil
	}), context.Canceled)
}
