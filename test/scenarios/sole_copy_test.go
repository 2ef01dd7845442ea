//go:build cluster

package scenarios

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

func TestSoleReplicaSurvivesDamageInASupersededLogRecord(t *testing.T) {
	c := startParallel(t, localcluster.Config{NodeCount: 1, ShardCount: 1, ExtraArguments: []string{"--scrub-period", "2s"}})
	c.PutKeys("parcel/", 100, 1024)
	path := filepath.Join(c.Nodes()[0].DataDirectory, "log", "0000000000000001.log")
	flipBit(t, path, 200)
	WaitUntil(t, Timeout, func() error {
		require.NoError(t, c.Err())
		if _, err := os.Stat(path); err == nil {
			return fmt.Errorf("%s still exists", path)
		}
		return nil
	})
	c.Kill(0)
	c.StartNodes(0)
	c.PutKeys("later/", 100, 64)
	c.VerifyReplicas()
}

func TestSoleReplicaSurvivesDamageInAnIdempotencyFile(t *testing.T) {
	const keyCount = 6000
	c, key := startParallel(t, localcluster.Config{NodeCount: 1, ShardCount: 1}), []byte("counter")
	writeAll := func() {
		for index := range keyCount {
			require.NoError(t, c.Client.PutAsync(t.Context(), key, fmt.Append(nil, index), nil, client.WithIdempotencyKey(fmt.Sprint(index))))
		}
		require.NoError(t, c.Client.Flush(c.newContext()))
	}
	writeAll()
	_, err := c.Client.Delete(t.Context(), key)
	require.NoError(t, err)
	// The stop waits for the file, but only a later write makes the state name it.
	for range 2 {
		time.Sleep(200 * time.Millisecond)
		c.PutKeys("parcel/", 10, 64)
	}
	require.NoError(t, c.Terminate(0))
	paths, err := filepath.Glob(filepath.Join(c.Nodes()[0].DataDirectory, "shards", "0000", "idempotency", "*.run"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	flipBit(t, paths[0], 50_000)
	c.StartNodes(0)
	writeAll()
	c.VerifyReplicas()
}

// The restored disk serves only after a confirmation. The shard has then lost sequence numbers of the client's session.
func TestSessionContinuesAfterASoleReplicaIsRolledBack(t *testing.T) {
	c := startParallel(t, localcluster.Config{NodeCount: 1, ShardCount: 1})
	node, image := c.Nodes()[0], filepath.Join(t.TempDir(), "image")
	c.PutKeys("parcel/", 1, 8)
	require.NoError(t, c.Terminate(0))
	require.NoError(t, os.CopyFS(image, os.DirFS(node.DataDirectory)))
	c.StartNodes(0)
	c.PutKeys("lost/", 1, 8)
	powerOffNodes(c, 0)
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	require.NoError(t, os.Rename(image, node.DataDirectory))
	c.StartNodes(0)
	verifyUnavailable(c, "parcel/0000000")
	confirmRebootedDisk(c, 0, 0) // The operator accepts the loss.
	_, err := c.NewClient().Put(c.newContext(), []byte("other"), []byte("value"))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err = c.Client.Put(ctx, []byte("later"), []byte("value"))
	require.NoError(t, err)
}

// The deleted segments hold no version, but the only shard state that the truncated logs continue.
func TestShardRecoversIfEveryReplicaLosesItsNewestSegment(t *testing.T) {
	c, key := startParallel(t, localcluster.Config{NodeCount: 1, ShardCount: 1}), []byte("key")
	listSegments := func() []string {
		return slices.DeleteFunc(listShardFiles(c, 0), func(path string) bool { return filepath.Ext(path) != ".segment" })
	}
	for range 2 {
		_, err := c.Client.Put(c.newContext(), key, []byte("unchanged"))
		require.NoError(t, err)
		require.NoError(t, c.Terminate(0))
		c.StartNodes(0)
	}
	// The log is truncated twice a second.
	c.WaitUntilHealthy()
	time.Sleep(2 * time.Second)
	c.Kill(0)
	segments := listSegments()
	require.Greater(t, len(segments), 1)
	require.NoError(t, os.Remove(segments[len(segments)-1]))
	c.StartNodes(0)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := c.Client.Get(ctx, key)
	knownbug.ExpectFailure(t, "storage-2", err)
}
