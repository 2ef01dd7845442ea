package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUndoRestoresForeignWriteThatEqualsARevertedOne(t *testing.T) {
	for name, valuesByRun := range map[string][][]string{
		"no saved root holds the write": {{"first"}},
		"a saved root holds the write":  {{"first"}, {}},
		"the command replaced it":       {{"first", "intermediate"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBulkShell(t)
			for _, values := range valuesByRun {
				s.importRun(false, nil, values...)
			}
			require.Equal(t, 1, s.runUndo("undo"))
			s.runCommand("put", "k", "first")
			s.importRun(false, nil, "first", "second")
			require.Equal(t, 1, s.runUndo("undo"))
			require.Equal(t, "k\tfirst\n", s.runCommand("scan"))
		})
	}
}

func TestUndoRestoresForeignWriteDuringAContinuationThatEqualsARevertedOne(t *testing.T) {
	s := newBulkShell(t)
	s.importRun(false, nil, "first")
	require.Equal(t, 1, s.runUndo("undo"))
	s.importRun(false, func() { s.runCommand("put", "k", "first") }, "second")
	require.Equal(t, 1, s.runUndo("undo"))
	require.Equal(t, "k\tfirst\n", s.runCommand("scan"))
}

func TestUndoRestoresForeignWriteAgainAfterItWasReverted(t *testing.T) {
	s := newBulkShell(t)
	s.importRun(false, nil, "first")
	require.Equal(t, 1, s.runUndo("undo"))
	s.runCommand("put", "k", "first")
	s.importRun(false, nil, "second")
	s.importRun(false, nil) // Its roots hold k=second.
	require.Equal(t, 1, s.runUndo("undo", "--undo-file=redo"))
	require.Equal(t, 1, s.runUndo("redo"))
	require.Equal(t, 1, s.runUndo("undo"))
	require.Zero(t, s.runUndo("undo"))
	require.Equal(t, "k\tfirst\n", s.runCommand("scan"))
}

func TestUndoOfAContinuationRevertsAKeyThatAnInterruptedUndoDidNotReach(t *testing.T) {
	s := newBulkShell(t)
	s.importRun(false, nil, "first")
	s.beginUndoRun("undo", "redo") // It is interrupted before its first step.
	s.runCommand("import", s.writeFile("b.csv", "key,value\nk,later\n"), "--undo-file=b.undo")
	require.Equal(t, 1, s.runUndo("b.undo"))
	s.importRun(false, nil, "second")
	require.Equal(t, 1, s.runUndo("undo"))
	require.Empty(t, s.runCommand("scan"))
}

func TestUndoOfAContinuationRevertsARestoredWrite(t *testing.T) {
	s := newBulkShell(t)
	s.importRun(false, nil, "first")
	require.Equal(t, 1, s.runUndo("undo", "--undo-file=redo"))
	require.Equal(t, 1, s.runUndo("redo"))
	s.importRun(false, nil, "second")
	require.Equal(t, 1, s.runUndo("undo"))
	require.Zero(t, s.countKeys(""))
}

func TestUndoDeletesKeyThatAContinuationCreatedAfterAnUnsavedDeletion(t *testing.T) {
	s := newBulkShell(t)
	s.importRun(true, nil, "first")
	require.Equal(t, 1, s.runUndo("undo"))
	s.runCommand("put", "k", "first")
	s.importRun(true, func() { s.runCommand("del", "k") }, "first")
	require.Equal(t, 1, s.runUndo("undo"))
	require.Zero(t, s.countKeys(""))
}

func TestUndoKeepsForeignWriteThatAKilledContinuationSkipped(t *testing.T) {
	for _, flag := range []string{"--if-absent=false", "--if-absent=true"} {
		t.Run(flag, func(t *testing.T) {
			s := newBulkShell(t)
			arguments := []string{"import", s.writeFile("one.csv", singleRecordCSV), "--undo-file=undo", flag}
			s.runCommand(arguments...)
			s.markInterrupted()
			require.Equal(t, 1, s.runUndo("undo"))
			s.runCommand("put", "dock", "reserved")
			s.runCommand(arguments...)
			s.markInterrupted()
			require.Empty(t, s.runCommand("undo", "undo", "--dry-run"))
			stdout, _ := s.expectExitCode(0, "undo", "undo", "--force")
			require.Equal(t, "reverted 0 keys, and skipped 1 that others had changed\n", stdout)
			require.Equal(t, "dock\treserved\n", s.runCommand("scan"))
		})
	}
}

func TestUndoKeepsForeignWriteDuringAKilledContinuationThatSkippedIt(t *testing.T) {
	s := newBulkShell(t)
	s.importRun(false, nil, "first")
	require.Equal(t, 1, s.runUndo("undo"))
	s.importRun(false, func() { s.runCommand("put", "k", "first") }, "first")
	require.Zero(t, s.runUndo("undo"))
	require.Equal(t, "k\tfirst\n", s.runCommand("scan"))
}

func TestUndoRevertsAContinuationWithTheRootsOfThePrecedingRun(t *testing.T) {
	s := newBulkShell(t)
	s.importRun(false, nil, "first")
	require.Equal(t, 1, s.runUndo("undo"))
	s.runCommand("put", "k", "first")
	s.importRun(false, nil)
	require.Zero(t, s.runUndo("undo"))
	s.importRun(false, nil, "second")
	require.Equal(t, 1, s.runUndo("undo"))
	require.Equal(t, "k\tfirst\n", s.runCommand("scan"))
}

func TestRepeatedUndoKeepsForeignWriteThatEqualsAnEarlierLineOfItsKey(t *testing.T) {
	s := newBulkShell(t)
	s.importRun(false, nil, "first", "second")
	require.Equal(t, 1, s.runUndo("undo"))
	s.runCommand("put", "k", "first")
	require.Zero(t, s.runUndo("undo"))
	require.Equal(t, "k\tfirst\n", s.runCommand("scan"))
}

func TestRepeatedUndoCountsNoKeyThatTheFirstRestored(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("put", "k", "loaded")
	s.importRun(false, nil, "arrived", "loaded", "departed")
	require.Equal(t, 1, s.runUndo("undo"))
	require.Equal(t, "reverted 0 keys\n", s.runCommand("undo", "undo", "--force"))
	require.Equal(t, "k\tloaded\n", s.runCommand("scan"))
}

func TestUndoAfterAFinishedContinuationRevertsTheKeysThatAnInterruptedUndoDidNotReach(t *testing.T) {
	s := newBulkShell(t)
	arguments := []string{"import", "bulk.csv", "--undo-file=undo"}
	s.runCommand(arguments...)
	s.markInterrupted()
	s.sendRevertStep(s.beginUndoRun("undo", "redo"), 10)
	s.importAndRevert(lastBulkKey, "later")
	s.runCommand(arguments...)
	require.Equal(t, bulkKeyCount, s.runUndo("undo"))
	require.Zero(t, s.countKeys(""))
}
