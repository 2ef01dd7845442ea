//go:build (amd64 || arm64) && !purego

package prefetch

import "unsafe"

func prefetchForRead(address, byteCount uintptr)

func prefetchForWrite(address, byteCount uintptr)

//go:noescape
func prefetchEach(pointers unsafe.Pointer, count int, byteCount uintptr)
