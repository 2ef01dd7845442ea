package goheap

import "runtime/debug"

const (
	minGrowthBytes = 32 << 20
	// runtimeMinHeapBytes is the runtime's smallest heap goal at a GOGC of 100.
	runtimeMinHeapBytes = 4 << 20
)

// SetMinimumGrowth lets the heap of a short-lived command grow by 32 MiB between garbage collections, or
// double if that is more. With the runtime's 4 MiB, even a get starts a collection, and with it a thread
// per core. It sets GOGC for the rest of the process's life.
func SetMinimumGrowth() {
	debug.SetGCPercent(int(max(100, 100*minGrowthBytes/max(readMetric(liveBytesMetric), runtimeMinHeapBytes))))
	runAfterNextCollection(SetMinimumGrowth)
}
