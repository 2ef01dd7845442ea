//go:build simulation

package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func TestStatusCountsTheKeysOfASurvivingFollower(t *testing.T) {
	RunTest(t, Options{SeedCount: 1}, func(t *testing.T) {
		l := newSingleShardLoss(t, Config{NodeCount: 3, ShardCount: 1})
		l.putKey("a", "1")
		time.Sleep(2 * time.Second)
		l.killLostNodes()
		time.Sleep(10 * time.Second)
		require.NoError(t, l.callNode(l.survivors[0], func(ctx context.Context, admin rootdiffv1.AdminClient) error {
			status, err := admin.Status(ctx, &rootdiffv1.StatusRequest{})
			require.NoError(t, err)
			require.EqualValues(t, 1, status.LeaderlessShardCount)
			require.NotZero(t, status.KeyCount)
			return nil
		}))
	})
}
