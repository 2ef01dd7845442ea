package goheap

import (
	"runtime"
	"runtime/debug"
	"time"
)

const (
	// smallHeapGrowthPercent is the value of GOGC below minHeapBytes. From there on it lies within the other two.
	smallHeapGrowthPercent             = 125
	minGrowthPercent, maxGrowthPercent = 10, 400
	// A heap grows by growthBytes between two collections, or by largeHeapGrowthPercent if that is more. A large heap
	// is mostly tree leaves, which hold no pointers and produce little garbage.
	growthBytes            = 1 << 30
	largeHeapGrowthPercent = 15
	// The first touch of growthBytes can take over a second of CPU on a virtual machine, which a node that has restarted under load
	// lacks. So the heap of a new process only doubles, until its uptime allows more at growthBytesPerProcessorSecond.
	growthBytesPerProcessorSecond = 16 << 20
)

// PaceCollections spends memory, up to limitBytes, on rarer garbage collections: each one takes all of the process's
// processors for tens of milliseconds. It sets GOGC for the rest of the process's life, and returns at once.
//
// A soft memory limit could pace them too. But at its limit the runtime returns free pages for each span that it
// takes, which costs a system call, a later page fault, and the huge page.
func PaceCollections(limitBytes int64) {
	debug.SetGCPercent(smallHeapGrowthPercent)
	startedAt := time.Now()
	runWhenHeapIsLarge(func() { followLiveHeap(limitBytes, startedAt) })
}

// followLiveHeap updates GOGC now and after every collection.
func followLiveHeap(limitBytes int64, startedAt time.Time) {
	liveBytes := readMetric(liveBytesMetric) + readMetric("/memory/classes/heap/stacks:bytes")
	unusedBytes := readMetric("/memory/classes/heap/unused:bytes")
	baseGrowthBytes := computeBaseGrowthBytes(int64(liveBytes), time.Since(startedAt), runtime.GOMAXPROCS(0))
	debug.SetGCPercent(computeGrowthPercent(int64(liveBytes), int64(unusedBytes), limitBytes, baseGrowthBytes))
	runAfterNextCollection(func() { followLiveHeap(limitBytes, startedAt) })
}

func computeBaseGrowthBytes(liveBytes int64, uptime time.Duration, processorCount int) int64 {
	return int64(min(max(float64(liveBytes), minHeapBytes, uptime.Seconds()*float64(processorCount)*growthBytesPerProcessorSecond), growthBytes))
}

// computeGrowthPercent leaves a quarter of the room below limitBytes to free spans and the runtime's metadata. unusedBytes are
// the free slots of partly used spans, which the runtime counts against the limit and cannot release.
func computeGrowthPercent(liveBytes, unusedBytes, limitBytes, baseGrowthBytes int64) int {
	byteCount := min(max(baseGrowthBytes, liveBytes/100*largeHeapGrowthPercent), (limitBytes-liveBytes-unusedBytes)/4*3)
	return int(min(max(byteCount/max(liveBytes/100, 1), minGrowthPercent), maxGrowthPercent))
}
