package cli_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportSkipsNoLineWhoseEffectIsGone(t *testing.T) {
	for name, arguments := range map[string][]string{
		"undo of a period": {"undo", "--since=1h", "--force"},
		"prefix deletion":  {"del", "--prefix=bulk/000", "--force"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBulkShell(t)
			nextLine := s.interruptResumableImport()
			startLine := fmt.Sprint("--start-line=", nextLine)
			s.runCommand(arguments...)
			s.expectError(exitConditionFailed, "lacks the effect of line 2", "import", "bulk.csv", startLine)
			s.withStdin(s.readFile("bulk.csv")).expectError(exitConditionFailed, "lacks the effect of line 2", "import", startLine)
			require.Zero(t, s.countKeys(lastBulkKey))
			repeatedLineCount := 1
			if arguments[0] == "undo" {
				repeatedLineCount = nextLine - 2
			}
			require.Equal(t, nextLine-repeatedLineCount, s.resumeImport())
		})
	}
}

func TestImportReturnsToALineWhoseEarlierValueIsRestored(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("put", "bulk/000", "earlier")
	s.runCommand("import", s.writeFile("first.csv", "key,value\nbulk/000,imported\n"), "--undo-file=first")
	nextLine := s.interruptResumableImport()
	require.Equal(t, 1, s.runUndo("first"))
	require.Equal(t, nextLine-1, s.resumeImport())
	require.Equal(t, "imported\n", s.runCommand("get", "bulk/000"))
}

func TestResumedImportKeepsALaterValue(t *testing.T) {
	s := newBulkShell(t)
	nextLine := s.interruptResumableImport()
	s.runCommand("put", "bulk/000", "later")
	require.Equal(t, nextLine, s.resumeImport())
	require.Equal(t, "later\n", s.runCommand("get", "bulk/000"))
}

func TestImportComparesOnlyTheLastSkippedLineOfAKey(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("put", "a", "2")
	s.runCommand("put", "a", "1")
	s.runCommand("put", "a", "2")
	s.runCommand("import", s.writeFile("repeated.csv", "key,value\na,1\na,2\nb,3\n"), "--start-line=4")
	require.Equal(t, "a\t2\nb\t3\n", s.runCommand("scan"))
}

func TestResumedImportWithoutTheReadRightStartsOver(t *testing.T) {
	s := newBulkShell(t)
	s.writeFile("token", s.runCommand("token", "create", "loader", "--rights=write"))
	s.interruptResumableImport()
	s.runCommand("del", "bulk/000")
	require.Equal(t, 2, s.resumeImport("--token-file=token"))
}
