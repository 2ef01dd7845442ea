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
	// Indexed by shard: the root last delivered or named in a cursor, and which of the two it is.
	roots   []wire.Root
	sources []rootSource
}

type rootSource uint8

const (
	sourceNone rootSource = iota
	sourceCursor
	sourceDoorbell
)

// Watch calls handler with doorbells, starting with the current roots, and resumes across reconnects.
// Per shard, positions strictly increase. A slow handler gets each shard's latest root only. The slice
// is in shard order. Writes made with the handler's context are
// write-backs.
//
// Watch runs handler on the calling goroutine, and returns the error of handler or of ctx. It fails with
// ErrResnapshotRequired if a cursor is from another cluster or from the future, or the cluster ID changes.
func (c *Client) Watch(ctx context.Context, options WatchOptions, handler func(context.Context, []Doorbell) error) error {
	return c.retryOnReplacement(ctx, func() (hasEffect bool, err error) {
		err = c.watchCluster(ctx, options, func(ctx context.Context, doorbells []Doorbell) error {
			hasEffect = true
			return handler(ctx, doorbells)
		})
		return hasEffect, err
	})
}

func (c *Client) watchCluster(ctx context.Context, options WatchOptions, handler func(context.Context, []Doorbell) error) error {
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
	w := &watcher{cluster: cluster, roots: make([]wire.Root, cluster.shardCount), sources: make([]rootSource, cluster.shardCount)}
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
		w.roots[info.Shard], w.sources[info.Shard] = wire.Root{Position: info.Position, Hash: info.Root}, sourceCursor
	}
	return nil
}

func (w *watcher) collectDoorbells(subscription *subscription, doorbells []Doorbell) (_ []Doorbell, minimumDepth uint8) {
	minimumDepth = wire.MaxDepth
	subscription.takeDoorbells(func(shard uint32, depths wire.DepthHistory, root *wire.Root) {
		prior, source := &w.roots[shard], w.sources[shard]
		w.sources[shard] = sourceDoorbell
		// A cursor with a lower epoch and a higher generation names no committed state.
		if source == sourceCursor && (root.Generation <= prior.Generation || root.Epoch < prior.Epoch) && *root != *prior {
			go w.verifyCursor(shard, *prior)
		}
		if source != sourceNone && root.Compare(prior.Position) <= 0 {
			return
		}
		depth := depths.GetMinimumAfter(prior.Generation)
		doorbells = doorbells[:len(doorbells)+1]
		doorbell := &doorbells[len(doorbells)-1]
		doorbell.Shard, doorbell.Depth, doorbell.Position, doorbell.clusterID = shard, depth, root.Position, w.cluster.id
		doorbell.PriorRoot, doorbell.Root = prior.Hash, root.Hash
		*prior, minimumDepth = *root, min(minimumDepth, depth)
	})
	return doorbells, minimumDepth
}

// verifyCursor ends the watch if a cursor that is ahead of the relay is also ahead of the shard. Such a
// cursor would suppress doorbells without any sign.
func (w *watcher) verifyCursor(shard uint32, cursor wire.Root) {
	current, err := waitForRoot(w.ctx, w.cluster.startRootRead(w.ctx, shard))
	root := wire.Root{Position: current.Position, Hash: current.Root}
	if err == nil && root != cursor && (root.Generation <= cursor.Generation || root.Epoch < cursor.Epoch) {
		err = apierror.New(apierror.Resnapshot, "shard %d: the cursor names root %s, which was not committed; the current root is %s", shard, cursor, root)
	}
	if err != nil && w.cluster.getError() == nil {
		w.cancel(err)
	}
}
