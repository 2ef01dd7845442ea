package shard

import (
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// This file is all that the shard's time needs of the proposer. It keeps two invariants: an entry's time is not below its
// predecessor's unless its mark sets the time back, and no root has new writes from two different seconds.

const (
	// maxTimeLag is how far an entry's time may be behind the voters' clocks if that puts it in an earlier second.
	maxTimeLag = 5 * time.Millisecond
	// A time that is ahead of the voters' clocks by over minTimeLead advances at half speed. Beyond maxTimeLead it is set back.
	minTimeLead = 2 * time.Millisecond
	maxTimeLead = 5 * time.Second
)

// timeSource is the part of multiraft.Group that reads the voters' clocks. The entries of a group without it have no marks.
type timeSource interface {
	AppendMedianTimes(times []multiraft.TimeRange, now time.Time) []multiraft.TimeRange
}

var _ timeSource = (*multiraft.Group)(nil)

// leaderTime dates the entries of one leader term.
type leaderTime struct {
	source timeSource
	// mark is the latest, and the zero value if there is none. stamp is that of the last entry.
	mark  timeMark
	stamp time.Duration
	// medians is the source's last result.
	medians []multiraft.TimeRange
	// requestedMs is a time that a reader waits for an entry to reach.
	requestedMs uint64
}

// newLeaderTime starts a term. It is serialised with Apply.
func (r *Replica) newLeaderTime() leaderTime {
	t := leaderTime{stamp: time.Duration(r.clockMs) * time.Millisecond}
	t.source, _ = r.group.(timeSource)
	if marks := r.timeline.marks; len(marks) > 0 {
		t.mark = marks[len(marks)-1]
	} else if r.position.Generation > 0 {
		t.requestedMs = 1 // The data is from a format without times, whose first mark should not wait for a write.
	}
	return t
}

// getTimeMs returns the time of a stamp that is not before the latest mark, or 0 without one.
func (t *leaderTime) getTimeMs(stamp time.Duration) uint64 {
	if t.mark.timeMs == 0 {
		return 0
	}
	return t.mark.timeMs + uint64(stamp.Milliseconds()) - t.mark.stampMs
}

// readMedians returns false while the voters' clocks are unknown.
func (t *leaderTime) readMedians(now time.Time) (isKnown bool) {
	t.medians = t.source.AppendMedianTimes(t.medians[:0], now)
	return len(t.medians) > 0
}

// getCorrection returns what must be added to timeMs to agree with the voters' clocks. It advances the time only to a value
// that a right clock has reached. If voters are silent, that is the lowest possible median that timeMs does not disprove:
// timeMs is never far ahead of a right clock, so a median whose upper bound is far behind it is wrong.
func (t *leaderTime) getCorrection(timeMs uint64) time.Duration {
	current, medians := time.UnixMilli(int64(timeMs)), t.medians
	for ; len(medians) > 1; medians = medians[1:] {
		if lead := current.Sub(medians[0].Latest); lead <= min(max(medians[1].Earliest.Sub(current), 0), maxTimeLead) {
			break
		}
	}
	return min(max(medians[0].Earliest.Sub(current), 0), medians[0].Latest.Sub(current))
}

// advanceClock brings clock to now, and returns the time of an entry with its new value and whether that needs a mark.
func (t *leaderTime) advanceClock(clock *leaderClock, now time.Time, uncommitted []*proposal) (timeMs uint64, isMark bool) {
	elapsed := max(now.Sub(clock.updatedAt), 0)
	if t.source != nil && t.mark.timeMs > 0 {
		if lead := -t.getCorrection(t.getTimeMs(clock.value + elapsed)); lead > minTimeLead && lead <= maxTimeLead {
			clock.updatedAt = clock.updatedAt.Add(min(lead, elapsed/2))
		}
	}
	clock.advanceTo(now, uncommitted)
	timeMs = t.getTimeMs(clock.value)
	if t.source == nil {
		return timeMs, false
	}
	correction := t.getCorrection(timeMs)
	correctedMs := uint64(max(int64(timeMs)+correction.Milliseconds(), 1))
	isBehind := correction > maxTimeLag && timeMs/1000 < correctedMs/1000
	if timeMs > 0 && !isBehind && correction >= -maxTimeLead {
		return timeMs, false
	}
	// A mark dates every entry with its stamp, so it borrows a millisecond if the clock stands still.
	if clock.value.Milliseconds() == t.stamp.Milliseconds() {
		clock.value, clock.updatedAt = clock.value+time.Millisecond, clock.updatedAt.Add(time.Millisecond)
	}
	return correctedMs, true
}

// stampEntry advances the clock for the next entry, and returns its entryHeader.markMs. It follows takeTimeEntry.
func (p *proposer) stampEntry(now time.Time) (markMs uint64) {
	timeMs, isMark := p.time.advanceClock(&p.clock, now, p.proposals)
	p.time.stamp = p.clock.value
	if timeMs >= p.time.requestedMs || isMark {
		p.time.requestedMs = 0
	}
	if !isMark {
		return 0
	}
	p.time.mark = timeMark{uint64(p.clock.value.Milliseconds()), timeMs}
	return timeMs
}

// takeTimeEntry precedes the choice of every other entry, and requires the mutex. If wakeAfter is 0, that choice may follow.
// Otherwise next is an empty publish point, or nil while the voters' clocks are unknown.
func (p *proposer) takeTimeEntry(now time.Time) (next *proposal, header entryHeader, wakeAfter time.Duration) {
	t := &p.time
	if t.source == nil {
		return nil, header, 0
	}
	if !t.readMedians(now) {
		return nil, header, idleWakeInterval
	}
	if !p.hasUnpublishedWrites && t.requestedMs == 0 {
		return nil, header, 0
	}
	trialClock := p.clock
	timeMs, _ := t.advanceClock(&trialClock, now, p.proposals)
	switch {
	case p.hasUnpublishedWrites && timeMs/1000 != t.getTimeMs(t.stamp)/1000:
		// The entry repeats the stamp of the last write. The clock has not advanced since that was uncommitted, and now waits
		// for this entry, so the superseded root keeps its full retention.
	case t.requestedMs > 0 && timeMs >= t.requestedMs:
		header.markMs = p.stampEntry(now)
	default:
		return nil, header, 0
	}
	// publishedAt stays, or all busy shards would publish in the same rounds.
	next = p.dequeueProposal(now, true, false)
	next.stamp, p.hasUnpublishedWrites, p.isPublishRequested = t.stamp, false, false
	header.publish, header.clockMs = true, uint64(t.stamp.Milliseconds())
	return next, header, multiraft.WakeAtOnce
}
