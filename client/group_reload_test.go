package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func TestDeferringMemberResumesFromStoredCursorAfterHandlerError(t *testing.T) {
	loadCursors := func(context.Context) (map[uint32]Cursor, error) { return map[uint32]Cursor{0: "stored"}, nil }
	for _, options := range []FollowOptions{{LoadCursors: loadCursors}, {StoreCursors: true}} {
		options.Group, options.DeferConfirmation = "billing", true
		member := newGroupMember(nil, &options, nil)
		heartbeat := member.buildHeartbeat(true)
		member.adoptAssignment(heartbeat, &rootdiffv1.GroupAssignment{Shards: []uint32{0}, Leases: []*rootdiffv1.ShardLease{{Id: 1, Cursor: new("stored")}}}, time.Now())
		member.takeAssignment()
		requireCursorAfter := func(handlerError error, expected Cursor) {
			err := member.handleBatch(t.Context(), &Batch{Cursor: "queued"}, func(context.Context, *Batch) error { return handlerError })
			require.ErrorIs(t, err, handlerError)
			cursors, err := member.loadCursors(t.Context())
			require.NoError(t, err)
			require.Equal(t, expected, cursors[0])
		}
		requireCursorAfter(nil, "queued")
		requireCursorAfter(errors.New("the transaction failed"), "stored")
		requireCursorAfter(nil, "queued")
	}
}
