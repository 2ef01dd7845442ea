package client

import (
	"context"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/tree"
)

// testWatch checks the order and the prior roots of the doorbells of one Watch.
type testWatch struct {
	result <-chan error

	mutex         sync.Mutex
	last          map[uint32]Doorbell
	doorbellCount int
	// staleCount is -1 before the first heartbeat.
	staleCount     int
	hadStaleShards bool
}

func startWatch(t *testing.T, client *Client, options WatchOptions) *testWatch {
	w := &testWatch{last: map[uint32]Doorbell{}, staleCount: -1}
	for _, cursor := range options.Cursors {
		info, err := ParseCursor(cursor)
		require.NoError(t, err)
		w.last[info.Shard] = Doorbell{Position: info.Position, Root: info.Root}
	}
	options.OnHeartbeat = func(staleShards []uint32) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.staleCount, w.hadStaleShards = len(staleShards), w.hadStaleShards || len(staleShards) > 0
	}
	w.result, _ = runInBackground(t, func(ctx context.Context) error {
		return client.Watch(ctx, options, func(_ context.Context, doorbells []Doorbell) error {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			for _, doorbell := range doorbells {
				previous, found := w.last[doorbell.Shard]
				assert.Equal(t, previous.Root, doorbell.PriorRoot)
				assert.True(t, !found || doorbell.Position.Compare(previous.Position) > 0, "%s after %s", doorbell.Position, previous.Position)
				w.last[doorbell.Shard] = doorbell
				w.doorbellCount++
			}
			return nil
		})
	})
	return w
}

func (w *testWatch) waitUntil(t *testing.T, subject string, condition func() bool) {
	t.Helper()
	waitUntil(t, subject, func() bool {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		return condition()
	})
}

func (w *testWatch) waitForWrite(t *testing.T, write WriteResult) {
	t.Helper()
	w.waitUntil(t, "the doorbell arrives", func() bool { return w.last[write.Shard].Position == write.Position })
}

func TestScenarioResumeDuplicate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		fake.runLocked(func() { fake.leaderID = 3 })
		client := fake.newClient(t, Config{})
		putValue(t, client, "key", "a")
		watch := startWatch(t, client, WatchOptions{Cursors: []Cursor{getRoot(t, client, 0).Cursor}})
		watch.waitUntil(t, "the relay is connected", func() bool { return watch.staleCount == 0 })
		for index := range 2 {
			watch.waitForWrite(t, putValue(t, client, "key", strconv.Itoa(index)))
			fake.nodes[index].server.Stop()
		}
		watch.waitForWrite(t, putValue(t, client, "key", "b"))
		assert.Equal(t, 3, watch.doorbellCount)
		assert.Equal(t, getRoot(t, client, 0).Cursor, new(watch.last[0]).Cursor())
	})
}

func TestScenarioIsolatedReplica(t *testing.T) {
	for name, isolate := range map[string]func(*fakeNode){
		"stale":  func(node *fakeNode) { node.isStale = true },
		"silent": func(node *fakeNode) { node.isSilent = true },
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				fake := startFakeCluster(t, 4)
				client := fake.newClient(t, Config{})
				watch := startWatch(t, client, WatchOptions{})
				watch.waitUntil(t, "the current roots arrive", func() bool { return len(watch.last) == 4 })
				fake.runLocked(func() {
					isolate(fake.nodes[0])
					fake.leaderID = 2
				})
				watch.waitForWrite(t, putValue(t, client, "key", "a"))

				fake.runLocked(func() {
					isolate(fake.nodes[1])
					isolate(fake.nodes[2])
				})
				watch.waitUntil(t, "all shards are stale", func() bool { return watch.staleCount == 4 })
				late := startWatch(t, client, WatchOptions{})
				late.waitUntil(t, "cached roots of stale shards are held back", func() bool { return late.staleCount == 4 && len(late.last) == 0 })
				fake.runLocked(func() {
					for _, node := range fake.nodes {
						node.isStale, node.isSilent = false, false
					}
				})
				late.waitUntil(t, "the roots are confirmed", func() bool { return late.staleCount == 0 && len(late.last) == 4 })
			})
		})
	}
}

func TestSlowHandlerIsCoalescedOnSharedStream(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 2)
		client := fake.newClient(t, Config{})
		shard := putValue(t, client, "key", "initial").Shard
		doorbells, release := make(chan Doorbell), make(chan struct{})
		runInBackground(t, func(ctx context.Context) error {
			return client.Watch(ctx, WatchOptions{Shards: []uint32{shard}}, func(ctx context.Context, received []Doorbell) error {
				assert.Equal(t, received[0].Depth+1, GetDepth(ctx))
				doorbells <- received[0]
				<-release
				return nil
			})
		})
		first := receive(t, doorbells)
		assert.Equal(t, tree.Hash{}, first.PriorRoot)

		fast := startWatch(t, client, WatchOptions{})
		for _, depth := range []uint32{5, 2, 7} {
			write, err := client.Put(t.Context(), testKey, []byte{byte(depth)}, WithDepth(depth))
			require.NoError(t, err)
			fast.waitForWrite(t, write)
		}
		close(release)
		second := receive(t, doorbells)
		assert.Equal(t, first.Root, second.PriorRoot)
		assert.Equal(t, getRoot(t, client, shard).Position, second.Position)
		assert.EqualValues(t, 2, second.Depth)
		waitUntil(t, "one stream is open", func() (isShared bool) {
			fake.runLocked(func() { isShared = fake.nodes[0].watchCount+fake.nodes[1].watchCount+fake.nodes[2].watchCount == 1 })
			return isShared
		})
	})
}
