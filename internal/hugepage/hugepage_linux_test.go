package hugepage

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var freedBuffer []byte

func TestAdviceDoesNotMakeTheHeapResident(t *testing.T) {
	runtime.GC() // Its goroutines would otherwise get stacks above the buffers.
	liveBuffer := make([]byte, minHeapBytes)
	// The advised range starts in these freed pages at the top of the heap.
	freedBuffer = make([]byte, 2*minHeapBytes)
	freedBuffer = nil
	runtime.GC()
	AdviseHeap(1 << 30)
	runtime.KeepAlive(liveBuffer)
	var usage unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	require.Less(t, usage.Maxrss, int64(700<<10), "peak RSS in KiB")
}
