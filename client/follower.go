package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// followBufferBytes bounds the pages that one Follow has requested and not yet handed to a handler, and separately its queued
	// pushes, so that neither displaces the other.
	followBufferBytes = 8 << 20
	// The backoff between a handler error and the reload of the cursors.
	initialReloadDelay = 100 * time.Millisecond
	maxReloadDelay     = 5 * time.Second
)

// follower is the state of Follow on one cluster. It has no dispatcher: each of Concurrency workers takes
// the next job under mutex and runs it outside, so a single-threaded consumer needs no goroutine.
//
// A shard has at most one page requested or waiting, and one with a handler. Its reader advances when a
// page is handed over, and its cursor when the handler has succeeded.
//
// Shards get pages and handler calls in the order in which they fell behind or had their last call. The time that a shard
// spends on a page request counts too, so it gets as many calls as a pushed one.
type follower struct {
	cluster      *cluster
	options      *FollowOptions
	selection    *diffSelection
	handler      func(context.Context, *Batch) error
	ctx          context.Context
	cancel       context.CancelCauseFunc
	subscription *subscription
	quota        rpc.PageQuota // Usually nil.
	member       *groupMember  // Nil without a group.
	// reportDue brings the next report forward.
	reportDue chan struct{}
	// stopWorkers ends the running call of runWorkers.
	stopWorkers context.CancelFunc

	// mutex guards the rest, and makes its holder the owner of subscription.
	mutex sync.Mutex
	// shardIDs is sorted, and shards parallel to it. They change only while no worker runs.
	shardIDs []uint32
	shards   []*followedShard
	// waiting holds the shards that need a page, and ready those whose page can be handled.
	waiting, ready     shardQueue
	lastSequenceNumber uint64
	// reservedBytes is the sum over the shards without a running handler call. The page of any other waits for that call, however long it takes.
	reservedBytes, queuedPushBytes int
	// callCount is the number of shards that have a call.
	callCount, handlerCount int
	window                  readWindow
	pushSubscriptions       map[pushRoute]*pushSubscription
	// receivedPush saves receivePushes an allocation.
	receivedPush   wire.Push
	deferredShards []*followedShard
	followerQuota
	cursorRefresh
	handlerTimes
	// awaitedRoots is nil unless a run of checkAwaitedRoots is scheduled.
	awaitedRoots []awaitedRoot
	// A reload is scheduled after a handler error or a refused cursor, and runs while no handler does.
	isReloadScheduled, isReloadDue, isReloading bool
	loadFailureCount                            int
	// reloadBlockerCount counts the running handler calls that began before the reload was due. Others start until those return.
	reloadBlockerCount int
	// isPauseDue replaces the due reload by the return of runWorkers.
	isPauseDue bool
	// isNotifying is true while OnHeartbeat or OnError runs.
	isNotifying bool
	errors      []error
	// sharesStore is true once a reload has found a cursor that this run did not expect.
	sharesStore bool
	// lateError is the first error of the consumer's code that would have ended Follow, had another cause not preceded it.
	lateError error
	// behindSinceByShard has the lags of removed shards; see saveLag.
	behindSinceByShard map[uint32]time.Duration
	// depthsByShard has the history of each latest doorbell that ends with write-backs.
	depthsByShard map[uint32]wire.DepthHistory
	// refusals has the cluster's refusals of cursors. Each ends Follow unless the reload finds a later cursor.
	refusals map[*followedShard]*Error
}

// followedShard is most of the memory of a gateway, and counts toward rpc.FollowedShardBytes. Its fields are ordered so that they need no padding.
type followedShard struct {
	reader diffReader
	// reconciler, unless nil, reads the shard's pages in place of reader.
	reconciler *reconciler
	// cursor is the one that the consumer has stored.
	cursor Cursor
	// latest is the newest doorbell.
	latest wire.Root
	// sequenceNumber orders the queues. It is 0 until the shard next needs a page or has a batch.
	sequenceNumber uint64
	call           *readCall
	behindSince    time.Duration
	// storedSnapshot is nil without StoreCursors.
	*storedSnapshot
	shardStaleness
	shardPushes
	shardSlot
	shardQuota
	reservedBytes                         int32
	readFailureCount, handlerFailureCount int32

	// callDepth is the minimum depth of the diff in progress, or of the withheld batch.
	callDepth uint8
	// needsCurrentRoot asks the shard for its root instead of waiting for a doorbell. That validates the
	// cursor of an idle shard, and needs no relay. isResumed is true during a diff to a stored or a shared
	// target, which another to the current root must follow.
	needsCurrentRoot, isResumed bool
	// isTargetRefused is true from the refusal of a diff to a doorbell's root until the next page, which asks for the current root.
	isTargetRefused bool
	// isCopyAtCursor is true from a batch that was caught up until a failed handler call or a snapshot. The copy then has nothing after cursor.
	isCopyAtCursor bool
	// isCallDone is true once call has its result.
	isCallDone, isWaiting, isReady, isHandling, isBackingOff bool
	// blocksReload is true while the handler call counts in reloadBlockerCount.
	blocksReload bool
	// isFailed is true while the shard has no valid reader: before its first cursor, from a handler error or a refusal until the reload,
	// and after its removal.
	isFailed bool
	isBehind bool
	stalenessFlags
	pushFlags
	slotFlags
}

