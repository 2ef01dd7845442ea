package rpc

import "github.com/fourwinds-freight/rootdiff/internal/base/recycle"

// RecycleBuffer is recycle.RecycleBuffer.
func RecycleBuffer(buffer []byte) { recycle.RecycleBuffer(buffer) }
