//go:build simulation

package simulation

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
	"github.com/fourwinds-freight/rootdiff/internal/tools/transfer"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// formatFollowBatch returns the output of follow for a batch of one shard that sets key to "imported". Generation 1 is the snapshot.
func formatFollowBatch(prefix, key string, generation uint64) string {
	formatCursor := func(generation uint64) client.Cursor {
		if generation == 0 {
			return ""
		}
		info := client.CursorInfo{Position: client.Position{Epoch: 1, Generation: generation}, Root: tree.Hash{byte(generation)}}
		info.SetFilter([][]byte{[]byte(prefix)})
		return info.GetCursor()
	}
	return fmt.Sprintf(`{"shard":0,"kind":"add","key":%q,"value":"imported","version":%d}`+"\n"+
		`{"shard":0,"cursor":%q,"previous_cursor":%q,"snapshot_begin":%t,"shard_count":1}`+"\n",
		prefix+key, generation, formatCursor(generation), formatCursor(generation-1), generation == 1)
}

// startImportTarget returns the client of a cluster in which keys have the value "later".
func startImportTarget(t *testing.T, keys ...string) *client.Client {
	store := StartCluster(t, Config{NodeCount: 1, ShardCount: 1, ReplicaCount: 1}).NewClient()
	for _, key := range keys {
		_, err := store.Put(t.Context(), []byte(key), []byte("later"))
		require.NoError(t, err)
	}
	return store
}

// importPipe imports a pipe that produce writes, and that ends when produce returns.
func importPipe(t *testing.T, store *client.Client, options transfer.ImportOptions, produce func(write func(string))) error {
	run, err := store.BeginOperation(t.Context(), client.OperationOptions{ID: client.NewOperationID()})
	require.NoError(t, err)
	reader, writer := io.Pipe()
	producerDone := make(chan struct{})
	go func() {
		defer close(producerDone)
		produce(func(text string) { _, _ = io.WriteString(writer, text) }) // Fails once the reader is closed.
		writer.Close()
	}()
	options.IsStream = true
	_, err = transfer.Import(t.Context(), store, run, reader, options)
	reader.Close()
	<-producerDone
	return err
}

// checkStoredValue returns an error unless key has the expected value.
func checkStoredValue(t *testing.T, store *client.Client, key, expected string) error {
	for record, err := range store.Scan(t.Context(), client.ScanOptions{Prefix: []byte(key), Limit: 1}) {
		if err == nil && string(record.Value) != expected {
			err = fmt.Errorf("%s is %q, expected %q", key, record.Value, expected)
		}
		return err
	}
	return fmt.Errorf("%s is absent, expected %q", key, expected)
}

func TestOpenPipeWithoutCursorLinesIsImported(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		store := startImportTarget(t)
		var violation error
		require.NoError(t, importPipe(t, store, transfer.ImportOptions{}, func(write func(string)) {
			write(strings.SplitAfter(formatFollowBatch("parcels/", "1", 1), "\n")[0])
			time.Sleep(5 * time.Second)
			violation = checkStoredValue(t, store, "parcels/1", "imported")
		}))
		require.NoError(t, violation)
	})
}

func TestPipedSnapshotIsImportedUpToItsFirstBadLine(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		store := startImportTarget(t, "parcels/1", "parcels/2")
		require.ErrorContains(t, importPipe(t, store, transfer.ImportOptions{}, func(write func(string)) {
			write(formatFollowBatch("parcels/", "1", 1) + "{bad\n" + formatFollowBatch("parcels/", "2", 2))
		}), "line 3")
		require.NoError(t, checkStoredValue(t, store, "parcels/1", "imported"))
		require.NoError(t, checkStoredValue(t, store, "parcels/2", "later"))
	})
}

func TestRepeatedPipeThatIsFasterThanItsWritesIsAccepted(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		var keys []string
		for index := range 30 {
			keys = append(keys, fmt.Sprint("parcels/", index))
		}
		store := startImportTarget(t, keys...)
		require.NoError(t, importPipe(t, store, transfer.ImportOptions{RecordsPerSecond: 1}, func(write func(string)) {
			for index := range keys {
				write(formatFollowBatch("parcels/", fmt.Sprint(index), uint64(index+1)))
				time.Sleep(time.Second / 2)
			}
		}))
		require.NoError(t, checkStoredValue(t, store, keys[len(keys)-1], "imported"))
	})
}

func TestRefusalOfAStalledPipeSetsNoRecordBack(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		store := startImportTarget(t, "parcels/1", "parcels/2")
		require.ErrorIs(t, importPipe(t, store, transfer.ImportOptions{}, func(write func(string)) {
			write(formatFollowBatch("parcels/", "1", 1))
			time.Sleep(13 * time.Second)
			write(formatFollowBatch("parcels/", "2", 2))
		}), transfer.ErrInexactCopy)
		knownbug.ExpectFailure(t, "vbulk-3", checkStoredValue(t, store, "parcels/1", "later"))
	})
}

func TestRefusalOfASecondPipedSnapshotSetsNoRecordBack(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		store := startImportTarget(t, "labels/1", "parcels/1", "parcels/2")
		require.ErrorIs(t, importPipe(t, store, transfer.ImportOptions{}, func(write func(string)) {
			write(formatFollowBatch("labels/", "1", 1) + formatFollowBatch("parcels/", "1", 1))
		}), transfer.ErrInexactCopy)
		knownbug.ExpectFailure(t, "timports-2", checkStoredValue(t, store, "parcels/1", "later"))
	})
}

func TestStartLineNoticesADeletionThatBeganBeforeTheRetention(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		const retention = time.Minute
		store := StartCluster(t, Config{NodeCount: 1, ShardCount: 1, ReplicaCount: 1, Retention: retention}).NewClient()
		writeOtherKeys := func(duration time.Duration) {
			for startedAt := time.Now(); time.Since(startedAt) < duration; time.Sleep(time.Second) {
				_, err := store.Put(t.Context(), []byte("other"), []byte(time.Now().String()))
				require.NoError(t, err)
			}
		}
		var notices string
		options := transfer.ImportOptions{}
		options.OnNotice = func(notice string) { notices += notice }
		produce := func(write func(string)) {
			write(`{"key":"parcels/1","value":"1"}` + "\n" + `{"key":"parcels/2","value":"1"}` + "\n" + `{"key":"parcels/3","value":"1"}` + "\n")
		}
		require.NoError(t, importPipe(t, store, options, produce))
		deletion, err := store.BeginOperation(t.Context(), client.OperationOptions{ID: client.NewOperationID(), Start: listLatestCursors(t, store)})
		require.NoError(t, err)
		for _, key := range []string{"parcels/1", "parcels/2"} {
			_, err = deletion.DeletePrefixStep(t.Context(), client.StepOptions{Prefixes: [][]byte{[]byte(key)}})
			require.NoError(t, err)
			writeOtherKeys(retention * 2 / 3)
		}
		_, err = store.Delete(t.Context(), []byte("parcels/3"))
		require.NoError(t, err)

		options.StartLine = 4
		var missing *transfer.MissingLineError
		require.ErrorAs(t, importPipe(t, store, options, produce), &missing)
		require.ErrorContains(t, missing, "line 2 (1 lines in total)")
		require.Contains(t, notices, "1 keys of the skipped lines are absent")
	})
}
