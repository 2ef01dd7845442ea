package cli_test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
)

// runReadOnlyUndo runs an undo whose writes are all refused.
func (s shell) runReadOnlyUndo(path string) { s.runReadOnlyCommand("undo", path, "--force") }

func (s shell) runReadOnlyCommand(arguments ...string) {
	s.writeFile("token", s.runCommand("token", "create", "reader", "--rights=read"))
	s.expectError(8, "permission_denied", append(arguments, "--token-file=token")...)
}

func TestRefusedUndoOfAnUndoRestoresNoKeyToTheCommand(t *testing.T) {
	s := newDeletedQueueShell(t)
	s.runUndo("undo", "--undo-file=redo")
	s.runReadOnlyUndo("redo")
	s.runCommand("del", "queue/b")
	require.Zero(t, s.runUndo("undo"))
}

func TestUndoOfAnUndoRestoresOnlyItsKeysToTheCommand(t *testing.T) {
	for _, prefix := range []string{"queue/a", "queue/"} {
		t.Run(prefix, func(t *testing.T) {
			s := newDeletedQueueShell(t)
			s.runUndo("undo", "--undo-file=redo")
			s.runCommand("del", "queue/b")
			require.Equal(t, 1, s.runUndo("redo", "--prefix", prefix))
			require.Equal(t, 1, s.runUndo("undo"))
			require.Equal(t, "queue/a\tearlier\n", s.runCommand("scan"))
			s.runCommand("del", "queue/a")
			require.Zero(t, s.runUndo("undo"))
		})
	}
}

func TestUndoOfAnUndoKeepsRecoveredOutcomes(t *testing.T) {
	s := newBulkShell(t)
	s.startBulkWrite("import", "bulk.csv", "--undo-file=undo").stopProcess(os.Kill)
	revertedCount := s.runUndo("undo", "--prefix=bulk/", "--undo-file=redo")
	require.Positive(t, revertedCount)
	require.Less(t, revertedCount, bulkKeyCount)
	require.Equal(t, revertedCount, s.runUndo("redo"))
	require.Equal(t, revertedCount, s.runUndo("undo"))
}

func TestRefusedUndoExcludesNoKeyFromALaterOne(t *testing.T) {
	s := newDeletedQueueShell(t)
	s.runReadOnlyUndo("undo")
	s.runCommand("import", s.writeFile("a.csv", "key,value\nqueue/a,later\n"), "--undo-file=a.undo")
	s.runUndo("a.undo")
	require.Equal(t, 2, s.runUndo("undo"))
}

func TestRefusedUndoKeepsTheEntryOfAnEarlierOne(t *testing.T) {
	s := newDeletedQueueShell(t)
	s.runUndo("undo", "--prefix=queue/a")
	s.runReadOnlyUndo("undo")
	s.runCommand("del", "queue/a")
	s.runUndo("undo")
	require.Equal(t, "queue/b\tearlier\n", s.runCommand("scan"))
}

// interruptResumableImport leaves the undo file "undo" and bulk.csv.resume, and returns the line in the latter.
func (s shell) interruptResumableImport() int {
	process := s.startBulkWrite("import", "bulk.csv", "--resume", "--undo-file=undo")
	s.waitUntil(func() bool { return s.readProgress("bulk.csv.resume").(float64) > 2 })
	require.NotZero(s, process.stopProcess(syscall.SIGTERM))
	return int(s.readProgress("bulk.csv.resume").(float64))
}

// resumeImport returns the line at which the import has continued.
func (s shell) resumeImport(flags ...string) int {
	recordCount := s.runJSON(append([]string{"import", "bulk.csv", "--resume"}, flags...)...)["record_count"].(float64)
	require.Equal(s, bulkKeyCount, s.countKeys(""))
	return bulkKeyCount + 2 - int(recordCount)
}

func TestImportStartsOverAfterAnUndoRevertsAKey(t *testing.T) {
	for _, flag := range []string{"--undo-file=undo", "--undo-file=other", "--key-template=${key}"} {
		t.Run(flag, func(t *testing.T) {
			s := newBulkShell(t)
			s.interruptResumableImport()
			require.Equal(t, 1, s.runUndo("undo", "--prefix=bulk/000"))
			require.Equal(t, 2, s.resumeImport(flag))
		})
	}
}

func TestImportContinuesAfterAnUndoThatRevertsNoKey(t *testing.T) {
	s := newBulkShell(t)
	nextLine := s.interruptResumableImport()
	require.Zero(t, s.runUndo("undo", "--prefix=other/"))
	require.Equal(t, nextLine, s.resumeImport())
}

