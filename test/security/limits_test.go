package security

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestStreamsAndHeadersOfAConnectionAreLimited(t *testing.T) {
	t.Parallel()
	const maxStreamCount = 1024
	var plaintext credential
	n := newNode(t)
	n.start(t, plaintext)
	health, request := grpc_health_v1.NewHealthClient(n.dial(t, plaintext)), &grpc_health_v1.HealthCheckRequest{}
	_, err := health.Check(newContext(t), request)
	require.NoError(t, err)
	_, err = health.Check(metadata.AppendToOutgoingContext(newContext(t), "padding", strings.Repeat("a", 16<<10)), request)
	assert.ErrorContains(t, err, "16384")

	streamContext, cancelStreams := context.WithCancel(newContext(t))
	defer cancelStreams()
	for range maxStreamCount {
		_, err := health.Watch(streamContext, request)
		require.NoError(t, err)
	}
	waitingContext, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = health.Check(waitingContext, request)
	assert.Equal(t, codes.DeadlineExceeded, status.Code(err))
	_, err = grpc_health_v1.NewHealthClient(n.dial(t, plaintext)).Check(newContext(t), request)
	assert.NoError(t, err)
	cancelStreams()
	_, err = health.Check(newContext(t), request)
	assert.NoError(t, err)
}

func TestUnansweredWritesAreLimited(t *testing.T) {
	t.Parallel()
	const maxPendingWriteBytes = 256 << 20
	c := startCluster(t)
	store := v1.NewStoreClient(c.nodes[0].dial(t, c.admin))
	request := &v1.PutRequest{Key: []byte("a"), Value: make([]byte, wire.MaxValueBytes)}
	for _, n := range c.nodes[1:] {
		require.NoError(t, n.process.Pause())
	}
	ctx, cancel := context.WithCancel(newContext(t))
	defer cancel()
	// The keys bring the last write above the limit.
	results := make(chan error, maxPendingWriteBytes/wire.MaxValueBytes)
	for range cap(results) {
		go func() {
			_, err := store.Put(ctx, request)
			results <- err
		}()
	}
	err := <-results
	assert.Equal(t, apierror.Overloaded, getCode(err))
	assert.ErrorContains(t, err, "limit is 268435456")
	cancel()
	for _, n := range c.nodes[1:] {
		require.NoError(t, n.process.Resume())
	}
	waitUntil(t, func(collect *assert.CollectT) {
		_, err := store.Put(newContext(t), request)
		assert.NoError(collect, err)
	})
}
