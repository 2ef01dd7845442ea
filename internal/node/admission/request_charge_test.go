package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequestChargesLimitOnlyLargeStreams(t *testing.T) {
	const limitBytes = 64 * chargeStepBytes
	budget := NewBudget(BudgetConfig{LimitBytes: limitBytes})
	small, large := budget.OpenAccount(t.Context(), nil).OpenRequestCharge(), budget.OpenAccount(t.Context(), nil).OpenRequestCharge()
	small.AddBytes(chargeStepBytes - 1)
	large.AddBytes(limitBytes / 4)
	require.EqualValues(t, limitBytes/4, budget.Stats().UsedBytes)
	require.False(t, large.MustRefuse())

	large.AddBytes(chargeStepBytes)
	require.True(t, large.MustRefuse())
	require.False(t, large.MustEndStream())
	large.AddBytes(limitBytes / 4)
	require.True(t, large.MustEndStream())
	require.False(t, small.MustRefuse() || small.MustEndStream())

	large.Close()
	large.AddBytes(-limitBytes / 4)
	require.Zero(t, budget.Stats().UsedBytes)
}
