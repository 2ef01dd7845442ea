//go:build simulation

package simulation

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
)

// The membership expires during the outage, so the first batch of a recovered shard can arrive before the renewal.
func TestCaughtUpMemberContinuesAfterItsMembershipExpired(t *testing.T) {
	RunTest(t, Options{SeedCount: 4}, func(t *testing.T) {
		l := newSingleShardLoss(t, Config{NodeCount: 3, ShardCount: 6})
		l.putKey("a", "early")
		var value atomic.Value
		l.cluster.StartClientProcess(func(config client.Config) {
			store, err := client.New(config)
			require.NoError(t, err)
			options := client.FollowOptions{Group: "archive", StoreCursors: true, OnError: func(error) {}}
			t.Errorf("Follow ended: %v", store.Follow(context.Background(), options, func(_ context.Context, batch *client.Batch) error {
				for _, change := range batch.Changes {
					value.Store(string(change.Value))
				}
				return nil
			}))
		})
		time.Sleep(15 * time.Second)
		require.Equal(t, "early", value.Load())
		l.killLostNodes()
		time.Sleep(30 * time.Second)
		l.requireRecovery()
		time.Sleep(10 * time.Second)
		l.putKey("a", "late")
		time.Sleep(10 * time.Second)
		require.Equal(t, "late", value.Load())
	})
}
