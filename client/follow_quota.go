package client

import (
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
)

// A Follow inside a node has an rpc.PageQuota, to which it charges each page from before its request until
// its handler returns. Without one, the functions in this file do nothing. They require follower.mutex.

// shardQuota is the part of a followedShard that accounts for its page.
type shardQuota struct {
	// quotaBytes is what the shard's call has reserved.
	quotaBytes int32
	// discardedPageBytes is the charge of the last page if that exceeded the quota, so that its repeat fits. It is also set
	// by an oversized page in the middle of a diff, which a similar one usually follows.
	discardedPageBytes int32
}

// isLive reports whether the next page of s starts a diff that a doorbell caused.
func (s *followedShard) isLive() bool { return !s.needsCurrentRoot && !s.reader.isMidDiff() }

// reserveQuota reports whether shard may request a page. If not, a worker wakes once it may.
func (f *follower) reserveQuota(shard *followedShard) bool {
	if f.quota == nil {
		return true
	}
	byteCount := max(shard.reader.pageBytes, int(shard.discardedPageBytes))
	if !f.quota.RequestPage(shard.isLive(), byteCount, f.subscription.wake) {
		return false
	}
	shard.shardQuota = shardQuota{quotaBytes: int32(byteCount)}
	return true
}

// settleQuota charges the actual size of the page that shard has received, or reports that it must be discarded.
func (f *follower) settleQuota(shard *followedShard, page *rootdiffv1.PageReadResult) (isKept bool) {
	if f.quota == nil || page == nil {
		return true
	}
	byteCount := f.quota.GetChargeBytes(page.Changes)
	excessBytes := byteCount - int(shard.quotaBytes)
	if excessBytes <= 0 {
		f.quota.Release(-excessBytes)
	} else if !f.quota.GrowPage(excessBytes) {
		shard.discardedPageBytes = int32(byteCount)
		recycle.RecycleBuffer(shard.call.buffer)
		return false
	}
	shard.quotaBytes = int32(byteCount)
	if !page.Done && page.ChangeCount == 1 {
		shard.discardedPageBytes = int32(byteCount)
	}
	if shard.call.buffer == nil {
		// The page would keep its whole message in memory, which has the pages of other consumers.
		shard.call.result = proto.CloneOf(page)
	}
	return true
}

// takeQuota makes the caller responsible for releasing what the call of s has reserved.
func (s *followedShard) takeQuota() (byteCount int) {
	byteCount, s.quotaBytes = int(s.quotaBytes), 0
	return byteCount
}

func (f *follower) releaseQuota(byteCount int) {
	if byteCount > 0 {
		f.quota.Release(byteCount)
	}
}

// dropCalls frees the pages of a follower that has ended. Its unanswered requests keep it in memory.
func (f *follower) dropCalls() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.stopRefresh()
	for index := range f.shards {
		f.dropCall(f.shards[index])
		f.stopPushes(f.shards[index])
	}
}
