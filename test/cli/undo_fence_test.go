package cli_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

func TestUndoFencesAnInterruptedRunInEveryShard(t *testing.T) {
	for name, flags := range map[string][]string{"forced": {"--force"}, "without a key to confirm": nil} {
		t.Run(name, func(t *testing.T) {
			s := newBulkShell(t).withEmptyCluster(shardCount)
			s.writeFile("token", s.runCommand("token", "create", "loader", "--rights=read,write", "--prefix=bulk/"))
			run := s.beginRun("undo", client.OperationOptions{})
			s.runCommand(append([]string{"undo", "undo", "--prefix=bulk/", "--token-file=token"}, flags...)...)
			for index := bulkKeyCount - 1; index >= 0; index -= 7 {
				require.ErrorIs(t, s.sendWriteStep(run, fmt.Sprintf("bulk/%03d", index), "imported", false), client.ErrConditionFailed)
			}
			require.Zero(t, s.countKeys(""))
		})
	}
}

func TestRefusedUndoFencesNoWrite(t *testing.T) {
	s := newBulkShell(t)
	run := s.beginRun("undo", client.OperationOptions{})
	require.NoError(t, s.sendWriteStep(run, "first", "imported", false))
	s.expectError(exitUsage, "pass --force", "undo", "undo")
	s.expectError(exitUsage, "the file exists", "undo", "undo", "--force", "--undo-file=bulk.csv")
	s.runReadOnlyUndo("undo")
	s.withEmptyCluster(1).expectExitCode(exitResnapshot, "undo", "undo", "--force")
	require.NoError(t, s.sendWriteStep(run, lastBulkKey, "imported", false))
}

func TestUndoOfACopiedFileEndsTheRunningCommand(t *testing.T) {
	s := newBulkShell(t)
	require.Equal(t, exitConditionFailed, s.startBulkWrite("import", "bulk.csv", "--undo-file=undo").finishAfter(func() {
		require.Positive(t, s.runUndo(s.writeFile("copy", s.readFile("undo"))))
	}))
	require.Zero(t, s.countKeys(""))
}

func TestRunningCommandOutlivesTheStartOfAnother(t *testing.T) {
	s := newBulkShell(t)
	command := s.newCommand("import")
	command.Stdin = nil
	input, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = io.WriteString(input, singleRecordCSV)
	require.NoError(t, err)
	s.waitUntil(func() bool { return s.countKeys("") == 1 })
	s.importAndRevert("other", "imported")
	_, err = io.WriteString(input, "gate,open\n")
	require.NoError(t, errors.Join(err, input.Close(), command.Wait()))
	require.Equal(t, "dock\treserved\ngate\topen\n", s.runCommand("scan"))
}

func TestLaterCommandExcludesStepsThatAProxyDeliversLate(t *testing.T) {
	for name, test := range map[string]struct {
		arguments     []string
		expectedValue string
	}{
		"undo":   {[]string{"undo", "copy", "--force"}, ""},
		"del":    {[]string{"del", "--prefix=bulk/", "--force"}, ""},
		"import": {[]string{"import", "later.csv"}, "later"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBulkShell(t).withCluster(clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: 1, Proxies: true}))
			s.writeFile("later.csv", strings.ReplaceAll(s.readFile("bulk.csv"), "imported", "later"))
			process := s.startBulkWrite("import", "bulk.csv", "--undo-file=undo")
			const proxyDelay = 2 * time.Second
			s.cluster.Network.SetDelay(localcluster.Clients, proxyDelay)
			time.Sleep(500 * time.Millisecond) // The import sends its next step every 50 ms.
			// After a kill, the end of the connection would follow the step and usually cancel it.
			require.NoError(t, process.command.Process.Signal(syscall.SIGSTOP))
			defer process.stopProcess(os.Kill)
			s.writeFile("copy", s.readFile("undo"))
			s.cluster.Network.Heal() // The bytes in the proxy keep their delay.
			s.runCommand(test.arguments...)
			expected := s.runCommand("scan")
			time.Sleep(proxyDelay)
			require.Equal(t, expected, s.runCommand("scan"))
			require.Equal(t, strings.Count(expected, "\n"), strings.Count(expected, "\t"+test.expectedValue+"\n"))
		})
	}
}

func TestSmallImportExcludesDelayedStepsOnItsKeys(t *testing.T) {
	s := newBulkShell(t).withEmptyCluster(shardCount)
	s.runCommand("import", s.writeFile("one.csv", singleRecordCSV), "--undo-file=undo")
	// Only the shard of its key has begun the operation, and the undo covers all shards.
	_, err := s.client.GetOperationStatus(t.Context(), s.readUndoFile("undo").OperationID)
	require.ErrorIs(t, err, client.ErrResnapshotRequired)
	s.markInterrupted()
	run, err := s.client.BeginOperation(t.Context(), client.OperationOptions{ID: s.readUndoFile("undo").OperationID})
	require.NoError(t, err)
	s.runCommand("import", "one.csv", "--undo-file=undo")
	require.ErrorIs(t, s.sendWriteStep(run, "dock", "delayed", false), client.ErrConditionFailed)
	require.Equal(t, 1, s.runUndo("undo"))
}
