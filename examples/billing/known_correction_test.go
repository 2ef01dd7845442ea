package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestCorrectedDeliveryIsChargedOrRejected(t *testing.T) {
	accounts, err := openLedger(t.Context(), databaseFactories["sqlite"](t))
	require.NoError(t, err)
	defer accounts.database.Close()
	original, corrected := delivery{"P1", "acme", 9000}, delivery{"P1", "acme", 90}
	undo := newBatch("a", "b", original)
	undo.Changes[0].Kind, undo.Changes[0].Value = client.ChangeDelete, nil
	for _, batch := range []*client.Batch{newBatch("", "a", original), undo, newBatch("b", "c", corrected)} {
		require.NoError(t, accounts.applyBatch(t.Context(), batch))
	}
	var chargedCents, rejectionCount int32
	row := accounts.database.QueryRowContext(t.Context(), `SELECT SUM(amount_cents), (SELECT COUNT(*) FROM rejections) FROM charges`)
	require.NoError(t, row.Scan(&chargedCents, &rejectionCount))
	var violation error
	if chargedCents != corrected.AmountCents && rejectionCount == 0 {
		violation = fmt.Errorf("expected a charge of %d cents or a rejection, actual %d cents", corrected.AmountCents, chargedCents)
	}
	knownbug.ExpectFailure(t, "usage-5", violation)
}
