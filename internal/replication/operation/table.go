package operation

import (
	"bytes"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/base/invariants"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// These constants decide replicated state, so changing one needs a new entry version.
const (
	// maxTableBytes bounds a table. Only an undo may use more than maxPlainBytes, so a full table can still be reverted.
	maxTableBytes = 8 << 20
	maxPlainBytes = maxTableBytes / 4 * 3
	recordBytes   = 128
	spanBytes     = 16
)

// span is the generations after previous and up to last: those of consecutive steps with no other root in between.
type span struct{ previous, last uint64 }

// spanList is in ascending order. A copy does not see later additions.
type spanList struct {
	closed []span
	// latest is zero if the list is empty.
	latest span
}

func (l *spanList) isEmpty() bool { return l.latest == span{} }

func (l *spanList) add(next span) {
	if !l.isEmpty() && l.latest.last == next.previous {
		l.latest.last = next.last
		return
	}
	if !l.isEmpty() {
		l.closed = append(l.closed, l.latest)
	}
	l.latest = next
}

func (l *spanList) contains(generation uint64) bool {
	if generation > l.latest.previous {
		return generation <= l.latest.last
	}
	index := sort.Search(len(l.closed), func(index int) bool { return l.closed[index].last >= generation })
	return index < len(l.closed) && l.closed[index].previous < generation
}

// clip returns the generations up to last.
func (l *spanList) clip(last uint64) (clipped spanList) {
	if l.latest.previous >= last {
		count := sort.Search(len(l.closed), func(index int) bool { return l.closed[index].previous >= last })
		if count == 0 {
			return clipped
		}
		return spanList{l.closed[:count-1], span{l.closed[count-1].previous, min(l.closed[count-1].last, last)}}
	}
	return spanList{l.closed, span{l.latest.previous, min(l.latest.last, last)}}
}

// historyState says what a record knows of its operation's changes. It only advances.
type historyState uint8

const (
	// unwritten means that no step has written a version on this shard.
	unwritten historyState = iota
	// revertible means that spans has every step, and that the root at origin is retained.
	revertible
	// irrevertible means that the root at origin has expired. Only an undo still has spans.
	irrevertible
)

// record is the state of one operation on one shard.
type record struct {
	// Header is that of the last applied command, without its FenceIndex. result belongs to it.
	Header
	result Result
	// isEnded is true if a later Begin has ended the run.
	isEnded bool
	usedMs  uint64

	changedCount, revertedCount uint64
	history                     historyState
	// origin is the root that the first step superseded, at originSupersededMs.
	origin             wire.Position
	originSupersededMs uint64
	spans              spanList
}

func (r *record) getSize() int {
	return recordBytes + len(r.result.LastKey) + spanBytes*len(r.spans.closed)
}

// getExpiryMs returns the horizon beyond which Expire changes r.
func (r *record) getExpiryMs() uint64 {
	if r.history == revertible {
		return r.originSupersededMs
	}
	return r.usedMs
}

// Table holds the operations of one shard. One goroutine calls Apply, Expire and AppendTo; any may call the other methods.
type Table struct {
	// mutex is held to change the table, and to read it on another goroutine.
	mutex   sync.Mutex
	records map[ID]*record
	// fenceIndex is the log index of the last Begin, or of the last expiry of a record, which forgets what its run has applied.
	fenceIndex uint64

	// byteCount is derived from records, and nextExpiryMs is at most the least getExpiryMs.
	byteCount    int
	nextExpiryMs uint64
}

// NewTable returns the table of a new shard.
func NewTable() *Table { return &Table{records: map[ID]*record{}, nextExpiryMs: math.MaxUint64} }

// Outcome is the answer to a command.
type Outcome struct {
	Result
	FenceIndex uint64
	// IsFenced is true if the command had no effect because its FenceIndex is outdated.
	IsFenced bool
	// IsRecorded is true if the table knows which commands of the run it has applied.
	IsRecorded bool
	// Refusal is set if the command had no effect for another reason.
	Refusal *apierror.Error
}

// Status is what a table has recorded of one operation.
type Status struct {
	IsRecorded                              bool
	FenceIndex, ChangedCount, RevertedCount uint64
}

// GetStatus returns the status of the operation with id.
func (t *Table) GetStatus(id ID) Status {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found := t.records[id]; found != nil {
		return Status{true, t.fenceIndex, found.changedCount, found.revertedCount}
	}
	return Status{FenceIndex: t.fenceIndex}
}

// FindSteps reports for each of generations, which are in ascending order and were published at stampsMs, whether its root may be
// a step. For a record that has dropped its spans, that is every root between its origin and its last command.
func (t *Table) FindSteps(generations, stampsMs []uint64) []bool {
	isStep := make([]bool, len(generations))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, current := range t.records {
		index, _ := slices.BinarySearch(generations, current.origin.Generation+1)
		for ; current.history == irrevertible && !current.IsUndo && index < len(generations) && stampsMs[index] <= current.usedMs; index++ {
			isStep[index] = true
		}
		for ; index < len(generations) && generations[index] <= current.spans.latest.last; index++ {
			isStep[index] = isStep[index] || current.spans.contains(generations[index])
		}
	}
	return isStep
}

// GetRestoreEnd returns the shard clock at the end of the last restore. It is math.MaxUint64 while that is incomplete.
func (t *Table) GetRestoreEnd() (clockMs uint64, isRestored bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	start, end := t.records[wire.RestoreStartID], t.records[wire.RestoreEndID]
	switch {
	case start != nil && (end == nil || start.usedMs > end.usedMs):
		return math.MaxUint64, true
	case end != nil:
		return end.usedMs, true
	}
	return 0, false
}

// RecordUpgrade adds the record of wire.UpgradeID, unless the table is full.
func (t *Table) RecordUpgrade(clockMs uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byteCount+recordBytes <= maxTableBytes {
		t.recordCommand(&Header{ID: wire.UpgradeID}, Entry{ClockMs: clockMs}, Result{}, false)
	}
}

// FindOutcome answers a command that no later state of the table would execute: a repetition, or one that is fenced or whose run has ended.
func (t *Table) FindOutcome(header *Header) (outcome Outcome, isFound bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The sender has seen a later state than this one.
	if header.FenceIndex > t.fenceIndex {
		return outcome, false
	}
	return t.findOutcome(header)
}

func (t *Table) findOutcome(header *Header) (outcome Outcome, isFound bool) {
	found := t.records[header.ID]
	isBegin, isSameRun := header.Sequence == 0, found != nil && found.RunID == header.RunID
	outcome = Outcome{FenceIndex: t.fenceIndex, IsRecorded: isSameRun}
	switch {
	case found != nil && (found.IsUndo != header.IsUndo || found.Target != header.Target):
		outcome.Refusal = apierror.New(apierror.InvalidArgument, "operation %s began with another revert target; use a new ID", header.ID)
	case isSameRun && header.Sequence == found.Sequence && (!isBegin || !found.isEnded):
		outcome.Result = found.result
	case isSameRun && header.Sequence < found.Sequence:
		outcome.Refusal = apierror.New(apierror.InvalidArgument, "operation %s: expected a step after %d, actual %d", header.ID, found.Sequence, header.Sequence)
	case isSameRun && found.isEnded && found.IsUndo:
		outcome.Refusal = apierror.New(apierror.ConditionFailed, "undo %s has ended, because its target is being continued or the undo is being reverted", header.ID)
	case isSameRun && found.isEnded:
		outcome.Refusal = apierror.New(apierror.ConditionFailed, "operation %s has ended, because it is being reverted", header.ID)
	case found != nil && !isSameRun && !isBegin:
		outcome.Refusal = apierror.New(apierror.ConditionFailed, "this run of operation %s has ended, because a later one has begun", header.ID)
	case isBegin && found == nil && header.Target.isRange():
		// This Begin ends no run, so it is harmless even if its sender has died.
		return outcome, false
	case header.FenceIndex != t.fenceIndex:
		outcome.IsFenced = true
	default:
		return outcome, false
	}
	return outcome, true
}

// Entry describes the log entry of a command.
type Entry struct {
	// Previous is the position of the published root that precedes the entry.
	Previous       wire.Position
	Index, ClockMs uint64
}

// Apply executes command at most once. For a step it calls write, which stages the changes, returns their counts,
// and reports whether they leave a version. The entry must then become a root. An error is that of write.
func (t *Table) Apply(command *Command, entry Entry, write func() (_ Result, hasVersions bool, _ error)) (Outcome, error) {
	outcome, isFound := t.findOutcome(&command.Header)
	if isFound {
		return outcome, nil
	}
	if command.IsSelected && command.ExpectedPosition != entry.Previous {
		outcome.Refusal = apierror.New(apierror.Unavailable, "the keys of the step were selected at position %s, actual %s", command.ExpectedPosition, entry.Previous)
		return outcome, nil
	}
	if outcome.Refusal = t.checkSpace(command); outcome.Refusal != nil {
		return outcome, nil
	}
	var result Result
	var hasVersions bool
	if command.Sequence > 0 {
		var err error
		if result, hasVersions, err = write(); err != nil {
			return outcome, err
		}
		result.SkippedCount, result.LastKey = result.SkippedCount+command.SkippedCount, append([]byte(nil), command.LastKey...)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if command.Sequence == 0 {
		t.endConflictingRuns(&command.Header)
		t.fenceIndex = entry.Index
	}
	t.recordCommand(&command.Header, entry, result, hasVersions)
	return Outcome{Result: result, FenceIndex: t.fenceIndex, IsRecorded: true}, nil
}

// checkSpace allows for the most that command can add.
func (t *Table) checkSpace(command *Command) *apierror.Error {
	limit := maxPlainBytes
	if command.IsUndo {
		limit = maxTableBytes
	}
	if t.byteCount+recordBytes+spanBytes+len(command.LastKey) <= limit {
		return nil
	}
	return apierror.New(apierror.Overloaded, "the shard's records of %d bulk writes have %d bytes, limit is %d; they expire with the retention period",
		len(t.records), t.byteCount, limit)
}

// endConflictingRuns ends the run of the operation that header reverts, and those of the undos of the one that it continues.
func (t *Table) endConflictingRuns(header *Header) {
	if reverted := t.records[header.Target.ID]; reverted != nil {
		reverted.isEnded = true
	}
	if t.records[header.ID] == nil {
		return
	}
	for _, other := range t.records {
		other.isEnded = other.isEnded || other.Target.ID == header.ID
	}
}

// recordCommand also creates the record for a step, since that of a live run expires if it leaves the shard unused.
func (t *Table) recordCommand(header *Header, entry Entry, result Result, hasVersions bool) {
	current := t.records[header.ID]
	if current == nil {
		current = &record{}
		t.records[header.ID] = current
	} else {
		t.byteCount -= current.getSize()
	}
	current.Header, current.result, current.isEnded, current.usedMs = *header, result, false, entry.ClockMs
	current.FenceIndex = 0
	current.changedCount += result.ChangedCount
	if reverted := t.records[header.Target.ID]; reverted != nil {
		reverted.revertedCount += result.ChangedCount
	}
	if hasVersions && current.history == unwritten {
		current.history, current.origin, current.originSupersededMs = revertible, entry.Previous, entry.ClockMs
	}
	if hasVersions && (current.history == revertible || current.IsUndo) {
		invariants.Assertf(current.spans.latest.last <= entry.Previous.Generation && entry.Previous.Generation < entry.Index,
			"operation %s: the step from generation %d to %d does not follow the span %v", header.ID, entry.Previous.Generation, entry.Index, current.spans.latest)
		current.spans.add(span{entry.Previous.Generation, entry.Index})
	}
	t.addToTotals(current)
	invariants.Assertf(t.byteCount <= maxTableBytes, "the operations have %d bytes, limit is %d", t.byteCount, maxTableBytes)
}

func (t *Table) addToTotals(added *record) {
	t.byteCount, t.nextExpiryMs = t.byteCount+added.getSize(), min(t.nextExpiryMs, added.getExpiryMs())
}

// Expire drops what no root that was superseded at or after horizonMs needs. It belongs to the log entry at index.
func (t *Table) Expire(horizonMs, index uint64) {
	if horizonMs <= t.nextExpiryMs {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byteCount, t.nextExpiryMs = 0, math.MaxUint64
	for id, current := range t.records {
		if current.usedMs < horizonMs {
			delete(t.records, id)
			t.fenceIndex = index
			continue
		}
		if current.history == revertible && current.originSupersededMs < horizonMs {
			current.history = irrevertible
			if !current.IsUndo {
				current.spans = spanList{}
			}
		}
		t.addToTotals(current)
	}
}

// IsEmpty reports whether t equals NewTable().
func (t *Table) IsEmpty() bool { return t.fenceIndex == 0 && len(t.records) == 0 }

// AppendTo appends the input of ReadTable.
func (t *Table) AppendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarints(buffer, t.fenceIndex, uint64(len(t.records)))
	for _, r := range t.records {
		buffer = wire.AppendUvarints(r.appendTo(buffer), r.result.ChangedCount, r.result.ReplacedCount, r.result.SkippedCount)
		buffer = append(appendBool(wire.AppendBytes(buffer, r.result.LastKey), r.isEnded), byte(r.history))
		buffer = wire.AppendUvarints(buffer, r.usedMs, r.changedCount, r.revertedCount, r.origin.Epoch, r.origin.Generation, r.originSupersededMs)
		buffer = r.spans.appendTo(buffer, r.origin.Generation)
	}
	return buffer
}

// appendTo appends each span as its length and its distance from the previous one, or from start. A length of 0 ends the list.
func (l *spanList) appendTo(buffer []byte, start uint64) []byte {
	for _, closed := range l.closed {
		buffer, start = wire.AppendUvarints(buffer, closed.last-closed.previous, closed.previous-start), closed.last
	}
	if !l.isEmpty() {
		buffer = wire.AppendUvarints(buffer, l.latest.last-l.latest.previous, l.latest.previous-start)
	}
	return append(buffer, 0)
}

// ReadTable is the inverse of Table.AppendTo. The result does not alias the decoder's data.
func ReadTable(decoder *wire.Decoder) *Table {
	t := NewTable()
	t.fenceIndex = decoder.ReadUvarint()
	for count := decoder.ReadUvarint(); count > 0 && decoder.Err() == nil; count-- {
		r := &record{Header: readHeader(decoder), result: Result{decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint(), nil}}
		if lastKey := decoder.ReadBytes(); len(lastKey) > 0 {
			r.result.LastKey = bytes.Clone(lastKey)
		}
		r.isEnded, r.history = readBool(decoder), historyState(decoder.ReadUint8())
		r.usedMs, r.changedCount, r.revertedCount = decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()
		r.origin, r.originSupersededMs = decoder.ReadPosition(), decoder.ReadUvarint()
		for end, length := r.origin.Generation, decoder.ReadUvarint(); length > 0; length = decoder.ReadUvarint() {
			previous := end + decoder.ReadUvarint()
			if previous < end || previous+length < previous {
				decoder.Fail()
			}
			end = previous + length
			r.spans.add(span{previous, end})
		}
		if r.history > irrevertible || t.records[r.ID] != nil {
			decoder.Fail()
		}
		t.records[r.ID] = r
		t.addToTotals(r)
	}
	return t
}
