package goheap

import (
	"os"
	"runtime/debug"
	"strings"
	"unsafe"
	"weak"

	"golang.org/x/sys/unix"
)

// AdviseHugePages asks the kernel to back up to byteCount bytes of heap growth with transparent huge
// pages, which most distributions grant only on request, and populates them ahead of use. It returns at once.
func AdviseHugePages(byteCount int64) {
	runWhenHeapIsLarge(func() { adviseHeapGrowth(byteCount) })
}

// overcommitPath is a variable for tests.
var overcommitPath = "/proc/sys/vm/overcommit_memory"

// isOvercommitStrict reports whether all processes share one limit of mapped memory. No trial then proves that the next
// mapping fits, and the reservation would count against that limit for the life of the process.
func isOvercommitStrict() bool {
	mode, _ := os.ReadFile(overcommitPath) // Without the file, the trial mapping decides.
	return strings.TrimSpace(string(mode)) == "2"
}

func adviseHeapGrowth(byteCount int64) {
	var system unix.Sysinfo_t
	if isOvercommitStrict() || unix.Sysinfo(&system) != nil {
		return
	}
	// The kernel refuses a mapping that is larger than the machine's memory.
	byteCount = min(byteCount, int64(system.Totalram)*int64(system.Unit)/2)
	// With RLIMIT_DATA or RLIMIT_AS it refuses smaller ones too, which is fatal in
	// the runtime. The trial mapping is an eighth larger, for the runtime's metadata.
	trialMapping, err := unix.Mmap(-1, 0, int(byteCount/8*9), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil || unix.Munmap(trialMapping) != nil {
		return
	}
	earlierBytes := uintptr(readMetric("/memory/classes/total:bytes"))
	start, reservation := reserveAdvisedRange(int(byteCount))
	// A stale pointer on a preempted goroutine's stack can keep the reservation alive through a collection.
	// It would then count as live heap, and the next collection would be due at several times its size.
	for isReserved := true; isReserved; isReserved = reservation.Value() != nil {
		debug.FreeOSMemory()
	}
	go advisedRange{start, start, start + uintptr(byteCount), earlierBytes}.populateToGoal()
}

// reserveAdvisedRange allocates byteCount bytes of garbage with huge pages advised. The advice belongs to the
// mapping, which the runtime keeps and reuses after the allocation is freed.
func reserveAdvisedRange(byteCount int) (start uintptr, reservation weak.Pointer[byte]) {
	// A large slice is page-aligned. make would clear all of it if its first pages had been in use
	// before, which takes seconds and makes it resident; a Builder does not clear its buffer.
	var builder strings.Builder
	builder.Grow(byteCount)
	builder.WriteByte(0)
	data := unsafe.StringData(builder.String())
	// The call fails only where the kernel has no transparent huge pages.
	_ = unix.Madvise(unsafe.Slice(data, byteCount), unix.MADV_HUGEPAGE)
	return uintptr(unsafe.Pointer(data)), weak.Make(data)
}

// populateStepBytes is one huge page, which keeps the kernel's lock on the address space short.
const populateStepBytes = 2 << 20

// advisedRange is the part of the address space into which the heap grows, lowest address first.
type advisedRange struct {
	// next is the first address that is not populated.
	start, next, end uintptr
	// earlierBytes is the heap that lies below start.
	earlierBytes uintptr
}

// populateToGoal makes the pages resident that the heap will reach before the next collection, and runs
// again after that collection. On a virtual machine, a node whose threads all touch fresh memory can stall
// for seconds.
func (r advisedRange) populateToGoal() {
	// Spans take about an eighth more than their objects. Near the memory limit the runtime must decide.
	heapBytes := min(uintptr(readMetric("/gc/heap/goal:bytes"))/8*9, min(r.end-r.start, uintptr(debug.SetMemoryLimit(-1)))/4*3)
	for limit := r.start + heapBytes - min(heapBytes, r.earlierBytes); r.next+populateStepBytes <= limit; r.next += populateStepBytes {
		// The call changes no contents. It fails before Linux 5.14, where pages then fault on first use.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, r.next, populateStepBytes, unix.MADV_POPULATE_WRITE)
	}
	runAfterNextCollection(func() { go r.populateToGoal() })
}
