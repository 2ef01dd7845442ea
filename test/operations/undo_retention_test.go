//go:build cluster

package operations

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

func TestDeletionRefusesAnUndoFileWhoseRootsAreOnlyHeld(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1, ShardCount: 1, Retention: 10 * time.Second})
	store, undoPath := c.newClient(), filepath.Join(t.TempDir(), "undo")
	c.requireExitCode(0, "put", "queue/a", "earlier")
	var heldCursor client.Cursor
	ctx, stopFollow := context.WithCancel(c.newContext())
	defer stopFollow()
	require.ErrorIs(t, store.Follow(ctx, client.FollowOptions{Group: "billing", StoreCursors: true}, func(_ context.Context, batch *client.Batch) error {
		if heldCursor = batch.Cursor; batch.CaughtUp {
			stopFollow()
		}
		return nil
	}), context.Canceled)
	c.requireExitCode(0, "consumer", "hold", "billing", "--limit", "1h")

	arguments := []string{"del", "--prefix=queue/", "--force", "--undo-file", undoPath}
	c.requireExitCode(0, arguments...)
	content, err := os.ReadFile(undoPath)
	require.NoError(t, err)
	firstLine, _, _ := strings.Cut(string(content), "\n") // A killed command leaves only this line.
	require.NoError(t, os.WriteFile(undoPath, fmt.Appendln(nil, firstLine), 0o600))
	c.requireExitCode(0, "put", "queue/a", "earlier")
	c.waitUntil(func(collect *assert.CollectT) {
		_, exitCode := c.runCommand("undo", undoPath, "--dry-run")
		assert.Equal(collect, 6, exitCode)
	})
	require.NoError(t, store.Diff(c.newContext(), client.DiffOptions{From: heldCursor}, func(client.Page) error { return nil }))

	require.Contains(t, c.requireExitCode(2, arguments...), "no longer retained")
	c.requireExitCode(0, "get", "queue/a")
}
