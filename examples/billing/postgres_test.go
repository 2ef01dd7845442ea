//go:build postgres

package main

import (
	"context"
	"crypto/rand"
	"database/sql"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func init() { databaseFactories["postgres"] = createPostgresDatabase }

// createPostgresDatabase creates a temporary database on the server at BILLING_TEST_POSTGRES_URL.
func createPostgresDatabase(t *testing.T) string {
	serverURL, err := url.Parse(os.Getenv("BILLING_TEST_POSTGRES_URL"))
	require.NoError(t, err)
	require.NotEmpty(t, serverURL.Scheme, "BILLING_TEST_POSTGRES_URL must be a postgres:// URL")
	server, err := sql.Open("pgx", serverURL.String())
	require.NoError(t, err)
	name := "billing_" + strings.ToLower(rand.Text())
	_, err = server.Exec("CREATE DATABASE " + name)
	require.NoError(t, err)
	t.Cleanup(func() {
		defer server.Close()
		_, err := server.Exec("DROP DATABASE " + name + " WITH (FORCE)")
		require.NoError(t, err)
	})
	serverURL.Path = "/" + name
	return serverURL.String()
}

func TestPausedTransactionDoesNotBlockTheSuccessor(t *testing.T) {
	accounts, err := openLedger(t.Context(), createPostgresDatabase(t))
	require.NoError(t, err)
	defer accounts.database.Close()
	paused, err := accounts.beginTransaction(t.Context())
	require.NoError(t, err)
	defer func() { _ = paused.Rollback() }()
	require.NoError(t, swapCursor(t.Context(), paused, newBatch("", "paused")))

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	require.NoError(t, accounts.applyBatch(ctx, newBatch("", "successor", delivery{ParcelID: "FW1", Customer: "acme", AmountCents: 1250})))
	require.Error(t, paused.Commit())
	requireLedger(t, accounts, "successor", "acme\t1250\n")
}
