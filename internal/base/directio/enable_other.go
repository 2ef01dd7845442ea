//go:build !linux

package directio

func setDirectIO(uintptr, bool) bool { return false }
