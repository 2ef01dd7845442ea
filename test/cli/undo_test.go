package cli_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
	"github.com/fourwinds-freight/rootdiff/internal/tools/transfer"
)

func TestUndoRevertsOnlyTheImport(t *testing.T) {
	s := newShell(t)
	for _, key := range []string{"same", "replaced", "rewritten"} {
		s.runCommand("put", "undo/"+key, `{"id":"same"}`)
	}
	s.writeFile("table.csv", "id\nsame\nreplaced\nrewritten\nadded\n")
	result := s.runJSON("import", "table.csv", "--key-template", "undo/${id}")
	require.EqualValues(t, 2, result["replaced_count"])
	s.runCommand("put", "undo/rewritten", "later")
	s.runCommand("put", "undo/unrelated", "later")

	undoPath := result["undo_file"].(string)
	s.expectError(exitUsage, "This reverts 2 keys", "undo", undoPath)
	require.Equal(t, "undo/added\n", s.runCommand("undo", undoPath, "--dry-run", "--prefix", "undo/a"))
	require.EqualValues(t, 2, s.runJSON("undo", undoPath, "--force")["changed_count"])
	require.Equal(t, "undo/replaced\t{\"id\":\"same\"}\nundo/rewritten\tlater\nundo/same\t{\"id\":\"same\"}\nundo/unrelated\tlater\n", s.runCommand("scan", "undo/"))
	require.Equal(t, "reverted 0 keys\n", s.runCommand("undo", undoPath))
}

func TestDeletePrefixAndItsUndo(t *testing.T) {
	s := newShell(t)
	s.putRecords("purge/", 3000)
	s.runCommand("put", "purged", "kept")
	expected := s.listRoots()
	s.expectError(exitUsage, "This deletes 3000 keys", "del", "--prefix", "purge/")
	s.expectError(exitUsage, "--prefix is empty", "del", "--prefix", "", "--force")
	s.expectError(exitUsage, "either a KEY or --prefix", "del", "purged", "--prefix", "purge/", "--force")
	require.Equal(t, expected, s.listRoots())

	require.Equal(t, "deleted 3000 keys\n", s.runCommand("del", "--prefix", "purge/", "--force", "--rate", "20000", "--undo-file", "purge.undo"))
	require.Equal(t, "purged\tkept\n", s.runCommand("scan", "purge"))
	s.runCommand("undo", "purge.undo", "--force")
	require.Equal(t, expected, s.listRoots())
}

func TestUndoBetweenRootsKeepsLaterWrites(t *testing.T) {
	s := newShell(t)
	saveRoots := func(name string) {
		text, err := json.Marshal(map[string]any{"shards": transfer.NewShardCursors(s.listShards())})
		require.NoError(t, err)
		s.writeFile(name, string(text))
	}
	s.runCommand("put", "between/a", "good")
	saveRoots("before.json")
	for _, key := range []string{"between/a", "between/b", "outside"} {
		s.runCommand("put", key, "bad")
	}
	saveRoots("after.json")
	s.runCommand("put", "between/b", "later")

	s.expectError(exitUsage, "needs --until and --prefix", "undo", "before.json", "--force")
	require.Equal(t, "reverted 1 keys, and skipped 1 that others had changed\n", s.runCommand("undo", "before.json", "--until", "after.json", "--prefix", "between/", "--force"))
	require.Equal(t, "between/a\tgood\nbetween/b\tlater\n", s.runCommand("scan", "between/"))
	require.Equal(t, "bad\n", s.runCommand("get", "outside"))

	saveRoots("before.json")
	s.runCommand("del", "between/a")
	saveRoots("after.json")
	s.createAndDeleteKey("between/a")
	require.Equal(t, "reverted 0 keys, and skipped 1 that others had changed\n", s.runCommand("undo", "before.json", "--until", "after.json", "--prefix", "between/", "--force"))
	require.Equal(t, "between/b\tlater\n", s.runCommand("scan", "between/"))
}

// createAndDeleteKey publishes a root that has key.
func (s shell) createAndDeleteKey(key string) {
	s.runCommand("put", key, "later")
	s.listShards()
	s.runCommand("del", key)
}

func TestUndoFileKeepsKeyThatChangedBackBeforeTheUndo(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("put", "queue/a", "earlier")
	s.runCommand("del", "--prefix=queue/", "--force", "--undo-file=undo")
	s.createAndDeleteKey("queue/a")
	s.runCommand("undo", "undo", "--force")
	require.Zero(t, s.countKeys("queue/"), "undo restored a key that another writer had created and deleted")
}

func TestUndoFileWithUntilRevertsOnlyTheEarlierSteps(t *testing.T) {
	s := newBulkShell(t)
	run := s.beginRun("undo", client.OperationOptions{})
	require.NoError(t, s.sendWriteStep(run, "earlier", "imported", false))
	s.runCommand("put", "foreign", "kept")
	s.writeFile("after.json", s.runCommand("export", "after.jsonl", "-o", "json"))
	require.NoError(t, s.sendWriteStep(run, "later", "imported", false))
	require.Equal(t, 1, s.runUndo("undo", "--until=after.json"))
	require.Equal(t, "foreign\tkept\nlater\timported\n", s.runCommand("scan"))
}

func TestBulkCommandsCoverManyShardsAfterALeaderDies(t *testing.T) {
	s := newBulkShell(t).withCluster(clustertest.Start(t, localcluster.Config{NodeCount: 3, ShardCount: 200}))
	s.putRecords("purge/", 5000) // Some shards have more keys than a batched step takes.
	expected := s.listRoots()
	require.Equal(t, 5000, strings.Count(s.runCommand("del", "--prefix=purge/", "--dry-run", "-o=json"), "\n"))
	require.Equal(t, "deleted 5000 keys\n", s.runCommand("del", "--prefix=purge/", "--force", "--undo-file=undo"))
	require.Equal(t, 5000, s.runUndo("undo", "--undo-file=redo"))
	require.Equal(t, expected, s.listRoots())
	s.cluster.Kill(0)
	require.Equal(t, 5000, s.runUndo("redo"))
	require.Zero(t, s.countKeys("purge/"))
}

func TestUndoRefusesConcatenatedFiles(t *testing.T) {
	s := newDeletedQueueShell(t)
	s.runCommand("import", "bulk.csv", "--undo-file=second")
	s.withStdin(s.readFile("second")+s.readFile("undo")).expectError(exitUsage, "several undo files", "undo", "-", "--force")
	require.Equal(t, bulkKeyCount, s.countKeys(""))
	// A power loss can truncate the last line, which is not synced.
	require.Equal(t, 2, s.runUndo(s.writeFile("undo", strings.TrimSuffix(s.readFile("undo"), "true}\n"))))
}
