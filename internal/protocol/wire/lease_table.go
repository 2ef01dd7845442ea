package wire

import (
	"maps"
	"slices"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// LeaseTable is a member's side of the cursors that the cluster stores; package group describes the protocol.
// It has no clock, and is not safe for concurrent use. The zero value is empty.
type LeaseTable struct {
	// granted has the latest lease of each shard, and active the progress under the lease that the member reads with.
	granted map[uint32]*rootdiffv1.ShardLease
	active  map[uint32]*Receipt
	// ended has the last receipts of former leases, oldest first, until the coordinator has them.
	ended []Receipt
	// resetShards has the shards whose stored cursor was cleared since the last answer. The next may still name the old one.
	resetShards []uint32
}

// ListReceipts returns the receipts for a heartbeat. Its first endedCount are those of former leases.
func (t *LeaseTable) ListReceipts(includesActive bool) (receipts []string, endedCount int) {
	for _, receipt := range t.ended {
		receipts = append(receipts, receipt.String())
	}
	if includesActive {
		for _, receipt := range t.active {
			receipts = append(receipts, receipt.String())
		}
	}
	return receipts, len(t.ended)
}

// ListActiveLeases returns the shard and ID of each lease that the member reads with.
func (t *LeaseTable) ListActiveLeases() (leases []*rootdiffv1.ShardLease) {
	for shard, receipt := range t.active {
		leases = append(leases, &rootdiffv1.ShardLease{Shard: shard, Id: receipt.LeaseID})
	}
	return leases
}

// AdoptLeases takes the answer to a heartbeat that had endedCount from ListReceipts. It reports whether a shard that the
// member reads has a new lease or was rewound, so that the member must stop and call ActivateLeases.
func (t *LeaseTable) AdoptLeases(leases []*rootdiffv1.ShardLease, endedCount int) (needsRestart bool) {
	t.ended = slices.Delete(t.ended, 0, endedCount)
	if t.granted == nil {
		t.granted, t.active = map[uint32]*rootdiffv1.ShardLease{}, map[uint32]*Receipt{}
	}
	for _, lease := range leases {
		t.granted[lease.Shard] = lease
		switch receipt := t.active[lease.Shard]; {
		case receipt == nil:
		case receipt.LeaseID == lease.Id && receipt.RewindCount == lease.RewindCount:
			if !slices.Contains(t.resetShards, lease.Shard) {
				receipt.SafeCursor = lease.Cursor
			}
		default:
			needsRestart = true
		}
	}
	t.resetShards = nil
	return needsRestart
}

// ActivateLeases ends every lease but the latest ones of the sorted shards, and returns the last receipts of those that it ends.
// No handler may be running.
func (t *LeaseTable) ActivateLeases(shards []uint32) (ended []Receipt) {
	maps.DeleteFunc(t.active, func(shard uint32, receipt *Receipt) bool {
		_, isKept := slices.BinarySearch(shards, shard)
		hasEnded := !isKept || receipt.LeaseID != t.granted[shard].Id
		if hasEnded {
			ended = append(ended, *receipt)
		}
		return hasEnded
	})
	for _, shard := range shards {
		lease, previous := t.granted[shard], t.active[shard]
		if previous != nil && previous.RewindCount == lease.RewindCount {
			continue
		}
		t.active[shard] = &Receipt{Shard: shard, LeaseID: lease.Id, RewindCount: lease.RewindCount, Cursor: lease.Cursor, SafeCursor: lease.Cursor}
		if previous != nil {
			t.active[shard].BatchCount = previous.BatchCount
		}
	}
	t.ended = append(t.ended, ended...)
	return ended
}

// GetReceipt returns the progress of an active shard. Its Cursor is where reading continues.
func (t *LeaseTable) GetReceipt(shard uint32) Receipt { return *t.active[shard] }

// RecordBatch follows the return of a handler, whatever its result. cursor is empty if it failed.
func (t *LeaseTable) RecordBatch(shard uint32, cursor string, mayChangeCopy bool) {
	*t.active[shard] = t.active[shard].AddBatch(cursor, mayChangeCopy)
}

// RecordReset follows the confirmation of the result of ResetCursor.
func (t *LeaseTable) RecordReset(shard uint32) {
	*t.active[shard], t.resetShards = t.active[shard].ResetCursor(), append(t.resetShards, shard)
}

// DiscardUnconfirmed makes every shard continue from a cursor that the coordinator has stored.
func (t *LeaseTable) DiscardUnconfirmed() {
	for _, receipt := range t.active {
		if receipt.Cursor != "" {
			receipt.Cursor = receipt.SafeCursor
		}
	}
}

// ResetCursor returns the receipt that clears the stored cursor. It must be confirmed before a resnapshot changes the copy,
// because a hold can make the refused cursor valid again.
func (r Receipt) ResetCursor() Receipt {
	r.Cursor, r.SafeCursor = "", ""
	return r.AddBatch("", true)
}

// NeedsSnapshot reports whether no cursor describes the member's copy.
func (r Receipt) NeedsSnapshot() bool { return r.Cursor == "" && r.SafeCursor == "" }

// AddBatch returns the receipt after a further batch. cursor is empty if that failed.
func (r Receipt) AddBatch(cursor string, mayChangeCopy bool) Receipt {
	if cursor != "" {
		r.Cursor = cursor
	}
	if mayChangeCopy {
		r.BatchCount++
	}
	return r
}
