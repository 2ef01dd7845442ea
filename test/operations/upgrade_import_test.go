//go:build cluster

package operations

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/transfer"
)

func verifyUndoRestoresWritesAfterTheLastSavedRoot(t *testing.T, f *upgradeFixture) {
	ctx, store := f.newContext(), f.newClient()
	// Several pages of longer keys lie between the first two imported ones.
	for index := range 40 {
		_, err := store.Put(ctx, fmt.Appendf(nil, "{dock}/%d", index), make([]byte, 100_000))
		require.NoError(t, err)
	}
	roots, err := store.ListShards(ctx)
	require.NoError(t, err)
	file, err := os.Create(filepath.Join(t.TempDir(), "undo"))
	require.NoError(t, err)
	writer, err := transfer.NewUndoWriter(ctx, store, file, transfer.UndoRun{Shards: transfer.NewShardCursors(roots)})
	require.NoError(t, err)
	input, updatedKeys := "key,value\n{dock}/new,imported\n", []string{"{dock}", "{dock}/last", "{dock}s"}
	for _, key := range updatedKeys {
		f.requireExitCode(0, "put", key, "updated")
		input += key + ",imported\n"
	}
	result, err := transfer.Import(ctx, store, strings.NewReader(input), transfer.ImportOptions{Undo: writer})
	require.NoError(t, errors.Join(err, writer.Close(true)))
	require.Equal(t, transfer.ImportResult{RecordCount: 4, ReplacedCount: -1, NextLine: 6}, result)
	f.requireExitCode(0, "undo", file.Name(), "--force", "--undo-file", os.DevNull)
	for _, key := range updatedKeys {
		record, err := store.Get(ctx, []byte(key))
		require.NoError(t, err, key)
		require.Equal(t, "updated", string(record.Value), key)
	}
	f.requireExitCode(3, "get", "{dock}/new")
	f.requireExitCode(0, "undo", file.Name(), "--force", "--undo-file", os.DevNull)
}
