//go:build cluster

package scenarios

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

// eraseNode restarts a node with an empty data directory.
func eraseNode(c *Cluster, index int) {
	c.Kill(index)
	require.NoError(c.t, os.RemoveAll(c.Nodes()[index].DataDirectory))
	c.StartNodes(index)
}

// powerOffNodes kills nodes and deletes their sync markers, as a reboot does.
func powerOffNodes(c *Cluster, indexes ...int) {
	for _, index := range indexes {
		require.NoError(c.t, c.Pause(index))
	}
	for _, index := range indexes {
		c.Kill(index)
		require.NoError(c.t, os.RemoveAll(c.Nodes()[index].MarkerDirectory))
	}
}

// confirmRebootedDisk waits until the node at target names the command that it needs, and runs that through the node at via.
// The marker directory of target was deleted in this boot, which the node cannot tell from a run in a container.
func confirmRebootedDisk(c *Cluster, via, target int) {
	c.t.Helper()
	node := c.Nodes()[target]
	command := fmt.Sprintf("rootdiff node confirm-disk %d", node.ID)
	WaitUntil(c.t, Timeout, func() error {
		_, readinessError := node.Fetch(c.t.Context(), "/readyz")
		status, _ := c.RunCommand(via, "status") // Its exit code reports the unhealthy cluster.
		for source, text := range map[string]string{"readiness": fmt.Sprint(readinessError), "status": status, "log": node.ReadLogTail()} {
			if !strings.Contains(text, command) {
				return fmt.Errorf("the %s does not name %q:\n%s", source, command, text)
			}
		}
		return nil
	})
	output, err := c.RunCommand(via, "node", "confirm-disk", "--force", fmt.Sprint(node.ID))
	require.ErrorContains(c.t, err, "exit status 4", output)
	require.Contains(c.t, output, node.MarkerDirectory)
	output, err = c.RunCommand(via, "node", "confirm-disk", "--force", "--marker-deleted", fmt.Sprint(node.ID))
	require.NoError(c.t, err, output)
}

// damageFiles flips a bit in the middle of the used part of each file below directory.
func damageFiles(t *testing.T, directory string) {
	damagedCount := 0
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		usedBytes := len(bytes.TrimRight(data, "\x00"))
		if err != nil || usedBytes == 0 {
			return err
		}
		data[usedBytes/2] ^= 1
		damagedCount++
		return os.WriteFile(path, data, 0o600)
	}))
	require.Positive(t, damagedCount)
}

// verifyUnavailable requires that key can be neither read nor written for several election timeouts.
func verifyUnavailable(c *Cluster, key string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 4*time.Second)
	defer cancel()
	writeError := make(chan error)
	go func() {
		_, err := c.Client.Delete(ctx, []byte("absent"))
		writeError <- err
	}()
	_, err := c.Client.Get(ctx, []byte(key))
	require.Error(c.t, <-writeError, "a write was acknowledged")
	require.ErrorIs(c.t, err, client.ErrUnavailable)
}

func TestScenarioCrashMidApply(t *testing.T) {
	t.Parallel()
	t.Run("kills", func(t *testing.T) {
		c := startParallel(t, localcluster.Config{ShardCount: 2})
		subscriber, load := c.StartWatch(c.NewClient()), c.StartLoad("", 32<<10)
		random := rand.New(rand.NewPCG(1, 2))
		for range 10 {
			load.WaitForWrites(100 + random.Int64N(200))
			index := random.IntN(3)
			assert.LessOrEqual(t, c.ReadMetric(index, "rootdiff_diverged_replicas_total")+c.ReadMetric(index, "rootdiff_damaged_replicas_total"), 0.0)
			c.StartNodes(index)
		}
		load.Stop()
		subscriber.WaitForModel()
		c.VerifyReplicas()
		for index := range c.Nodes() {
			c.VerifyHistory(index, 0, subscriber.ListRoots(0))
		}
	})
	for _, role := range []string{"leader", "follower"} {
		t.Run("mismatch_on_"+role, func(t *testing.T) {
			c := startParallel(t, localcluster.Config{ShardCount: 1})
			c.PutKeys("parcel/", 1000, 64)
			c.VerifyReplicas()
			target, followers := c.FindRoles(0)
			// The change of leader adds an entry without writes, whose index injectMismatch uses.
			require.NoError(t, c.Terminate(target))
			if role == "follower" {
				c.StartNodes(target)
				c.VerifyReplicas()
				target = followers[0]
				require.NoError(t, c.Terminate(target))
			}
			injectMismatch(t, filepath.Join(c.Nodes()[target].DataDirectory, "shards", "0000"))
			load := c.StartLoad("live/", 64)
			load.WaitForWrites(10)
			c.StartNodes(target)
			c.WaitForMetric(target, "rootdiff_diverged_replicas_total", 1)
			load.WaitForWrites(100)
			load.Stop()
			c.VerifyReplicas()
			for _, index := range c.ListOtherNodes(target) {
				assert.Zero(t, c.ReadMetric(index, "rootdiff_diverged_replicas_total"))
			}
		})
	}
}

