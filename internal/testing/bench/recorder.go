package bench

import (
	"cmp"
	"math"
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

// acknowledgement is a successful write.
type acknowledgement struct {
	generation                  uint64
	scheduledUs, acknowledgedUs int64
	group                       dataset.Group
	phase                       phaseIndex
	changesState                bool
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
	lastGeneration          uint64
	observers               []*observer
}

func (t *timeline) addWrite(write *acknowledgement, startUs int64) {
	t.lastGeneration = max(t.lastGeneration, write.generation)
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
	if len(t.entries) == 0 {
		return
	}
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
	write histogram.Histogram
	// byClass holds the apply latencies, and at classDoorbell the doorbell latencies.
	byClass      [classCount]histogram.Histogram
	applyByShard []histogram.Histogram
	// longestGapUs is the longest time for which a shard had a write waiting and acknowledged none.
	longestGapUs          int64
	lastAcknowledgementUs int64
}

// recorder computes latencies off the writers' and consumers' goroutines, which only push to queues.
type recorder struct {
	origin     time.Time
	shardCount int
	// acknowledgements is indexed by shard.
	acknowledgements  []queue[acknowledgement]
	acknowledgedCount atomic.Uint64
	// reportedUntilUs is the time up to which a writer process has reported its acknowledgements, or
	// 0 if none is writing.
	reportedUntilUs atomic.Int64

	mutex         sync.Mutex // Guards the fields below.
	arrivalQueues []*queue[arrival]
	// heldArrivals are later than reportedUntilUs. Each observer's are in order.
	heldArrivals []arrival
	// applyTimelines start at the scheduled send and are indexed by getTimelineIndex.
	applyTimelines []timeline
	// doorbellTimelines start at the acknowledgement and are indexed by shard.
	doorbellTimelines     []timeline
	lastAcknowledgementUs []int64
	phases                []*phaseLatencies
}

func newRecorder(shardCount, depotCount int) *recorder {
	return &recorder{
		origin: time.Now(), shardCount: shardCount,
		acknowledgements:      make([]queue[acknowledgement], shardCount),
		applyTimelines:        make([]timeline, 2*shardCount+depotCount),
		doorbellTimelines:     make([]timeline, shardCount),
		lastAcknowledgementUs: make([]int64, shardCount),
		phases:                []*phaseLatencies{nil},
	}
}

func (r *recorder) getTimeUs() int64 { return time.Since(r.origin).Microseconds() }

// getTimelineIndex numbers the pairs of a group and one of its shards. For AllKeys it is the shard.
func (r *recorder) getTimelineIndex(group dataset.Group, shard uint32) int {
	if group >= dataset.FirstDepotGroup {
		return 2*r.shardCount + int(group-dataset.FirstDepotGroup)
	}
	return int(group)*r.shardCount + int(shard)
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
		line = &r.applyTimelines[r.getTimelineIndex(group, shard)]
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
	// Arrivals are taken first, so that the acknowledgements are at least as recent.
	for _, arrivals := range r.arrivalQueues {
		arrivals.takeAll()
	}
	untilUs := cmp.Or(r.reportedUntilUs.Load(), math.MaxInt64)
	r.collectAcknowledgements()
	held := r.heldArrivals
	r.heldArrivals = held[:0]
	r.recordArrivals(held, untilUs)
	for _, arrivals := range r.arrivalQueues {
		r.recordArrivals(arrivals.spare, untilUs)
	}
	r.forEachTimeline((*timeline).dropCoveredEntries)
}

// recordArrivals holds back those after untilUs. An observer remembers only its latest arrival, so a
// write that is reported later would be timed by that one instead of the first that covered it.
func (r *recorder) recordArrivals(arrivals []arrival, untilUs int64) {
	for _, next := range arrivals {
		if next.timeUs > untilUs {
			r.heldArrivals = append(r.heldArrivals, next)
		} else {
			r.recordCoveredWrites(next.observer, next.generation, next.timeUs)
		}
	}
}

func (r *recorder) forEachTimeline(visit func(*timeline)) {
	for _, timelines := range [][]timeline{r.applyTimelines, r.doorbellTimelines} {
		for index := range timelines {
			visit(&timelines[index])
		}
	}
}

func (r *recorder) collectAcknowledgements() {
	for shard := range r.acknowledgements {
		writes := r.acknowledgements[shard].takeAll()
		r.acknowledgedCount.Add(uint64(len(writes)))
		for index := range writes {
			write := &writes[index]
			if phase := r.phases[write.phase]; phase != nil {
				phase.write.Record(write.acknowledgedUs-write.scheduledUs, 1)
				phase.longestGapUs = max(phase.longestGapUs, write.acknowledgedUs-max(write.scheduledUs, r.lastAcknowledgementUs[shard]))
				phase.lastAcknowledgementUs = max(phase.lastAcknowledgementUs, write.acknowledgedUs)
			}
			r.lastAcknowledgementUs[shard] = write.acknowledgedUs
			if write.changesState {
				r.doorbellTimelines[shard].addWrite(write, write.acknowledgedUs)
				r.applyTimelines[shard].addWrite(write, write.scheduledUs)
				if write.group != dataset.AllKeys {
					r.applyTimelines[r.getTimelineIndex(write.group, uint32(shard))].addWrite(write, write.scheduledUs)
				}
			}
		}
	}
}

// recordCoveredWrites records a latency for every write up to generation, including those that a
// later write superseded before the consumer's diff.
func (r *recorder) recordCoveredWrites(o *observer, generation uint64, timeUs int64) {
	line := o.timeline
	for ; o.nextIndex < line.firstIndex+len(line.entries); o.nextIndex++ {
		entry := &line.entries[o.nextIndex-line.firstIndex]
		if entry.generation > generation {
			break
		}
		latencyUs := timeUs - entry.startUs
		if entry.generation <= o.generation {
			latencyUs = o.timeUs - entry.startUs
		}
		phase := r.phases[entry.phase]
		phase.byClass[o.class].Record(latencyUs, uint64(entry.writeCount))
		if o.class != classDoorbell {
			phase.applyByShard[o.shard].Record(latencyUs, uint64(entry.writeCount))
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
	r.forEachTimeline(func(line *timeline) {
		for _, o := range line.observers {
			r.recordCoveredWrites(o, math.MaxUint64, nowUs)
		}
	})
}

// getLastGenerations returns, by timeline index, the generation of the last acknowledged change.
func (r *recorder) getLastGenerations() []uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.collectAcknowledgements()
	generations := make([]uint64, len(r.applyTimelines))
	for index := range generations {
		generations[index] = r.applyTimelines[index].lastGeneration
	}
	return generations
}
