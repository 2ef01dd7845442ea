package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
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

// After the second write the fixture confirms reads and commits nothing, like a group whose other disks are full.
func TestCurrentRootIsReadableWhileNoEntryCanCommit(t *testing.T) {
	f := newFixture(t)
	var acknowledged *completion
	for sequence := uint64(1); sequence <= 2; sequence++ {
		acknowledged = f.propose(newCommand(1, sequence, newPut("k", fmt.Sprint(sequence))))
		f.commitAfter(time.Millisecond)
		require.Equal(t, []wire.Outcome{wire.OutcomeChanged}, acknowledged.Outcomes)
	}
	f.requireValue("k", "2")

	var current wire.Root
	readErrors := make(chan error, 1)
	f.replica.ReadCurrentRoot(func(root wire.Root, err error) {
		current = root
		readErrors <- err
	})
	err := <-readErrors
	if err == nil {
		require.Equal(t, acknowledged.Position, current.Position)
	} else {
		require.ErrorIs(t, err, apierror.Unavailable)
	}
	knownbug.ExpectFailure(t, "ops4-1", err)
}
