package cli_test

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/client"
)

func TestScenarioRestoreRewinds(t *testing.T) {
	s := newShell(t)
	source := s.withEmptyCluster(shardCount)
	source.putRecords("backup/", 1000)
	source.runCommand("backup", "create", "backup")
	backedUpRoots, shard := source.listRoots(), source.locateKey("later")
	atBackup := source.listShards()[shard]
	source.runCommand("put", "later", "lost")
	afterBackup := source.listShards()[shard]
	source.expectError(exitConditionFailed, "made from this cluster", "backup", "restore", "backup")

	target := s.withEmptyCluster(shardCount)
	require.Equal(t, "published_roots", target.runJSON("backup", "restore", "backup")["check"])
	require.Equal(t, backedUpRoots, target.listRoots())
	target.expectExitCode(exitNotFound, "get", "later")
	for index := 0; target.listShards()[shard].Position.Generation <= afterBackup.Position.Generation; index++ {
		target.runCommand("put", "later", fmt.Sprint(index))
	}
	for _, cursor := range []client.Cursor{atBackup.Cursor, afterBackup.Cursor} {
		for _, arguments := range [][]string{{"diff", "--from"}, {"follow", "--cursor"}, {"watch", "--cursor"}} {
			target.expectError(exitResnapshot, "resnapshot", append(arguments, string(cursor))...)
		}
	}
	follow := target.startStream("follow", "--shards", fmt.Sprint(shard), "--cursor", string(afterBackup.Cursor), "--allow-resnapshot")
	follow.readUntil(func(line map[string]any) bool { return line["snapshot_begin"] == true })
	follow.stopProcess(os.Kill)
}

func TestBackupUnderWritesIsConsistent(t *testing.T) {
	s := newShell(t)
	s.putRecords("backup/", 1000)
	var isStopped atomic.Bool
	var writer errgroup.Group
	writer.Go(func() (err error) {
		// Each batch keeps the two keys equal.
		for index := 0; err == nil && !isStopped.Load(); index++ {
			value := fmt.Append(nil, index)
			_, err = s.client.Batch(t.Context(), []client.Operation{
				{Kind: client.OperationPut, Key: []byte("{pair}/a"), Value: value}, {Kind: client.OperationPut, Key: []byte("{pair}/b"), Value: value},
			})
		}
		return err
	})
	s.waitUntil(func() bool { _, err := s.client.Get(t.Context(), []byte("{pair}/a")); return err == nil })
	created := s.runJSON("backup", "create", "backup")
	isStopped.Store(true)
	require.NoError(t, writer.Wait())
	require.Equal(t, created, s.runJSON("backup", "verify", "backup"))

	target := s.withEmptyCluster(shardCount + 3)
	require.Equal(t, "recomputed_roots", target.runJSON("backup", "restore", "backup")["check"])
	require.Equal(t, target.runCommand("get", "{pair}/a"), target.runCommand("get", "{pair}/b"))
	target.withStdin(target.runCommand("export")).runCommand("verify", "--roots", "backup/manifest.json")
}

func TestRestoreContinuesButRefusesOtherData(t *testing.T) {
	s := newShell(t)
	s.putRecords("backup/", 1000)
	s.runCommand("backup", "create", "backup")
	target := s.withEmptyCluster(shardCount)
	for _, key := range []string{"Zoë", "absent", "\xff\xff"} {
		target.runCommand("put", key, "other value")
		expected := target.listRoots()
		target.expectError(exitConditionFailed, "holds other data", "backup", "restore", "backup")
		require.Equal(t, expected, target.listRoots())
		target.runCommand("del", key)
	}
	// An interrupted restore leaves some of the backup's records.
	target.withStdin(s.runCommand("export", "--prefix", "backup/5")).runCommand("import")
	for range 2 {
		target.runCommand("backup", "restore", "backup")
		require.Equal(t, s.listRoots(), target.listRoots())
	}
}

