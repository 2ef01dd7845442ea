package goheap

import (
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
)

// A process that is nearly idle returns its garbage to the operating system. The runtime alone would keep
// what a burst left, such as 1,000 joins, for minutes.
const (
	// Below minReleaseBytes there is little to gain. Above maxReleaseBytes the process holds data, and a
	// forced collection would be costly.
	minReleaseBytes = 16 << 20
	maxReleaseBytes = 192 << 20
	// maxIdleAllocationBytes is the allocation between two checks up to which a process is idle.
	maxIdleAllocationBytes = 8 << 20
)

// memoryUsage is a reading of the runtime's counters.
type memoryUsage struct{ retainedBytes, allocatedBytes, goroutineCount uint64 }

func readMemoryUsage() memoryUsage {
	samples := []runtimemetrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/sched/goroutines:goroutines"},
	}
	runtimemetrics.Read(samples)
	return memoryUsage{samples[0].Value.Uint64() - samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64()}
}

// IdleReleaser returns the garbage of a small, idle process to the operating system. The zero value is
// ready for use by one goroutine.
type IdleReleaser struct {
	// checked and released are the readings of the last check and of the last release.
	checked, released memoryUsage
}

// isReleaseDue is true after the memory has grown by a fifth, or a third of the goroutines has ended.
func (m *IdleReleaser) isReleaseDue(usage memoryUsage) bool {
	isIdle := usage.allocatedBytes-m.checked.allocatedBytes <= maxIdleAllocationBytes
	m.checked = usage
	return isIdle && usage.retainedBytes >= minReleaseBytes && usage.retainedBytes <= maxReleaseBytes &&
		(usage.retainedBytes > m.released.retainedBytes*6/5 || usage.goroutineCount < m.released.goroutineCount*2/3)
}

// ReleaseIfDue should run about once a second.
func (m *IdleReleaser) ReleaseIfDue() {
	if m.isReleaseDue(readMemoryUsage()) {
		runtime.GC() // Pooled buffers survive one collection.
		debug.FreeOSMemory()
		m.released = readMemoryUsage()
	}
}
