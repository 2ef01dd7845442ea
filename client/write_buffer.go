package client

import (
	"reflect"
	"runtime"
)

// The write buffer's limits.
const (
	maxBufferedBytes      = 64 << 20
	maxShardBufferedBytes = 16 << 20
	// reserveBytes is the size of each of two reserves beyond maxBufferedBytes, which a few unavailable shards can
	// fill. One is divided equally among the shards; the other admits one write of any size per idle shard.
	reserveBytes = 16 << 20
)

// hasBufferRoom reports whether operations may be queued. If waitsForCallbacks is set, acknowledged writes count
// until their callbacks start, so that slow callbacks limit their producer. It requires the writer's mutex.
func (w *shardWriter) hasBufferRoom(operations []Operation, waitsForCallbacks bool) bool {
	var callbackBytes int64
	if waitsForCallbacks {
		callbackBytes = w.cluster.client.completions.queuedBytes.Load()
	}
	totalBytes := w.cluster.client.bufferedBytes.Load() + callbackBytes
	switch {
	case w.chargedBytes >= maxShardBufferedBytes || callbackBytes >= maxBufferedBytes:
		return false
	case totalBytes < maxBufferedBytes, w.chargedBytes == 0 && w.failureCount == 0 && totalBytes < maxBufferedBytes+reserveBytes:
		return true
	}
	return w.chargedBytes+sumOperationBytes(operations) <= reserveBytes/int(w.cluster.shardCount)
}

func sumOperationBytes(operations []Operation) (byteCount int) {
	for index := range operations {
		byteCount += len(operations[index].Key) + len(operations[index].Value)
	}
	return byteCount
}

// isRunningCallback reports whether the calling goroutine is inside a write's callback. Such a write must not wait
// for the callbacks behind its own. A callback receives no context, so only the stack identifies it.
func isRunningCallback() bool {
	name := runtime.FuncForPC(reflect.ValueOf((*completionQueue).runCallbacks).Pointer()).Name()
	var callers [32]uintptr
	for skipCount := 0; ; skipCount += len(callers) {
		count := runtime.Callers(skipCount, callers[:])
		for _, caller := range callers[:count] {
			if runtime.FuncForPC(caller-1).Name() == name {
				return true
			}
		}
		if count < len(callers) {
			return false
		}
	}
}
