//go:build race

package virtualtime

import (
	"runtime"
	"sync"
)

// bubbleMutex keeps a parallel test from restoring GOMAXPROCS during another's bubble.
var bubbleMutex sync.Mutex

// serializeTimers limits the process to one thread until restore. Go 1.26 runs all timers of a bubble with one
// race context (runtime/time.go, bubble.timers.raceCtx), and the race runtime crashes when two threads use it at once.
func serializeTimers() (restore func()) {
	bubbleMutex.Lock()
	threadCount := runtime.GOMAXPROCS(1)
	return func() {
		runtime.GOMAXPROCS(threadCount)
		bubbleMutex.Unlock()
	}
}
