//go:build cluster

package operations

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

func TestDiffFromHeldCursorResumesAfterItsTargetHasExpired(t *testing.T) {
	c := startCluster(t, localcluster.Config{ShardCount: 1, Retention: 2 * time.Second})
	store := c.newClient()
	putValue := func(key string, value []byte) {
		_, err := store.Put(c.newContext(), []byte(key), value)
		require.NoError(t, err)
	}
	readDiff := func(from client.Cursor) (cursors []client.Cursor, err error) {
		err = store.Diff(c.newContext(), client.DiffOptions{From: from}, func(page client.Page) error {
			cursors = append(cursors, page.Cursor)
			return nil
		})
		return cursors, err
	}
	putValue("clock", nil)
	held, err := readDiff("")
	require.NoError(t, err)
	stop := c.startFollower(client.FollowOptions{ConsumerName: "billing"}, func(context.Context, *client.Batch) error { return nil })
	c.waitUntil(func(collect *assert.CollectT) {
		assert.Contains(collect, c.requireExitCode(0, "consumer", "list"), "billing")
	})
	c.requireExitCode(0, "consumer", "hold", "billing", "--limit", "1h")
	stop()
	time.Sleep(18 * time.Second) // The held range ends after 15 s of silence.
	for index := range 8 {
		putValue(fmt.Sprint("label/", index), make([]byte, 500_000))
	}
	pages, err := readDiff(held[0])
	require.NoError(t, err)
	require.Greater(t, len(pages), 1)

	for deadline := time.Now().Add(20 * time.Second); err == nil && time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		putValue("clock", []byte(rand.Text()))
		_, err = readDiff(pages[0])
	}
	if err != nil {
		require.ErrorIs(t, err, client.ErrResnapshotRequired)
	}
	// On an overloaded machine the held range may end only after the target.
	knownbug.ExpectRace(t, "K29", err)
}
