package shard

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// executeAtDepth commits operation in a session of its own, and returns the published root.
func (f *fixture) executeAtDepth(depth uint8, operation wire.Operation) wire.Root {
	session := SessionID{byte(f.index), byte(f.index >> 8)}
	require.Nil(f, f.execute(Command{Session: session, Sequence: 1, Transactions: wire.AppendTransaction(nil, depth, []wire.Operation{operation})}).refusal)
	return f.replica.store.GetCurrentRoot()
}

func (f *fixture) restartReplica() {
	f.flush()
	require.NoError(f, f.replica.Close())
	f.openAsLeader()
}

func TestDepthsSurviveARestart(t *testing.T) {
	f := newFixture(t)
	roots := []wire.Root{f.replica.store.GetCurrentRoot(), f.executeAtDepth(0, newPut("counter", "0"))}
	f.restartReplica()
	for depth := uint8(1); depth <= 5; depth++ {
		roots = append(roots, f.executeAtDepth(depth, newPut("counter", strconv.Itoa(int(depth)))))
		f.restartReplica()
		for expected, root := range roots[:depth+1] {
			require.EqualValues(t, expected, f.openedDepths.GetMinimumAfter(root.Generation))
		}
	}
}

func TestStateOfFormatVersion2HasNoDepths(t *testing.T) {
	f := newFixtureOfVersion(t, wire.FormatVersion2)
	f.executeAtDepth(0, newPut("k", "value"))
	f.executeAtDepth(3, wire.Operation{Kind: wire.OperationDelete, Key: []byte("k")})
	require.True(t, f.replica.writeBacks.isEmpty())
}

func TestDeleteInALongDiffKeepsItsDepth(t *testing.T) {
	f := newFixture(t)
	// These span at least two checkpoints.
	writeSegments := func() (root wire.Root) {
		for range 60 {
			root = f.executeAtDepth(0, newPut("outside", strconv.FormatUint(f.index, 10)))
			f.flush()
		}
		return root
	}
	from := f.executeAtDepth(0, newPut("k", "value"))
	writeSegments()
	f.executeAtDepth(7, wire.Operation{Kind: wire.OperationDelete, Key: []byte("k")})
	to := writeSegments()
	for range 2 {
		page, err := f.replica.store.ReadDiffPage(history.DiffRequest{From: &from, To: to, Prefixes: [][]byte{[]byte("k")}})
		require.NoError(t, err)
		require.Equal(t, wire.AppendChange(nil, wire.Change{Kind: wire.ChangeDelete, Depth: 7, Key: []byte("k")}), page.Changes)
		f.restartReplica()
	}
}
