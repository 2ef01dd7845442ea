package group

import (
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// These limits bound what every metadata replica stores. One credential may use half of each.
//
// Cursors are stored without their prefixes, so one normally fits in baseCursorBytes. Only a long last key needs extra bytes.
// Such a cursor can be dropped, at the cost of repeated batches.
const (
	maxGroupCount  = 10_000
	maxCursorCount = 250_000
	maxExtraBytes  = 48 << 20
	// maxExtraBytesPerGroup lets a group's record fit in a log entry.
	maxExtraBytesPerGroup = 2 << 20
	baseCursorBytes       = 480
	// maxStoredCursorBytes exceeds the size of a cursor that has the longest last key and no prefixes.
	maxStoredCursorBytes = 2 * wire.MaxKeyBytes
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

// hasRoom reports whether each value that delta increases stays within its limit divided by divisor.
func (u usage) hasRoom(delta usage, divisor int) bool {
	sum := u.addUsage(delta)
	return (delta.groupCount <= 0 || sum.groupCount <= maxGroupCount/divisor) && (delta.cursorCount <= 0 || sum.cursorCount <= maxCursorCount/divisor) &&
		(delta.extraBytes <= 0 || sum.extraBytes <= maxExtraBytes/divisor)
}

func (q *quota) addUsage(credential string, delta usage) {
	q.total, q.byCredential[credential] = q.total.addUsage(delta), q.byCredential[credential].addUsage(delta)
}

func (q *quota) hasRoom(credential string, delta usage) bool {
	return q.total.hasRoom(delta, 1) && (credential == "" || q.byCredential[credential].hasRoom(delta, 2))
}

// checkRoom fails with too_large unless further groups and cursors fit.
func (q *quota) checkRoom(credential string, delta usage) error {
	if q.hasRoom(credential, delta) {
		return nil
	}
	own := q.byCredential[credential]
	return apierror.New(apierror.TooLarge, `the cluster has %d groups with %d cursors, and this credential %d with %d; limits are %d and %d, and half of that `+
		`for a credential without the admin right; run "rootdiff consumer remove" for retired groups`,
		q.total.groupCount, q.total.cursorCount, own.groupCount, own.cursorCount, maxGroupCount, maxCursorCount)
}

func getExtraBytes(cursor string) int { return max(len(cursor)-baseCursorBytes, 0) }

// reserveCursorBytes accounts for the replacement of oldCursor by cursor, and reports whether that fits. The cursor of a root always does.
func (g *group) reserveCursorBytes(oldCursor, cursor string) bool {
	delta := usage{extraBytes: getExtraBytes(cursor) - getExtraBytes(oldCursor)}
	isFull := delta.extraBytes > 0 && (g.extraBytes+delta.extraBytes > maxExtraBytesPerGroup || !g.quota.hasRoom(g.credential, delta))
	if isFull || len(cursor) > maxStoredCursorBytes {
		return false
	}
	g.extraBytes += delta.extraBytes
	g.quota.addUsage(g.credential, delta)
	return true
}
