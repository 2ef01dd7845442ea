package cli_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportAppliesDiffs(t *testing.T) {
	source := newShell(t).withEmptyCluster(2)
	target := source.withEmptyCluster(2)
	cursors := make([]string, 2)
	copyChanges := func() (result map[string]any) {
		var text string
		for shard, cursor := range cursors {
			text += source.runCommand("diff", fmt.Sprint(shard), "--from", cursor, "--old-values", "-o", "json")
			lines := strings.Split(strings.TrimSpace(text), "\n")
			cursors[shard] = source.parseObject(lines[len(lines)-1])["cursor"].(string)
		}
		result = target.runJSON("import", target.writeFile("changes.jsonl", text))
		require.Equal(t, source.listRoots(), target.listRoots())
		return result
	}
	source.putRecords("a/", 300)
	source.putRecords("b/", 50)
	copyChanges()
	expected := target.listRoots()
	source.runCommand("del", "--prefix", "b/", "--force")
	source.runCommand("put", "key", "")
	result := copyChanges()
	require.Subset(t, result, map[string]any{"record_count": 51.0, "delete_count": 50.0, "replaced_count": 1.0})

	target.runCommand("undo", result["undo_file"].(string), "--force")
	target.expectError(exitUsage, "is a delete", "import", "changes.jsonl", "--if-absent")
	target.expectError(exitUsage, "--keys-only", "import", target.writeFile("keys.jsonl", source.runCommand("diff", "0", "--keys-only", "-o", "json")))
	require.Equal(t, expected, target.listRoots())
}

func TestImportAppliesTheOutputOfFollow(t *testing.T) {
	source := newShell(t).withEmptyCluster(1)
	target := source.withEmptyCluster(3)
	source.runCommand("put", "deleted", "1")
	source.runCommand("put", "updated", "1")
	follower := source.startStream("follow")
	readBatch := func() string {
		follower.text.Reset()
		follower.readUntil(func(object map[string]any) bool { return object["cursor"] != nil })
		return follower.text.String()
	}
	snapshot := readBatch()
	source.runCommand("del", "deleted")
	deletion := readBatch()
	source.runCommand("put", "updated", "2")
	update := readBatch()
	follower.stopProcess(os.Interrupt)

	target.expectError(exitUsage, "expected the oldest changes first", "import", target.writeFile("reversed.jsonl", update+deletion))
	target.expectError(exitUsage, "a new snapshot of shard 0", "import", target.writeFile("twice.jsonl", snapshot+snapshot))
	require.Empty(t, target.runCommand("scan"))
	require.Contains(t, target.withStdin(snapshot+deletion+update).runCommand("import"), "imported 3 records and 1 deletes")
	require.Equal(t, "updated\t2\n", target.runCommand("scan"))
}
