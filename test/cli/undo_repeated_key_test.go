package cli_test

import (
	"bytes"
	"errors"
	"io"
	"os"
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
	const recordBytes = 17
	s := newBulkShell(t)
	content := s.importAroundUpdate("held", "received", "loaded")
	// A kill before the last outcome leaves a shorter file, whose header names no more bytes than it has.
	_, rest, _ := bytes.Cut(content, []byte(`,"command"`))
	header := bytes.Repeat([]byte(" "), len(content)-len(rest)-len(`,"command"`))
	copy(header, `{"undo_version":2`)
	copy(content, header)
	require.EqualValues(t, 'r', content[len(content)-recordBytes])
	s.runCommand("undo", s.writeFile("killed", string(content[:len(content)-recordBytes])), "--force")
	require.Equal(t, "parcel\theld\n", s.runCommand("scan"))
}
