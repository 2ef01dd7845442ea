package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestLongKeyOfACursorIsChargedUntilItsDiffEnds(t *testing.T) {
	budget := admission.NewBudget(admission.BudgetConfig{LimitBytes: 1 << 20})
	account, charges := budget.OpenAccount(t.Context(), nil), keyCursorCharges{}
	deliverBatch := func(shard uint32, keyBytes int, isDone bool) int64 {
		require.NoError(t, charges.updateCharge(account, &client.Batch{Shard: shard, Done: isDone, Changes: []client.Change{{Key: make([]byte, keyBytes)}}}, 1))
		return budget.Stats().UsedBytes
	}
	require.Zero(t, deliverBatch(0, shortKeyBytes, false))
	shardBytes := deliverBatch(0, wire.MaxKeyBytes, false)
	require.Greater(t, shardBytes, int64(2*wire.MaxKeyBytes))
	require.Equal(t, shardBytes, deliverBatch(0, wire.MaxKeyBytes, false))
	require.Equal(t, 2*shardBytes, deliverBatch(1, wire.MaxKeyBytes, false))
	require.Equal(t, shardBytes, deliverBatch(0, wire.MaxKeyBytes, true))
}
