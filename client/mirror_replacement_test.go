package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
	"github.com/fourwinds-freight/rootdiff/mirror"
)

func TestRunningMirrorDropsTheShardsOfAReplacedCluster(t *testing.T) {
	t.Parallel()
	original := clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: 2})
	replacement := clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: 1})
	// Every address leads to the running cluster. A replacement must answer at two endpoints.
	var target atomic.Value
	target.Store(original.Endpoints()[0])
	store, err := client.New(client.Config{Endpoints: []string{"127.0.0.1:1", "127.0.0.1:2"}, Dial: func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", target.Load().(string))
	}})
	require.NoError(t, err)
	defer store.Close()
	var copied mirror.Mirror
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- copied.Follow(ctx, store) }()
	assert.Eventually(t, func() bool { return len(copied.GetStates()) == 2 }, time.Minute, time.Millisecond)
	originalCursor := copied.GetStates()[0].Cursor

	target.Store(replacement.Endpoints()[0])
	original.Kill(0)
	assert.Eventually(t, func() bool {
		cursor := copied.GetStates()[0].Cursor
		return cursor != "" && cursor != originalCursor
	}, time.Minute, time.Millisecond)
	assert.Len(t, copied.GetStates(), 1)
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
}
