package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// testConsumer is a transactional copy of the store. It stops Follow at the first repeated or lost change.
type testConsumer struct {
	mutex    sync.Mutex
	cursors  map[uint32]Cursor
	contents map[string]string
	// shardsByKey and unconfirmed implement the snapshot signals.
	shardsByKey   map[string]uint32
	unconfirmed   map[string]bool
	snapshotCount int
	caughtUp      map[uint32]bool
}

func newTestConsumer() *testConsumer {
	return &testConsumer{cursors: map[uint32]Cursor{}, contents: map[string]string{}, shardsByKey: map[string]uint32{},
		unconfirmed: map[string]bool{}, caughtUp: map[uint32]bool{}}
}

func (c *testConsumer) loadCursors(context.Context) (map[uint32]Cursor, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return maps.Clone(c.cursors), nil
}

func (c *testConsumer) applyBatch(_ context.Context, batch *Batch) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cursors[batch.Shard] != batch.PreviousCursor {
		return StopFollow(fmt.Errorf("shard %d: expected cursor %q, actual %q", batch.Shard, c.cursors[batch.Shard], batch.PreviousCursor))
	}
	if batch.SnapshotBegin {
		c.snapshotCount++
		for key := range c.contents {
			c.unconfirmed[key] = c.unconfirmed[key] || c.shardsByKey[key] == batch.Shard
		}
	}
	for _, change := range batch.Changes {
		key := string(change.Key)
		if _, found := c.contents[key]; (found && !c.unconfirmed[key]) == (change.Kind == ChangeAdd) {
			return StopFollow(fmt.Errorf("%s of key %q does not fit the copy", change.Kind, key))
		}
		c.contents[key], c.shardsByKey[key], c.unconfirmed[key] = string(change.Value), batch.Shard, false
		if change.Kind == ChangeDelete {
			delete(c.contents, key)
		}
	}
	if batch.SnapshotEnd {
		maps.DeleteFunc(c.contents, func(key, _ string) bool { return c.unconfirmed[key] && c.shardsByKey[key] == batch.Shard })
	}
	c.cursors[batch.Shard], c.caughtUp[batch.Shard] = batch.Cursor, batch.CaughtUp
	return nil
}

func (c *testConsumer) start(t *testing.T, client *Client, options FollowOptions) (<-chan error, func()) {
	options.LoadCursors = c.loadCursors
	return runInBackground(t, func(ctx context.Context) error { return client.Follow(ctx, options, c.applyBatch) })
}

// waitUntil fails at once if the Follow that reports to result has ended.
func (c *testConsumer) waitUntil(t *testing.T, result <-chan error, condition func() bool) {
	t.Helper()
	waitUntil(t, "the consumer reaches the expected state", func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return len(result) > 0 || condition()
	})
	if len(result) > 0 {
		require.FailNow(t, "Follow ended", "%v", <-result)
	}
}

func (c *testConsumer) waitForContents(t *testing.T, result <-chan error, expected map[string]string) {
	t.Helper()
	c.waitUntil(t, result, func() bool { return maps.Equal(c.contents, expected) })
}

// applyBatches follows until batchCount batches are stored, like a consumer that crashes.
func (c *testConsumer) applyBatches(t *testing.T, client *Client, options FollowOptions, batchCount int) {
	options.LoadCursors = c.loadCursors
	require.NoError(t, client.Follow(t.Context(), options, func(ctx context.Context, batch *Batch) error {
		err := c.applyBatch(ctx, batch)
		batchCount--
		if batchCount == 0 {
			return StopFollow(err)
		}
		return err
	}))
}

func TestFollowIsExactUnderHandlerAndReadFailures(t *testing.T) {
	for _, concurrency := range []int{0, 4} {
		t.Run(fmt.Sprint("concurrency ", concurrency), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				fake := startFakeCluster(t, 6)
				client, consumer := fake.newClient(t, Config{}), newTestConsumer()
				putKeys(t, client, "k", 60, "initial")
				faults := rand.New(rand.NewPCG(1, 0))
				fake.runLocked(func() {
					fake.pageFault = func(*fakeNode, *rootdiffv1.PageRead) *Error {
						if faults.IntN(3) == 0 {
							return apierror.New(apierror.Unavailable, "injected")
						}
						return nil
					}
				})
				var callCount, loadCount, errorCount, runningCount atomic.Int32
				var isHandling [6]atomic.Bool
				options := FollowOptions{Concurrency: concurrency, OnError: func(error) { errorCount.Add(1) }}
				options.LoadCursors = func(ctx context.Context) (map[uint32]Cursor, error) {
					assert.Zero(t, runningCount.Load())
					if loadCount.Add(1) == 2 {
						return nil, errInjected
					}
					return consumer.loadCursors(ctx)
				}
				result, _ := runInBackground(t, func(ctx context.Context) error {
					return client.Follow(ctx, options, func(ctx context.Context, batch *Batch) error {
						assert.False(t, isHandling[batch.Shard].Swap(true))
						defer isHandling[batch.Shard].Store(false)
						assert.LessOrEqual(t, int(runningCount.Add(1)), max(concurrency, 1))
						defer runningCount.Add(-1)
						time.Sleep(20 * time.Millisecond) // Otherwise calls take no virtual time, and hardly ever overlap.
						switch callCount.Add(1) % 20 {
						case 5:
							return errInjected
						case 15:
							// The commit succeeds, but its acknowledgement is lost.
							return errors.Join(consumer.applyBatch(ctx, batch), errInjected)
						}
						return consumer.applyBatch(ctx, batch)
					})
				})
				random := rand.New(rand.NewPCG(2, 0))
				for range 1500 {
					if key := fmt.Sprintf("k%02d", random.IntN(80)); random.IntN(3) == 0 {
						deleteKey(t, client, key)
					} else {
						putValue(t, client, key, fmt.Sprint(random.IntN(3)))
					}
					time.Sleep(time.Millisecond) // Otherwise all writes fall into one instant.
				}
				consumer.waitForContents(t, result, fake.getContents())
				assert.Positive(t, errorCount.Load())
				assert.Equal(t, 6, consumer.snapshotCount)
			})
		})
	}
}

