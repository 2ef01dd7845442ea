package group

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func TestLastHeartbeatReplicatesTheStoredCursors(t *testing.T) {
	// A member with a fixed ID does not set IsLeaving.
	for _, last := range []*rootdiffv1.GroupHeartbeat{{IsLeaving: true}, {IsDisconnected: true, Shards: []uint32{0}}} {
		now := time.Unix(1e9, 0)
		coordinator := NewCoordinator(nil, now)
		applyHeartbeat := func(heartbeat *rootdiffv1.GroupHeartbeat) Result {
			heartbeat.Group, heartbeat.Member, heartbeat.StoresCursors = "archive", "a", true
			result := coordinator.ApplyHeartbeats([]*rootdiffv1.GroupHeartbeat{heartbeat}, 1, now)[0]
			require.NoError(t, result.Err)
			return result
		}
		lease := applyHeartbeat(&rootdiffv1.GroupHeartbeat{}).Assignment.Leases[0]
		require.Len(t, coordinator.TakeLeaseChanges(now), 1)
		last.Cursors = []string{buildReceipt(lease, 7)}
		applyHeartbeat(&rootdiffv1.GroupHeartbeat{Shards: []uint32{0}, Cursors: last.Cursors})
		require.Empty(t, coordinator.TakeLeaseChanges(now), "a renewal needs no log entry")

		require.True(t, applyHeartbeat(last).NeedsQuorum)
		entries := coordinator.TakeLeaseChanges(now)
		require.Len(t, entries, 1)
		require.EqualValues(t, 7, entries[0].GroupUpdates[0].Progress[0].Generation)
	}
}
