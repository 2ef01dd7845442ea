package group

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// Members whose cursors the cluster stores apply batches without a fence. Their copy still ends equal to the root,
// because of one invariant: every value in the copy is from a root at or after the stored cursor, or came in a batch that a
// member has yet to confirm. A diff from that cursor which includes reverted keys therefore repairs the copy, and
// every lease starts with one.
//
//   - Each grant of a shard is a lease with a new ID. A receipt moves the stored cursor forward only under the present one.
//   - A receipt of a former lease, with batches that it had not confirmed before, may have overwritten newer values. It
//     rewinds the stored cursor to before those batches, and the present holder restarts from there.
//   - A rewind keeps the lease ID. The holder's own earlier batches precede its restart, so their receipts must cause no
//     further rewind; they only lose the right to move the cursor.
//   - No answer leaves before the grants and rewinds are replicated (see TakeLeaseChanges). A cursor that a heartbeat moves forward
//     may be lost with the coordinator, since an older one satisfies the invariant too, and later heartbeats repeat it. Nothing
//     repeats a confirmation or a member's last heartbeat, so those are replicated before their answers.
//
// None of this depends on a clock. What remains is a member that applies a batch late and never confirms it. A proxy reports
// such batches when its consumer disconnects (see recordFinalReceipt), and open_lease.go covers a member that returns before it dies.

// grantLease returns the lease of a shard that heartbeat's member owns, or nil if the member does not need it.
func (g *group) grantLease(heartbeat *rootdiffv1.GroupHeartbeat, index int, now time.Time) *rootdiffv1.ShardLease {
	progress := g.progress[index]
	if !heartbeat.StoresCursors {
		if progress.Holder != "" {
			g.startLease(index, "", now)
		}
		return nil
	}
	// A holder that does not list the shard may be another process with the same ID. If it has only missed the answer, a further
	// lease would need a further commit, and an overloaded coordinator would never catch up.
	isListed, isRetry := containsShard(heartbeat.Shards, g.shards[index]), heartbeat.RequestId != 0 && heartbeat.RequestId == g.grantRequestIDs[index]
	if progress.Holder != heartbeat.Member || !isListed && !isRetry {
		g.startLease(index, heartbeat.Member, now)
		progress, g.grantRequestIDs[index] = g.progress[index], heartbeat.RequestId
	} else if isListed && !isRetry && !heartbeat.NeedsLeases {
		return nil
	}
	return &rootdiffv1.ShardLease{Shard: g.shards[index], Id: progress.LeaseId, RewindCount: progress.RewindCount, Cursor: replacePrefixes(progress.Cursor, heartbeat.Prefixes)}
}

func (g *group) startLease(index int, holder string, now time.Time) {
	old := g.progress[index]
	g.editProgress(index, func(progress *peerpb.GroupProgress) {
		// The time keeps the IDs of a group apart from those of a removed one with the same name.
		progress.Holder, progress.LeaseId = holder, max(old.LeaseId+1, uint64(now.UnixMicro()))
		progress.RewindCount, progress.BatchCount, progress.FinalBatchCount = 0, 0, nil
		progress.FirstTrackedLeaseId = cmp.Or(old.FirstTrackedLeaseId, progress.LeaseId)
		if old.Holder != "" {
			recordFormerLease(progress, &peerpb.FormerLease{Id: old.LeaseId, BatchCount: old.BatchCount, FinalBatchCount: old.FinalBatchCount,
				EndedUnixMs: now.UnixMilli(), SafeCursor: getSource(old.Cursor), SupersededUnixMs: g.getSupersededUnixMs(index)})
		}
	})
	g.unsavedIndexes[index] = true
}

