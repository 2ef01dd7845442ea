//go:build !simulatedruntime

package process

// IsSupported reports whether the binary was built with RuntimePatches.
const IsSupported = false

// These declarations let the package compile on the standard runtime, where its functions panic.
type simulatedProcess struct {
	WallClockOffset     int64
	OnPanic             func(any)
	Go                  func(func())
	Pause, Resume, Kill func()
}

var (
	seedSimulation        func(seed, lockYieldInterval uint64)
	getSimulationProgress func() (unixNanoseconds int64, switchCount, randomState uint64)
)
