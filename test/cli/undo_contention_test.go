package cli_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// incrementUntilReplaced counts up the value of key, and returns the last value that it stored before another writer's.
func (s shell) incrementUntilReplaced(key string) (string, error) {
	for count := 0; ; count++ {
		value := strconv.Itoa(count)
		_, err := s.client.Put(s.Context(), []byte(key), []byte(strconv.Itoa(count+1)), client.IfValueHash(tree.HashValue([]byte(value))))
		if errors.Is(err, client.ErrConditionFailed) {
			return value, nil
		} else if err != nil {
			return "", err
		}
	}
}

func TestUndoRestoresKeyThatChangesContinuously(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("put", lastBulkKey, "0")
	var replacedValue string
	writerErr := make(chan error, 1)
	go func() {
		var err error
		replacedValue, err = s.incrementUntilReplaced(lastBulkKey)
		writerErr <- err
	}()
	s.runCommand("import", "bulk.csv", "--undo-file=undo")
	require.NoError(t, <-writerErr)
	s.runCommand("undo", "undo", "--force")
	require.Equal(t, lastBulkKey+"\t"+replacedValue+"\n", s.runCommand("scan"))
}

func TestImportWithUndoFileReplacesAdjacentKeys(t *testing.T) {
	s := newBulkShell(t)
	longKey := strings.Repeat("k", wire.MaxKeyBytes)
	keys := []string{"\x00", "a", "a\x00", "a\x00\x00", "a\xff", "a\xff\xff", "b", longKey[1:], longKey}
	var text []byte
	for _, key := range append(keys, "a\xff\xff\xff", "bb") {
		_, err := s.client.Put(t.Context(), []byte(key), []byte("earlier"))
		require.NoError(t, err)
	}
	for _, value := range []string{"earlier", "first", "first", "last"} {
		for _, key := range keys {
			encodedKey, err := json.Marshal([]byte(key))
			require.NoError(t, err)
			text = fmt.Appendf(text, "{\"key_base64\":%s,\"value\":%q}\n", encodedKey, value)
		}
	}
	startRoots := s.listRoots()
	require.EqualValues(t, 2*len(keys), s.runJSON("import", s.writeFile("keys.jsonl", string(text)), "--undo-file=undo")["replaced_count"])
	require.Equal(t, len(keys), strings.Count(s.runCommand("scan"), "\tlast\n"))
	s.runCommand("undo", "undo", "--force")
	require.Equal(t, startRoots, s.listRoots())
}
