package client

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A Follow inside a node has an rpc.PageQuota, to which it charges each page from before its request until
// its handler returns. Without one, the functions in this file do nothing. They require follower.mutex.

const (
	// The quota would admit 100,000 pages of wire.SparsePageBytes. They would wait for seconds, in front of the node's other reads.
	maxUnansweredPageCount = 4096
	replicaCheckInterval   = 100 * time.Millisecond
)

// followerQuota is the part of a follower that accounts for its pages.
type followerQuota struct {
	// spareQuotaBytes is reserved and belongs to no shard yet. It is 0 outside requestPages.
	spareQuotaBytes         int
	lastPageBytes           int
	isReplicaCheckScheduled bool
}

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

// expectsEmptyPage reports whether shard only reads its next page in order to be pushed again, and the last pages were nearly empty.
// Such pages share one reservation. Otherwise each of many followers would get one page at a time, which would cost its own messages.
func (f *follower) expectsEmptyPage(shard *followedShard) bool {
	return !shard.reader.isMidDiff() && f.isSparse(shard) && f.acceptsPushes() && f.lastPageBytes < wire.SparsePageBytes/2
}

// reserveQuota reports whether shard may request a page. If not, a worker wakes once it may.
func (f *follower) reserveQuota(shard *followedShard) bool {
	if f.quota == nil {
		return true
	}
	if f.expectsEmptyPage(shard) {
		shard.reader.pageBytes = wire.SparsePageBytes
	}
	byteCount := max(shard.reader.pageBytes, int(shard.discardedPageBytes))
	if byteCount > f.spareQuotaBytes {
		f.releaseSpareQuota()
		if shard.reader.pageBytes == wire.SparsePageBytes && f.awaitsReplicas(shard) {
			return false
		}
		requestedBytes := max(byteCount, wire.FirstPageBytes)
		if !f.quota.RequestPage(shard.isLive(), requestedBytes, f.subscription.wake) {
			return false
		}
		f.spareQuotaBytes = requestedBytes
	}
	f.spareQuotaBytes -= byteCount
	shard.shardQuota = shardQuota{quotaBytes: int32(byteCount)}
	return true
}

// awaitsReplicas reports whether a replica of shard has maxUnansweredPageCount requests of this client. If so, a worker wakes later.
func (f *follower) awaitsReplicas(shard *followedShard) bool {
	isBusy := slices.ContainsFunc(f.cluster.routing.Load().getReplicas(shard.reader.shard), func(nodeID uint32) bool {
		replica := f.cluster.getNode(nodeID)
		return replica != nil && replica.pageCount.Load() >= maxUnansweredPageCount
	})
	if isBusy && !f.isReplicaCheckScheduled {
		f.isReplicaCheckScheduled = true
		f.runLater(wait.AddJitter(replicaCheckInterval), func() { f.isReplicaCheckScheduled = false })
	}
	return isBusy
}

// releaseSpareQuota follows each run of reserveQuota calls.
func (f *follower) releaseSpareQuota() {
	f.releaseQuota(f.spareQuotaBytes)
	f.spareQuotaBytes = 0
}

// settleQuota charges the actual size of the page that shard has received, or reports that it must be discarded.
func (f *follower) settleQuota(shard *followedShard, page *rootdiffv1.PageReadResult) (isKept bool) {
	if f.quota == nil || page == nil {
		return true
	}
	f.lastPageBytes = len(page.Changes)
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
