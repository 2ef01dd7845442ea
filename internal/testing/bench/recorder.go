package bench

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/histogram"
)

// coalesceWindowUs is the interval within which writes of one generation share a timeline entry.
// The entry has the earliest time, so a latency is overstated by at most this much.
const coalesceWindowUs = 100

// phaseIndex identifies a phase. The latencies of phase 0 are not recorded.
type phaseIndex uint8

// queue passes values from any goroutines to the recorder's. Its size is bounded by the arrivals
// in one collectInterval.
type queue[T any] struct {
	mutex sync.Mutex
	items []T
	spare []T // Only the recorder uses it.
}

func (q *queue[T]) push(items ...T) {
	q.mutex.Lock()
	q.items = append(q.items, items...)
	q.mutex.Unlock()
}

// takeAll returns the queued values, which stay valid until the next call.
func (q *queue[T]) takeAll() []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items, q.spare = q.spare[:0], q.items
	return q.spare
}

// arrival says that an observer had everything up to generation at timeUs.
type arrival struct {
	observer   *observer
	generation uint64
	timeUs     int64
}

type timelineEntry struct {
	generation uint64
	startUs    int64
	writeCount uint32
	phase      phaseIndex
}

// timeline lists the state-changing writes to some keys of one shard that an observer has yet to cover.
type timeline struct {
	entries []timelineEntry
	// firstIndex is the index of entries[0] since the start of the run. Entries before sealedIndex
	// may have been consumed, so they cannot take more writes.
	firstIndex, sealedIndex int
	observers               []*observer
}

func (t *timeline) addWrite(write *outcome, startUs int64) {
	if write.phase == 0 || len(t.observers) == 0 {
		return
	}
	if last := len(t.entries) - 1; last >= 0 && t.firstIndex+last >= t.sealedIndex {
		entry := &t.entries[last]
		if entry.generation == write.generation && entry.phase == write.phase && uint64(startUs-entry.startUs) < coalesceWindowUs {
			entry.writeCount++
			return
		}
	}
	t.entries = append(t.entries, timelineEntry{write.generation, startUs, 1, write.phase})
}

// dropCoveredEntries frees the entries that every observer has consumed.
func (t *timeline) dropCoveredEntries() {
	t.sealedIndex = t.firstIndex + len(t.entries)
	covered := t.sealedIndex
	for _, o := range t.observers {
		covered = min(covered, o.nextIndex)
	}
	if count := covered - t.firstIndex; 2*count >= len(t.entries) {
		t.entries, t.firstIndex = t.entries[:copy(t.entries, t.entries[count:])], covered
	}
}

// observer measures when one consumer covers the writes of one timeline. Only the recorder uses its fields.
type observer struct {
	timeline *timeline
	shard    uint32
	// class is classDoorbell for an observer of doorbells.
	class     consumerClass
	nextIndex int
	// The latest arrival, which also covers writes whose acknowledgement comes after it.
	generation uint64
	timeUs     int64
}

// phaseLatencies is what the recorder knows about one phase.
type phaseLatencies struct {
	write, read histogram.Histogram
	// refusal has the writes of an overload that failed, of which unknownCount may have been applied.
	refusal      histogram.Histogram
	unknownCount uint64
	// byClass holds the apply latencies, and at classDoorbell the doorbell latencies.
	byClass      [classCount]histogram.Histogram
	applyByShard []histogram.Histogram
	// longestGapUs is the longest time for which a shard had a write waiting and acknowledged none.
	longestGapUs          int64
	lastAcknowledgementUs int64
	// slowestDoorbellUs covers every measured consumer on every shard, and is 0 below minSlowestDoorbellUs.
	slowestDoorbellUs int64
}

// recorder computes latencies off the writers' and consumers' goroutines, which only push to queues.
type recorder struct {
	clock
	timelineIndexer
	// fetchReport returns the writers' outcomes since its last call.
	fetchReport       func() WriterReport
	acknowledgedCount atomic.Uint64
	slowestDoorbells  *slowestDoorbells

	mutex           sync.Mutex // Guards the fields below.
	arrivalQueues   []*queue[arrival]
	arrivalsByShard [][]arrival
	// applyTimelines start at the scheduled send and are indexed by getTimelineIndex, like lastGenerations. A timeline is nil
	// until it has an observer, since spread depots have millions that only other workers observe.
	applyTimelines  []*timeline
	lastGenerations []uint64
	// doorbellTimelines start at the acknowledgement and are indexed by shard.
	doorbellTimelines []timeline
	// openTimelines are those with entries. Spread depots have millions of others.
	openTimelines         []*timeline
	lastAcknowledgementUs []int64
	// firstAcknowledgementUs has, by shard, the first since watchFirstWrites, or 0.
	firstAcknowledgementUs []int64
	phases                 []*phaseLatencies
	samples                []histogram.Sample // Reused by recordCoveredWrites.
}

