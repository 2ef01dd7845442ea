package client_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

// newClientFromBeforeUpgrade returns a client whose topology predates the switch from formatVersion. observeRequest sees each unary request.
func newClientFromBeforeUpgrade(t *testing.T, formatVersion uint32, observeRequest func(request any)) *client.Client {
	t.Parallel()
	var isUpgraded atomic.Bool
	intercept := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		observeRequest(request)
		err := invoke(ctx, method, request, response, connection, options...)
		if topology, isTopology := response.(*rootdiffv1.Topology); isTopology && err == nil && !isUpgraded.Load() {
			topology.Version, topology.FormatVersion = 1, formatVersion
		}
		return err
	}
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: 1})
	store, err := client.New(client.Config{Endpoints: cluster.Endpoints(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(intercept)}})
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	_, err = store.GetShardCount(t.Context())
	require.NoError(t, err)
	isUpgraded.Store(true)
	return store
}

func TestMemberFromBeforeAnUpgradeSettlesItsLeases(t *testing.T) {
	var hasFinalReceipt atomic.Bool
	store := newClientFromBeforeUpgrade(t, wire.FormatVersion2, func(request any) {
		if heartbeat, isHeartbeat := request.(*rootdiffv1.GroupHeartbeat); isHeartbeat && len(heartbeat.FinalReceipts) > 0 {
			hasFinalReceipt.Store(true)
		}
	})
	require.NoError(t, store.Follow(t.Context(), client.FollowOptions{Group: "dock", StoreCursors: true}, func(context.Context, *client.Batch) error { return client.StopFollow(nil) }))
	require.True(t, hasFinalReceipt.Load())
}

func TestClientFromBeforeAnUpgradeHashesLongFilters(t *testing.T) {
	store := newClientFromBeforeUpgrade(t, wire.FormatVersion2, func(any) {})
	var prefixes [][]byte
	for index := range wire.MaxCursorPrefixBytes/wire.MaxKeyBytes + 1 {
		prefixes = append(prefixes, bytes.Repeat([]byte{byte('a' + index)}, wire.MaxKeyBytes))
	}
	waitUntil(t, func() (isHashed bool) {
		err := store.Diff(t.Context(), client.DiffOptions{Prefixes: prefixes}, func(page client.Page) error {
			info, err := client.ParseCursor(page.Cursor)
			isHashed = info.ArePrefixesHashed
			return err
		})
		return err == nil && isHashed
	})
}

func TestClientFromBeforeAnUpgradeReportsAReplacement(t *testing.T) {
	store := newClientFromBeforeUpgrade(t, wire.FormatVersion1, func(any) {})
	_, err := store.Put(t.Context(), []byte("parcel"), nil, client.ReportReplacement())
	require.NoError(t, err)
}
