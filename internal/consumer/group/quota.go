package group

import (
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// These limits bound what every metadata replica stores. One credential may use half of each.
//
// Cursors are stored without their prefixes, so the progress of a shard normally fits in baseProgressBytes. Only a long last key
// or many former leases need extra bytes. Both can be dropped, at the cost of repeated batches.
const (
	maxGroupCount  = 10_000
	maxCursorCount = 250_000
	maxExtraBytes  = 48 << 20
	// maxExtraBytesPerGroup lets a group's record fit in a log entry.
	maxExtraBytesPerGroup = 2 << 20
	// formerLeaseBytes is the size of a peerpb.FormerLease. baseProgressBytes has room for two beside the cursor of a root.
	formerLeaseBytes  = 160
	baseProgressBytes = 3 * formerLeaseBytes
	// Unsettled leases never expire, so a further one must leave this percentage of each limit on extra bytes to what matters
	// more: confirmed cursors, and then the leases of groups with a hold.
	cursorReservePercent = 16
	holdReservePercent   = 16
)

// usage is what the groups of a credential, or all groups, use of the limits.
type usage struct{ groupCount, cursorCount, extraBytes int }

// quota accounts for the groups of one coordinator.
type quota struct {
	total        usage
	byCredential map[string]usage
}

func (u usage) addUsage(delta usage) usage {
	return usage{u.groupCount + delta.groupCount, u.cursorCount + delta.cursorCount, u.extraBytes + delta.extraBytes}
}

// hasRoom reports whether each value that delta increases stays within its limit divided by divisor. extraPercent scales the limit of extraBytes.
func (u usage) hasRoom(delta usage, divisor, extraPercent int) bool {
	sum := u.addUsage(delta)
	return (delta.groupCount <= 0 || sum.groupCount <= maxGroupCount/divisor) && (delta.cursorCount <= 0 || sum.cursorCount <= maxCursorCount/divisor) &&
		(delta.extraBytes <= 0 || sum.extraBytes <= maxExtraBytes/divisor/100*extraPercent)
}

func (q *quota) addUsage(credential string, delta usage) {
	q.total, q.byCredential[credential] = q.total.addUsage(delta), q.byCredential[credential].addUsage(delta)
}

func (q *quota) hasRoom(credential string, delta usage, extraPercent int) bool {
	return q.total.hasRoom(delta, 1, extraPercent) && (credential == "" || q.byCredential[credential].hasRoom(delta, 2, extraPercent))
}

// admitGroup accounts for a new group, or fails with too_large.
func (q *quota) admitGroup(credential string, shardCount int) error {
	delta := usage{groupCount: 1, cursorCount: shardCount}
	if !q.hasRoom(credential, delta, 100) {
		own := q.byCredential[credential]
		return apierror.New(apierror.TooLarge, `the cluster has %d groups with %d cursors, and this credential %d with %d; limits are %d and %d, and half of that `+
			`for a credential without the admin right; run "rootdiff consumer remove" for retired groups`,
			q.total.groupCount, q.total.cursorCount, own.groupCount, own.cursorCount, maxGroupCount, maxCursorCount)
	}
	q.addUsage(credential, delta)
	return nil
}

// getExtraBytes is the same for the cursors of all roots, so that such a cursor always fits.
func getExtraBytes(cursor string, formerLeaseCount int) int {
	return max(max(len(cursor), formerLeaseBytes)+formerLeaseCount*formerLeaseBytes-baseProgressBytes, 0)
}

func sumExtraBytes(shards ...*peerpb.GroupProgress) (extraBytes int) {
	for _, progress := range shards {
		extraBytes += getExtraBytes(progress.Cursor, len(progress.FormerLeases))
	}
	return extraBytes
}

// hasRoom reports whether the shard at index may have cursor and formerLeaseCount former leases.
func (g *group) hasRoom(index int, cursor string, formerLeaseCount int) bool {
	growth := getExtraBytes(cursor, formerLeaseCount) - sumExtraBytes(g.progress[index])
	percent := 100
	if formerLeaseCount > len(g.progress[index].FormerLeases) {
		percent -= cursorReservePercent
		if !g.hasHold {
			percent -= holdReservePercent
		}
	}
	return growth <= 0 || g.extraBytes+growth <= maxExtraBytesPerGroup/100*percent && g.quota.hasRoom(g.credential, usage{extraBytes: growth}, percent)
}

// editProgress replaces the progress of the shard at index by an edited copy, less the former leases that do not fit.
func (g *group) editProgress(index int, edit func(*peerpb.GroupProgress)) {
	old := g.progress[index]
	progress := &peerpb.GroupProgress{Cursor: old.Cursor, Generation: old.Generation, SupersededUnixMs: old.SupersededUnixMs, Holder: old.Holder, LeaseId: old.LeaseId,
		RewindCount: old.RewindCount, BatchCount: old.BatchCount, FinalBatchCount: old.FinalBatchCount, FormerLeases: old.FormerLeases, FirstTrackedLeaseId: old.FirstTrackedLeaseId,
		MinSupersededUnixMs: old.MinSupersededUnixMs}
	edit(progress)
	for count := len(progress.FormerLeases); count > maxFormerLeaseCount || count > 0 && !g.hasRoom(index, progress.Cursor, count); count-- {
		evictFormerLease(progress)
	}
	growth := sumExtraBytes(progress) - sumExtraBytes(old)
	g.progress[index], g.extraBytes = progress, g.extraBytes+growth
	g.quota.addUsage(g.credential, usage{extraBytes: growth})
}

// replacePrefixes takes a valid cursor, or "" for none.
func replacePrefixes(cursor string, prefixes [][]byte) string {
	info, err := client.ParseCursor(client.Cursor(cursor))
	if err != nil {
		return ""
	}
	info.Prefixes, info.ArePrefixesHashed = prefixes, false
	return string(info.GetCursor())
}

// CompactProgress removes the prefixes that an earlier release stored in the cursor. No record may share progress yet.
func CompactProgress(progress *peerpb.GroupProgress) {
	progress.Cursor = replacePrefixes(progress.Cursor, nil)
	if len(progress.Cursor) > maxStoredCursorBytes {
		progress.Cursor = getSource(progress.Cursor)
	}
}
