package cli_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// newDeletedQueueShell has the undo file "undo" of the deletion of queue/a and queue/b.
func newDeletedQueueShell(t *testing.T) shell {
	s := newBulkShell(t)
	s.runCommand("put", "queue/a", "earlier")
	s.runCommand("put", "queue/b", "earlier")
	s.runCommand("del", "--prefix=queue/", "--force", "--undo-file=undo")
	return s
}

func TestRepeatedUndoKeepsALaterDeletion(t *testing.T) {
	s := newDeletedQueueShell(t)
	require.Equal(t, 2, s.runUndo("undo"))
	s.runCommand("del", "queue/a")
	require.Empty(t, s.runCommand("undo", "undo", "--dry-run"))
	require.NoError(t, os.Symlink("undo", s.getPath("link")))
	for _, path := range []string{"link", "undo"} {
		require.Zero(t, s.runUndo(path))
	}
	require.Equal(t, "queue/b\tearlier\n", s.runCommand("scan"))
}

func TestRepeatedUndoKeepsLaterWritesOfTheImportedValues(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("put", lastBulkKey, "earlier")
	s.runCommand("import", "bulk.csv", "--undo-file=undo")
	require.Equal(t, bulkKeyCount, s.runUndo("undo"))
	s.runCommand("import", "bulk.csv")
	require.Zero(t, s.runUndo("undo"))
}

func TestRepeatedUndoContinuesAKilledOne(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("import", "bulk.csv")
	s.runCommand("del", "--prefix=bulk/", "--force", "--undo-file=undo")
	s.startBulkWrite("undo", "undo", "--force").stopProcess(os.Kill)
	s.runCommand("del", "bulk/000", "--if-present")
	s.runUndo("undo")
	s.expectExitCode(exitNotFound, "get", "bulk/000")
	require.Equal(t, bulkKeyCount-1, s.countKeys(""))
}

func TestRepeatedUndoRevertsKeysThatTheFirstDidNotSelect(t *testing.T) {
	s := newDeletedQueueShell(t)
	s.runCommand("import", s.writeFile("a.csv", "key,value\nqueue/a,later\n"), "--undo-file=a.undo")
	require.Zero(t, s.runUndo("undo", "--prefix=queue/a"))
	s.runCommand("import", s.writeFile("b.csv", "key,value\nqueue/b,later\n"), "--undo-file=b.undo")
	s.runUndo("b.undo")
	s.runUndo("a.undo")
	require.Equal(t, 2, s.runUndo("undo"))
}

func TestUndoAppliesAgainAfterItWasReverted(t *testing.T) {
	s := newDeletedQueueShell(t)
	require.Equal(t, 2, s.runUndo("undo", "--undo-file=redo"))
	require.Equal(t, 2, s.runUndo("redo"))
	require.Equal(t, 2, s.runUndo("undo"))
}

func TestUndoAppliesAgainAfterItsCommandContinued(t *testing.T) {
	s := newBulkShell(t)
	arguments := []string{"import", "bulk.csv", "--undo-file=undo"}
	require.NotZero(t, s.startBulkWrite(arguments...).stopProcess(syscall.SIGTERM))
	require.NotZero(t, s.runUndo("undo"))
	s.runCommand(arguments...)
	require.Equal(t, bulkKeyCount, s.runUndo("undo"))
}

func TestUndoIgnoresAnEarlierOneOnAnotherCluster(t *testing.T) {
	s := newDeletedQueueShell(t)
	other := s.withEmptyCluster(1)
	for _, value := range "0123456789" { // Its position exceeds that of the first cluster.
		other.runCommand("put", "other", string(value))
	}
	other.expectExitCode(exitResnapshot, "undo", "undo", "--force")
	require.Equal(t, 2, s.runUndo("undo"))
}

func TestUndoAppliesAgainAfterItWasRevertedInAMovedDirectory(t *testing.T) {
	s := newDeletedQueueShell(t)
	require.Equal(t, 2, s.runUndo("undo", "--undo-file=redo"))
	require.NoError(t, os.Mkdir(s.getPath("moved"), 0o700))
	for _, name := range []string{"undo", "redo"} {
		require.NoError(t, os.Rename(s.getPath(name), s.getPath("moved/"+name)))
	}
	require.Equal(t, 2, s.runUndo("moved/redo"))
	require.Equal(t, 2, s.runUndo("moved/undo"))
}

func TestUndoNeedsOnlyACopyOfItsFile(t *testing.T) {
	s := newDeletedQueueShell(t)
	s.expectExitCode(exitUsage, "undo", "undo", "--force", "--undo-file=missing/file")
	require.Equal(t, 2, s.withStdin(s.readFile("undo")).runUndo("-"))
	s.runCommand("del", "queue/a")
	require.Zero(t, s.runUndo("undo"))
	entries, err := os.ReadDir(s.directory)
	require.NoError(t, err)
	require.Len(t, entries, 2, "expected only bulk.csv and undo")
}

func TestRepeatedUndoCountsAKeyThatChangedBack(t *testing.T) {
	s := newDeletedQueueShell(t)
	s.runUndo("undo")
	s.runCommand("del", "queue/a")
	require.Equal(t, "reverted 0 keys, and skipped 1 that others had changed\n", s.runCommand("undo", "undo"))
}

func TestRepeatedUndoKeepsTheDeletionOfAKeyThatTheFirstSkipped(t *testing.T) {
	s := newDeletedQueueShell(t)
	s.runCommand("put", "queue/a", "later")
	require.Equal(t, 1, s.runUndo("undo"))
	s.runCommand("del", "queue/a")
	require.Zero(t, s.runUndo("undo"))
}
