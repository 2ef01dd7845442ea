//go:build postgres && linux

package sink

import (
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

// A shard without a cursor has none after another sink's claim either.
func TestPendingReconciliationRestartsAfterAnotherClaim(t *testing.T) {
	f := newFixture(t, localcluster.Config{NodeCount: 1, ShardCount: 1})
	records := generateRecords("a", 200)
	f.putRecords(records)
	sink := f.startSink("--table", "parcels")
	f.waitUntilEqual("parcels", records)
	sink.stop(t)

	// The row security policy blocks the scan of the table, whose snapshot then precedes the edit and the claim.
	f.execute(`DELETE FROM parcels_rootdiff_cursors; CREATE ROLE sink LOGIN; GRANT ALL ON ALL TABLES IN SCHEMA public TO sink;
		ALTER TABLE parcels ENABLE ROW LEVEL SECURITY;
		CREATE POLICY block_scan ON parcels TO sink USING (current_query() NOT LIKE '%sha256%' OR pg_advisory_xact_lock_shared(1) IS NOT NULL)`)
	connection, err := pgx.Connect(t.Context(), f.dsn)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	_, err = connection.Exec(t.Context(), `SELECT pg_advisory_lock(1)`)
	require.NoError(t, err)
	f.startSink("--table", "parcels", "--dsn", f.dsn+" user=sink dbname=postgres")
	require.Eventually(t, func() bool {
		return len(f.queryMap(`SELECT pid::text, '' FROM pg_locks WHERE locktype = 'advisory' AND NOT granted`)) > 0
	}, convergenceTimeout, 20*time.Millisecond)

	f.execute(`UPDATE parcels SET value = 'edited'; UPDATE parcels_rootdiff_selection SET claim_number = claim_number + 1`)
	require.NoError(t, connection.Close(t.Context()))
	f.waitUntilEqual("parcels", records)
}

func TestSinkRepeatsALostClaim(t *testing.T) {
	f := newFixture(t, oneNode)
	records := generateRecords("a", 200)
	f.putRecords(records)
	f.startSink("--table", "parcels", "--force")
	f.waitUntilEqual("parcels", records)
	f.execute(`UPDATE parcels_rootdiff_selection SET prefixes = '{b}', claim_number = claim_number - 1; DELETE FROM parcels WHERE key > 'a000100'`)
	f.waitUntilEqual("parcels", records)
}

// The tables are missing while a dump is restored, which fails or mixes with new rows if they exist again.
func TestRunningSinkWaitsForMissingTables(t *testing.T) {
	f := newFixture(t, oneNode)
	records := generateRecords("a", 200)
	f.putRecords(records)
	sink := f.startSink("--table", "parcels")
	f.waitUntilEqual("parcels", records)
	f.execute(`ALTER SCHEMA public RENAME TO dump; CREATE SCHEMA public`)
	require.Eventually(t, func() bool { return strings.Count(sink.readLog(), "does not exist") >= 2 }, convergenceTimeout, 20*time.Millisecond)
	f.execute(`DROP SCHEMA public; ALTER SCHEMA dump RENAME TO public`)
	records["later"] = "value"
	f.putRecords(records)
	f.waitUntilEqual("parcels", records)
}

// Stopped server processes keep their connections open without an answer, as a lost host does.
func TestSinkReplacesUnresponsiveConnections(t *testing.T) {
	f := newFixture(t, oneNode)
	records := generateRecords("a", 200)
	f.putRecords(records)
	f.startSink("--table", "parcels", "--dsn", f.dsn+" application_name=sink")
	f.waitUntilEqual("parcels", records)
	var backends map[string]string
	require.Eventually(t, func() bool {
		backends = f.queryMap(`WITH backends AS (SELECT * FROM pg_stat_activity WHERE application_name = 'sink') SELECT pid::text, '' FROM backends
			WHERE (SELECT bool_and(state = 'idle' AND state_change < now() - interval '300 ms') FROM backends)`)
		return len(backends) > 0
	}, convergenceTimeout, 20*time.Millisecond)
	for backend := range backends {
		pid, _ := strconv.Atoi(backend)
		require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
		t.Cleanup(func() { _ = syscall.Kill(pid, syscall.SIGCONT) })
	}
	f.execute(`UPDATE parcels SET value = 'outdated'; DELETE FROM parcels_rootdiff_cursors`)
	f.waitUntilEqual("parcels", records)
}
