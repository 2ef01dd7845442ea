//go:build postgres && linux

package sink

import (
	"encoding/hex"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

var oneNode = localcluster.Config{NodeCount: 1}

func TestRecordsAreDataAndUnstorableOnesAreReported(t *testing.T) {
	f := newFixture(t, oneNode)
	incompressible := make([]byte, 2000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
	longKey := hex.EncodeToString(incompressible)
	storable := map[string]string{"'); DROP TABLE parcels; --": `\x00 $1 "`, "empty": "", "Ålesund\t\n": "\\N\r\n", "large": strings.Repeat("é", 1<<19), "later": "text"}
	unstorable := map[string]string{"binary": "\xff", "zero": "a\x00b", "key\xff": "text", longKey: "text"}
	f.putRecords(storable)
	f.putRecords(unstorable)
	f.execute(`CREATE TABLE "Bytes" (key bytea PRIMARY KEY CHECK (length(key) < 100), value bytea, changed_at timestamptz DEFAULT now())`)
	sink := f.startSink("--table", "parcels")
	f.startSink("--table", `public."Bytes"`)
	f.waitUntilEqual("parcels", storable)
	f.waitUntilEqual("parcels_rootdiff_rejections", unstorable)
	sink.waitForLog(t, "parcels_rootdiff_rejections")
	all := maps.Clone(storable)
	maps.Copy(all, unstorable)
	delete(all, longKey)
	f.waitUntilEqual(`"Bytes"`, all)

	f.putRecords(map[string]string{"later": "\xfe", "binary": "text", "zero": "\x00"})
	f.deleteKeys("key\xff", longKey)
	delete(storable, "later")
	storable["binary"] = "text"
	f.waitUntilEqual("parcels", storable)
	f.waitUntilEqual("parcels_rootdiff_rejections", map[string]string{"later": "\xfe", "zero": "\x00"})
}

func TestTypesAndConstraintsRejectOnlyTheirRecords(t *testing.T) {
	f := newFixture(t, oneNode)
	f.execute(`CREATE TABLE parcels (key varchar(8) PRIMARY KEY, value jsonb CHECK (value->>'index' <> '-1'))`)
	storable := generateRecords("a", 3000)
	unstorable := map[string]string{"a0001x": "{", "a0002x": `{"index": -1}`, "a0003x": `"\u0000"`, "a000004      ": "1", "a0005x": strings.Repeat("[", 100_000)}
	f.putRecords(storable)
	f.putRecords(unstorable)
	f.startSink("--table", "parcels")
	f.waitUntilEqual("parcels", storable)
	f.waitUntilEqual("parcels_rootdiff_rejections", unstorable)
}

func TestUnsuitableTablesAreRefusedUnchanged(t *testing.T) {
	f := newFixture(t, oneNode)
	f.execute(`CREATE TABLE no_index (key text, value text); CREATE TABLE no_value (key text PRIMARY KEY);
		CREATE TABLE numbers (key text PRIMARY KEY, value numeric(3, 1)); CREATE TABLE required (key text PRIMARY KEY, value text, owner text NOT NULL);
		CREATE TABLE filled (key text PRIMARY KEY, value text); INSERT INTO filled VALUES ('own', 'row')`)
	for table, expected := range map[string]string{
		"no_index": "no primary key", "no_value": "needs the columns", "numbers": "has the type numeric", "required": "column owner",
		"filled": "--force", "a; DROP TABLE filled": "expected an SQL name", "a.b.c.d": "expected an SQL name", strings.Repeat("a", 44): "at most 43",
	} {
		sink := f.startSink("--table", table)
		assert.Contains(t, []int{2, 4}, sink.waitForExitCode(), table)
		assert.Contains(t, sink.readLog(), expected)
	}
	f.waitUntilEqual("filled", map[string]string{"own": "row"})
	assert.Equal(t, map[string]string{}, f.queryMap(`SELECT tablename, '' FROM pg_tables WHERE tablename LIKE '%rootdiff%'`))
}

func TestReconciliationWritesOnlyTheDifferences(t *testing.T) {
	f := newFixture(t, oneNode)
	records := generateRecords("parcels/", 20_000)
	f.putRecords(records)
	f.putRecords(map[string]string{"rejected": "\xff"})
	sink := f.startSink("--table", "parcels")
	f.waitUntilEqual("parcels", records)
	f.waitUntilEqual("parcels_rootdiff_rejections", map[string]string{"rejected": "\xff"})
	sink.stop(t)
	const versionQuery = `SELECT key, xmin::text FROM parcels`
	versions := f.queryMap(versionQuery)

	// A cluster with another ID and shard count refuses every cursor, as after a restore.
	f.replaceCluster(localcluster.Config{NodeCount: 1, ShardCount: 3})
	delete(records, "parcels/000007")
	records["parcels/010000"], records["parcels/new"] = "changed", "added"
	f.putRecords(records)
	f.startSink("--table", "parcels")
	f.waitUntilEqual("parcels", records)
	f.waitUntilEqual("parcels_rootdiff_rejections", map[string]string{})
	written := f.queryMap(versionQuery)
	maps.DeleteFunc(written, func(key, version string) bool { return versions[key] == version })
	assert.Equal(t, []string{"parcels/010000", "parcels/new"}, slices.Sorted(maps.Keys(written)))
}

func TestChangedTableOrPrefixIsLoadedAgain(t *testing.T) {
	f := newFixture(t, oneNode)
	parcels, docks := generateRecords("parcels/", 500), generateRecords("docks/", 50)
	f.putRecords(parcels)
	f.putRecords(docks)
	for _, change := range []string{"", "TRUNCATE copy", "DROP TABLE copy"} {
		f.execute(change)
		sink := f.startSink("--table", "copy", "--prefix", "parcels/")
		f.waitUntilEqual("copy", parcels)
		sink.stop(t)
	}
	require.Equal(t, 4, f.startSink("--table", "copy", "--prefix", "docks/").waitForExitCode())
	f.waitUntilEqual("copy", parcels)
	sink := f.startSink("--table", "copy", "--prefix", "docks/", "--force")
	f.waitUntilEqual("copy", docks)
	sink.stop(t)
	f.execute(`UPDATE copy SET value = 'edited' WHERE key < 'docks/000010'; INSERT INTO copy VALUES ('docks/extra', '')`)
	f.startSink("--table", "copy", "--prefix", "docks/", "--force")
	f.waitUntilEqual("copy", docks)
	f.execute(`INSERT INTO copy VALUES ('docks/next', 'inserted')`)
	docks["docks/next"] = "written"
	f.putRecords(docks)
	f.waitUntilEqual("copy", docks)
}

func TestTableIsExactAfterKillsAndPauses(t *testing.T) {
	f := newFixture(t, localcluster.Config{ShardCount: 16})
	// A trigger records each update to an older or the same write, which a late or repeated batch would cause.
	f.execute(`CREATE TABLE parcels (key text PRIMARY KEY, value text); CREATE TABLE regressions (key text, value text);
		CREATE FUNCTION record_regression() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO regressions VALUES (new.key, new.value); RETURN NULL; END $$;
		CREATE TRIGGER regression AFTER UPDATE ON parcels FOR EACH ROW WHEN (new.value <= old.value) EXECUTE FUNCTION record_regression()`)
	stop, stopped := make(chan struct{}), make(chan error)
	go func() {
		random := rand.New(rand.NewPCG(1, 2))
		var err error
		for sequence := 0; err == nil; sequence++ {
			key := fmt.Appendf(nil, "parcels/%d", random.IntN(5000))
			switch kind := random.IntN(100); {
			case kind < 10:
				err = f.store.DeleteAsync(t.Context(), key, nil)
			case kind < 11:
				err = f.store.PutAsync(t.Context(), key, []byte{0xff}, nil)
			default:
				err = f.store.PutAsync(t.Context(), key, fmt.Appendf(nil, "%09d", sequence), nil)
			}
			if sequence%40 == 0 {
				select {
				case <-stop:
					stopped <- f.store.Flush(t.Context())
					return
				case <-time.After(20 * time.Millisecond):
				}
			}
		}
		<-stop
		stopped <- err
	}()
	// The last sink competes from another group, so that cursor swaps conflict throughout.
	sinks := []*sinkProcess{f.startSink("--table", "parcels"), f.startSink("--table", "parcels"), f.startSink("--table", "parcels", "--group", "competitor")}
	waitForStarts := func() {
		for _, sink := range sinks {
			sink.waitForLog(t, "joining")
		}
	}
	for round := range 2 {
		waitForStarts()
		time.Sleep(time.Second)
		require.NoError(t, sinks[round].Process.Kill())
		sinks[round] = f.startSink("--table", "parcels")
		waitForStarts()
		f.crashServer()
		f.startServer()
		f.cluster.Kill(round)
		time.Sleep(time.Second)
		require.NoError(t, f.cluster.Restart(round))
		require.NoError(t, sinks[1-round].Process.Signal(syscall.SIGSTOP))
		time.Sleep(3500 * time.Millisecond)
		require.NoError(t, sinks[1-round].Process.Signal(syscall.SIGCONT))
		f.signalProcesses(syscall.SIGSTOP)
		require.NoError(t, f.cluster.Pause(2))
		time.Sleep(time.Second)
		require.NoError(t, f.cluster.Resume(2))
		f.signalProcesses(syscall.SIGCONT)
	}
	// The remaining member must not wait for the row locks of the paused ones.
	time.Sleep(time.Second)
	require.NoError(t, sinks[1].Process.Signal(syscall.SIGSTOP))
	require.NoError(t, sinks[2].Process.Signal(syscall.SIGSTOP))
	time.Sleep(time.Second)
	close(stop)
	require.NoError(t, <-stopped)

	storable, unstorable := map[string]string{}, map[string]string{}
	for record, err := range f.store.Scan(t.Context(), client.ScanOptions{}) {
		require.NoError(t, err)
		if record.Value[0] == 0xff {
			unstorable[string(record.Key)] = string(record.Value)
		} else {
			storable[string(record.Key)] = string(record.Value)
		}
	}
	require.NotEmpty(t, unstorable)
	f.waitUntilEqual("parcels", storable)
	f.waitUntilEqual("parcels_rootdiff_rejections", unstorable)
	f.waitUntilEqual("regressions", map[string]string{})
}