func newRecorder(indexer timelineIndexer, fetchReport func() WriterReport) *recorder {
	shardCount := indexer.shardCount
	return &recorder{
		clock: clock{time.Now()}, timelineIndexer: indexer, fetchReport: fetchReport,
		arrivalsByShard:        make([][]arrival, shardCount),
		applyTimelines:         make([]*timeline, indexer.countTimelines()),
		lastGenerations:        make([]uint64, indexer.countTimelines()),
		doorbellTimelines:      make([]timeline, shardCount),
		lastAcknowledgementUs:  make([]int64, shardCount),
		firstAcknowledgementUs: make([]int64, shardCount),
		phases:                 []*phaseLatencies{nil},
		slowestDoorbells:       newSlowestDoorbells(shardCount),
	}
}

func (r *recorder) addPhase() phaseIndex {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.phases = append(r.phases, &phaseLatencies{applyByShard: make([]histogram.Histogram, r.shardCount)})
	return phaseIndex(len(r.phases) - 1)
}

func (r *recorder) addArrivalQueue() *queue[arrival] {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	arrivals := &queue[arrival]{}
	r.arrivalQueues = append(r.arrivalQueues, arrivals)
	return arrivals
}

// addObserver returns an observer of the writes that are acknowledged from now on.
func (r *recorder) addObserver(class consumerClass, group dataset.Group, shard uint32) *observer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	line := &r.doorbellTimelines[shard]
	if class != classDoorbell {
		index := r.getTimelineIndex(group, shard)
		if r.applyTimelines[index] == nil {
			r.applyTimelines[index] = new(timeline)
		}
		line = r.applyTimelines[index]
	}
	added := &observer{timeline: line, shard: shard, class: class, nextIndex: line.firstIndex + len(line.entries)}
	line.observers = append(line.observers, added)
	return added
}

// removeObserver ends the measurement of o, which may be nil. Writes that it has not covered are left out.
func (r *recorder) removeObserver(o *observer) {
	if o == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	o.nextIndex = math.MaxInt
}

// collect processes everything that is queued.
func (r *recorder) collect() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// Arrivals are taken first, so that the acknowledgements are at least as recent. An observer remembers only
	// its latest arrival, so a write that was reported late would be timed by that one, not the first that covered it.
	for _, arrivals := range r.arrivalQueues {
		for _, next := range arrivals.takeAll() {
			r.arrivalsByShard[next.observer.shard] = append(r.arrivalsByShard[next.observer.shard], next)
		}
	}
	r.collectOutcomes()
	r.slowestDoorbells.collect(r.phases, r.getTimeUs())
	r.openTimelines = slices.DeleteFunc(r.openTimelines, func(line *timeline) bool {
		line.dropCoveredEntries()
		return len(line.entries) == 0
	})
}

func (r *recorder) addWrite(line *timeline, write *outcome, startUs int64) {
	wasOpen := len(line.entries) > 0
	if line.addWrite(write, startUs); !wasOpen && len(line.entries) > 0 {
		r.openTimelines = append(r.openTimelines, line)
	}
}

func (r *recorder) addAppliedWrite(timelineIndex int, write *outcome) {
	r.lastGenerations[timelineIndex] = max(r.lastGenerations[timelineIndex], write.generation)
	if line := r.applyTimelines[timelineIndex]; line != nil {
		r.addWrite(line, write, write.scheduledUs)
	}
}

// collectOutcomes times a shard's arrivals right after its outcomes, while its timelines and histogram are in the cache.
func (r *recorder) collectOutcomes() {
	report := r.fetchReport()
	acknowledgedCount := report.BulkWriteCount
	for shard, arrivals := range r.arrivalsByShard {
		if shard < len(report.Outcomes) {
			acknowledgedCount += r.addOutcomes(shard, report.Outcomes[shard])
		}
		for _, next := range arrivals {
			r.recordCoveredWrites(next.observer, next.generation, next.timeUs)
		}
		r.arrivalsByShard[shard] = arrivals[:0]
	}
	r.acknowledgedCount.Add(acknowledgedCount)
}

