package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestParkedMembershipsAreRefusedAndNotEvicted(t *testing.T) {
	const memberCount, budgetBytes = 3, 3 * admission.StreamOverheadBytes * parkedBudgetDivisor
	virtualtime.RunTest(t, func(t *testing.T) {
		var parked parkedSessions
		ended := make(chan bool, memberCount)
		for index := range byte(memberCount) {
			require.NoError(t, parked.admitMember(budgetBytes))
			s := &pollSession{request: &rootdiffv1.FollowRequest{Group: "billing"}, maxPageBytes: budgetBytes, cancel: func() { ended <- true }}
			parked.parkSession(s, pollKey{index}, "", budgetBytes)
		}
		require.ErrorIs(t, parked.admitMember(budgetBytes), apierror.Overloaded)
		require.Empty(t, ended)
		require.EqualValues(t, budgetBytes, parked.sizeBytes)
		require.True(t, parked.takeSession(pollKey{0}, nil, "").isEvicted)

		time.Sleep(maxParkedTime + time.Second)
		require.Len(t, ended, memberCount-1)
		require.NoError(t, parked.admitMember(budgetBytes))
		require.Zero(t, parked.sizeBytes+parked.membershipBytes)
	})
}

func TestPagesOfAnUnprovenSessionAreNotContinued(t *testing.T) {
	s := &pollSession{request: &rootdiffv1.FollowRequest{Group: "billing", Member: "a", StoreCursors: true}}
	require.True(t, s.isContinuedBy(nil, ""))
	s.pageBytes = 1
	require.False(t, s.isContinuedBy(nil, ""))
	s.hasDelivered = true
	require.True(t, s.isContinuedBy(nil, ""))
}

func TestCursorOfAShardThatTheSessionHasNotDeliveredIsNotIgnored(t *testing.T) {
	buildCursor := func(shard uint32) client.Cursor { return (&client.CursorInfo{Shard: shard}).GetCursor() }
	s := &pollSession{request: &rootdiffv1.FollowRequest{Group: "billing", Member: "a"}, shards: []uint32{0, 1}, cursors: map[uint32]client.Cursor{0: buildCursor(0)}}
	s.assignment = &rootdiffv1.Assignment{Shards: s.shards}
	require.True(t, s.isContinuedBy(map[client.Cursor]bool{buildCursor(0): true, buildCursor(2): true}, ""))
	require.False(t, s.isContinuedBy(map[client.Cursor]bool{buildCursor(0): true, buildCursor(1): true}, ""))
}