func TestFirstLoadCursorsCanStopFollow(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client := startFakeCluster(t, 1).newClient(t, Config{})
		options := FollowOptions{LoadCursors: func(context.Context) (map[uint32]Cursor, error) { return nil, StopFollow(nil) }}
		require.NoError(t, client.Follow(t.Context(), options, nil))
	})
}

func TestFollowFinishesStoredDiffFirst(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		client, consumer := fake.newClient(t, Config{}), newTestConsumer()
		consumer.applyBatches(t, client, FollowOptions{}, 1)
		putKeys(t, client, "k", 8, "a")
		consumer.applyBatches(t, client, FollowOptions{}, 1)
		// The key reverts, so a diff from the old source to the new root would not mention it.
		deleteKey(t, client, "k00")
		result, _ := consumer.start(t, client, FollowOptions{})
		consumer.waitUntil(t, result, func() bool { return consumer.caughtUp[0] })
		assert.Equal(t, fake.getContents(), consumer.contents)
	})
}

func TestScenarioSilentGap(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		client, consumer := fake.newClient(t, Config{}), newTestConsumer()
		putValue(t, client, "removed", "")
		consumer.applyBatches(t, client, FollowOptions{}, 1)
		deleteKey(t, client, "removed")
		putKeys(t, client, "k", 8, "a")
		fake.expireHistory()
		result, _ := consumer.start(t, client, FollowOptions{})
		require.ErrorIs(t, receive(t, result), ErrResnapshotRequired)

		// The snapshot's end is signalled although its beginning was in an earlier run.
		consumer.applyBatches(t, client, FollowOptions{AllowResnapshot: true}, 1)
		result, _ = consumer.start(t, client, FollowOptions{})
		consumer.waitForContents(t, result, fake.getContents())
		assert.Equal(t, 2, consumer.snapshotCount)
	})
}

func TestScenarioRestoreRewinds(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 2)
		client, strict, tolerant := fake.newClient(t, Config{}), newTestConsumer(), newTestConsumer()
		putKeys(t, client, "old", 4, "")
		roots, err := client.ListShards(t.Context())
		require.NoError(t, err)
		strictResult, stopStrict := strict.start(t, client, FollowOptions{})
		tolerantResult, stopTolerant := tolerant.start(t, client, FollowOptions{AllowResnapshot: true})
		strict.waitForContents(t, strictResult, fake.getContents())
		tolerant.waitForContents(t, tolerantResult, fake.getContents())
		stopStrict()
		stopTolerant()
		require.ErrorIs(t, receive(t, strictResult), context.Canceled)
		require.ErrorIs(t, receive(t, tolerantResult), context.Canceled)

		fake.runLocked(fake.resetState)
		client = fake.newClient(t, Config{})
		watch := startWatch(t, client, WatchOptions{Cursors: []Cursor{roots[0].Cursor}})
		strictResult, _ = strict.start(t, client, FollowOptions{})
		tolerantResult, _ = tolerant.start(t, client, FollowOptions{AllowResnapshot: true})
		require.ErrorIs(t, receive(t, watch.result), ErrResnapshotRequired)
		require.ErrorIs(t, receive(t, strictResult), ErrResnapshotRequired)
		putKeys(t, client, "new", 4, "")
		tolerant.waitForContents(t, tolerantResult, fake.getContents())
	})
}

