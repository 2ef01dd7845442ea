package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestRenewalOfExpiredLeaseRestartsFollower(t *testing.T) {
	owner := new(cluster)
	owner.routing.Store(new(routingTable))
	member := newGroupMember(owner, &FollowOptions{Group: "billing", StoreCursors: true}, nil)
	renewLease := func(age time.Duration) {
		heartbeat := member.buildHeartbeat(true)
		member.adoptAssignment(heartbeat, &rootdiffv1.GroupAssignment{Shards: []uint32{0}, Leases: []*rootdiffv1.ShardLease{{Id: 1}}}, time.Now().Add(-age))
	}
	startsHandler := func() bool {
		return member.handleBatch(t.Context(), &Batch{}, func(context.Context, *Batch) error { return nil }) == nil
	}
	renewLease(-time.Hour)
	<-member.isReassigned
	member.takeAssignment()
	require.True(t, startsHandler())

	renewLease(wire.GroupLeaseDuration)
	require.False(t, startsHandler())
	require.Empty(t, member.isReassigned)

	renewLease(-time.Hour)
	require.False(t, startsHandler())
	require.Len(t, member.isReassigned, 1)
	member.takeAssignment()
	require.True(t, startsHandler())
}

func TestHeartbeatReportsAHandlerCallBeyondTheStallTimeout(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		member := newGroupMember(nil, &FollowOptions{Group: "billing"}, nil)
		require.NoError(t, member.handleBatch(t.Context(), &Batch{}, func(context.Context, *Batch) error {
			time.Sleep(wire.GroupStallTimeout - time.Second)
			require.False(t, member.buildHeartbeat(false).IsStalled)
			time.Sleep(time.Second)
			require.True(t, member.buildHeartbeat(false).IsStalled)
			return nil
		}))
		require.False(t, member.buildHeartbeat(false).IsStalled)
	})
}

func TestMemberWithStoredCursorsStopsIfItsShardGoesBackInTime(t *testing.T) {
	for _, isFenced := range []bool{false, true} {
		member := newGroupMember(nil, &FollowOptions{Group: "billing", StoreCursors: true, FencedSink: isFenced}, nil)
		member.adoptAssignment(member.buildHeartbeat(true), &rootdiffv1.GroupAssignment{Leases: []*rootdiffv1.ShardLease{{Id: 1}}}, time.Now().Add(time.Hour))
		member.takeAssignment()
		handleBatch := func(generation uint64, batch Batch) error {
			batch.Position = Position{Epoch: 1, Generation: generation}
			return member.handleBatch(t.Context(), &batch, func(context.Context, *Batch) error { return nil })
		}
		require.NoError(t, handleBatch(20, Batch{CaughtUp: true}))
		require.NoError(t, handleBatch(10, Batch{}), "a new lease starts at the stored cursor")
		require.NoError(t, handleBatch(20, Batch{CaughtUp: true}))
		require.ErrorIs(t, handleBatch(12, Batch{CaughtUp: true}), ErrResnapshotRequired)
		require.NoError(t, handleBatch(12, Batch{SnapshotBegin: true}))
		require.Equal(t, isFenced, handleBatch(12, Batch{CaughtUp: true}) != nil)
	}
}
