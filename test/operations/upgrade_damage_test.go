//go:build cluster

package operations

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

// damageSupersededValues damages another value on each replica of shard 0, and returns their node indexes.
func (f *upgradeFixture) damageSupersededValues(t *testing.T, store *client.Client) (indexes []int) {
	value := make([]byte, 200_000)
	for index := range 900 {
		_, _ = rand.Read(value)
		_, err := store.Put(f.newContext(), fmt.Append(nil, index%40), value)
		require.NoError(t, err)
	}
	for index, node := range f.Nodes() {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "shards", "0000", "*.segment"))
		require.NoError(t, err)
		if len(paths) == 0 {
			continue
		}
		file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damaged bytes"), int64(index+1)<<20)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		indexes = append(indexes, index)
	}
	return indexes
}

func (f *upgradeFixture) writeScrubbingProgram(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "rootdiff")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "#!/bin/sh\nexec %q \"$@\" --scrub-period 2s\n", f.current), 0o700))
	return path
}

// No other replica exists that could rebuild the damaged one.
func TestUpgradedSoleReplicaWithUnreadDamageKeepsServing(t *testing.T) {
	f := startReleasedCluster(t, buildPrograms(t), localcluster.Config{NodeCount: 2, ShardCount: 1, ReplicaCount: 1})
	store := f.newClient()
	indexes := f.damageSupersededValues(t, store)
	require.Len(t, indexes, 1)
	f.restartWith(indexes[0], f.writeScrubbingProgram(t))
	f.waitUntil(func(collect *assert.CollectT) { assert.Positive(collect, f.sumMetric("rootdiff_damaged_stores_total")) })
	time.Sleep(3 * time.Second) // The first attempts at a repair fail.
	require.Zero(t, f.sumMetric("rootdiff_damaged_replicas_total"))
	_, err := store.Put(f.newContext(), []byte("key"), []byte("value"))
	require.NoError(t, err)
}

// The released program has no scrub, so each of its replicas may have unread damage in a superseded value.
func TestUpgradeWithUnreadDamageKeepsServing(t *testing.T) {
	f := startReleasedCluster(t, buildPrograms(t), localcluster.Config{ShardCount: 1})
	store, scrubbingProgram := f.newClient(), f.writeScrubbingProgram(t)
	require.Len(t, f.damageSupersededValues(t, store), 3)

	f.restartWith(0, scrubbingProgram)
	f.waitUntil(func(collect *assert.CollectT) { assert.Positive(collect, f.sumMetric("rootdiff_damaged_stores_total")) })
	time.Sleep(3 * time.Second) // The first attempts at a repair fail, since the peers offer no history.
	require.Zero(t, f.sumMetric("rootdiff_damaged_replicas_total"))
	_, err := store.Put(f.newContext(), []byte("key"), []byte("value"))
	require.NoError(t, err)

	f.restartWith(1, scrubbingProgram)
	f.restartWith(2, scrubbingProgram)
	f.waitUntil(func(collect *assert.CollectT) {
		assert.GreaterOrEqual(collect, f.sumMetric("rootdiff_repaired_replicas_total"), 3.0)
	})
}
