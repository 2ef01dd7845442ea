package cli_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// readDiff returns the JSON output of a diff of shard 0, and its last cursor.
func (s shell) readDiff(flags ...string) (text, cursor string) {
	text = s.runCommand(append([]string{"diff", "0", "-o", "json"}, flags...)...)
	lines := strings.Split(strings.TrimSpace(text), "\n")
	return text, s.parseObject(lines[len(lines)-1])["cursor"].(string)
}

// readFollowOutput returns the output of follow up to the batch with which the last of shardCount shards has caught up.
func (s shell) readFollowOutput(shardCount int, flags ...string) string {
	follower := s.startStream(append([]string{"follow"}, flags...)...)
	defer follower.stopProcess(os.Interrupt)
	for range shardCount {
		follower.readUntil(func(object map[string]any) bool { return object["caught_up"] == true })
	}
	return follower.text.String()
}

func TestImportRefusesDiffsThatGiveAWrongCopy(t *testing.T) {
	source := newBulkShell(t)
	target := source.withEmptyCluster(1)
	source.runCommand("import", "bulk.csv")
	snapshot, firstCursor := source.readDiff()
	source.runCommand("del", "bulk/000")
	deletion, secondCursor := source.readDiff("--from", firstCursor)
	source.runCommand("put", "bulk/000", "again")
	addition, _ := source.readDiff("--from", secondCursor)
	source.runCommand("del", "bulk/001")
	secondSnapshot, _ := source.readDiff()
	for _, testCase := range []struct{ input, message string }{
		{snapshot + secondSnapshot, "a new snapshot of shard 0"},
		{snapshot + addition, "expected consecutive changes"},
		{addition + deletion, "expected consecutive changes"},
		{snapshot[:strings.Index(snapshot, "\n")+1], `without its "done" line`},
	} {
		target.expectError(exitUsage, testCase.message, "import", target.writeFile("changes.jsonl", testCase.input))
	}
	require.Zero(t, target.countKeys(""))
	target.runCommand("import", target.writeFile("changes.jsonl", snapshot+deletion+addition))
	require.Equal(t, bulkKeyCount, target.countKeys(""))
	target.withStdin(`{"kind":"delete","key":"bulk/000"}` + "\n" + `{"done":true}` + "\n").runCommand("import")
	require.Equal(t, bulkKeyCount-1, target.countKeys(""))
}

func TestImportRefusesADiffThatEndsBetweenPages(t *testing.T) {
	source := newBulkShell(t)
	for index := range 8 {
		_, err := source.client.Put(t.Context(), fmt.Append(nil, index), []byte(strings.Repeat("v", 1<<20)))
		require.NoError(t, err)
	}
	text, _ := source.readDiff()
	firstPageEnd := strings.Index(text, `{"cursor":`)
	require.Positive(t, firstPageEnd)
	firstPageEnd += strings.Index(text[firstPageEnd:], "\n") + 1
	source.expectError(exitUsage, `without its "done" line`, "import", source.writeFile("page.jsonl", text[:firstPageEnd]), "--dry-run")
	source.runCommand("import", source.writeFile("whole.jsonl", text))
}

func TestStartLineDoesNotAdmitASecondSnapshot(t *testing.T) {
	source := newBulkShell(t)
	target := source.withEmptyCluster(1)
	source.runCommand("import", "bulk.csv")
	first := source.readFollowOutput(1)
	source.runCommand("del", "bulk/000")
	pipe := target.withStdin(first + source.readFollowOutput(1))
	_, stderr := pipe.expectExitCode(exitUsage, "import")
	require.NotContains(t, stderr, "--start-line")
	pipe.expectError(exitUsage, "a new snapshot of shard 0", "import", fmt.Sprint("--start-line=", strings.Count(first, "\n")+1))
}

func TestImportRefusesASnapshotThatLacksAKeyOfTheCluster(t *testing.T) {
	const sourceShardCount = 2
	for _, targetShardCount := range []int{sourceShardCount, 3} {
		t.Run(fmt.Sprint(targetShardCount, " shards"), func(t *testing.T) {
			first := newBulkShell(t)
			source, target := first.withEmptyCluster(sourceShardCount), first.withEmptyCluster(targetShardCount)
			source.runCommand("import", "bulk.csv")
			target.runCommand("put", "unrelated", "kept")
			readSnapshots := func() string { return source.readFollowOutput(sourceShardCount, "--prefix=bulk/") }
			target.withStdin(readSnapshots()).runCommand("import")
			source.runCommand("put", "bulk/001", "updated")
			target.withStdin(readSnapshots()).runCommand("import")

			source.runCommand("del", "bulk/000")
			const message = "the cluster has 1 keys that belong to the snapshot"
			snapshots := readSnapshots()
			target.expectError(exitUsage, message, "import", target.writeFile("snapshots.jsonl", snapshots))
			target.withStdin(snapshots).expectError(exitUsage, message, "import")
			target.runCommand("import", "snapshots.jsonl", "--if-absent")
			target.runCommand("del", "bulk/000")
			target.runCommand("import", "snapshots.jsonl")
			require.Equal(t, source.runCommand("scan"), target.runCommand("scan", "bulk/"))
		})
	}
}

func TestImportOfASnapshotAndItsChangesCanBeRepeated(t *testing.T) {
	source := newBulkShell(t)
	target := source.withEmptyCluster(1)
	snapshot, cursor := source.readDiff()
	source.runCommand("put", "added", "1")
	addition, _ := source.readDiff("--from", cursor)
	for range 2 {
		target.runCommand("import", target.writeFile("changes.jsonl", snapshot+addition))
	}
	require.Equal(t, source.listRoots(), target.listRoots())
}
