package client

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestShardReleasedDuringHeartbeatReturnsWithoutCursor(t *testing.T) {
	member := newGroupMember(nil, &FollowOptions{Group: "dock"}, nil)
	assignShards := func(shards ...uint32) {
		heartbeat := member.buildHeartbeat(false)
		member.adoptAssignment(heartbeat, &rootdiffv1.GroupAssignment{Shards: shards}, time.Now())
	}
	assignShards(0, 1)
	for _, shard := range member.takeAssignment() {
		require.NoError(t, member.handleBatch(t.Context(), &Batch{Shard: shard, Cursor: "applied"}, func(context.Context, *Batch) error { return nil }))
	}
	assignShards(0)
	inFlight := member.buildHeartbeat(false)
	require.Equal(t, []uint32{0}, member.takeAssignment())
	member.adoptAssignment(inFlight, &rootdiffv1.GroupAssignment{Shards: []uint32{0, 1}}, time.Now())
	assignShards(0, 1)

	require.Equal(t, []uint32{0, 1}, member.takeAssignment())
	cursors, err := member.loadCursors(t.Context())
	require.NoError(t, err)
	require.Equal(t, map[uint32]Cursor{0: "applied"}, cursors)
}

func TestStandByWithoutLeaseReportsStaleShards(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var notifications [][]uint32
		options := &FollowOptions{Group: "customs", OnHeartbeat: func(staleShards []uint32) { notifications = append(notifications, staleShards) }}
		ctx, cancel := context.WithTimeout(t.Context(), 2*wire.GroupLeaseDuration)
		defer cancel()
		require.False(t, newGroupMember(&cluster{shardCount: 2}, options, nil).waitForAssignment(ctx))
		require.Empty(t, notifications[0])
		require.Equal(t, []uint32{0, 1}, notifications[len(notifications)-1])
	})
}

func TestInvalidConsumerNamesAreRefusedBeforeAnyRequest(t *testing.T) {
	store, err := New(Config{Endpoints: []string{newUnservedAddress(t)}})
	require.NoError(t, err)
	defer store.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, name := range []string{"caf\xe9", strings.Repeat("n", wire.MaxConsumerNameBytes+1)} {
		for _, options := range []FollowOptions{{Group: name}, {Group: "dock", GroupMember: name}, {ConsumerName: name}} {
			require.ErrorIs(t, store.Follow(ctx, options, nil), ErrInvalidArgument)
		}
		for _, confirmation := range []Confirmation{{Group: name}, {Group: "dock", Member: name}, {Group: "dock", Cursors: []Cursor{"\xff"}}} {
			require.ErrorIs(t, store.ConfirmCursors(ctx, confirmation), ErrInvalidArgument)
		}
	}
}

func newUnservedAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	return listener.Addr().String()
}
