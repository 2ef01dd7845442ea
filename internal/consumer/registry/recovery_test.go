package registry

import (
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"
)

// The surviving replica lacks the consumer's slot, and another node's copy of the state has the hold.
func TestHoldKeepsTheRootsOfSlotsThatARecoveryHasLost(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.stopSlotAt(10, 12)
		f.advanceShards(50)
		f.endTerm()
		synctest.Wait()
		f.runLocked(func() {
			f.table, f.state = NewTable(nil), proto.CloneOf(f.state)
			f.state.Version++
			f.state.Holds.Version = f.state.Version
			f.table.CoverLostSlots(f.state)
		})
		f.changeLeader()
		f.requireHeldRoots(0, openEnd)
		time.Sleep(closingDuration)
		f.advanceShards(100)
		time.Sleep(closingDuration)
		f.requireHeldRoots(0, 50)
	})
}
