//go:build simulation

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The survivor starts with its wall clock ahead, which is then corrected.
func TestRecoverDatesTheLossByTheCorrectedClock(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		l := newSingleShardLoss(t, Config{NodeCount: 3, ShardCount: 1})
		require.NoError(t, l.cluster.SetClockOffset(l.survivors[0], 10*time.Minute))
		require.NoError(t, l.cluster.Restart(l.survivors[0]))
		l.cluster.WaitUntilHealthy()
		require.NoError(t, l.cluster.SetClockOffset(l.survivors[0], 0))
		time.Sleep(5 * time.Second)
		l.killLostNodes()
		lostAt := time.Now()
		for _, group := range l.requireRecovery().Groups {
			require.WithinRange(t, time.UnixMilli(group.CurrentUnixMs), lostAt.Add(-5*time.Second), lostAt.Add(time.Millisecond))
		}
	})
}
