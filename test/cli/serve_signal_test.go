package cli_test

import (
	"bufio"
	"context"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

// startPipedNode restarts the node of a new cluster with its log on a pipe and without core dumps, and reads its first line.
func startPipedNode(t *testing.T) (*exec.Cmd, io.ReadCloser) {
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: 1})
	require.NoError(t, cluster.Terminate(0))
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, "sh", append([]string{"-c", `ulimit -c 0; exec "$@"`, "sh"}, cluster.Nodes()[0].Argv...)...)
	log, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = bufio.NewReader(log).ReadString('\n')
	require.NoError(t, err)
	return command, log
}

func TestNodeSurvivesClosedLogAndHangup(t *testing.T) {
	command, log := startPipedNode(t)
	require.NoError(t, log.Close())
	for _, signal := range []os.Signal{syscall.SIGHUP, syscall.SIGTERM} { // The node logs its stop.
		require.NoError(t, command.Process.Signal(signal))
	}
	require.NoError(t, command.Wait())
}

func TestCrashedNodeDoesNotExitWithUsageCode(t *testing.T) {
	command, log := startPipedNode(t)
	require.NoError(t, command.Process.Signal(syscall.SIGQUIT))
	dump, _ := io.ReadAll(log)
	require.Error(t, command.Wait())
	require.Contains(t, string(dump), "SIGQUIT: quit")
	// The runtime prints the stacks without stopping the other threads, and faults if one returns from a system call meanwhile.
	require.Contains(t, []syscall.Signal{syscall.SIGABRT, syscall.SIGSEGV}, command.ProcessState.Sys().(syscall.WaitStatus).Signal(), command.ProcessState.String())
}
