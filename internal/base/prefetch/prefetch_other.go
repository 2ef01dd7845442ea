//go:build !(amd64 || arm64) || purego

package prefetch

func prefetchForRead(_, _ uintptr) {}

func prefetchForWrite(_, _ uintptr) {}
