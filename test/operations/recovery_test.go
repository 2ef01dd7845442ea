//go:build cluster

package operations

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

// TestLostQuorumRunbook follows docs/operations.md after two of three nodes, which had a write that the third lacks, are lost.
func TestLostQuorumRunbook(t *testing.T) {
	const exitUsage, exitConditionFailed, exitResnapshot = 2, 4, 6
	var exitCount atomic.Int32
	c := startCluster(t, localcluster.Config{ShardCount: 2, OnExit: func(int, error) { exitCount.Add(1) }})
	store, lostNodes := c.newClient(), c.formatID(0)+","+c.formatID(1)
	putKey := func(key, value string) (cursor string) {
		result, err := store.Put(c.newContext(), []byte("{tag}"+key), []byte(value))
		require.NoError(t, err)
		roots, err := store.ListShards(c.newContext(), result.Shard)
		require.NoError(t, err)
		return string(roots[0].Cursor)
	}
	survivingCursor := putKey("invoice", "kept")
	var followed atomic.Value
	go func() {
		_ = c.newClient().Follow(t.Context(), client.FollowOptions{AllowResnapshot: true}, func(_ context.Context, batch *client.Batch) error {
			for _, change := range batch.Changes {
				if string(change.Key) == "{tag}invoice" {
					followed.Store(string(change.Value))
				}
			}
			return nil
		})
	}()
	require.NoError(t, c.WaitUntilReplicated(c.newContext()))
	assert.Contains(t, c.requireExitCode(exitConditionFailed, "cluster", "recover", "--lost-nodes", lostNodes, "--force"), "answers")
	require.NoError(t, c.Terminate(2))
	lostCursor := putKey("invoice", "lost")
	c.waitUntil(func(t *assert.CollectT) { assert.Equal(t, "lost", followed.Load()) })
	c.Kill(0)
	c.Kill(1)
	require.NoError(t, c.Restart(2))

	c.waitUntil(func(t *assert.CollectT) {
		var plan struct{ Groups []struct{ Action string } }
		c.decodeOutput(t, &plan, "cluster", "recover", "--lost-nodes", lostNodes, "--dry-run")
		assert.Equal(t, []struct{ Action string }{{"restart"}, {"restart"}, {"restart"}}, plan.Groups)
	})
	assert.Contains(t, c.requireExitCode(exitUsage, "cluster", "recover", "--lost-nodes", lostNodes), "--force")
	assert.Contains(t, c.requireExitCode(0, "cluster", "recover", "--lost-nodes", lostNodes, "--force"), "Restarted 3 groups")
	assert.Contains(t, c.requireExitCode(0, "cluster", "recover", "--lost-nodes", lostNodes, "--force"), "No group was restarted")
	assert.Contains(t, c.requireExitCode(0, "status"), "confirm-metadata")
	c.requireExitCode(0, "cluster", "confirm-metadata", "--force")
	assert.NotContains(t, c.requireExitCode(0, "status"), "confirm-metadata")

	putKey("later", "written by the same client")
	c.waitUntil(func(t *assert.CollectT) { assert.Equal(t, "kept", followed.Load()) })
	assert.Contains(t, c.requireExitCode(0, "diff", "--from", survivingCursor), "written by the same client")
	c.requireExitCode(exitResnapshot, "diff", "--from", lostCursor)

	for index, node := range c.Nodes()[:2] {
		require.NoError(t, c.Restart(index))
		c.waitUntil(func(t *assert.CollectT) { assert.False(t, c.IsRunning(index)) })
		assert.Contains(t, fmt.Sprint(node.ReadLogTail()), "is no survivor")
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, c.Restart(index))
	}
	c.waitUntil(func(t *assert.CollectT) {
		var status struct {
			IsHealthy bool `json:"is_healthy"`
			Nodes     []struct{ ID uint32 }
		}
		c.decodeOutput(t, &status, "status")
		assert.True(t, status.IsHealthy)
		assert.Len(t, status.Nodes, 3)
	})
	assert.EqualValues(t, 2, exitCount.Load())
	c.Kill(2)
	assert.Equal(t, "kept\n", c.requireExitCode(0, "get", "{tag}invoice"))
}

// One import runs across a recovery that loses some of its writes, and another is killed before it.
func TestImportDoesNotSucceedWithoutItsLostLines(t *testing.T) {
	const exitOutcomeUnknown, lineCount = 7, 2000
	c := startCluster(t, localcluster.Config{ShardCount: 2, OnExit: func(int, error) {}})
	startImport := func(input io.Reader, arguments ...string) (*exec.Cmd, *bytes.Buffer) {
		command := exec.CommandContext(t.Context(), clustertest.GetBinary(t),
			append([]string{"import", "--undo-file", os.DevNull, "--endpoints", strings.Join(c.Endpoints(), ",")}, arguments...)...)
		output := &bytes.Buffer{}
		command.Stdin, command.Stderr = input, output
		require.NoError(t, command.Start())
		return command, output
	}
	var lines []byte
	for index := range lineCount {
		lines = fmt.Appendf(lines, `{"key":"file/%d","value":""}`+"\n", index)
	}
	path := filepath.Join(t.TempDir(), "input.jsonl")
	require.NoError(t, os.WriteFile(path, lines, 0o600))
	require.NoError(t, c.WaitUntilReplicated(c.newContext()))
	require.NoError(t, c.Terminate(2))

	pipeReader, pipeWriter, err := os.Pipe()
	require.NoError(t, err)
	defer pipeReader.Close()
	running, runningOutput := startImport(pipeReader)
	_, err = pipeWriter.WriteString(`{"key":"piped","value":""}` + "\n")
	require.NoError(t, err)
	killed, _ := startImport(nil, path, "--resume", "--rate", "20")
	c.waitUntil(func(t *assert.CollectT) {
		var saved struct{ Progress int }
		data, _ := os.ReadFile(path + ".resume") // It may not exist yet.
		assert.NoError(t, json.Unmarshal(data, &saved))
		assert.Greater(t, saved.Progress, 1)
		output, exitCode := c.runCommand("get", "piped")
		assert.Zero(t, exitCode, output)
	})
	require.NoError(t, killed.Process.Kill())
	require.Error(t, killed.Wait())
	c.Kill(0)
	c.Kill(1)
	require.NoError(t, c.Restart(2))
	c.waitUntil(func(t *assert.CollectT) {
		output, exitCode := c.runCommand("cluster", "recover", "--lost-nodes", c.formatID(0)+","+c.formatID(1), "--force")
		assert.Zero(t, exitCode, output)
	})
	require.Empty(t, c.requireExitCode(0, "scan"))

	require.NoError(t, pipeWriter.Close())
	_ = running.Wait() // The exit code is compared below.
	assert.Equal(t, exitOutcomeUnknown, running.ProcessState.ExitCode())
	assert.Contains(t, runningOutput.String(), "import the whole input again")
	c.requireExitCode(0, "import", path, "--resume", "--undo-file", os.DevNull)
	assert.Equal(t, lineCount, strings.Count(c.requireExitCode(0, "scan", "file/"), "\n"))
}
