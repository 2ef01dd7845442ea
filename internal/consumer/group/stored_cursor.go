package group

import (
	"slices"
	"time"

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
//   - No answer leaves before the grants and rewinds are replicated (see TakeLeaseChanges). A cursor that moves forward may be
//     lost with the coordinator, since an older one satisfies the invariant too.
//
// None of this depends on a clock. What remains is a member that applies a batch late and never confirms it.

// maxFormerLeaseCount bounds what a shard remembers to recognize a repeated receipt. Any other causes a rewind.
const maxFormerLeaseCount = 16

// copyProgress replaces the progress of the shard at index by a copy, which no record shares.
func (g *group) copyProgress(index int) *peerpb.GroupProgress {
	old := g.progress[index]
	g.progress[index] = &peerpb.GroupProgress{Cursor: old.Cursor, Generation: old.Generation, SupersededUnixMs: old.SupersededUnixMs,
		Holder: old.Holder, LeaseId: old.LeaseId, RewindCount: old.RewindCount, BatchCount: old.BatchCount, FormerLeases: old.FormerLeases}
	return g.progress[index]
}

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
		progress, g.grantRequestIDs[index] = g.startLease(index, heartbeat.Member, now), heartbeat.RequestId
	} else if isListed && !isRetry && !heartbeat.NeedsLeases {
		return nil
	}
	return &rootdiffv1.ShardLease{Shard: g.shards[index], Id: progress.LeaseId, RewindCount: progress.RewindCount, Cursor: progress.Cursor}
}

func (g *group) startLease(index int, holder string, now time.Time) *peerpb.GroupProgress {
	progress := g.copyProgress(index)
	recordFormerLease(progress, progress.LeaseId, progress.BatchCount)
	// The time keeps the IDs of a group apart from those of a removed one with the same name.
	progress.Holder, progress.LeaseId, progress.RewindCount, progress.BatchCount = holder, max(progress.LeaseId+1, uint64(now.UnixMicro())), 0, 0
	g.unsavedIndexes[index] = true
	return progress
}

func recordFormerLease(progress *peerpb.GroupProgress, id, batchCount uint64) {
	if batchCount > 0 {
		others := slices.DeleteFunc(slices.Clone(progress.FormerLeases), func(former *peerpb.FormerLease) bool { return former.Id == id })
		progress.FormerLeases = append(others[max(len(others)+1-maxFormerLeaseCount, 0):], &peerpb.FormerLease{Id: id, BatchCount: batchCount})
	}
}

func (g *group) confirmReceipt(receipt wire.Receipt) {
	index, found := slices.BinarySearch(g.shards, receipt.Shard)
	if !found {
		return
	}
	stored := g.progress[index]
	if receipt.LeaseID == stored.LeaseId {
		// Confirmations may arrive out of order.
		if receipt.Cursor != "" && receipt.RewindCount == stored.RewindCount && receipt.BatchCount >= stored.BatchCount &&
			(receipt.BatchCount > stored.BatchCount || getOldestGeneration(receipt.Cursor) >= stored.Generation) {
			g.storeCursor(index, receipt.Cursor)
		}
		g.copyProgress(index).BatchCount = max(stored.BatchCount, receipt.BatchCount)
		return
	}
	if receipt.BatchCount == 0 || failpoint.IsActive("group_ignores_late_batch") || slices.ContainsFunc(stored.FormerLeases, func(former *peerpb.FormerLease) bool {
		return former.Id == receipt.LeaseID && former.BatchCount >= receipt.BatchCount
	}) {
		return
	}
	g.replaceCursor(index, getCommonSource(stored.Cursor, receipt.SafeCursor))
	progress := g.copyProgress(index)
	recordFormerLease(progress, receipt.LeaseID, receipt.BatchCount)
	progress.RewindCount++
	g.unsavedIndexes[index] = true
}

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

// NeedsQuorum reports whether the answer to heartbeat concerns cursors that the cluster stores. It is then valid only once
// a later TakeLeaseChanges is replicated, and a quorum has confirmed the coordinator after the heartbeat.
func NeedsQuorum(heartbeat *rootdiffv1.GroupHeartbeat) bool {
	return heartbeat.StoresCursors || slices.ContainsFunc(heartbeat.Cursors, wire.IsReceipt)
}

// TakeLeaseChanges returns the grants and rewinds of stored cursors since the last call, as one entry per group. The caller must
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
				update.Progress[uint32(index)] = g.progress[index]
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
		MemberCount: update.MemberCount, Progress: slices.Clone(record.Progress)}
	for index, progress := range update.Progress {
		updated.Progress[index] = progress
	}
	return updated
}
