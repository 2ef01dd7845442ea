//go:build cluster

package operations

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/test/planted"
)

// releasedCommit is version 0.1.0.
const releasedCommit = "8618c2c"

// programs holds the paths of two builds of rootdiff. The current one has small limits, so it merges files constantly.
type programs struct{ released, current string }

func buildPrograms(t *testing.T) programs {
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", releasedCommit+"^{commit}").Run() != nil {
		output, err := exec.CommandContext(t.Context(), "git", "rev-parse", "--is-shallow-repository").CombinedOutput()
		require.Equal(t, "true\n", string(output), "the Git history lacks the released commit %s: %v", releasedCommit, err)
		t.Skipf("this shallow clone lacks the released commit %s; run git fetch --unshallow", releasedCommit)
	}
	directory := t.TempDir()
	built := programs{filepath.Join(directory, "released"), filepath.Join(directory, "current")}
	script := `git -C ../.. archive "$1" | tar -x -C "$2" && go build -C "$2" -trimpath -o "$3" ./cmd/rootdiff`
	output, err := exec.CommandContext(t.Context(), "sh", "-c", script, "sh", releasedCommit, t.TempDir(), built.released).CombinedOutput()
	require.NoError(t, err, string(output))
	require.NoError(t, planted.Build(built.current, []string{failpoint.SmallLimits}))
	return built
}

// archive is a model of the keys under archivePrefix, with its contents at some old roots.
type archive struct {
	*cluster
	store    *client.Client
	random   *rand.Rand
	contents map[string]string
	versions []archiveVersion
}

type archiveVersion struct {
	contents map[string]string
	roots    []client.ShardRoot
	// mayBeRefused marks expired roots. Each replica has dropped different ones, so any page of their diffs may be refused.
	mayBeRefused bool
}

const archivePrefix = "archive/"

// addVersion adds, updates and deletes keys on the shards that the checker does not use, and records the roots.
func (a *archive) addVersion(writeCount int) {
	ctx := a.newContext()
	checkResult := func(_ client.WriteResult, err error) { assert.NoError(a.t, err) }
	for range writeCount {
		key := fmt.Sprint(archivePrefix, a.random.IntN(40_000))
		switch {
		case keyspace.LocateKey([]byte(key), shardCount) < checkedShardCount:
		case a.random.IntN(5) == 0:
			delete(a.contents, key)
			require.NoError(a.t, a.store.DeleteAsync(ctx, []byte(key), checkResult))
		default:
			a.contents[key] = strings.Repeat(fmt.Sprint(a.random.Uint64()), a.random.IntN(20))
			require.NoError(a.t, a.store.PutAsync(ctx, []byte(key), []byte(a.contents[key]), checkResult))
		}
	}
	require.NoError(a.t, a.store.Flush(ctx))
	roots, err := a.store.ListShards(ctx)
	require.NoError(a.t, err)
	a.versions = append(a.versions, archiveVersion{contents: maps.Clone(a.contents), roots: roots[checkedShardCount:]})
}

// verifyDiffs requires that a snapshot, and the diff from each recorded version, has exactly the changed keys.
func (a *archive) verifyDiffs() {
	snapshot := archiveVersion{contents: map[string]string{}}
	for shard := checkedShardCount; shard < shardCount; shard++ {
		snapshot.roots = append(snapshot.roots, client.ShardRoot{Shard: uint32(shard)})
	}
	for index, version := range append([]archiveVersion{snapshot}, a.versions...) {
		require.NoError(a.t, a.checkVersionDiffs(index, version))
	}
}

func (a *archive) checkVersionDiffs(index int, version archiveVersion) error {
	contents, isRead := maps.Clone(version.contents), map[uint32]bool{}
	for _, root := range version.roots {
		options := client.DiffOptions{Shard: root.Shard, From: root.Cursor, Prefixes: [][]byte{[]byte(archivePrefix)}, OldValues: true}
		err := a.store.Diff(a.newContext(), options, func(page client.Page) error {
			for _, change := range page.Changes {
				key := string(change.Key)
				oldValue, existed := contents[key]
				if existed == (change.Kind == client.ChangeAdd) || oldValue != string(change.OldValue) || change.Kind == client.ChangeUpdate && oldValue == string(change.Value) {
					return fmt.Errorf("version %d: unexpected %s of key %s", index, change.Kind, key)
				}
				contents[key] = string(change.Value)
				if change.Kind == client.ChangeDelete {
					delete(contents, key)
				}
			}
			return nil
		})
		isRead[root.Shard] = err == nil
		if err != nil && (!version.mayBeRefused || !errors.Is(err, client.ErrResnapshotRequired)) {
			return err
		}
	}
	isUnread := func(key, _ string) bool { return !isRead[keyspace.LocateKey([]byte(key), shardCount)] }
	expected := maps.Clone(a.contents)
	maps.DeleteFunc(expected, isUnread)
	maps.DeleteFunc(contents, isUnread)
	if !maps.Equal(expected, contents) {
		return fmt.Errorf("version %d: the diffs lead to %d keys, expected %d with other contents", index, len(contents), len(expected))
	}
	return nil
}