// confirmReceipt applies a receipt. With isConfirmation, any progress is due for TakeLeaseChanges.
func (g *group) confirmReceipt(receipt wire.Receipt, isConfirmation bool) {
	index, found := slices.BinarySearch(g.shards, receipt.Shard)
	if !found {
		return
	}
	stored := g.progress[index]
	if receipt.LeaseID == stored.LeaseId {
		if receipt.NeedsSnapshot() && receipt.BatchCount > stored.BatchCount {
			g.clearCursor(index, receipt.RewindCount)
		}
		// Confirmations may arrive out of order.
		if receipt.Cursor != "" && receipt.RewindCount == stored.RewindCount && receipt.BatchCount >= stored.BatchCount &&
			(receipt.BatchCount > stored.BatchCount || getOldestGeneration(receipt.Cursor) >= stored.Generation) {
			g.storeCursor(index, receipt.Cursor)
		}
		g.editProgress(index, func(progress *peerpb.GroupProgress) { progress.BatchCount = max(stored.BatchCount, receipt.BatchCount) })
		if isConfirmation {
			g.markUnsavedIfChanged(index, stored)
		}
		return
	}
	if receipt.BatchCount == 0 || failpoint.IsActive("group_ignores_late_batch") {
		return
	}
	former := copyFormerLease(stored, receipt.LeaseID)
	if isConfirmed(stored, receipt) {
		// A receipt that keeps being repeated stays known, whatever is evicted meanwhile.
		g.editProgress(index, func(progress *peerpb.GroupProgress) { putFormerLease(progress, former) })
		return
	}
	former.BatchCount = receipt.BatchCount
	if receipt.NeedsSnapshot() {
		former.SafeCursor = ""
	}
	// The shard's own record is at least as recent as receipt.SafeCursor, and it is the one that a hold keeps.
	if former.EndedUnixMs != 0 {
		receipt.SafeCursor = former.SafeCursor
	}
	g.rewindCursor(index, receipt.SafeCursor)
	g.editProgress(index, func(progress *peerpb.GroupProgress) { recordFormerLease(progress, former) })
}

func (g *group) markUnsavedIfChanged(index int, old *peerpb.GroupProgress) {
	if g.progress[index].Cursor != old.Cursor || g.progress[index].BatchCount != old.BatchCount {
		g.unsavedIndexes[index] = true
	}
}

// markHeldShardsUnsaved makes the cursors of holder due for TakeLeaseChanges, including those that its earlier heartbeats have moved.
func (g *group) markHeldShardsUnsaved(holder string) {
	for index, progress := range g.progress {
		if progress.Holder == holder {
			g.unsavedIndexes[index] = true
		}
	}
}

// clearCursor records that the holder, which reads under rewindCount, starts a snapshot.
func (g *group) clearCursor(index int, rewindCount uint64) {
	if rewindCount != g.progress[index].RewindCount {
		g.rewindCursor(index, "") // The holder is about to restart, and must not do so from a cursor.
		return
	}
	g.editProgress(index, func(progress *peerpb.GroupProgress) { setCursor(progress, "") })
	g.unsavedIndexes[index] = true
}

func (g *group) rewindCursor(index int, safeCursor string) {
	g.editProgress(index, func(progress *peerpb.GroupProgress) {
		setCursor(progress, replacePrefixes(getCommonSource(progress.Cursor, safeCursor), nil))
		progress.RewindCount++
	})
	g.unsavedIndexes[index] = true
}

