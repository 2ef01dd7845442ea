//go:build postgres && linux

package sink

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

func TestTablesThatCannotStayExactAreRefused(t *testing.T) {
	f := newFixture(t, oneNode)
	f.execute(`CREATE UNLOGGED TABLE unlogged (key text PRIMARY KEY, value text); CREATE TABLE deferred (key text PRIMARY KEY DEFERRABLE, value text);
		CREATE TABLE parent (key text PRIMARY KEY, value text) PARTITION BY RANGE (key); CREATE UNLOGGED TABLE child PARTITION OF parent DEFAULT`)
	for table, expected := range map[string]string{"unlogged": "is unlogged", "parent": "is unlogged", "pg_temp.parcels": "or temporary", "deferred": "deferrable"} {
		sink := f.startSink("--table", table)
		sink.waitForLog(t, "rootdiff: ")
		require.Contains(t, sink.readLog(), expected)
		assert.Equal(t, 2, sink.waitForExitCode(), table)
	}
}

func TestInvalidSelectionChangesNothing(t *testing.T) {
	f := newFixture(t, oneNode)
	f.execute(`CREATE TABLE parcels (key text PRIMARY KEY, value text); INSERT INTO parcels VALUES ('own', 'row')`)
	assert.Equal(t, 2, f.startSink("--table", "parcels", "--force", "--prefix", strings.Repeat("p", 5000)).waitForExitCode())
	assert.Equal(t, map[string]string{"own": "row"}, f.queryMap(`SELECT key, value FROM parcels`))
}

func TestRefusedSinkChangesNothing(t *testing.T) {
	t.Parallel()
	f := &fixture{database: startDatabase(t), cluster: clustertest.Start(t, localcluster.Config{NodeCount: 1, TLS: true})}
	files, tokenPath := f.cluster.GetAdministratorFiles(), filepath.Join(t.TempDir(), "token")
	token, err := exec.CommandContext(t.Context(), clustertest.GetBinary(t), "token", "create", "sink", "--rights", "read", "--prefix", "parcels/",
		"--endpoints", f.cluster.Endpoints()[0], "--cacert", files.Authority, "--cert", files.Certificate, "--key", files.Key).Output()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(tokenPath, token, 0o600))
	f.execute(`CREATE TABLE parcels (key text PRIMARY KEY, value text); INSERT INTO parcels VALUES ('own', 'row')`)
	startSink := func(prefix, group string) *sinkProcess {
		return f.startSink("--table", "parcels", "--force", "--cacert", files.Authority, "--token-file", tokenPath, "--prefix", prefix, "--group", group)
	}
	for _, refused := range []struct {
		prefix, group string
		exitCode      int
	}{{"docks/", "sink", 8}, {"parcels/", "other", 8}, {"parcels/", strings.Repeat("g", 5000), 2}} {
		assert.Equal(t, refused.exitCode, startSink(refused.prefix, refused.group).waitForExitCode())
		require.Equal(t, map[string]string{"own": "row"}, f.queryMap(`SELECT key, value FROM parcels`))
	}
	startSink("parcels/", "sink")
	f.waitUntilEqual("parcels", map[string]string{})
}

func TestDeletionsUseTheIndexOfAnyCollation(t *testing.T) {
	f := newFixture(t, oneNode)
	f.execute(`CREATE TABLE scans (name text, count bigint);
		CREATE FUNCTION count_scans() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO scans VALUES (TG_TABLE_NAME, pg_stat_get_xact_numscans(TG_RELID) * CASE TG_WHEN WHEN 'AFTER' THEN 1 ELSE -1 END);
			RETURN NULL;
		END $$`)
	records := generateRecords("a", 50)
	f.putRecords(records)
	keyTypes := map[string]string{"default_text": "text", "posix_varchar": `varchar COLLATE "POSIX"`, "c_text": `text COLLATE "C"`}
	for table, keyType := range keyTypes {
		f.execute(fmt.Sprintf(`CREATE TABLE %s (key %s PRIMARY KEY, value text);
			CREATE TRIGGER before_deletion BEFORE DELETE ON %[1]s EXECUTE FUNCTION count_scans();
			CREATE TRIGGER after_deletion AFTER DELETE ON %[1]s EXECUTE FUNCTION count_scans()`, table, keyType))
		f.startSink("--table", table)
		f.waitUntilEqual(table, records)
	}
	f.deleteKeys("a000007")
	delete(records, "a000007")
	for table := range keyTypes {
		f.waitUntilEqual(table, records)
	}
	sequentialScanCounts := f.queryMap(`SELECT name, sum(count)::text FROM scans GROUP BY name`)
	require.Equal(t, map[string]string{"default_text": "0", "posix_varchar": "0", "c_text": "0"}, sequentialScanCounts)
}

