package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestWaitingReaderBringsTheNextRootForwardUnlessTheNodeBatches(t *testing.T) {
	for _, batchWindow := range []time.Duration{0, 10 * time.Millisecond} {
		f := newFixture(t)
		f.batchWindow = batchWindow
		for sequence := uint64(1); sequence <= 2; sequence++ {
			f.propose(newCommand(1, sequence, newPut("k", fmt.Sprint(sequence))))
			f.commitAfter(time.Millisecond)
		}
		roots := make(chan wire.Root, 1)
		f.replica.ReadCurrentRoot(func(root wire.Root, _ error) { roots <- root })
		require.Empty(t, roots)
		f.commitAfter(requestedPublishInterval)
		require.Equal(t, batchWindow == 0, len(roots) == 1)
		f.commitAfter(minPublishInterval)
		require.Equal(t, f.replica.position, (<-roots).Position)
	}
}