// recordFinalReceipt records how many batches a lease has in all, and reports whether they are confirmed.
//
// With isDisconnected, the consumer may have applied the others just before its death, so they cause a rewind, if the lease is
// within horizon. They stay unconfirmed, because a consumer that lives may still apply them.
func (g *group) recordFinalReceipt(receipt wire.Receipt, isDisconnected bool, horizon rewindHorizon) bool {
	index, found := slices.BinarySearch(g.shards, receipt.Shard)
	if !found {
		return true
	}
	stored := g.progress[index]
	if receipt.LeaseID == stored.LeaseId {
		g.editProgress(index, func(progress *peerpb.GroupProgress) { progress.FinalBatchCount = proto.Uint64(receipt.BatchCount) })
		return isConfirmed(stored, receipt)
	}
	former := copyFormerLease(stored, receipt.LeaseID)
	if former.EndedUnixMs != 0 && former.FinalBatchCount == nil {
		former.FinalBatchCount, g.unsavedIndexes[index] = proto.Uint64(receipt.BatchCount), true
		g.editProgress(index, func(progress *peerpb.GroupProgress) { recordFormerLease(progress, former) })
	}
	if isDisconnected && !isConfirmed(stored, receipt) && horizon.allowsRewind(former) {
		g.rewindCursor(index, former.SafeCursor)
	}
	return isConfirmed(stored, receipt)
}

// getSource returns the cursor of the last root that a copy at cursor equalled, or "" if there is none.
func getSource(cursor string) string { return getCommonSource(cursor, cursor) }

// getCommonSource returns the cursor of the latest root that is not after any key of either cursor. It is empty if
// either needs a snapshot, whose first and last batch may delete keys of any age.
func getCommonSource(first, second string) string {
	firstInfo, firstErr := client.ParseCursor(client.Cursor(first))
	secondInfo, secondErr := client.ParseCursor(client.Cursor(second))
	switch {
	case firstErr != nil || secondErr != nil || firstInfo.InSnapshot || secondInfo.InSnapshot:
		return ""
	case secondInfo.Position.Compare(firstInfo.Position) < 0:
		return string(secondInfo.GetSourceCursor())
	}
	return string(firstInfo.GetSourceCursor())
}

// NeedsQuorum reports whether the answer to heartbeat acknowledges a confirmation or concerns cursors that the cluster stores. It is then valid only once
// a later TakeLeaseChanges is replicated, and a quorum has confirmed the coordinator after the heartbeat.
func NeedsQuorum(heartbeat *rootdiffv1.GroupHeartbeat) bool {
	return heartbeat.StoresCursors || heartbeat.IsConfirmation && len(heartbeat.Cursors) > 0 || slices.ContainsFunc(heartbeat.Cursors, wire.IsReceipt)
}

// TakeLeaseChanges returns the grants, rewinds and confirmations since the last call, as one entry per group. The caller must
// replicate them before any later record, or else stop using the coordinator.
func (c *Coordinator) TakeLeaseChanges(now time.Time) (entries []*peerpb.MetadataEntry) {
	for id, g := range c.groups {
		if len(g.unsavedIndexes) == 0 {
			continue
		}
		entry := &peerpb.MetadataEntry{}
		if g.hasSavedRecord {
			update := &peerpb.GroupUpdate{Name: id.Name, Instance: id.Instance, MemberCount: g.countMembers(now), Progress: map[uint32]*peerpb.GroupProgress{}}
			for index := range g.unsavedIndexes {
				// g.progress lacks the ages that BuildCursorAgeUpdate has added to the replicated record.
				update.Progress[uint32(index)] = c.addCursorAge(g.shards[index], g.progress[index], 0, 0)
			}
			entry.GroupUpdates = append(entry.GroupUpdates, update)
		} else {
			entry.Consumers = append(entry.Consumers, g.buildRecord(id, c.generations, now))
		}
		entries, g.hasSavedRecord = append(entries, entry), true
		clear(g.unsavedIndexes)
	}
	return entries
}

// ApplyUpdate returns a copy of a group's record with update.
func ApplyUpdate(record *peerpb.ConsumerRecord, update *peerpb.GroupUpdate) *peerpb.ConsumerRecord {
	updated := &peerpb.ConsumerRecord{Report: record.Report, ReportedUnixMs: record.ReportedUnixMs, EndGenerations: record.EndGenerations,
		Credential: record.Credential, MemberCount: update.MemberCount, Progress: slices.Clone(record.Progress)}
	for index, progress := range update.Progress {
		updated.Progress[index] = progress
	}
	return updated
}
