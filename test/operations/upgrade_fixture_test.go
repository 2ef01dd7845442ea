//go:build cluster

package operations

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/test/planted"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// releasedCommits[i] writes format version i+1.
var releasedCommits = []string{"8618c2c", "46be621", "8e7ec58", "1f3fee5a"}

// programs holds the paths of the builds of rootdiff. The current one has small limits, so it merges files constantly.
type programs struct {
	released []string
	current  string
}

func buildPrograms(t *testing.T) programs {
	directory := t.TempDir()
	built := programs{current: filepath.Join(directory, "current")}
	var builds errgroup.Group
	defer func() { require.NoError(t, builds.Wait()) }()
	for _, commit := range releasedCommits {
		if exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit+"^{commit}").Run() != nil {
			output, err := exec.CommandContext(t.Context(), "git", "rev-parse", "--is-shallow-repository").CombinedOutput()
			require.Equal(t, "true\n", string(output), "the Git history lacks the released commit %s: %v", commit, err)
			t.Skipf("this shallow clone lacks the released commit %s; run git fetch --unshallow", commit)
		}
		path, sourceDirectory := filepath.Join(directory, commit), t.TempDir()
		built.released = append(built.released, path)
		builds.Go(func() error {
			script := `git -C ../.. archive "$1" | tar -x -C "$2" && go build -C "$2" -trimpath -o "$3" ./cmd/rootdiff`
			if output, err := exec.CommandContext(t.Context(), "sh", "-c", script, "sh", commit, sourceDirectory, path).CombinedOutput(); err != nil {
				return fmt.Errorf("build %s: %w: %s", commit, err, output)
			}
			return nil
		})
	}
	builds.Go(func() error { return planted.Build(built.current, []string{failpoint.SmallLimits}) })
	return built
}

// upgradeFixture is a cluster whose nodes start the program that a symbolic link names. Until the upgrade, it is
// reached only through the public gRPC services and the released command line.
type upgradeFixture struct {
	*archive
	released, current, linkPath string
	// plain and admin use node 0.
	plain v1.StoreClient
	admin v1.AdminClient
}