type upgradeStatus struct {
	FormatVersion uint32 `json:"format_version"`
	Metadata      struct{ Leader uint32 }
	Problems      []string
}

// upgradeFixture is a cluster whose nodes start the program that a symbolic link names.
type upgradeFixture struct {
	*cluster
	programs
	linkPath string
}

func startReleasedCluster(t *testing.T, built programs, config localcluster.Config) *upgradeFixture {
	config.Binary = filepath.Join(t.TempDir(), "rootdiff")
	require.NoError(t, os.Symlink(built.released, config.Binary))
	return &upgradeFixture{startCluster(t, config), built, config.Binary}
}

func (f *upgradeFixture) restartWith(index int, program string) {
	require.NoError(f.t, f.Terminate(index))
	require.NoError(f.t, os.Remove(f.linkPath))
	require.NoError(f.t, os.Symlink(program, f.linkPath))
	require.NoError(f.t, f.Restart(index))
	require.NoError(f.t, f.WaitUntilReady(f.newContext()))
}

func (f *upgradeFixture) getStatus(t require.TestingT) (status upgradeStatus) {
	f.decodeOutput(t, &status, "status")
	return status
}

func (f *upgradeFixture) waitForLatestFormat() {
	f.waitUntil(func(collect *assert.CollectT) {
		assert.EqualValues(collect, wire.LatestFormatVersion, f.getStatus(collect).FormatVersion)
	})
}

// runReleased runs the released program to its end.
func (f *upgradeFixture) runReleased(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 30*time.Second)
	defer cancel()
	output, err := exec.CommandContext(ctx, f.released, arguments...).CombinedOutput()
	require.NoError(f.t, ctx.Err(), "%v: %s", arguments, output)
	return string(output), err
}

// verifyReleasedClient writes, reads and diffs through the released program's Go client.
func (f *upgradeFixture) verifyReleasedClient() {
	key, value := "", fmt.Sprint(time.Now().UnixNano())
	for suffix := 0; key == "" || keyspace.LocateKey([]byte(key), shardCount) != shardCount-1; suffix++ {
		key = fmt.Sprint("released/", suffix)
	}
	for index, arguments := range [][]string{{"put", key, value}, {"get", key}, {"diff", fmt.Sprint(shardCount - 1), "--prefix", "released/"}} {
		output, err := f.runReleased(append(arguments, "--endpoints", strings.Join(f.Endpoints(), ","))...)
		require.NoError(f.t, err, output)
		require.True(f.t, index == 0 || strings.Contains(output, value), "%v: %s", arguments, output)
	}
}

// TestUpgradeFromRelease runs before the parallel tests, because its time limit covers diffs, which get only spare CPU.
func TestUpgradeFromRelease(t *testing.T) {
	built := buildPrograms(t)
	t.Run("metadata leader first", func(t *testing.T) { testRollingUpgrade(t, built, true) })
	t.Run("metadata leader last", func(t *testing.T) { testRollingUpgrade(t, built, false) })
	t.Run("dead node and downgrade", func(t *testing.T) { testFormatSwitch(t, built) })
	t.Run("new commands", func(t *testing.T) { testNewCommandsBeforeUpgrade(t, built) })
}

