package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A follower lasts as long as its Follow, and its context ends only with that. To change the shards of a group member, it pauses:
// the workers return, while the pages, pushes and queue positions of its shards remain.

// newFollower returns a follower without shards. The caller must call stop.
func newFollower(ctx context.Context, c *cluster, options *FollowOptions, selection *diffSelection, handler func(context.Context, *Batch) error) *follower {
	f := &follower{cluster: c, options: options, selection: selection, handler: handler, quota: rpc.GetPageQuota(ctx), reportDue: make(chan struct{}, 1),
		pushSubscriptions: map[pushRoute]*pushSubscription{}, behindSinceByShard: map[uint32]time.Duration{},
		depthsByShard: map[uint32]wire.DepthHistory{}, refusals: map[*followedShard]*Error{}}
	f.ctx, f.cancel = c.bindContext(ctx)
	return f
}

// stop releases the resources of a follower whose workers have returned.
func (f *follower) stop() {
	f.cancel(nil)
	f.dropCalls()
	if f.subscription != nil {
		f.subscription.close()
	}
}

// setShards makes f follow the sorted shardIDs, which include its present shards, from cursors. A present shard that
// has not failed and is at its cursor continues undisturbed. No worker may be running.
func (f *follower) setShards(shardIDs []uint32, cursors map[uint32]Cursor) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var addedShards []*followedShard
	shards := make([]*followedShard, len(shardIDs))
	for index, shardID := range shardIDs {
		if shards[index] = f.findShard(shardID); shards[index] == nil {
			shards[index] = &followedShard{reader: diffReader{cluster: f.cluster, selection: f.selection, shard: shardID, decodesAhead: true}, isFailed: true}
			if f.options.StoreCursors {
				shards[index].storedSnapshot = new(storedSnapshot)
			}
			addedShards = append(addedShards, shards[index])
		}
	}
	f.shardIDs, f.shards = shardIDs, shards
	f.isPauseDue, f.isReloadDue, f.isReloadScheduled = false, false, false
	if _, isPoll := f.quota.(rpc.BacklogObserver); isPoll { // Its consumer may take only the first few batches.
		shards = slices.Clone(shards)
		rand.Shuffle(len(shards), func(i, j int) { shards[i], shards[j] = shards[j], shards[i] })
	}
	for _, shard := range shards {
		if cursor := cursors[shard.reader.shard]; shard.isFailed || shard.cursor != cursor {
			if err := f.resetShard(shard, cursor); err != nil {
				return err
			}
		}
	}
	f.completeSlots(f.selection)
	for _, shard := range addedShards {
		f.restoreLag(shard)
	}
	if f.subscription == nil {
		f.subscription = f.cluster.hub.subscribe(shardIDs, f.options.OnHeartbeat != nil, f.cancel)
		return nil
	}
	for _, isMuted := range []bool{true, false} { // The feed is widened once, by all muted shards.
		for _, shard := range addedShards {
			f.subscription.setMuted(shard.reader.shard, isMuted)
		}
	}
	return nil
}

// removeShards ends the reads of the shards at the indexes for which isRemoved is true. It requires the mutex, and no worker may be running.
func (f *follower) removeShards(isRemoved func(index int) bool) {
	if len(f.shards) == 0 {
		return
	}
	var keptIDs []uint32
	var keptShards []*followedShard
	staleShards := f.listCurrentlyStaleShards()
	for index, shard := range f.shards {
		shardID := f.shardIDs[index]
		if !isRemoved(index) {
			keptIDs, keptShards = append(keptIDs, shardID), append(keptShards, shard)
			continue
		}
		f.saveLag(shard, containsShard(staleShards, shardID))
		shard.isFailed = true // The queues and timers that still have it skip it.
		f.dropCall(shard)
		f.stopPushes(shard)
		shard.reader.plan.reset()
		if shard.reconciler != nil {
			shard.reconciler.plan.reset()
		}
		if shard.storedSnapshot != nil && shard.cancelCommit != nil {
			shard.cancelCommit()
		}
		f.subscription.setMuted(shardID, true)
	}
	f.shardIDs, f.shards = keptIDs, keptShards
}

// schedulePause makes runWorkers return at the moment at which a reload would run. It requires the mutex.
func (f *follower) schedulePause() {
	if !f.isPauseDue {
		f.isPauseDue = true
		f.markReloadDue()
	}
}

// runWorkers returns nil for a pause, and otherwise the result of Follow.
func (f *follower) runWorkers() error {
	if observer, isObserver := f.quota.(rpc.BacklogObserver); isObserver {
		observer.SetBacklogCheck(f.hasBacklog)
		defer observer.SetBacklogCheck(nil)
	}
	ctx, stopWorkers := context.WithCancel(f.ctx)
	defer stopWorkers()
	f.stopWorkers = stopWorkers
	var workers sync.WaitGroup
	defer workers.Wait()
	defer func() {
		if ctx.Err() == nil { // A handler has panicked on this goroutine.
			f.cancel(nil)
		}
	}()
	for range min(f.options.Concurrency, len(f.shards)) - 1 {
		workers.Go(func() { f.runWorker(ctx) })
	}
	f.runWorker(ctx)
	workers.Wait()

	f.mutex.Lock()
	retriedErrors := f.errors
	f.errors = nil
	f.mutex.Unlock()
	for _, err := range retriedErrors {
		f.options.OnError(err)
	}
	cause := context.Cause(f.ctx)
	switch {
	case f.lateError == nil:
		return cause
	case errors.Is(cause, errStopped):
		return f.lateError
	}
	return fmt.Errorf("%w; %w", cause, f.lateError)
}

// isCausedByEnd reports whether the consumer's code has returned err only because the follower's context has ended.
func (f *follower) isCausedByEnd(err error) bool {
	return f.ctx.Err() != nil && (errors.Is(err, f.ctx.Err()) || errors.Is(err, context.Cause(f.ctx)))
}

// endWithConsumerError ends Follow so that its result has err, even if it is already ending. It requires the mutex.
func (f *follower) endWithConsumerError(err error, subject string) {
	if f.cancel(err); f.lateError == nil && !errors.Is(err, context.Cause(f.ctx)) && !errors.Is(err, errStopped) {
		f.lateError = fmt.Errorf("%s: %w", subject, err)
	}
}
