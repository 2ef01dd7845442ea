//go:build (amd64 || arm64) && !purego

package prefetch

func prefetchForRead(address, byteCount uintptr)

func prefetchForWrite(address, byteCount uintptr)
