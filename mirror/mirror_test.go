package mirror

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/tree"
)

func computeRoot(t *testing.T, keysAndValues ...string) tree.Hash {
	hashes := tree.New()
	for index := 0; index < len(keysAndValues); index += 2 {
		require.NoError(t, hashes.Apply([]tree.Edit{newEdit([]byte(keysAndValues[index]), []byte(keysAndValues[index+1]), true)}))
	}
	return hashes.Root()
}

func newChange(kind client.ChangeKind, key, value string) client.Change {
	return client.Change{Kind: kind, Key: []byte(key), Value: []byte(value)}
}

func newSeededMirror(t *testing.T) *Mirror {
	mirror := &Mirror{}
	require.NoError(t, mirror.Apply(&client.Batch{SnapshotBegin: true, Cursor: "partial", Changes: []client.Change{newChange(client.ChangeAdd, "a", "1")}}))
	for shard := range uint32(2) {
		_, err := mirror.Get(shard, []byte("a"))
		require.ErrorIs(t, err, ErrNoCopy)
	}
	require.NoError(t, mirror.Apply(&client.Batch{
		PreviousCursor: "partial", Cursor: "first", SnapshotEnd: true, Done: true, Root: computeRoot(t, "a", "1", "b", "2"),
		Changes: []client.Change{newChange(client.ChangeAdd, "b", "2")},
	}))
	return mirror
}

func TestTamperedDiffIsRejectedAndLeavesTheCopyIntact(t *testing.T) {
	deletion, update := newChange(client.ChangeDelete, "a", ""), newChange(client.ChangeUpdate, "b", "3")
	for name, changes := range map[string][]client.Change{
		"dropped delete": {update},
		"altered value":  {deletion, newChange(client.ChangeUpdate, "b", "4")},
		"invented key":   {deletion, update, newChange(client.ChangeAdd, "c", "")},
	} {
		t.Run(name, func(t *testing.T) {
			mirror := newSeededMirror(t)
			before := mirror.GetStates()
			batch := &client.Batch{PreviousCursor: "first", Cursor: "second", Done: true, Root: computeRoot(t, "b", "3"), Changes: changes}
			require.ErrorIs(t, mirror.Apply(batch), ErrRootMismatch)
			require.Equal(t, before, mirror.GetStates())

			batch.Changes = []client.Change{deletion, update}
			require.NoError(t, mirror.Apply(batch))
			value, _ := mirror.Get(0, []byte("b"))
			require.Equal(t, "3", string(value))
			require.Equal(t, 1, mirror.GetStates()[0].RecordCount)
		})
	}
}

func TestResnapshotDropsKeysThatNoLongerExist(t *testing.T) {
	mirror := newSeededMirror(t)
	require.NoError(t, mirror.Apply(&client.Batch{
		PreviousCursor: "first", Cursor: "second", SnapshotBegin: true, SnapshotEnd: true, Done: true, Root: computeRoot(t, "b", "2"),
		Changes: []client.Change{newChange(client.ChangeAdd, "b", "2")},
	}))
	_, err := mirror.Get(0, []byte("a"))
	require.ErrorIs(t, err, client.ErrNotFound)
}

func TestModifiedValueLeavesTheCopyIntact(t *testing.T) {
	mirror := newSeededMirror(t)
	value, err := mirror.Get(0, []byte("a"))
	require.NoError(t, err)
	value[0] = '#'
	value, err = mirror.Get(0, []byte("a"))
	require.NoError(t, err)
	require.Equal(t, "1", string(value))
}
