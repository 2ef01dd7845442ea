package cli_test

import (
	"fmt"
	"regexp"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
)

func TestBulkWritesUseTheIdempotencyKeysOfTheirUndoFile(t *testing.T) {
	s := newBulkShell(t)
	for index, arguments := range [][]string{{"import", "bulk.csv"}, {"del", "--prefix=bulk/", "--force"}, {"import", "bulk.csv", "--if-absent"}} {
		undoPath := fmt.Sprint(index, ".undo")
		s.runCommand(append(arguments, "--undo-file", undoPath)...)
		match := regexp.MustCompile(`"round_id":"(\w+)"`).FindStringSubmatch(s.readFile(undoPath))
		require.NotNil(t, match)
		_, err := s.client.Put(t.Context(), []byte("other"), nil, client.WithIdempotencyKey(match[1]+"0"))
		require.ErrorIs(t, err, client.ErrInvalidArgument)
	}
}

func TestUndoFencesTheLastRoundOfAnInterruptedRunInEveryShard(t *testing.T) {
	s := newBulkShell(t).withEmptyCluster(shardCount)
	s.writeFile("token", s.runCommand("token", "create", "loader", "--rights=read,write", "--prefix=bulk/"))
	require.NotZero(t, s.startBulkWrite("import", "bulk.csv", "--undo-file=undo").stopProcess(syscall.SIGTERM))
	// No write of this round has arrived.
	s.writeFile("undo", s.readFile("undo")+`{"round_id":"LATE","write_counts":{"0":200,"1":200,"2":200,"3":200}}`+"\n")
	s.runCommand("import", "bulk.csv", "--undo-file=undo")
	s.runCommand("undo", "undo", "--force", "--prefix=bulk/", "--token-file=token")
	for index := bulkKeyCount - 1; index >= 0; index -= 7 {
		_, err := s.client.Put(t.Context(), fmt.Appendf(nil, "bulk/%03d", index), []byte("imported"), client.WithIdempotencyKey(fmt.Sprint("LATE", index)))
		require.ErrorIs(t, err, client.ErrInvalidArgument)
	}
	s.runCommand("undo", "undo", "--force")
	require.Zero(t, s.countKeys(""))
}

func TestRefusedUndoFencesNoWrite(t *testing.T) {
	s := newBulkShell(t)
	require.NotZero(t, s.startBulkWrite("import", "bulk.csv", "--undo-file=undo").stopProcess(syscall.SIGTERM))
	s.writeFile("undo", s.readFile("undo")+`{"round_id":"LATE","write_counts":{"0":1}}`+"\n")
	s.expectError(exitUsage, "pass --force", "undo", "undo")
	s.expectError(exitUsage, "the file exists", "undo", "undo", "--force", "--undo-file=bulk.csv")
	other := s.withEmptyCluster(1)
	other.expectExitCode(exitResnapshot, "undo", "undo", "--force")
	for _, store := range []*client.Client{s.client, other.client} {
		_, err := store.Put(t.Context(), []byte(lastBulkKey), []byte("imported"), client.WithIdempotencyKey("LATE0"))
		require.NoError(t, err)
	}
}
