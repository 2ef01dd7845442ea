// Package goheap tunes the Go runtime's heap. The settings for a large, fast-changing heap wait until
// the heap is large, so they cost a small process nothing. See journal/runtime-tuning.md.
package goheap

import (
	"runtime"
	"runtime/metrics"
)

// minHeapBytes keeps an idle process from rounding to 2 MiB pages and from growing a larger heap.
const minHeapBytes = 64 << 20

const liveBytesMetric = "/gc/heap/live:bytes"

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// runWhenHeapIsLarge calls action now or after a later collection, once the live heap has reached minHeapBytes.
func runWhenHeapIsLarge(action func()) {
	if readMetric(liveBytesMetric) >= minHeapBytes {
		action()
		return
	}
	runAfterNextCollection(func() { runWhenHeapIsLarge(action) })
}

// runAfterNextCollection makes action the cleanup of an unreachable object.
func runAfterNextCollection(action func()) {
	runtime.AddCleanup(new([32]byte), func(action func()) { action() }, action)
}
