//go:build cluster

package operations

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// damageSupersededValues damages another value on each replica of shard 0, and returns their node indexes.
func (f *upgradeFixture) damageSupersededValues() (indexes []int) {
	t := f.t
	value := make([]byte, 200_000)
	for index := range 900 {
		_, _ = rand.Read(value)
		_, err := f.plain.Put(f.newContext(), &v1.PutRequest{Key: fmt.Append(nil, index%40), Value: value})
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

func (f *upgradeFixture) writeScrubbingProgram() string {
	path := filepath.Join(f.t.TempDir(), "rootdiff")
	require.NoError(f.t, os.WriteFile(path, fmt.Appendf(nil, "#!/bin/sh\nexec %q \"$@\" --scrub-period 2s\n", f.current), 0o700))
	return path
}

// No other replica exists that could rebuild the damaged one.
func (f *upgradeFixture) testUnreadDamageOfSoleReplica() {
	require.Len(f.t, f.damageSupersededValues(), 1)
	f.stopAll(false)
	f.finishUpgrade(f.writeScrubbingProgram())
	f.waitUntil(func(collect *assert.CollectT) { assert.Positive(collect, f.sumMetric("rootdiff_damaged_stores_total")) })
	time.Sleep(3 * time.Second) // The first attempts at a repair fail.
	require.Zero(f.t, f.sumMetric("rootdiff_damaged_replicas_total"))
	_, err := f.store.Put(f.newContext(), []byte("key"), []byte("value"))
	require.NoError(f.t, err)
}

// The first release has no scrub, so each of its replicas may have unread damage in a superseded value.
func (f *upgradeFixture) testUnreadDamage() {
	require.Len(f.t, f.damageSupersededValues(), 3)
	f.stopAll(false)
	f.finishUpgrade(f.writeScrubbingProgram())
	f.waitUntil(func(collect *assert.CollectT) { assert.Positive(collect, f.sumMetric("rootdiff_damaged_stores_total")) })
	_, err := f.store.Put(f.newContext(), []byte("key"), []byte("value"))
	require.NoError(f.t, err)
	f.waitUntil(func(collect *assert.CollectT) {
		assert.GreaterOrEqual(collect, f.sumMetric("rootdiff_repaired_replicas_total"), 3.0)
	})
	require.Zero(f.t, f.sumMetric("rootdiff_damaged_replicas_total"))
}
