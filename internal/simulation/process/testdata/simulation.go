package runtime

// An overlay adds this file to the runtime of simulation binaries. It assumes one synctest bubble and GOMAXPROCS=1.
//
// A goroutine of the bubble that becomes ready stays parked in simulation.queue. Whenever none is running, a seeded
// draw selects the next. So the order does not depend on preemption, system calls or the garbage collector.

// SimulatedProcess is a set of goroutines and timers. Each belongs to the process of the goroutine that created it.
type SimulatedProcess struct {
	// WallClockOffset, in nanoseconds, is added to the wall clock and not to the monotonic clock.
	WallClockOffset int64
	// OnPanic, if set, is called by a goroutine whose panic was not recovered. That goroutine then blocks forever.
	OnPanic            func(any)
	isPaused, isKilled bool
	// held has the goroutines that became ready during a pause.
	held gList
}

// simulatedCoreCount is what the function GOMAXPROCS reports, without changing the actual 1. Worker pools are sized by it.
const simulatedCoreCount = 4

var simulation struct {
	queue      [1 << 16]guintptr
	queueCount int
	// selected has left queue, and the next call of ready makes it runnable.
	selected    guintptr
	randomState uint64
	// lockYieldInterval is the mean number of mutex acquisitions per goroutine switch, or 0 for none.
	lockYieldInterval uint64
	switchCount       uint64
	channelCount      uintptr
	now               int64
	// Until isInitialized the monotonic clock is constant, so the origins that packages store are equal in all runs.
	isInitialized bool
}

// SeedSimulation seeds the order of goroutines, timers, select cases and map iterations, and math/rand.
func SeedSimulation(seed, lockYieldInterval uint64) {
	simulation.randomState, simulation.lockYieldInterval = seed, lockYieldInterval
}

// GetSimulationProgress may be called from outside the bubble.
func GetSimulationProgress() (unixNanoseconds int64, switchCount, randomState uint64) {
	return simulation.now, simulation.switchCount, simulation.randomState
}

// drawSimulatedRandom is SplitMix64.
//
//go:nosplit
func drawSimulatedRandom() uint64 {
	simulation.randomState += 0x9e3779b97f4a7c15
	x := simulation.randomState
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func enqueueGoroutine(gp *g) {
	if simulation.queueCount == len(simulation.queue) {
		throw("simulation: too many runnable goroutines")
	}
	simulation.queue[simulation.queueCount].set(gp)
	simulation.queueCount++
}

// deferGoroutine reports whether it has queued gp, which is about to become ready.
func deferGoroutine(gp *g) bool {
	if gp == simulation.selected.ptr() {
		simulation.selected = 0
		return false
	}
	if reason := gp.waitreason; gp.bubble == nil || !reason.isIdleInSynctest() || reason == waitReasonSynctestRun || reason == waitReasonSynctestWait {
		return false
	}
	enqueueGoroutine(gp)
	return true
}

// selectGoroutine returns nil if only goroutines of paused processes were queued.
func selectGoroutine(now int64) *g {
	simulation.now = now
	for simulation.queueCount > 0 {
		index := drawSimulatedRandom() % uint64(simulation.queueCount)
		gp := simulation.queue[index].ptr()
		simulation.queueCount--
		simulation.queue[index] = simulation.queue[simulation.queueCount]
		if process := gp.simulatedProcess; process != nil && process.isPaused {
			process.held.push(gp)
			continue
		}
		simulation.selected.set(gp)
		simulation.switchCount++
		return gp
	}
	return nil
}

func yieldInSimulation() {
	enqueueGoroutine(getg())
	gopark(nil, nil, waitReasonSleep, traceBlockSleep, 1)
}

// YieldBeforeLock lets other goroutines run between two critical sections, as other cores would.
func YieldBeforeLock() {
	gp, interval := getg(), simulation.lockYieldInterval
	if gp.bubble != nil && interval != 0 && simulation.queueCount > 0 && gp.m.locks == 0 && gp == gp.m.curg && drawSimulatedRandom()%interval == 0 {
		yieldInSimulation()
	}
}

// getWallClockOffset accepts a nil process.
func (p *SimulatedProcess) getWallClockOffset() int64 {
	if p == nil {
		return 0
	}
	return p.WallClockOffset
}

func (p *SimulatedProcess) hasEnded() bool { return p != nil && p.isKilled }

func (p *SimulatedProcess) handlePanic(cause any) {
	if p != nil && p.OnPanic != nil {
		p.OnPanic(cause)
		block()
	}
}

// Go starts function as a goroutine of p.
func (p *SimulatedProcess) Go(function func()) {
	gp := getg()
	caller := gp.simulatedProcess
	gp.simulatedProcess = p
	go function()
	gp.simulatedProcess = caller
}

// Pause keeps the goroutines of p from running.
func (p *SimulatedProcess) Pause() { p.isPaused = true }

// Kill pauses p permanently, and ends its tickers.
func (p *SimulatedProcess) Kill() { p.isPaused, p.isKilled = true, true }

// Resume has no effect after Kill.
func (p *SimulatedProcess) Resume() {
	for p.isPaused = p.isKilled; !p.isPaused && !p.held.empty(); {
		enqueueGoroutine(p.held.pop())
	}
}
