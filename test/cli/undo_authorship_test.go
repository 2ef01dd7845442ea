package cli_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/transfer"
)

// A bulk command with slowRate needs 10 s for bulkKeyCount keys, so a test can suspend it before lastBulkKey.
const (
	bulkKeyCount = 200
	slowRate     = "--rate=20"
	lastBulkKey  = "bulk/199"
)

// newBulkShell runs the test in parallel on its own cluster of one shard. bulk.csv has bulkKeyCount keys with the value "imported".
func newBulkShell(t *testing.T) shell {
	t.Parallel()
	s := shell{T: t, directory: t.TempDir()}.withEmptyCluster(1)
	text := []byte("key,value\n")
	for index := range bulkKeyCount {
		text = fmt.Appendf(text, "bulk/%03d,imported\n", index)
	}
	s.writeFile("bulk.csv", string(text))
	return s
}

// startBulkWrite returns after the command's first write.
func (s shell) startBulkWrite(arguments ...string) *stream {
	startRoot := s.listRoots()[0]
	process := s.startStream(append(arguments, slowRate)...)
	s.waitUntil(func() bool { return s.listRoots()[0] != startRoot })
	return process
}

// finishAfter calls action while the command is suspended, and returns the command's exit code.
func (s *stream) finishAfter(action func()) int {
	require.NoError(s, s.command.Process.Signal(syscall.SIGSTOP))
	action()
	return s.stopProcess(syscall.SIGCONT)
}

func (s shell) countKeys(prefix string) int {
	return strings.Count(s.runCommand("scan", prefix, "--keys-only"), "\n")
}

func TestUndoKeepsKeysThatTheImportSkipped(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("put", "bulk/000", "earlier")
	s.writeFile("bulk.csv", s.readFile("bulk.csv")+"bulk/001,repeated\n")
	require.EqualValues(t, 2, s.runJSON("import", "bulk.csv", "--if-absent", "--undo-file=undo")["skipped_count"])
	s.runCommand("put", "bulk/000", "imported")
	s.runCommand("put", "bulk/001", "repeated")
	s.runCommand("undo", "undo", "--force")
	require.Equal(t, "bulk/000\timported\nbulk/001\trepeated\n", s.runCommand("scan"))
}

func TestDeletePrefixAndItsUndoKeepConcurrentChanges(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("import", "bulk.csv")
	require.Zero(t, s.startBulkWrite("del", "--prefix=bulk/", "--force", "--undo-file=undo").finishAfter(func() {
		s.runCommand("del", "bulk/198", "--if-present")
		s.runCommand("del", lastBulkKey, "--if-present")
		s.listRoots() // Publishes a root without the key.
		s.runCommand("put", lastBulkKey, "imported")
	}))
	require.Equal(t, lastBulkKey+"\timported\n", s.runCommand("scan"))
	require.EqualValues(t, bulkKeyCount-2, s.runJSON("undo", "undo", "--force")["changed_count"])
	s.expectExitCode(exitNotFound, "get", "bulk/198")
}

func TestDeletePrefixKeepsKeyRecreatedBetweenTwoRoots(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("put", "dock", "reserved")
	run := s.beginRun("undo", client.OperationOptions{})
	require.NoError(t, s.client.DeleteAsync(t.Context(), []byte("dock"), nil))
	require.NoError(t, s.client.PutAsync(t.Context(), []byte("dock"), []byte("reserved"), nil))
	require.NoError(t, s.client.Flush(t.Context()))
	_, err := run.DeletePrefixStep(t.Context(), client.StepOptions{Prefixes: [][]byte{[]byte("dock")}})
	require.NoError(t, err)
	require.Equal(t, "reserved\n", s.runCommand("get", "dock"))
}

func TestUndoRestoresConcurrentWritesThatTheImportOverwrote(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("put", "bulk/196", "imported")
	s.runCommand("put", "bulk/197", "earlier")
	s.runCommand("put", "bulk/198", "earlier")
	require.Zero(t, s.startBulkWrite("import", "bulk.csv", "--undo-file=undo").finishAfter(func() {
		s.runCommand("put", "bulk/196", "updated")
		s.runCommand("del", "bulk/197")
		s.runCommand("put", "bulk/198", "updated")
		s.runCommand("put", "bulk/199", "created", "--if-absent")
	}))
	importedRoots := s.listRoots()
	s.runCommand("undo", "undo", "--force", "--undo-file=redo")
	require.Equal(t, "bulk/196\tupdated\nbulk/198\tupdated\nbulk/199\tcreated\n", s.runCommand("scan"))
	require.Empty(t, s.runCommand("undo", "undo", "--dry-run"))
	s.runCommand("undo", "redo", "--force")
	require.Equal(t, importedRoots, s.listRoots())
}

func TestUndoIgnoresChangesThatFollowedTheImportsWriteAndWereReverted(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("put", "bulk/000", "earlier")
	s.runCommand("put", "bulk/001", "earlier")
	process := s.startBulkWrite("import", "bulk.csv", "--undo-file=undo")
	s.waitUntil(func() bool { return s.countKeys("bulk/") > 3 })
	require.Zero(t, process.finishAfter(func() {
		s.runCommand("del", "--prefix=bulk/000", "--force", "--undo-file=del.undo")
		s.withStdin("key,value\nbulk/001,held\nbulk/002,held\n").runCommand("import", "--undo-file=held.undo")
		s.runCommand("put", "bulk/003", "held")
	}))
	require.Equal(t, 1, s.runUndo("del.undo"))
	require.Equal(t, 2, s.runUndo("held.undo"))
	s.runCommand("put", "bulk/003", "imported") // This is a write of its own, and no undo.
	s.runCommand("undo", "undo", "--force")
	require.Equal(t, "bulk/000\tearlier\nbulk/001\tearlier\nbulk/003\timported\n", s.runCommand("scan"))
}

