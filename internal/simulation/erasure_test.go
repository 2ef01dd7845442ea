//go:build simulation

package simulation

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/node/server"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/simulation/disk"
)

const (
	erasureRetention = 10 * time.Second
	// erasureTimeout is the retention, the margin of its horizon, and the default erasure delay.
	erasureTimeout = 2*erasureRetention + 3*time.Second
)

// findFiles returns the files under path that have a part of value, which is random and therefore not compressed.
func findFiles(filesystem vfs.FS, path string, value []byte) (paths []string) {
	if info, err := filesystem.Stat(path); err == nil && info.IsDir() {
		names, _ := filesystem.List(path) // The node may delete a path meanwhile.
		for _, name := range names {
			paths = append(paths, findFiles(filesystem, filesystem.PathJoin(path, name), value)...)
		}
	} else if file, err := filesystem.Open(path); err == nil {
		defer file.Close()
		if data, _ := io.ReadAll(file); bytes.Contains(data, value[100:116]) || bytes.Contains(data, value[1000:1016]) {
			paths = append(paths, path)
		}
	}
	return paths
}

// deleteTracedValue writes and, after lifetime, deletes a value. It returns a search for it in the running nodes.
func (w expiryWorkload) deleteTracedValue(lifetime time.Duration) (listFiles func() []string) {
	value := make([]byte, 2048)
	rand.Read(value)
	listFiles = func() (paths []string) {
		for index := range w.ListNodes() {
			if w.IsRunning(index) {
				for _, path := range findFiles(w.getNode(index).disk, disk.DataDirectory, value) {
					paths = append(paths, fmt.Sprintf("node%d:%s", index+1, path))
				}
			}
		}
		return paths
	}
	_, err := w.store.Put(w.t.Context(), []byte("traced"), value)
	require.NoError(w.t, err)
	time.Sleep(lifetime)
	require.NotEmpty(w.t, listFiles())
	_, err = w.store.Delete(w.t.Context(), []byte("traced"))
	require.NoError(w.t, err)
	return listFiles
}

func TestDeletedValueLeavesEveryFile(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		w := startExpiryWorkload(t, Config{NodeCount: 3, ShardCount: 2, Retention: erasureRetention})
		w.putRecords("kept", 200, time.Now())
		for _, lifetime := range []time.Duration{time.Second, 30 * time.Second} {
			listFiles := w.deleteTracedValue(lifetime)
			time.Sleep(erasureTimeout)
			require.Empty(t, listFiles(), "an idle cluster, after a lifetime of %s", lifetime)
		}

		ctx, stopWriter := context.WithCancel(t.Context())
		var writer sync.WaitGroup
		writer.Go(func() {
			for count := 0; wait.Sleep(ctx, 40*time.Millisecond); count++ {
				_, err := w.store.Put(t.Context(), fmt.Append(nil, "busy/", count%500), bytes.Repeat([]byte(rand.Text()), 40))
				assert.NoError(t, err)
			}
		})
		listFiles := w.deleteTracedValue(5 * time.Second)
		time.Sleep(erasureTimeout)
		require.Empty(t, listFiles(), "a busy cluster")
		stopWriter()
		writer.Wait()

		w.Kill(2)
		listFiles = w.deleteTracedValue(time.Second)
		time.Sleep(erasureTimeout + time.Minute)
		require.Empty(t, listFiles(), "with a node down")
		require.NoError(t, w.Restart(2))
		w.WaitUntilHealthy()

		listFiles = w.deleteTracedValue(10 * time.Second)
		time.Sleep(time.Second)
		w.Kill(2)
		time.Sleep(erasureTimeout)
		require.NoError(t, w.Restart(2))
		time.Sleep(erasureTimeout)
		require.Empty(t, listFiles(), "after a restart")
		require.Equal(t, 200, w.countRecords("kept"))
	})
}

// erase-1: the delay includes the lag of a root's expiry, which is largest in a shard with few entries.
func TestQuietShardErasesWithinAShortDelay(t *testing.T) {
	const erasureDelay = 5 * time.Second
	for _, retention := range []time.Duration{6 * time.Second, 2 * time.Minute} {
		t.Run(retention.String(), func(t *testing.T) {
			RunTest(t, Options{}, func(t *testing.T) {
				w := startExpiryWorkload(t, Config{NodeCount: 3, ShardCount: 1, Retention: retention,
					ConfigureNode: func(_ int, config *server.Config) { config.ErasureDelay = erasureDelay }})
				// The lifetimes vary the phase of each deletion, and the later writes keep roots that have not expired.
				var searches sync.WaitGroup
				for index := range 8 {
					listFiles := w.deleteTracedValue(3*time.Second + time.Duration(index)*370*time.Millisecond)
					searches.Go(func() {
						time.Sleep(retention + wire.GetRetentionMargin(retention) + erasureDelay)
						assert.Empty(t, listFiles(), "value %d", index)
					})
				}
				searches.Wait()
			})
		})
	}
}