// injectMismatch changes a value in a stopped replica as a defect in apply would: every checksum
// stays valid, so only the comparison of roots can detect it.
func injectMismatch(t *testing.T, directory string) {
	environment := history.NewEnvironment(history.Config{FS: vfs.Default})
	store, state, err := environment.Open(directory)
	require.NoError(t, err)
	writes := []history.Write{{Key: []byte("parcel/0000500"), Value: []byte("never written")}}
	require.NoError(t, store.Prepare(writes))
	require.True(t, store.Stage(&writes[0], 0))
	position := store.GetCurrentRoot().Position
	require.NotZero(t, position, "a graceful stop flushes")
	position.Generation++
	_, _, err = store.Publish(position, 0)
	require.NoError(t, err)
	flushed := make(chan error, 1)
	store.Flush(state, func(err error) { flushed <- err })
	require.NoError(t, <-flushed)
	require.NoError(t, store.Close())
	require.NoError(t, environment.Close())
}

func TestScenarioPowerLossAndDamage(t *testing.T) {
	t.Parallel()
	// test/netns has the form that also discards unsynced writes.
	t.Run("whole_cluster_reboot", func(t *testing.T) {
		c := startParallel(t, localcluster.Config{ShardCount: 4})
		subscriber, load := c.StartWatch(c.NewClient()), c.StartLoad("", 256)
		for range 3 {
			load.WaitForWrites(300)
			powerOffNodes(c, 0, 1, 2)
			c.StartNodes(0, 1, 2)
		}
		load.WaitForWrites(100)
		load.Stop()
		subscriber.WaitForModel()
		c.VerifyReplicas()
		for shard := range uint32(4) {
			c.VerifyHistory(int(shard%3), shard, subscriber.ListRoots(shard))
		}
	})
	t.Run("damaged_segments", func(t *testing.T) {
		c := startParallel(t, localcluster.Config{ShardCount: 1})
		c.PutKeys("parcel/", 2000, 1024)
		c.VerifyReplicas()
		// The preferred leader is damaged, and is the only source for an empty node for a while.
		damaged, followers := c.FindRoles(0)
		require.NoError(t, c.Terminate(damaged))
		damageFiles(t, filepath.Join(c.Nodes()[damaged].DataDirectory, "shards"))
		c.StartNodes(damaged)
		require.NoError(t, c.WaitUntilReady(c.newContext()))
		eraseNode(c, followers[0])
		c.PutKeys("later/", 100, 64)
		c.VerifyReplicas()
		// Damage that the restart reads has the replica rebuilt, and other damage has it repaired.
		assert.EqualValues(t, 1, max(c.ReadMetric(damaged, "rootdiff_damaged_replicas_total"), c.ReadMetric(damaged, "rootdiff_damaged_stores_total")))
	})
	t.Run("damaged_log_cannot_elect", func(t *testing.T) {
		verifyStaleVoter(t, func(c *Cluster, directory string) func() {
			return func() { damageFiles(c.t, filepath.Join(directory, "log")) }
		})
	})
}

