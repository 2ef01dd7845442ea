package cli_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
)

func TestImportIsUnavailableAfterATimeoutBeforeItsFirstWrite(t *testing.T) {
	s := newBulkShell(t)
	store, err := client.New(client.Config{Endpoints: s.cluster.Endpoints(), Timeout: time.Second})
	require.NoError(t, err)
	defer store.Close()
	setupContext, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	_, err = store.Put(setupContext, []byte("other"), nil) // With an open connection, the client sends the request.
	require.NoError(t, err)
	require.NoError(t, s.cluster.Pause(0))
	for err == nil { // The signal is asynchronous.
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		_, err = store.Get(ctx, []byte("other"))
		cancel()
	}
	_, err = store.BeginOperation(t.Context(), client.OperationOptions{ID: client.NewOperationID()})
	s.withStdin(singleRecordCSV).expectExitCode(exitUnavailable, "import", "--timeout=1s")
	require.NoError(t, s.cluster.Resume(0))
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
	s.expectExitCode(exitNotFound, "get", "dock")
}
