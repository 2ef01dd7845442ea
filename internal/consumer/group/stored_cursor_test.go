package group

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// modelContents is a shard with few keys and values, so that keys often revert.
type modelContents [6]int

type modelBatch struct {
	values map[int]int
	cursor string
	// receipt is what a member behind a proxy confirms.
	receipt wire.Receipt
}

// modelMember drives a wire.LeaseTable as the client does, but never checks its lease before a batch.
type modelMember struct {
	id        string
	requestID uint64
	hasProxy  bool
	leases    wire.LeaseTable
	assigned  []uint32
	followed  []uint32
	isStopped bool
	isCurrent bool
	// unapplied has the batches that were read, and unconfirmed the receipts of those applied behind a proxy.
	unapplied   []modelBatch
	unconfirmed []string
	// hasLateBatch is true from a batch that was applied after its lease until the coordinator has its receipt.
	hasLateBatch bool
}

// copyModel is one shard, and a group that applies its batches to one copy without a fence.
type copyModel struct {
	*testing.T
	random      *rand.Rand
	now         time.Time
	roots       []modelContents // By generation.
	copied      modelContents
	coordinator *Coordinator
	saved       []*peerpb.ConsumerRecord
	members     []*modelMember
	// delayed has heartbeats whose sender has timed out.
	delayed                           []*rootdiffv1.GroupHeartbeat
	joinCount, lateCount, changeCount int
	// hasFaults enables lost messages, failovers and failed handlers.
	hasFaults bool
}

func (m *copyModel) drawFault(odds int) bool { return m.hasFaults && m.random.IntN(odds) == 0 }

func (m *copyModel) newMember() *modelMember {
	m.joinCount++
	return &modelMember{id: fmt.Sprint(m.joinCount), requestID: m.random.Uint64(), hasProxy: m.random.IntN(2) == 0}
}

// sendHeartbeat returns false if no answer arrives.
func (m *copyModel) sendHeartbeat(heartbeat *rootdiffv1.GroupHeartbeat) (*rootdiffv1.GroupAssignment, bool) {
	heartbeat.Group = "archive"
	if m.drawFault(10) {
		m.delayed = append(m.delayed, heartbeat)
		return nil, false
	}
	result := m.coordinator.ApplyHeartbeats([]*rootdiffv1.GroupHeartbeat{heartbeat}, 1, m.now)[0]
	require.NoError(m, result.Err)
	if m.saved != nil && m.drawFault(30) {
		m.coordinator = NewCoordinator(m.saved, m.now)
		return nil, false
	}
	for _, entry := range m.coordinator.TakeLeaseChanges(m.now) {
		m.changeCount++
		if entry.Consumers != nil {
			m.saved = entry.Consumers
		} else {
			m.saved = []*peerpb.ConsumerRecord{ApplyUpdate(m.saved[0], entry.GroupUpdates[0])}
		}
	}
	if m.drawFault(10) {
		m.coordinator.TakeRecords(m.now, func(record *peerpb.ConsumerRecord, _ bool) { m.saved = []*peerpb.ConsumerRecord{record} })
	}
	return result.Assignment, !m.drawFault(10)
}

func (m *copyModel) renewLease(member *modelMember) {
	hasAllCursors := !m.drawFault(2)
	heartbeat := &rootdiffv1.GroupHeartbeat{Member: member.id, RequestId: member.requestID, StoresCursors: true, NeedsLeases: hasAllCursors, Shards: slices.Compact(slices.Concat(member.assigned, member.followed))}
	receipts, endedCount := member.leases.ListReceipts(hasAllCursors)
	if !member.hasProxy {
		heartbeat.Cursors = receipts
	}
	if assignment, isAnswered := m.sendHeartbeat(heartbeat); isAnswered {
		member.requestID++
		member.isStopped = member.leases.AdoptLeases(assignment.Leases, endedCount) || member.isStopped || !slices.Equal(member.assigned, assignment.Shards)
		member.assigned, member.hasLateBatch = assignment.Shards, member.hasLateBatch && (member.hasProxy || !hasAllCursors)
	}
}

func (m *copyModel) confirmBatches(member *modelMember) {
	if len(member.unconfirmed) == 0 {
		return
	}
	if _, isAnswered := m.sendHeartbeat(&rootdiffv1.GroupHeartbeat{IsConfirmation: true, Cursors: member.unconfirmed}); isAnswered {
		// A careless member keeps repeating its last confirmation.
		member.unconfirmed, member.hasLateBatch = slices.Clone(member.unconfirmed[len(member.unconfirmed)-1:]), false
	}
}

