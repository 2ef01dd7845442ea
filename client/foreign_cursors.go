package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// refuseForeignCursors fails with ErrResnapshotRequired if a cursor is from another cluster, and ignores other
// defects. It precedes any check of a shard index, because that cluster's shard count may differ.
func (c *cluster) refuseForeignCursors(cursors ...Cursor) error {
	for _, cursor := range cursors {
		if cursor == "" {
			continue
		}
		if _, err := c.parseCursor(cursor); errors.Is(err, ErrResnapshotRequired) {
			return err
		}
	}
	return nil
}

// cursorChecker examines all cursors of a Follow, including those of the shards that it does not select: after
// a restore to another shard count, the consumer holds the selected keys under other shards.
type cursorChecker struct {
	cluster   *cluster
	options   FollowOptions
	selection *diffSelection
	handler   func(context.Context, *Batch) error
	// replacedCursors holds the foreign cursors whose shards have been cleared.
	replacedCursors map[Cursor]bool
}

// loadCursors wraps FollowOptions.LoadCursors.
func (c *cursorChecker) loadCursors(ctx context.Context) (map[uint32]Cursor, error) {
	return c.checkCursors(ctx, c.options.LoadCursors)
}

// checkCursors refuses the foreign cursors that load returns, or clears their shards. It loads them again after a handler error.
func (c *cursorChecker) checkCursors(ctx context.Context, load func(context.Context) (map[uint32]Cursor, error)) (map[uint32]Cursor, error) {
	for failureCount := 1; ; failureCount++ {
		cursors, err := load(ctx)
		if err != nil {
			return nil, err
		}
		if !c.options.AllowResnapshot {
			if err := c.cluster.refuseForeignCursors(slices.Collect(maps.Values(cursors))...); err != nil {
				return nil, StopFollow(err)
			}
			return cursors, nil
		}
		err = c.clearVacatedShards(ctx, cursors)
		_, isStop := errors.AsType[stopError](err)
		if err == nil || isStop || errors.Is(err, ErrWriteLoop) {
			return cursors, err
		}
		c.options.OnError(err)
		if err := wait.SleepOrError(ctx, wait.GetBackoff(failureCount, initialReloadDelay, maxReloadDelay)); err != nil {
			return nil, err
		}
	}
}

// clearVacatedShards clears the shards that have a foreign cursor and can hold no selected key in this cluster.
// No follower reads such a shard, so the consumer would keep its keys.
func (c *cursorChecker) clearVacatedShards(ctx context.Context, cursors map[uint32]Cursor) error {
	occupiedShards, err := wire.ShardSelection{Prefixes: c.selection.prefixes}.ListShards(c.cluster.shardCount)
	if err != nil {
		return StopFollow(err)
	}
	for _, shard := range slices.Sorted(maps.Keys(cursors)) {
		cursor := cursors[shard]
		_, isOccupied := slices.BinarySearch(occupiedShards, shard)
		if isOccupied || slices.Contains(c.options.Shards, shard) || c.replacedCursors[cursor] || c.cluster.refuseForeignCursors(cursor) == nil {
			continue
		}
		if err := c.clearShard(ctx, shard, cursor); err != nil {
			return fmt.Errorf("shard %d of the replaced cluster: %w", shard, err)
		}
		c.replacedCursors[cursor] = true
	}
	return nil
}

// clearShard delivers an empty snapshot of a vacated shard or, with ReadCopy, an empty reconciliation.
func (c *cursorChecker) clearShard(ctx context.Context, shard uint32, cursor Cursor) error {
	isSnapshot := c.options.ReadCopy == nil
	if !isSnapshot {
		// visitCopy refuses a key of another shard, which every selected key is until the consumer has moved its rows.
		r := reconciler{rangeReader: &rangeReader{diffReader: diffReader{cluster: c.cluster, selection: c.selection, shard: shard}}, readCopy: c.options.ReadCopy}
		if err := r.visitCopy(ctx, KeyRange{}, func(*Record) bool { return false }); err != nil {
			return err
		}
	}
	return c.handler(WithCause(ctx, 0), c.cluster.buildEmptyBatch(shard, cursor, c.selection, isSnapshot))
}

// buildEmptyBatch returns the snapshot or reconciliation of a vacated shard.
func (c *cluster) buildEmptyBatch(shard uint32, previousCursor Cursor, selection *diffSelection, isSnapshot bool) *Batch {
	info := c.newCursorInfo(shard, selection)
	info.Root = tree.EmptyRoot()
	return &Batch{Shard: shard, PreviousCursor: previousCursor, Cursor: info.encode(), Root: info.Root, Done: true,
		SnapshotBegin: isSnapshot, SnapshotEnd: isSnapshot, ReconciliationBegin: !isSnapshot, Version: c.versionBase.Load()}
}

// isRemovedShardCursor reports whether clearShard issued cursor for a shard that this cluster does not have.
func (c *cluster) isRemovedShardCursor(cursor string) bool {
	info, err := ParseCursor(Cursor(cursor))
	return err == nil && info.ClusterID == c.id && info.Shard >= c.shardCount && info.Root == tree.EmptyRoot()
}
