package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// tgateway-2
func TestOverdraftLeavesRoomForLivePagesAndSmallRequests(t *testing.T) {
	const byteCount = 32 * mebibyte
	for name, reserveBytes := range map[string]func(account *Account) bool{
		"without a wait": func(account *Account) bool { return account.TryReserve(Bulk, byteCount) },
		"grown page":     func(account *Account) bool { return account.GrowPage(byteCount) },
		"after a wait": func(account *Account) bool {
			holder := account.budget.OpenAccount(account.ctx, nil)
			holder.Charge(byteCount)
			isWaiting := !account.RequestPage(false, byteCount, nil)
			holder.Close()
			return isWaiting && account.RequestPage(false, byteCount, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			budget := newTestBudget(96*mebibyte, nil)
			large, small := budget.OpenAccount(t.Context(), nil), budget.OpenAccount(t.Context(), nil)
			require.NoError(t, budget.OpenAccount(t.Context(), nil).ReserveFollowerState(70*mebibyte))
			require.True(t, reserveBytes(large))
			large.Charge(mebibyte)
			large.Release(mebibyte)

			require.True(t, small.RequestPage(true, wire.FirstPageBytes, nil))
			require.True(t, small.TryReserve(Interactive, wire.FirstPageBytes))
			require.False(t, small.TryReserve(Bulk, mebibyte))
			require.False(t, small.RequestPage(true, byteCount, nil), "a second overdraft waits")
			small.Close()
			large.Release(byteCount)
			require.Zero(t, budget.overdraftBytes)
		})
	}
}
