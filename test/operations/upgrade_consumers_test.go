//go:build cluster

package operations

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
)

const consumerRetention = 10 * time.Second

// followWithReleased runs the released "follow" with arguments until it has the last version and has reported that.
// It returns the last cursor of each shard.
func (f *upgradeFixture) followWithReleased(arguments ...string) map[uint32]client.Cursor {
	cursors := map[uint32]client.Cursor{}
	path := filepath.Join(f.t.TempDir(), "changes")
	output, err := os.Create(path)
	require.NoError(f.t, err)
	defer output.Close()
	command := exec.CommandContext(f.newContext(), f.released, slices.Concat([]string{"follow", "-o", "json", "--endpoints", f.Endpoints()[0]}, arguments)...)
	command.Stdout = output
	require.NoError(f.t, command.Start())
	f.waitUntil(func(collect *assert.CollectT) {
		lines, err := os.ReadFile(path)
		assert.NoError(collect, err)
		for line := range bytes.Lines(lines) {
			var fields struct {
				Shard  uint32
				Cursor client.Cursor
			}
			if assert.NoError(collect, json.Unmarshal(line, &fields)) && fields.Cursor != "" {
				cursors[fields.Shard] = fields.Cursor
			}
		}
		for _, root := range f.versions[len(f.versions)-1].roots {
			// From format 4 on, a consumer's cursor also names its slot.
			expected, _ := client.ParseCursor(root.Cursor)
			actual, err := client.ParseCursor(cursors[root.Shard])
			assert.NoError(collect, err, "shard %d", root.Shard)
			assert.Equal(collect, []any{expected.Position, root.Root, 0}, []any{actual.Position, actual.Root, len(actual.LastKey)}, "shard %d", root.Shard)
		}
	})
	time.Sleep(2500 * time.Millisecond)
	require.NoError(f.t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(f.t, command.Wait())
	return cursors
}

// testHoldsAndGroupCursors requires that a held consumer and a held group resume from the cursors that they had before the
// upgrade, once the retention has passed and the history around those cursors has expired.
func (f *upgradeFixture) testHoldsAndGroupCursors() {
	f.addPlainVersion(4000)
	unheldVersion := f.versions[0]
	f.addPlainVersion(2000)
	heldVersion := f.versions[1]
	var consumers sync.WaitGroup
	var cursors map[uint32]client.Cursor
	for flag, name := range map[string]string{"--name": "search", "--group": "billing"} {
		consumers.Go(func() {
			if lastCursors := f.followWithReleased(flag, name); name == "search" {
				cursors = lastCursors
			}
			f.requireReleasedSuccess("consumer", "hold", name, "--limit", "1h")
		})
	}
	consumers.Wait()
	// A hold that is new also covers the roots before the consumer's first report.
	for root, ctx := unheldVersion.roots[0], f.newContext(); ; time.Sleep(300 * time.Millisecond) {
		f.addPlainVersion(500)
		if output, _ := f.runReleased("diff", fmt.Sprint(root.Shard), "--from", string(root.Cursor)); strings.Contains(output, "resnapshot") {
			break
		}
		require.NoError(f.t, ctx.Err(), "the released program keeps the root before the held one")
	}
	f.stopAll(true)
	f.finishUpgrade(f.current)
	assert.Regexp(f.t, `(?ms)^billing .* 1h0m0s .*^search .* 1h0m0s `, f.requireExitCode(0, "consumer", "list"))

	for deadline := time.Now().Add(2 * consumerRetention); time.Now().Before(deadline); time.Sleep(300 * time.Millisecond) {
		f.addVersion(1000)
	}
	// By now the holds have an end.
	f.waitForExpiry(f.versions[len(f.versions)-1])
	f.stopAll(true)
	f.finishUpgrade(f.current)
	f.versions = []archiveVersion{heldVersion}
	f.verifyDiffs()

	loadCursors := func(context.Context) (map[uint32]client.Cursor, error) { return maps.Clone(cursors), nil }
	for _, options := range []client.FollowOptions{{ConsumerName: "search", LoadCursors: loadCursors}, {Group: "billing", StoreCursors: true}} {
		f.verifyResumption(options, heldVersion)
	}
}

// verifyResumption requires that a consumer with the copy of version gets exactly the later changes, without a snapshot.
func (f *upgradeFixture) verifyResumption(options client.FollowOptions, version archiveVersion) {
	contents, caughtUpShards := maps.Clone(version.contents), map[uint32]bool{}
	options.Concurrency = 1
	require.NoError(f.t, f.store.Follow(f.newContext(), options, func(_ context.Context, batch *client.Batch) error {
		if batch.Shard < checkedShardCount {
			return nil
		}
		assert.False(f.t, batch.SnapshotBegin, "shard %d", batch.Shard)
		for _, change := range batch.Changes {
			_, existed := contents[string(change.Key)]
			// A group with stored cursors also gets the keys that were added and deleted again.
			isReverted := options.StoreCursors && change.Kind == client.ChangeDelete
			assert.True(f.t, isReverted || existed == (change.Kind != client.ChangeAdd), "%s of key %s", change.Kind, change.Key)
			contents[string(change.Key)] = string(change.Value)
			if change.Kind == client.ChangeDelete {
				delete(contents, string(change.Key))
			}
		}
		if batch.CaughtUp {
			caughtUpShards[batch.Shard] = true
		}
		if len(caughtUpShards) == shardCount-checkedShardCount {
			return client.StopFollow(nil)
		}
		return nil
	}))
	require.True(f.t, maps.Equal(f.contents, contents), "the copy has %d keys, expected %d with other contents", len(contents), len(f.contents))
}
