package push

import (
	"bytes"
	"cmp"
	"sort"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

const (
	// maxFromAge keeps old diffs, which need admission, off this path. A consumer that moves here from another replica has
	// a root that is up to a progress interval old.
	maxFromAge = wire.MaxProgressInterval * 3 / 2
	// A filter on many shards may be maxFromIntervalCount of its progress intervals behind. Its pages would be nearly empty, and each costs
	// as much as dozens of joins, so refusing the joins that an overload has delayed would prolong that.
	maxFromIntervalCount = 10
	// maxSoughtPrefixCount is the number of prefixes up to which a read for joiners seeks them instead of listing every key.
	maxSoughtPrefixCount = 16
)

// joinRead is the state of one read for all joiners of a feed. When a node fails, thousands join at once from hundreds of roots,
// and a read per root would starve the members.
type joinRead struct {
	// joiners is parallel to feedReader.recipients, and originIndexes has the index of each in origins.
	joiners       []*joiner
	originIndexes []int
	origins       []history.LiveOrigin
	picks         []history.LivePick
}

// admitJoiners sends each joiner its first push. It requires the feed's mutex.
func (r *feedReader) admitJoiners() {
	f, join := r.feed, &r.join
	join.joiners, join.originIndexes, join.origins = join.joiners[:0], join.originIndexes[:0], join.origins[:0]
	defer func() { clear(join.joiners) }()
	indexByRoot, maxAge := map[wire.Root]int{}, maxFromAge
	for s, waiting := range f.joiners {
		if s.indexVersion > r.index.version || !waiting.isReachedBy(r.target) {
			continue
		}
		if len(s.prefixes) > 0 {
			maxAge = max(maxAge, maxFromIntervalCount*s.progressInterval)
		}
		index, found := indexByRoot[waiting.From]
		if !found {
			index, join.origins = len(join.origins), append(join.origins, history.LiveOrigin{Root: waiting.From})
			indexByRoot[waiting.From] = index
		}
		join.joiners, join.originIndexes = append(join.joiners, waiting), append(join.originIndexes, index)
	}
	if len(join.joiners) == 0 {
		return
	}
	readErr := r.readDiff(history.LiveDiffRequest{Origins: join.origins, Pick: r.pickJoinerChanges, Select: r.selectDetails, Prefixes: listSoughtPrefixes(join.joiners),
		MinSupersededMs: r.replica.ClockMs - min(r.replica.ClockMs, uint64(maxAge.Milliseconds()))})
	if !f.isConfirmed(&r.replica, r.retention) {
		return
	}
	for index, next := range join.joiners {
		if f.joiners[next.subscription] != next {
			continue
		}
		delete(f.joiners, next.subscription)
		if err := cmp.Or(readErr, join.origins[join.originIndexes[index]].Err); err != nil {
			f.endSubscription(next.subscription, next.StartNumber, getEndKind(err))
		} else {
			r.sendChanges(&r.recipients[index], member{next.From.Generation, next.StartNumber})
		}
	}
	if len(f.joiners) == 0 {
		f.joiners = map[*subscription]*joiner{} // A map never shrinks, and each tick iterates over this one.
	}
	f.joinedAt = time.Now()
	for _, waiting := range f.joiners {
		if waiting.requestedAt.Before(f.joinedAt) {
			f.joinedAt = waiting.requestedAt
		}
	}
}

// listSoughtPrefixes returns a filter that covers those of joiners.
func listSoughtPrefixes(joiners []*joiner) (prefixes [][]byte) {
	for _, next := range joiners {
		own := next.subscription.prefixes
		if len(own) == 0 || len(prefixes)+len(own) > maxSoughtPrefixCount {
			return nil
		}
		prefixes = append(prefixes, own...)
	}
	return keyspace.NormalizePrefixes(prefixes)
}

var allKeysPrefixes = [][]byte{nil}

// pickJoinerChanges sets r.recipients, whose ranges are of the result. Joiners share the range of an equal origin and prefix.
func (r *feedReader) pickJoinerChanges(written []history.LiveChange) []history.LivePick {
	type spanKey struct{ originIndex, start, end int }
	join, spans := &r.join, map[spanKey]keyRange{}
	join.picks, r.ranges, r.recipients = join.picks[:0], r.ranges[:0], r.recipients[:0]
	for index, next := range join.joiners {
		s, firstRangeIndex, originIndex := next.subscription, len(r.ranges), join.originIndexes[index]
		prefixes := s.prefixes
		if len(prefixes) == 0 {
			prefixes = allKeysPrefixes
		}
		// The picks are bounded like the versions, and one joiner adds at most that many.
		isRefused := join.origins[originIndex].Err != nil || len(join.picks) > maxVersionCount
		for prefixIndex := 0; prefixIndex < len(prefixes) && !isRefused; prefixIndex++ {
			start, end := findPrefixRange(written, prefixes[prefixIndex])
			span, found := spans[spanKey{originIndex, start, end}]
			if !found && start < end {
				span = join.pickRange(written, start, end, next.From.Generation)
				spans[spanKey{originIndex, start, end}] = span
			}
			if span.start < span.end || len(s.prefixes) == 0 {
				r.ranges = append(r.ranges, span)
			}
		}
		// If a later append moves r.ranges, this recipient keeps the old array.
		r.recipients = append(r.recipients, recipient{subscription: s, ranges: r.ranges[firstRangeIndex:], isTooLong: isRefused})
	}
	return join.picks
}

// pickRange picks the keys in written[start:end] that have a version after fromGeneration, and returns their range of the picks.
func (j *joinRead) pickRange(written []history.LiveChange, start, end int, fromGeneration uint64) keyRange {
	firstPickIndex := len(j.picks)
	for index := start; index < end; index++ {
		if written[index].Generation > fromGeneration {
			j.picks = append(j.picks, history.LivePick{KeyIndex: index, FromGeneration: fromGeneration})
		}
	}
	return keyRange{start: firstPickIndex, end: len(j.picks)}
}

func findPrefixRange(changes []history.LiveChange, prefix []byte) (start, end int) {
	start = sort.Search(len(changes), func(index int) bool { return bytes.Compare(changes[index].Key, prefix) >= 0 })
	if start == len(changes) || !bytes.HasPrefix(changes[start].Key, prefix) {
		return 0, 0
	}
	return start, start + sort.Search(len(changes)-start, func(index int) bool { return !bytes.HasPrefix(changes[start+index].Key, prefix) })
}
