package cli_test

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestContinuedImportKeepsOrdinaryDeletesAndRestoredValues(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("put", "bulk/001", "earlier")
	process := s.startBulkWrite("import", "bulk.csv", "--resume", "--undo-file=undo")
	s.waitUntil(func() bool { return s.readProgress("bulk.csv.resume").(float64) > 3 })
	require.NotZero(t, process.stopProcess(syscall.SIGTERM))
	startLine := fmt.Sprint("--start-line=", s.readProgress("bulk.csv.resume"))
	s.runCommand("del", "bulk/000")
	s.runCommand("put", "bulk/001", "earlier")
	for _, flag := range []string{"--resume", startLine} {
		s.runCommand("import", "bulk.csv", flag)
		require.Zero(t, s.countKeys("bulk/000"))
		require.Equal(t, "earlier\n", s.runCommand("get", "bulk/001"))
		require.Equal(t, bulkKeyCount-1, s.countKeys(""))
	}
}
