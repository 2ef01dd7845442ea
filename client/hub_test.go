package client

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestShardStaysStaleOnARelayThatDoesNotListItYet(t *testing.T) {
	t.Parallel()
	fake := startFakeCluster(t, 1)
	fake.runLocked(func() {
		fake.unlistedFrameCount = 3
		for _, node := range fake.nodes {
			node.isStale = true
		}
	})
	client := fake.newClient(t, Config{})
	var heartbeatCount, freshCount atomic.Int32
	options := WatchOptions{OnHeartbeat: func(staleShards []uint32) {
		if heartbeatCount.Add(1); len(staleShards) == 0 {
			freshCount.Add(1)
		}
	}}
	runInBackground(t, func(ctx context.Context) error {
		return client.Watch(ctx, options, func(context.Context, []Doorbell) error { return nil })
	})
	waitUntil(t, "the client has read three streams", func() (isDone bool) {
		fake.runLocked(func() { isDone = fake.listingStreamCount >= 3 })
		return isDone
	})
	assert.Positive(t, heartbeatCount.Load())
	assert.Zero(t, freshCount.Load())
}
