package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
)

func TestDeliveryThatDiffersFromItsChargeIsRejected(t *testing.T) {
	runOnEachDatabase(t, func(t *testing.T, _ string, accounts *ledger) {
		original := delivery{"P1", "acme", 9000}
		undo := newBatch("a", "b", original)
		undo.Changes[0].Kind, undo.Changes[0].Value = client.ChangeDelete, nil
		for _, batch := range []*client.Batch{newBatch("", "a", original), undo, newBatch("b", "c", delivery{"P1", "acme", 90}),
			newBatch("c", "d", delivery{"P1", "zenith", 9000}), newBatch("d", "e", original)} {
			require.NoError(t, accounts.applyBatch(t.Context(), batch))
		}
		requireLedger(t, accounts, "e", "acme\t9000\n")
		var rejectionCount int
		var firstReason string
		require.NoError(t, accounts.database.QueryRow(`SELECT reason FROM rejections WHERE reason LIKE '%for 90 cents%'`).Scan(&firstReason))
		require.Equal(t, "the delivery is for 90 cents to acme, but the parcel was charged with 9000 cents to acme", firstReason)
		require.NoError(t, accounts.database.QueryRow(`SELECT COUNT(*) FROM rejections`).Scan(&rejectionCount))
		require.Equal(t, 2, rejectionCount)
	})
}
