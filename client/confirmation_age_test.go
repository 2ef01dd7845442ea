package client

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func TestConfirmationExpiresWithoutAFrameOrTick(t *testing.T) {
	t.Parallel()
	// The monitor never runs, as in a paused process.
	cluster := &cluster{shardCount: 1, lifetime: t.Context()}
	cluster.isMonitorArmed.Store(true)
	hub := &cluster.hub
	hub.cluster = cluster
	subscription := hub.subscribe(nil, true, nil)
	subscription.shards.addShard(0)
	source := &relaySource{delivered: newShardSet(1, 0), stale: newShardSet(1), confirmed: newShardSet(1), behind: newShardSet(1), stream: new(relayStream)}
	hub.feed.planner.sources = []*relaySource{source}
	hub.applyFrame(hub.feed, source, source.stream)

	time.Sleep(staleLag + monitorInterval)
	staleShards, isDue := subscription.takeHeartbeat(nil)
	require.True(t, isDue)
	require.Equal(t, []uint32{0}, staleShards)
	require.True(t, hub.copyConfirmedShards().isEmpty())
}

func TestClientLeavesARelayWhoseFramesAreQueued(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		watch := startWatch(t, fake.newClient(t, Config{}), WatchOptions{})
		watch.waitUntil(t, "the relay is connected", func() bool { return watch.staleCount == 0 })
		// The link from node 1 carries a tenth of the frames' rate, so each has waited longer than the last.
		startedAt, hasMoved := time.Now(), make(chan struct{})
		recordMove := sync.OnceFunc(func() { close(hasMoved) })
		fake.runLocked(func() {
			fake.modifyFrame = func(node *fakeNode, frame *rootdiffv1.Frame) {
				if node.id == 1 {
					frame.RelayClockUs = 1 + uint64(time.Since(startedAt).Microseconds())/10
				} else {
					recordMove()
				}
			}
		})
		receive(t, hasMoved)
	})
}

func TestWatchHeartbeatAfterASlowHandlerListsTheChangedShard(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client := startFakeCluster(t, 1).newClient(t, Config{})
		isHandling, resume, heartbeats := make(chan struct{}, 3), make(chan struct{}), make(chan []uint32, 1)
		options := WatchOptions{OnHeartbeat: func(staleShards []uint32) {
			if len(isHandling) > 1 && len(heartbeats) == 0 {
				heartbeats <- staleShards
			}
		}}
		runInBackground(t, func(ctx context.Context) error {
			return client.Watch(ctx, options, func(ctx context.Context, _ []Doorbell) error {
				isHandling <- struct{}{}
				select {
				case <-resume:
				case <-ctx.Done():
				}
				return nil
			})
		})
		waitUntil(t, "the handler runs", func() bool { return len(isHandling) > 0 })
		// The second call is certain to start with a heartbeat taken. The first frame can arrive just after takeHeartbeat.
		watch := startWatch(t, client, WatchOptions{})
		watch.waitForWrite(t, putValue(t, client, "key", "written during the first call"))
		cluster, err := client.getCluster(t.Context())
		require.NoError(t, err)
		waitUntil(t, "a heartbeat is due", func() bool {
			cluster.hub.mutex.Lock()
			defer cluster.hub.mutex.Unlock()
			return cluster.hub.subscriptions[0].isHeartbeatDue
		})
		resume <- struct{}{}
		waitUntil(t, "the handler runs again", func() bool { return len(isHandling) > 1 })
		watch.waitForWrite(t, putValue(t, client, "key", "written during the second call"))
		time.Sleep(staleLag + monitorInterval)
		close(resume)
		require.Equal(t, []uint32{0}, receive(t, heartbeats))
	})
}

func TestFollowListsAShardWhosePageWaitedForTheHandler(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client := startFakeCluster(t, 2).newClient(t, Config{})
		watch := startWatch(t, client, WatchOptions{})
		// The only worker reports each batch and heartbeat, and waits for the test after a batch.
		type event struct {
			batch       *Batch
			staleShards []uint32
		}
		events, resume := make(chan event, 1000), make(chan struct{})
		options := FollowOptions{OnHeartbeat: func(staleShards []uint32) { events <- event{staleShards: staleShards} }}
		runInBackground(t, func(ctx context.Context) error {
			return client.Follow(ctx, options, func(ctx context.Context, batch *Batch) error {
				events <- event{batch: batch}
				select {
				case <-resume:
				case <-ctx.Done():
				}
				return nil
			})
		})
		first := receive(t, events)
		for first.batch == nil {
			first = receive(t, events)
		}
		for index, isWritten := 0, make([]bool, 2); slices.Contains(isWritten, false); index++ {
			write := putValue(t, client, strconv.Itoa(index), "not in the first batch")
			watch.waitForWrite(t, write)
			isWritten[write.Shard] = true
		}
		time.Sleep(staleLag + monitorInterval)
		close(resume)
		require.Contains(t, receive(t, events).staleShards, first.batch.Shard)
		waitUntil(t, "no shard is stale", func() bool {
			next := <-events
			return next.batch == nil && len(next.staleShards) == 0
		})
	})
}
