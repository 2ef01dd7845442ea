//go:build netns && linux

package netns

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/test/scenarios"
)

const (
	diskBytes = 1 << 30
	// belowReserveBytes is less than the reserve, a twentieth of the disk.
	belowReserveBytes = diskBytes / 40
)

func (d disk) getFillerPath() string { return filepath.Join(d.mountPath, "filler") }

// fill leaves freeBytes available. With 0 it takes every block that it can get.
func (d disk) fill(t *testing.T, freeBytes int64) {
	filler, err := os.OpenFile(d.getFillerPath(), os.O_WRONLY|os.O_CREATE, 0o600)
	require.NoError(t, err)
	defer filler.Close()
	var usage unix.Statfs_t
	require.NoError(t, unix.Statfs(d.mountPath, &usage))
	size := int64(diskBytes)
	if freeBytes > 0 {
		size = int64(usage.Bavail)*usage.Bsize - freeBytes
	}
	if err := unix.Fallocate(int(filler.Fd()), 0, 0, size); !errors.Is(err, syscall.ENOSPC) {
		require.NoError(t, err)
	}
}

func (d disk) free(t *testing.T) { require.NoError(t, os.Remove(d.getFillerPath())) }

// waitUntilWritable waits for the end of the refusals, and then writes to every shard.
func waitUntilWritable(t *testing.T, c *scenarios.Cluster) {
	for shard := range uint32(c.ShardCount()) {
		scenarios.WaitUntil(t, scenarios.Timeout, func() error {
			_, err := c.Client.Delete(t.Context(), []byte(c.GetShardPrefix(shard)+"absent"))
			return err
		})
	}
	c.WriteEveryShard()
}

// writeUntilRefused writes to each shard until it answers disk_full, and returns the writes whose
// outcome is unknown. One client makes all of them, as the embedded client of a gateway does.
func writeUntilRefused(t *testing.T, c *scenarios.Cluster) (uncertain map[string][]byte) {
	uncertain = map[string][]byte{}
	writeCount := 0
	for shard := range uint32(c.ShardCount()) {
		scenarios.WaitUntil(t, scenarios.Timeout, func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			writeCount++
			key, value := fmt.Sprint(c.GetShardPrefix(shard), "full/", writeCount), scenarios.NewValue(256<<10)
			switch _, err := c.Client.Put(ctx, []byte(key), value); {
			case err == nil:
				c.Model.Record(key, value)
				return errors.New("writes are still acknowledged")
			case errors.Is(err, client.ErrOutcomeUnknown):
				uncertain[key] = value
				return err
			case !errors.Is(err, client.ErrDiskFull):
				return err
			}
			return nil
		})
	}
	return uncertain
}

// recordOutcomes adds to the model those of the uncertain writes that were applied.
func recordOutcomes(t *testing.T, c *scenarios.Cluster, uncertain map[string][]byte) {
	for key, value := range uncertain {
		if _, err := c.Client.Get(t.Context(), []byte(key)); err == nil {
			c.Model.Record(key, value)
		} else {
			require.ErrorIs(t, err, client.ErrNotFound)
		}
	}
}

