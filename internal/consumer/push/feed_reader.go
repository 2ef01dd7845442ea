package push

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/consumer/doorbell"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// maxVersionCount keeps long diffs, which need admission, off this path.
const maxVersionCount = 1 << 18

// A leader copies each change of a read to maxLeaderCopyFactor subscriptions on average, or minLeaderCopyCount changes in all. The rest
// move to a follower, so that the crowd of a hot shard does not fill the network of the node that commits it.
const maxLeaderCopyFactor, minLeaderCopyCount = 32, 4096

// A read is for a crowd if its subscriptions need more than maxLeaderCopyFactor copies of each change. Such reads queue crowdBytesPerCore
// in a tick. The other subscriptions with large queues read pages, which a node shares among them and sends at the rate that its writes allow.
const crowdBytesPerCore = 1 << 20

// feedReader reads feeds, one at a time, and reuses its memory.
type feedReader struct {
	service   *Service
	index     *prefixIndex
	feed      *feed
	replica   Replica
	target    *doorbell.Publication
	retention time.Duration
	// copiedCount is the number of changes that the last read has queued, over all subscriptions.
	copiedCount int
	isForCrowd  bool
	// reservedBytes is what the reads of the feed hold of Service.readAccount.
	reservedBytes int

	diff     history.LiveDiff
	encoding diffEncoding
	join     joinRead
	// ranges is divided among recipients.
	ranges     []keyRange
	recipients []recipient
}

// recipient is a subscription whose keys were written.
type recipient struct {
	subscription *subscription
	// ranges is empty for a joiner without changes.
	ranges    []keyRange
	isTooLong bool
}

var feedReaderPool = sync.Pool{New: func() any { return new(feedReader) }}

// readFeed brings the members of f to the replica's latest root, and then makes members of its joiners.
func (r *feedReader) readFeed(f *feed) {
	var isServing bool
	defer r.releaseMemory()
	r.feed = f
	r.replica, r.target, isServing = r.service.readReplica(f.shard)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	defer func() { f.isReading = false }()
	if !isServing {
		f.endSubscriptions(wire.PushUnavailable)
		return
	}
	if !f.isConfirmed(&r.replica, r.retention) || f.hasMembers() && f.publication.Root != r.target.Root && !r.advanceMembers() {
		return
	}
	if r.adoptTarget(); f.hasJoinTurn {
		r.admitJoiners()
	}
}

func (r *feedReader) releaseMemory() {
	r.service.memory.charge(r.service.readAccount, -r.reservedBytes)
	r.reservedBytes = 0
}

func (r *feedReader) adoptTarget() {
	r.feed.publication, r.feed.confirmedAt, r.feed.slots = r.target, r.replica.ConfirmedAt, r.replica.Slots
}

// readDiff releases the feed's mutex during the read.
func (r *feedReader) readDiff(request history.LiveDiffRequest) error {
	request.To, request.MaxVersionCount = r.target.Root, maxVersionCount
	r.feed.mutex.Unlock()
	err := r.replica.Store.ReadLiveDiff(request, &r.diff)
	r.encoding.reset(r.diff.Changes)
	r.service.counters.readCount.Add(1)
	r.feed.mutex.Lock()
	r.copiedCount = 0
	return err
}

// getEndKind returns the end of a subscription whose diff has failed with err.
func getEndKind(err error) wire.PushKind {
	if errors.Is(err, history.ErrLongDiff) || errors.Is(err, history.ErrRootNotRetained) {
		return wire.PushRefused
	}
	return wire.PushUnavailable
}