// storedSnapshot is the part of a followedShard that prepareSnapshot sets. cancelCommit ends the commit that it has started.
type storedSnapshot struct {
	snapshotRoot wire.Root
	cancelCommit context.CancelFunc
}

// resetShard discards what was read ahead for shard and continues from a stored cursor.
func (f *follower) resetShard(shard *followedShard, cursor Cursor) error {
	f.dropCall(shard)
	f.stopPushes(shard)
	isTooNarrow, err := shard.reader.seek(cursor)
	if err != nil && (!f.options.AllowResnapshot || !isTooNarrow && !errors.Is(err, ErrResnapshotRequired)) {
		return err
	}
	shard.isCopyAtCursor = shard.isCopyAtCursor && cursor == shard.cursor
	shard.cursor, shard.needsCurrentRoot, shard.isResumed, shard.isFailed = cursor, true, shard.reader.isMidDiff(), false
	shard.reader.acceptsEarlierTarget, shard.withheldBatch = true, batchNotWithheld
	f.adoptSlot(shard, cursor)
	f.replaceSnapshot(shard)
	shard.markBehind(getMonotonicTime())
	f.enqueueShard(shard)
	return nil
}

func (s *followedShard) markBehind(since time.Duration) {
	if !s.isBehind || since < s.behindSince {
		s.isBehind, s.behindSince = true, since
	}
}

// hasDoorbellTarget reports whether the last request was the first of a diff to a doorbell's root.
func (s *followedShard) hasDoorbellTarget() bool {
	return s.reconciler == nil && !s.needsCurrentRoot && s.reader.toKind == rootExact && !s.reader.isMidDiff()
}

func (s *followedShard) hasUnreadChanges() bool {
	return s.needsCurrentRoot || s.reader.isMidDiff() || s.latest.Compare(s.reader.from.Position) > 0 || s.reader.slot != s.slot || len(s.queuedPushes) > 0
}

func (s *followedShard) needsPage() bool {
	isPushed := s.pushState != pushOff || len(s.queuedPushes) > 0
	return !isPushed && s.call == nil && !s.isFailed && !s.isBackingOff && s.hasUnreadChanges() && (s.reconciler == nil || !s.isHandling)
}

// hasBatch reports whether a page or a push of s can be handled.
func (s *followedShard) hasBatch() bool {
	return (s.isCallDone || len(s.queuedPushes) > 0) && !s.isHandling
}

// enqueueShard puts shard into the queues that its state calls for. The state is checked again on removal.
func (f *follower) enqueueShard(shard *followedShard) {
	needsPage := shard.needsPage()
	if shard.sequenceNumber == 0 && (needsPage || shard.hasBatch()) {
		f.lastSequenceNumber++
		shard.sequenceNumber = f.lastSequenceNumber
	}
	if needsPage {
		f.startPushes(shard)
	}
	if !shard.isWaiting && shard.needsPage() {
		shard.isWaiting = true
		f.waiting.push(shard)
	}
	if !shard.isReady && shard.hasBatch() {
		shard.isReady = true
		f.ready.push(shard)
	}
}

func (f *follower) reserveBytes(shard *followedShard, byteCount int) {
	if !shard.isHandling {
		f.reservedBytes += byteCount - int(shard.reservedBytes)
	}
	shard.reservedBytes = int32(byteCount)
}

func (f *follower) dropCall(shard *followedShard) {
	if shard.call != nil {
		f.callCount--
	}
	shard.call, shard.isCallDone = nil, false
	f.reserveBytes(shard, 0)
	f.releaseQuota(shard.takeQuota())
}

