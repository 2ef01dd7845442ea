package cli_test

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
)

func TestImportOfOtherInputRefusesUndoFile(t *testing.T) {
	s := newBulkShell(t)
	arguments := []string{"import", "bulk.csv", "--undo-file=undo"}
	require.NotZero(t, s.startBulkWrite(arguments...).stopProcess(syscall.SIGTERM))
	s.expectError(exitUsage, "the file exists", append(arguments, "--key-template=other/${key}")...)
	original := s.readFile("bulk.csv")
	s.writeFile("bulk.csv", "key,value\nother/1,imported\n")
	s.expectError(exitUsage, "the file exists", arguments...)
	require.Zero(t, s.countKeys("other/"))
	s.writeFile("bulk.csv", original)
	s.runCommand(append(arguments, "--start-line=3")...)
}

func TestTokenWithAPrefixContinuesItsUndoFiles(t *testing.T) {
	s := newBulkShell(t)
	s.writeFile("token", s.runCommand("token", "create", "loader", "--rights=read,write", "--prefix=bulk/"))
	for _, step := range []struct {
		arguments        []string
		expectedKeyCount int
	}{
		{[]string{"import", "bulk.csv", "--resume", "--undo-file=undo", "--token-file=token"}, bulkKeyCount},
		{[]string{"undo", "undo", "--prefix=bulk/", "--force", "--undo-file=redo", "--token-file=token"}, 0},
	} {
		s.startBulkWrite(step.arguments...).stopProcess(os.Kill)
		s.runCommand(step.arguments...)
		require.Equal(t, step.expectedKeyCount, s.countKeys(""))
	}
}

func TestPipedImportRefusesUndoFile(t *testing.T) {
	s := newBulkShell(t)
	for _, step := range []struct{ input, expected string }{
		{"key,value\nfirst,1\n,empty key\n", "line 3"},
		{"key,value\nsecond,2\n", "the file exists"},
	} {
		command := s.newCommand("import", "--undo-file=undo")
		command.Stdin = strings.NewReader(step.input)
		output, err := command.CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), step.expected)
	}
	require.Zero(t, s.countKeys("second"))
}

func TestContinuedDeletionKeepsOtherKeys(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("import", "bulk.csv")
	arguments := []string{"del", "--prefix=bulk/", "--force", "--undo-file=undo"}
	require.NotZero(t, s.startBulkWrite(arguments...).stopProcess(syscall.SIGTERM))
	s.runCommand("del", "--prefix=bulk/", "--force")
	s.runCommand("put", "bulk/later", "created")
	require.Zero(t, s.runJSON(arguments...)["changed_count"])
	s.expectError(exitUsage, "the file exists", arguments...)
	require.Equal(t, 1, s.countKeys(""))
}

func TestUndoOfOtherWriteRefusesUndoFile(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("import", "bulk.csv", "--undo-file=undo")
	arguments := []string{"undo", "undo", "--force", "--undo-file=redo"}
	require.NotZero(t, s.startBulkWrite(arguments...).stopProcess(syscall.SIGTERM))
	original := s.readFile("undo")
	require.NoError(t, os.Remove(s.getPath("undo")))
	s.runCommand("import", s.writeFile("other.csv", "key,value\nother,1\n"), "--undo-file=undo")
	s.expectError(exitUsage, "the file exists", arguments...)
	s.writeFile("undo", original)
	s.runCommand(arguments...)
	require.Equal(t, "other\t1\n", s.runCommand("scan"))
}

func TestUndoRestoresForeignWritesBeforeWritesWithoutOutcome(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("put", "a", "earlier")
	s.runCommand("put", "b", "imported")
	run := s.beginRun("undo", client.OperationOptions{})
	for _, key := range []string{"a", "b", "c"} {
		s.runCommand("put", key, "foreign")
		require.NoError(t, s.sendWriteStep(run, key, "imported", false))
	}
	s.runCommand("undo", "undo", "--force")
	require.Equal(t, "a\tforeign\nb\tforeign\nc\tforeign\n", s.runCommand("scan"))
}

func TestImportRefusesUndoFileWithUnretainedRoots(t *testing.T) {
	s := newBulkShell(t)
	arguments := []string{"import", "bulk.csv", "--undo-file=undo"}
	require.NotZero(t, s.startBulkWrite(arguments...).stopProcess(syscall.SIGTERM))
	content := s.readFile("undo")
	cursor := s.readUndoFile("undo").Shards[0].Cursor
	info, err := client.ParseCursor(cursor)
	require.NoError(t, err)
	info.Root[0]++ // The history lacks this root, as it lacks an expired one.
	s.writeFile("undo", strings.Replace(content, string(cursor), string(info.GetCursor()), 1))
	s.expectError(exitUsage, "no longer retained", arguments...)
	s.expectExitCode(exitResnapshot, "undo", "undo", "--force")
}
