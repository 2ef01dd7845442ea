//go:build cluster

package scenarios

import (
	"context"
	"fmt"
	"maps"
	"net"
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

func rebootAllNodes(c *Cluster, changeDisk func(index int, dataDirectory string)) {
	powerOffNodes(c, 0, 1, 2)
	for index, node := range c.Nodes() {
		changeDisk(index, node.DataDirectory)
	}
	c.StartNodes(0, 1, 2)
	c.WaitUntilHealthy()
}

// saveDiskImages copies all disks at one instant. It and restoreImages reboot the nodes.
func saveDiskImages(c *Cluster) (restoreImages func()) {
	imageDirectory := c.t.TempDir()
	rebootAllNodes(c, func(index int, dataDirectory string) {
		require.NoError(c.t, os.CopyFS(filepath.Join(imageDirectory, fmt.Sprint(index)), os.DirFS(dataDirectory)))
	})
	return func() {
		rebootAllNodes(c, func(index int, dataDirectory string) {
			require.NoError(c.t, os.RemoveAll(dataDirectory))
			require.NoError(c.t, os.Rename(filepath.Join(imageDirectory, fmt.Sprint(index)), dataDirectory))
		})
	}
}

// Every node is restored from a disk image of one instant, while the consumers and the writer keep running.
func TestRunningClientsDetectARollbackOfTheCluster(t *testing.T) {
	for name, laterWriteCount := range map[string]int{"idle afterwards": 0, "one later write": 1} {
		t.Run(name, func(t *testing.T) {
			c := startParallel(t, localcluster.Config{NodeCount: 3, ShardCount: 1})
			putRecord := func(records map[string]string, key, value string) {
				_, err := c.Client.Put(c.newContext(), []byte(key), []byte(value))
				require.NoError(t, err)
				records[key] = value
			}
			imageRecords := map[string]string{}
			putRecord(imageRecords, "parcel", "in the images")
			restoreImages := saveDiskImages(c)
			rebootAllNodes(c, func(int, string) {})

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

			restoreImages()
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

// The members start after the images, in which their predecessors hold the shard.
func TestGroupMembersDetectARollbackThatEndsTheirLeases(t *testing.T) {
	c := startParallel(t, localcluster.Config{NodeCount: 3, ShardCount: 1})
	groups := []client.FollowOptions{
		{Group: "replaced", GroupMember: "a", StoreCursors: true},
		{Group: "blocked", StoreCursors: true},
		{Group: "fenced", StoreCursors: true, FencedSink: true},
	}
	startMembers := func(store *client.Client, value string) (members []*runningCopy) {
		for _, options := range groups {
			members = append(members, startCopy(c, store, options))
		}
		_, err := c.Client.Put(c.newContext(), []byte("parcel"), []byte(value))
		require.NoError(t, err)
		for _, member := range members {
			member.waitUntilEqual(t, map[string]string{"parcel": value})
		}
		return members
	}
	firstClient := c.NewClient()
	startMembers(firstClient, "in the images")
	restoreImages := saveDiskImages(c)
	require.NoError(t, firstClient.Close())
	members := startMembers(c.NewClient(), "lost")
	restoreImages()
	for index, member := range members {
		t.Log("group", groups[index].Group)
		requireResnapshot(c, member.result)
	}
}

// The member is cut off until the shard has passed the lost position, and its new lease has the cursor of the images.
func TestGroupMemberDetectsARollbackAfterTheShardHasPassedItsPosition(t *testing.T) {
	c := startParallel(t, localcluster.Config{NodeCount: 3, ShardCount: 1})
	options := client.FollowOptions{Group: "fenced", StoreCursors: true, FencedSink: true}
	putValue := func(value string) client.Position {
		result, err := c.Client.Put(c.newContext(), []byte("parcel"), []byte(value))
		require.NoError(t, err)
		return result.Position
	}
	var gate sync.RWMutex
	store, err := client.New(client.Config{Endpoints: c.Endpoints(), Dial: func(ctx context.Context, address string) (net.Conn, error) {
		gate.RLock()
		defer gate.RUnlock()
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}})
	require.NoError(t, err)
	defer store.Close()
	firstClient := c.NewClient()
	putValue("in the images")
	startCopy(c, firstClient, options).waitUntilEqual(t, map[string]string{"parcel": "in the images"})
	restoreImages := saveDiskImages(c)
	require.NoError(t, firstClient.Close())
	// Without a lease in between, the restored coordinator would draw the member's lease ID again.
	secondClient := c.NewClient()
	putValue("second")
	startCopy(c, secondClient, options).waitUntilEqual(t, map[string]string{"parcel": "second"})
	require.NoError(t, secondClient.Close())
	member := startCopy(c, store, options)
	lost := putValue("lost")
	member.waitUntilEqual(t, map[string]string{"parcel": "lost"})
	func() {
		gate.Lock()
		defer gate.Unlock()
		restoreImages()
		for index := 0; ; index++ {
			if position := putValue(fmt.Sprint(index)); position.Epoch < lost.Epoch {
				rebootAllNodes(c, func(int, string) {})
			} else if position.Generation > lost.Generation {
				return
			}
		}
	}()
	requireResnapshot(c, member.result)
}
