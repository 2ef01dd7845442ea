package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
)

// These tests revert a command that was killed with a step in flight, whose outcome only the shard knows.

func TestUndoKeepsForeignWritesThatEqualAnUnsentStep(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("put", lastBulkKey, "earlier")
	s.beginRun("undo", client.OperationOptions{})
	s.runCommand("put", "dock", "reserved")
	s.runCommand("del", lastBulkKey)
	require.Zero(t, s.runUndo("undo"))
	s.writeFile("token", s.runCommand("token", "create", "loader", "--rights=read,write", "--prefix=dock", "--prefix=bulk/"))
	require.Zero(t, s.runUndo("undo", "--token-file=token", "--prefix=dock", "--prefix=bulk/"))
	require.Equal(t, "dock\treserved\n", s.runCommand("scan"))
}

func TestUndoOfACommandThatWasKilledBeforeItsBeginChangesNothing(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("import", s.writeFile("one.csv", singleRecordCSV), "--undo-file=undo")
	s.writeFile("undo", strings.Replace(s.readFile("undo"), s.readUndoFile("undo").OperationID.String(), client.NewOperationID().String(), 1))
	require.Zero(t, s.runUndo("undo"))
	require.Equal(t, "dock\treserved\n", s.runCommand("scan"))
}

func TestUndoRevertsOnlyTheReceivedWritesOfEachShard(t *testing.T) {
	s := newBulkShell(t).withEmptyCluster(shardCount)
	run := s.beginRun("undo", client.OperationOptions{})
	var expected strings.Builder
	for index := range 10 * shardCount {
		key := fmt.Sprintf("bulk/%03d", index)
		if index%2 == 0 {
			require.NoError(t, s.sendWriteStep(run, key, "imported", false))
			continue
		}
		_, err := s.client.Put(t.Context(), []byte(key), []byte("imported"))
		require.NoError(t, err)
		expected.WriteString(key + "\timported\n")
	}
	require.Equal(t, 5*shardCount, s.runUndo("undo"))
	require.Equal(t, expected.String(), s.runCommand("scan"))
}

func TestUndoKeepsForeignWriteThatAWriteInFlightFound(t *testing.T) {
	for _, ifAbsent := range []bool{false, true} {
		t.Run(fmt.Sprint("ifAbsent=", ifAbsent), func(t *testing.T) {
			s := newBulkShell(t)
			s.importRun(ifAbsent, func() { s.runCommand("put", "k", "imported") }, "imported")
			require.Zero(t, s.runUndo("undo"))
			require.Equal(t, "k\timported\n", s.runCommand("scan"))
		})
	}
}

func TestUndoKeepsForeignDeletionThatADeletionInFlightFound(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("put", "dock", "earlier")
	run := s.beginRun("undo", client.OperationOptions{})
	s.runCommand("del", "dock")
	_, err := run.DeletePrefixStep(t.Context(), client.StepOptions{Prefixes: [][]byte{[]byte("dock")}})
	require.NoError(t, err)
	require.Zero(t, s.runUndo("undo"))
}

func TestUndoRevertsAContinuedRunThatRepeatsUnsentWrites(t *testing.T) {
	s := newBulkShell(t)
	s.importRun(false, nil)
	s.createAndDeleteKey("k")
	s.importRun(false, nil, "later")
	require.Equal(t, 1, s.runUndo("undo"))
}

func TestUndoRevertsWritesInFlightByPrefix(t *testing.T) {
	s := newDeletedQueueShell(t)
	s.markInterrupted()
	require.Equal(t, 1, s.runUndo("undo", "--prefix=queue/a"))
	require.Equal(t, 1, s.runUndo("undo", "--prefix=queue/a", "--prefix=queue/b"))
}
