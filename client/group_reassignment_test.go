package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// scriptedCoordinator answers the group calls of one client with the assignment that a test sets.
type scriptedCoordinator struct {
	mutex sync.Mutex
	// leaseIDs has the assigned shards.
	leaseIDs      map[uint32]uint64
	isUnreachable bool
}

func (c *scriptedCoordinator) newClient(t *testing.T, fake *fakeCluster) *Client {
	return fake.newClient(t, Config{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(c.answerCall)}})
}

func (c *scriptedCoordinator) answerCall(ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	switch request := request.(type) {
	case *rootdiffv1.ConfirmCursorsRequest:
		return nil
	case *rootdiffv1.GroupHeartbeat:
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.isUnreachable {
			return apierror.New(apierror.Unavailable, "injected")
		}
		assignment := response.(*rootdiffv1.GroupAssignment)
		assignment.Shards = slices.Sorted(maps.Keys(c.leaseIDs))
		for index := 0; index < len(assignment.Shards) && request.StoresCursors; index++ {
			shard := assignment.Shards[index]
			assignment.Leases = append(assignment.Leases, &rootdiffv1.ShardLease{Shard: shard, Id: c.leaseIDs[shard]})
		}
		return nil
	}
	return invoke(ctx, method, request, response, connection, options...)
}

// assignShards returns once a heartbeat has had the new assignment.
func (c *scriptedCoordinator) assignShards(leaseIDs map[uint32]uint64) {
	c.mutex.Lock()
	c.leaseIDs = leaseIDs
	c.mutex.Unlock()
	time.Sleep(3 * wire.GroupHeartbeatInterval)
}

func (c *scriptedCoordinator) setUnreachable(isUnreachable bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isUnreachable = isUnreachable
}

// shardLog records the shard of each batch.
type shardLog struct {
	mutex  sync.Mutex
	shards []uint32
}

func (l *shardLog) recordBatch(_ context.Context, batch *Batch) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.shards = append(l.shards, batch.Shard)
	return nil
}

// takeShards returns the sorted shards that have had a batch since the last call.
func (l *shardLog) takeShards() []uint32 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	shards := mergeShards(l.shards, nil)
	l.shards = nil
	return shards
}

// fleet-1
func TestHandlerErrorDuringAnAssignmentReachesTheCaller(t *testing.T) {
	loadCursors := func(context.Context) (map[uint32]Cursor, error) { return nil, nil }
	for name, test := range map[string]struct {
		options   FollowOptions
		err       error
		isRetried bool
	}{
		"state in memory": {err: errInjected},
		"StopFollow":      {options: FollowOptions{StoreCursors: true}, err: StopFollow(errInjected)},
		"write loop":      {options: FollowOptions{LoadCursors: loadCursors}, err: errors.Join(errInjected, ErrWriteLoop)},
		"retried":         {options: FollowOptions{LoadCursors: loadCursors}, err: errInjected, isRetried: true},
	} {
		t.Run(name, func(t *testing.T) {
			runVirtualCluster(t, 2, func(t *testing.T, fake *fakeCluster) {
				coordinator, retriedErrors := &scriptedCoordinator{leaseIDs: map[uint32]uint64{0: 1, 1: 1}}, make(chan error, 1)
				client, options, hasFailed := coordinator.newClient(t, fake), test.options, false
				options.Group, options.OnError = "dock", func(err error) { retriedErrors <- err }
				result, _ := runInBackground(t, func(ctx context.Context) error {
					return client.Follow(ctx, options, func(context.Context, *Batch) error {
						if hasFailed {
							return nil
						}
						hasFailed = true
						coordinator.assignShards(map[uint32]uint64{0: 1})
						return test.err
					})
				})
				if test.isRetried {
					result = retriedErrors
				}
				require.ErrorIs(t, receive(t, result), errInjected)
			})
		})
	}
}

