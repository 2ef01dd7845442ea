package segment

// maxPlanGapBytes is the distance up to which two ranges of blocks are one read. A device reads that much in less time than it takes for a request.
const maxPlanGapBytes = 8 << 10

// blockRange is the blocks of a stream from first to last.
type blockRange struct{ first, last uint64 }

// readPlan lists the blocks that a StreamReader is about to need, in the order of their use.
type readPlan struct {
	ranges []blockRange
	// The ranges before startedCount have been prefetched, and those before usedCount read.
	startedCount, usedCount int
}

func (p *readPlan) reset() { *p = readPlan{ranges: p.ranges[:0]} }

// countBlocksFrom returns how many planned blocks start with the one at index, or 0 if that is not planned.
func (p *readPlan) countBlocksFrom(index uint64) int {
	for p.usedCount < len(p.ranges) && p.ranges[p.usedCount].last < index {
		p.usedCount++
	}
	if p.usedCount == len(p.ranges) || index < p.ranges[p.usedCount].first {
		return 0
	}
	return int(p.ranges[p.usedCount].last - index + 1)
}

// PlanBlocks announces a read of the blocks from first to last. The calls should ascend. The first one after StartPlan begins
// a new plan. A plan affects only which bytes are read together.
func (r *StreamReader) PlanBlocks(first, last uint64) {
	plan := &r.plan
	if plan.startedCount > 0 {
		plan.reset()
	}
	if count := len(plan.ranges); count > 0 {
		previous := &plan.ranges[count-1]
		if last >= previous.first && (first <= previous.last+1 || (first-previous.last-1)*uint64(r.format.BlockBytes) <= maxPlanGapBytes) {
			previous.first, previous.last = min(previous.first, first), max(previous.last, last)
			return
		}
	}
	plan.ranges = append(plan.ranges, blockRange{first, last})
}

// Plan is PlanBlocks for byteCount bytes of a stream, which must be at least 1.
func (l Location) Plan(byteCount int) {
	if l.stream != nil {
		blockBytes := uint64(l.stream.format.BlockBytes)
		l.stream.PlanBlocks(l.offset/blockBytes, (l.offset+uint64(byteCount)-1)/blockBytes)
	}
}

// StartPlan has the kernel start to read all planned blocks, so that the reads that miss the page cache overlap.
func (r *StreamReader) StartPlan() {
	for plan := &r.plan; plan.startedCount < len(plan.ranges); plan.startedCount++ {
		blocks := plan.ranges[plan.startedCount]
		for count := 1; count > 0 && blocks.first <= blocks.last; blocks.first += uint64(count) {
			count = r.file.prefetchBlocks(r.format.getBlockNumber(blocks.first), int(blocks.last-blocks.first+1))
		}
	}
}
