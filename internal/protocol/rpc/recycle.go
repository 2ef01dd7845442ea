package rpc

import "github.com/fourwinds-freight/rootdiff/internal/base/recycle"

// TakeBuffer is recycle.TakeBuffer.
func TakeBuffer(byteCount int) []byte { return recycle.TakeBuffer(byteCount) }

// RecycleBuffer is recycle.RecycleBuffer.
func RecycleBuffer(buffer []byte) { recycle.RecycleBuffer(buffer) }
