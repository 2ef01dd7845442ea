package shard

import (
	"sort"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// These constants decide replicated state, so changing one needs a new entry version.
const (
	// maxTimeMarkCount bounds the state. Beyond it, the oldest times become unknown before their roots expire.
	maxTimeMarkCount = 4096
	// minTimeJumpMs is the advance by one mark that suspends the expiry rules.
	minTimeJumpMs = 3_600_000
)

// timeMark states that the shard clock's stampMs is the Unix time timeMs, and that both advance together until the next mark.
type timeMark struct{ stampMs, timeMs uint64 }

// timeJump is a range of Unix milliseconds that a mark skipped.
type timeJump struct{ fromMs, toMs uint64 }

// timeline dates the stamps of the shard clock, which loses time during elections and slow commits. The time never
// decreases from one stamp to the next. A copy stays valid, because marks is only appended to and resliced.
type timeline struct {
	marks []timeMark
	// lastJump is the latest jump above minTimeJumpMs, less what the time was set back by since. The first mark is one.
	lastJump timeJump
}

// getTimeMs returns the Unix time of a stamp, or 0 if that precedes the first mark.
func (l *timeline) getTimeMs(stampMs uint64) uint64 {
	count := len(l.marks)
	if count > 0 && stampMs < l.marks[count-1].stampMs {
		count = sort.Search(count, func(index int) bool { return l.marks[index].stampMs > stampMs })
	}
	if count == 0 {
		return 0
	}
	return l.marks[count-1].timeMs + stampMs - l.marks[count-1].stampMs
}

// getStampMs returns the first stamp whose time is at or after timeMs. If timeMs precedes the first mark, it returns the
// stamp of that mark and false. There must be a mark.
func (l *timeline) getStampMs(timeMs uint64) (stampMs uint64, isDated bool) {
	count := sort.Search(len(l.marks), func(index int) bool { return l.marks[index].timeMs > timeMs })
	if count == 0 {
		return l.marks[0].stampMs, false
	}
	stampMs = l.marks[count-1].stampMs + timeMs - l.marks[count-1].timeMs
	if count < len(l.marks) {
		stampMs = min(stampMs, l.marks[count].stampMs)
	}
	return stampMs, true
}

// addMark replaces all marks if mark sets the time back. entryVersion is the format version of the mark's entry.
func (l *timeline) addMark(mark timeMark, entryVersion uint8) (isSetBack bool) {
	previousMs := l.getTimeMs(mark.stampMs)
	if isSetBack = mark.timeMs < previousMs; isSetBack {
		jump, setBackMs := l.lastJump, previousMs-mark.timeMs
		*l = timeline{}
		if entryVersion >= wire.FormatVersion5 && jump.toMs > jump.fromMs+setBackMs+minTimeJumpMs {
			l.lastJump = timeJump{jump.fromMs, jump.toMs - setBackMs}
		}
	} else if mark.timeMs-previousMs > minTimeJumpMs {
		l.lastJump = timeJump{previousMs, mark.timeMs}
	}
	l.marks = append(l.marks[max(len(l.marks)+1-maxTimeMarkCount, 0):], mark)
	return isSetBack
}

// dropMarksBefore keeps the marks that date the stamps from horizonMs on.
func (l *timeline) dropMarksBefore(horizonMs uint64) {
	for len(l.marks) > 1 && l.marks[1].stampMs <= horizonMs {
		l.marks = l.marks[1:]
	}
}

// dropTimesBefore leaves every stamp before stampMs without a time, and keeps the times of the others.
func (l *timeline) dropTimesBefore(stampMs uint64) {
	l.dropMarksBefore(stampMs)
	if !l.isEmpty() && l.marks[0].stampMs < stampMs {
		l.marks = append([]timeMark{{stampMs, l.getTimeMs(stampMs)}}, l.marks[1:]...)
	}
}

func (l *timeline) isEmpty() bool { return len(l.marks) == 0 }

func (l *timeline) appendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarints(buffer, l.lastJump.fromMs, l.lastJump.toMs, uint64(len(l.marks)))
	var previous timeMark
	for _, mark := range l.marks {
		buffer, previous = wire.AppendUvarints(buffer, mark.stampMs-previous.stampMs, mark.timeMs-previous.timeMs), mark
	}
	return buffer
}

func readTimeline(decoder *wire.Decoder) timeline {
	l := timeline{lastJump: timeJump{decoder.ReadUvarint(), decoder.ReadUvarint()}}
	var mark timeMark
	for count := decoder.ReadUvarint(); count > 0 && decoder.Err() == nil; count-- {
		mark = timeMark{mark.stampMs + decoder.ReadUvarint(), mark.timeMs + decoder.ReadUvarint()}
		l.marks = append(l.marks, mark)
	}
	// A jump always leaves a mark.
	if l.isEmpty() && l.lastJump != (timeJump{}) {
		decoder.Fail()
	}
	return l
}

// appliedTime is what readers know of the shard's time. It is immutable, and describes the first entry of the latest second.
type appliedTime struct {
	timeline
	// timeMs is the entry's time, or 0 if the shard has no mark.
	timeMs    uint64
	appliedAt time.Time
	// position covers the writes before the entry.
	position wire.Position
	version  uint8
}

// applyTime follows advanceClock, and precedes the commands of an entry. markMs is 0 if the entry has no mark.
func (r *Replica) applyTime(markMs uint64) {
	if markMs > 0 && r.timeline.addMark(timeMark{r.clockMs, markMs}, r.version) {
		r.manager.timeSetBackCount.Add(1)
	}
	if markMs > 0 || r.timeline.getTimeMs(r.clockMs)/1000 != r.appliedTime.Load().timeMs/1000 {
		r.timeline.dropMarksBefore(r.horizonMs)
		r.publishTime()
	}
}

// publishTime shows the applier's timeline to readers.
func (r *Replica) publishTime() {
	r.appliedTime.Store(&appliedTime{timeline: r.timeline, timeMs: r.timeline.getTimeMs(r.clockMs), appliedAt: time.Now(), position: r.position, version: r.version})
}

// GetTimeSetBackCount returns how often a replica of this node has applied an entry that set its shard's time back.
func (m *Manager) GetTimeSetBackCount() uint64 { return m.timeSetBackCount.Load() }
