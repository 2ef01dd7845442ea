package cli_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/recordfile"
	"github.com/fourwinds-freight/rootdiff/internal/tools/transfer"
)

// importAroundUpdate imports each of values for one key, and stores update after the first. It returns the undo file's content.
func (s shell) importAroundUpdate(update string, values ...string) []byte {
	file, err := os.Create(s.getPath("undo"))
	require.NoError(s, err)
	writer, err := transfer.NewUndoWriter(s.Context(), s.client, file, transfer.UndoRun{Shards: transfer.NewShardCursors(s.listShards())})
	require.NoError(s, err)
	input, lines := io.Pipe()
	result := make(chan error)
	go func() {
		_, err := transfer.Import(s.Context(), s.client, input, transfer.ImportOptions{Options: recordfile.Options{IsStream: true}, Undo: writer})
		result <- errors.Join(err, writer.Close(false))
	}()
	for index, value := range values {
		_, err = io.WriteString(lines, `{"key":"parcel","value":"`+value+`"}`+"\n")
		require.NoError(s, err)
		s.waitUntil(func() bool {
			record, err := s.client.Get(s.Context(), []byte("parcel"))
			return err == nil && string(record.Value) == value
		})
		if index == 0 {
			s.runCommand("put", "parcel", update)
		}
	}
	require.NoError(s, errors.Join(lines.Close(), <-result))
	return []byte(s.readFile("undo"))
}

func TestUndoRestoresUpdateThatEqualsALaterLineOfItsKey(t *testing.T) {
	s := newBulkShell(t)
	s.importAroundUpdate("delivered", "received", "loaded", "delivered", "billed")
	s.runCommand("undo", "undo", "--force")
	require.Equal(t, "parcel\tdelivered\n", s.runCommand("scan"))
}

func TestUndoRestoresUpdateOfACreatedKeyIfTheLastOutcomeIsLost(t *testing.T) {
	s := newBulkShell(t)
	s.undoWithoutLastOutcome(s.importAroundUpdate("held", "received", "loaded"), 'r')
	require.Equal(t, "parcel\theld\n", s.runCommand("scan"))
}

func TestUndoDeletesKeyThatAKilledImportCreatedAfterAnUnsavedDeletion(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("put", "parcel", "earlier")
	file, err := os.Create(s.getPath("undo"))
	require.NoError(t, err)
	writer, err := transfer.NewUndoWriter(t.Context(), s.client, file, transfer.UndoRun{Command: "import", IfAbsent: true, Shards: transfer.NewShardCursors(s.listShards())})
	require.NoError(t, err)
	s.runCommand("del", "parcel")
	_, err = transfer.Import(t.Context(), s.client, strings.NewReader(`{"key":"parcel","value":"imported"}`), transfer.ImportOptions{IfAbsent: true, Undo: writer})
	require.NoError(t, errors.Join(err, writer.Close(false)))
	s.undoWithoutLastOutcome([]byte(s.readFile("undo")), 'c')
	require.Zero(t, s.countKeys("parcel"))
}

// undoWithoutLastOutcome reverts the undo file that a kill before the last record of content leaves.
func (s shell) undoWithoutLastOutcome(content []byte, expectedKind byte) {
	const recordBytes = 17
	// The header of such a file names no more bytes than it has.
	_, rest, _ := bytes.Cut(content, []byte(`,"command"`))
	header := bytes.Repeat([]byte(" "), len(content)-len(rest)-len(`,"command"`))
	copy(header, `{"undo_version":2`)
	copy(content, header)
	require.Equal(s, expectedKind, content[len(content)-recordBytes])
	s.runCommand("undo", s.writeFile("killed", string(content[:len(content)-recordBytes])), "--force")
}
