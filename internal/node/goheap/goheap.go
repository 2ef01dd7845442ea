// Package goheap tunes the Go runtime's heap. The settings for a large, fast-changing heap wait until
// the heap is large, so they cost a small process nothing.
package goheap

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
)

// minHeapBytes keeps an idle process from rounding to 2 MiB pages and from growing a larger heap.
const minHeapBytes = 64 << 20

const liveBytesMetric = "/gc/heap/live:bytes"

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

var expectedHeapBytes atomic.Uint64

// SetExpectedHeap tells later calls of AdviseHugePages and PaceCollections that the heap is about to reach
// byteCount. Growing a large heap with the settings for a small one costs page faults and collections.
func SetExpectedHeap(byteCount uint64) { expectedHeapBytes.Store(byteCount) }

// runWhenHeapIsLarge calls action now or after a later collection, once the live heap has reached minHeapBytes.
func runWhenHeapIsLarge(action func()) {
	if max(readMetric(liveBytesMetric), expectedHeapBytes.Load()) >= minHeapBytes {
		action()
		return
	}
	runAfterNextCollection(func() { runWhenHeapIsLarge(action) })
}

// runAfterNextCollection makes action the cleanup of an unreachable object.
func runAfterNextCollection(action func()) {
	runtime.AddCleanup(new([32]byte), func(action func()) { action() }, action)
}