// A node that exits fails these tests.
func TestScenarioDiskFull(t *testing.T) {
	t.Parallel()
	// The disk fills up and is freed repeatedly while flushes and compactions of expired history run.
	t.Run("during_garbage_collection", func(t *testing.T) {
		t.Parallel()
		c, disks := startOnDisks(t, localcluster.Config{ShardCount: 2, Retention: time.Second})
		full, _ := c.FindRoles(0)
		c.PutKeys("constant/", 1000, 4096)
		for range 3 {
			compactionCount := c.ReadMetric(full, "rootdiff_history_compactions_total")
			for round := range 10 {
				c.PutKeys(fmt.Sprint("constant/", round), 100, 4096)
				c.PutKeys("parcel/", 1000, 8192)
			}
			disks[full].fill(t, 0)
			time.Sleep(5 * time.Second)
			c.WriteEveryShard()
			disks[full].free(t)
			c.WaitForMetric(full, "rootdiff_history_compactions_total", compactionCount+1)
			c.VerifyReplicas()
		}
		require.Zero(t, c.ReadMetric(full, "rootdiff_damaged_replicas_total"))
	})
	for level, freeBytes := range map[string]int64{"below_reserve": belowReserveBytes, "no_space": 0} {
		// Every write of the load must succeed. It outgrows what is left, in appends and in flushes.
		t.Run("leader_"+level, func(t *testing.T) {
			t.Parallel()
			c, disks := startOnDisks(t, localcluster.Config{ShardCount: 3})
			subscriber, load := c.StartWatch(c.NewClient()), c.StartLoad("", 64<<10)
			load.WaitForWrites(200)
			full, others := c.FindRoles(0)
			disks[full].fill(t, freeBytes)
			load.WaitForWrites(1500)
			load.Stop()
			subscriber.VerifyConvergence(time.Now())
			scenarios.WaitUntil(t, scenarios.Timeout, func() error {
				leaders, err := c.GetLeaders(t.Context(), others[0])
				if err == nil && slices.Contains(leaders, full) {
					err = fmt.Errorf("node index %d is among the leaders %v", full, leaders)
				}
				return err
			})
			if freeBytes == 0 {
				// A stop and a start on the full disk need no repair either.
				require.NoError(t, c.Terminate(full))
				c.StartNodes(full)
				c.WriteEveryShard()
				time.Sleep(2 * time.Second)
			}
			disks[full].free(t)
			c.VerifyReplicas()
			c.VerifyHistory(full, 0, subscriber.ListRoots(0))
		})
		// The node with space and the full one are a quorum only until the reserve is used up.
		for _, fullRole := range []string{"leader", "follower"} {
			t.Run("dead_node_and_"+fullRole+"_"+level, func(t *testing.T) {
				t.Parallel()
				c, disks := startOnDisks(t, localcluster.Config{ShardCount: 3})
				c.PutKeys("parcel/", 1000, 1024)
				full, followers := c.FindRoles(0)
				if fullRole == "follower" {
					full = followers[1]
				}
				c.Kill(followers[0])
				c.WriteEveryShard()
				disks[full].fill(t, freeBytes)
				uncertain := writeUntilRefused(t, c)
				disks[full].free(t)
				waitUntilWritable(t, c)
				recordOutcomes(t, c, uncertain)
				c.StartNodes(followers[0])
				c.VerifyReplicas()
			})
		}
		for _, scope := range []string{"followers", "all_nodes"} {
			t.Run(scope+"_"+level, func(t *testing.T) {
				t.Parallel()
				c, disks := startOnDisks(t, localcluster.Config{ShardCount: 3})
				c.PutKeys("parcel/", 1000, 1024)
				subscriber := c.StartFollow(c.NewClient(), nil, nil)
				leader, full := c.FindRoles(0)
				if scope == "all_nodes" {
					full = append(full, leader)
				}
				for _, index := range full {
					disks[index].fill(t, freeBytes)
				}
				uncertain := writeUntilRefused(t, c)
				if freeBytes > 0 {
					// Reads continue, and the nodes stay usable for as long as they refuse.
					require.Zero(t, len(uncertain), "writes with an unknown outcome")
					time.Sleep(5 * time.Second)
					c.VerifyReplicas()
					require.Zero(t, len(writeUntilRefused(t, c)), "writes with an unknown outcome")
				}
				for _, index := range full {
					disks[index].free(t)
				}
				waitUntilWritable(t, c)
				recordOutcomes(t, c, uncertain)
				subscriber.WaitForModel()
				c.VerifyReplicas()
				cutPower(t, c, disks)
				c.VerifyReplicas()
			})
		}
	}
}

// cutPower discards what the nodes have not synced, kills them, and starts them as after a reboot.
func cutPower(t *testing.T, c *scenarios.Cluster, disks []disk) {
	const shutdownRequest, withoutLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	for index := range disks {
		require.NoError(t, c.Pause(index))
	}
	for index, d := range disks {
		c.Kill(index)
		directory, err := os.Open(d.mountPath)
		require.NoError(t, err)
		require.NoError(t, errors.Join(unix.IoctlSetPointerInt(int(directory.Fd()), shutdownRequest, withoutLogFlush), directory.Close()))
		// A process that a parallel test has just forked can hold the directory open for a moment.
		scenarios.WaitUntil(t, scenarios.Timeout, func() error { return unix.Unmount(d.mountPath, 0) })
		d.mount(t)
	}
	require.NoError(t, os.RemoveAll(getMarkerDirectory(c.Directory())))
	c.StartNodes(0, 1, 2)
}

func TestScenarioPowerLossAndDamage(t *testing.T) {
	t.Parallel()
	c, disks := startOnDisks(t, localcluster.Config{ShardCount: 4})
	subscriber, load := c.StartWatch(c.NewClient()), c.StartLoad("", 32<<10)
	for range 4 {
		load.WaitForWrites(700)
		cutPower(t, c, disks)
	}
	load.WaitForWrites(100)
	load.Stop()
	subscriber.WaitForModel()
	c.VerifyReplicas()
	for shard := range uint32(4) {
		c.VerifyHistory(int(shard%3), shard, subscriber.ListRoots(shard))
	}
}