// runLater calls action under the mutex after delay, and wakes a worker.
func (f *follower) runLater(delay time.Duration, action func()) {
	time.AfterFunc(delay, func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		action()
		wait.Notify(f.subscription.wake)
	})
}

// requestPages starts reads while the buffer and the window have room. While there are
// batches to handle, it waits until both are half empty, so that many requests share a message. The next page of each
// running handler does not count toward that.
func (f *follower) requestPages() {
	pageLimit := f.window.getPageLimit(f.handlerCount)
	if !f.ready.isEmpty() && (2*f.reservedBytes > followBufferBytes || 2*f.callCount > pageLimit+f.handlerCount) {
		return
	}
	defer f.releaseSpareQuota()
	for !f.waiting.isEmpty() && f.reservedBytes < followBufferBytes && f.callCount < pageLimit {
		if first := f.waiting.getFirst(); first.needsPage() && f.prepareSnapshot(first) && !f.reserveQuota(first) {
			return
		}
		shard := f.waiting.pop()
		shard.isWaiting = false
		if !shard.needsPage() {
			continue
		}
		f.refreshLatestRoot(shard, false)
		shard.updateReaderSlot()
		reader := &shard.reader
		// A cursor that the cluster stores trails the consumer, which may have a key from any later root.
		// A former member may apply one to a fenced sink at any time.
		reader.includesRevertedKeys = f.options.StoreCursors && (shard.needsCurrentRoot && !shard.isCopyAtCursor || f.options.FencedSink)
		if shard.reconciler != nil {
			reader = &shard.reconciler.diffReader
		} else if !reader.isMidDiff() && !f.awaitsStandby(shard) {
			reader.toKind, shard.callDepth = rootUnset, 0
			if !shard.needsCurrentRoot && !shard.isTargetRefused {
				reader.toKind, reader.to, shard.callDepth = rootExact, shard.latest, f.depthsByShard[reader.shard].GetMinimumAfter(reader.from.Generation)
			} else if f.startsStoredSnapshot(shard) {
				reader.toKind, reader.to, shard.isResumed = rootExact, shard.snapshotRoot, true
			}
		}
		if shard.readFailureCount > 0 {
			reader.pageBytes = min(reader.pageBytes, wire.FirstPageBytes)
		}
		// A single pass frees the reservation of an unavailable shard for the others.
		call := f.cluster.newRead(f.ctx, reader.shard, pagesField)
		call.isSinglePass, call.onDone = true, func() { f.handleCallDone(shard, call) }
		call.isBulk = f.quota != nil && (!shard.isLive() || reader.pageBytes == wire.SparsePageBytes)
		shard.call = call
		f.callCount++
		f.reserveBytes(shard, reader.pageBytes)
		reader.startPage(call, uint32(reader.pageBytes), 0)
	}
}

// awaitsStandby reports whether shard repeats its last request. A standby site that lags might never reach the latest root.
func (f *follower) awaitsStandby(shard *followedShard) bool {
	return f.options.StandbyOnly && shard.readFailureCount > 0 && shard.reader.toKind == rootExact && !shard.needsCurrentRoot
}

// handleCallDone runs on a stream's goroutine.
func (f *follower) handleCallDone(shard *followedShard, call *readCall) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if shard.call != call {
		return
	}
	page, _ := call.result.(*rootdiffv1.PageReadResult)
	if f.settleQuota(shard, page) {
		f.reserveBytes(shard, len(page.GetChanges()))
		shard.isCallDone = true
	} else {
		f.dropCall(shard)
	}
	f.enqueueShard(shard)
	wait.Notify(f.subscription.wake)
}

// worker holds the buffers of one goroutine that runs jobs.
type worker struct {
	contexts causeContexts
	batch    *Batch
	changes  []Change
	// decoded is readCall.changes of the page that is being handled.
	decoded *[]Change
	// pushed has the changes of a push.
	pushed            rootdiffv1.PageReadResult
	unconfirmedShards []uint32
}

func (f *follower) runWorker(ctx context.Context) {
	w := &worker{contexts: causeContexts{parent: f.ctx}}
	for ctx.Err() == nil {
		if !f.runNextJob(w) {
			select {
			case <-f.subscription.wake:
			case <-ctx.Done():
			}
		}
	}
}

