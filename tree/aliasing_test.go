package tree

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// A caller may overwrite or append to every slice that it receives.
func TestReturnedSlicesAliasNoNode(t *testing.T) {
	for _, keyCount := range []int{5, 2000} {
		store := newMemoryStore()
		subject, edits := Open(Ref{}, store), make([]Edit, keyCount)
		for index := range edits {
			edits[index] = Edit{Key: fmt.Appendf(nil, "key/%05d", index), Value: Value{Hash: HashValue([]byte{byte(index)})}}
		}
		require.NoError(t, subject.Apply(edits))
		root, err := subject.Flush(store)
		require.NoError(t, err)
		overwriteSlice := func(data []byte) {
			require.Equal(t, len(data), cap(data))
			clear(data)
		}

		proof, err := subject.Prove(edits[1].Key)
		require.NoError(t, err)
		overwriteSlice(proof)
		require.NoError(t, subject.Scan(Range{}, func(key []byte, _ Value) bool { overwriteSlice(key); return true }))
		require.NoError(t, Walk(store, root, Visitor{Value: func(key []byte, _ Value) error { overwriteSlice(key); return nil }}))
		splitKeys, err := FindSplitKeys(store, root, Range{End: edits[1].Key}, 1, 8)
		require.NoError(t, err)
		for _, key := range splitKeys {
			overwriteSlice(key)
		}
		for range 2 {
			diff := NewDiff(store, Ref{}, root, Range{})
			for _, edit := range edits {
				require.True(t, diff.Next(), "error: %v", diff.Err())
				require.Equal(t, edit.Key, diff.Change().Key)
				overwriteSlice(diff.Change().Key)
				_, found, err := subject.Get(edit.Key)
				require.NoError(t, err)
				require.True(t, found)
			}
		}
	}
}
