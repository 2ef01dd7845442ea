package hugepage

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// minHeapBytes spares an idle process the rounding to 2 MiB pages and the runtime's bookkeeping.
const minHeapBytes = 64 << 20

// AdviseHeap asks the kernel to back up to byteCount bytes of heap growth with huge pages, once the
// heap has outgrown minHeapBytes. It returns at once.
func AdviseHeap(byteCount int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	if metrics.Read(samples); samples[0].Value.Uint64() < minHeapBytes {
		// The cleanup of an unreachable object runs after the next garbage collection.
		runtime.AddCleanup(new([32]byte), AdviseHeap, byteCount)
		return
	}
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return
	}
	// The kernel refuses a mapping that is larger than the machine's memory.
	byteCount = min(byteCount, int64(system.Totalram)*int64(system.Unit)/2)
	// The advice belongs to the mapping, which the runtime keeps and reuses after the slice is freed.
	// A large slice is page-aligned. make would clear all of it if its first pages had been in use
	// before, which takes seconds and makes it resident; a Builder does not clear its buffer.
	var builder strings.Builder
	builder.Grow(int(byteCount))
	builder.WriteByte(0)
	// The call fails only where the kernel has no transparent huge pages.
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(builder.String()), byteCount), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
}
