package client

import (
	"fmt"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// With FollowOptions.ReadCopy, a shard that would start or resume a snapshot gets a reconciler instead. Its pages
// are requested, queued and retried like the shard's own, so it takes a worker only while the consumer's code
// runs. The functions in this file require follower.mutex.

// replaceSnapshot follows each seek of shard's reader, and takes the shard's stored cursor from shard.cursor.
func (f *follower) replaceSnapshot(shard *followedShard) {
	if shard.reconciler != nil {
		shard.reconciler.plan.reset()
		shard.reconciler = nil
	}
	if f.options.ReadCopy == nil || shard.reader.fromKind != rootUnset {
		return
	}
	reader := &rangeReader{diffReader: diffReader{cluster: f.cluster, selection: shard.reader.selection, shard: shard.reader.shard}}
	shard.reconciler = newReconciler(reader, f.options.ReadCopy, shard.cursor, f.handler)
	// The shard may be unavailable, so its first request reserves little of followBufferBytes.
	reader.pageBytes = wire.FirstPageBytes
	shard.reconciler.oldValues = f.options.OldValues
}

// deliverReconcilerPage is deliverPage for a shard that has a reconciler. call has succeeded.
func (f *follower) deliverReconcilerPage(shard *followedShard, call *readCall) {
	r := shard.reconciler
	covered, err := r.takePage(call, &r.page)
	if err != nil {
		f.replaceSnapshot(shard)
		f.handleReadError(shard, apierror.Convert(err))
		return
	}
	f.window.recordPage(getMonotonicTime(), len(call.buffer))
	shard.isHandling, shard.readFailureCount = true, 0
	f.handlerCount++
	var isDone bool
	f.runUnlocked(func() { isDone, err = r.handlePage(f.ctx, covered) })
	shard.cursor, shard.isCopyAtCursor = r.cursor, false
	f.finishHandlerCall(shard)
	switch {
	case err != nil:
		shard.isFailed = true
		shard.handlerFailureCount++
		f.scheduleReload(err, fmt.Sprintf("reconciliation of shard %d", r.shard), int(shard.handlerFailureCount))
	case isDone:
		shard.handlerFailureCount, shard.storedPosition = 0, r.to.Position
		if err := f.resetShard(shard, r.cursor); err != nil {
			f.cancel(err)
		}
	default:
		f.enqueueShard(shard)
	}
}
