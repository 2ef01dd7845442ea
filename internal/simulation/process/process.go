// Package process divides the goroutines of a synctest bubble into simulated processes, which can be paused and killed
// and have their own wall clock. It needs a binary that was built with RuntimePatches.
//
// The patches also make every wait for a mutex or a channel durable, and let a seed decide the order of goroutines.
// They apply to gRPC, net/http and crypto/tls too, and no product code depends on them.
package process

import (
	"sync"
	"testing/synctest"
	"time"
)

// Process is a set of goroutines, with all goroutines and timers that they create.
type Process struct{ state simulatedProcess }

// waitMutex serializes the calls of synctest.Wait, which must not overlap.
var waitMutex sync.Mutex

// waitUntilIdle returns when all other goroutines are blocked. Processes share the mutexes and semaphores of
// packages, and at that point none is inside a critical section of those.
func waitUntilIdle() {
	waitMutex.Lock()
	defer waitMutex.Unlock()
	synctest.Wait()
}

// Go starts function in the process.
func (p *Process) Go(function func()) { p.state.Go(function) }

// Pause is SIGSTOP. The caller must be outside the process.
func (p *Process) Pause() {
	waitUntilIdle()
	p.state.Pause()
}

// Resume is SIGCONT.
func (p *Process) Resume() { p.state.Resume() }

// Kill is SIGKILL: no goroutine of the process runs again, and no deferred function. The caller must be outside the process.
// The garbage collector ignores their stacks, so nothing outside may send a pointer to a channel on which they wait.
func (p *Process) Kill() {
	waitUntilIdle()
	p.state.Kill()
}

// SetPanicHandler makes a panic that is not recovered call handler and block its goroutine, instead of ending the program.
func (p *Process) SetPanicHandler(handler func(cause any)) { p.state.OnPanic = handler }

// SetWallClockOffset moves the wall clock of the process, and leaves its monotonic clock alone.
func (p *Process) SetWallClockOffset(offset time.Duration) { p.state.WallClockOffset = int64(offset) }

// Progress identifies a point of a run. Two runs that end with the same Progress have made the same random draws.
type Progress struct {
	UnixNanoseconds          int64
	SwitchCount, RandomState uint64
}

// GetProgress may be called from outside the bubble.
func GetProgress() (progress Progress) {
	progress.UnixNanoseconds, progress.SwitchCount, progress.RandomState = getSimulationProgress()
	return progress
}

// SeedScheduler seeds the order of goroutines, timers, select cases and map iterations, and the functions of math/rand.
// Goroutines switch where they block, and before one in lockYieldInterval acquisitions of a mutex unless that is 0.
func SeedScheduler(seed, lockYieldInterval uint64) { seedSimulation(seed, lockYieldInterval) }
