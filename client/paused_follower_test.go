package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

// pushCounter is a pushReceiver.
type pushCounter struct{ pushCount, endCount int }

func (c *pushCounter) receivePushes(_ *pushSubscription, decoder *wire.Decoder, _ time.Duration) error {
	c.pushCount++
	decoder.ReadPush(new(wire.Push))
	return nil
}

func (c *pushCounter) refreshCursors() {}

func (c *pushCounter) endSubscription(*pushSubscription, wire.PushKind, bool) { c.endCount++ }

func TestPushThatWasBufferedDuringAPauseEndsItsSubscription(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		// heartbeatCount heartbeats arrive on time. The push is built with the last, and arrives after pause.
		heartbeatCount  int
		pause           time.Duration
		confirmationAge time.Duration
		retention       time.Duration
		hasTick         bool
		expectsEnd      bool
	}{
		"no pause":             {heartbeatCount: 30, hasTick: true},
		"first message":        {pause: time.Minute, expectsEnd: true},
		"push before the tick": {heartbeatCount: 3, pause: time.Minute, expectsEnd: true},
		"tick before the push": {heartbeatCount: 3, pause: time.Minute, hasTick: true, expectsEnd: true},
		"long retention":       {heartbeatCount: 3, pause: time.Second, confirmationAge: time.Second, retention: time.Hour},
		"pause beyond any":     {heartbeatCount: 3, pause: time.Minute, retention: 24 * time.Hour, expectsEnd: true},
		"old confirmation":     {heartbeatCount: 3, pause: time.Second, confirmationAge: time.Second, expectsEnd: true},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				isCancelled := false
				stream := &pushStream{nodeID: 1, cancel: func() { isCancelled = true }, subscriptions: map[uint64]*pushSubscription{}}
				cluster := &cluster{shardCount: 1, nodes: map[uint32]*node{1: {movedError: errClosed}}}
				cluster.client = &Client{pool: rpc.NewPool()}
				cluster.routing.Store(&routingTable{retention: scenario.retention})
				hub := &pushHub{cluster: cluster, streams: map[uint32]*pushStream{1: stream}, failedAt: map[uint32]time.Duration{}}
				var received pushCounter
				subscription, openedAt := hub.subscribe(pushRoute{nodeID: 1}, &diffReader{selection: new(diffSelection)}, 0, &received), time.Now()
				encodeMessage := func(confirmationAge time.Duration, pushes ...byte) []byte {
					heartbeat := wire.PushHeartbeat{Clock: time.Since(openedAt) + 1, ConfirmationAge: confirmationAge, PushAge: confirmationAge,
						Interval: wire.MinPushHeartbeatInterval}
					encoded, err := (&rootdiffv1.Pushes{Pushes: append(wire.AppendPushHeartbeat(nil, heartbeat), pushes...)}).MarshalVT()
					require.NoError(t, err)
					return encoded
				}
				for range scenario.heartbeatCount {
					time.Sleep(monitorInterval)
					hub.handleTick(0)
					require.NoError(t, hub.deliverMessage(stream, encodeMessage(0)))
				}
				push := wire.Push{PushAddress: wire.PushAddress{SubscriptionID: subscription.id}, To: wire.Root{Position: Position{Epoch: 1, Generation: 1}}}
				encoded := encodeMessage(scenario.confirmationAge, wire.AppendPushHeader(nil, &push, 0)...)
				time.Sleep(scenario.pause)
				if scenario.hasTick {
					hub.handleTick(scenario.pause)
				}
				err := hub.deliverMessage(stream, encoded)
				require.Equal(t, scenario.expectsEnd, received.pushCount == 0)
				require.Equal(t, scenario.expectsEnd, err != nil || received.endCount == 1)
				require.Equal(t, scenario.expectsEnd, err != nil || isCancelled, "the node's stream ends")
			})
		})
	}
}

func TestRefusedCursorEndsFollowUnlessALaterOneIsStored(t *testing.T) {
	for _, storedCursor := range []string{"later", "same", "missing"} {
		t.Run(storedCursor, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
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
		})
	}
}

func TestRefusedCursorEndsFollowIfTheReloadFails(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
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
	})
}

func TestRefusedCursorIsReportedWhileItsReloadWaitsForAHandler(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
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
	})
}
