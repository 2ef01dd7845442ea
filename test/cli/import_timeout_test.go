package cli_test

import (
	"context"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/transfer"
)

// callbackReader is an empty reader that calls a function when it is read.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestImportIsUnavailableAfterATimeoutBeforeItsFirstWrite(t *testing.T) {
	s := newBulkShell(t)
	store, err := client.New(client.Config{Endpoints: s.cluster.Endpoints(), Timeout: time.Second})
	require.NoError(t, err)
	defer store.Close()
	setupContext, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	_, err = store.Put(setupContext, []byte("other"), nil) // With an open session, the client sends the check.
	require.NoError(t, err)
	file, err := os.Create(s.getPath("undo"))
	require.NoError(t, err)
	defer file.Close()
	writer, err := transfer.NewUndoWriter(setupContext, store, file, transfer.UndoRun{Command: "import", IfAbsent: true, Shards: transfer.NewShardCursors(s.listShards())})
	require.NoError(t, err)
	var pauseError error
	input := io.MultiReader(callbackReader(func() {
		pauseError = s.cluster.Pause(0)
		for err := pauseError; err == nil; { // The signal is asynchronous.
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			_, err = store.Get(ctx, []byte("other"))
			cancel()
		}
	}), strings.NewReader(singleRecordCSV))
	_, err = transfer.Import(t.Context(), store, input, transfer.ImportOptions{IfAbsent: true, Undo: writer})
	require.NoError(t, pauseError)
	require.NoError(t, s.cluster.Resume(0))
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
	s.expectExitCode(exitNotFound, "get", "dock")
}