func TestImportStartsOverAfterAnUndoOfARunWithoutProgress(t *testing.T) {
	s := newBulkShell(t)
	s.startBulkWrite("import", "bulk.csv", "--resume", "--undo-file=first").stopProcess(os.Kill)
	s.interruptResumableImport()
	require.Positive(t, s.runUndo("first"))
	require.Equal(t, 2, s.resumeImport())
}

func TestImportDoesNotResumeAnExpiredOperation(t *testing.T) {
	s := newBulkShell(t)
	nextLine := s.interruptResumableImport()
	// The shards lack this operation, as they lack an expired one.
	s.writeFile("bulk.csv.resume", strings.Replace(s.readFile("bulk.csv.resume"), s.readUndoFile("undo").OperationID.String(), client.NewOperationID().String(), 1))
	s.expectError(exitResnapshot, fmt.Sprint("--start-line ", nextLine), "import", "bulk.csv", "--resume")
	s.runCommand("import", "bulk.csv", fmt.Sprint("--start-line=", nextLine))
	require.Equal(t, bulkKeyCount, s.countKeys(""))
	require.NoFileExists(t, s.getPath("bulk.csv.resume"))
}

func TestRefusedUndoKeepsTheImportProgress(t *testing.T) {
	s := newBulkShell(t)
	nextLine := s.interruptResumableImport()
	s.runReadOnlyUndo("undo")
	require.Equal(t, nextLine, s.resumeImport())
}

func TestImportStartsOverAfterOverlappingUndos(t *testing.T) {
	s := newBulkShell(t)
	s.interruptResumableImport()
	require.Zero(t, s.startBulkWrite("undo", "undo", "--force").finishAfter(func() { s.runUndo("undo") }))
	require.Zero(t, s.countKeys(""))
	require.Equal(t, 2, s.resumeImport())
}

func TestUndoRevertsTheWritesInFlightOfAKilledUndoOfAnUndo(t *testing.T) {
	s := newDeletedQueueShell(t)
	s.runUndo("undo", "--undo-file=redo")
	s.sendRevertStep(s.beginUndoRun("redo", "killed"), 2)
	require.Equal(t, 2, s.runUndo("undo"))
}

func TestRepeatedUndoKeepsAWriteThatDirectlyFollowsTheFirst(t *testing.T) {
	s := newBulkShell(t)
	for index := range 5 {
		key := fmt.Sprint("key", index)
		s.withStdin("key,value\n"+key+",imported\n").runCommand("import", "--undo-file", key+".undo")
		s.runCommand("undo", key+".undo", "--force")
		_, err := s.client.Put(t.Context(), []byte(key), []byte("imported"))
		require.NoError(t, err)
		require.Zero(t, s.runUndo(key+".undo"))
	}
}

func TestContinuationOwnsOnlyItsWrites(t *testing.T) {
	for _, testCase := range []struct{ ifAbsent, isRefused bool }{{false, false}, {true, false}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			s := newBulkShell(t)
			arguments := []string{"import", "bulk.csv", "--undo-file=undo", fmt.Sprintf("--if-absent=%t", testCase.ifAbsent)}
			require.NotZero(t, s.startBulkWrite(arguments...).stopProcess(syscall.SIGTERM))
			firstLine, _, _ := strings.Cut(s.runCommand("scan"), "\n")
			key, value, _ := strings.Cut(firstLine, "\t")
			require.NotZero(t, s.runUndo("undo"))
			s.runCommand("put", key, value)
			expectedCount := 0
			if testCase.isRefused {
				s.runReadOnlyCommand(arguments...)
			} else {
				s.runCommand(arguments...)
				expectedCount = bulkKeyCount - 1
			}
			require.Equal(t, expectedCount, s.runUndo("undo"))
			require.Equal(t, firstLine+"\n", s.runCommand("scan"))
		})
	}
}

func TestUndoRevertsTheKeysThatAnInterruptedOneDidNotReach(t *testing.T) {
	s := newDeletedQueueShell(t)
	s.sendRevertStep(s.beginUndoRun("undo", "redo"), 1)
	require.Equal(t, 1, s.runUndo("redo"))
	s.runCommand("import", s.writeFile("b.csv", "key,value\nqueue/b,later\n"), "--undo-file=b.undo")
	require.Equal(t, 1, s.runUndo("b.undo"))
	require.Equal(t, 2, s.runUndo("undo"))
}
