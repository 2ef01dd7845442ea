package cli_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestUndoRestoresForeignWriteThatEqualsARevertedOne(t *testing.T) {
	s := newBulkShell(t)
	header, rows, _ := strings.Cut(s.readFile("bulk.csv"), "\n")
	arguments := []string{"import", s.writeFile("repeated.csv", header+"\nk,first\n"+rows+"k,second\n"), "--undo-file=undo"}
	command := s.startBulkWrite(arguments...)
	require.NotZero(t, command.stopProcess(syscall.SIGTERM))
	require.NotZero(t, s.runUndo("undo"))
	s.runCommand("put", "k", "first")
	s.runCommand(arguments...)
	s.runUndo("undo")
	var violation error
	if records := s.runCommand("scan"); records != "k\tfirst\n" {
		violation = fmt.Errorf("the last undo left %q, expected k=first", records)
	}
	knownbug.ExpectFailure(t, "tcont-3", violation)
}

func TestUndoKeepsForeignWriteThatAKilledContinuationSkipped(t *testing.T) {
	s := newBulkShell(t)
	arguments := []string{"import", s.writeFile("one.csv", singleRecordCSV), "--undo-file=undo"}
	s.runCommand(arguments...)
	s.truncateAfterLastRound()
	require.Equal(t, 1, s.runUndo("undo"))
	s.runCommand("put", "dock", "reserved")
	s.runCommand(arguments...)
	s.truncateAfterLastRound()
	s.runUndo("undo")
	_, violation := s.client.Get(t.Context(), []byte("dock"))
	knownbug.ExpectFailure(t, "tcont-2", violation)
}