// runUnlocked calls user code. It passes the wake-up on, since other jobs may be waiting.
func (f *follower) runUnlocked(action func()) {
	if f.options.Concurrency > 1 {
		wait.Notify(f.subscription.wake)
	}
	f.mutex.Unlock()
	defer f.mutex.Lock()
	action()
}

// runNextJob returns false if there was nothing to do.
func (f *follower) runNextJob(w *worker) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.collectDoorbells()
	f.requestPages()
	hasNotified := f.sendNotifications(w)
	switch {
	case f.isReloading || f.ctx.Err() != nil:
		return hasNotified
	case f.isPauseDue && f.handlerCount == 0:
		f.stopWorkers()
	case f.isReloadDue && f.handlerCount == 0:
		f.reloadCursors()
	case f.ready.isEmpty() || f.isReloadDue && f.reloadBlockerCount == 0 || f.isPauseDue && !f.member.ownsFollowedShards():
		return hasNotified
	default:
		shard := f.ready.pop()
		if shard.isReady = false; !shard.hasBatch() {
			break
		}
		if shard.sequenceNumber = 0; shard.isCallDone {
			f.deliverPage(w, shard)
		} else {
			f.deliverPushes(w, shard)
		}
	}
	return true
}

// sendNotifications calls OnError and OnHeartbeat, on one worker at a time, and reports whether it did.
func (f *follower) sendNotifications(w *worker) bool {
	if f.isNotifying {
		return false
	}
	var isHeartbeatDue bool
	var staleShards []uint32
	if f.options.OnHeartbeat != nil {
		w.unconfirmedShards, isHeartbeatDue = f.subscription.takeHeartbeat(w.unconfirmedShards)
		if isHeartbeatDue {
			staleShards = f.listStaleShards(w.unconfirmedShards)
		}
	}
	retriedErrors := f.errors
	if !isHeartbeatDue && len(retriedErrors) == 0 {
		return false
	}
	f.isNotifying, f.errors = true, nil
	f.runUnlocked(func() {
		for _, err := range retriedErrors {
			f.options.OnError(err)
		}
		if isHeartbeatDue {
			f.options.OnHeartbeat(staleShards)
		}
	})
	f.isNotifying = false
	return true
}

func (f *follower) deliverPage(w *worker, shard *followedShard) {
	call, reader := shard.call, &shard.reader
	defer f.releaseQuota(shard.takeQuota())
	f.dropCall(shard)
	if call.err != nil {
		// Requests that fail carry no bytes, so the window admits more of them.
		f.window.recordPage(getMonotonicTime(), 0)
		f.handleReadError(shard, call.err)
		return
	}
	if shard.reconciler != nil {
		f.deliverReconcilerPage(shard, call)
		return
	}
	page, isPage := call.result.(*rootdiffv1.PageReadResult)
	if !isPage {
		f.handleReadError(shard, reader.newMalformedPageError("the response is of another type"))
		return
	}
	isSnapshot, isFirstPage := reader.fromKind == rootUnset, !reader.isMidDiff()
	target, err := reader.consumePage(page)
	if err != nil {
		f.handleReadError(shard, apierror.Convert(err))
		return
	}
	reader.acceptsEarlierTarget, shard.isResumed, shard.isTargetRefused = false, shard.isResumed || page.IsToEarlier, false
	depth := max(shard.callDepth, uint8(min(page.Depth, wire.MaxDepth)))
	// A fenced sink gets no pushes. Its pages have the keys that changed back, so an empty one is progress.
	isProgress := f.options.FencedSink && isFirstPage && page.Done && page.ChangeCount == 0 && !shard.needsCurrentRoot && len(reader.selection.prefixes) > 0
	if isProgress && f.skipProgress(shard, &target, depth, getMonotonicTime()) {
		shard.readFailureCount = 0
		f.window.recordPage(getMonotonicTime(), 0)
		f.scheduleRootCheck(shard)
		f.enqueueShard(shard)
		return
	}
	batch := f.newBatch(w, shard, target, depth)
	batch.SnapshotBegin, batch.SnapshotEnd, batch.Done, batch.CaughtUp = isSnapshot && isFirstPage, isSnapshot && page.Done, page.Done, page.Done && !shard.isResumed
	if page.Done {
		shard.needsCurrentRoot, shard.isResumed = shard.isResumed, false
	}
	if isFirstPage {
		shard.diffBytes = 0
	}
	shard.diffBytes = int32(min(int(shard.diffBytes)+len(page.Changes), wire.MaxPushBytes))
	startedAt := getMonotonicTime()
	f.window.recordPage(startedAt, len(page.Changes))
	shard.markBehind(startedAt - time.Duration(page.FromAgeMs)*time.Millisecond)
	shard.readFailureCount, shard.hasKnownAge = 0, !page.IsFromAgeUnknown
	if shard.cursor == "" && shard.openingGeneration == 0 {
		shard.openingGeneration = target.Generation
	}
	w.decoded = call.changes
	f.handleBatch(w, shard, page, startedAt)
	if f.options.ReuseBytes {
		recycle.RecycleBuffer(call.buffer)
	}
}

