package history

import (
	"math"
	"sort"

	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

// Merges follow the volume of writes and the horizon, never the wall clock. A merge of runs waits until
// newer history has accumulated behind its inputs. The run in which a diff starts is therefore never
// much larger than the history that the diff spans.

// runEntryBytes estimates what a base run stores for a key beyond the key and its value.
const runEntryBytes = 8

// estimateBaseBytes returns the uncompressed size of a base run at b.
func (b *boundary) estimateBaseBytes() uint64 { return b.LiveBytes + runEntryBytes*b.KeyCount }

// mergePlanner selects the next merge of one view.
type mergePlanner struct {
	*view
	limits                 *policy
	horizonMs, retentionMs uint64
	holds                  holdList
	cycles                 erasureCycles
	baseIndex              int
	// isDiskLow makes expiry worthwhile for less garbage.
	isDiskLow bool
	// batchJitter scales the batch of segments, and baseJitter the input of a base merge. The stores of a node grow
	// alike, and would otherwise all merge at once. Each lasts until its merge, or the lowest of many draws would start it.
	batchJitter, baseJitter float64
}

// listDueMerges returns the merges that are due, the most urgent first. Only one of them may run.
func (s *Store) listDueMerges(current *view) (due []merge) {
	p := mergePlanner{view: current, limits: &s.environment.policy, baseIndex: current.getBaseIndex(), isDiskLow: s.environment.config.IsDiskLow()}
	p.batchJitter = 1 + p.limits.segmentBatchSpread*(2*s.drawJitter(current.getMergedNumber())-1)
	p.baseJitter = 1 + p.limits.baseMergeSpread*(2*s.drawJitter(p.getBaseEndNumber())-1)
	p.horizonMs, p.holds = s.getStoredRetention()
	p.cycles, p.retentionMs = s.getErasureCycles(), s.estimateRetentionMs(current, p.horizonMs)
	if len(current.runs) == 0 && current.baseNumber > 0 {
		return []merge{p.makeBaseRebuild(current.getBoundary(current.baseNumber))}
	}
	runExpiry := p.planRunExpiry()
	runExpiry.isForExpiry = true
	for _, task := range [...]merge{
		runExpiry, p.planBaseExpiry(), p.planBaseMerge(),
		p.planForwardMerge(), p.planRunMerge(1, p.baseIndex, p.limits.undoTier),
		p.planSegmentMerge(),
	} {
		if task.kind != 0 {
			due = append(due, task)
		}
	}
	return due
}

// getBaseEndNumber returns the last segment that the base run covers, or 0.
func (p *mergePlanner) getBaseEndNumber() uint32 {
	if p.baseIndex < 0 {
		return 0
	}
	return p.runs[p.baseIndex].End.Number
}

// isExpired reports whether every root before end is past the horizon.
func (p *mergePlanner) isExpired(end *boundary) bool { return end.ClockMs < p.horizonMs }

func (p *mergePlanner) makeMerge(kind mergeKind, start, end int) merge {
	task := merge{kind: kind, start: start, end: end, last: p.runs[end-1].End}
	for _, run := range p.runs[start:end] {
		task.outputBytes += uint64(run.fileBytes)
	}
	return task
}

func (p *mergePlanner) planRunExpiry() merge {
	count := sort.Search(max(p.baseIndex, 0), func(index int) bool { return !p.isExpired(&p.runs[index].End) })
	if count == 0 {
		return merge{}
	}
	task, oldest := p.makeMerge(expireRuns, 0, count), p.runs[0]
	task.holds = p.holds.selectCovering(&task.last)
	// Each expiry copies the held versions, so it waits for a quarter as much new garbage, or for the end of a hold.
	isReleased := len(p.holds.selectCovering(&oldest.End)) < int(oldest.HoldCount)
	heldBytes := uint64(oldest.fileBytes)
	if oldest.IsExpired && !isReleased && (count == 1 || oldest.RootCount > 0 && task.outputBytes < heldBytes+heldBytes/4) {
		return merge{}
	}
	if len(task.holds) == 0 {
		task.outputBytes = 0
	}
	return task
}

// getLastCheckpointNumber bounds the base, because a restart replays the forward changes after that checkpoint.
func (p *mergePlanner) getLastCheckpointNumber() uint32 {
	return p.findCheckpointBefore(p.getDurableNumber() + 1).Number
}

// planBaseExpiry frees expired history that has not reached an undo run, once it outweighs the live data or ends a cycle.
func (p *mergePlanner) planBaseExpiry() merge {
	var last *boundary
	var payloadBytes, lastPayloadBytes uint64
	checkpointNumber := p.getLastCheckpointNumber()
	for _, run := range p.runs[max(p.baseIndex, 0):] {
		payloadBytes += run.PayloadBytes
		if run.Kind == forwardRun && run.End.Number <= checkpointNumber && p.isExpired(&run.End) {
			last, lastPayloadBytes = &run.End, payloadBytes
		}
	}
	for _, file := range p.getRetainedFiles() {
		if !p.isExpired(&file.End) {
			break
		}
		payloadBytes += file.PayloadBytes + segment.BlockBytes
		if file.End.IsCheckpoint {
			last, lastPayloadBytes = &file.End, payloadBytes
		}
	}
	if last == nil {
		return merge{}
	}
	var task merge
	isDue := isGarbageDue(lastPayloadBytes, last.estimateBaseBytes(), p.isDiskLow, p.limits)
	switch {
	case !p.endsCycle(last) && (!isDue || !p.isDiskLow && p.isCycleEndNear(last)):
		return merge{}
	case !p.holds.startsBefore(last.Root.Generation):
		task = p.makeBaseRebuild(last)
	case last.Number > p.getMergedNumber():
		task = p.makeSegmentMerge(p.files[p.findFileIndex(p.getFirstRetainedNumber()) : p.findFileIndex(last.Number)+1])
	default:
		task = p.makeMerge(mergeIntoBase, max(p.baseIndex, 0), p.findLiveRunIndex(last.Number)+1)
	}
	// The end of a cycle may free nothing, so it must not use the disk's reserve.
	task.isForExpiry = isDue
	return task
}

// isGarbageDue reports whether expired files of payloadBytes are worth a copy of their liveBytes.
func isGarbageDue(payloadBytes, liveBytes uint64, isDiskLow bool, limits *policy) bool {
	if isDiskLow {
		return payloadBytes >= liveBytes+liveBytes/4+limits.minGarbageBytes
	}
	return payloadBytes >= 2*liveBytes+limits.minGarbageBytes
}

func (p *mergePlanner) makeBaseRebuild(last *boundary) merge {
	end := sort.Search(len(p.runs), func(index int) bool { return p.runs[index].End.Number > last.Number })
	return merge{kind: rebuildBase, end: end, last: *last, outputBytes: last.estimateBaseBytes()}
}

// planBaseMerge waits for forward runs about as large as the base, so each write pays for one copy of a live value.
func (p *mergePlanner) planBaseMerge() merge {
	minBytes, forwardBytes := p.limits.minBaseMergeBytes, uint64(0)
	if p.baseIndex >= 0 {
		minBytes = max(minBytes, p.runs[p.baseIndex].PayloadBytes)
	}
	minBytes = uint64(p.baseJitter * float64(minBytes))
	for _, run := range p.runs[p.baseIndex+1:] {
		forwardBytes += run.PayloadBytes
	}
	inputBytes, checkpointNumber := uint64(0), p.getLastCheckpointNumber()
	for index := p.baseIndex + 1; index < len(p.runs) && p.runs[index].End.Number <= checkpointNumber; index++ {
		inputBytes += p.runs[index].PayloadBytes
		if inputBytes >= minBytes && forwardBytes-inputBytes >= inputBytes/8 {
			return p.makeMerge(mergeIntoBase, max(p.baseIndex, 0), index+1)
		}
	}
	return merge{}
}

// planRunMerge selects the oldest runs of a level in runs[start:end] that has too many. The levels descend.
// The first undo run is left to expiry.
func (p *mergePlanner) planRunMerge(start, end int, tier tierPolicy) merge {
	for first := start; first+tier.maxRunCount <= end; first++ {
		if p.runs[first].Level == p.runs[first+tier.maxRunCount-1].Level && !p.isExpired(&p.runs[first].End) {
			return p.makeMerge(mergeRuns, first, first+tier.inputCount)
		}
	}
	return merge{}
}

// planForwardMerge combines only runs that are small beside the base.
func (p *mergePlanner) planForwardMerge() merge {
	tier := p.limits.forwardTier
	for start := p.baseIndex + 1; ; {
		task := p.planRunMerge(start, len(p.runs), tier)
		if task.kind == 0 || p.baseIndex < 0 {
			return task
		}
		var payloadBytes uint64
		for _, run := range p.runs[task.start:task.end] {
			payloadBytes += run.PayloadBytes
		}
		if payloadBytes*p.limits.maxForwardRuns < p.runs[p.baseIndex].PayloadBytes*uint64(tier.inputCount) ||
			uint64(len(p.runs)-p.baseIndex) > 2*p.limits.maxForwardRuns {
			return task
		}
		start = task.start + 1
	}
}

// expiringBatches is the number of batches of segments that wait for their expiry instead of a merge.
const expiringBatches = 2

// estimateRetentionMs returns the age at which a root of the view expires, or 0 if that is unknown.
func (s *Store) estimateRetentionMs(current *view, horizonMs uint64) uint64 {
	if horizonMs == 0 {
		return uint64(s.environment.config.GetRetention().Milliseconds())
	}
	return max(current.active.ClockMs, horizonMs+1) - horizonMs
}

// listMergeableFiles returns the unmerged segments, oldest first. If the oldest has less than expiringBatches times its
// age left, a run would be deleted before reads repay its copy. The newest expiringBatches are then left out, so under a short
// retention period each value is written once, and again only if it outlives that period.
func (v *view) listMergeableFiles(limits *policy, retentionMs uint64) []*segmentFile {
	files := v.getRetainedFiles()
	if len(files) == 0 || retentionMs == 0 || retentionMs >= (1+expiringBatches)*(v.active.ClockMs-files[0].End.ClockMs) {
		return files
	}
	return dropNewestBatches(files, limits, expiringBatches)
}

func dropNewestBatches(files []*segmentFile, limits *policy, batchCount int) []*segmentFile {
	var byteCount uint64
	for count := 0; len(files) > 0 && count < batchCount*limits.segmentBatchFiles && byteCount < uint64(batchCount)*limits.segmentBatchBytes; count++ {
		byteCount += files[len(files)-1].estimateHistoryBytes()
		files = files[:len(files)-1]
	}
	return files
}

// planSegmentMerge leaves the newest segment, which live diffs still read.
func (p *mergePlanner) planSegmentMerge() merge {
	files := p.listMergeableFiles(p.limits, p.retentionMs)
	if len(files) < 2 {
		return merge{}
	}
	task := p.makeSegmentMerge(files[:len(files)-1])
	if task.last.Number == files[len(files)-2].End.Number && !p.isFullBatch(files[:len(files)-1]) {
		return merge{}
	}
	return task
}

// makeSegmentMerge takes the first batch of files. A merge holds their values in memory.
func (p *mergePlanner) makeSegmentMerge(files []*segmentFile) merge {
	task := merge{kind: mergeSegments, start: len(p.runs), end: len(p.runs)}
	for index, file := range files {
		task.last, task.outputBytes = file.End, task.outputBytes+uint64(file.fileBytes)
		if p.isFullBatch(files[:index+1]) {
			break
		}
	}
	return task
}

func (p *mergePlanner) isFullBatch(files []*segmentFile) bool {
	return len(files) >= int(math.Round(p.batchJitter*float64(p.limits.segmentBatchFiles))) ||
		float64(sumHistoryBytes(files)) >= p.batchJitter*float64(p.limits.segmentBatchBytes)
}

func sumHistoryBytes(files []*segmentFile) (byteCount uint64) {
	for _, file := range files {
		byteCount += file.estimateHistoryBytes()
	}
	return byteCount
}

// estimateHistoryBytes leaves out the tree nodes, which a checkpoint makes most of a segment. It counts at
// least the mean size of the live records for each change, which is all that is known of a file from before Open.
func (f *segmentFile) estimateHistoryBytes() uint64 {
	if f.End.KeyCount == 0 {
		return f.PayloadBytes
	}
	return min(f.PayloadBytes, max(f.publishedBytes, f.ChangeCount*(f.End.LiveBytes/f.End.KeyCount)))
}
