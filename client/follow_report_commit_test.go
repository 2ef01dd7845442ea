package client_test

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

func TestShortHeldRunSurvivesTheMetadataLeader(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: 1})
	connection, err := grpc.NewClient(cluster.Endpoints()[0], rpc.NewDialOptions()...)
	require.NoError(t, err)
	defer func() { _ = connection.Close() }()
	admin := rootdiffv1.NewAdminClient(connection)
	store, err := client.New(client.Config{Endpoints: cluster.Endpoints(), ConsumerName: "customs", Timeout: time.Minute})
	require.NoError(t, err)
	defer func() { _ = store.Close() }()
	stop := startFollow(t, store, client.FollowOptions{}, func(context.Context, *client.Batch) error { return nil })
	waitUntil(t, func() bool {
		_, err := admin.HoldConsumer(t.Context(), &rootdiffv1.HoldConsumerRequest{Name: "customs", LimitMs: uint64((72 * time.Hour).Milliseconds())})
		return err == nil
	})
	stop()

	// The prefix gives each run its own instance. A run of 2 s or more may have stopped waiting for the commit.
	var prefix string
	waitUntil(t, func() bool {
		prefix = rand.Text()[:8]
		startedAt := time.Now()
		err := store.Follow(t.Context(), client.FollowOptions{Prefixes: [][]byte{[]byte(prefix)}}, func(context.Context, *client.Batch) error { return client.StopFollow(nil) })
		return err == nil && time.Since(startedAt) < 2*time.Second
	})
	cluster.Kill(0)
	require.NoError(t, cluster.Restart(0))
	var list *rootdiffv1.ListConsumersResponse
	waitUntil(t, func() bool {
		list, err = admin.ListConsumers(t.Context(), &rootdiffv1.ListConsumersRequest{})
		return err == nil
	})
	require.True(t, slices.ContainsFunc(list.Consumers, func(consumer *rootdiffv1.ConsumerStatus) bool { return strings.Contains(consumer.Instance, prefix) }),
		"expected an instance with the prefix %s, actual %v", prefix, list.Consumers)
}
