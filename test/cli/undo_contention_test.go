package cli_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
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
	output, violation := s.newCommand("undo", "undo", "--force").CombinedOutput()
	expectedValue := replacedValue
	if violation != nil {
		require.Contains(t, string(output), "not reverted: "+lastBulkKey)
		expectedValue = "imported"
	}
	require.Equal(t, lastBulkKey+"\t"+expectedValue+"\n", s.runCommand("scan"))
	knownbug.ExpectRace(t, "cli-21", violation)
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

// The undo file of a killed import ends with intents that have no outcome.
func TestUndoKeepsForeignWriteThatEqualsAnUnsentOne(t *testing.T) {
	const recordBytes = 17
	s := newBulkShell(t)
	s.runCommand("import", s.writeFile("one.csv", "key,value\ndock,reserved\n"), "--undo-file=undo")
	s.runCommand("del", "dock")
	header, records, _ := strings.Cut(s.readFile("undo"), "\n")
	fields := s.parseObject(header)
	delete(fields, "synced_bytes")
	killedHeader, err := json.Marshal(fields)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(s.getPath("undo"), []byte(string(killedHeader)+"\n"+records[:recordBytes]), 0o600))
	s.runCommand("put", "dock", "reserved")
	s.runCommand("undo", "undo", "--force")
	require.Equal(t, "dock\treserved\n", s.runCommand("scan"))
}
