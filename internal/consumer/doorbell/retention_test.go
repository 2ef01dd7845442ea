package doorbell

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestRaisedRetentionDoesNotReleaseAnOldRoot(t *testing.T) {
	runCluster(t, 1, 1, func(t *testing.T, c *testCluster) {
		c.nodes[0].freeze()
		time.Sleep(time.Minute)
		earlier := c.subscribe(1)
		require.Empty(t, earlier.observeAfter(time.Second).generations)
		c.retention.Store(&wire.RetentionPolicy{Period: 24 * time.Hour, RaisedAt: time.Now()})
		require.Empty(t, c.subscribe(1).observeAfter(time.Second).generations)
		require.Empty(t, earlier.observeAfter(0).generations)

		// A confirmation from after the raise has the whole margin.
		c.nodes[0].freeze()
		time.Sleep(time.Minute)
		c.subscribe(1).requireGenerations(time.Second, map[uint32]uint64{0: 1})
	})
}
