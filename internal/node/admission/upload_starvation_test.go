package admission

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestIncompleteMessagesLeaveRoomForAdmittedReads(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const messageBytes = 1 << 20
		budget := NewBudget(BudgetConfig{LimitBytes: 256 << 20, FindConnection: func(_, _ net.Addr) net.Conn { return nil }})
		upload := streamUpload{budget.OpenAccount(t.Context(), nil)}
		for upload.BeginReceive(messageBytes) == nil {
			t.Cleanup(func() { upload.EndReceive(messageBytes) })
		}
		require.NoError(t, budget.OpenAccount(t.Context(), nil).Reserve(t.Context(), Bulk, 21<<20, 0))
	})
}
