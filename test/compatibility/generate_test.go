package compatibility

import (
	"archive/zip"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/tools/backup"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/test/scenarios"
)

const (
	// generatorBasePort is outside the range of free ports. Nodes that start on a fixture dial the
	// generator's addresses until they learn the new ones, and must not reach another test's cluster.
	generatorBasePort = 7470
	keyCount          = 400
	// A small tree gets a checkpoint after 1,024 changes that are 3 s old.
	roundsPerCheckpoint = 7
	checkpointDelay     = 3500 * time.Millisecond
	// sparseRoundCount rounds reach that number of changes twice, with a few keys.
	sparseRoundCount = 200
	// idempotencyKeyCount exceeds what a shard keeps in its state.
	idempotencyKeyCount = 5000
)

var fixtureName = flag.String("generate", "", "write the fixture testdata/NAME.zip, which must not exist")

// generator writes to a cluster and records the expectations from its own model.
type generator struct {
	*scenarios.Cluster
	expectations
	t        *testing.T
	random   *rand.Rand
	contents [shardCount]map[string]string
}

// writeKey deletes key if value is empty.
func (g *generator) writeKey(key, value string) {
	contents := g.contents[keyspace.LocateKey([]byte(key), shardCount)]
	contents[key] = value
	if value == "" {
		delete(contents, key)
		require.NoError(g.t, g.Client.DeleteAsync(g.t.Context(), []byte(key), nil))
	} else {
		require.NoError(g.t, g.Client.PutAsync(g.t.Context(), []byte(key), []byte(value), nil))
	}
}

// writeRounds publishes roots in each of which about one key in keyStride has changed. The values are
// compressible, and large enough for a shard to need two diff pages.
func (g *generator) writeRounds(roundCount, keyStride int) {
	for range roundCount {
		for index := g.random.IntN(keyStride); index < keyCount; index += keyStride {
			value := strings.Repeat(fmt.Sprintf("%03d ", g.random.IntN(1000)), 120)
			if g.random.IntN(10) == 0 {
				value = ""
			}
			g.writeKey(fmt.Sprintf("%s%04d", []string{tokenPrefix, "dock/"}[index%2], index), value)
		}
		require.NoError(g.t, g.Client.Flush(g.t.Context()))
		g.ListRoots()
	}
}

// writeSparseRounds changes so few keys that a checkpoint stores most nodes as deltas. The "dock/"
// keys get updates, and those with tokenPrefix inserts and deletes.
func (g *generator) writeSparseRounds() {
	for round := range sparseRoundCount {
		if round%5 == 0 {
			g.writeKey(fmt.Sprintf("%s%04d/inserted", tokenPrefix, g.random.IntN(keyCount)), "inserted")
			g.writeKey(fmt.Sprintf("%s%04d", tokenPrefix, 2*g.random.IntN(keyCount/2)), "")
		}
		for index := 1; index < keyCount; index += 16 {
			g.writeKey(fmt.Sprintf("dock/%04d", index), fmt.Sprint("round ", round))
		}
		require.NoError(g.t, g.Client.Flush(g.t.Context()))
		g.ListRoots()
	}
}

// writeUntilRunsExist overwrites large values, which compress to almost nothing, until every replica has
// written a run of the given kind. The earlier history is in runs then.
func (g *generator) writeUntilRunsExist(kind string) {
	listRuns := func() (paths []string) {
		for _, node := range g.Nodes() {
			matches, err := filepath.Glob(filepath.Join(node.DataDirectory, "shards", "*", "*."+kind+".run"))
			require.NoError(g.t, err)
			paths = append(paths, matches...)
		}
		return paths
	}
	previousPaths, directories := listRuns(), map[string]bool{}
	for round := 0; len(directories) < nodeCount*shardCount; round++ {
		for shard := range uint32(shardCount) {
			g.writeKey(g.GetShardPrefix(shard)+"large", strings.Repeat(fmt.Sprintf("%07d ", round), 64<<10))
		}
		require.NoError(g.t, g.Client.Flush(g.t.Context()))
		time.Sleep(30 * time.Millisecond)
		for _, path := range listRuns() {
			if !slices.Contains(previousPaths, path) {
				directories[filepath.Dir(path)] = true
			}
		}
	}
	for shard := range uint32(shardCount) {
		g.writeKey(g.GetShardPrefix(shard)+"large", "")
	}
}

// writeIdempotentKeys moves the first idempotency key from the shard's state to a file.
func (g *generator) writeIdempotentKeys() {
	var writers errgroup.Group
	writers.SetLimit(200)
	for index := range idempotencyKeyCount {
		writers.Go(func() error {
			_, err := g.Client.Put(g.t.Context(), []byte(idempotentKey), []byte("overwritten"), client.WithIdempotencyKey(fmt.Sprint("filler ", index)))
			return err
		})
	}
	require.NoError(g.t, writers.Wait())
}

// holdGroup leaves a group with cursors in the cluster, and a hold on them.
func (g *generator) holdGroup() {
	ctx, cancel := context.WithTimeout(g.t.Context(), 4*time.Second)
	defer cancel()
	err := g.Client.Follow(ctx, client.FollowOptions{Group: "fixture", StoreCursors: true}, func(context.Context, *client.Batch) error { return nil })
	require.ErrorIs(g.t, err, context.DeadlineExceeded)
	output, err := g.RunCommand(0, "consumer", "hold", "fixture", "--limit", "72h")
	require.NoError(g.t, err, output)
}

