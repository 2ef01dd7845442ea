package rpc

import (
	"context"
	"time"
)

// FollowedShardBytes is the heap that a Follow takes per shard, with a cursor that has no filter.
const FollowedShardBytes = 640

// PageQuota bounds the pages that a Follow of a node's embedded client holds. No method blocks.
type PageQuota interface {
	// RequestPage reserves byteCount bytes. If it returns false, wake gets a signal once a repeat succeeds.
	RequestPage(isLive bool, byteCount int, wake chan struct{}) bool
	// GetChargeBytes returns what a page with these packed changes counts as.
	GetChargeBytes(changes []byte) int
	// GrowPage reserves byteCount more bytes for a page that has arrived. If it returns false, the page
	// must be discarded.
	GrowPage(byteCount int) bool
	// Release returns reserved bytes.
	Release(byteCount int)
}

// BacklogObserver is a PageQuota that asks its Follow whether it has changes that the handler has not had.
type BacklogObserver interface {
	// SetBacklogCheck gets nil when the Follow stops or changes its shards. No lock that the quota takes may be held during hasBacklog.
	SetBacklogCheck(hasBacklog func() bool)
}

// MembershipObserver is a PageQuota whose handler may hold a batch of a group's member for long before it passes that on.
type MembershipObserver interface {
	// SetMembership precedes the first assignment.
	SetMembership(Membership)
}

// Membership is that of a Follow in a group. Only WaitForRenewal blocks, and no method calls the quota.
type Membership interface {
	// RequestRenewal sends a heartbeat now, unless one has started at or after since.
	RequestRenewal(since time.Time)
	// WaitForRenewal returns nil once such a heartbeat has renewed the follower's leases. Only the handler may call it, and must
	// stop with its error, after which the member restarts its follower.
	WaitForRenewal(ctx context.Context, since time.Time) error
	// ScheduleRestart returns the error with which the handler must stop in order to restart the follower.
	ScheduleRestart() error
	// IsAssignmentFinal reports whether the member has exactly the sorted shards, and waits for no other.
	IsAssignmentFinal(shards []uint32) bool
}

type pageQuotaKey struct{}

// WithPageQuota returns a context whose Follow uses quota.
func WithPageQuota(ctx context.Context, quota PageQuota) context.Context {
	return context.WithValue(ctx, pageQuotaKey{}, quota)
}

// GetPageQuota returns the quota of ctx, or nil.
func GetPageQuota(ctx context.Context) PageQuota {
	quota, _ := ctx.Value(pageQuotaKey{}).(PageQuota)
	return quota
}
