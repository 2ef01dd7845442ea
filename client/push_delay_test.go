package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// delayedStream drives one stream of its own hub without a node.
type delayedStream struct {
	pushReceiver
	hub      *pushHub
	stream   *pushStream
	hasEnded bool
}

func (s *delayedStream) endSubscription(*pushSubscription, wire.PushKind, bool) { s.hasEnded = true }

func runDelayedStream(t *testing.T, retention time.Duration, test func(*testing.T, *delayedStream)) {
	runVirtualCluster(t, 1, func(t *testing.T, fake *fakeCluster) {
		cluster, err := fake.newClient(t, Config{}).getCluster(t.Context())
		require.NoError(t, err)
		routing := *cluster.routing.Load()
		routing.retention = retention
		cluster.routing.Store(&routing)
		s, now := new(delayedStream), time.Now()
		s.stream = &pushStream{nodeID: 1, cancel: func() {}, builtAt: now, receivedAt: now, confirmedAt: now, heartbeatInterval: wire.MinPushHeartbeatInterval,
			subscriptions: map[uint64]*pushSubscription{1: {receiver: s, expiresAt: now.Add(time.Hour)}}}
		s.hub = &pushHub{cluster: cluster, streams: map[uint32]*pushStream{1: s.stream}}
		s.hub.checkAt.Store(1)
		test(t, s)
	})
}

// deliverHeartbeat delivers the stream's message with number, which counts from 1.
func (s *delayedStream) deliverHeartbeat(number int) error {
	heartbeat := wire.PushHeartbeat{Clock: time.Duration(number) * wire.MinPushHeartbeatInterval, Interval: wire.MinPushHeartbeatInterval}
	message, _ := (&rootdiffv1.Pushes{Pushes: wire.AppendPushHeartbeat(nil, heartbeat)}).MarshalVT()
	return s.hub.deliverMessage(s.stream, message)
}

func (s *delayedStream) isConfirmed() bool {
	return !isConfirmationExpired(s.stream.confirmedAt, time.Now())
}

const (
	pauseDuration       = 20 * time.Second
	delayedMessageCount = int(pauseDuration / wire.MinPushHeartbeatInterval)
)

// known-44.
func TestDelayOfTheProcessKeepsItsPushStreamAndListsTheShardsAsStale(t *testing.T) {
	for _, earlierCount := range []int{0, 1} {
		runDelayedStream(t, 24*time.Hour, func(t *testing.T, s *delayedStream) {
			if earlierCount > 0 {
				require.NoError(t, s.deliverHeartbeat(1))
			}
			time.Sleep(pauseDuration)
			s.hub.handleTick(pauseDuration)
			require.False(t, s.hasEnded)
			for number := earlierCount + 1; number <= delayedMessageCount; number++ {
				require.NoError(t, s.deliverHeartbeat(number))
				if time.Duration(delayedMessageCount-number)*wire.MinPushHeartbeatInterval > staleLag {
					require.False(t, s.isConfirmed(), "message %d after %d earlier ones", number, earlierCount)
				}
			}
			time.Sleep(wire.MinPushHeartbeatInterval)
			require.NoError(t, s.deliverHeartbeat(delayedMessageCount+1))
			require.True(t, s.isConfirmed())
		})
	}
}

func TestDelayBeyondTheRetentionMarginEndsThePushStream(t *testing.T) {
	runDelayedStream(t, time.Minute, func(t *testing.T, s *delayedStream) {
		require.NoError(t, s.deliverHeartbeat(1))
		time.Sleep(pauseDuration)
		require.ErrorIs(t, s.deliverHeartbeat(2), errLatePushes)
		s.hub.handleTick(pauseDuration)
		require.True(t, s.hasEnded)
	})
}

// overload-1.
func TestOnlyAStreamWithUnsentPushesSendsItsShardsToPages(t *testing.T) {
	require.Equal(t, wire.PushRefused, getStreamEndKind(apierror.New(apierror.SlowSubscriber, "pushes were not sent")))
	require.Equal(t, wire.PushUnavailable, getStreamEndKind(errLatePushes))
	require.Equal(t, wire.PushUnavailable, getStreamEndKind(apierror.New(apierror.Unavailable, "the node is stopping")))
}

// known-44.
func TestProbeOfAnOverloadedProcessWaitsForItsAnswer(t *testing.T) {
	runVirtualCluster(t, 1, func(t *testing.T, fake *fakeCluster) {
		var answerDelay atomic.Int64
		delayAnswer := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			time.Sleep(time.Duration(answerDelay.Load()))
			return invoke(ctx, method, request, response, connection, options...)
		}
		cluster, err := fake.newClient(t, Config{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(delayAnswer)}}).getCluster(t.Context())
		require.NoError(t, err)
		answerDelay.Store(int64(2 * probeTimeout))
		node := cluster.getNode(1)
		// One late tick is a pause, and two are an overload.
		for _, expectedIsDown := range []bool{true, false} {
			cluster.pushes.handleTick(probeTimeout / 2)
			node.runProbe()
			require.Equal(t, expectedIsDown, node.isDown())
		}
	})
}
