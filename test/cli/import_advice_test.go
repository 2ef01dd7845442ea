package cli_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInterruptedImportAdvisesAStartLineOnlyForItsCluster(t *testing.T) {
	s := newBulkShell(t)
	var stderr strings.Builder
	command := s.newCommand("import", "bulk.csv", "--rate=5")
	command.Stderr = &stderr
	require.NoError(t, command.Start())
	s.waitUntil(func() bool { return s.countKeys("") > 1 })
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.Error(t, command.Wait())
	require.Contains(t, stderr.String(), "import the whole input again; otherwise continue with --start-line")
}