func TestTriggersAndViewsRejectOnlyTheirRecords(t *testing.T) {
	f := newFixture(t, oneNode)
	f.execute(`CREATE TABLE base (key text PRIMARY KEY, value text); CREATE VIEW parcels AS SELECT * FROM base WHERE value <> 'hidden' WITH CHECK OPTION;
		CREATE FUNCTION raise_error() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE EXCEPTION 'invalid value'; END $$;
		CREATE TRIGGER validation BEFORE INSERT OR UPDATE ON base FOR EACH ROW WHEN (new.value = 'invalid') EXECUTE FUNCTION raise_error();
		CREATE FUNCTION check_value() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			ASSERT new.value <> 'asserted'; SELECT new.value INTO STRICT new.value WHERE new.value <> 'unknown'; RETURN new; END $$;
		CREATE TRIGGER lookup BEFORE INSERT OR UPDATE ON base FOR EACH ROW EXECUTE FUNCTION check_value()`)
	storable, unstorable := generateRecords("a", 200), map[string]string{"a0001x": "invalid", "a0002x": "hidden", "a0003x": "asserted", "a0004x": "unknown"}
	f.putRecords(storable)
	f.putRecords(unstorable)
	f.startSink("--table", "parcels")
	f.waitUntilEqual("base", storable)
	f.waitUntilEqual("parcels_rootdiff_rejections", unstorable)
}

func TestBatchOfRejectedRecordsDoesNotBlockItsShard(t *testing.T) {
	f := newFixture(t, oneNode)
	f.execute(`CREATE TABLE parcels (key text PRIMARY KEY, value text CHECK (value = 'valid'))`)
	storable, unstorable := map[string]string{"{a}007000x": "valid", "{a}z": "valid"}, generateRecords("{a}", 15_000)
	f.putRecords(storable)
	f.putRecords(unstorable)
	f.startSink("--table", "parcels")
	f.waitUntilEqual("parcels", storable)
	f.waitUntilEqual("parcels_rootdiff_rejections", unstorable)
}

func TestStringSettingsOfTheRoleAreIgnored(t *testing.T) {
	f := newFixture(t, oneNode)
	f.execute(`ALTER ROLE postgres SET standard_conforming_strings = off`)
	records := generateRecords("a", 50)
	f.putRecords(records)
	f.startSink("--table", "parcels")
	f.waitUntilEqual("parcels", records)
}

func TestReplacedSinkCannotStartAShard(t *testing.T) {
	f := newFixture(t, localcluster.Config{NodeCount: 1, ShardCount: 16})
	// The delay keeps the first sink in its initial load while the second one takes the table over.
	f.execute(`CREATE TABLE copy (key text PRIMARY KEY, value text);
		CREATE FUNCTION delay_insert() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.02); RETURN NULL; END $$;
		CREATE TRIGGER delay AFTER INSERT ON copy FOR EACH ROW WHEN (new.key LIKE 'parcels/%') EXECUTE FUNCTION delay_insert()`)
	docks := generateRecords("docks/", 200)
	f.putRecords(docks)
	f.putRecords(generateRecords("parcels/", 400))
	replaced := f.startSink("--table", "copy", "--prefix", "parcels/", "--connections", "1")
	require.Eventually(t, func() bool { return len(f.queryMap(`SELECT key, value FROM copy`)) > 0 }, convergenceTimeout, 20*time.Millisecond)
	f.startSink("--table", "copy", "--prefix", "docks/", "--force")
	f.waitUntilEqual("copy", docks)
	f.putRecords(generateRecords("parcels/", 500))
	replaced.waitForLog(t, "another --prefix")
	f.waitUntilEqual("copy", docks)
}

func TestPhysicalCopyOfTheDatabaseHasItsOwnGroup(t *testing.T) {
	f := newFixture(t, oneNode)
	// After a clean shutdown, a start does not sync every file.
	require.NoError(t, f.server.Process.Signal(syscall.SIGINT))
	require.NoError(t, f.server.Wait())
	clone := &database{t: t, directory: f.directory + "-clone", credential: f.credential}
	clone.dsn = "user=postgres host=" + clone.directory
	require.NoError(t, exec.Command("cp", "-a", f.directory, clone.directory).Run())
	t.Cleanup(func() { clone.crashServer(); _ = os.RemoveAll(clone.directory) })
	f.startServer()
	clone.startServer()
	first, second := f.startSink("--table", "parcels"), f.startSink("--table", "parcels", "--dsn", clone.dsn)
	first.waitForLog(t, "joining")
	second.waitForLog(t, "joining")
	require.NotEqual(t, first.readLog(), second.readLog())
	records := generateRecords("a", 200)
	f.putRecords(records)
	f.waitUntilEqual("parcels", records)
	clone.waitUntilEqual("parcels", records)
}
