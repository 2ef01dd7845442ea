package cli_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestRestoredClusterHasNoPastBeforeItsRestore(t *testing.T) {
	source := newBulkShell(t)
	target := source.withEmptyCluster(1)
	source.runCommand("import", "bulk.csv")
	source.runCommand("backup", "create", "backup")
	beforeRestore := target.awaitShardSecond().Format(time.RFC3339)
	target.runCommand("backup", "restore", "backup")
	afterRestore := target.awaitShardSecond().Format(time.RFC3339)
	target.runCommand("put", "bulk/000", "wrong")
	for _, at := range []string{"1h", beforeRestore} {
		for _, arguments := range [][]string{
			{"undo", "--force", "--since"}, {"get", "bulk/000", "--at"}, {"scan", "--at"}, {"export", "--at"}, {"history", "bulk/000", "--since"},
			{"backup", "create", "past", "--at"}, {"consumer", "seek", "search", "--to"},
		} {
			target.expectError(exitResnapshot, "before the end of the cluster's restore", append(arguments, at)...)
		}
	}
	require.Equal(t, 1, target.runUndo("--since", afterRestore))
	require.Equal(t, source.listRoots(), target.listRoots())
}

func TestClusterHasNoPastWhileItsRestoreIsIncomplete(t *testing.T) {
	source := newBulkShell(t)
	target := source.withEmptyCluster(1)
	source.runCommand("import", "bulk.csv")
	source.runCommand("backup", "create", "backup")
	_, err := target.client.BeginOperation(t.Context(), client.OperationOptions{ID: wire.RestoreStartID})
	require.NoError(t, err)
	target.expectError(exitResnapshot, "until its restore has ended", "scan", "--at=0s")
	target.runCommand("backup", "restore", "backup")
	target.runCommand("get", lastBulkKey, "--at", target.awaitShardSecond().Format(time.RFC3339))
}

func TestWriterCannotRecordARestore(t *testing.T) {
	s := newBulkShell(t)
	token := strings.TrimSpace(s.runCommand("token", "create", "loader", "--rights=read,write"))
	store, err := client.New(client.Config{Endpoints: s.cluster.Endpoints(), Token: token, Timeout: commandTimeout})
	require.NoError(t, err)
	defer store.Close()
	for _, id := range []client.OperationID{wire.RestoreStartID, wire.RestoreEndID} {
		_, err = store.BeginOperation(t.Context(), client.OperationOptions{ID: id})
		require.ErrorIs(t, err, client.ErrPermissionDenied)
	}
}