func TestFollowSelectionAndFilter(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 4)
		client, consumer := fake.newClient(t, Config{}), newTestConsumer()
		shard := putValue(t, client, "{depot}a", "").Shard
		result, stop := consumer.start(t, client, FollowOptions{Prefixes: [][]byte{[]byte("{depot}a")}})
		consumer.waitForContents(t, result, fake.getContents())
		unmatched := putValue(t, client, "{depot}b", "")
		consumer.waitUntil(t, result, func() bool {
			info, _ := ParseCursor(consumer.cursors[shard])
			return info.Position == unmatched.Position
		})
		stop()
		require.ErrorIs(t, <-result, context.Canceled)
		assert.Len(t, consumer.cursors, 1)
		assert.Len(t, consumer.contents, 1)

		result, _ = consumer.start(t, client, FollowOptions{})
		require.ErrorIs(t, receive(t, result), ErrInvalidArgument)
		result, _ = consumer.start(t, client, FollowOptions{AllowResnapshot: true})
		consumer.waitForContents(t, result, fake.getContents())

		putKeys(t, client, "k", 30, "")
		expected, partition := fake.getContents(), newTestConsumer()
		maps.DeleteFunc(expected, func(key, _ string) bool { return keyspace.LocateKey([]byte(key), 4)%2 != 1 })
		result, _ = partition.start(t, client, FollowOptions{Partition: Partition{Index: 1, Count: 2}})
		partition.waitForContents(t, result, expected)
		require.ErrorIs(t, client.Follow(t.Context(), FollowOptions{Partition: Partition{Index: 2, Count: 2}}, nil), ErrInvalidArgument)
	})
}

func TestUnavailableShardsDoNotStarveOthers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const shardCount = 2 * followBufferBytes / wire.FirstPageBytes
		fake := startFakeCluster(t, shardCount)
		fake.runLocked(func() {
			fake.pageFault = func(_ *fakeNode, request *rootdiffv1.PageRead) *Error {
				if request.Shard == shardCount-1 {
					return nil
				}
				return apierror.New(apierror.Unavailable, "injected")
			}
		})
		consumer := newTestConsumer()
		result, _ := consumer.start(t, fake.newClient(t, Config{ConsumerName: "billing"}), FollowOptions{})
		consumer.waitUntil(t, result, func() (isReported bool) {
			fake.runLocked(func() {
				if len(fake.reports) > 0 {
					report := fake.reports[len(fake.reports)-1]
					isReported = report.Name == "billing" && report.ShardCount == shardCount && report.BehindShardCount == shardCount-1 && report.LagMs > 0
				}
			})
			return isReported && consumer.caughtUp[shardCount-1]
		})
	})
}

func TestScenarioCallbackWriteBack(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 2)
		client := fake.newClient(t, Config{})
		putValue(t, client, "key", "")
		err := client.FollowChanges(t.Context(), FollowOptions{}, func(ctx context.Context, _ uint32, change *Change) error {
			_, err := client.Put(ctx, change.Key, []byte(string(change.Value)+"x"))
			return err
		}, nil)
		require.ErrorIs(t, err, ErrWriteLoop)
		assert.Equal(t, strings.Repeat("x", wire.MaxDepth), fake.getContents()["key"])
	})
}

func TestFollowReportsAShardWhoseDiffsFailWhileDoorbellsArrive(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		client, consumer := fake.newClient(t, Config{}), newTestConsumer()
		var staleCount atomic.Int32
		result, _ := consumer.start(t, client, FollowOptions{OnHeartbeat: func(staleShards []uint32) { staleCount.Store(int32(len(staleShards))) }})
		consumer.waitUntil(t, result, func() bool { return consumer.caughtUp[0] })
		fake.runLocked(func() {
			fake.pageFault = func(*fakeNode, *rootdiffv1.PageRead) *Error { return apierror.New(apierror.Unavailable, "injected") }
		})
		putKeys(t, client, "k", 1, "unread")
		consumer.waitUntil(t, result, func() bool { return staleCount.Load() == 1 })
		fake.runLocked(func() { fake.pageFault = nil })
		consumer.waitForContents(t, result, fake.getContents())
		consumer.waitUntil(t, result, func() bool { return staleCount.Load() == 0 })
	})
}

func TestFollowContinuesPastAnEarlierTarget(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		client, consumer := fake.newClient(t, Config{}), newTestConsumer()
		consumer.applyBatches(t, client, FollowOptions{}, 1)
		putKeys(t, client, "k", 1, "earlier")
		fake.runLocked(func() { fake.earlierTarget = fake.shards[0].getCurrent().root.ToProto() })
		putKeys(t, client, "k", 1, "current")
		var deliveries []string
		require.NoError(t, client.Follow(t.Context(), FollowOptions{LoadCursors: consumer.loadCursors}, func(_ context.Context, batch *Batch) error {
			deliveries = append(deliveries, string(batch.Changes[0].Value))
			if batch.CaughtUp {
				return StopFollow(nil)
			}
			return nil
		}))
		require.Equal(t, []string{"earlier", "current"}, deliveries)
	})
}

func TestFollowDoesNotRetryAWriteLoop(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		options := FollowOptions{LoadCursors: newTestConsumer().loadCursors}
		client := fake.newClient(t, Config{})
		result, _ := runInBackground(t, func(ctx context.Context) error {
			return client.Follow(ctx, options, func(ctx context.Context, _ *Batch) error {
				_, err := client.Put(ctx, testKey, nil, WithDepth(wire.MaxDepth+1))
				return err
			})
		})
		require.ErrorIs(t, receive(t, result), ErrWriteLoop)
	})
}
