package client

import (
	"context"
	"fmt"
	"slices"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// With StoreCursors, the root of a snapshot is committed as the shard's stored cursor before its first batch. Every successor then
// takes the same snapshot and diffs from there, so it covers whatever this member delivers, however late. The commit also replaces
// a refused cursor, which a hold could make valid again. The follower's methods in this file require follower.mutex.

// startsStoredSnapshot reports whether the next page of shard would be the first of such a snapshot.
func (f *follower) startsStoredSnapshot(shard *followedShard) bool {
	return f.options.StoreCursors && shard.reader.fromKind == rootUnset && !shard.reader.isMidDiff() && shard.reconciler == nil
}

// prepareSnapshot reports whether shard may request its next page. If it may not, it backs off until a root is committed.
// The shards do so concurrently, so they share the commits.
func (f *follower) prepareSnapshot(shard *followedShard) bool {
	if !f.startsStoredSnapshot(shard) {
		return true
	}
	m := f.member
	m.mutex.Lock()
	lease := m.leases.GetLease(shard.reader.shard)
	position, isCommitted := lease.Position, lease.MayStartSnapshot()
	m.mutex.Unlock()
	if isCommitted {
		info, _ := ParseCursor(Cursor(position.Cursor)) // The coordinator has parsed it.
		shard.snapshotRoot = wire.Root{Position: info.Position, Hash: info.Root}
		return true
	}
	shard.isBackingOff = true
	ctx, cancel := context.WithCancel(f.ctx)
	shard.cancelCommit = cancel
	go func() {
		err := m.commitSnapshotRoot(ctx, lease, position)
		f.runLater(0, func() {
			defer cancel()
			shard.isBackingOff = false
			if err == nil {
				f.enqueueShard(shard)
			} else if ctx.Err() == nil {
				f.handleReadError(shard, apierror.Convert(err))
			}
		})
	}()
	return false
}

// commitSnapshotRoot commits the root of position if that starts a snapshot, and otherwise the current one.
func (m *groupMember) commitSnapshotRoot(ctx context.Context, lease *wire.Lease, position wire.Receipt) (err error) {
	ctx, cancel := m.cluster.client.withTimeout(ctx)
	defer cancel()
	root := ShardRoot{Cursor: Cursor(position.Cursor)}
	if !position.StartsSnapshot {
		root, err = waitForRoot(ctx, m.cluster.startRootRead(ctx, position.Shard))
		if err != nil {
			return err
		}
	}
	m.mutex.Lock()
	// After the removal of its shard, the receipt could overtake a batch that follows its return.
	if ctx.Err() != nil {
		m.mutex.Unlock()
		return ctx.Err()
	}
	receipt := lease.NewReceipt(string(root.Cursor))
	m.mutex.Unlock()
	receipt.StartsSnapshot = true
	err = m.cluster.confirmCursors(ctx, &rootdiffv1.ConfirmCursorsRequest{Group: m.options.Group, Prefixes: m.prefixes, Cursors: []string{receipt.String()}})
	if err == nil {
		m.mutex.Lock()
		lease.RecordStored(receipt)
		m.mutex.Unlock()
	}
	return err
}

// dropSnapshotRoot follows a refusal, and reports whether that was of a committed root. Any later root serves as well.
func (f *follower) dropSnapshotRoot(shard *followedShard) bool {
	if !f.startsStoredSnapshot(shard) {
		return false
	}
	f.member.mutex.Lock()
	defer f.member.mutex.Unlock()
	position := &f.member.leases.GetLease(shard.reader.shard).Position
	position.Cursor, position.StartsSnapshot = "", false
	return true
}

// clearVacatedShards delivers one empty snapshot of each assigned shard that a restore has vacated, and returns the other shards.
func (m *groupMember) clearVacatedShards(ctx context.Context, selection *diffSelection, shards []uint32,
	handler func(context.Context, *Batch) error) (occupiedShards []uint32, _ error) {
	allOccupied, _ := wire.ShardSelection{Prefixes: m.prefixes}.ListShards(m.cluster.shardCount) // Follow has validated the prefixes.
	checker := &cursorChecker{cluster: m.cluster, options: *m.options, selection: selection,
		handler: func(ctx context.Context, batch *Batch) error { return m.handleBatch(ctx, batch, handler) }}
	for _, shard := range shards {
		m.mutex.Lock()
		isDue := !containsShard(allOccupied, shard) && m.leases.GetLease(shard).Position.Cursor == ""
		m.mutex.Unlock()
		if !isDue {
			continue
		}
		err := m.retryConsumerCall(ctx, fmt.Sprintf("vacated shard %d", shard), false, func() error { return checker.clearShard(ctx, shard, "") })
		if err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(slices.Clone(shards), func(shard uint32) bool { return !containsShard(allOccupied, shard) }), nil
}
