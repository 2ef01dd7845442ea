//go:build postgres && linux

package sink

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunningSinkRepeatsCommitsThatTheDatabaseHasLost(t *testing.T) {
	f := newFixture(t, oneNode)
	records := generateRecords("a", 200)
	f.putRecords(records)
	sink := f.startSink("--table", "parcels")
	f.waitUntilEqual("parcels", records)
	f.execute(`CREATE TABLE old_cursors AS TABLE parcels_rootdiff_cursors`)
	f.putRecords(map[string]string{"later": "value"})
	records["later"] = "value"
	f.waitUntilEqual("parcels", records)

	f.execute(`DELETE FROM parcels WHERE key = 'later'; UPDATE parcels_rootdiff_cursors c SET cursor = o.cursor FROM old_cursors o WHERE o.shard = c.shard`)
	f.waitUntilEqual("parcels", records)
	require.Contains(t, sink.readLog(), "lost or deleted a cursor")
}

// The claim of a forced sink deletes the cursors, and need not change the shards of a running one.
func TestRunningSinkReconcilesOnceItsCursorsAreDeleted(t *testing.T) {
	f := newFixture(t, oneNode)
	records := generateRecords("a", 200)
	f.putRecords(records)
	f.startSink("--table", "parcels")
	f.waitUntilEqual("parcels", records)
	f.execute(`UPDATE parcels SET value = 'edited'; DELETE FROM parcels_rootdiff_cursors`)
	f.waitUntilEqual("parcels", records)
}

// Two servers with one local address and one identity differ only in their start.
func TestAnotherServerAtALocalAddressHasItsOwnGroup(t *testing.T) {
	f := newFixture(t, oneNode)
	readStartLog := func() string {
		sink := f.startSink("--table", "parcels")
		sink.waitForLog(t, "joining")
		defer sink.stop(t)
		return sink.readLog()
	}
	first := readStartLog()
	require.Equal(t, first, readStartLog())
	f.crashServer()
	f.startServer()
	require.NotEqual(t, first, readStartLog())
}
