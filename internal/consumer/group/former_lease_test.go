package group

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

// leaseHarness is a group with stored cursors and one shard.
type leaseHarness struct {
	*testing.T
	now         time.Time
	coordinator *Coordinator
	saved       *peerpb.ConsumerRecord
}

func newLeaseHarness(t *testing.T) *leaseHarness {
	now := time.Unix(1e9, 0)
	return &leaseHarness{T: t, now: now, coordinator: NewCoordinator(nil, now)}
}

func (h *leaseHarness) sendHeartbeat(heartbeat *rootdiffv1.GroupHeartbeat) *rootdiffv1.GroupAssignment {
	heartbeat.Group = "archive"
	result := h.coordinator.ApplyHeartbeats([]*rootdiffv1.GroupHeartbeat{heartbeat}, 1, h.now)[0]
	require.NoError(h, result.Err)
	if NeedsQuorum(heartbeat) {
		for _, entry := range h.coordinator.TakeLeaseChanges(h.now) {
			if entry.Consumers != nil {
				h.saved = entry.Consumers[0]
			} else {
				h.saved = ApplyUpdate(h.saved, entry.GroupUpdates[0])
			}
		}
	}
	return result.Assignment
}

// startMember lets the owner expire, and returns the lease of its successor.
func (h *leaseHarness) startMember() *rootdiffv1.ShardLease {
	h.now = h.now.Add(2 * recoveryDuration)
	return h.sendHeartbeat(&rootdiffv1.GroupHeartbeat{Member: h.now.String(), StoresCursors: true}).Leases[0]
}

func (h *leaseHarness) confirmReceipt(receipt string) {
	h.sendHeartbeat(&rootdiffv1.GroupHeartbeat{IsConfirmation: true, Cursors: []string{receipt}})
}

func buildCursor(generation uint64, prefixes ...[]byte) string {
	return string((&client.CursorInfo{Position: client.Position{Epoch: 1, Generation: generation}, Prefixes: prefixes}).GetSourceCursor())
}

func buildReceipt(lease *rootdiffv1.ShardLease, generation uint64) string {
	return wire.Receipt{LeaseID: lease.Id, BatchCount: 1, Cursor: buildCursor(generation), SafeCursor: lease.Cursor}.String()
}

func TestRepeatedConfirmationNeverRewinds(t *testing.T) {
	h := newLeaseHarness(t)
	repeated := buildReceipt(h.startMember(), 1)
	for generation := uint64(1); generation < 3*maxFormerLeaseCount; generation++ {
		h.confirmReceipt(repeated)
		lease := h.startMember()
		require.Equal(t, buildCursor(generation), lease.Cursor)
		h.confirmReceipt(buildReceipt(lease, generation+1))
	}
}

func TestAcknowledgedConfirmationSurvivesTheCoordinator(t *testing.T) {
	h := newLeaseHarness(t)
	h.confirmReceipt(buildReceipt(h.startMember(), 7))
	h.coordinator = NewCoordinator([]*peerpb.ConsumerRecord{h.saved}, h.now)
	require.Equal(t, buildCursor(7), h.startMember().Cursor)
}

func TestRecordSizeDoesNotDependOnPrefixes(t *testing.T) {
	h := newLeaseHarness(t)
	wideCursor := buildCursor(3, bytes.Repeat([]byte("a"), wire.MaxKeyBytes), bytes.Repeat([]byte("b"), wire.MaxKeyBytes))
	h.confirmReceipt(buildReceipt(h.startMember(), 7))
	h.confirmReceipt(wire.Receipt{LeaseID: 1, BatchCount: 1, SafeCursor: wideCursor}.String())
	require.Less(t, proto.Size(h.saved), 1000)

	h.confirmReceipt(wire.Receipt{LeaseID: h.startMember().Id, BatchCount: 1, Cursor: wideCursor}.String())
	require.Equal(t, buildCursor(3), h.startMember().Cursor)
	require.Less(t, proto.Size(h.saved), 1000)
}

// A hold ends at the end generations, so they must be gone before a returning member gets an answer.
func TestGrantToAReturningGroupClearsItsEndGenerations(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		h := newLeaseHarness(t)
		h.confirmReceipt(buildReceipt(h.startMember(), 1))
		h.now, h.saved.EndGenerations = h.now.Add(MinSilenceLimit), []uint64{1}
		if hasFailover {
			h.coordinator = NewCoordinator([]*peerpb.ConsumerRecord{h.saved}, h.now)
		}
		h.startMember()
		require.Empty(t, h.saved.EndGenerations, "hasFailover is %t", hasFailover)
	}
}

