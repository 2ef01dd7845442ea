package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
)

// importAroundUpdate imports each of values for one key, and stores update after the first. It ends like a killed command.
func (s shell) importAroundUpdate(update string, values ...string) {
	run := s.beginRun("undo", client.OperationOptions{})
	for index, value := range values {
		require.NoError(s, s.sendWriteStep(run, "parcel", value, false))
		if index == 0 {
			s.runCommand("put", "parcel", update)
		}
	}
}

func TestUndoRestoresUpdateThatEqualsALaterLineOfItsKey(t *testing.T) {
	s := newBulkShell(t)
	s.importAroundUpdate("delivered", "received", "loaded", "delivered", "billed")
	s.runCommand("undo", "undo", "--force")
	require.Equal(t, "parcel\tdelivered\n", s.runCommand("scan"))
}

func TestUndoRestoresUpdateOfACreatedKeyIfTheLastOutcomeIsLost(t *testing.T) {
	s := newBulkShell(t)
	s.importAroundUpdate("held", "received", "loaded")
	s.runCommand("undo", "undo", "--force")
	require.Equal(t, "parcel\theld\n", s.runCommand("scan"))
}

func TestUndoDeletesKeyThatAKilledImportCreatedAfterAnUnsavedDeletion(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("put", "k", "earlier")
	s.importRun(true, func() { s.runCommand("del", "k") }, "imported")
	s.runCommand("undo", "undo", "--force")
	require.Zero(t, s.countKeys(""))
}