// readBatch is one step of the follower.
func (m *copyModel) readBatch(member *modelMember) {
	if !member.hasProxy && len(member.unapplied) > 0 {
		return
	}
	if member.isStopped {
		member.followed, member.isStopped, member.isCurrent = member.assigned, false, false
		member.leases.ActivateLeases(member.followed)
	}
	if len(member.followed) == 0 {
		return
	}
	receipt, latest := member.leases.GetReceipt(0), len(m.roots)-1
	from, to := int(getOldestGeneration(receipt.Cursor)), latest
	if m.drawFault(3) {
		to = from + m.random.IntN(latest-from+1) // A resumed or shared diff ends at an earlier root.
	}
	if receipt.Cursor == "" && to < latest {
		return
	}
	batch := modelBatch{values: map[int]int{}, cursor: string((&client.Doorbell{Position: client.Position{Epoch: 1, Generation: uint64(to)}}).Cursor())}
	for key, value := range m.roots[to] {
		hasOtherVersion := slices.ContainsFunc(m.roots[from:to], func(contents modelContents) bool { return contents[key] != value })
		if receipt.Cursor == "" || m.roots[from][key] != value || !member.isCurrent && hasOtherVersion {
			batch.values[key] = value
		}
	}
	batch.receipt = receipt.AddBatch(batch.cursor, len(batch.values) > 0)
	member.unapplied, member.isCurrent = append(member.unapplied, batch), member.isCurrent || to == latest
	if member.hasProxy {
		member.leases.RecordBatch(0, batch.cursor, len(batch.values) > 0)
	}
}

func (m *copyModel) applyBatch(member *modelMember) {
	if len(member.unapplied) == 0 {
		return
	}
	batch, hasFailed := member.unapplied[0], !member.hasProxy && m.drawFault(10)
	member.unapplied = member.unapplied[1:]
	for key := range m.copied {
		if value, found := batch.values[key]; found && (!hasFailed || m.drawFault(2)) {
			m.copied[key] = value
		}
	}
	if len(batch.values) > 0 && batch.receipt.LeaseID != m.saved[0].Progress[0].LeaseId {
		member.hasLateBatch = true
		m.lateCount++
	}
	switch {
	case member.hasProxy:
		member.unconfirmed = append(member.unconfirmed, batch.receipt.String())
	case hasFailed:
		member.leases.RecordBatch(0, "", len(batch.values) > 0)
		member.isCurrent = false
	default:
		member.leases.RecordBatch(0, batch.cursor, len(batch.values) > 0)
	}
}

func (m *copyModel) runFaults(stepCount int) {
	m.hasFaults = true
	defer func() { m.hasFaults = false }()
	pausedIndex := 0
	for range stepCount {
		m.now = m.now.Add(100 * time.Millisecond)
		index := m.random.IntN(len(m.members))
		switch member, action := m.members[index], m.random.IntN(100); {
		case action < 2:
			pausedIndex = index
		case action < 3 && !member.hasLateBatch:
			m.members[index] = m.newMember()
			if m.drawFault(2) {
				m.members[index].id = member.id
			}
		case action < 6 && len(m.delayed) > 0:
			heartbeat := m.delayed[0]
			m.delayed = m.delayed[1:]
			m.sendHeartbeat(heartbeat)
		case action < 15:
			next := m.roots[len(m.roots)-1]
			next[m.random.IntN(len(next))] = m.random.IntN(2)
			m.roots = append(m.roots, next)
		case index == pausedIndex:
		case action < 50:
			m.renewLease(member)
		case action < 72:
			m.readBatch(member)
		case action < 90:
			m.applyBatch(member)
		default:
			m.confirmBatches(member)
		}
	}
}

// settle runs the members without faults, and requires that the rewinds end.
func (m *copyModel) settle() {
	var changeCount int
	for round := range 40 {
		m.now = m.now.Add(wire.GroupHeartbeatInterval)
		for _, member := range m.members {
			m.renewLease(member)
			m.readBatch(member)
			for len(member.unapplied) > 0 {
				m.applyBatch(member)
			}
			m.confirmBatches(member)
		}
		if round == 30 {
			changeCount = m.changeCount
		}
	}
	require.Equal(m, changeCount, m.changeCount)
}

func TestCopyWithoutFenceEndsEqualToTheRoot(t *testing.T) {
	lateCount := 0
	for seed := range uint64(300) {
		m := &copyModel{T: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0), roots: make([]modelContents, 1)}
		m.coordinator, m.members = NewCoordinator(nil, m.now), []*modelMember{m.newMember(), m.newMember(), m.newMember()}
		for round := range 5 {
			m.runFaults(200)
			m.settle()
			require.Equal(t, m.roots[len(m.roots)-1], m.copied, "seed %d, round %d", seed, round)
		}
		lateCount += m.lateCount
	}
	require.Greater(t, lateCount, 1000)
}

func TestLostAnswerStartsNoFurtherLease(t *testing.T) {
	now := time.Unix(1e9, 0)
	coordinator := NewCoordinator(nil, now)
	requestLeases := func(requestID uint64) []*rootdiffv1.ShardLease {
		now = now.Add(wire.GroupHeartbeatInterval)
		return coordinator.ApplyHeartbeats([]*rootdiffv1.GroupHeartbeat{{Group: "archive", Member: "a", StoresCursors: true, RequestId: requestID}}, 1, now)[0].Assignment.Leases
	}
	leaseID := requestLeases(2)[0].Id
	require.Len(t, coordinator.TakeLeaseChanges(now), 1)
	require.Equal(t, leaseID, requestLeases(2)[0].Id)
	require.Empty(t, coordinator.TakeLeaseChanges(now))
	require.NotEqual(t, leaseID, requestLeases(3)[0].Id)
}