// advanceMembers reports whether every remaining member is at the target. It requires the feed's mutex. Only admitJoiners adds members,
// so those at the end of the read are among those at its start.
func (r *feedReader) advanceMembers() bool {
	f := r.feed
	if err := r.readDiff(history.LiveDiffRequest{From: f.publication.Root, Select: r.selectMemberChanges}); err != nil {
		f.endMembers(getEndKind(err))
		return true
	}
	if !f.isConfirmed(&r.replica, r.retention) {
		return false
	}
	r.adoptTarget()
	for index := range r.recipients {
		next := &r.recipients[index]
		if previous, isMember := f.getMembers(next.subscription)[next.subscription]; isMember {
			r.sendChanges(next, previous)
		}
	}
	return true
}

func (r *feedReader) sendChanges(next *recipient, previous member) {
	switch s := next.subscription; {
	case next.isTooLong:
		r.feed.endSubscription(s, previous.startNumber, wire.PushRefused)
	case len(next.ranges) == 0:
		r.feed.sendPush(s, previous, nil)
	case r.isForCrowd && !r.admitCrowdPush(next):
		r.feed.refusedGeneration, r.feed.refusedAt = r.target.Root.Generation, time.Now()
		r.feed.endSubscription(s, previous.startNumber, wire.PushRefused)
	case r.replica.HasFollowers && r.copiedCount > max(maxLeaderCopyFactor*len(r.diff.Changes), minLeaderCopyCount):
		r.feed.endSubscription(s, previous.startNumber, wire.PushUnavailable)
	default:
		for _, matched := range next.ranges {
			r.copiedCount += matched.end - matched.start
		}
		r.feed.sendPush(s, previous, &selectedChanges{r.encoding.getEncoding(s.detail), next.ranges})
	}
}

// admitCrowdPush counts the push of next toward the tick's limit, also if it moves to a follower. It reports whether the push is within that
// limit, or leaves the subscriber's queue small.
func (r *feedReader) admitCrowdPush(next *recipient) bool {
	changeBytes, _ := (&selectedChanges{r.encoding.getEncoding(next.subscription.detail), next.ranges}).measureBytes()
	return r.service.crowdBytes.Add(int64(changeBytes)) <= int64(r.service.config.CoreCount)*crowdBytesPerCore || next.subscription.subscriber.hasSmallQueue(changeBytes)
}

// selectMemberChanges sets r.recipients to the members whose keys were written, and to the unfiltered ones even if there are no changes.
func (r *feedReader) selectMemberChanges(changes []history.LiveChange) {
	f := r.feed
	r.ranges = r.index.appendRanges(r.ranges[:0], changes)
	f.mutex.Lock()
	r.ranges = slices.DeleteFunc(r.ranges, func(matched keyRange) bool {
		_, isMember := f.filteredMembers[matched.subscription]
		return !isMember
	})
	for s := range f.unfilteredMembers {
		r.ranges = append(r.ranges, keyRange{s, 0, len(changes)})
	}
	f.mutex.Unlock()
	slices.SortFunc(r.ranges, func(a, b keyRange) int {
		return cmp.Or(cmp.Compare(a.subscription.number, b.subscription.number), cmp.Compare(a.start, b.start))
	})
	r.recipients = r.recipients[:0]
	for remaining := r.ranges; len(remaining) > 0; {
		count := 1
		for count < len(remaining) && remaining[count].subscription == remaining[0].subscription {
			count++
		}
		r.recipients, remaining = append(r.recipients, recipient{subscription: remaining[0].subscription, ranges: remaining[:count]}), remaining[count:]
	}
	r.selectDetails(changes)
}

// selectDetails sets the detail that r.recipients need of each change.
func (r *feedReader) selectDetails(changes []history.LiveChange) {
	selection, copyCount := newDetailSelection(changes, r.service), 0
	for index := range r.recipients {
		next := &r.recipients[index]
		next.isTooLong = next.isTooLong || len(next.ranges) > 0 && !selection.addRanges(next.ranges, next.subscription.detail)
		for _, matched := range next.ranges {
			copyCount += matched.end - matched.start
		}
	}
	r.reservedBytes, r.isForCrowd = r.reservedBytes+selection.reservedBytes, copyCount > maxLeaderCopyFactor*len(changes)
}
