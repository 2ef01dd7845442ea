package client

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func TestFailedBatchNeedsAConfirmationUnlessNothingWasPassedOn(t *testing.T) {
	for _, isProxy := range []bool{false, true} {
		member := newGroupMember(nil, &FollowOptions{Group: "search", StoreCursors: true, DeferConfirmation: true}, nil)
		member.isProxy = isProxy
		member.adoptAssignment(member.buildHeartbeat(true), &rootdiffv1.GroupAssignment{Leases: []*rootdiffv1.ShardLease{{Id: 1}}}, time.Now().Add(time.Hour))
		member.takeAssignment()
		err := member.handleBatch(t.Context(), &Batch{Changes: make([]Change, 2)}, func(context.Context, *Batch) error { return io.ErrShortWrite })
		require.ErrorIs(t, err, io.ErrShortWrite)
		require.Equal(t, isProxy, member.buildHeartbeat(true).Leases[0].DeliveredPosition == 0)
	}
}