func TestDamagedBackupIsRefused(t *testing.T) {
	const manifestName, shardName = "backup/manifest.json", "backup/shard-0001.zst"
	s := newShell(t)
	s.putRecords("backup/", 1000)
	s.runCommand("backup", "create", "backup")
	target := s.withEmptyCluster(shardCount)
	emptyRoots, manifest, shard := target.listRoots(), s.readFile(manifestName), s.readFile(shardName)
	flipped := []byte(shard)
	flipped[len(flipped)/2] ^= 1
	for _, test := range []struct{ name, content, message string }{
		{manifestName, "", "manifest.json does not exist"},
		{manifestName, manifest[:len(manifest)/2], "damaged"},
		{manifestName, strings.Replace(manifest, `"cluster_id": "`, `"cluster_id": "0`, 1), "expected checksum"},
		{manifestName, strings.Replace(manifest, `"version": 3`, `"version": 4`, 1), "expected format version 1 to 3, actual 4"},
		{shardName, "", "no such file"},
		{shardName, shard[:len(shard)-1], shardName},
		{shardName, string(flipped), shardName},
		{shardName, s.readFile("backup/shard-0002.zst"), "belongs to shard 2"},
	} {
		if s.writeFile(test.name, test.content); test.content == "" {
			require.NoError(t, os.Remove(s.getPath(test.name)))
		}
		s.expectError(exitFailure, test.message, "backup", "verify", "backup")
		target.expectError(exitFailure, test.message, "backup", "restore", "backup")
		s.writeFile(manifestName, manifest)
		s.writeFile(shardName, shard)
	}
	require.Equal(t, emptyRoots, target.listRoots())
	s.runCommand("backup", "verify", "backup")
}

func TestPartialBackupNeverPassesAsWhole(t *testing.T) {
	s := newShell(t)
	s.putRecords("backup/", 200)
	require.Contains(t, s.runCommand("backup", "create", "first", "--exclude-shards", "1,2"), "PARTIAL: it lacks 2 of the 4 shards: [1 2]")
	require.Equal(t, []any{0.0, 3.0}, s.runJSON("backup", "create", "second", "--shards", "2,1")["missing_shards"])
	s.expectError(exitUsage, "shard 4 does not exist", "backup", "create", "third", "--shards", "4")
	s.expectError(exitUsage, "--since is empty", "backup", "create", "third", "--since", "")
	target := s.withEmptyCluster(shardCount)
	emptyRoots := target.listRoots()
	for _, verb := range []string{"verify", "restore"} {
		target.expectError(exitConditionFailed, "the backup is partial", "backup", verb, "first")
	}
	target.withStdin(s.runCommand("export")).expectExitCode(exitUsage, "verify", "--roots", "first/manifest.json")
	require.Equal(t, emptyRoots, target.listRoots())
	require.Equal(t, true, s.runJSON("backup", "verify", "first", "--allow-partial")["is_partial"])
	for _, name := range []string{"first", "second"} {
		require.Contains(t, target.runCommand("backup", "restore", name, "--allow-partial"), "PARTIAL")
	}
	require.Equal(t, s.listRoots(), target.listRoots())
}

// The chain stays valid when the link that named the parent moves on, and when the whole chain moves.
func TestIncrementalBackupThroughASymbolicLink(t *testing.T) {
	s := newShell(t)
	s.putRecords("backup/", 200)
	s.runCommand("backup", "create", "file://"+s.getPath("chain/a 1"))
	require.NoError(t, os.Symlink("chain/a 1", s.getPath("latest")))
	s.runCommand("del", "backup/0/")
	created := s.runJSON("backup", "create", "chain/b", "--since", "latest")
	require.Equal(t, []any{"../a%201", 1.0}, []any{created["parent"], created["change_count"]})
	require.NoError(t, os.Remove(s.getPath("latest")))
	require.NoError(t, os.Rename(s.getPath("chain"), s.getPath("moved")))
	require.NoError(t, os.Symlink("moved/b", s.getPath("latest")))
	require.Equal(t, created, s.runJSON("backup", "verify", "latest"))
	target := s.withEmptyCluster(shardCount)
	target.runCommand("backup", "restore", "latest")
	require.Equal(t, s.listRoots(), target.listRoots())
}

func TestRestoreRefusesAClusterWithExpiryRules(t *testing.T) {
	s := shell{T: t, directory: t.TempDir()}
	source, target := s.withEmptyCluster(1), s.withEmptyCluster(1)
	for _, cluster := range []shell{source, target} {
		cluster.runCommand("expiry", "add", "events/", "--field", "deadline", "--force")
	}
	source.runCommand("put", "parcels/1", "1")
	source.runCommand("backup", "create", "backup")
	target.expectError(exitConditionFailed, "1 expiry rules", "backup", "restore", "backup")
	target.expectExitCode(exitNotFound, "get", "parcels/1")
	target.runCommand("expiry", "remove", "events/")
	require.Contains(t, target.runCommand("backup", "restore", "backup"), "1 expiry rules; add them again")
}
