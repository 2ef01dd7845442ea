//go:build simulation

package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/node/server"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/simulation/disk"
)

// The only survivor loses power after ever more of a recovery's disk operations.
func TestRecoverAfterAPowerLossAtEachStep(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		l := newSingleShardLoss(t, Config{NodeCount: 3, ShardCount: 1})
		survivor, survivorID := l.survivors[0], l.status.Shards[0].NodeIds[2]
		cursor := l.putKey("a", "1")
		l.putKey("b", "2")
		time.Sleep(time.Second)
		l.killLostNodes()
		for operationCount := 0; ; operationCount += 1 + rand.IntN(3) {
			ended := make(chan error, 1)
			go func() {
				_, err := l.callRecover(l.request)
				ended <- err
			}()
			for index := 0; index < operationCount && len(ended) == 0; index++ {
				select {
				case <-l.cluster.getNode(survivor).disk.GetNextOperation():
				case <-time.After(time.Second):
				}
			}
			_, err := l.cluster.CutPower(t.Context(), l.survivors)
			require.NoError(t, errors.Join(err, l.cluster.Restart(survivor)))
			time.Sleep(time.Second)
			l.confirmDisk(survivorID)
			if <-ended == nil {
				break
			}
		}
		l.putKey("c", "3")
		l.requireDiff(cursor, map[string]string{"b": "2", "c": "3"})
		l.replaceLostNodes()
	})
}

// startSlowRepairLoss starts a cluster with one shard, whose history takes a replica about a minute to fetch once it has large values.
func startSlowRepairLoss(t *testing.T) *singleShardLoss {
	return newSingleShardLoss(t, Config{NodeCount: 3, ShardCount: 1, ConfigureNode: func(_ int, config *server.Config) { config.RepairBytesPerSecond = 256 << 10 }})
}

// putLargeValues returns the last value of each key, and a time whose second precedes the writes and follows all earlier ones.
func (l *singleShardLoss) putLargeValues() (values map[string]string, earlierTime time.Time) {
	time.Sleep(2 * time.Second)
	values, earlierTime = map[string]string{}, time.Now().Add(-time.Second)
	source := rand.NewChaCha8([32]byte{})
	for index := range 120 {
		key, value := fmt.Sprint("large", index%30), make([]byte, 100<<10)
		_, _ = source.Read(value)
		l.putKey(key, string(value))
		values[key] = string(value)
	}
	return values, earlierTime
}

// eraseDisk returns once the node votes again and is fetching its history.
func (l *singleShardLoss) eraseDisk(index int) {
	l.cluster.Kill(index)
	require.NoError(l.t, errors.Join(l.cluster.GetDisk(index).Erase(), l.cluster.Restart(index)))
	require.EventuallyWithT(l.t, func(t *assert.CollectT) {
		assert.NoError(t, l.callNode((index+1)%len(l.status.Nodes), func(ctx context.Context, admin rootdiffv1.AdminClient) error {
			status, err := admin.Status(ctx, &rootdiffv1.StatusRequest{AllShards: true})
			require.NoError(t, err)
			assert.Contains(t, strings.Join(status.Shards[0].Problems, ""), "fetching the history")
			assert.Len(t, status.Metadata.CaughtUpNodeIds, 3)
			return nil
		}))
	}, time.Minute, 100*time.Millisecond)
}

