package push

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/consumer/doorbell"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

const (
	// maxFromAge and maxVersionCount keep long diffs, which need admission, off this path. A consumer that moves here
	// from another replica has a root that is up to a progress interval old.
	maxFromAge      = wire.MaxProgressInterval * 3 / 2
	maxVersionCount = 1 << 18
	// maxSoughtPrefixCount is the number of prefixes up to which a joiner's read seeks them instead of listing every key.
	maxSoughtPrefixCount = 32
	// maxJoinReadTime bounds the time for which the joiners of one tick keep a feed from its members.
	maxJoinReadTime = 100 * time.Millisecond
)

// feedReader reads feeds, one at a time, and reuses its memory.
type feedReader struct {
	service *Service
	index   *prefixIndex
	feed    *feed
	replica Replica
	target  *doorbell.Publication

	diff     history.LiveDiff
	encoding diffEncoding
	// joiners are those that the read of the feed serves, sorted by origin. joining are those of the current diff, which
	// is for the members if there are none.
	joiners []*joiner
	joining map[*subscription]*joiner
	// ranges is sorted by subscription, and divided among recipients.
	ranges     []keyRange
	recipients []recipient
}

// recipient is a subscription whose keys were written.
type recipient struct {
	subscription *subscription
	ranges       []keyRange
	isTooLong    bool
}

var feedReaderPool = sync.Pool{New: func() any { return &feedReader{joining: map[*subscription]*joiner{}} }}

// readFeed brings the members of f to the replica's latest root, and then makes members of its joiners.
func (r *feedReader) readFeed(f *feed) {
	// A confirmation holds only for a root that is read after it.
	replica, err := r.service.config.GetReplica(f.shard)
	r.feed, r.replica, r.target = f, replica, r.service.config.Slots.GetLatest(f.shard)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	defer func() { f.isReading = false }()
	if err != nil || r.target == nil {
		f.endMembers(wire.PushUnavailable)
		for s, ended := range f.joiners {
			f.endSubscription(s, ended.StartNumber, wire.PushUnavailable)
		}
		return
	}
	if f.hasMembers() && f.publication.Root != r.target.Root {
		r.advanceMembers()
	}
	r.adoptTarget()
	r.admitJoiners()
}

func (r *feedReader) adoptTarget() {
	r.feed.publication, r.feed.confirmedAt, r.feed.slots = r.target, r.replica.ConfirmedAt, r.replica.Slots
}

// readDiff releases the feed's mutex during the read. It returns the end for the subscriptions of a diff that has failed.
func (r *feedReader) readDiff(request history.LiveDiffRequest) (end wire.PushKind, isRead bool) {
	request.To, request.MaxVersionCount, request.Select = r.target.Root, maxVersionCount, r.selectChanges
	r.feed.mutex.Unlock()
	err := r.replica.Store.ReadLiveDiff(request, &r.diff)
	r.encoding.reset(r.diff.Changes)
	r.service.counters.readCount.Add(1)
	r.feed.mutex.Lock()
	if errors.Is(err, history.ErrLongDiff) {
		return wire.PushRefused, false
	}
	return wire.PushUnavailable, err == nil && time.Since(r.replica.ConfirmedAt) <= maxConfirmationAge
}

// advanceMembers requires the feed's mutex, as do admitJoiners and admitGroup. Only they add members, so those at the end of
// a read are among those at its start.
func (r *feedReader) advanceMembers() {
	f := r.feed
	if end, isRead := r.readDiff(history.LiveDiffRequest{From: f.publication.Root}); !isRead {
		f.endMembers(end)
		return
	}
	r.adoptTarget()
	for index := range r.recipients {
		next := &r.recipients[index]
		if previous, isMember := f.getMembers(next.subscription)[next.subscription]; isMember {
			r.sendChanges(next, previous)
		}
	}
}

func (r *feedReader) sendChanges(next *recipient, previous member) {
	if next.isTooLong {
		r.feed.endSubscription(next.subscription, previous.startNumber, wire.PushRefused)
		return
	}
	r.feed.sendPush(next.subscription, previous, &selectedChanges{r.encoding.getEncoding(next.subscription.detail), next.ranges})
}

