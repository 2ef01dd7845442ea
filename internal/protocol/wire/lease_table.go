package wire

import (
	"maps"
	"slices"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// Lease is a member's right to deliver one shard whose cursor the cluster stores.
type Lease struct {
	// Position is where reading continues, and stored the latest position that a coordinator has had.
	Position, stored Receipt
	lastBatchNumber  uint64
	// answeredBatchNumber is the stored position in the last answer. It decreases after a failover or a recovery has lost a cursor.
	answeredBatchNumber uint64
	// deliveredBatchNumber is HeldLease.delivered_position.
	deliveredBatchNumber uint64
	// IsCaughtUp is HeldLease.is_caught_up, and hasFailedBatch HeldLease.has_failed_batch.
	IsCaughtUp, hasFailedBatch bool
}

// NewReceipt returns the receipt of the lease's next batch.
func (l *Lease) NewReceipt(cursor string) Receipt {
	l.lastBatchNumber++
	return Receipt{Shard: l.Position.Shard, LeaseID: l.Position.LeaseID, BatchNumber: l.lastBatchNumber, Cursor: cursor}
}

// RecordBatch follows the success of a handler. needsConfirmation is true if that has only passed on a batch that changes the copy.
func (l *Lease) RecordBatch(receipt Receipt, needsConfirmation bool) {
	l.Position = receipt
	if needsConfirmation {
		l.deliveredBatchNumber, l.hasFailedBatch = receipt.BatchNumber, false
	}
}

// RecordFailedBatch follows the error of a handler that may have passed on a part of a batch that changes the copy.
func (l *Lease) RecordFailedBatch(receipt Receipt) {
	l.deliveredBatchNumber, l.hasFailedBatch = receipt.BatchNumber, true
}

// RecordStored follows an answer which shows that the coordinator has stored receipt.
func (l *Lease) RecordStored(receipt Receipt) {
	if receipt.BatchNumber >= l.stored.BatchNumber {
		l.stored = receipt
	}
	if receipt.BatchNumber > l.Position.BatchNumber {
		l.Position = receipt
	}
}

// MayStartSnapshot reports whether Position is a committed start of a snapshot, which no confirmation can have replaced.
func (l *Lease) MayStartSnapshot() bool {
	return l.Position.StartsSnapshot && l.Position.BatchNumber == l.lastBatchNumber
}

// DiscardUnconfirmed makes reading continue from a position that the coordinator has stored.
func (l *Lease) DiscardUnconfirmed() { l.Position = l.stored }

// LeaseTable is a member's side of the cursors that the cluster stores; package group describes the protocol.
// It has no clock, and is not safe for concurrent use. The zero value is empty.
type LeaseTable struct {
	// granted has the leases of the last assignment, and active those that the member reads with. Both are indexed by shard.
	granted, active map[uint32]*Lease
	// ended has the leases that were active, until a heartbeat that says so is answered.
	ended []*Lease
}

// AddToHeartbeat lists the leases in heartbeat. It adds the cursor of each ended one and, with NeedsLeases, each that the last answer lacked.
// If isDeferred, it only repeats what the consumer has confirmed.
func (t *LeaseTable) AddToHeartbeat(heartbeat *rootdiffv1.GroupHeartbeat, isDeferred bool) {
	held := make([]rootdiffv1.HeldLease, 0, len(t.ended)+max(len(t.active), len(t.granted)))
	heartbeat.Leases = slices.Grow(heartbeat.Leases, cap(held))
	addLease := func(lease *Lease, isEnded bool) {
		held = append(held, rootdiffv1.HeldLease{Shard: lease.Position.Shard, Id: lease.Position.LeaseID,
			DeliveredPosition: lease.deliveredBatchNumber, IsEnded: isEnded, IsCaughtUp: lease.IsCaughtUp, HasFailedBatch: lease.hasFailedBatch,
			AnsweredBatchNumber: lease.answeredBatchNumber})
		heartbeat.Leases = append(heartbeat.Leases, &held[len(held)-1])
		applied := lease.Position
		if isDeferred {
			applied = lease.stored
		}
		// An answer may name a cursor that is not replicated, and no heartbeat follows the end of a lease.
		isDue := isEnded && applied.BatchNumber > 0 || heartbeat.NeedsLeases && applied.BatchNumber > lease.answeredBatchNumber
		if isDue && applied.Cursor != "" {
			heartbeat.Cursors = append(heartbeat.Cursors, applied.String())
		}
	}
	for _, lease := range t.ended {
		addLease(lease, true)
	}
	for _, lease := range t.active {
		addLease(lease, false)
	}
	for shard, lease := range t.granted {
		if lease != t.active[shard] {
			addLease(lease, false)
		}
	}
}

// AdoptLeases takes the answer to heartbeat, and returns the shards that the member may read. needsRestart is true if one
// that it reads has a new lease, so that it must stop and call ActivateLeases.
func (t *LeaseTable) AdoptLeases(heartbeat *rootdiffv1.GroupHeartbeat, answers []*rootdiffv1.ShardLease) (shards []uint32, needsRestart bool) {
	granted := make(map[uint32]*Lease, len(answers))
	for _, answer := range answers {
		stored := Receipt{Shard: answer.Shard, LeaseID: answer.Id, BatchNumber: answer.BatchNumber, StartsSnapshot: answer.StartsSnapshot,
			Cursor: answer.GetCursor()}
		isAnswered := func(lease *Lease) bool {
			return lease != nil && lease.Position.Shard == answer.Shard && lease.Position.LeaseID == answer.Id
		}
		lease := t.active[answer.Shard]
		switch {
		case isAnswered(lease):
		case isAnswered(t.granted[answer.Shard]):
			lease, needsRestart = t.granted[answer.Shard], needsRestart || lease != nil
		case slices.ContainsFunc(t.ended, isAnswered):
			continue // It ended while heartbeat was in flight.
		default:
			lease, needsRestart = &Lease{Position: stored}, needsRestart || lease != nil
		}
		if answer.Cursor != nil {
			lease.RecordStored(stored)
			lease.answeredBatchNumber = stored.BatchNumber
		}
		granted[answer.Shard], shards = lease, append(shards, answer.Shard)
	}
	for _, held := range heartbeat.Leases {
		if held.IsEnded {
			t.ended = t.ended[1:]
		}
	}
	t.granted = granted
	return shards, needsRestart
}

// ActivateLeases ends every lease but those of the last answer, and returns their shards. No handler may be running.
func (t *LeaseTable) ActivateLeases() (endedShards []uint32) {
	for shard, lease := range t.active {
		if lease != t.granted[shard] {
			t.ended, endedShards = append(t.ended, lease), append(endedShards, shard)
		}
	}
	t.active = maps.Clone(t.granted)
	return endedShards
}

// EndLeases ends every lease. No handler may be running.
func (t *LeaseTable) EndLeases() {
	t.granted = nil
	t.ActivateLeases()
}

// IsGranted reports whether the last answer had lease.
func (t *LeaseTable) IsGranted(lease *Lease) bool { return t.granted[lease.Position.Shard] == lease }

// GetLease returns the active lease of shard, or nil.
func (t *LeaseTable) GetLease(shard uint32) *Lease { return t.active[shard] }
