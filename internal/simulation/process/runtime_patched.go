//go:build simulatedruntime

package process

import "runtime"

// IsSupported reports whether the binary was built with RuntimePatches.
const IsSupported = true

type simulatedProcess = runtime.SimulatedProcess

var seedSimulation, getSimulationProgress = runtime.SeedSimulation, runtime.GetSimulationProgress
