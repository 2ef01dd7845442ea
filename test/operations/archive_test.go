//go:build cluster

package operations

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
)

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
