package cli_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResumedImportWritesOnlyTheMissingLinesAgain(t *testing.T) {
	s := newBulkShell(t)
	process := s.startBulkWrite("import", "bulk.csv", "--resume", "--undo-file=undo")
	s.waitUntil(func() bool { return s.readProgress("bulk.csv.resume").(float64) > 3 })
	require.NotZero(t, process.stopProcess(syscall.SIGTERM))
	s.runCommand("del", "--prefix=bulk/000", "--force")
	s.runCommand("put", "bulk/001", "later")
	s.resumeImport()
	require.Equal(t, "later\n", s.runCommand("get", "bulk/001"))
}

func TestStartLineAcceptsTheEffectOfALaterLine(t *testing.T) {
	s := newBulkShell(t)
	const input = `{"kind":"add","key":"a","value":"1"}
{"kind":"add","key":"b","value":"2"}
{"kind":"delete","key":"a"}
{"done":true}
`
	s.runCommand("put", "a", "1")
	s.runCommand("del", "a")
	s.runCommand("import", s.writeFile("changes.jsonl", input), "--start-line=2")
	require.Equal(t, "b\t2\n", s.runCommand("scan"))
	s.runCommand("del", "b")
	s.withStdin(input).runCommand("import", "--start-line=2")
	require.Equal(t, "b\t2\n", s.runCommand("scan"))
}

func TestPipedSnapshotAndItsChangesCanBeRepeated(t *testing.T) {
	source := newBulkShell(t)
	target := source.withEmptyCluster(1)
	source.runCommand("put", "updated", "1")
	snapshot, cursor := source.readDiff()
	source.runCommand("put", "updated", "2")
	source.runCommand("put", "added", "1")
	changes, _ := source.readDiff("--from", cursor)
	for range 2 {
		target.withStdin(snapshot + changes).runCommand("import")
	}
	require.Equal(t, source.listRoots(), target.listRoots())
}

func TestImportRefusesASecondSnapshotWithAnOverlappingFilter(t *testing.T) {
	source := newBulkShell(t)
	target := source.withEmptyCluster(1)
	source.runCommand("import", "bulk.csv")
	first := source.readFollowOutput(1, "--prefix=bulk/")
	source.runCommand("del", "bulk/000")
	for _, flags := range [][]string{nil, {"--prefix=bulk/", "--prefix=other/"}, {"--prefix=bulk/0"}, {"--prefix=b"}} {
		target.expectError(exitUsage, "a new snapshot of shard 0", "import", target.writeFile("changes.jsonl", first+source.readFollowOutput(1, flags...)))
	}
	target.runCommand("import", target.writeFile("changes.jsonl", first+source.readFollowOutput(1, "--prefix=other/")))
}

func TestRestartedFollowPipeSkipsNoNewValue(t *testing.T) {
	source := newBulkShell(t)
	target := source.withEmptyCluster(1)
	source.runCommand("put", "a", "1")
	first := source.readFollowOutput(1)
	_, stderr := target.withStdin(first+"{\n").expectExitCode(exitUsage, "import")
	require.NotContains(t, stderr, "--start-line")
	source.runCommand("put", "a", "2")
	pipe := target.withStdin(source.readFollowOutput(1))
	pipe.expectError(exitConditionFailed, "lacks the effect of line", "import", fmt.Sprint("--start-line=", strings.Count(first, "\n")+1))
}

func TestImportRefusesAGapInFilteredFollowOutput(t *testing.T) {
	source := newBulkShell(t)
	target := source.withEmptyCluster(1)
	source.runCommand("put", "bulk/a", "1")
	first := source.readFollowOutput(1, "--prefix=bulk/")
	lines := strings.Split(strings.TrimSpace(first), "\n")
	lastCursor := source.parseObject(lines[len(lines)-1])["cursor"].(string)
	source.runCommand("del", "bulk/a")
	_, laterCursor := source.readDiff("--prefix=bulk/")
	source.runCommand("put", "bulk/b", "2")
	writeInput := func(cursor string) string {
		return target.writeFile("changes.jsonl", first+source.readFollowOutput(1, "--prefix=bulk/", "--cursor="+cursor))
	}
	target.expectError(exitUsage, "expected consecutive changes", "import", writeInput(laterCursor))
	target.runCommand("import", writeInput(lastCursor))
	require.Equal(t, source.listRoots(), target.listRoots())
}

func TestImportRefusesFollowOutputThatPrecedesADiff(t *testing.T) {
	source := newBulkShell(t)
	source.runCommand("put", "a", "0")
	_, cursor := source.readDiff()
	source.runCommand("put", "a", "1")
	older := source.readFollowOutput(1, "--cursor="+cursor)
	source.runCommand("put", "a", "2")
	snapshot, _ := source.readDiff()
	source.expectError(exitUsage, "expected consecutive changes", "import", source.writeFile("changes.jsonl", snapshot+older))
}
