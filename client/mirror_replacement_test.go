package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/mirror"
)

func TestMirrorDropsTheShardsOfAReplacedCluster(t *testing.T) {
	r := startAddressReuse(t, 2)
	var copied mirror.Mirror
	followUntil := func(condition func() bool) {
		ctx, cancel := context.WithCancel(t.Context())
		store, result := r.newClient(1), make(chan error)
		go func() { result <- copied.Follow(ctx, store) }()
		assert.Eventually(t, condition, time.Minute, time.Millisecond)
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
	}
	followUntil(func() bool { return len(copied.GetStates()) == 2 && copied.GetStates()[0].Cursor != "" })
	originalCursor := copied.GetStates()[0].Cursor
	r.switchClusters()
	followUntil(func() bool {
		cursor := copied.GetStates()[0].Cursor
		return cursor != "" && cursor != originalCursor
	})
	require.Len(t, copied.GetStates(), 1)
}
