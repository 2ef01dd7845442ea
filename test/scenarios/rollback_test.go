//go:build cluster

package scenarios

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

// runningCopy is the copy of a Follow of one shard.
type runningCopy struct {
	mutex   sync.Mutex
	records map[string]string
	result  chan error
}

func startCopy(c *Cluster, store *client.Client, options client.FollowOptions) *runningCopy {
	copied := &runningCopy{records: map[string]string{}, result: make(chan error, 1)}
	go func() {
		copied.result <- store.Follow(c.t.Context(), options, func(_ context.Context, batch *client.Batch) error {
			copied.mutex.Lock()
			defer copied.mutex.Unlock()
			if batch.SnapshotBegin {
				clear(copied.records)
			}
			for _, change := range batch.Changes {
				copied.records[string(change.Key)] = string(change.Value)
			}
			return nil
		})
	}()
	return copied
}

func (r *runningCopy) waitUntilEqual(t *testing.T, expected map[string]string) {
	t.Helper()
	WaitUntil(t, Timeout, func() error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if !maps.Equal(expected, r.records) {
			return fmt.Errorf("expected the copy %v, actual %v", expected, r.records)
		}
		return nil
	})
}

func requireResnapshot(c *Cluster, result <-chan error) {
	c.t.Helper()
	select {
	case err := <-result:
		require.ErrorIs(c.t, err, client.ErrResnapshotRequired)
	case <-c.newContext().Done():
		c.t.Fatal("the consumer keeps the lost state")
	}
}

// Every node is restored from a disk image of one instant, while the consumers and the writer keep running.
func TestRunningClientsDetectARollbackOfTheCluster(t *testing.T) {
	for name, laterWriteCount := range map[string]int{"idle afterwards": 0, "one later write": 1} {
		t.Run(name, func(t *testing.T) {
			c, imageDirectory := startParallel(t, localcluster.Config{NodeCount: 3, ShardCount: 1}), t.TempDir()
			rebootNodes := func(changeDisk func(dataDirectory, image string)) {
				powerOffNodes(c, 0, 1, 2)
				for index, node := range c.Nodes() {
					changeDisk(node.DataDirectory, filepath.Join(imageDirectory, fmt.Sprint(index)))
				}
				c.StartNodes(0, 1, 2)
				c.WaitUntilHealthy()
			}
			putRecord := func(records map[string]string, key, value string) {
				_, err := c.Client.Put(c.newContext(), []byte(key), []byte(value))
				require.NoError(t, err)
				records[key] = value
			}
			imageRecords := map[string]string{}
			putRecord(imageRecords, "parcel", "in the images")
			rebootNodes(func(dataDirectory, image string) { require.NoError(t, os.CopyFS(image, os.DirFS(dataDirectory))) })
			rebootNodes(func(string, string) {})

			sharedClient, watchResult := c.NewClient(), make(chan error, 1)
			strict, resnapshotting := startCopy(c, c.NewClient(), client.FollowOptions{}), startCopy(c, sharedClient, client.FollowOptions{AllowResnapshot: true})
			go func() {
				watchResult <- sharedClient.Watch(t.Context(), client.WatchOptions{}, func(context.Context, []client.Doorbell) error { return nil })
			}()
			lostRecords := maps.Clone(imageRecords)
			for index := range 200 {
				putRecord(lostRecords, "lost", fmt.Sprint(index))
			}
			strict.waitUntilEqual(t, lostRecords)
			resnapshotting.waitUntilEqual(t, lostRecords)

			rebootNodes(func(dataDirectory, image string) {
				require.NoError(t, os.RemoveAll(dataDirectory))
				require.NoError(t, os.Rename(image, dataDirectory))
			})
			for range laterWriteCount {
				putRecord(imageRecords, "later", "after the restore")
			}
			requireResnapshot(c, strict.result)
			requireResnapshot(c, watchResult)
			resnapshotting.waitUntilEqual(t, imageRecords)
			putRecord(imageRecords, "last", "after the resnapshot")
			resnapshotting.waitUntilEqual(t, imageRecords)
		})
	}
}
