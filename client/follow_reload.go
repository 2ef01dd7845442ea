package client

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// A reload takes one worker, while the others go on handling the shards that have not failed. Its result decides only for a shard
// that had no handler call meanwhile. For any other it must be one of the cursors that those calls have stored; if it is not,
// that shard stops until a further reload. That one decides only for the stopped shards: stopping others would never end for a
// consumer whose stored cursors trail its handlers. The functions in this file require follower.mutex.

// maxHandledCursorCount bounds a shard's memory during a slow reload. An evicted cursor only causes a further reload.
const maxHandledCursorCount = 1024

// scheduleReload ends Follow if err cannot or must not be retried.
func (f *follower) scheduleReload(err error, subject string, failureCount int) {
	if stop, isStop := errors.AsType[stopError](err); isStop {
		f.cancel(stop.error)
		return
	}
	// A redelivered change has the same depth, so its write-back would be refused again.
	if f.options.LoadCursors == nil || errors.Is(err, ErrWriteLoop) {
		f.cancel(err)
		return
	}
	f.errors = append(f.errors, fmt.Errorf("%s: %w", subject, err))
	f.mustCheckAllShards = true
	f.startReloadTimer(failureCount)
}

func (f *follower) startReloadTimer(failureCount int) {
	if !f.isReloadScheduled {
		f.isReloadScheduled = true
		f.runLater(wait.GetBackoff(failureCount, initialReloadDelay, maxReloadDelay), func() { f.isReloadDue = true })
	}
}

func (f *follower) startHandlerCall(shard *followedShard) {
	shard.isHandling, shard.readFailureCount = true, 0
	shard.addHandledCursor(shard.cursor)
	f.handlerCount++
}

func (s *followedShard) addHandledCursor(cursor Cursor) {
	if len(s.handledCursors) >= maxHandledCursorCount {
		s.handledCursors = slices.Delete(s.handledCursors, 0, maxHandledCursorCount/2)
	}
	s.handledCursors = append(s.handledCursors, cursor)
}

func (f *follower) finishHandlerCall(shard *followedShard) {
	shard.isHandling = false
	if !f.isReloading {
		shard.handledCursors = shard.handledCursors[:0]
	}
	f.handlerCount--
	if shard.isFailed {
		f.startReloadTimer(1)
	}
}

// stopShard discards what was read ahead for shard, which then waits for a reload.
func (f *follower) stopShard(shard *followedShard) {
	f.dropCall(shard)
	f.stopPushes(shard)
	shard.isFailed = true
}

// reloadCursors restarts the failed shards, and those whose stored cursor is not the expected one.
func (f *follower) reloadCursors() {
	var (
		cursors map[uint32]Cursor
		err     error
	)
	checksAllShards := f.mustCheckAllShards || f.options.DeferConfirmation
	f.isReloadDue, f.isReloading, f.mustCheckAllShards = false, true, false
	f.runUnlocked(func() { cursors, err = f.options.LoadCursors(f.ctx) })
	f.isReloadScheduled, f.isReloading = false, false
	stoppedFailureCount := 0
	for index, shardID := range f.shardIDs {
		shard := &f.shards[index]
		if err == nil && (checksAllShards || shard.isFailed) && f.applyLoadedCursor(shard, cursors[shardID]) {
			stoppedFailureCount = max(stoppedFailureCount, shard.handlerFailureCount, 1)
		}
		if !shard.isHandling {
			shard.handledCursors = shard.handledCursors[:0]
		}
	}
	if err != nil {
		f.loadFailureCount++
		f.scheduleReload(err, "load cursors", f.loadFailureCount)
		return
	}
	f.loadFailureCount = 0
	if stoppedFailureCount > 0 {
		f.startReloadTimer(stoppedFailureCount)
	}
}

// applyLoadedCursor reports whether shard needs a further reload.
func (f *follower) applyLoadedCursor(shard *followedShard, loaded Cursor) bool {
	if len(shard.handledCursors) > 0 {
		if !slices.Contains(shard.handledCursors, loaded) {
			f.stopShard(shard)
		}
		return shard.isFailed && !shard.isHandling
	}
	if shard.isFailed || shard.cursor != loaded {
		err := f.resetShard(shard, loaded)
		if err != nil {
			f.cancel(err)
		}
	}
	return false
}
