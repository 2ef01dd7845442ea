package quota

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestOnlyBulkWritesBesideALightTokenNeedTurns(t *testing.T) {
	limiter, now := NewLimiter(), time.Unix(1e9, 0)
	limiter.SetLimits(map[string]Amounts{"limited": {Writes: 1e6}}, 1)
	share := NewFairShare(limiter, 2)
	needsTurn := func(tokenName string) bool { return share.RecordWrite(now, tokenName, true, false) }
	require.False(t, needsTurn("backfill"))
	require.False(t, share.RecordWrite(now, "backfill", false, false))
	require.False(t, needsTurn("backfill"), "its own small writes are not those of a light token")
	require.False(t, needsTurn("import"), "nor is another bulk token")
	require.False(t, share.RecordWrite(now, "billing", false, true))
	require.False(t, needsTurn("backfill"), "nor are write-backs")

	require.False(t, share.RecordWrite(now, "scanners", false, false))
	require.True(t, needsTurn("backfill"))
	require.False(t, needsTurn("limited"))
	require.False(t, share.RecordWrite(now, "backfill", false, false))
	now = now.Add(activityLifetime)
	require.False(t, needsTurn("backfill"))

	share.SetLightTokens(now, []string{"backfill"})
	require.False(t, needsTurn("backfill"), "the only token has just fallen behind")
	share.SetLightTokens(now, []string{"backfill", "scanners"})
	require.True(t, needsTurn("backfill"))
	now = now.Add(activityLifetime)
	require.False(t, needsTurn("backfill"), "a report expires")
}

func TestTurnsPauseAndEndWithoutTheirWrite(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		share := NewFairShare(NewLimiter(), 1)
		takeTurn := func(expectedWait time.Duration) func() {
			start := time.Now()
			endTurn, err := share.WaitForTurn(t.Context(), "backfill", 10*minTurnBytes)
			require.NoError(t, err)
			require.Equal(t, expectedWait, time.Since(start))
			return endTurn
		}
		endTurn := takeTurn(0)
		time.Sleep(10 * time.Millisecond)
		endTurn()
		endStuckTurn := takeTurn(pauseFactor * 10 * time.Millisecond)

		ctx, cancel := context.WithTimeout(t.Context(), MaxTurnWait)
		defer cancel()
		_, err := share.WaitForTurn(ctx, "backfill", 1)
		require.ErrorIs(t, err, apierror.Overloaded)
		takeTurn(10*maxTurnDuration - MaxTurnWait)
		endStuckTurn()
		takeTurn(10 * maxTurnDuration)()
	})
}
