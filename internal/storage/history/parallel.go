package history

import (
	"sync"
	"sync/atomic"
)

// runInParallel calls run for each index below count. It overlaps cold reads and spreads
// decompression. Environment.readSlots bounds the additional goroutines of all calls, so many
// concurrent diffs use about one core each.
func (e *Environment) runInParallel(count int, run func(index int)) {
	runWithSlots(e.readSlots, count, run)
}

// runWithSlots runs on the caller's goroutine, and on another for each slot that is free.
func runWithSlots(slots chan struct{}, count int, run func(index int)) {
	var group sync.WaitGroup
	var startedCount atomic.Int64
	runRemaining := func() {
		for index := startedCount.Add(1) - 1; index < int64(count); index = startedCount.Add(1) - 1 {
			run(int(index))
		}
	}
	for goroutineCount := 1; goroutineCount < count && tryAcquireSlot(slots); goroutineCount++ {
		group.Go(func() {
			runRemaining()
			<-slots
		})
	}
	runRemaining()
	group.Wait()
}

func tryAcquireSlot(slots chan struct{}) bool {
	select {
	case slots <- struct{}{}:
		return true
	default:
		return false
	}
}
