//go:build cluster

package operations

import (
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

// TestUpgradeFromReleases runs before the parallel tests, because its time limits cover diffs, which get only spare CPU.
func TestUpgradeFromReleases(t *testing.T) {
	built := buildPrograms(t)
	run := func(name string, formatVersion int, config localcluster.Config, test func(*upgradeFixture)) {
		t.Run(fmt.Sprintf("format_%d/%s", formatVersion, name), func(t *testing.T) {
			config.ShardCount = cmp.Or(config.ShardCount, shardCount)
			test(startReleasedCluster(t, built.released[formatVersion-1], built.current, config))
		})
	}
	run("unread_damage", 1, localcluster.Config{ShardCount: 1}, (*upgradeFixture).testUnreadDamage)
	run("unread_damage_of_sole_replica", 1, localcluster.Config{NodeCount: 2, ShardCount: 1, ReplicaCount: 1}, (*upgradeFixture).testUnreadDamageOfSoleReplica)
	for formatVersion := 1; formatVersion <= len(built.released); formatVersion++ {
		run("refusals", formatVersion, localcluster.Config{}, func(f *upgradeFixture) { f.testRefusals(formatVersion) })
		run("kills", formatVersion, localcluster.Config{}, (*upgradeFixture).testKillsUnderLoadAndDuringMigration)
		run("move", formatVersion, localcluster.Config{NodeCount: 4}, (*upgradeFixture).testKillDuringMove)
		run("repair", formatVersion, localcluster.Config{}, (*upgradeFixture).testKillDuringRepair)
		if formatVersion < wire.FormatVersion3 { // Only formats 1 to 3 run beside each other.
			run("partial_upgrade", formatVersion, localcluster.Config{}, func(f *upgradeFixture) {
				f.testKillDuringPartialUpgrade(built.released[formatVersion:wire.FormatVersion3])
			})
		}
		if formatVersion >= wire.FormatVersion2 {
			run("consumers", formatVersion, localcluster.Config{Retention: consumerRetention}, (*upgradeFixture).testHoldsAndGroupCursors)
		}
		if formatVersion >= wire.FormatVersion4 {
			run("operations_and_times", formatVersion, localcluster.Config{}, (*upgradeFixture).testOperationsTimesAndBackups)
		}
	}
}

func (f *upgradeFixture) testConversionUnderLoad() {
	f.addPlainVersion(80_000)
	f.addPlainVersion(10_000)
	f.stopAll(false)
	f.finishUpgrade(f.current)
	f.runUnderLoad(func() {
		for range 3 {
			f.addVersion(4000)
		}
		f.verifyDiffs()
	})
	for range 3 {
		f.addVersion(20_000)
	}
	f.verifyData()
	assert.Equal(f.t, 3.0*wire.LatestFormatVersion, f.sumMetric("rootdiff_format_version"))
	f.stopAll(true)
	f.finishUpgrade(f.current)
	f.verifyDiffs()
}

func (f *upgradeFixture) testKillsUnderLoadAndDuringMigration() {
	token, err := f.admin.CreateToken(f.newContext(), &v1.CreateTokenRequest{Name: "reader", Rights: []string{"read"}})
	require.NoError(f.t, err)
	keyedWrite := &v1.PutRequest{Key: []byte("once"), Value: []byte("first"), Options: &v1.WriteOptions{IdempotencyKey: "once"}}
	expected, err := f.plain.Put(f.newContext(), keyedWrite)
	require.NoError(f.t, err)
	_, err = f.plain.Put(f.newContext(), &v1.PutRequest{Key: keyedWrite.Key, Value: []byte("second")})
	require.NoError(f.t, err)
	f.addPlainVersion(10_000)
	f.addPlainVersion(4000)
	stopCounters, verifyCounters := f.startCounters()
	f.stopAll(true)
	stopCounters()
	// The kills span the exchange of the directories, the replay, the first elections and the migration of the metadata.
	for delay := 5 * time.Millisecond; delay < 2*time.Second; delay += delay / 2 {
		f.startWith(f.current, f.listIndexes()...)
		time.Sleep(delay)
		f.stopAll(true)
	}
	f.finishUpgrade(f.current)
	verifyCounters()
	f.verifyData()

	actual, err := f.plain.Put(f.newContext(), keyedWrite)
	require.NoError(f.t, err)
	require.Equal(f.t, expected.Generation, actual.Generation)
	reader, err := client.New(client.Config{Endpoints: f.Endpoints(), Token: token.Secret})
	require.NoError(f.t, err)
	defer reader.Close()
	record, err := reader.Get(f.newContext(), keyedWrite.Key)
	require.NoError(f.t, err)
	require.Equal(f.t, "second", string(record.Value))
	_, err = reader.Put(f.newContext(), keyedWrite.Key, nil)
	require.ErrorIs(f.t, err, client.ErrPermissionDenied)
}

// killUnderLoadAndUpgrade runs disturb under load, kills all nodes, and requires that nothing is lost.
func (f *upgradeFixture) killUnderLoadAndUpgrade(disturb func(), operatorSteps ...func()) {
	f.addPlainVersion(10_000)
	f.addPlainVersion(4000)
	stopCounters, verifyCounters := f.startCounters()
	disturb()
	f.stopAll(true)
	stopCounters()
	f.finishUpgrade(f.current, operatorSteps...)
	verifyCounters()
	f.verifyData()
}

func (f *upgradeFixture) testKillDuringMove() {
	drained := f.Nodes()[3]
	f.killUnderLoadAndUpgrade(func() {
		_, err := f.admin.Drain(f.newContext(), &v1.DrainRequest{NodeId: drained.ID})
		require.NoError(f.t, err)
		f.waitForStatus(func(status *v1.StatusResponse) bool { return status.MovingShardCount > 0 })
	})
	f.waitForStatus(func(status *v1.StatusResponse) bool {
		return status.IsHealthy && status.Nodes[drained.ID-1].ReplicaCount == 0
	})
	f.verifyDiffs()
}

func (f *upgradeFixture) testKillDuringRepair() {
	wiped := f.Nodes()[2]
	f.killUnderLoadAndUpgrade(func() {
		f.Kill(2)
		require.NoError(f.t, os.RemoveAll(wiped.DataDirectory))
		f.startWith(f.released, 2)
		require.Eventually(f.t, func() bool {
			entries, _ := os.ReadDir(filepath.Join(wiped.DataDirectory, "shards"))
			return len(entries) > 0
		}, waitTimeout, time.Millisecond)
	}, func() { f.confirmDisksBeside(wiped.ID) })
}

// confirmDisksBeside runs the upgrade step for a node that has lost its data. A group that still has the lost replica as a voter
// gets no answer from it.
func (f *upgradeFixture) confirmDisksBeside(wipedID uint32) {
	f.waitForStatus(func(status *v1.StatusResponse) bool {
		for _, node := range status.Nodes {
			if node.Id != wipedID && strings.Contains(node.DiskProofProblem, fmt.Sprintf("wait for nodes [%d]", wipedID)) {
				_, err := f.admin.ConfirmDisk(f.newContext(), &v1.ConfirmDiskRequest{NodeId: node.Id})
				f.t.Logf("confirm-disk %d: %v", node.Id, err) // The next status shows whether it must be repeated.
			}
		}
		return status.IsHealthy
	})
}

// testKillDuringPartialUpgrade leaves one node on each of laterPrograms, which are released ones.
func (f *upgradeFixture) testKillDuringPartialUpgrade(laterPrograms []string) {
	f.killUnderLoadAndUpgrade(func() {
		for index, program := range laterPrograms {
			require.NoError(f.t, f.Terminate(index+1))
			f.startWith(program, index+1)
			require.NoError(f.t, f.WaitUntilReady(f.newContext()))
		}
	})
}

// testRefusals upgrades one node at a time, against the instructions, so that each version meets the other.
func (f *upgradeFixture) testRefusals(formatVersion int) {
	versionRefusal, releaseRefusal, directoryRefusal := "expected protocol version 5, actual 3 or earlier", "the node runs an earlier release", "not a directory"
	exitCode, code := 5, client.ErrUnavailable
	if formatVersion == wire.FormatVersion4 { // It checks the version of a call itself.
		versionRefusal, releaseRefusal, directoryRefusal = "expected protocol version 5, actual ", "expected protocol version 4, actual ", "expected format version 1 to 4, actual 5"
		exitCode, code = 2, client.ErrInvalidArgument
	}
	f.addPlainVersion(2000)
	for _, arguments := range [][]string{{"put", "key", "value"}, {"status"}, {"token", "create", "billing-2", "--consumer", "billing"}} {
		assert.Contains(f.t, f.requireExitCode(exitCode, append(arguments, "--timeout=2s")...), releaseRefusal)
	}
	// An earlier release examines the token before the name of the service.
	foreignClient, err := client.New(client.Config{Endpoints: f.Endpoints(), Token: "unknown", Timeout: 2 * time.Second})
	require.NoError(f.t, err)
	_, err = foreignClient.Get(f.t.Context(), []byte("key"))
	require.ErrorIs(f.t, err, code)
	require.NoError(f.t, foreignClient.Close())

	require.NoError(f.t, f.Terminate(2))
	f.startWith(f.current, 2)
	f.waitForLog(2, releaseRefusal)
	f.waitForLog(2, versionRefusal)
	f.addPlainVersion(2000) // The other two nodes keep their quorum.
	f.stopAll(false)
	f.finishUpgrade(f.current)
	f.verifyData()

	output, err := f.runReleased("put", "key", "value")
	require.Error(f.t, err)
	assert.Contains(f.t, output, versionRefusal)
	f.requireExitCode(3, "get", "key")

	require.NoError(f.t, f.Terminate(1))
	node := f.Nodes()[1]
	expectedFiles := readFiles(f.t, node.DataDirectory)
	output, err = f.runReleased(node.Argv[1:]...)
	require.Error(f.t, err)
	assert.Contains(f.t, output, directoryRefusal)
	assert.NotContains(f.t, output, "empty the data directory")
	require.True(f.t, maps.Equal(expectedFiles, readFiles(f.t, node.DataDirectory)), "the released program has changed a file")

	require.NoError(f.t, os.RemoveAll(node.DataDirectory))
	require.NoError(f.t, os.Truncate(node.LogPath, 0))
	f.startWith(f.released, 1)
	f.waitForLog(1, versionRefusal)
	f.startWith(f.current, 1)
	require.NoError(f.t, f.WaitUntilReady(f.newContext()))
	f.verifyData()
}

func (f *upgradeFixture) waitForLog(index int, text string) {
	f.waitUntil(func(collect *assert.CollectT) {
		log, err := os.ReadFile(f.Nodes()[index].LogPath)
		assert.NoError(collect, err)
		assert.Contains(collect, string(log), text)
	})
}

func readFiles(t *testing.T, directory string) map[string]string {
	contentsByPath := map[string]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		var contents []byte
		if err == nil && !entry.IsDir() {
			contents, err = os.ReadFile(path)
		}
		contentsByPath[path] = string(contents)
		return err
	}))
	return contentsByPath
}
