package group

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestShardWaitsForASilentMember(t *testing.T) {
	for name, endWait := range map[string]func(h *harness, silent *process, receipt string){
		"removal": func(h *harness, _ *process, _ string) {
			_, err := h.coordinator.RemoveMember(groupName, nil, "silent", h.now)
			require.NoError(h, err)
		},
		"restart": func(h *harness, _ *process, _ string) { h.startProcess("silent", false).leave() },
		"departure and confirmation": func(h *harness, silent *process, receipt string) {
			silent.leave()
			require.Empty(h, h.startProcess("third", false).shards)
			require.Len(h, h.getStatus().BlockingMembers, 1)
			require.NoError(h, h.confirm(receipt))
			require.NoError(h, h.sendDeparture("third", "third"))
		},
		"leaving confirmation": func(h *harness, _ *process, _ string) {
			require.NoError(h, h.sendDeparture("silent", "silent"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			silent := h.startProcess("silent", false)
			require.NoError(t, h.confirm(silent.deliverBatch(0, 5)))
			receipt := silent.deliverBatch(0, 6)
			standBy := h.newProcess("stand-by", false)
			for range 2 {
				h.runProcesses(2*wire.GroupStallTimeout, standBy)
				require.Empty(t, standBy.shards)
				for _, blockers := range [][]*rootdiffv1.BlockingMember{standBy.blockers, h.getStatus().BlockingMembers} {
					require.Len(t, blockers, 1)
					require.True(t, proto.Equal(&rootdiffv1.BlockingMember{Member: "silent", Shards: []uint32{0}}, blockers[0]))
				}
				h.replaceCoordinator()
			}
			endWait(h, silent, receipt)
			h.runProcesses(2*recoveryDuration, standBy)
			require.Equal(t, []uint32{0}, standBy.shards)
			require.GreaterOrEqual(t, getOldestGeneration(standBy.getCursor(0)), uint64(5))
			require.Empty(t, standBy.blockers)
		})
	}
}

func TestBlockedShardsDoNotCountInTheBalance(t *testing.T) {
	h := newHarness(t, 12)
	a, b, c := h.newProcess("a", false), h.newProcess("b", false), h.newProcess("c", false)
	h.runProcesses(recoveryDuration, a, b, c)
	shardsOfC, d, e := c.shards, h.newProcess("d", false), h.newProcess("e", false)
	h.runProcesses(recoveryDuration, a, b)
	h.runProcesses(recoveryDuration, a, b, d, e)
	for _, p := range []*process{a, b, d, e} {
		require.Len(t, p.shards, 2, p.member)
	}
	leaseID := c.leases.GetLease(shardsOfC[0]).Position.LeaseID
	require.NoError(t, c.renew())
	require.Subset(t, shardsOfC, c.shards)
	require.Equal(t, leaseID, c.leases.GetLease(shardsOfC[0]).Position.LeaseID, "a paused member keeps its lease")
}

func TestFencedShardPassesOnWithinThreeSeconds(t *testing.T) {
	h := newHarness(t, 1)
	killed, standBy := h.startProcess("killed", true), h.newProcess("stand-by", true)
	h.runProcesses(recoveryDuration, killed, standBy)
	killed.deliverBatch(0, 5)
	h.runProcesses(wire.GroupLeaseDuration, standBy)
	require.Equal(t, []uint32{0}, standBy.shards)
	require.Empty(t, h.getStatus().BlockingMembers)
}

func TestConfirmationOfAFormerLeaseNeverMovesTheCursor(t *testing.T) {
	const crashCount = 40
	h := newHarness(t, 1)
	var receipts []string
	for index := range uint64(crashCount) {
		p := h.startProcess(fmt.Sprint(index), true)
		receipts = append(receipts, p.deliverBatch(0, 2*index+1), p.deliverBatch(0, 2*index+2))
		require.NoError(t, h.confirm(receipts[2*index]))
	}
	last := h.startProcess("last", true)
	expected := proto.CloneOf(h.getCommittedShard(0))
	require.EqualValues(t, 2*crashCount-1, expected.Generation)
	h.now = h.now.Add(1000 * time.Hour)
	require.NoError(t, h.confirm(receipts...))
	h.runProcesses(time.Second, last)
	require.Equal(t, expected.LeaseId, last.leases.GetLease(0).Position.LeaseID)
	require.Equal(t, expected.Cursor, h.getCommittedShard(0).Cursor)
}

func TestConfirmationsMayBeReorderedAndSurviveTheCoordinator(t *testing.T) {
	h := newHarness(t, 1)
	p := h.startProcess("a", false)
	first, second := p.deliverBatch(0, 5), p.deliverBatch(0, 6)
	require.NoError(t, h.confirm(second))
	h.replaceCoordinator()
	require.NoError(t, h.confirm(first))
	p.leave()
	require.Equal(t, buildCursor(0, 6), h.startProcess("b", false).getCursor(0))
}

func TestOnlyTheLastHeartbeatReplicatesItsCursors(t *testing.T) {
	for _, isLeaving := range []bool{false, true} {
		h := newHarness(t, 1)
		p := h.startProcess("a", false)
		entryCount, heartbeat := h.entryCount, p.buildHeartbeat()
		heartbeat.Cursors = []string{p.deliverBatch(0, 7)}
		require.NoError(t, h.sendRequest(heartbeat).Err)
		require.Equal(t, entryCount, h.entryCount, "a renewal needs no log entry")
		last := p.buildLastHeartbeat()
		last.IsLeaving = isLeaving
		require.NoError(t, h.sendRequest(last).Err)
		require.EqualValues(t, 7, h.getCommittedShard(0).Generation)
		require.Equal(t, leaseFree, h.getCommittedShard(0).LeaseState)
	}
}

func TestLostAnswerStartsNoFurtherLease(t *testing.T) {
	h := newHarness(t, 1)
	p := h.newProcess("a", false)
	lost := h.sendRequest(p.buildHeartbeat()).Assignment.Leases[0]
	entryCount := h.entryCount
	require.NoError(t, p.renew())
	require.Equal(t, lost.Id, p.leases.GetLease(0).Position.LeaseID)
	require.Equal(t, entryCount, h.entryCount)
}

func TestHeartbeatThatArrivesAfterTheLastGetsNoLease(t *testing.T) {
	for _, answerCount := range []int{0, 1} {
		h := newHarness(t, 1)
		p := h.newProcess("a", false)
		for range answerCount {
			require.NoError(t, p.renew())
		}
		delayed := p.buildHeartbeat()
		p.leave()
		require.ErrorIs(t, h.sendRequest(delayed).Err, apierror.ConditionFailed)
		require.Equal(t, []uint32{0}, h.startProcess("b", false).shards)
	}
}

func TestReplacedProcessIsRefused(t *testing.T) {
	h := newHarness(t, 1)
	old, replacement := h.startProcess("a", false), h.startProcess("a", false)
	for range 2 {
		require.ErrorIs(t, old.renew(), apierror.ConditionFailed)
		require.ErrorIs(t, h.sendRequest(old.buildLastHeartbeat()).Err, apierror.ConditionFailed)
		require.NoError(t, replacement.renew())
		require.Equal(t, []uint32{0}, replacement.shards)
		h.replaceCoordinator()
	}
}

func TestDelayedJoinOfAStoppedProcessReplacesNoSuccessor(t *testing.T) {
	h := newHarness(t, 1)
	delayed, successor := h.newProcess("a", false).buildHeartbeat(), h.startProcess("a", false)
	require.Empty(t, h.sendRequest(delayed).Assignment.Leases)
	require.NoError(t, successor.renew())
}

func TestRunningMemberIsNotRemoved(t *testing.T) {
	h := newHarness(t, 1)
	h.startProcess("a", false)
	for member, expected := range map[string]apierror.Code{"a": apierror.ConditionFailed, "b": apierror.NotFound} {
		_, err := h.coordinator.RemoveMember(groupName, nil, member, h.now)
		require.ErrorIs(t, err, expected)
	}
}

func TestMembersMustAgreeOnTheMode(t *testing.T) {
	h := newHarness(t, 1)
	exclusive := h.startProcess("a", false)
	require.NoError(t, h.confirm(exclusive.deliverBatch(0, 5)))
	require.ErrorIs(t, h.sendRequest(&rootdiffv1.GroupHeartbeat{Member: "b"}).Err, apierror.ConditionFailed)
	require.ErrorIs(t, h.newProcess("b", true).renew(), apierror.ConditionFailed)
	h.now = h.now.Add(time.Hour)
	require.ErrorContains(t, h.newProcess("b", true).renew(), "rootdiff consumer remove archive --member a")
	exclusive.leave()
	require.Equal(t, buildCursor(0, 5), h.startProcess("b", true).getCursor(0))
	require.Equal(t, modeFenced, h.table.ListRecords()[0].Mode)
}

func TestOnlyAnActiveLeaseStartsASnapshot(t *testing.T) {
	h := newHarness(t, 1)
	startSnapshot := func(p *process, generation uint64) error {
		receipt := p.leases.GetLease(0).NewReceipt(buildCursor(0, generation))
		receipt.StartsSnapshot = true
		return h.confirm(receipt.String())
	}
	first := h.startProcess("a", true)
	require.NoError(t, startSnapshot(first, 5))
	h.replaceCoordinator()
	position := h.startProcess("b", true).leases.GetLease(0).Position
	require.True(t, position.StartsSnapshot)
	require.Equal(t, buildCursor(0, 5), position.Cursor)
	require.ErrorIs(t, startSnapshot(first, 9), apierror.ConditionFailed)
}

func TestStalledMemberLosesItsShardsUnlessTheyAreExclusive(t *testing.T) {
	for _, isFenced := range []bool{false, true} {
		for _, cause := range []string{"handler", "confirmation"} {
			h := newHarness(t, 1)
			stalled, standBy := h.startProcess("a", isFenced), h.newProcess("b", isFenced)
			// A member that confirms slowly, or has nothing to confirm, is not stalled.
			first, second := stalled.deliverBatch(0, 1), stalled.deliverBatch(0, 2)
			for _, receipt := range []string{first, second, second, second} {
				h.runProcesses(wire.GroupStallTimeout-time.Second, stalled, standBy)
				require.NoError(t, h.confirm(receipt))
			}
			if cause == "confirmation" {
				stalled.deliverBatch(0, 3)
			}
			h.runProcesses(wire.GroupStallTimeout, stalled, standBy)
			require.Empty(t, standBy.shards)
			stalled.isStalled, h.now = cause == "handler", h.now.Add(time.Second)
			if err := stalled.renew(); isFenced && cause == "confirmation" {
				require.ErrorIs(t, err, apierror.SlowSubscriber)
			} else {
				require.NoError(t, err)
			}
			h.runProcesses(time.Second, standBy)
			require.Equal(t, isFenced, len(standBy.shards) == 1, "fenced %t, cause %s", isFenced, cause)
			if !isFenced {
				require.Equal(t, "a", standBy.blockers[0].Member)
				_, err := h.coordinator.RemoveMember(groupName, nil, "a", h.now)
				require.NoError(t, err)
				require.ErrorIs(t, stalled.renew(), apierror.ConditionFailed)
			}
		}
	}
}

func TestMemberWithOwnCursorsLosesItsShardsWithoutADueConfirmation(t *testing.T) {
	for _, isOptional := range []bool{false, true} {
		h := newHarness(t, 1)
		var err error
		for start := h.now; err == nil && h.now.Sub(start) < 2*wire.GroupStallTimeout; h.now = h.now.Add(time.Second) {
			err = h.sendRequest(&rootdiffv1.GroupHeartbeat{Member: "a", Shards: []uint32{0}, IsConfirmationOptional: isOptional,
				Leases: []*rootdiffv1.HeldLease{{DeliveredPosition: 5}}}).Err
		}
		if isOptional {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, apierror.SlowSubscriber)
		}
	}
}

