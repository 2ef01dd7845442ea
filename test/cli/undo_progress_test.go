package cli_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

// runReadOnlyUndo runs an undo whose writes are all refused.
func (s shell) runReadOnlyUndo(path string) { s.runReadOnlyCommand("undo", path, "--force") }

func (s shell) runReadOnlyCommand(arguments ...string) {
	s.writeFile("token", s.runCommand("token", "create", "reader", "--rights=read"))
	s.expectError(8, "permission_denied", append(arguments, "--token-file=token")...)
}

func TestRefusedUndoOfAnUndoKeepsTheUndoLog(t *testing.T) {
	s := newDeletedQueueShell(t)
	s.runUndo("undo", "--undo-file=redo")
	s.runReadOnlyUndo("redo")
	s.runCommand("del", "queue/b")
	require.Zero(t, s.runUndo("undo"))
}

func TestUndoOfAnUndoInvalidatesTheUndoLogOnlyForItsKeys(t *testing.T) {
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
	s.runCommand("import", "bulk.csv", "--rate=1000", "--undo-file=undo") // The rate causes several rounds.
	s.markLastRoundUnsent()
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

func TestUndoRemovesTheImportProgressOnlyIfItRevertsAKey(t *testing.T) {
	s := newBulkShell(t)
	require.NotZero(t, s.startBulkWrite("import", "bulk.csv", "--resume", "--undo-file=undo").stopProcess(syscall.SIGTERM))
	progress := s.readFile("bulk.csv.resume")
	require.Zero(t, s.runUndo("undo", "--prefix=other/"))
	require.Equal(t, progress, s.readFile("bulk.csv.resume"))
	require.NotZero(t, s.runUndo("undo"))
	require.NoFileExists(t, s.getPath("bulk.csv.resume"))
}

func TestRefusedUndoKeepsTheImportProgress(t *testing.T) {
	s := newBulkShell(t)
	require.NotZero(t, s.startBulkWrite("import", "bulk.csv", "--resume", "--undo-file=undo").stopProcess(syscall.SIGTERM))
	require.FileExists(t, s.getPath("bulk.csv.resume"))
	// Without rounds, as in format version 1, no fence precedes the refused writes.
	s.truncateAfterLastRound()
	s.writeFile("undo", strings.Replace(roundLinePattern.ReplaceAllString(s.readFile("undo"), ""), `"start_key"`, `"unused"`, 1))
	s.runReadOnlyUndo("undo")
	_, violation := os.Stat(s.getPath("bulk.csv.resume"))
	knownbug.ExpectFailure(t, "tundo-2", violation)
}

func TestOverlappingUndosRemoveTheImportProgress(t *testing.T) {
	s := newBulkShell(t)
	require.NotZero(t, s.startBulkWrite("import", "bulk.csv", "--resume", "--undo-file=undo").stopProcess(syscall.SIGTERM))
	statePath, progress := s.getPath("bulk.csv.resume"), s.readFile("bulk.csv.resume")
	// A FIFO blocks the first undo in its read of statePath until the second has exited.
	require.NoError(t, os.Remove(statePath))
	require.NoError(t, syscall.Mkfifo(statePath, 0o600))
	first := s.startStream("undo", "undo", "--force")
	var fifo *os.File
	s.waitUntil(func() bool {
		var err error
		fifo, err = os.OpenFile(statePath, os.O_WRONLY|syscall.O_NONBLOCK, 0) // It fails until the FIFO has a reader.
		return err == nil
	})
	require.NoError(t, os.Remove(statePath))
	s.writeFile("bulk.csv.resume", progress)
	require.NotZero(t, s.runUndo("undo"))
	_, err := fifo.WriteString(progress)
	require.NoError(t, errors.Join(err, fifo.Close()))
	exitCode := first.stopProcess(syscall.Signal(0)) // Signal 0 has no effect, so this only waits.
	s.runCommand("import", "bulk.csv", "--resume")
	require.Equal(t, bulkKeyCount, s.countKeys(""))
	require.Zero(t, exitCode)
}

func TestUndoRevertsTheWritesInFlightOfAKilledUndoOfAnUndo(t *testing.T) {
	s := newDeletedQueueShell(t)
	s.runUndo("undo", "--undo-file=redo")
	undoLog := s.readFile("undo.undo-log")
	require.Equal(t, 2, s.runUndo("redo"))
	s.writeFile("undo.undo-log", undoLog) // A kill before the acknowledgements leaves this content.
	var violation error
	if keyCount := s.runUndo("undo"); keyCount != 2 {
		violation = fmt.Errorf("the last undo restored %d keys, expected 2", keyCount)
	}
	knownbug.ExpectFailure(t, "tundo-2", violation)
}

func TestRepeatedUndoKeepsAWriteThatDirectlyFollowsTheFirst(t *testing.T) {
	s := newBulkShell(t)
	for index := range 5 {
		key := fmt.Sprint("key", index)
		s.withStdin("key,value\n"+key+",imported\n").runCommand("import", "--undo-file", key+".undo")
		s.runCommand("undo", key+".undo", "--force") // Unlike runUndo, this publishes no root itself.
		_, err := s.client.Put(t.Context(), []byte(key), []byte("imported"))
		require.NoError(t, err)
		require.Zero(t, s.runUndo(key+".undo"))
	}
}

func TestContinuationInvalidatesTheUndoLogOnlyForItsWrites(t *testing.T) {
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
	require.Equal(t, 1, s.runUndo("undo", "--prefix=queue/a", "--undo-file=redo"))
	// An undo without --prefix that is interrupted after queue/a leaves this content.
	s.writeFile("undo.undo-log", strings.ReplaceAll(s.readFile("undo.undo-log"), `"prefixes_base64"`, `"unused"`))
	require.Equal(t, 1, s.runUndo("redo"))
	s.runCommand("import", s.writeFile("b.csv", "key,value\nqueue/b,later\n"), "--undo-file=b.undo")
	require.Equal(t, 1, s.runUndo("b.undo"))
	var violation error
	if keyCount := s.runUndo("undo"); keyCount != 2 {
		violation = fmt.Errorf("the last undo restored %d keys, expected 2", keyCount)
	}
	knownbug.ExpectFailure(t, "tredo-2", violation)
}
