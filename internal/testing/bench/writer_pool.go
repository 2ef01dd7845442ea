package bench

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

// In an unscheduled load, these bound the unacknowledged bytes of one writer, and of all writers on one shard.
const maxWriterWindowBytes, maxShardWindowBytes = 4 << 20, 16 << 20

// writerPool sends all of a worker's writes, and keeps the record that every answer is checked against.
// Its exported methods are called through net/rpc; see writer_process.go. TakeReport may run concurrently
// with the others, which the workload calls one at a time.
type writerPool struct {
	plan
	clock
	timelineIndexer
	ctx     context.Context
	writers []*writer
	mix     dataset.Mix
	// tracksKeys is true if the scheduled traffic needs to know each key's unacknowledged writes.
	tracksKeys      bool
	bulkWindowBytes int
	// shards is indexed by shard.
	shards                   []shardRecord
	violations, failedWrites problemLog
	reorderedCount           atomic.Uint64
	// In real-size, initialDigests describes the initial records by timeline index, and hasJournal is set once they are written.
	initialDigests []RangeDigests
	hasJournal     bool

	// segments are those of the scheduled load that is running, if any.
	segments []*loadSegment
	senders  *errgroup.Group

	// reportMutex guards the fields below.
	reportMutex       sync.Mutex
	slowestBulkWindow time.Duration
	taken             writerOutcomes
	sorter            outcomeSorter
}

// shardRecord is kept for the whole run.
type shardRecord struct {
	mutex          sync.Mutex // Guards journal.
	journal        []journalEntry
	hasFailedWrite atomic.Bool
}

// newWriterPool returns a pool that works until ctx ends. Call closeConnections, also after an error.
func newWriterPool(ctx context.Context, runPlan plan, origin time.Time, store Store) (*writerPool, error) {
	options := &runPlan.options
	p := &writerPool{
		plan: runPlan, clock: clock{origin}, timelineIndexer: runPlan.getTimelineIndexer(),
		ctx: ctx, mix: runPlan.definition.mix, shards: make([]shardRecord, runPlan.info.ShardCount),
		bulkWindowBytes: min(maxWriterWindowBytes, maxShardWindowBytes*len(runPlan.ownedShards)/options.WriterCount),
	}
	if options.DeleteHeavy {
		p.mix.Insert, p.mix.Delete = 40, 40
	}
	p.tracksKeys = p.mix.Conditional > 0 || p.definition.hasReads
	traffic := dataset.Traffic{
		RecordCount: options.RecordCount, ZipfShare: zipfShares[options.KeyDistribution], Shards: p.ownedShards,
		IsPartitioned: options.PartitionedWriters || p.definition.hasPartitionedWriters,
	}
	for index, generator := range p.data.NewGenerators(traffic, options.WriterCount) {
		if generator.Share == 0 {
			continue
		}
		connection, err := store.Connect(ConnectOptions{})
		if err != nil {
			return p, err
		}
		p.writers = append(p.writers, &writer{
			pool: p, index: index, generator: generator, connection: connection,
			// Writers with equal shares would otherwise round a small backlog in the same direction.
			backlogCount: float64(index)/float64(options.WriterCount) - 0.5,
			activeKeys:   newActiveKeyTable(), divergedKeys: map[uint32]bool{},
			shardOrders: make([]shardOrder, len(p.shards)), earlyCompletions: map[writeID]completion{},
		})
	}
	return p, p.forEachWriter(func(w *writer) error {
		if p.mix.Batch > 0 {
			w.generator.PrepareBatches()
		}
		return nil
	})
}

func (p *writerPool) closeConnections() {
	_ = p.forEachWriter(func(w *writer) error { return w.connection.Close() })
}

func (p *writerPool) forEachWriter(action func(*writer) error) error {
	var group errgroup.Group
	for _, w := range p.writers {
		group.Go(func() error { return action(w) })
	}
	return group.Wait()
}

// WriterReport holds what has happened to the writers since their last report.
type WriterReport struct {
	// Outcomes has, by shard, the encoded outcomes in the order of their generations.
	Outcomes       [][]byte
	BulkWriteCount uint64
	// Violations, FailedWrites and ReorderedCount are cumulative.
	Violations, FailedWrites problemList
	ReorderedCount           uint64
	// SlowestBulkWindow bounds the latency of every unscheduled write so far.
	SlowestBulkWindow time.Duration
	// CPUTime is cumulative, of the writers' whole process.
	CPUTime time.Duration
}

func (p *writerPool) recordBulkWindow(start time.Time) {
	duration := time.Since(start)
	p.reportMutex.Lock()
	defer p.reportMutex.Unlock()
	p.slowestBulkWindow = max(p.slowestBulkWindow, duration)
}