// newBatch sets w.batch to a batch without changes and flags, which leads to the reader's cursor.
func (f *follower) newBatch(w *worker, shard *followedShard, target wire.Root, depth uint8) *Batch {
	if w.batch == nil || !f.options.ReuseBytes {
		w.batch = new(Batch)
	}
	*w.batch = Batch{Shard: shard.reader.shard, PreviousCursor: shard.cursor, Cursor: shard.reader.getCursor(), Depth: depth,
		Position: target.Position, Root: target.Hash, Version: f.cluster.versionBase.Load() + target.Generation}
	return w.batch
}

// handleBatch calls the handler with w.batch and the changes of page, and records the result.
func (f *follower) handleBatch(w *worker, shard *followedShard, page *rootdiffv1.PageReadResult, startedAt time.Duration) {
	cursor, target, isDone, isCaughtUp, isSnapshotBegin := w.batch.Cursor, w.batch.Position, w.batch.Done, w.batch.CaughtUp, w.batch.SnapshotBegin
	shard.isHandling, shard.withheldBatch = true, batchNotWithheld
	f.handlerCount, f.lastHandlerCallAt = f.handlerCount+1, startedAt
	f.enqueueShard(shard)
	f.requestPages()

	var err error
	f.runUnlocked(func() { err = f.callHandler(w, &shard.reader, page) })

	f.finishHandlerCall(shard)
	f.recordHandlerTime(getMonotonicTime() - startedAt)
	if err != nil {
		f.dropCall(shard)
		f.stopPushes(shard)
		shard.isFailed = true
		shard.isCopyAtCursor = shard.isCopyAtCursor && errors.Is(err, errLeaseExpired) // No change has reached the consumer.
		shard.handlerFailureCount++
		f.scheduleReload(err, fmt.Sprintf("handler of shard %d", shard.reader.shard), int(shard.handlerFailureCount))
		return
	}
	shard.cursor, shard.handlerFailureCount, shard.isCopyAtCursor = cursor, 0, isCaughtUp || shard.isCopyAtCursor && !isSnapshotBegin
	if isDone {
		shard.recordStoredDiff(target, startedAt)
		shard.hasKnownAge = true
		f.scheduleRootCheck(shard)
		f.joinEarly(shard)
	}
	f.enqueueShard(shard)
}

// callHandler runs without the mutex and uses only the immutable fields of reader.
func (f *follower) callHandler(w *worker, reader *diffReader, page *rootdiffv1.PageReadResult) (err error) {
	// The worker must not keep the page's message in memory.
	defer func() {
		if f.options.ReuseBytes {
			clear(w.changes)
		} else {
			w.batch, w.changes = nil, nil
		}
	}()
	w.changes, err = reader.takeChanges(w.changes, w.decoded, page)
	w.decoded = nil
	if err != nil {
		return err
	}
	// An empty batch keeps the depth of its doorbells, so that a handler that writes on every batch ends.
	batch := w.batch
	batch.Changes = w.changes
	if len(w.changes) > 0 {
		batch.Depth = getMinimumDepth(w.changes)
	}
	return f.handler(w.contexts.getContext(batch.Depth), batch)
}

