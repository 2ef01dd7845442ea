//go:build postgres && linux

package sink

import "testing"

// A failover can also lose the transaction that has created the tables.
func TestRunningSinkReportsThatItsCursorTableIsMissing(t *testing.T) {
	f := newFixture(t, oneNode)
	records := generateRecords("a", 200)
	f.putRecords(records)
	sink := f.startSink("--table", "parcels")
	f.waitUntilEqual("parcels", records)
	f.execute(`DROP TABLE parcels_rootdiff_cursors`)
	sink.waitForLog(t, "does not exist")
}

// The former cursors return with the former claim, and are as late as those of the lost reconciliation.
func TestForcedSinkRepeatsAClaimThatTheDatabaseHasLost(t *testing.T) {
	f := newFixture(t, oneNode)
	records := generateRecords("a", 200)
	f.putRecords(records)
	sink := f.startSink("--table", "parcels")
	f.waitUntilEqual("parcels", records)
	sink.stop(t)
	f.execute(`UPDATE parcels SET value = 'edited'; CREATE TABLE old_selection AS TABLE parcels_rootdiff_selection`)
	f.startSink("--table", "parcels", "--force")
	f.waitUntilEqual("parcels", records)

	f.execute(`UPDATE parcels SET value = 'edited'; DELETE FROM parcels_rootdiff_selection; INSERT INTO parcels_rootdiff_selection TABLE old_selection`)
	f.waitUntilEqual("parcels", records)
}
