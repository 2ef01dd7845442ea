//go:build netns && linux

package netns

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
	"github.com/fourwinds-freight/rootdiff/test/scenarios"
)

func TestCommandFilesSurvivePowerLoss(t *testing.T) {
	t.Parallel()
	const keyCount = 100
	c, disks := startOnDisks(t, localcluster.Config{ShardCount: 2})
	c.PutKeys("events/", keyCount, 10)
	newCommand := func(arguments ...string) *exec.Cmd {
		return exec.CommandContext(t.Context(), clustertest.GetBinary(t), append(arguments, "--timeout", scenarios.Timeout.String(), "--endpoints", strings.Join(c.Endpoints(), ","))...)
	}
	archivePath, undoPath := filepath.Join(disks[0].mountPath, "archive.jsonl"), filepath.Join(disks[0].mountPath, "deletion.undo")
	isArchiveComplete := func() bool {
		data, _ := os.ReadFile(archivePath)
		return bytes.Count(data, []byte(`"kind"`)) >= keyCount
	}
	archive, err := os.Create(archivePath)
	require.NoError(t, err)
	follower := newCommand("follow", "--group=archive", "--prefix=events/")
	follower.Stdout = archive
	require.NoError(t, follower.Start())
	require.NoError(t, archive.Close())
	require.Eventually(t, isArchiveComplete, scenarios.Timeout, 10*time.Millisecond)
	require.NoError(t, follower.Process.Signal(syscall.SIGTERM))
	require.NoError(t, follower.Wait())
	require.NoError(t, newCommand("del", "--prefix=events/", "--force", "--undo-file", undoPath).Run())

	cutPower(t, c, disks)
	t.Run("follow", func(t *testing.T) { require.True(t, isArchiveComplete()) })
	t.Run("undo", func(t *testing.T) {
		output, err := newCommand("undo", undoPath, "--force", "--undo-file", os.DevNull).CombinedOutput()
		require.NoError(t, err, string(output))
		require.Equal(t, "reverted 100 keys\n", string(output))
	})
}
