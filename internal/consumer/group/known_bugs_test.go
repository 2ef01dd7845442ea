package group

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestMigrationKeepsTheCursorThatWasConfirmedLongAfterACrash(t *testing.T) {
	now, confirmed := time.Unix(1e9, 0), buildCursor(0, 100)
	crashedLease := &peerpb.FormerLease{Id: 1, SafeCursor: buildCursor(0, 20), EndedUnixMs: now.Add(-20 * time.Hour).UnixMilli()}
	old := &peerpb.ConsumerRecord{
		Report: &rootdiffv1.ConsumerReport{Name: groupName, Instance: wire.GroupInstancePrefix, Shards: []uint32{0}}, ReportedUnixMs: now.UnixMilli(),
		Progress: []*peerpb.GroupProgress{{Cursor: confirmed, Holder: "successor", LeaseId: 2, FormerLeases: []*peerpb.FormerLease{crashedLease}}},
	}
	state := &peerpb.ClusterState{Config: &rootdiffv1.ClusterConfig{RetentionMs: uint64((24 * time.Hour).Milliseconds())}}
	records := Migrate([]*peerpb.ConsumerRecord{old}, state, now)
	require.Len(t, records, 1)
	var violation error
	if actual := records[0].Shards[0].Cursor; actual != confirmed {
		violation = fmt.Errorf("expected the confirmed generation 100, actual %d", getOldestGeneration(actual))
	}
	knownbug.ExpectFailure(t, "combined-7", violation)
}

func TestClosedStreamDoesNotEvictItsSuccessor(t *testing.T) {
	h := newHarness(t, 2)
	renewStream := func(stream *process) error {
		heartbeat := stream.buildHeartbeat()
		heartbeat.NeedsKeepAlive = true
		result := h.sendRequest(heartbeat)
		if result.Err == nil {
			stream.adoptAnswer(heartbeat, result.Assignment)
		}
		return result.Err
	}
	other := h.startProcess("other", true)
	closed, reopened := h.newProcess("a", true), h.newProcess("a", true)
	require.NoError(t, renewStream(closed))
	h.runProcesses(4*time.Second, other) // The node of the closed stream is paused.
	require.NoError(t, renewStream(reopened))
	require.NoError(t, h.sendRequest(&rootdiffv1.GroupHeartbeat{IsConfirmation: true, Member: "a"}).Err)
	_ = renewStream(closed) // The coordinator should refuse this heartbeat.
	err := renewStream(reopened)
	if err != nil {
		require.ErrorIs(t, err, apierror.ConditionFailed)
	}
	knownbug.ExpectFailure(t, "fleet-9", err)
}
