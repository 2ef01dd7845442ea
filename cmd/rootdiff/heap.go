package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// setMinimumHeapGrowth lets the heap grow by 32 MiB between garbage collections, or double if that is
// more. With the runtime's 4 MiB, even a get starts a collection, and with it a thread per core.
func setMinimumHeapGrowth() {
	const growthBytes, runtimeMinimumBytes = 32 << 20, 4 << 20
	if os.Getenv("GOGC") != "" {
		return
	}
	var adjustPercent func(liveBytes uint64)
	adjustPercent = func(liveBytes uint64) {
		debug.SetGCPercent(int(max(100, 100*growthBytes/max(liveBytes, runtimeMinimumBytes))))
		// The cleanup of an unreachable object runs after the next collection.
		runtime.AddCleanup(new([32]byte), func(name string) {
			samples := []metrics.Sample{{Name: name}}
			metrics.Read(samples)
			adjustPercent(samples[0].Value.Uint64())
		}, "/gc/heap/live:bytes")
	}
	adjustPercent(0)
}
