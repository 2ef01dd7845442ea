package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

const maxExampleCount = 10

// problemLog counts problems of one kind and keeps the first few. It is safe for concurrent use.
type problemLog struct {
	count    atomic.Uint64
	mutex    sync.Mutex
	examples []string
}

func (p *problemLog) report(format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.count.Add(1) <= maxExampleCount {
		p.examples = append(p.examples, fmt.Sprintf(format, arguments...))
	}
}

func (p *problemLog) listExamples() []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return append([]string{}, p.examples...)
}

// problemList is the content of a problemLog.
type problemList struct {
	Count    uint64
	Examples []string
}

func (p *problemLog) getProblems() problemList {
	examples := p.listExamples()
	return problemList{p.count.Load(), examples}
}

func (p *problemLog) addProblems(list problemList) {
	for _, example := range list.Examples {
		p.report("%s", example)
	}
	p.count.Add(list.Count - uint64(len(list.Examples)))
}

// toError returns nil if there was no problem.
func (p *problemLog) toError(description string) error {
	if examples := p.listExamples(); len(examples) > 0 {
		return fmt.Errorf("%d %s, the first: %s", p.count.Load(), description, examples[0])
	}
	return nil
}

// CopyDigest is the state of the keys of one timeline, as its writer or as a consumer knows it.
type CopyDigest struct {
	Consumer   string `json:"consumer,omitempty"`
	Timeline   int    `json:"timeline"`
	Generation uint64 `json:"generation"`
	Digest     uint64 `json:"digest,string"`
}

// describeDifference names a key on which a wrong copy of shard differs. It needs the copy's mutex.
func (r *run) describeDifference(f *follower, shard uint32) string {
	fingerprints, err := callWriters[map[uint32]uint64](r, "ListFingerprints", KeySet{shard, f.group})
	if err != nil {
		return err.Error()
	}
	for number, expected := range fingerprints {
		if actual := *f.table.getEntry(number); actual == 0 {
			return fmt.Sprintf("key %q is missing", r.data.AppendKey(nil, number))
		} else if actual != expected {
			return fmt.Sprintf("key %q has a wrong value", r.data.AppendKey(nil, number))
		}
	}
	return "it has a key that was deleted, never written, or belongs to another shard"
}

// drainWrites stops the load, and waits until every write is acknowledged and has reached the consumers.
func (r *run) drainWrites(ctx context.Context, consumers []*consumer) error {
	r.setStage("draining")
	if err := r.stopLoad(); err != nil {
		return err
	}
	return r.synchronizeConsumers(ctx, consumers)
}

// verifyCopies waits for the last write to reach the consumers, which must be online, and compares
// their copies with the writers' record. Copies of other workers' shards are left to Merge.
func (r *run) verifyCopies(ctx context.Context, consumers []*consumer) error {
	if err := r.drainWrites(ctx, consumers); err != nil {
		return err
	}
	if r.definition.isRealSize {
		// A chain of exact diffs that has reached the last write is an exact copy.
		for _, c := range consumers {
			if c.follower != nil {
				r.measurement.VerifiedCopyCount += len(c.follower.shards)
			}
		}
		return r.checkDiffs()
	}
	r.setStage("verifying %d consumers", len(consumers))
	expected, err := callWriters[[]uint64](r, "ComputeDigests", true)
	if err != nil {
		return err
	}
	generations := r.recorder.getLastGenerations()
	for _, c := range consumers {
		if c.follower != nil {
			r.verifyCopy(c.follower, expected)
		}
	}
	if r.options.WorkerCount > 1 {
		for _, shard := range r.ownedShards {
			index := r.recorder.getTimelineIndex(dataset.CustomsGroup, shard)
			r.measurement.WriterDigests = append(r.measurement.WriterDigests, CopyDigest{"", index, generations[index], expected[index]})
		}
	}
	if r.options.WorkerCount > 1 && r.options.SpreadDisplays {
		for depot := range dataset.Group(r.data.DepotCount) {
			sum := r.newDepotSum("", dataset.FirstDepotGroup+depot, r.options.WorkerIndex)
			for _, shard := range r.ownedShards {
				sum.Digest += expected[r.recorder.getTimelineIndex(dataset.FirstDepotGroup+depot, shard)]
			}
			r.measurement.WriterDigests = append(r.measurement.WriterDigests, sum)
		}
	}
	return nil
}

// newDepotSum returns the empty sum of a spread depot's digests on the shards of one worker, since a result cannot list millions.
// It takes the timeline of that worker's first shard. It has no generation, so a copy that is merely late counts as wrong.
func (r *run) newDepotSum(consumerName string, depot dataset.Group, workerIndex int) CopyDigest {
	return CopyDigest{Consumer: consumerName, Timeline: r.recorder.getTimelineIndex(depot, uint32(workerIndex))}
}

func (r *run) verifyCopy(f *follower, expected []uint64) {
	name, depotDigestsByWorker := fmt.Sprintf("%s of worker %d", f.name, r.options.WorkerIndex), map[int]uint64{}
	for _, shard := range f.shards {
		state, index := f.copies[shard], r.recorder.getTimelineIndex(f.group, shard)
		state.mutex.Lock()
		switch {
		case !r.isOwnedShard(shard) && f.group >= dataset.FirstDepotGroup:
			depotDigestsByWorker[r.getOwner(shard)] += state.digest
		case !r.isOwnedShard(shard):
			r.measurement.ForeignCopies = append(r.measurement.ForeignCopies, CopyDigest{name, index, state.position.Generation, state.digest})
		case state.digest == expected[index]:
			r.measurement.VerifiedCopyCount++
		case r.violations.count.Load() < maxExampleCount:
			r.violations.report("%s: the final copy of shard %d is wrong: %s", f.name, shard, r.describeDifference(f, shard))
		default:
			r.violations.count.Add(1)
		}
		state.mutex.Unlock()
	}
	for workerIndex, digest := range depotDigestsByWorker {
		sum := r.newDepotSum(name, f.group, workerIndex)
		sum.Digest = digest
		r.measurement.ForeignCopies = append(r.measurement.ForeignCopies, sum)
	}
}