// admitJoiners reads one diff per origin.
func (r *feedReader) admitJoiners() {
	r.joiners = r.joiners[:0]
	for s, waiting := range r.feed.joiners {
		if s.indexVersion <= r.index.version && waiting.isReachedBy(r.target) {
			r.joiners = append(r.joiners, waiting)
		}
	}
	if len(r.joiners) == 0 {
		return
	}
	// The latest origins have the shortest diffs.
	slices.SortFunc(r.joiners, func(a, b *joiner) int { return b.From.Compare(a.From.Position) })
	startedAt := time.Now()
	for remaining := r.joiners; len(remaining) > 0 && time.Since(startedAt) < maxJoinReadTime; {
		count := 1
		for count < len(remaining) && remaining[count].From == remaining[0].From {
			count++
		}
		r.admitGroup(remaining[:count])
		remaining = remaining[count:]
	}
	clear(r.joiners)
}

// admitGroup serves joiners that share their origin.
func (r *feedReader) admitGroup(group []*joiner) {
	f := r.feed
	for _, next := range group {
		r.joining[next.subscription] = next
	}
	defer clear(r.joining)
	end, isRead := r.readDiff(history.LiveDiffRequest{From: group[0].From, Prefixes: listSoughtPrefixes(group),
		MinSupersededMs: r.replica.ClockMs - min(r.replica.ClockMs, uint64(maxFromAge.Milliseconds()))})
	for _, next := range group {
		s, previous := next.subscription, member{next.From.Generation, next.StartNumber}
		if f.joiners[s] != next {
			continue
		}
		delete(f.joiners, s)
		index, hasChanges := slices.BinarySearchFunc(r.recipients, s.number, func(other recipient, number uint64) int { return cmp.Compare(other.subscription.number, number) })
		switch {
		case !isRead:
			f.endSubscription(s, next.StartNumber, end)
		case hasChanges:
			r.sendChanges(&r.recipients[index], previous)
		default:
			f.sendPush(s, previous, nil)
		}
	}
}

// listSoughtPrefixes returns a filter that covers those of group.
func listSoughtPrefixes(group []*joiner) (prefixes [][]byte) {
	for _, next := range group {
		own := next.subscription.prefixes
		if len(own) == 0 || len(prefixes)+len(own) > maxSoughtPrefixCount {
			return nil
		}
		prefixes = append(prefixes, own...)
	}
	return keyspace.NormalizePrefixes(prefixes)
}

// selectChanges sets r.recipients, and the detail that they need of each change. It is called without the feed's mutex.
func (r *feedReader) selectChanges(changes []history.LiveChange) {
	r.collectRanges(changes)
	slices.SortFunc(r.ranges, func(a, b keyRange) int {
		return cmp.Or(cmp.Compare(a.subscription.number, b.subscription.number), cmp.Compare(a.start, b.start))
	})
	r.recipients = r.recipients[:0]
	selection := newDetailSelection(changes)
	for remaining := r.ranges; len(remaining) > 0; {
		count := 1
		for count < len(remaining) && remaining[count].subscription == remaining[0].subscription {
			count++
		}
		next := recipient{subscription: remaining[0].subscription, ranges: remaining[:count]}
		next.isTooLong = !selection.addRanges(next.ranges, next.subscription.detail)
		r.recipients, remaining = append(r.recipients, next), remaining[count:]
	}
}

// collectRanges gives an unfiltered subscription a range even if there are no changes.
func (r *feedReader) collectRanges(changes []history.LiveChange) {
	f := r.feed
	r.ranges = r.index.appendRanges(r.ranges[:0], changes)
	if len(r.joining) > 0 {
		r.ranges = slices.DeleteFunc(r.ranges, func(matched keyRange) bool { return r.joining[matched.subscription] == nil })
		for s := range r.joining {
			if len(s.prefixes) == 0 {
				r.ranges = append(r.ranges, keyRange{s, 0, len(changes)})
			}
		}
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	r.ranges = slices.DeleteFunc(r.ranges, func(matched keyRange) bool {
		_, isMember := f.filteredMembers[matched.subscription]
		return !isMember
	})
	for s := range f.unfilteredMembers {
		r.ranges = append(r.ranges, keyRange{s, 0, len(changes)})
	}
}
