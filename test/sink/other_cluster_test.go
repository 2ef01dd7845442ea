//go:build postgres && linux

package sink

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

// The rows of one shard of the second cluster belong to every shard of the first.
func TestInterruptedMoveToAnotherShardCountIsReverted(t *testing.T) {
	f := newFixture(t, localcluster.Config{NodeCount: 1, ShardCount: 4})
	first, records := *f, generateRecords("a", 200)
	f.putRecords(records)
	sink := f.startSink("--table", "parcels")
	f.waitUntilEqual("parcels", records)
	sink.stop(t)

	f.execute(`CREATE FUNCTION refuse_cursor() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'refused'; END $$;
		CREATE TRIGGER refuse BEFORE INSERT OR UPDATE ON parcels_rootdiff_cursors FOR EACH ROW WHEN (new.shard > 0) EXECUTE FUNCTION refuse_cursor()`)
	f.replaceCluster(localcluster.Config{NodeCount: 1, ShardCount: 5})
	remaining := map[string]string{}
	for key, value := range records {
		if keyspace.LocateKey([]byte(key), 5) > 0 {
			remaining[key] = value
		}
	}
	sink = f.startSink("--table", "parcels")
	f.waitUntilEqual("parcels", remaining)
	sink.stop(t)

	f.execute(`DROP TRIGGER refuse ON parcels_rootdiff_cursors`)
	first.startSink("--table", "parcels")
	f.waitUntilEqual("parcels", records)
}

func TestSinkEndsOnceAnotherClusterHasItsTable(t *testing.T) {
	f := newFixture(t, oneNode)
	var sinks []*sinkProcess
	for index := range 2 {
		if index > 0 {
			f.replaceCluster(oneNode)
		}
		records := generateRecords(fmt.Sprint(index), 200)
		f.putRecords(records)
		sinks = append(sinks, f.startSink("--table", "parcels"))
		f.waitUntilEqual("parcels", records)
	}
	sinks[0].waitForLog(t, "has taken over the table")
	require.NotZero(t, sinks[0].waitForExitCode())
}
