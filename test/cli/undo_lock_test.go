package cli_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUndoRefusesTheFileOfARunningCommand(t *testing.T) {
	for _, arguments := range [][]string{{"import", "bulk.csv", "--key-template=other/${key}"}, {"del", "--prefix=bulk/", "--force"}, {"undo", "first.undo", "--force"}} {
		t.Run(arguments[0], func(t *testing.T) {
			s := newBulkShell(t)
			s.runCommand("import", "bulk.csv", "--undo-file=first.undo")
			startRoots := s.listRoots()
			process := s.startBulkWrite(append(arguments, "--undo-file=undo")...)
			require.NoError(t, process.command.Process.Signal(syscall.SIGSTOP))
			s.expectError(exitUsage, "is still running", "undo", "undo", "--force")
			require.NotEmpty(t, s.runCommand("undo", "undo", "--dry-run"))
			process.stopProcess(os.Kill)
			s.runCommand("undo", "undo", "--force")
			require.Equal(t, startRoots, s.listRoots())
		})
	}
}
