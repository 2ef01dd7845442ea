//go:build cluster

package operations

import (
	"context"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/test/planted"
)

// followArchive keeps a consumer running while the archive changes, and stops it before it can report
// its last cursors. It returns the version that the consumer has.
func (a *archive) followArchive(options client.FollowOptions) archiveVersion {
	var mutex sync.Mutex
	roots := map[uint32]client.ShardRoot{}
	options.Prefixes = [][]byte{[]byte(archivePrefix)}
	stop := a.startFollower(options, func(_ context.Context, batch *client.Batch) error {
		mutex.Lock()
		defer mutex.Unlock()
		if batch.Done && batch.Shard >= checkedShardCount {
			roots[batch.Shard] = client.ShardRoot{Shard: batch.Shard, Root: batch.Root, Cursor: batch.Cursor}
		}
		return nil
	})
	time.Sleep(2500 * time.Millisecond)
	a.addVersion(2000)
	a.waitUntil(func(collect *assert.CollectT) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, expected := range a.versions[len(a.versions)-1].roots {
			assert.Equal(collect, expected.Root, roots[expected.Shard].Root)
		}
	})
	stop()
	return archiveVersion{contents: maps.Clone(a.contents), roots: slices.Collect(maps.Values(roots))}
}

// dropExpiredRoots returns version with only the roots that are still served.
func (a *archive) dropExpiredRoots(version archiveVersion) archiveVersion {
	version.roots = slices.DeleteFunc(slices.Clone(version.roots), func(root client.ShardRoot) bool {
		options := client.DiffOptions{Shard: root.Shard, From: root.Cursor, Prefixes: [][]byte{[]byte(archivePrefix)}, KeysOnly: true}
		err := a.store.Diff(a.newContext(), options, func(client.Page) error { return nil })
		if err != nil {
			require.ErrorIs(a.t, err, client.ErrResnapshotRequired)
		}
		return err != nil
	})
	return version
}

// waitForExpiry keeps writing until every root of version is refused.
func (a *archive) waitForExpiry(version archiveVersion) {
	for deadline := time.Now().Add(waitTimeout); len(a.dropExpiredRoots(version).roots) > 0; time.Sleep(200 * time.Millisecond) {
		require.True(a.t, time.Now().Before(deadline), "the roots did not expire")
		a.addVersion(1000)
	}
}

func TestHeldCursorsOutliveRetentionRestartsAndRebuilds(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "rootdiff")
	require.NoError(t, planted.Build(binary, []string{failpoint.SmallLimits}))
	c := startCluster(t, localcluster.Config{Binary: binary, ShardCount: shardCount, Retention: 10 * time.Second})
	data := &archive{cluster: c, store: c.newClient(), random: rand.New(rand.NewPCG(1, 2)), contents: map[string]string{}}
	data.addVersion(20_000)
	unheldVersion := data.versions[0]
	data.addVersion(2000)
	c.requireExitCode(3, "consumer", "hold", "search", "--limit", "1h")
	searchVersion := data.followArchive(client.FollowOptions{ConsumerName: "search"})
	c.requireExitCode(2, "consumer", "hold", "search", "--limit", "5s")
	c.requireExitCode(0, "consumer", "hold", "search", "--limit", "1h")
	billingVersion := data.followArchive(client.FollowOptions{Group: "billing", StoreCursors: true})
	assert.Regexp(t, `(?m)^billing .* ago +1h0m0s `, c.requireExitCode(0, "consumer", "hold", "billing", "--limit", "1h"))
	c.requireExitCode(4, "consumer", "remove", "billing")

	// The holds end where the consumers stopped, so the history after that expires.
	for deadline := time.Now().Add(18 * time.Second); time.Now().Before(deadline); time.Sleep(300 * time.Millisecond) {
		data.addVersion(1000)
	}
	data.waitForExpiry(unheldVersion)
	// A hold does not postpone that. The limit is that of roots_expire: the retention, its margin and 3 s.
	expiredVersion := data.versions[len(data.versions)-1]
	data.addVersion(1000)
	for deadline := time.Now().Add(15 * time.Second); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		data.addVersion(1000)
	}
	require.Empty(t, data.dropExpiredRoots(expiredVersion).roots, "roots of held shards outlived the retention")
	data.versions = []archiveVersion{searchVersion, billingVersion}
	data.verifyDiffs()
	assert.Positive(t, c.sumMetric("rootdiff_cluster_max_held_bytes"))
	assert.Greater(t, c.sumMetric("rootdiff_cluster_max_hold_usage_ratio"), 0.005)
	assert.Zero(t, c.sumMetric("rootdiff_cluster_max_unheld_consumer_lag_seconds"))
	t.Log("\n" + c.requireExitCode(0, "consumer", "list"))

	for index, node := range c.Nodes() {
		c.Kill(index)
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, c.Restart(index))
		require.NoError(t, c.WaitUntilReady(c.newContext()))
		c.waitUntilSettled(func(*assert.CollectT, nodeStatus) {})
	}
	data.verifyDiffs()
	for index := range c.Nodes() {
		require.NoError(t, c.Restart(index))
	}
	require.NoError(t, c.WaitUntilReady(c.newContext()))
	data.verifyDiffs()

	c.requireExitCode(0, "consumer", "release", "search")
	c.requireExitCode(3, "consumer", "release", "search")
	data.waitForExpiry(searchVersion)
	data.versions = []archiveVersion{billingVersion}
	data.verifyDiffs()

	// The group's return widens its hold over expired roots. Each is refused, or exact if its files are still whole.
	var mutex sync.Mutex
	resume, contents := make(chan struct{}), maps.Clone(billingVersion.contents)
	c.startFollower(client.FollowOptions{Group: "billing", StoreCursors: true, Prefixes: [][]byte{[]byte(archivePrefix)}}, func(ctx context.Context, batch *client.Batch) error {
		select {
		case <-resume:
		case <-ctx.Done():
		}
		assert.False(t, batch.SnapshotBegin)
		mutex.Lock()
		defer mutex.Unlock()
		for _, change := range batch.Changes {
			contents[string(change.Key)] = string(change.Value)
			if change.Kind == client.ChangeDelete {
				delete(contents, string(change.Key))
			}
		}
		return nil
	})
	time.Sleep(4 * time.Second)
	data.addVersion(1000)
	expiredVersion.mayBeRefused = true
	data.versions = []archiveVersion{expiredVersion}
	data.verifyDiffs()
	close(resume)
	c.waitUntil(func(collect *assert.CollectT) {
		mutex.Lock()
		defer mutex.Unlock()
		assert.True(collect, maps.Equal(data.contents, contents))
	})
}
