//go:build !linux

package directio

func enableDirectReads(uintptr) bool { return false }
