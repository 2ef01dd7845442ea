package goheap

import "runtime/debug"

const (
	// smallHeapGrowthPercent and largeHeapGrowthPercent are the values of GOGC below and from minHeapBytes.
	smallHeapGrowthPercent = 125
	largeHeapGrowthPercent = 400
	// A process may use baseLimitBytes, or its live heap and the headroom if that is more.
	baseLimitBytes = 3840 << 20
	// The headroom is headroomBytes, or headroomPercent of the live heap if that is more. A large heap is
	// mostly tree leaves, which hold no pointers and produce little garbage.
	headroomBytes   = 1536 << 20
	headroomPercent = 20
)

// PaceCollections spends memory, up to maxLimitBytes, on rarer garbage collections: each one takes
// all of the process's processors for tens of milliseconds. It sets GOGC and the soft memory limit
// for the rest of the process's life, and returns at once.
func PaceCollections(maxLimitBytes int64) {
	debug.SetGCPercent(smallHeapGrowthPercent)
	runWhenHeapIsLarge(func() {
		followLiveHeap(maxLimitBytes)
		debug.SetGCPercent(largeHeapGrowthPercent)
	})
}

// followLiveHeap updates the soft memory limit now and after every collection.
func followLiveHeap(maxLimitBytes int64) {
	debug.SetMemoryLimit(computeLimit(int64(readMetric(liveBytesMetric)), maxLimitBytes))
	runAfterNextCollection(func() { followLiveHeap(maxLimitBytes) })
}

func computeLimit(liveBytes, maxLimitBytes int64) int64 {
	headroom := max(headroomBytes, liveBytes/100*headroomPercent)
	return min(max(liveBytes+headroom, baseLimitBytes), maxLimitBytes)
}
