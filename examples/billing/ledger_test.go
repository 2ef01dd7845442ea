package main

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
)

// databaseFactories return the data source name of an empty database.
var databaseFactories = map[string]func(*testing.T) string{
	"sqlite": func(t *testing.T) string { return filepath.Join(t.TempDir(), "billing #1?.db") },
}

func runOnEachDatabase(t *testing.T, test func(t *testing.T, dataSourceName string, accounts *ledger)) {
	for name, createDatabase := range databaseFactories {
		t.Run(name, func(t *testing.T) {
			dataSourceName := createDatabase(t)
			accounts, err := openLedger(t.Context(), dataSourceName)
			require.NoError(t, err)
			t.Cleanup(func() { accounts.database.Close() })
			test(t, dataSourceName, accounts)
		})
	}
}

func newBatch(previousCursor, cursor client.Cursor, events ...delivery) *client.Batch {
	batch := &client.Batch{Shard: 3, PreviousCursor: previousCursor, Cursor: cursor}
	for _, event := range events {
		value, _ := json.Marshal(event)
		batch.Changes = append(batch.Changes, client.Change{Kind: client.ChangeAdd, Key: []byte(event.formatKey()), Value: value})
	}
	return batch
}

func requireLedger(t *testing.T, accounts *ledger, expectedCursor client.Cursor, expectedBalances string) {
	t.Helper()
	cursors, err := accounts.loadCursors(t.Context())
	require.NoError(t, err)
	require.Equal(t, expectedCursor, cursors[3])
	var balances strings.Builder
	require.NoError(t, accounts.printBalances(t.Context(), &balances))
	require.Equal(t, expectedBalances, balances.String())
}

func TestStaleCursorChargesNothing(t *testing.T) {
	runOnEachDatabase(t, func(t *testing.T, _ string, accounts *ledger) {
		require.NoError(t, accounts.applyBatch(t.Context(), newBatch("", "a", delivery{"P1", "acme", 100})))
		require.NoError(t, accounts.applyBatch(t.Context(), newBatch("a", "b", delivery{"P2", "acme", 20})))
		for _, staleCursor := range []client.Cursor{"", "a"} {
			require.ErrorIs(t, accounts.applyBatch(t.Context(), newBatch(staleCursor, "c", delivery{"P3", "acme", 3})), errCursorMoved)
		}
		requireLedger(t, accounts, "b", "acme\t120\n")
	})
}

func TestFailedStatementRollsBackCursorAndCharges(t *testing.T) {
	runOnEachDatabase(t, func(t *testing.T, _ string, accounts *ledger) {
		_, err := accounts.database.Exec(`DROP TABLE rejections`)
		require.NoError(t, err)
		require.Error(t, accounts.applyBatch(t.Context(), newBatch("", "a", delivery{"P1", "acme", 100}, delivery{"P2", "acme", -1})))
		requireLedger(t, accounts, "", "")
	})
}

func TestInvalidDeliveryDoesNotBlockTheShard(t *testing.T) {
	runOnEachDatabase(t, func(t *testing.T, _ string, accounts *ledger) {
		batch := newBatch("", "a", delivery{"P1", "a\x00", 1}, delivery{"P2", "acme", -5}, delivery{"P3", "acme", 7})
		batch.Changes = append(batch.Changes,
			client.Change{Kind: client.ChangeAdd, Key: []byte("deliveries/\xff\x00"), Value: []byte("\xff")},
			client.Change{Kind: client.ChangeAdd, Key: []byte("deliveries/{P4}"), Value: batch.Changes[2].Value},
			client.Change{Kind: client.ChangeDelete, Key: batch.Changes[2].Key})
		require.NoError(t, accounts.applyBatch(t.Context(), batch))
		requireLedger(t, accounts, "a", "acme\t7\n")
		var rejectionCount int
		require.NoError(t, accounts.database.QueryRow(`SELECT COUNT(*) FROM rejections`).Scan(&rejectionCount))
		require.Equal(t, 4, rejectionCount)
	})
}