// The best replica votes already, and is still fetching its history.
func TestRecoverFromAReplicaWithPartialHistory(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		l := startSlowRepairLoss(t)
		early := l.putKey("a", "1")
		expected, earlyTime := l.putLargeValues()
		l.eraseDisk(l.survivors[0])
		last := l.putKey("b", "2")
		time.Sleep(500 * time.Millisecond)
		l.killLostNodes()
		l.requireRecovery()
		time.Sleep(2 * time.Second)
		lateTime := time.Now().Add(-time.Second)
		l.putKey("c", "3")
		expected["a"], expected["b"], expected["c"] = "1", "2", "3"
		l.requireDiff(last, map[string]string{"c": "3"})
		l.replaceLostNodes()
		l.requireDiff(last, map[string]string{"c": "3"})
		l.requireDiff("", expected)
		_, err := l.readDiff(early)
		require.ErrorIs(t, err, client.ErrResnapshotRequired)

		// The oldest surviving root does not stand in for the seconds before it.
		_, err = l.store.GetAt(t.Context(), []byte(l.tag+"large0"), earlyTime)
		require.ErrorIs(t, err, client.ErrResnapshotRequired)
		record, err := l.store.GetAt(t.Context(), []byte(l.tag+"b"), lateTime)
		require.NoError(t, err)
		require.Equal(t, "2", string(record.Value))
		_, err = l.store.GetAt(t.Context(), []byte(l.tag+"c"), lateTime)
		require.ErrorIs(t, err, client.ErrNotFound)
		var versions []string
		for version, err := range l.store.History(t.Context(), []byte(l.tag+"a"), time.Time{}) {
			require.NoError(t, err)
			versions = append(versions, string(version.Value))
		}
		require.Equal(t, []string{"1"}, versions)
	})
}

// One node of four survives, without a metadata replica. Its replica of one shard is damaged.
func TestRecoverEmptiesTheMetadataAndADamagedShard(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		cluster := StartCluster(t, Config{NodeCount: 4, ShardCount: 4})
		l := newQuorumLoss(t, cluster, func(status *rootdiffv1.StatusResponse) []uint32 { return status.Metadata.NodeIds })
		store, survivor := cluster.NewClient(), l.survivors[0]
		tags := findShardTags(t, cluster, store)
		for index := range 40 {
			_, err := store.Put(t.Context(), fmt.Append(nil, tags[index%len(tags)], index), make([]byte, 300<<10))
			require.NoError(t, err)
		}
		time.Sleep(time.Second)
		l.killLostNodes()
		hosted := slices.DeleteFunc(slices.Clone(l.status.Shards), func(shard *rootdiffv1.GroupStatus) bool {
			return !slices.ContainsFunc(shard.NodeIds, func(id uint32) bool { return l.getIndex(id) == survivor })
		})
		require.NoError(t, cluster.Terminate(survivor))
		filesystem, directory := cluster.getNode(survivor).disk, fmt.Sprintf("%s/shards/%04d", disk.DataDirectory, hosted[0].Shard)
		names, err := filesystem.List(directory)
		require.NoError(t, err)
		require.NotEmpty(t, names)
		for _, name := range names {
			if file, err := filesystem.Create(path.Join(directory, name), vfs.WriteCategoryUnspecified); err == nil { // It may be a directory.
				require.NoError(t, errors.Join(file.Sync(), file.Close()))
			}
		}
		require.NoError(t, cluster.Restart(survivor))
		time.Sleep(3 * time.Second)
		_, err = l.callRecover(l.request)
		require.ErrorContains(t, err, "--empty-lost-shards")
		l.request.EmptiesLostShards = true
		groups := l.requireRecovery().Groups
		require.Len(t, groups, 1+len(tags))
		l.replaceLostNodes()
		for shard, tag := range tags {
			isKept := slices.ContainsFunc(hosted[1:], func(status *rootdiffv1.GroupStatus) bool { return int(status.Shard) == shard })
			require.Equal(t, isKept, groups[1+shard].Action == rootdiffv1.RecoveryAction_RECOVERY_ACTION_RESTART)
			_, err := store.Get(t.Context(), fmt.Append(nil, tag, shard))
			require.Equal(t, isKept, err == nil, "shard %d: %v", shard, err)
			_, err = store.Put(t.Context(), []byte(tag), nil)
			require.NoError(t, err)
		}
	})
}