func (r *recorder) addOutcomes(shard int, encoded []byte) (acknowledgedCount uint64) {
	for next := range decodeOutcomes(encoded) {
		if phase := r.phases[next.phase]; phase != nil {
			phase.recordOutcome(&next, r.lastAcknowledgementUs[shard])
		}
		if next.kind == outcomeWrite {
			acknowledgedCount++
			r.firstAcknowledgementUs[shard] = cmp.Or(r.firstAcknowledgementUs[shard], next.endUs)
			r.lastAcknowledgementUs[shard] = max(r.lastAcknowledgementUs[shard], next.endUs)
		}
		if next.changesState {
			r.slowestDoorbells.addWrite(shard, &next)
			r.addWrite(&r.doorbellTimelines[shard], &next, next.endUs)
			r.addAppliedWrite(shard, &next)
			if next.group != dataset.AllKeys {
				r.addAppliedWrite(r.getTimelineIndex(next.group, uint32(shard)), &next)
			}
		}
	}
	return acknowledgedCount
}

// recordOutcome takes the time of the previous acknowledgement on the outcome's shard.
func (p *phaseLatencies) recordOutcome(next *outcome, previousUs int64) {
	switch latencyUs := next.endUs - next.scheduledUs; next.kind {
	case outcomeWrite:
		p.write.Record(latencyUs, 1)
		p.longestGapUs = max(p.longestGapUs, next.endUs-max(next.scheduledUs, previousUs))
		p.lastAcknowledgementUs = max(p.lastAcknowledgementUs, next.endUs)
	case outcomeRead:
		p.read.Record(latencyUs, 1)
	case outcomeUnknown:
		p.unknownCount++
		fallthrough
	case outcomeRefused:
		p.refusal.Record(latencyUs, 1)
	case outcomeFurtherKey:
	}
}

// recordCoveredWrites records a latency for every write up to generation, including those that a
// later write superseded before the consumer's diff.
func (r *recorder) recordCoveredWrites(o *observer, generation uint64, timeUs int64) {
	line := o.timeline
	for o.nextIndex < line.firstIndex+len(line.entries) {
		// A run of entries shares its phase and the arrival that first covered it.
		entries := line.entries[o.nextIndex-line.firstIndex:]
		phase, minGeneration, maxGeneration, endUs := entries[0].phase, o.generation+1, generation, timeUs
		if entries[0].generation <= o.generation {
			minGeneration, maxGeneration, endUs = 0, min(generation, o.generation), o.timeUs
		}
		samples := r.samples[:0]
		for index := range entries {
			entry := &entries[index]
			if entry.phase != phase || entry.generation < minGeneration || entry.generation > maxGeneration {
				break
			}
			samples = append(samples, histogram.Sample{StartUs: entry.startUs, Count: entry.writeCount})
		}
		if len(samples) == 0 {
			break
		}
		r.samples, o.nextIndex = samples, o.nextIndex+len(samples)
		r.phases[phase].byClass[o.class].RecordSince(samples, endUs)
		if o.class != classDoorbell {
			r.phases[phase].applyByShard[o.shard].RecordSince(samples, endUs)
		}
	}
	if generation > o.generation {
		o.generation, o.timeUs = generation, timeUs
	}
}

// finish records the remaining writes. One that an observer never covered counts as covered now.
func (r *recorder) finish() {
	r.collect()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	nowUs := r.getTimeUs()
	for _, line := range r.openTimelines {
		for _, o := range line.observers {
			r.recordCoveredWrites(o, math.MaxUint64, nowUs)
		}
	}
}

// getLastGenerations returns, by timeline index, the generation of the last acknowledged change.
func (r *recorder) getLastGenerations() []uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.collectOutcomes()
	return slices.Clone(r.lastGenerations)
}

// watchFirstWrites returns a function that tells when the last of shards first acknowledged a write after
// the last collection, and whether all of them have.
func (r *recorder) watchFirstWrites() func(shards []uint32) (lastTime time.Time, isComplete bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	clear(r.firstAcknowledgementUs)
	return func(shards []uint32) (time.Time, bool) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		lastUs, isComplete := int64(0), true
		for _, shard := range shards {
			lastUs, isComplete = max(lastUs, r.firstAcknowledgementUs[shard]), isComplete && r.firstAcknowledgementUs[shard] != 0
		}
		return r.origin.Add(time.Duration(lastUs) * time.Microsecond), isComplete
	}
}
