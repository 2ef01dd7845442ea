//go:build !linux

package goheap

// AdviseHugePages does nothing on this system.
func AdviseHugePages(int64) {}