// fleet-1
func TestHandlerErrorAfterTheLeaseHasExpiredEndsFollow(t *testing.T) {
	runVirtualCluster(t, 2, func(t *testing.T, fake *fakeCluster) {
		coordinator := &scriptedCoordinator{leaseIDs: map[uint32]uint64{0: 1, 1: 1}}
		client, hasFailed := coordinator.newClient(t, fake), false
		result, _ := runInBackground(t, func(ctx context.Context) error {
			return client.Follow(ctx, FollowOptions{Group: "dock", StoreCursors: true, Concurrency: 2, OnError: func(error) {}}, func(_ context.Context, batch *Batch) error {
				if batch.Shard == 1 || hasFailed {
					return nil
				}
				hasFailed = true
				coordinator.setUnreachable(true)
				defer coordinator.setUnreachable(false)
				time.Sleep(wire.GroupLeaseDuration)
				putValue(t, client, string(findKeyInShard(1, 2)), "refused by the expired lease")
				time.Sleep(time.Second)
				return StopFollow(errInjected)
			})
		})
		require.ErrorIs(t, receive(t, result), errInjected)
	})
}

// fleet-1
func TestHandlerErrorAfterCancellationIsPartOfTheResult(t *testing.T) {
	runVirtualCluster(t, 1, func(t *testing.T, fake *fakeCluster) {
		client := fake.newClient(t, Config{})
		followUntilError := func(handlerError error) error {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			return client.Follow(ctx, FollowOptions{}, func(context.Context, *Batch) error { cancel(); return handlerError })
		}
		err := followUntilError(errInjected)
		require.ErrorIs(t, err, errInjected)
		require.ErrorIs(t, err, context.Canceled)
		require.Equal(t, context.Canceled, followUntilError(context.Canceled))
		require.Equal(t, context.Canceled, followUntilError(StopFollow(nil)))
	})
}

// fleet-2, fleet-8
func TestAssignmentLeavesKeptShardsRunning(t *testing.T) {
	const shardCount = 4
	for name, options := range map[string]FollowOptions{"state in memory": {}, "stored cursors": {StoreCursors: true}, "fenced": {StoreCursors: true, FencedSink: true}} {
		t.Run(name, func(t *testing.T) {
			runVirtualCluster(t, shardCount, func(t *testing.T, fake *fakeCluster) {
				fake.runLocked(func() { fake.pushes.isEnabled = true })
				coordinator, log := new(scriptedCoordinator), new(shardLog)
				client := coordinator.newClient(t, fake)
				options.Group = "dock"
				runInBackground(t, func(ctx context.Context) error { return client.Follow(ctx, options, log.recordBatch) })
				requireBatches := func(leaseIDs map[uint32]uint64, expectedAfterAssignment ...uint32) {
					t.Helper()
					coordinator.assignShards(leaseIDs)
					require.Equal(t, expectedAfterAssignment, log.takeShards(), "shards with a batch after the assignment")
					for shard := range uint32(shardCount) {
						putValue(t, client, string(findKeyInShard(shard, shardCount)), time.Now().String())
					}
					time.Sleep(time.Second)
					require.Equal(t, slices.Sorted(maps.Keys(leaseIDs)), log.takeShards(), "shards with a batch after a write to each")
				}
				requireBatches(map[uint32]uint64{0: 1, 2: 1}, 0, 2)
				requireBatches(map[uint32]uint64{0: 1, 1: 1, 2: 1, 3: 1}, 1, 3)
				requireBatches(map[uint32]uint64{1: 1, 2: 1})
				requireBatches(map[uint32]uint64{0: 2, 1: 1}, 0)
				if options.StoreCursors {
					requireBatches(map[uint32]uint64{0: 2, 1: 2}, 1)
				}
				requireBatches(nil)
				requireBatches(map[uint32]uint64{3: 2}, 3)
			})
		})
	}
}

func TestKeptShardContinuesFromACursorThatAnotherMemberHasStored(t *testing.T) {
	runVirtualCluster(t, 2, func(t *testing.T, fake *fakeCluster) {
		coordinator, consumer := &scriptedCoordinator{leaseIDs: map[uint32]uint64{0: 1, 1: 1}}, newTestConsumer()
		client := coordinator.newClient(t, fake)
		putValue(t, client, string(findKeyInShard(0, 2)), "value")
		result, _ := consumer.start(t, client, FollowOptions{Group: "dock"})
		consumer.waitUntil(t, result, func() bool { return consumer.caughtUp[0] && consumer.caughtUp[1] })
		consumer.mutex.Lock()
		delete(consumer.cursors, 0)
		consumer.mutex.Unlock()
		coordinator.assignShards(map[uint32]uint64{0: 1})
		consumer.waitUntil(t, result, func() bool { return consumer.cursors[0] != "" })
	})
}
