package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

// startCountingMember returns the size of the last assignment that the member has adopted.
func startCountingMember(t *testing.T, store *Client, options FollowOptions) (shardCount *atomic.Int64, stop func()) {
	shardCount = new(atomic.Int64)
	options.Group, options.OnError = "billing", func(error) {}
	options.OnAssign = func(shards []uint32) { shardCount.Store(int64(len(shards))) }
	_, stop = runInBackground(t, func(ctx context.Context) error {
		return store.Follow(ctx, options, func(context.Context, *Batch) error { return nil })
	})
	return shardCount, stop
}

func TestMemberThatCannotLoadCursorsReleasesReassignedShards(t *testing.T) {
	runVirtualCluster(t, 2, func(t *testing.T, fake *fakeCluster) {
		var coordinator scriptedCoordinator
		shardCount, stop := startCountingMember(t, coordinator.newClient(t, fake), FollowOptions{
			LoadCursors: func(context.Context) (map[uint32]Cursor, error) { return nil, assert.AnError },
		})
		defer stop()
		time.Sleep(2 * maxFormationDuration) // An earlier failure of LoadCursors ends Follow.
		coordinator.assignShards(map[uint32]uint64{0: 1, 1: 1})
		require.EqualValues(t, 2, shardCount.Load())
		coordinator.assignShards(map[uint32]uint64{0: 1})
		time.Sleep(time.Minute)
		var violation error
		if shardCount.Load() == 2 {
			violation = errors.New("the member keeps a shard a minute after its reassignment")
		}
		knownbug.ExpectFailure(t, "fleet-5", violation)
	})
}

func TestMemberGetsShardsOverALongRoundTrip(t *testing.T) {
	runVirtualCluster(t, 1, func(t *testing.T, fake *fakeCluster) {
		countShards := func(roundTrip time.Duration) int64 {
			coordinator := &scriptedCoordinator{leaseIDs: map[uint32]uint64{0: 1}}
			delayHeartbeat := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
				if _, isHeartbeat := request.(*rootdiffv1.GroupHeartbeat); isHeartbeat && !wait.Sleep(ctx, roundTrip) {
					return ctx.Err()
				}
				return coordinator.answerCall(ctx, method, request, response, connection, invoke, options...)
			}
			store := fake.newClient(t, Config{Timeout: time.Minute, DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(delayHeartbeat)}})
			shardCount, stop := startCountingMember(t, store, FollowOptions{})
			defer stop()
			time.Sleep(45 * time.Second)
			return shardCount.Load()
		}
		require.EqualValues(t, 1, countShards(300*time.Millisecond))
		var violation error
		if roundTrip := 1100 * time.Millisecond; countShards(roundTrip) == 0 {
			violation = fmt.Errorf("the member has no shard after 45 s at a round trip of %s", roundTrip)
		}
		knownbug.ExpectFailure(t, "tcore-7", violation)
	})
}
