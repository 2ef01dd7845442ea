package push

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func (s *testShard) CheckSlot(slot wire.SlotID) (err error) {
	s.update(func() {
		if s.closedSlots[slot] {
			err = apierror.New(apierror.SlotClosed, "slot %s is closed", slot)
		}
	})
	return err
}

func TestSubscriptionEndsWhenItsSlotCloses(t *testing.T) {
	runNode(t, func(t *testing.T, n *testNode) {
		held, other := n.startConsumer(), n.startConsumer()
		held.slot = wire.SlotID{NameHash: 5, Number: 2}
		heldCopy, otherCopy := held.subscribe(0, 0, false), other.subscribe(0, 0, false)
		n.publishValue(0, "key", "1", 0)
		held.waitAndVerify(settleTime)
		n.shards[0].update(func() { n.shards[0].closedSlots = map[wire.SlotID]bool{held.slot: true} })
		n.publishValue(0, "key", "2", 0)
		held.waitAndVerify(settleTime)
		other.waitAndVerify(settleTime)
		require.Equal(t, wire.PushRefused, heldCopy.lastKind)
		require.EqualValues(t, 1, heldCopy.generation)
		require.EqualValues(t, 2, otherCopy.generation)
	})
}