// A node and a group member are cut off during the recovery. The member has delivered a lost root, and its shard has passed on.
func TestRecoverWhileANodeAndAMemberAreCutOff(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		l := newSingleShardLoss(t, Config{NodeCount: 9, ShardCount: 1})
		var values [2]atomic.Value
		startMember := func(index int) *ClientProcess {
			return l.cluster.StartClientProcess(func(config client.Config) {
				store, err := client.New(config)
				require.NoError(t, err)
				options := client.FollowOptions{Group: "copy", StoreCursors: true, FencedSink: true, AllowResnapshot: true, OnError: func(error) {}}
				t.Errorf("Follow ended: %v", store.Follow(context.Background(), options, func(_ context.Context, batch *client.Batch) error {
					for _, change := range batch.Changes {
						values[index].Store(string(change.Value))
					}
					return nil
				}))
			})
		}
		waitForValue := func(index int, expected string) {
			require.Eventually(t, func() bool { return values[index].Load() == expected }, time.Minute, 100*time.Millisecond)
		}
		l.putKey("a", "1")
		first := startMember(0)
		waitForValue(0, "1")
		l.cluster.GetNetwork().Partition(l.lost, l.survivors)
		l.putKey("a", "lost")
		waitForValue(0, "lost")
		l.killLostNodes()
		outsider := l.status.Nodes[slices.IndexFunc(l.status.Nodes, func(node *rootdiffv1.NodeStatus) bool { return !node.IsMetadataVoter && node.ReplicaCount == 0 })]
		l.cluster.GetNetwork().Isolate(first.Party)
		l.cluster.GetNetwork().Isolate(l.getIndex(outsider.Id))
		l.survivors = slices.DeleteFunc(l.survivors, func(index int) bool { return index == l.getIndex(outsider.Id) })
		require.Equal(t, []uint32{outsider.Id}, l.requireRecovery().SilentNodeIds)
		startMember(1)
		waitForValue(1, "1")
		l.cluster.GetNetwork().Heal()
		l.replaceLostNodes()
		// A cluster is healthy without a node that has no replica, and the first call to that node only starts the exchange of fences.
		time.Sleep(time.Second)
		for _, node := range l.cluster.WaitUntilHealthy().Nodes {
			require.True(t, node.IsLive, "node %d", node.Id)
		}
		time.Sleep(10 * time.Second)
	})
}

// The shard passes to a member in entries that the recovery loses, and that member hangs in its handler.
func TestRecoverKeepsAnExclusiveShardFromASecondMember(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		l := newSingleShardLoss(t, Config{NodeCount: 3, ShardCount: 1})
		l.putKey("a", "1")
		var batchCounts [3]atomic.Int32
		follow := func(ctx context.Context, store *client.Client, index int) error {
			options := client.FollowOptions{Group: "copy", GroupMember: fmt.Sprint(index), StoreCursors: true, AllowResnapshot: true, OnError: func(error) {}}
			return store.Follow(ctx, options, func(ctx context.Context, _ *client.Batch) error {
				if batchCounts[index].Add(1); index == 1 {
					<-ctx.Done()
				}
				return nil
			})
		}
		startMember := func(index int) *ClientProcess {
			return l.cluster.StartClientProcess(func(config client.Config) {
				store, err := client.New(config)
				require.NoError(t, err)
				t.Errorf("Follow ended: %v", follow(context.Background(), store, index))
			})
		}
		waitForBatch := func(index int) {
			require.Eventually(t, func() bool { return batchCounts[index].Load() > 0 }, time.Minute, 100*time.Millisecond)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		require.ErrorIs(t, follow(ctx, l.store, 0), context.DeadlineExceeded)
		time.Sleep(time.Second)
		l.cluster.GetNetwork().Partition(l.lost, l.survivors)
		l.putKey("a", "2")
		hung := startMember(1)
		waitForBatch(1)
		l.cluster.GetNetwork().Isolate(hung.Party)
		l.killLostNodes()
		l.requireRecovery()
		startMember(2)
		time.Sleep(15 * time.Second)
		require.Zero(t, batchCounts[2].Load(), "two members have the shard")
		hung.Kill()
		require.NoError(t, l.removeConsumer(l.survivors[0], "copy", wire.UnknownMemberID))
		waitForBatch(2)
	})
}