func TestReturnOfAHeldGroupWithItsOwnCursorsIsReplicatedBeforeItsAnswer(t *testing.T) {
	h := newLeaseHarness(t)
	h.coordinator.Holds = &peerpb.HoldSet{Records: []*peerpb.HoldRecord{{Name: "archive"}}}
	for _, absence := range []time.Duration{time.Hour, time.Second, MinSilenceLimit, time.Second} {
		h.now = h.now.Add(absence)
		result := h.coordinator.ApplyHeartbeats([]*rootdiffv1.GroupHeartbeat{{Group: "archive", Member: "a"}}, 1, h.now)[0]
		entries := h.coordinator.TakeLeaseChanges(h.now)
		require.Equal(t, absence >= MinSilenceLimit, result.NeedsQuorum, "absence %s", absence)
		require.Equal(t, result.NeedsQuorum, len(entries) == 1 && len(entries[0].Consumers) == 1)
	}
}

func TestReturnOfAGroupThatIsHeldOnlyLaterIsReplicated(t *testing.T) {
	h := newLeaseHarness(t)
	for range 2 {
		h.now = h.now.Add(MinSilenceLimit)
		require.True(t, h.coordinator.ApplyHeartbeats([]*rootdiffv1.GroupHeartbeat{{Group: "archive", Member: "a"}}, 1, h.now)[0].NeedsQuorum)
		require.Equal(t, h.now.UnixMilli(), h.coordinator.TakeLeaseChanges(h.now)[0].Consumers[0].ReportedUnixMs)
	}
}

// No TakeLeaseChanges runs while an earlier metadata entry waits for its commit.
func TestReturnWaitsForItsCommitForOneHeartbeatTimeout(t *testing.T) {
	h := newLeaseHarness(t)
	h.coordinator.Holds = &peerpb.HoldSet{Records: []*peerpb.HoldRecord{{Name: "archive"}}}
	for _, elapsed := range []time.Duration{0, wire.GroupHeartbeatInterval, wire.GroupHeartbeatTimeout} {
		result := h.coordinator.ApplyHeartbeats([]*rootdiffv1.GroupHeartbeat{{Group: "archive", Member: "a"}}, 1, h.now.Add(elapsed))[0]
		require.Equal(t, elapsed < wire.GroupHeartbeatTimeout, result.NeedsQuorum, "after %s", elapsed)
	}
	require.Len(t, h.coordinator.TakeLeaseChanges(h.now)[0].Consumers, 1)
}

func TestSecondMemberWaitsForTheCommitOfTheReturn(t *testing.T) {
	h := newLeaseHarness(t)
	for _, member := range []string{"a", "b"} {
		require.True(t, h.coordinator.ApplyHeartbeats([]*rootdiffv1.GroupHeartbeat{{Group: "archive", Member: member}}, 1, h.now)[0].NeedsQuorum, member)
		h.coordinator.TakeLeaseChanges(h.now)
	}
}

func TestHoldCoversALeaseThatAnEarlierReleaseEnded(t *testing.T) {
	h := newLeaseHarness(t)
	h.confirmReceipt(buildReceipt(h.startMember(), 1))
	paused := h.startMember()
	h.confirmReceipt(buildReceipt(h.startMember(), 100))
	// A coordinator of format version 2 records no former lease without a confirmed batch.
	h.saved.Progress[0].FormerLeases, h.saved.Progress[0].FirstTrackedLeaseId = nil, 0
	h.coordinator = NewCoordinator([]*peerpb.ConsumerRecord{h.saved}, h.now)
	heldGeneration := h.saved.Progress[0].Generation
	for _, held := range ListRewindRanges(0, h.saved.Progress[0]) {
		heldGeneration = min(heldGeneration, held.FromGeneration)
	}
	h.confirmReceipt(buildReceipt(paused, 2))
	var violation error
	if progress := h.saved.Progress[0]; progress.Cursor != "" && progress.Generation < heldGeneration {
		violation = fmt.Errorf("expected a rewind to generation %d or later, actual %d", heldGeneration, progress.Generation)
	}
	knownbug.ExpectFailure(t, "hold-2", violation)
}
