package client

import (
	"context"
	"slices"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// doorbellPool lets the watches of a process share a few buffers, which then stay in the CPU cache.
var doorbellPool = sync.Pool{New: func() any { return new([]Doorbell) }}

// watcher is the state of one Watch call.
type watcher struct {
	cluster *cluster
	ctx     context.Context
	cancel  context.CancelCauseFunc
	// Indexed by shard: the root last delivered or named in a cursor, and its state.
	roots  []wire.Root
	states []rootState
}

type rootState uint8

const (
	rootAbsent rootState = iota
	rootPresent
	// rootAhead lasts from a doorbell that does not cover the root until one that does.
	rootAhead
)

// Watch calls handler with doorbells, starting with the current roots, and resumes across reconnects.
// Per shard, positions strictly increase. A slow handler gets each shard's latest root only. The slice
// is in shard order. Writes made with the handler's context are
// write-backs.
//
// Watch runs handler on the calling goroutine, and returns the error of handler or of ctx. It fails with
// ErrResnapshotRequired if a cursor is from another cluster or from the future, or the cluster has lost a delivered root.
func (c *Client) Watch(ctx context.Context, options WatchOptions, handler func(context.Context, []Doorbell) error) error {
	cluster, err := c.getCluster(ctx)
	if err != nil {
		return err
	}
	if err := cluster.refuseForeignCursors(options.Cursors...); err != nil {
		return err
	}
	shards, err := wire.SelectShards(options.Shards, cluster.shardCount)
	if err != nil {
		return err
	}
	w := &watcher{cluster: cluster, roots: make([]wire.Root, cluster.shardCount), states: make([]rootState, cluster.shardCount)}
	for _, cursor := range options.Cursors {
		if err := w.addCursor(cursor); err != nil {
			return err
		}
	}
	w.ctx, w.cancel = cluster.bindContext(ctx)
	defer w.cancel(nil)
	subscription := cluster.hub.subscribe(shards, options.OnHeartbeat != nil, w.cancel)
	defer subscription.close()
	contexts := causeContexts{parent: w.ctx}
	var staleShards []uint32
	for w.ctx.Err() == nil {
		// The heartbeat is taken first, so that the doorbells that it vouches for precede it.
		var isHeartbeatDue bool
		if options.OnHeartbeat != nil {
			staleShards, isHeartbeatDue = subscription.takeHeartbeat(staleShards)
		}
		buffer := doorbellPool.Get().(*[]Doorbell)
		doorbells, minimumDepth := w.collectDoorbells(subscription, slices.Grow((*buffer)[:0], len(shards)))
		if len(doorbells) > 0 {
			delivered := doorbells
			if !options.ReuseDoorbells {
				delivered = slices.Clone(doorbells)
			}
			err = handler(contexts.getContext(minimumDepth), delivered)
		}
		*buffer = doorbells
		doorbellPool.Put(buffer)
		if err != nil {
			return err
		}
		if isHeartbeatDue {
			options.OnHeartbeat(slices.Clone(subscription.refreshHeartbeat(staleShards)))
		}
		select {
		case <-subscription.wake:
		case <-w.ctx.Done():
		}
	}
	return context.Cause(w.ctx)
}

func (w *watcher) addCursor(cursor Cursor) error {
	info, err := w.cluster.parseCursor(cursor)
	if err != nil || w.cluster.isRemovedShardCursor(string(cursor)) {
		return err
	}
	if err := wire.ValidateShard(info.Shard, w.cluster.shardCount); err != nil {
		return err
	}
	if !info.InSnapshot && info.Position.Compare(w.roots[info.Shard].Position) >= 0 {
		w.roots[info.Shard], w.states[info.Shard] = wire.Root{Position: info.Position, Hash: info.Root}, rootPresent
	}
	return nil
}

func (w *watcher) collectDoorbells(subscription *subscription, doorbells []Doorbell) (_ []Doorbell, minimumDepth uint8) {
	minimumDepth = wire.MaxDepth
	subscription.takeDoorbells(func(shard uint32, depths wire.DepthHistory, root *wire.Root) {
		prior := &w.roots[shard]
		if w.states[shard] != rootAbsent && !root.IsAfter(prior.Position) {
			w.skipRoot(shard, root)
			return
		}
		w.states[shard] = rootPresent
		depth := depths.GetMinimumAfter(prior.Generation)
		doorbells = doorbells[:len(doorbells)+1]
		doorbell := &doorbells[len(doorbells)-1]
		doorbell.Shard, doorbell.Depth, doorbell.Position, doorbell.clusterID = shard, depth, root.Position, w.cluster.id
		doorbell.PriorRoot = prior.Hash
		doorbell.Root = root.Hash
		*prior = *root
		minimumDepth = min(minimumDepth, depth)
	})
	return doorbells, minimumDepth
}

// skipRoot handles a root that is not after the one that the watch has.
func (w *watcher) skipRoot(shard uint32, root *wire.Root) {
	switch prior := w.roots[shard]; {
	case *root == prior:
		w.states[shard] = rootPresent
	case w.states[shard] != rootAhead:
		w.states[shard] = rootAhead
		go w.verifyRoot(shard, prior)
	}
}

// verifyRoot ends the watch if a root that is ahead of the relay is also ahead of the shard. Such a
// root would suppress doorbells without any sign.
func (w *watcher) verifyRoot(shard uint32, prior wire.Root) {
	current, err := waitForRoot(w.ctx, w.cluster.startRootRead(w.ctx, shard))
	if root := (wire.Root{Position: current.Position, Hash: current.Root}); err == nil && !root.Covers(prior) {
		err = apierror.New(apierror.Resnapshot, "shard %d: root %s was not committed, or the cluster has lost it; the current root is %s", shard, prior, root)
	}
	if err != nil && w.cluster.getError() == nil {
		w.cancel(err)
	}
}
