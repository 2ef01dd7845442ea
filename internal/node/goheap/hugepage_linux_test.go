package goheap

import (
	"bytes"
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"unsafe"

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
	AdviseHugePages(1 << 30)
	runtime.KeepAlive(liveBuffer)
	var usage unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	require.Less(t, usage.Maxrss, int64(700<<10), "peak RSS in KiB")
}

// RLIMIT_DATA makes the kernel refuse a large mapping with ENOMEM, as vm.overcommit_memory=2 does.
func TestAdviceIsSkippedIfTheKernelRefusesTheMapping(t *testing.T) {
	statistics, err := os.ReadFile("/proc/self/statm")
	require.NoError(t, err)
	dataPageCount, err := strconv.ParseUint(strings.Fields(string(statistics))[5], 10, 64)
	require.NoError(t, err)
	var original unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_DATA, &original))
	lowered := unix.Rlimit{Cur: dataPageCount*uint64(unix.Getpagesize()) + 256<<20, Max: original.Max}
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_DATA, &lowered))
	defer func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_DATA, &original)) }()

	mappedBytes := readMetric("/memory/classes/total:bytes")
	adviseHeapGrowth(4 << 30)
	require.Less(t, readMetric("/memory/classes/total:bytes"), mappedBytes+64<<20)
}

func TestPopulationFollowsHeapGoalAndStopsBelowLimit(t *testing.T) {
	// The mapping is never unmapped, because each collection populates it again.
	mapping, err := unix.Mmap(-1, 0, 16*populateStepBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	require.NoError(t, unix.Madvise(mapping, unix.MADV_NOHUGEPAGE))
	mapping[0] = 7
	liveBuffer := make([]byte, len(mapping))
	runtime.GC()
	start := uintptr(unsafe.Pointer(&mapping[0]))
	advisedRange{start: start, next: start, end: start + uintptr(len(mapping))}.populateToGoal()
	runtime.KeepAlive(liveBuffer)

	residency := make([]byte, len(mapping)/unix.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, start, uintptr(len(mapping)), uintptr(unsafe.Pointer(&residency[0])))
	require.Zero(t, errno)
	require.Equal(t, len(residency)*3/4, bytes.Count(residency, []byte{1}))
	require.EqualValues(t, 7, mapping[0])
	freedBuffer = liveBuffer // It must be on the heap.
}
