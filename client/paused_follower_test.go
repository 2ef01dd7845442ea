package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestPushThatWasBufferedDuringAPauseEndsItsSubscription(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		// tickInterval precedes each of tickCount ticks, and pushDelay the push.
		tickInterval, pushDelay time.Duration
		tickCount               int
		expectsEnd              bool
	}{
		"no pause":             {tickInterval: monitorInterval, tickCount: 30},
		"push before the tick": {pushDelay: time.Minute, expectsEnd: true},
		"tick before the push": {tickInterval: time.Minute, tickCount: 1, expectsEnd: true},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				// The relay's buffered frames were read first, so the shard is confirmed.
				cluster := &cluster{shardCount: 1, hub: doorbellHub{rootTable: newRootTable(1), confirmed: newShardSet(1, 0)}}
				stream := &pushStream{subscriptions: map[uint64]*pushSubscription{}}
				hub := &pushHub{cluster: cluster, streams: map[uint32]*pushStream{1: stream}}
				var received []wire.Push
				subscription := hub.subscribe(1, false, &diffReader{selection: new(diffSelection)}, func(_ *pushSubscription, push wire.Push) {
					received = append(received, push)
				})
				for range scenario.tickCount {
					time.Sleep(scenario.tickInterval)
					hub.handleTick(scenario.tickInterval > monitorInterval)
				}
				time.Sleep(scenario.pushDelay)
				push := wire.Push{SubscriptionID: subscription.id, To: wire.Root{Position: Position{Epoch: 1, Generation: 1}}}
				encoded, err := (&rootdiffv1.Pushes{Pushes: wire.AppendPushHeader(nil, &push, 0)}).MarshalVT()
				require.NoError(t, err)
				require.NoError(t, hub.deliverPushes(stream, encoded))
				require.Len(t, received, 1)
				require.Equal(t, scenario.expectsEnd, received[0].IsEnd)
				require.Equal(t, scenario.expectsEnd, len(stream.unsentIDs) == 1, "the node gets a cancellation")
			})
		})
	}
}

func TestRefusedCursorEndsFollowUnlessALaterOneIsStored(t *testing.T) {
	t.Parallel()
	for _, storedCursor := range []string{"later", "same", "missing"} {
		t.Run(storedCursor, func(t *testing.T) {
			t.Parallel()
			fake, consumer := startFakeCluster(t, 1), newTestConsumer()
			client := fake.newClient(t, Config{})
			putValue(t, client, "key", "before the pause")
			// The first instance pauses in its first batch, before it can read ahead.
			paused, resumed := make(chan struct{}), make(chan struct{})
			options := FollowOptions{LoadCursors: consumer.loadCursors, OnError: func(err error) { t.Errorf("OnError received %v", err) }}
			result, _ := runInBackground(t, func(ctx context.Context) error {
				return client.Follow(ctx, options, func(ctx context.Context, batch *Batch) error {
					err := consumer.applyBatch(ctx, batch)
					select {
					case <-resumed:
						return StopFollow(err)
					default:
						close(paused)
					}
					select {
					case <-resumed:
					case <-ctx.Done():
					}
					return err
				})
			})
			receive(t, paused)
			putValue(t, client, "key", "during the pause")
			switch storedCursor {
			case "later":
				consumer.applyBatches(t, client, FollowOptions{}, 1)
			case "missing":
				clear(consumer.cursors)
			}
			fake.expireHistory()
			close(resumed)
			if storedCursor == "later" {
				require.NoError(t, receive(t, result))
			} else {
				require.ErrorIs(t, receive(t, result), ErrResnapshotRequired)
			}
			require.Equal(t, 1, consumer.snapshotCount)
		})
	}
}

func TestRefusedCursorEndsFollowIfTheReloadFails(t *testing.T) {
	t.Parallel()
	fake, consumer := startFakeCluster(t, 1), newTestConsumer()
	client := fake.newClient(t, Config{})
	putValue(t, client, "key", "stored")
	consumer.applyBatches(t, client, FollowOptions{}, 1)
	putValue(t, client, "key", "later")
	fake.expireHistory()
	errLoad, loadCount := errors.New("the database is down"), 0
	result, _ := runInBackground(t, func(ctx context.Context) error {
		return client.Follow(ctx, FollowOptions{OnError: func(error) {}, LoadCursors: func(ctx context.Context) (map[uint32]Cursor, error) {
			if loadCount++; loadCount > 1 {
				return nil, errLoad
			}
			return consumer.loadCursors(ctx)
		}}, consumer.applyBatch)
	})
	err := receive(t, result)
	require.ErrorIs(t, err, ErrResnapshotRequired)
	require.ErrorIs(t, err, errLoad)
}

func TestRefusedCursorIsReportedWhileItsReloadWaitsForAHandler(t *testing.T) {
	t.Parallel()
	fake, consumer := startFakeCluster(t, 2), newTestConsumer()
	client := fake.newClient(t, Config{})
	putKeys(t, client, "key/", 20, "before the pause")
	started, reported := make(chan struct{}, 2), make(chan error, 1)
	resumed := []chan struct{}{make(chan struct{}), make(chan struct{})}
	options := FollowOptions{Concurrency: 2, LoadCursors: consumer.loadCursors, OnError: func(err error) {
		select {
		case reported <- err:
		default:
		}
	}}
	result, _ := runInBackground(t, func(ctx context.Context) error {
		return client.Follow(ctx, options, func(ctx context.Context, batch *Batch) error {
			wait.Notify(started)
			select {
			case <-resumed[batch.Shard]:
			case <-ctx.Done():
			}
			return consumer.applyBatch(ctx, batch)
		})
	})
	receive(t, started)
	receive(t, started)
	putKeys(t, client, "key/", 20, "during the pause")
	fake.expireHistory()
	close(resumed[0])
	require.ErrorIs(t, receive(t, reported), ErrResnapshotRequired)
	close(resumed[1])
	require.ErrorIs(t, receive(t, result), ErrResnapshotRequired)
}
