//go:build !amd64 || purego

package batchhash

// ComputeSums sets the Sum of every message.
func ComputeSums(messages []Message) { computeSumsSerially(messages) }