func TestUndoRestoresOverwrittenUpdateOfAKeyThatWasDeletedAndRecreated(t *testing.T) {
	s := newBulkShell(t)
	const key = "bulk/060"
	s.runCommand("put", key, "earlier")
	process := s.startBulkWrite("import", "bulk.csv", "--undo-file=undo")
	require.NoError(t, process.command.Process.Signal(syscall.SIGSTOP))
	s.runCommand("put", key, "updated")
	require.NoError(t, process.command.Process.Signal(syscall.SIGCONT))
	s.waitUntil(func() bool { return s.countKeys("bulk/") > 62 })
	require.Zero(t, process.finishAfter(func() { s.runCommand("del", "--prefix", key, "--force", "--undo-file=del.undo") }))
	require.Equal(t, 1, s.runUndo("del.undo"))
	s.runCommand("undo", "undo", "--force")
	require.Equal(t, key+"\tupdated\n", s.runCommand("scan"))
}

func TestUndoRestoresWriteAfterTheLastSavedRoot(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("put", "bulk/000", "earlier")
	run := s.beginRun("undo", client.OperationOptions{})
	s.runCommand("put", "bulk/000", "updated")
	s.runCommand("put", "bulk/001", "created")
	_, err := transfer.Import(t.Context(), s.client, run, strings.NewReader(s.readFile("bulk.csv")), transfer.ImportOptions{})
	require.NoError(t, err)
	s.runCommand("undo", "undo", "--force")
	require.Equal(t, "bulk/000\tupdated\nbulk/001\tcreated\n", s.runCommand("scan"))
}

func TestUndoFileOfAnEarlierVersionIsAListOfRoots(t *testing.T) {
	s := newBulkShell(t)
	for _, version := range []int{1, 2} {
		header, err := json.Marshal(map[string]any{"undo_version": version, "shards": transfer.NewShardCursors(s.listShards())})
		require.NoError(t, err)
		s.runCommand("put", "a", "imported")
		s.runCommand("put", "b", fmt.Sprint(version))
		digest := sha256.Sum256([]byte("\x02aimported"))
		s.writeFile("undo", string(header)+"\n"+string(digest[:16]))
		s.writeFile("after.json", s.runCommand("export", "after.jsonl", "--force", "-o", "json"))
		s.expectError(exitUsage, "needs --until and --prefix", "undo", "undo", "--force")
		s.expectError(exitUsage, "the file exists", "import", "bulk.csv", "--undo-file=undo")
		require.Equal(t, 1, s.runUndo("undo", "--until=after.json", "--prefix=a"))
		require.Equal(t, fmt.Sprintf("b\t%d\n", version), s.runCommand("scan"))
	}
}

func TestInterruptedCommandsContinueTheirUndoFile(t *testing.T) {
	s := newBulkShell(t)
	for _, arguments := range [][]string{
		{"import", "bulk.csv", "--resume", "--undo-file=import.undo"},
		{"del", "--prefix=bulk/", "--force", "--undo-file=del.undo"},
	} {
		require.NotZero(t, s.startBulkWrite(arguments...).stopProcess(syscall.SIGTERM))
		s.startBulkWrite(arguments...).stopProcess(os.Kill)
		s.expectError(exitUsage, "the file exists", "del", "--prefix=other/", "--force", arguments[3])
		s.runCommand(arguments...)
		s.expectError(exitUsage, "the file exists", arguments...)
	}
	require.Zero(t, s.countKeys(""))
	s.runCommand("undo", "del.undo", "--force")
	require.Equal(t, bulkKeyCount, s.countKeys(""))
	s.runCommand("undo", "import.undo", "--force")
	require.Zero(t, s.countKeys(""))
}

func TestUndoRefusesTruncatedFile(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("import", "bulk.csv", "--undo-file=undo")
	complete := s.readFile("undo")
	s.expectError(exitUsage, "truncated", "undo", s.writeFile("undo", complete[:len(complete)/2]), "--force")
	require.Equal(t, bulkKeyCount, s.countKeys(""))
	s.runCommand("undo", s.writeFile("undo", complete+strings.Repeat("\x00", 40)), "--force")
	require.Zero(t, s.countKeys(""))
}

func TestUndoFlagsThatWouldBeIgnoredAreRefused(t *testing.T) {
	s := newBulkShell(t)
	s.writeFile("before.json", s.runCommand("export", "before.jsonl", "-o", "json"))
	s.runCommand("put", "other", "kept")
	s.writeFile("after.json", s.runCommand("export", "after.jsonl", "-o", "json"))
	s.expectError(exitUsage, "--prefix is empty", "undo", "before.json", "--until=after.json", "--prefix=", "--force")
	s.expectError(exitUsage, "--until is empty", "undo", "before.json", "--until=", "--prefix=other", "--force")
	s.expectError(exitUsage, "--undo-file needs --prefix", "del", "other", "--undo-file=undo")
	require.Equal(t, "kept\n", s.runCommand("get", "other"))
}

func TestPartlyAppliedDeletionDoesNotExitAsUnapplied(t *testing.T) {
	const exitOutcomeUnknown = 7
	s := newBulkShell(t)
	s.runCommand("import", "bulk.csv")
	process := s.startStream("del", "--prefix=bulk/", "--force", "--rate=1", "--timeout=5s")
	s.waitUntil(func() bool { return s.countKeys("") < bulkKeyCount })
	require.Equal(t, exitOutcomeUnknown, process.finishAfter(func() { s.cluster.Kill(0) }))
}