// verifyStaleVoter commits a write on two replicas, makes one of them lose it, and leaves that one
// alone with the third. prepare runs before the write and returns the function that causes the loss.
func verifyStaleVoter(t *testing.T, prepare func(c *Cluster, dataDirectory string) (loseData func())) {
	c := startParallel(t, localcluster.Config{ShardCount: 1})
	subscriber := c.StartWatch(c.NewClient())
	c.PutKeys("parcel/", 500, 64)
	c.VerifyReplicas()
	leader, followers := c.FindRoles(0)
	target, lagging := followers[0], followers[1]
	c.Kill(target)
	loseData := prepare(c, c.Nodes()[target].DataDirectory)
	c.StartNodes(target)
	c.VerifyReplicas()

	c.Kill(lagging)
	c.Put("acknowledged", NewValue(16))
	subscriber.WaitForModel()
	c.Kill(target)
	c.Kill(leader)
	loseData()
	c.StartNodes(target, lagging)
	verifyUnavailable(c, "acknowledged")

	c.StartNodes(leader)
	c.VerifyReplicas()
	c.VerifyHistory(target, 0, subscriber.ListRoots(0))
	// The recovered replica is a voter again.
	c.WaitUntilHealthy()
	WaitUntil(t, Timeout, func() error {
		if output, err := c.RunCommand(target, "node", "safe-to-stop", fmt.Sprint(c.Nodes()[leader].ID)); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
	c.Kill(leader)
	c.PutKeys("later/", 10, 64)
	c.VerifyReplicas(followers...)
}

func TestScenarioWipedFollower(t *testing.T) {
	t.Parallel()
	t.Run("empty_directory", func(t *testing.T) {
		verifyStaleVoter(t, func(c *Cluster, directory string) func() {
			return func() { require.NoError(c.t, os.RemoveAll(directory)) }
		})
	})
	t.Run("old_directory", func(t *testing.T) {
		verifyStaleVoter(t, func(c *Cluster, directory string) func() {
			require.NoError(c.t, os.CopyFS(directory+".old", os.DirFS(directory)))
			return func() {
				require.NoError(c.t, os.RemoveAll(directory))
				require.NoError(c.t, os.Rename(directory+".old", directory))
			}
		})
	})
}

func TestDamagedLogRejoins(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 4})
	subscriber, load := c.StartWatch(c.NewClient()), c.StartLoad("", 256)
	load.WaitForWrites(500)
	directory := c.Nodes()[0].DataDirectory
	c.Kill(0)
	damageFiles(t, filepath.Join(directory, "log"))
	c.StartNodes(0)
	load.WaitForWrites(500)
	load.Stop()
	subscriber.WaitForModel()
	c.VerifyReplicas()
	for shard := range uint32(4) {
		c.VerifyHistory(0, shard, subscriber.ListRoots(shard))
	}
	quarantined, err := filepath.Glob(filepath.Join(directory, "damaged-*", "log"))
	require.NoError(t, err)
	assert.Len(t, quarantined, 1)
}

func TestRebootedAndDeadNodeStallUntilConfirmDisk(t *testing.T) {
	const healthy, rebooted, dead = 0, 1, 2
	c := startParallel(t, localcluster.Config{ShardCount: 3})
	c.PutKeys("parcel/", 100, 64)
	c.VerifyReplicas()
	powerOffNodes(c, rebooted, dead)
	c.StartNodes(rebooted)
	verifyUnavailable(c, "parcel/0000001")
	for _, index := range []int{healthy, rebooted} {
		WaitUntil(t, Timeout, func() error {
			// The exit code of status reports the unhealthy cluster.
			if output, _ := c.RunCommand(index, "status"); !strings.Contains(output, "confirm-disk") {
				return fmt.Errorf("the status of node index %d does not name confirm-disk:\n%s", index, output)
			}
			return nil
		})
	}
	confirmRebootedDisk(c, healthy, rebooted)
	c.WriteEveryShard()
	c.VerifyReplicas(healthy, rebooted)
}

