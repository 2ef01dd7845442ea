package client

import (
	"context"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// startSlowReload follows two shards. It returns during the reload after an error of shard 0, once that has read the cursors.
func startSlowReload(t *testing.T, client *Client, consumer *testConsumer, beforeLoad func(), handler func(context.Context, *Batch) error) (result <-chan error, finishLoad func()) {
	var (
		loadCount atomic.Int64
		hasFailed atomic.Bool
	)
	isLoaded, resume := make(chan struct{}), make(chan struct{})
	options := FollowOptions{Concurrency: 2, OnError: func(error) {}, LoadCursors: func(ctx context.Context) (map[uint32]Cursor, error) {
		if loadCount.Add(1) != 2 {
			return consumer.loadCursors(ctx)
		}
		beforeLoad()
		cursors, err := consumer.loadCursors(ctx)
		close(isLoaded)
		select {
		case <-resume:
		case <-ctx.Done():
		}
		return cursors, err
	}}
	result, _ = runInBackground(t, func(ctx context.Context) error {
		return client.Follow(ctx, options, func(ctx context.Context, batch *Batch) error {
			if batch.Shard == 0 && len(batch.Changes) > 0 && !hasFailed.Swap(true) {
				return errInjected
			}
			return handler(ctx, batch)
		})
	})
	consumer.waitUntil(t, result, func() bool { return consumer.caughtUp[0] && consumer.caughtUp[1] })
	putValue(t, client, string(findKeyInShard(0, 2)), "failing")
	receive(t, isLoaded)
	return result, func() { close(resume) }
}

func TestShardsContinueDuringASlowLoadCursors(t *testing.T) {
	t.Parallel()
	fake, consumer, key := startFakeCluster(t, 2), newTestConsumer(), string(findKeyInShard(1, 2))
	client := fake.newClient(t, Config{})
	result, finishLoad := startSlowReload(t, client, consumer, func() {}, consumer.applyBatch)
	putValue(t, client, key, "during")
	consumer.waitForContents(t, result, map[string]string{key: "during"})
	// The loaded cursor of shard 1 is outdated, and the consumer would refuse a batch from it.
	finishLoad()
	consumer.waitForContents(t, result, fake.getContents())
	putValue(t, client, key, "after")
	consumer.waitForContents(t, result, fake.getContents())
}

func TestReloadBesideAHandlerStillFindsAReplacedCursor(t *testing.T) {
	t.Parallel()
	fake, consumer, key := startFakeCluster(t, 2), newTestConsumer(), string(findKeyInShard(1, 2))
	client, isDropped := fake.newClient(t, Config{}), make(chan struct{})
	deleteCursor := func() {
		consumer.mutex.Lock()
		defer consumer.mutex.Unlock()
		delete(consumer.cursors, 1)
	}
	result, finishLoad := startSlowReload(t, client, consumer, deleteCursor, func(ctx context.Context, batch *Batch) error {
		if batch.Shard == 1 && len(batch.Changes) > 0 && !batch.SnapshotBegin {
			close(isDropped)
			return nil
		}
		return consumer.applyBatch(ctx, batch)
	})
	putValue(t, client, key, "during")
	receive(t, isDropped)
	finishLoad()
	consumer.waitForContents(t, result, fake.getContents())
}

func TestOneHandlerErrorRestartsEachShardWithATrailingCursorOnce(t *testing.T) {
	t.Parallel()
	const failingShard, busyShard, idleShard = 0, 1, 2
	client := startFakeCluster(t, 3).newClient(t, Config{})
	var snapshotCounts [3]atomic.Int64
	snapshots, batches := make(chan uint32, 64), make(chan uint32, 64)
	resume := make(chan struct{})
	options := FollowOptions{Concurrency: 3, OnError: func(error) {}, LoadCursors: func(context.Context) (map[uint32]Cursor, error) { return map[uint32]Cursor{}, nil }}
	runInBackground(t, func(ctx context.Context) error {
		return client.Follow(ctx, options, func(ctx context.Context, batch *Batch) error {
			if batch.SnapshotBegin {
				snapshotCounts[batch.Shard].Add(1)
				snapshots <- batch.Shard
				return nil
			}
			if len(batch.Changes) == 0 {
				return nil
			}
			if batch.Shard == failingShard {
				return errInjected
			}
			batches <- batch.Shard
			select {
			case <-resume:
			case <-ctx.Done():
			}
			return nil
		})
	})
	for range 3 {
		receive(t, snapshots)
	}
	putValue(t, client, string(findKeyInShard(busyShard, 3)), "blocking")
	receive(t, batches)
	putValue(t, client, string(findKeyInShard(failingShard, 3)), "failing")
	require.ElementsMatch(t, []uint32{failingShard, idleShard}, []uint32{receive(t, snapshots), receive(t, snapshots)})

	close(resume)
	require.EqualValues(t, busyShard, receive(t, snapshots))
	putValue(t, client, string(findKeyInShard(idleShard, 3)), "later")
	receive(t, batches)
	require.EqualValues(t, 2, snapshotCounts[idleShard].Load())
}

func TestConcurrentReloadsRepeatAndLoseNothing(t *testing.T) {
	t.Parallel()
	fake, consumer := startFakeCluster(t, 8), newTestConsumer()
	client := fake.newClient(t, Config{})
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(7, 7))
	drawNumber := func(limit int) int {
		mutex.Lock()
		defer mutex.Unlock()
		return random.IntN(limit)
	}
	addDelay := func(ctx context.Context, limitMs int) {
		wait.Sleep(ctx, time.Duration(drawNumber(limitMs))*time.Millisecond)
	}
	options := FollowOptions{Concurrency: 4, OnError: func(error) {}, LoadCursors: func(ctx context.Context) (map[uint32]Cursor, error) {
		addDelay(ctx, 30)
		defer addDelay(ctx, 30)
		return consumer.loadCursors(ctx)
	}}
	var isFaultless atomic.Bool
	result, _ := runInBackground(t, func(ctx context.Context) error {
		return client.Follow(ctx, options, func(ctx context.Context, batch *Batch) error {
			addDelay(ctx, 5)
			defer addDelay(ctx, 5)
			fault := drawNumber(20)
			if fault == 0 && !isFaultless.Load() {
				return errInjected
			}
			err := consumer.applyBatch(ctx, batch)
			if err == nil && fault == 1 && !isFaultless.Load() {
				return errInjected
			}
			return err
		})
	})
	for round := range 150 {
		putKeys(t, client, "key", 20, strconv.Itoa(round))
		time.Sleep(10 * time.Millisecond)
	}
	isFaultless.Store(true)
	consumer.waitForContents(t, result, fake.getContents())
}

func TestRunningFollowLoadsItsCursorsBeforeItClearsRemovedShards(t *testing.T) {
	t.Parallel()
	fake, consumer := startFakeCluster(t, 2), newTestConsumer()
	client := fake.newClient(t, Config{})
	result, _ := consumer.start(t, client, FollowOptions{AllowResnapshot: true})
	consumer.waitUntil(t, result, func() bool { return consumer.caughtUp[0] && consumer.caughtUp[1] })
	// Another instance on the same table has cleared shard 1 first.
	consumer.mutex.Lock()
	delete(consumer.cursors, 1)
	consumer.mutex.Unlock()
	fake.runLocked(func() {
		fake.shards = fake.shards[:1]
		fake.resetState()
	})
	putValue(t, fake.newClient(t, Config{}), "key", "restored")
	consumer.waitForContents(t, result, fake.getContents())
}
