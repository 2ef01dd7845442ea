package group

import (
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A cursor in a heartbeat may be lost with the coordinator: an older one is correct too, and later heartbeats repeat it.
// Nothing repeats a confirmation or the end of a lease, so those are replicated before their answers.

// confirmCursors applies the cursors and receipts of a heartbeat or a confirmation.
func (g *group) confirmCursors(heartbeat *rootdiffv1.GroupHeartbeat, now time.Time) error {
	for _, text := range heartbeat.Cursors {
		var err error
		if wire.IsReceipt(text) {
			receipt, _ := wire.ParseReceipt(text) // ValidateHeartbeat has parsed it.
			err = g.confirmReceipt(receipt, heartbeat.IsConfirmation, now)
		} else {
			err = g.confirmOwnCursor(heartbeat, text)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// confirmReceipt ignores a receipt from before the shard's latest lease. Receipts may be repeated, and arrive in any order.
func (g *group) confirmReceipt(receipt wire.Receipt, isConfirmation bool, now time.Time) error {
	state := g.stateByShard[receipt.Shard]
	isLatest := state != nil && state.LeaseId != 0 && state.LeaseId == receipt.LeaseID && g.mode != modeOwn
	if receipt.StartsSnapshot && isConfirmation && (!isLatest || state.LeaseState != leaseActive) {
		return apierror.New(apierror.ConditionFailed, "shard %d: lease %d has ended, so it cannot start a snapshot", receipt.Shard, receipt.LeaseID)
	}
	if !isLatest {
		return nil
	}
	isChanged := receipt.BatchNumber > state.CursorBatchNumber && g.storeCursor(state, receipt.Cursor, receipt.StartsSnapshot)
	if isChanged {
		state.CursorBatchNumber = receipt.BatchNumber
	}
	if !receipt.StartsSnapshot && receipt.BatchNumber > state.ConfirmedBatchNumber {
		state.ConfirmedBatchNumber, state.HasOtherRun, isChanged = receipt.BatchNumber, false, true
	}
	if isChanged && isConfirmation {
		g.markUnsaved(state)
	}
	if state.LeaseState == leaseEnded && state.ConfirmedBatchNumber >= state.FinalBatchNumber {
		g.setLeaseState(state, leaseFree, now)
	}
	return nil
}

// confirmOwnCursor stores the cursor of a member that has its own, unless that has lost the shard, or the cursor comes from a ConfirmCursors
// call and is older than the stored one. An owner's cursor may move back, as after a restore of the consumer's database.
func (g *group) confirmOwnCursor(heartbeat *rootdiffv1.GroupHeartbeat, cursor string) error {
	info, _ := client.ParseCursor(client.Cursor(cursor)) // ValidateHeartbeat has parsed it.
	index, found := slices.BinarySearch(g.shards, info.Shard)
	if !found {
		return nil
	}
	state := g.states[index]
	oldCursor, isOlder := state.Cursor, info.GetOldestGeneration() < state.Generation
	switch {
	case g.mode == modeExclusive || g.mode == modeFenced:
		return apierror.New(apierror.InvalidArgument, "shard %d: the cluster stores the cursors of group %q, which confirms only those of its own batches",
			info.Shard, g.id.Name)
	case heartbeat.IsConfirmation && isOlder, !heartbeat.IsConfirmation && !g.mayWrite(heartbeat.Member, index):
	case g.storeCursor(state, cursor, false):
		if state.Cursor != oldCursor && (heartbeat.IsConfirmation || heartbeat.IsLeaving || isOlder) {
			g.markUnsaved(state)
		}
	}
	return nil
}

// storeCursor stores a valid cursor, and reports whether it fits. If it does not, its batches are repeated in the next lease.
func (g *group) storeCursor(state *shardState, cursor string, startsSnapshot bool) bool {
	cursor = replacePrefixes(cursor, nil)
	if !g.reserveCursorBytes(state.Cursor, cursor) {
		return false
	}
	info, _ := client.ParseCursor(client.Cursor(cursor))
	generation, isInSnapshot := info.GetOldestGeneration(), startsSnapshot || info.InSnapshot
	// No root is superseded before an earlier one, so the time stays valid while the cursor advances. A snapshot needs no earlier root.
	if generation < state.Generation || state.Cursor == "" || isInSnapshot && generation != state.Generation {
		state.CurrentUnixMs = 0
	}
	state.Cursor, state.Generation, state.StartsSnapshot, state.IsInSnapshot = cursor, generation, startsSnapshot, isInSnapshot
	return true
}

// findOverdueShard returns a shard in which the member of heartbeat has confirmed nothing for wire.GroupStallTimeout, although
// it had a batch to confirm, or nil.
func (g *group) findOverdueShard(heartbeat *rootdiffv1.GroupHeartbeat, held heldLeases, now time.Time) *shardState {
	sender := g.members[heartbeat.Member]
	if sender == nil {
		return nil
	}
	for index := range g.placements {
		placement, state := &g.placements[index], g.states[index]
		if placement.owner != sender {
			continue
		}
		lease, confirmed := held.findLease(state), state.ConfirmedBatchNumber
		if g.mode == modeOwn {
			lease, confirmed = held[leaseKey{shard: state.Shard}], state.Generation
		}
		switch {
		case lease.GetDeliveredPosition() <= confirmed || !g.expectsConfirmation(index):
			placement.dueSince = time.Time{}
		case placement.dueSince.IsZero() || placement.confirmedPosition != confirmed:
			placement.dueSince, placement.confirmedPosition = now, confirmed
		case now.Sub(placement.dueSince) >= wire.GroupStallTimeout:
			return state
		}
	}
	return nil
}

// replacePrefixes takes a valid cursor, or "" for none.
func replacePrefixes(cursor string, prefixes [][]byte) string {
	info, err := client.ParseCursor(client.Cursor(cursor))
	if err != nil {
		return ""
	}
	info.SetFilter(prefixes)
	return string(info.GetCursor())
}