func TestDiskIsConfirmedWithoutAFlagOnceItsMarkerIsErased(t *testing.T) {
	const healthy, restarted, dead = 0, 1, 2
	c := startParallel(t, localcluster.Config{ShardCount: 3})
	c.PutKeys("parcel/", 100, 64)
	c.VerifyReplicas()
	powerOffNodes(c, dead)
	require.NoError(t, c.Terminate(restarted))
	paths, err := filepath.Glob(filepath.Join(c.Nodes()[restarted].MarkerDirectory, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	c.StartNodes(restarted)
	verifyUnavailable(c, "parcel/0000001")
	output, err := c.RunCommand(healthy, "node", "confirm-disk", "--force", fmt.Sprint(c.Nodes()[restarted].ID))
	require.NoError(t, err, output)
	c.WriteEveryShard()
	c.VerifyReplicas(healthy, restarted)
}

func TestScenarioEndlessRebuild(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 1, Proxies: true})
	subscriber := c.StartWatch(c.NewClient())
	c.PutKeys("parcel/", 1000, 16<<10)
	oldest, oldestContents := c.ListRoots()[0], c.Model.CopyShard(0)
	for range 4 {
		c.PutKeys("parcel/", 1000, 16<<10)
	}
	rebuilt, peers := c.FindRoles(0)
	for _, peer := range peers {
		c.WaitForMetric(peer, "rootdiff_log_truncated_entries_total", 1) // Otherwise the erased node could catch up from the log.
	}
	c.Kill(rebuilt)
	// With a fixed flow-control window, the delayed acknowledgements bound the link's rate.
	c.Network.SetDelay(rebuilt, 250*time.Millisecond)
	load := c.StartLoad("live/", 8<<10)
	eraseNode(c, rebuilt)
	c.WaitForMetric(rebuilt, "rootdiff_snapshots_received_total", 1)
	c.WaitForDiff(rebuilt, 0, convertRoot(oldest), nil, oldestContents)
	c.Network.Heal()

	// The rebuilt replica is the preferred leader.
	WaitUntil(t, Timeout, func() error {
		if leader, _ := c.FindRoles(0); leader != rebuilt {
			return fmt.Errorf("expected node index %d to lead, actual %d", rebuilt, leader)
		}
		return nil
	})
	load.WaitForWrites(50)
	load.Stop()
	subscriber.WaitForModel()
	c.WaitForDiff(rebuilt, 0, convertRoot(oldest), nil, oldestContents)
	c.VerifyHistory(rebuilt, 0, subscriber.ListRoots(0))
	c.VerifyReplicas()
}

func measureDirectory(t *testing.T, directory string) (byteCount int64) {
	require.NoError(t, filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil // The node deletes files meanwhile.
		}
		if info, err := entry.Info(); err == nil {
			byteCount += info.Size()
		}
		return nil
	}))
	return byteCount
}

// After a warm-up, the peak of the last third must not exceed that of the third before by more than a
// fraction of what was written in between. The rounds are paced, so a window holds the same history.
func TestShortRetentionLevelsOff(t *testing.T) {
	const keyCount, valueBytes, roundCount, roundInterval = 1000, 4096, 180, 250 * time.Millisecond
	const thirdBytes = keyCount * valueBytes * roundCount / 3
	c := startParallel(t, localcluster.Config{ShardCount: 2, Retention: 2 * time.Second, ExtraArguments: []string{"--cache-size", "16MiB"}})
	c.PutKeys("parcel/", keyCount, valueBytes)
	first := c.ListRoots()[0]
	samples := map[string][]int64{}
	ticker := time.NewTicker(roundInterval)
	defer ticker.Stop()
	for range roundCount {
		<-ticker.C
		c.PutKeys("parcel/", keyCount, valueBytes)
		for _, name := range []string{"shards", "log"} {
			samples[name] = append(samples[name], measureDirectory(t, filepath.Join(c.Nodes()[0].DataDirectory, name)))
		}
		samples["heap"] = append(samples["heap"], int64(c.ReadMetric(0, "go_memstats_next_gc_bytes")/3))
	}
	for name, values := range samples {
		middle, last := slices.Max(values[roundCount/3:roundCount*2/3]), slices.Max(values[roundCount*2/3:])
		t.Logf("%s: peak of %d MB, then %d MB, with %d MB written in each period", name, middle/1e6, last/1e6, int(thirdBytes)/1_000_000)
		assert.Less(t, last-middle, int64(thirdBytes/3), name)
	}
	require.ErrorIs(t, c.Client.Diff(t.Context(), client.DiffOptions{From: first.Cursor}, ignorePage), client.ErrResnapshotRequired)
	c.VerifyReplicas()
}