// TakeReport includes every outcome from before its call.
func (p *writerPool) TakeReport(_ bool, report *WriterReport) error {
	p.reportMutex.Lock()
	defer p.reportMutex.Unlock()
	*report = WriterReport{SlowestBulkWindow: p.slowestBulkWindow}
	for _, w := range p.writers {
		w.swapOutcomes(&p.taken)
		report.BulkWriteCount += p.taken.bulkWriteCount
		p.sorter.addOutcomes(p.taken.outcomes, len(p.shards))
	}
	report.Outcomes, report.ReorderedCount = p.sorter.encodeByShard(len(p.shards)), p.reorderedCount.Load()
	report.Violations, report.FailedWrites, report.CPUTime = p.violations.getProblems(), p.failedWrites.getProblems(), readProcessCPUTime()
	return nil
}

// WriteRecords writes the initial records, which are in no order of their keys.
func (p *writerPool) WriteRecords(_ bool, _ *bool) error {
	if !p.definition.isRealSize {
		return p.forEachWriter(func(w *writer) error { return w.sendBulk(p.ctx, w.generator.ListRecords(), false) })
	}
	p.initialDigests = make([]RangeDigests, p.countTimelines())
	if err := p.forEachWriter(func(w *writer) error { return w.sendBulk(p.ctx, w.digestRecords(w.generator.ListRecords()), true) }); err != nil {
		return err
	}
	p.hasJournal = true
	return nil
}

// WriteBacklog sends this worker's share of writeCount single-key writes, without a schedule or conditions.
func (p *writerPool) WriteBacklog(writeCount int, _ *bool) error {
	mix := p.mix
	if p.definition.isRealSize {
		mix = dataset.AgingMix
	}
	mix.Conditional, mix.Batch, mix.IsUniform = 0, 0, p.options.HasUniformBacklog
	return p.forEachWriter(func(w *writer) error {
		share := w.generator.Share
		if mix.IsUniform {
			share = w.generator.UniformShare
		}
		w.backlogCount += float64(writeCount) * share
		return w.sendBulk(p.ctx, func(yield func(dataset.Operation) bool) {
			for ; w.backlogCount >= 0.5; w.backlogCount-- {
				w.operations = w.generator.DrawWrite(&mix, w.operations)
				if !yield(w.operations[0]) {
					return
				}
			}
		}, p.definition.isRealSize)
	})
}

// SwitchLoad starts the scheduled load, or continues it without a pause as request says.
func (p *writerPool) SwitchLoad(request LoadRequest, startUs *int64) error {
	segment := newLoadSegment(request, p.getTimeUs())
	if len(p.segments) == 0 {
		p.senders = &errgroup.Group{}
		for _, w := range p.writers {
			p.senders.Go(func() error { return w.sendSchedule(p.ctx, segment) })
		}
	} else {
		previous := p.segments[len(p.segments)-1]
		previous.next = segment
		previous.endUs.Store(segment.startUs)
	}
	p.segments, *startUs = append(p.segments, segment), segment.startUs
	return nil
}

// StopLoad ends the scheduled load, if any, waits for its requests, and repairs the keys of those that failed.
func (p *writerPool) StopLoad(_ bool, results *[]LoadResult) error {
	segments := p.segments
	if len(segments) == 0 {
		return nil
	}
	p.segments = nil
	segments[len(segments)-1].endUs.Store(p.getTimeUs())
	if err := p.senders.Wait(); err != nil {
		return err
	}
	for _, segment := range segments {
		*results = append(*results, segment.result)
	}
	return p.forEachWriter(func(w *writer) error { return w.repairKeys(p.ctx) })
}

func (p *writerPool) computeRecordFingerprint(record dataset.Operation, buffer *[]byte) uint64 {
	*buffer = p.data.AppendKey((*buffer)[:0], record.Number)
	keyHash := xxhash.Sum64(*buffer)
	*buffer = p.data.AppendValue((*buffer)[:0], record.Number, record.Version)
	return computeFingerprint(keyHash, *buffer)
}

// ComputeDigests regenerates every live record, and returns the sum of the fingerprints by timeline
// index. No load may be running.
func (p *writerPool) ComputeDigests(_ bool, digests *[]uint64) error {
	*digests = make([]uint64, p.countTimelines())
	return p.forEachWriter(func(w *writer) error {
		for record := range w.generator.ListRecords() {
			fingerprint := p.computeRecordFingerprint(record, &w.value)
			atomic.AddUint64(&(*digests)[record.Shard], fingerprint)
			if record.Group != dataset.AllKeys {
				atomic.AddUint64(&(*digests)[p.getTimelineIndex(record.Group, uint32(record.Shard))], fingerprint)
			}
		}
		return nil
	})
}

// KeySet names the keys of Group on Shard.
type KeySet struct {
	Shard uint32
	Group dataset.Group
}

// ListFingerprints returns the fingerprints of the live records of keys, by key number. No load may be running.
func (p *writerPool) ListFingerprints(keys KeySet, fingerprints *map[uint32]uint64) error {
	for _, w := range p.writers {
		for record := range w.generator.ListRecords() {
			if uint32(record.Shard) == keys.Shard && (keys.Group == dataset.AllKeys || keys.Group == record.Group) {
				(*fingerprints)[record.Number] = p.computeRecordFingerprint(record, &w.value)
			}
		}
	}
	return nil
}
