//go:build !(amd64 || arm64) || purego

package prefetch

import "unsafe"

func prefetchForRead(_, _ uintptr) {}

func prefetchForWrite(_, _ uintptr) {}

func prefetchEach(unsafe.Pointer, int, uintptr) {}
