package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestOnlyIncompleteMessagesCauseTheRefusalOfALargeMessage(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		budget := newTestBudget(8*mebibyte, nil)
		openUpload := func() streamUpload { return streamUpload{budget.OpenAccount(t.Context(), nil)} }
		large, other := openUpload(), openUpload()
		require.NoError(t, other.BeginReceive(maxUntrackedMessageBytes))
		require.Empty(t, budget.transferring)
		other.EndReceive(maxUntrackedMessageBytes)

		budget.OpenAccount(t.Context(), nil).Charge(8 * mebibyte)
		require.NoError(t, large.BeginReceive(16*mebibyte))
		require.EqualValues(t, 24*mebibyte, budget.Stats().UsedBytes)
		require.Equal(t, apierror.Overloaded, apierror.Convert(other.BeginReceive(mebibyte)).Code)
		require.NoError(t, other.BeginReceive(wire.FirstPageBytes))
		other.EndReceive(wire.FirstPageBytes)
		large.EndReceive(16 * mebibyte)
		require.NoError(t, other.BeginReceive(mebibyte))
		other.EndReceive(mebibyte)
		time.Sleep(time.Second)
		require.Zero(t, budget.incompleteBytes)
		require.Equal(t, BudgetStats{LimitBytes: 8 * mebibyte, UsedBytes: 8 * mebibyte, RefusalCount: 1}, budget.Stats())
	})
}
