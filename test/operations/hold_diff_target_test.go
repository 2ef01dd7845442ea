//go:build cluster

package operations

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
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
	var held atomic.Value
	stop := c.startFollower(client.FollowOptions{ConsumerName: "billing"}, func(_ context.Context, batch *client.Batch) error {
		held.Store(batch.Cursor)
		return nil
	})
	c.waitUntil(func(collect *assert.CollectT) {
		assert.Contains(collect, c.requireExitCode(0, "consumer", "list"), "billing")
		assert.NotNil(collect, held.Load())
	})
	c.requireExitCode(0, "consumer", "hold", "billing", "--limit", "1h")
	stop()
	time.Sleep(18 * time.Second) // The held range ends after 15 s of silence.
	for index := range 8 {
		putValue(fmt.Sprint("label/", index), make([]byte, 500_000))
	}
	pages, err := readDiff(held.Load().(client.Cursor))
	require.NoError(t, err)
	require.Greater(t, len(pages), 1)

	// The slot closes again within this time. The diffs have no slot, so they do not keep it open.
	info, err := client.ParseCursor(pages[0])
	require.NoError(t, err)
	info.Slot = client.SlotID{}
	for deadline := time.Now().Add(25 * time.Second); time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		putValue("clock", []byte(rand.Text()))
		_, err = readDiff(info.GetCursor())
		require.NoError(t, err)
	}
	_, err = readDiff(pages[0])
	require.NoError(t, err)
}