// restartNodes makes each replica flush a segment that is no checkpoint, and starts a new epoch.
func (g *generator) restartNodes() {
	for index := range nodeCount {
		require.NoError(g.t, g.Terminate(index))
		g.StartNodes(index)
		g.WaitUntilHealthy()
	}
}

func (g *generator) recordState() {
	var state []shardState
	for shard, root := range g.ListRoots() {
		state = append(state, shardState{Cursor: root.Cursor, Root: root.Root, Contents: maps.Clone(g.contents[shard])})
	}
	g.States = append(g.States, state)
}

var errInterrupted = errors.New("interrupted after the first page")

// recordInterruptedDiff reads the first page of a diff of shard 0 to the latest state.
func (g *generator) recordInterruptedDiff(name string, from shardState) {
	result := resumption{Name: name, Before: maps.Clone(from.Contents), After: maps.Clone(g.contents[0])}
	err := g.Client.Diff(g.t.Context(), client.DiffOptions{From: from.Cursor, OldValues: true}, func(page client.Page) error {
		require.False(g.t, page.Done, "the diff has one page")
		applyChanges(g.t, result.Before, page.Changes)
		result.Cursor = page.Cursor
		return errInterrupted
	})
	require.ErrorIs(g.t, err, errInterrupted)
	g.Resumptions = append(g.Resumptions, result)
}

// readFilteredSnapshot returns a resumption of shard 0 that lacks After.
func (g *generator) readFilteredSnapshot() resumption {
	result := resumption{Name: "filtered", Prefixes: [][]byte{[]byte(tokenPrefix)}, Before: map[string]string{}}
	require.NoError(g.t, g.Client.Diff(g.t.Context(), client.DiffOptions{Prefixes: result.Prefixes}, func(page client.Page) error {
		applyChanges(g.t, result.Before, page.Changes)
		result.Cursor = page.Cursor
		return nil
	}))
	return result
}

// writeHistory leaves states before, between and after several checkpoints. The last are only in the log.
// TestCompatibilityFixturesHaveEveryStoredForm in internal/storage/history checks the segments.
func (g *generator) writeHistory() {
	g.IdempotentResult, g.SessionResult = sendIdempotentWrite(g.t, g.Cluster), sendSessionWrite(g.t, g.Cluster)
	g.writeKey(idempotentKey, "overwritten")
	g.writeKey(sessionKey, "overwritten")
	g.writeRounds(1, 1)
	g.recordState()
	filtered := g.readFilteredSnapshot()
	g.recordInterruptedDiff("middle of a snapshot", shardState{Contents: map[string]string{}})
	for _, kind := range []string{"undo", "forward"} {
		g.writeRounds(roundsPerCheckpoint, 1)
		g.recordState()
		time.Sleep(checkpointDelay)
		g.writeRounds(2, 20)
		g.writeUntilRunsExist(kind)
	}
	g.writeIdempotentKeys()
	g.holdGroup()
	g.writeSparseRounds()
	time.Sleep(checkpointDelay)
	g.writeRounds(2, 20)
	g.recordState()
	g.recordInterruptedDiff("middle of a diff", g.States[0][0])
	g.writeRounds(2, 20)
	g.recordState()
	g.restartNodes()
	for range 2 {
		g.writeRounds(2, 20)
		g.recordState()
	}
	filtered.After = maps.Clone(g.contents[0])
	maps.DeleteFunc(filtered.After, func(key, _ string) bool { return !strings.HasPrefix(key, tokenPrefix) })
	g.Resumptions = append(g.Resumptions, filtered)
}

func TestGenerateFixture(t *testing.T) {
	if *fixtureName == "" {
		t.Skip("needs -generate NAME")
	}
	path := filepath.Join("testdata", *fixtureName+".zip")
	require.NoFileExists(t, path, "a released fixture is never regenerated")
	c := scenarios.Start(t, localcluster.Config{NodeCount: nodeCount, ShardCount: shardCount, BasePort: generatorBasePort})
	g := &generator{Cluster: c, t: t, random: rand.New(rand.NewPCG(1, 2)), contents: [shardCount]map[string]string{{}, {}}}
	token, err := rootdiffv1.NewAdminClient(c.GetConnection(0)).CreateToken(t.Context(),
		&rootdiffv1.CreateTokenRequest{Name: "fixture", Rights: []string{"read"}, Prefixes: [][]byte{[]byte(tokenPrefix)}})
	require.NoError(t, err)
	g.TokenSecret = token.Secret
	g.writeHistory()

	directory := t.TempDir()
	_, err = backup.Create(t.Context(), c.Client, filepath.Join(directory, backupDirectoryName), backup.CreateOptions{})
	require.NoError(t, err)
	encoded, err := json.Marshal(g.expectations)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, expectationsFileName), encoded, 0o600))
	// SIGKILL leaves the last writes to be replayed from the log.
	for index := range nodeCount {
		c.Kill(index)
	}
	for _, node := range c.Nodes() {
		require.NoError(t, os.CopyFS(filepath.Join(directory, filepath.Base(node.DataDirectory)), os.DirFS(node.DataDirectory)))
	}
	file, err := os.Create(path)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), file.Close()))
}