// The first release cannot list the keys that changed and changed back, and ignores the consumer names of a token.
func testNewCommandsBeforeUpgrade(t *testing.T, built programs) {
	f := startReleasedCluster(t, built, localcluster.Config{ShardCount: shardCount})
	inputPath, undoPath := filepath.Join(t.TempDir(), "parcels.csv"), filepath.Join(t.TempDir(), "undo")
	require.NoError(t, os.WriteFile(inputPath, []byte("key,value\nparcels/1,loaded\n"), 0o600))
	f.requireExitCode(0, "import", inputPath, "--undo-file", undoPath)
	f.requireExitCode(0, "get", "parcels/1")
	f.requireExitCode(0, "undo", undoPath, "--force", "--undo-file", os.DevNull)
	f.requireExitCode(3, "get", "parcels/1")
	f.requireExitCode(5, "token", "create", "billing-2", "--consumer", "billing")
}

func testRollingUpgrade(t *testing.T, built programs, isLeaderFirst bool) {
	f := startReleasedCluster(t, built, localcluster.Config{ShardCount: shardCount})
	data := &archive{cluster: f.cluster, store: f.newClient(), random: rand.New(rand.NewPCG(1, 2)), contents: map[string]string{}}
	data.addVersion(80_000)
	data.addVersion(10_000)
	f.runUnderLoad(func() {
		order := []int{0, 1, 2}
		leaderIndex := f.FindNodeIndex(f.getStatus(t).Metadata.Leader)
		order[0], order[leaderIndex] = order[leaderIndex], order[0]
		if !isLeaderFirst {
			slices.Reverse(order)
		}
		for _, index := range order {
			f.requireExitCode(0, "node", "safe-to-stop", f.formatID(index), "--wait", "1m")
			require.LessOrEqual(t, f.getStatus(t).FormatVersion, uint32(wire.FormatVersion1))
			f.restartWith(index, f.current)
			data.addVersion(4000)
			f.verifyReleasedClient()
		}
		f.waitForLatestFormat()
		data.addVersion(4000)
		data.verifyDiffs()
	})
	for range 3 {
		data.addVersion(20_000)
	}
	data.verifyDiffs()
	f.verifyReleasedClient()
	assert.Zero(t, f.sumMetric("rootdiff_damaged_replicas_total")+f.sumMetric("rootdiff_diverged_replicas_total"))
	assert.Equal(t, 3.0*wire.LatestFormatVersion, f.sumMetric("rootdiff_format_version"))

	for index := range f.Nodes() {
		f.Kill(index)
	}
	for index := range f.Nodes() {
		require.NoError(t, f.Restart(index))
	}
	require.NoError(t, f.WaitUntilReady(f.newContext()))
	data.verifyDiffs()
}

func testFormatSwitch(t *testing.T, built programs) {
	f := startReleasedCluster(t, built, localcluster.Config{NodeCount: 4})
	f.restartWith(1, f.current)
	f.restartWith(1, f.released) // A downgrade works before the switch.
	f.Kill(3)
	for index := range 3 {
		f.waitUntil(func(collect *assert.CollectT) { assert.NotZero(collect, f.getStatus(collect).Metadata.Leader) })
		f.restartWith(index, f.current)
	}
	time.Sleep(4 * time.Second)
	f.waitUntil(func(collect *assert.CollectT) {
		status := f.getStatus(collect)
		require.EqualValues(t, wire.FormatVersion1, status.FormatVersion)
		assert.Contains(collect, strings.Join(status.Problems, "\n"), "waits for 1 nodes that are down or run an earlier release, such as node "+f.formatID(3))
	})
	f.requireExitCode(0, "node", "remove", f.formatID(3), "--force", "--wait", "1m")
	f.waitForLatestFormat()
	assert.Regexp(t, `(?m)^\d+ .* live .* 3 +\S+$`, f.requireExitCode(0, "node", "list"))

	require.NoError(t, f.Terminate(0))
	node := f.Nodes()[0]
	output, err := f.runReleased(node.Argv[1:]...)
	require.Error(t, err)
	assert.Contains(t, output, "expected format version 1, actual 3")
	var violation error
	if strings.Contains(output, "empty the data directory") {
		violation = errors.New("the earlier release advises emptying an intact data directory")
	}
	knownbug.ExpectFailure(t, "K3", violation)
	arguments := slices.Clone(node.Argv[1:])
	arguments[slices.Index(arguments, node.DataDirectory)] = t.TempDir()
	output, err = f.runReleased(arguments...)
	require.Error(t, err)
	assert.Contains(t, output, "the cluster uses format version 3")
	f.restartWith(0, f.current)
	require.NoError(t, f.WaitUntilReplicated(f.newContext()))
}
