package main

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestPausedSQLiteTransactionDoesNotBlockTheSuccessor(t *testing.T) {
	accounts, err := openLedger(t.Context(), databaseFactories["sqlite"](t))
	require.NoError(t, err)
	defer accounts.database.Close()
	paused, err := accounts.beginTransaction(t.Context())
	require.NoError(t, err)
	require.NoError(t, swapCursor(t.Context(), paused, newBatch("", "paused")))

	result := make(chan error, 1)
	go func() { result <- accounts.applyBatch(t.Context(), newBatch("", "successor")) }()
	time.Sleep(3 * time.Second)
	var violation error
	if len(result) == 0 {
		violation = errors.New("the successor's transaction has not ended after 3 s")
	}
	knownbug.ExpectFailure(t, "connectors-4", violation)
	require.NoError(t, paused.Rollback())
	require.NoError(t, <-result)
}

// chargingWriter applies a batch during each write, as a running instance does while a pager has not read the report.
type chargingWriter struct {
	t        *testing.T
	accounts *ledger
}

func (w chargingWriter) Write(data []byte) (int, error) {
	return len(data), w.accounts.applyBatch(w.t.Context(), newBatch("a", "b", delivery{"P3", "acme", 3}))
}

func TestUnreadBalancesDoNotBlockCharges(t *testing.T) {
	accounts, err := openLedger(t.Context(), databaseFactories["sqlite"](t))
	require.NoError(t, err)
	defer accounts.database.Close()
	require.NoError(t, accounts.applyBatch(t.Context(), newBatch("", "a", delivery{"P1", "acme", 100}, delivery{"P2", "bolt", 20})))
	require.NoError(t, accounts.printBalances(t.Context(), chargingWriter{t, accounts}))
	requireLedger(t, accounts, "b", "acme\t103\nbolt\t20\n")
}
