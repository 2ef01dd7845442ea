package client

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

func TestAsynchronousWritesOfAnIdleClientMoveToTheNewCluster(t *testing.T) {
	t.Parallel()
	fake := startFakeCluster(t, 8)
	client := newEndpointClient(t, fake.getAddresses()...)
	_, err := client.GetShardCount(t.Context())
	require.NoError(t, err)
	// The new cluster has one shard, so the issue order spans the queues of the old one.
	fake.runLocked(func() {
		fake.shards = fake.shards[:1]
		fake.resetState()
	})
	var expected []string
	for index := range 100 {
		expected = append(expected, strconv.Itoa(index))
		require.NoError(t, client.PutAsync(t.Context(), []byte(expected[index]), []byte(expected[index]), nil, IfAbsent()))
	}
	require.NoError(t, client.Flush(t.Context()))
	require.Equal(t, expected, fake.getAppliedValues())
	require.Zero(t, client.bufferedBytes.Load())
}

func TestMovedWriteKeepsItsDeadlineAndCallback(t *testing.T) {
	t.Parallel()
	fake := startFakeCluster(t, 1)
	client := fake.newClient(t, Config{Timeout: 2 * time.Second})
	waitUntil(t, "the client has a cluster", func() bool { _, err := client.GetShardCount(t.Context()); return err == nil })
	fake.runLocked(fake.resetState)
	fake.setWriteFault(refuseWrites(apierror.Overloaded))
	errs := make(chan error, 2)
	require.NoError(t, client.PutAsync(t.Context(), testKey, nil, func(_ WriteResult, err error) { errs <- err }))
	require.NoError(t, client.Flush(t.Context()))
	require.Len(t, errs, 1)
	require.ErrorContains(t, <-errs, "deadline exceeded")
}

func TestPinnedWritesStayOutOfTheNewCluster(t *testing.T) {
	t.Parallel()
	fake := startFakeCluster(t, 1)
	client, ctx := newEndpointClient(t, fake.getAddresses()...), rpc.WithClusterPin(t.Context())
	_, err := client.GetShardCount(ctx)
	require.NoError(t, err)
	fake.runLocked(fake.resetState)
	require.NoError(t, client.PutAsync(ctx, testKey, nil, nil))
	require.ErrorContains(t, client.Flush(ctx), "cluster ID changed")
	require.ErrorContains(t, client.PutAsync(ctx, testKey, nil, nil), "cluster ID changed")
	require.Empty(t, fake.getAppliedValues())
}

func TestSkippableFlushErrorHidesNoLostWrite(t *testing.T) {
	t.Parallel()
	for _, code := range []Code{apierror.WriteLoop, apierror.InvalidArgument} {
		fake := startFakeCluster(t, 1)
		client := newEndpointClient(t, fake.getAddresses()...)
		for _, expected := range []Code{code, apierror.DiskFull} {
			fake.setWriteFault(refuseWrites(expected))
			require.NoError(t, client.PutAsync(t.Context(), testKey, nil, nil))
			require.ErrorIs(t, client.Flush(t.Context()), expected)
		}
		require.NotErrorIs(t, client.Flush(t.Context()), code)
	}
}
