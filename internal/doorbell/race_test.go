//go:build race

package doorbell

import "runtime"

// Go 1.26 runs all timers of a synctest bubble with one race context (runtime/time.go,
// bubble.timers.raceCtx), and the race runtime crashes when two threads use it at once.
func init() { runtime.GOMAXPROCS(1) }
