//go:build !purego

package batchhash

func init() {
	if hasSHAExtensions {
		buffers := new([laneCount][laneBytes]byte)
		implementations["pairs"] = func(messages []Message) { computeSumsInPairs(messages, buffers) }
	}
}