func (f *follower) handleReadError(shard *followedShard, err *Error) {
	switch {
	case f.cluster.getError() != nil:
		f.cancel(f.cluster.getError())
	case err.Code == apierror.Resnapshot && shard.hasDoorbellTarget():
		// A recovery may have lost that target, and kept the cursor.
		shard.reader.toKind, shard.isTargetRefused = rootUnset, true
		f.retryRead(shard)
	case err.Code == apierror.Resnapshot && (f.dropSnapshotRoot(shard) || f.options.AllowResnapshot):
		// The stored cursor stays the PreviousCursor of the snapshot's first batch.
		_, _ = shard.reader.seek("")
		shard.needsCurrentRoot, shard.isResumed = true, false
		f.replaceSnapshot(shard)
		f.retryRead(shard)
	case err.Code == apierror.Resnapshot && f.member != nil && f.member.scheduleRestartIfLeaseExpired():
		f.retryRead(shard)
	case err.Code == apierror.Resnapshot && f.member == nil && f.options.LoadCursors != nil:
		// Another instance may have advanced the stored cursor.
		shard.isFailed, f.refusals[shard] = true, err
		shard.readFailureCount++
		if f.handlerCount > 0 { // The reload waits for those calls.
			f.errors = append(f.errors, err)
		}
		if !f.isReloadScheduled {
			f.isReloadScheduled = true
			f.markReloadDue()
		}
	case err.Code == apierror.SlotClosed:
		wait.Notify(f.reportDue) // The slot of a group reopens with its heartbeats.
		f.retryRead(shard)
	case isPermanent(err.Code):
		f.cancel(err)
	default:
		if err.Code == apierror.Internal {
			f.errors = append(f.errors, err)
		}
		f.retryRead(shard)
	}
}

func (f *follower) retryRead(shard *followedShard) {
	shard.readFailureCount++
	f.pauseShard(shard, wait.GetBackoff(int(shard.readFailureCount), 20*time.Millisecond, 250*time.Millisecond))
}

func (f *follower) pauseShard(shard *followedShard, delay time.Duration) {
	shard.isBackingOff = true
	f.runLater(delay, func() {
		shard.isBackingOff = false
		f.enqueueShard(shard)
	})
}

// scheduleReload ends Follow if err cannot or must not be retried.
func (f *follower) scheduleReload(err error, subject string, failureCount int) {
	switch stop, isStop := errors.AsType[stopError](err); {
	case f.isCausedByEnd(err):
		return
	case errors.Is(err, errLeaseExpired): // The handler was not called.
		f.schedulePause()
		return
	case isStop:
		f.endWithConsumerError(stop.error, subject)
		return
	case f.options.LoadCursors == nil || errors.Is(err, ErrWriteLoop): // A redelivered change has the same depth, so its write-back would be refused again.
		f.endWithConsumerError(err, subject)
		return
	}
	f.errors = append(f.errors, fmt.Errorf("%s: %w", subject, err))
	if !f.isReloadScheduled {
		f.isReloadScheduled = true
		f.runLater(wait.GetBackoff(failureCount, initialReloadDelay, maxReloadDelay), f.markReloadDue)
	}
}

func (f *follower) markReloadDue() {
	f.isReloadDue, f.reloadBlockerCount = true, f.handlerCount
	for index := range f.shards {
		f.shards[index].blocksReload = f.shards[index].isHandling
	}
}

func (f *follower) finishHandlerCall(shard *followedShard) {
	if shard.blocksReload {
		f.reloadBlockerCount--
	}
	shard.isHandling, shard.blocksReload = false, false
	f.handlerCount, f.reservedBytes = f.handlerCount-1, f.reservedBytes+int(shard.reservedBytes)
}

// reloadCursors restarts the failed shards, and those whose stored cursor is not the expected one.
func (f *follower) reloadCursors() {
	var (
		cursors map[uint32]Cursor
		err     error
	)
	f.isReloading = true
	f.runUnlocked(func() { cursors, err = f.options.LoadCursors(f.ctx) })
	f.isReloadScheduled, f.isReloadDue, f.isReloading = false, f.isPauseDue, false
	if err != nil {
		for index := range f.shards {
			if refusal := f.refusals[f.shards[index]]; refusal != nil {
				f.cancel(fmt.Errorf("%w; load cursors: %w", refusal, err))
				return
			}
		}
		f.loadFailureCount++
		f.scheduleReload(err, "load cursors", f.loadFailureCount)
		return
	}
	f.loadFailureCount = 0
	for index, shardID := range f.shardIDs {
		shard := f.shards[index]
		if refusal := f.refusals[shard]; refusal != nil && getOldestGeneration(cursors[shardID]) <= getOldestGeneration(shard.cursor) {
			f.cancel(refusal)
			return
		}
	}
	clear(f.refusals)
	for index, shardID := range f.shardIDs {
		if shard := f.shards[index]; shard.isFailed || shard.cursor != cursors[shardID] {
			f.sharesStore = f.sharesStore || shard.cursor != cursors[shardID]
			if err := f.resetShard(shard, cursors[shardID]); err != nil {
				f.cancel(err)
				return
			}
		}
	}
}
