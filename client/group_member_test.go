package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestRenewalOfExpiredLeaseRestartsFollower(t *testing.T) {
	owner := new(cluster)
	owner.routing.Store(new(routingTable))
	member := newGroupMember(owner, &FollowOptions{Group: "billing", StoreCursors: true}, nil)
	renewLease := func(age time.Duration) {
		heartbeat, endedLeaseCount := member.buildHeartbeat(true)
		member.adoptAssignment(heartbeat, endedLeaseCount, &rootdiffv1.GroupAssignment{Shards: []uint32{0}, Leases: []*rootdiffv1.ShardLease{{Id: 1}}}, time.Now().Add(-age))
	}
	renewLease(-time.Hour)
	<-member.isReassigned
	member.takeAssignment()
	require.True(t, member.hasContinuousLease())

	renewLease(wire.GroupLeaseDuration)
	require.False(t, member.hasContinuousLease())
	require.Empty(t, member.isReassigned)

	renewLease(-time.Hour)
	require.False(t, member.hasContinuousLease())
	require.Len(t, member.isReassigned, 1)
	member.takeAssignment()
	require.True(t, member.hasContinuousLease())
}
