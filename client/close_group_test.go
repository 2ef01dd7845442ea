package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

func TestMemberLeavesAfterAHandlerCallThatOutlastsClose(t *testing.T) {
	t.Parallel()
	config := client.Config{Endpoints: clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: 1}).Endpoints(), Timeout: time.Minute}
	first, err := client.New(config)
	require.NoError(t, err)
	_, err = first.Put(t.Context(), []byte("first"), nil)
	require.NoError(t, err)
	options := client.FollowOptions{Group: "dock", StoreCursors: true, OnError: func(error) {}}
	err = first.Follow(t.Context(), options, func(context.Context, *client.Batch) error {
		assert.NoError(t, first.Close())
		return nil
	})
	require.ErrorIs(t, err, client.ErrUnavailable)

	second, err := client.New(config)
	require.NoError(t, err)
	defer second.Close()
	_, err = second.Put(t.Context(), []byte("second"), nil)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, second.Follow(ctx, options, func(context.Context, *client.Batch) error { return client.StopFollow(nil) }))
}
