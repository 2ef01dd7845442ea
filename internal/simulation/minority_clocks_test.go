//go:build simulation

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The three voters that remain have one clock that is behind, one that is right and one that is ahead.
func TestTwoWrongClocksOfFiveExpireNothingAndKeepThePast(t *testing.T) {
	RunTest(t, Options{SeedCount: 1}, func(t *testing.T) {
		w := startExpiryWorkload(t, Config{NodeCount: 5, ReplicaCount: 5, ShardCount: 5})
		w.addRule(0)
		w.putRecords("kept", 40, time.Now().Add(40*time.Minute))
		time.Sleep(2 * time.Second)
		past := time.Now()
		expected, err := w.store.ListShardsAt(t.Context(), past)
		require.NoError(t, err)
		require.NoError(t, w.SetClockOffset(3, 50*time.Minute))
		require.NoError(t, w.SetClockOffset(4, -time.Minute))
		w.Kill(0)
		w.Kill(1)
		w.putRecords("later", 40, time.Now().Add(40*time.Minute))
		time.Sleep(10 * time.Second)
		require.Equal(t, 40, w.countRecords("kept"))

		require.NoError(t, w.Restart(0))
		require.NoError(t, w.Restart(1))
		w.WaitUntilHealthy()
		actual, err := w.store.ListShardsAt(t.Context(), past)
		require.NoError(t, err)
		for shard := range expected {
			require.Equal(t, expected[shard].Cursor, actual[shard].Cursor, "shard %d", shard)
		}
	})
}
