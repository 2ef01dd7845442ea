//go:build cluster

package operations

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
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

func TestUndoCoversLateWritesInFormatVersion1(t *testing.T) {
	f := startReleasedCluster(t, buildPrograms(t), localcluster.Config{ShardCount: 1, Proxies: true})
	ctx, store, undoPath := f.newContext(), f.newClient(), filepath.Join(t.TempDir(), "undo")
	command := exec.CommandContext(ctx, f.current, "import", "--if-absent", "--undo-file", undoPath, "--endpoints", strings.Join(f.Endpoints(), ","))
	input, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = fmt.Fprintln(input, `{"key":"first","value":"imported"}`)
	require.NoError(t, err)
	hasKey := func(key string) bool {
		_, err := store.Get(ctx, []byte(key))
		return err == nil
	}
	require.Eventually(t, func() bool { return hasKey("first") }, time.Minute, 10*time.Millisecond)
	const proxyDelay = 2 * time.Second
	f.Network.SetDelay(localcluster.Clients, proxyDelay)
	_, err = fmt.Fprintln(input, `{"key":"late","value":"imported"}`)
	require.NoError(t, err)
	time.Sleep(proxyDelay / 2)
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	f.Network.Heal() // The bytes in the proxy keep their delay.
	f.requireExitCode(0, "undo", undoPath, "--force", "--undo-file", os.DevNull)
	time.Sleep(proxyDelay)
	var violation error
	if hasKey("late") {
		violation = errors.New("an imported key exists after the undo")
	}
	knownbug.ExpectRace(t, "cli-4", violation)
}