func TestVacatedShardsAreAssignedUntilTheirSnapshotsAreConfirmed(t *testing.T) {
	h := newHarness(t, 2)
	h.topology.FormerShardCounts = []uint32{1, 4}
	other := h.startProcess("other", false)
	require.Equal(t, []uint32{0, 1, 2, 3}, other.shards)
	other.leave()
	for _, expected := range [][]uint32{{0, 1, 2, 3}, {0, 1, 3}, {0, 1}} {
		p := h.newProcess("a", false)
		h.runProcesses(2*recoveryDuration, p)
		require.Equal(t, expected, p.shards)
		if len(expected) > 2 {
			require.NoError(t, h.confirm(p.deliverBatch(expected[2], 0)))
		}
		h.replaceCoordinator()
	}
	require.EqualValues(t, 2, h.getStatus().ShardCount)
}

func TestRemovedGroupStartsAgainWithoutCursors(t *testing.T) {
	h := newHarness(t, 2)
	p := h.startProcess("a", false)
	require.NoError(t, h.confirm(p.deliverBatch(0, 5)))
	h.coordinator.RemoveGroup(ID{groupName, wire.GroupInstancePrefix})
	h.runProcesses(recoveryDuration, p)
	require.Empty(t, p.getCursor(0))
	require.Empty(t, h.getCommittedShard(0).Cursor)
	require.Equal(t, usage{groupCount: 1, cursorCount: 2}, h.coordinator.quota.total)
}
