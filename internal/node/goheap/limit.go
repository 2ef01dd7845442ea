package goheap

import "runtime/debug"

const (
	// smallHeapGrowthPercent and largeHeapGrowthPercent are the values of GOGC below and from minHeapBytes.
	smallHeapGrowthPercent = 125
	largeHeapGrowthPercent = 400
	// Beyond its live heap and its stacks, a process may use headroomBytes, or headroomPercent of them if that
	// is more. A large heap is mostly tree leaves, which hold no pointers and produce little garbage.
	headroomBytes   = 1536 << 20
	headroomPercent = 20
)

// PaceCollections spends memory, up to maxLimitBytes, on rarer garbage collections: each one takes
// all of the process's processors for tens of milliseconds. It sets GOGC and the soft memory limit
// for the rest of the process's life, and returns at once.
func PaceCollections(maxLimitBytes int64) {
	debug.SetGCPercent(smallHeapGrowthPercent)
	runWhenHeapIsLarge(func() {
		followLiveHeap(expectedHeapBytes.Load(), maxLimitBytes)
		debug.SetGCPercent(largeHeapGrowthPercent)
	})
}

// followLiveHeap updates the soft memory limit now, for a live heap of at least minLiveBytes, and after every collection.
func followLiveHeap(minLiveBytes uint64, maxLimitBytes int64) {
	liveBytes := max(readMetric(liveBytesMetric), minLiveBytes) + readMetric("/memory/classes/heap/stacks:bytes")
	unusedBytes := readMetric("/memory/classes/heap/unused:bytes")
	debug.SetMemoryLimit(computeLimit(int64(liveBytes), int64(unusedBytes), maxLimitBytes))
	runAfterNextCollection(func() { followLiveHeap(0, maxLimitBytes) })
}

// computeLimit leaves half of the headroom beyond unusedBytes, the free slots of partly used spans. The runtime counts
// those against the limit and cannot release them, so it would collect without pause once they fill the headroom,
// as when some of a node's shards have moved away.
func computeLimit(liveBytes, unusedBytes, maxLimitBytes int64) int64 {
	headroom := max(headroomBytes, liveBytes/100*headroomPercent)
	return min(liveBytes+max(headroom, unusedBytes+headroom/2), maxLimitBytes)
}
