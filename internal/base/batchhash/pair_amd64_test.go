//go:build !purego

package batchhash

func init() {
	if hasSHAExtensions {
		buffers := new(pairBuffers)
		implementations["pairs"] = func(messages []Message) { computeSumsInPairs(messages, buffers) }
	}
	if hasAVX512 {
		s := new(scheduler)
		implementations["lanes"] = func(messages []Message) { s.computeSumsInLanes(messages, 1) }
	}
}
