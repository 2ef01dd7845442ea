package push

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// The first deadline of each subscription is random, and a sweep has to follow it.
func TestFirstProgressArrivesWithinTheInterval(t *testing.T) {
	runNode(t, func(t *testing.T, n *testNode) {
		c := n.startConsumer()
		time.Sleep(sweepInterval / 2)
		for range 200 {
			c.addShard(c.openSubscription(false, wire.MinProgressInterval, "unwritten/"), 0, 0, 0)
		}
		c.waitAndVerify(time.Millisecond)
		n.publishValue(0, "key", "value", 0)
		c.waitAndVerify(wire.MinProgressInterval - time.Millisecond)
		for _, actual := range c.copies {
			require.EqualValues(t, 1, actual.generation)
		}
	})
}
