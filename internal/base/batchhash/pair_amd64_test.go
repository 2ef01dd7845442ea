//go:build !purego

package batchhash

func init() {
	if hasSHAExtensions {
		implementations["pairs"] = computeSumsInPairs
	}
	if hasAVX512 {
		s := new(scheduler)
		implementations["lanes"] = func(messages []Message) { s.computeSumsInLanes(messages, 1) }
	}
}
