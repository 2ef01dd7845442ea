package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

func TestConcurrentReloadsRepeatAndLoseNothing(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake, consumer := startFakeCluster(t, 8), newTestConsumer()
		// Pages take virtual time, so that some are in flight at a handler error or a reload.
		fake.runLocked(func() {
			fake.pageFault = func(node *fakeNode, _ *rootdiffv1.PageRead) *Error {
				node.responseDelay = 2 * time.Millisecond
				return nil
			}
		})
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
	})
}

func TestHandlerErrorRestartsSnapshotsOnceIfCursorsAreStoredOnlyAtDone(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const shardCount, pagesPerShard = 8, 60
		client := startFakeCluster(t, shardCount).newClient(t, Config{})
		putKeys(t, client, "key", shardCount*pagesPerShard*fakePageChanges, "value")
		var (
			mutex                                    sync.Mutex
			snapshotCounts                           [shardCount]atomic.Int64
			callCount, runningCount, overlappedCount atomic.Int64
		)
		cursors, errFinished := map[uint32]Cursor{}, errors.New("every snapshot is finished")
		options := FollowOptions{Concurrency: shardCount / 2, OnError: func(error) {}, LoadCursors: func(context.Context) (map[uint32]Cursor, error) {
			overlappedCount.Add(runningCount.Load())
			mutex.Lock()
			defer mutex.Unlock()
			return maps.Clone(cursors), nil
		}}
		result, _ := runInBackground(t, func(ctx context.Context) error {
			return client.Follow(ctx, options, func(ctx context.Context, batch *Batch) error {
				runningCount.Add(1)
				defer runningCount.Add(-1)
				if batch.SnapshotBegin && snapshotCounts[batch.Shard].Add(1) > 2 {
					return StopFollow(fmt.Errorf("shard %d began a third snapshot after one handler error", batch.Shard))
				}
				if callCount.Add(1) == shardCount {
					return errInjected
				}
				wait.Sleep(ctx, 5*time.Millisecond)
				mutex.Lock()
				defer mutex.Unlock()
				if batch.Done {
					cursors[batch.Shard] = batch.Cursor
				}
				if len(cursors) == shardCount {
					return StopFollow(errFinished)
				}
				return nil
			})
		})
		require.ErrorIs(t, receive(t, result), errFinished)
		require.Zero(t, overlappedCount.Load(), "handler calls that ran beside LoadCursors")
	})
}
