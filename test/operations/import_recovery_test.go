//go:build cluster

package operations

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

func TestOpenPipeAndStartLineReportLinesLostInARecovery(t *testing.T) {
	const exitConditionFailed, exitOutcomeUnknown = 4, 7
	const firstLine, secondLine = `{"key":"first","value":""}` + "\n", `{"key":"second","value":""}` + "\n"
	c := startCluster(t, localcluster.Config{ShardCount: 1, OnExit: func(int, error) {}})
	require.NoError(t, c.WaitUntilReplicated(c.newContext()))
	require.NoError(t, c.Terminate(2))
	pipeReader, pipeWriter, err := os.Pipe()
	require.NoError(t, err)
	defer pipeReader.Close()
	defer pipeWriter.Close()
	var output bytes.Buffer
	command := exec.CommandContext(t.Context(), clustertest.GetBinary(t), "import", "--undo-file", os.DevNull, "--endpoints", strings.Join(c.Endpoints(), ","))
	command.Stdin, command.Stderr = pipeReader, &output
	require.NoError(t, command.Start())
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		_ = command.Wait() // The exit code is compared below.
	}()
	_, err = pipeWriter.WriteString(firstLine)
	require.NoError(t, err)
	c.waitUntil(func(t *assert.CollectT) {
		output, exitCode := c.runCommand("get", "first")
		assert.Zero(t, exitCode, output)
	})
	c.Kill(0)
	c.Kill(1)
	require.NoError(t, c.Restart(2))
	c.waitUntil(func(t *assert.CollectT) {
		output, exitCode := c.runCommand("cluster", "recover", "--lost-nodes", c.formatID(0)+","+c.formatID(1), "--force")
		assert.Zero(t, exitCode, output)
	})
	require.Empty(t, c.requireExitCode(0, "scan"))

	path := filepath.Join(t.TempDir(), "input.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(firstLine+secondLine), 0o600))
	assert.Contains(t, c.requireExitCode(exitConditionFailed, "import", path, "--start-line=2", "--undo-file", os.DevNull), "lacks the effect of line 1")
	select {
	case <-exited:
		assert.Equal(t, exitOutcomeUnknown, command.ProcessState.ExitCode(), output.String())
	case <-c.newContext().Done():
		t.Error("the import from the open pipe has not reported the recovery")
	}
}