func startReleasedCluster(t *testing.T, released, current string, config localcluster.Config) *upgradeFixture {
	config.Binary = filepath.Join(t.TempDir(), "rootdiff")
	require.NoError(t, os.Symlink(released, config.Binary))
	c := startCluster(t, config)
	connection, err := grpc.NewClient(c.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	data := &archive{cluster: c, store: c.newClient(), random: rand.New(rand.NewPCG(1, 2)), contents: map[string]string{}}
	return &upgradeFixture{data, released, current, config.Binary, v1.NewStoreClient(connection), v1.NewAdminClient(connection)}
}

// startWith starts the stopped nodes at indexes with program.
func (f *upgradeFixture) startWith(program string, indexes ...int) {
	require.NoError(f.t, os.Remove(f.linkPath))
	require.NoError(f.t, os.Symlink(program, f.linkPath))
	for _, index := range indexes {
		require.NoError(f.t, f.Restart(index))
	}
}

func (f *upgradeFixture) listIndexes() (indexes []int) {
	for index := range f.Nodes() {
		indexes = append(indexes, index)
	}
	return indexes
}

// stopAll stops all nodes at once.
func (f *upgradeFixture) stopAll(isKill bool) {
	var stoppers sync.WaitGroup
	for index := range f.Nodes() {
		stoppers.Go(func() {
			if isKill {
				f.Kill(index)
			}
			assert.NoError(f.t, f.Terminate(index))
		})
	}
	stoppers.Wait()
}

// finishUpgrade starts all nodes with program, and waits until the cluster is migrated and healthy.
func (f *upgradeFixture) finishUpgrade(program string, operatorSteps ...func()) {
	f.startWith(program, f.listIndexes()...)
	for _, step := range operatorSteps {
		step()
	}
	require.NoError(f.t, f.WaitUntilReady(f.newContext()))
	f.waitForStatus(func(status *v1.StatusResponse) bool {
		return status.FormatVersion == wire.LatestFormatVersion && status.Metadata.Leader != 0
	})
}

func (f *upgradeFixture) waitForStatus(condition func(*v1.StatusResponse) bool) {
	for ctx := f.newContext(); ; time.Sleep(5 * time.Millisecond) {
		status, err := f.admin.Status(ctx, &v1.StatusRequest{})
		if err == nil && condition(status) {
			return
		}
		require.NoError(f.t, ctx.Err(), "last status: %v, %v", status, err)
	}
}

// runReleased runs the released program to its end.
func (f *upgradeFixture) runReleased(arguments ...string) (string, error) {
	ctx := f.newContext()
	output, err := exec.CommandContext(ctx, f.released, append(arguments, "--endpoints", strings.Join(f.Endpoints(), ","))...).CombinedOutput()
	require.NoError(f.t, ctx.Err(), "%v: %s", arguments, output)
	return string(output), err
}

func (f *upgradeFixture) requireReleasedSuccess(arguments ...string) string {
	output, err := f.runReleased(arguments...)
	require.NoError(f.t, err, "%v: %s", arguments, output)
	return output
}

// addPlainVersion is archive.addVersion through the Store service.
func (f *upgradeFixture) addPlainVersion(writeCount int) {
	ctx, isWritten := f.newContext(), map[string]bool{}
	var writers errgroup.Group
	writers.SetLimit(256)
	for range writeCount {
		key := fmt.Sprint(archivePrefix, f.random.IntN(40_000))
		if keyspace.LocateKey([]byte(key), shardCount) < checkedShardCount || isWritten[key] {
			continue
		}
		isWritten[key] = true
		value, isDelete := strings.Repeat(fmt.Sprint(f.random.Uint64()), f.random.IntN(20)), f.random.IntN(5) == 0
		f.contents[key] = value
		if isDelete {
			delete(f.contents, key)
		}
		writers.Go(func() (err error) {
			if isDelete {
				_, err = f.plain.Delete(ctx, &v1.DeleteRequest{Key: []byte(key)})
			} else {
				_, err = f.plain.Put(ctx, &v1.PutRequest{Key: []byte(key), Value: []byte(value)})
			}
			return err
		})
	}
	require.NoError(f.t, writers.Wait())
	response, err := f.plain.ListShards(ctx, &v1.ListShardsRequest{})
	require.NoError(f.t, err)
	version := archiveVersion{contents: maps.Clone(f.contents)}
	for _, root := range response.Shards[checkedShardCount:] {
		version.roots = append(version.roots, client.ShardRoot{Shard: root.Shard, Root: tree.Hash(root.Root), Cursor: client.Cursor(root.Cursor)})
	}
	f.versions = append(f.versions, version)
}

// startCounters increments one key per writer through the Store service, until a write fails or stop is called. verify
// requires that each key has its last acknowledged value, or the next one.
func (f *upgradeFixture) startCounters() (stop, verify func()) {
	ctx, cancel := context.WithCancel(f.newContext())
	acknowledgedValues := make([]atomic.Int64, 64)
	getKey := func(index int) []byte {
		key := fmt.Append(nil, "counter/", index)
		for keyspace.LocateKey(key, shardCount) < checkedShardCount {
			key = append(key, '+')
		}
		return key
	}
	var writers sync.WaitGroup
	for index := range acknowledgedValues {
		writers.Go(func() {
			for acknowledged := &acknowledgedValues[index]; ; acknowledged.Add(1) {
				if _, err := f.plain.Put(ctx, &v1.PutRequest{Key: getKey(index), Value: fmt.Append(nil, acknowledged.Load()+1)}); err != nil {
					return
				}
			}
		})
	}
	f.waitUntil(func(collect *assert.CollectT) {
		for index := range acknowledgedValues {
			assert.Greater(collect, acknowledgedValues[index].Load(), int64(10))
		}
	})
	return func() { cancel(); writers.Wait() }, func() {
		for index := range acknowledgedValues {
			record, err := f.store.Get(f.newContext(), getKey(index))
			require.NoError(f.t, err)
			acknowledged := acknowledgedValues[index].Load()
			require.Contains(f.t, []string{fmt.Sprint(acknowledged), fmt.Sprint(acknowledged + 1)}, string(record.Value))
		}
	}
}

// verifyData requires exact diffs from every recorded version, before and after further writes, and no damaged replica.
func (f *upgradeFixture) verifyData() {
	f.verifyDiffs()
	f.addPlainVersion(2000)
	f.addVersion(4000)
	require.NoError(f.t, f.WaitUntilReplicated(f.newContext()))
	f.verifyDiffs()
	assert.Zero(f.t, f.sumMetric("rootdiff_damaged_replicas_total")+f.sumMetric("rootdiff_diverged_replicas_total"))
}
