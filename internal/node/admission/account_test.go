package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestSmallRequestsHaveAnEighthOfAnOverchargedBudget(t *testing.T) {
	const limitBytes = 64 * wire.FirstPageBytes
	budget := NewBudget(BudgetConfig{LimitBytes: limitBytes})
	budget.OpenAccount(t.Context(), nil).Charge(2 * limitBytes)
	account := budget.OpenAccount(t.Context(), nil)
	reserve := func() error { return account.ReserveRequest(t.Context(), Interactive, wire.FirstPageBytes, 0) }
	for range 8 {
		require.NoError(t, reserve())
	}
	require.ErrorIs(t, reserve(), apierror.Overloaded)
	account.Release(wire.FirstPageBytes)
	require.NoError(t, reserve())
	account.Close()
	require.Zero(t, budget.guaranteedBytes)
}
