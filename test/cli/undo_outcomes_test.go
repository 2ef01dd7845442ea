package cli_test

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
	"github.com/fourwinds-freight/rootdiff/internal/tools/transfer"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const singleRecordCSV = "key,value\ndock,reserved\n"

var roundLinePattern = regexp.MustCompile(`\{"round_id":"(\w+)".*\n`)

// truncateAfterLastRound makes the file "undo" that of a command that was killed before any outcome of its last round, whose ID it returns.
func (s shell) truncateAfterLastRound() string {
	content := regexp.MustCompile(`"synced_bytes": *\d+`).ReplaceAllString(s.readFile("undo"), fmt.Sprintf(`"synced_bytes":%20d`, 0))
	matches := roundLinePattern.FindAllStringSubmatchIndex(content, -1)
	last := matches[len(matches)-1]
	s.writeFile("undo", content[:last[1]])
	return content[last[2]:last[3]]
}

// markLastRoundUnsent also gives that round an unused ID, which it returns. The round's applied writes become another writer's.
func (s shell) markLastRoundUnsent() string {
	roundID := s.truncateAfterLastRound()
	s.writeFile("undo", strings.Replace(s.readFile("undo"), roundID, "UNSENT", 1))
	return "UNSENT"
}

// expireStartKey gives the run in the file "undo" a start key that no shard has, as after its expiry.
func (s shell) expireStartKey() {
	s.writeFile("undo", strings.Replace(s.readFile("undo"), `"start_key":"`, `"start_key":"EXPIRED`, 1))
}

func TestUndoKeepsForeignWritesThatEqualAnUnsentRound(t *testing.T) {
	for _, arguments := range [][]string{{"import", "one.csv"}, {"import", "one.csv", "--if-absent"}, {"del", "--prefix=bulk/", "--force"}} {
		t.Run(strings.Join(arguments, " "), func(t *testing.T) {
			s := newBulkShell(t)
			s.writeFile("one.csv", singleRecordCSV)
			s.runCommand("put", lastBulkKey, "earlier")
			s.runCommand(append(arguments, "--undo-file=undo")...)
			s.markLastRoundUnsent()
			require.Zero(t, s.runUndo("undo"))
			s.expireStartKey()
			require.Zero(t, s.runUndo("undo"))
		})
	}
}

func TestUndoRevertsOnlyTheReceivedWritesOfEachShard(t *testing.T) {
	s := newBulkShell(t).withEmptyCluster(shardCount)
	s.runCommand("import", "bulk.csv", "--undo-file=undo")
	roundID := s.markLastRoundUnsent()
	var receivedKeys []string
	lines, unsentCount := roundLinePattern.FindAllString(s.readFile("undo"), -1), 0
	writeCounts := s.parseObject(lines[len(lines)-1])["write_counts"].(map[string]any)
	for index := bulkKeyCount - 1; index >= 0; index-- {
		key := fmt.Sprintf("bulk/%03d", index)
		shard := fmt.Sprint(s.locateKey(key))
		if writeCount, isLastOfShard := writeCounts[shard].(float64); isLastOfShard {
			_, err := s.client.Put(t.Context(), []byte(key), []byte("imported"), client.WithIdempotencyKey(fmt.Sprint(roundID, writeCount-1)))
			require.NoError(t, err)
			receivedKeys, unsentCount = append(receivedKeys, key), unsentCount+int(writeCount)-1
			delete(writeCounts, shard)
		}
	}
	s.runUndo("undo")
	require.Equal(t, unsentCount, s.countKeys(""))
	for _, key := range receivedKeys {
		s.expectExitCode(exitNotFound, "get", key)
	}
}

func TestUndoKeepsForeignWriteThatFailedTheConditionOfAWriteInFlight(t *testing.T) {
	s := newBulkShell(t)
	file, err := os.Create(s.getPath("undo"))
	require.NoError(t, err)
	writer, err := transfer.NewUndoWriter(t.Context(), s.client, file, transfer.UndoRun{Command: "import", IfAbsent: true, Shards: transfer.NewShardCursors(s.listShards())})
	require.NoError(t, err)
	s.runCommand("put", lastBulkKey, "imported")
	_, err = transfer.Import(t.Context(), s.client, strings.NewReader(s.readFile("bulk.csv")), transfer.ImportOptions{IfAbsent: true, RecordsPerSecond: 1000, Undo: writer})
	require.NoError(t, errors.Join(err, writer.Close(false)))
	s.truncateAfterLastRound()
	s.expireStartKey() // The rate has caused several rounds, and only the first needs the start key.
	s.runUndo("undo")
	require.Equal(t, lastBulkKey+"\timported\n", s.runCommand("scan"))
}

func TestUndoKeepsForeignWriteThatFailedAValueConditionInFlight(t *testing.T) {
	for kind, arguments := range map[client.OperationKind][]string{client.OperationPut: {"import", "one.csv"}, client.OperationDelete: {"del", "--prefix=dock", "--force"}} {
		t.Run(arguments[0], func(t *testing.T) {
			s := newBulkShell(t)
			s.writeFile("one.csv", singleRecordCSV)
			s.runCommand("put", "dock", "earlier")
			s.runCommand(append(arguments, "--undo-file=undo")...)
			operation := client.Operation{Kind: kind, Key: []byte("dock"), Condition: client.ConditionValueHash, ValueHash: tree.HashValue([]byte("earlier"))}
			if kind == client.OperationPut {
				operation.Value = []byte("reserved")
			}
			_, err := s.client.Batch(t.Context(), []client.Operation{operation}, client.WithIdempotencyKey(s.markLastRoundUnsent()+"0"))
			require.ErrorIs(t, err, client.ErrConditionFailed)
			require.Zero(t, s.runUndo("undo"))
		})
	}
}

func TestUndoRevertsAContinuedRunThatRepeatsUnsentWrites(t *testing.T) {
	s := newBulkShell(t)
	arguments := []string{"import", s.writeFile("one.csv", singleRecordCSV), "--undo-file=undo"}
	s.runCommand(arguments...)
	s.markLastRoundUnsent()
	s.runCommand("del", "dock")
	s.runCommand(arguments...)
	require.Equal(t, 1, s.runUndo("undo"))
}

func TestUndoRevertsWritesInFlightWhoseIdempotencyKeysHaveExpired(t *testing.T) {
	s := newDeletedQueueShell(t)
	s.markLastRoundUnsent()
	s.expireStartKey()
	require.Equal(t, 1, s.runUndo("undo", "--prefix=queue/a"))
	require.Equal(t, 1, s.runUndo("undo", "--prefix=queue/a", "--prefix=queue/b"))
}

func TestLateUndoKeepsForeignWriteThatEqualsAnUnsentOne(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("import", s.writeFile("one.csv", singleRecordCSV), "--undo-file=undo")
	s.markLastRoundUnsent()
	s.expireStartKey()
	s.runUndo("undo")
	_, violation := s.client.Get(t.Context(), []byte("dock"))
	knownbug.ExpectFailure(t, "cli-1", violation)
}
