package client

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// With StoreCursors, the root of a snapshot is committed as the shard's stored cursor before its first batch. Every successor then
// takes the same snapshot and diffs from there, so it covers whatever this member delivers, however late. The commit also replaces
// a refused cursor, which a hold could make valid again. The follower's methods in this file require follower.mutex.
//
// A member has one such commit in flight, for all shards whose roots it has, so a slow coordinator gets fewer requests.

// snapshotCommit is the root of one shard's snapshot, on its way to the coordinator.
type snapshotCommit struct {
	// isCancelled is true from the removal of shard.
	isCancelled atomic.Bool
	shard       *followedShard
	lease       *wire.Lease
	cursor      Cursor
	receipt     wire.Receipt
	err         error
}

// startsStoredSnapshot reports whether the next page of shard would be the first of such a snapshot.
func (f *follower) startsStoredSnapshot(shard *followedShard) bool {
	return f.options.StoreCursors && shard.reader.fromKind == rootUnset && !shard.reader.isMidDiff() && shard.reconciler == nil
}

// prepareSnapshot reports whether shard may request its next page. If it may not, it backs off until a root is committed: that of
// the lease's position if it starts a snapshot, and otherwise the current one.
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
	commit := &snapshotCommit{shard: shard, lease: lease}
	shard.isBackingOff, shard.cancelCommit = true, func() { commit.isCancelled.Store(true) }
	if position.StartsSnapshot {
		commit.cursor = Cursor(position.Cursor)
		f.queueSnapshotCommit(commit)
		return false
	}
	call := f.cluster.newRead(f.ctx, position.Shard, rootsField)
	call.isSinglePass, call.onDone = true, func() {
		var root ShardRoot
		result, err := getReadResult[*rootdiffv1.RootReadResult](call)
		if err == nil {
			root, err = f.cluster.parseShardRoot(call.shard, result.Root)
		}
		commit.cursor, commit.err = root.Cursor, err
		f.queueSnapshotCommit(commit)
	}
	call.start(&rootdiffv1.RootRead{Id: call.id, Shard: position.Shard})
	return false
}

// queueSnapshotCommit does not block, and needs no follower.mutex.
func (f *follower) queueSnapshotCommit(commit *snapshotCommit) {
	m := f.member
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.snapshotCommits = append(m.snapshotCommits, commit)
	if !m.isCommittingSnapshots {
		m.isCommittingSnapshots = true
		go f.runSnapshotCommits()
	}
}

// runSnapshotCommits returns once the queue is empty. It takes follower.mutex.
func (f *follower) runSnapshotCommits() {
	m := f.member
	for {
		m.mutex.Lock()
		commits := m.snapshotCommits
		m.snapshotCommits, m.isCommittingSnapshots = nil, len(commits) > 0
		m.mutex.Unlock()
		if len(commits) == 0 {
			return
		}
		m.commitSnapshotRoots(f.ctx, commits)
		f.mutex.Lock()
		for _, commit := range commits {
			commit.shard.isBackingOff, commit.shard.cancelCommit = false, nil
			if commit.err == nil {
				f.enqueueShard(commit.shard)
			} else if !commit.isCancelled.Load() && f.ctx.Err() == nil {
				f.handleReadError(commit.shard, apierror.Convert(commit.err))
			}
		}
		f.mutex.Unlock()
		wait.Notify(f.subscription.wake)
	}
}

// commitSnapshotRoots stores the roots of commits with one confirmation, and sets the err of those that fail.
func (m *groupMember) commitSnapshotRoots(ctx context.Context, commits []*snapshotCommit) {
	request := &rootdiffv1.ConfirmCursorsRequest{Group: m.options.Group, Prefixes: m.prefixes}
	var sent []*snapshotCommit
	m.mutex.Lock()
	for _, commit := range commits {
		switch shard := commit.lease.Position.Shard; {
		case commit.err != nil:
		case commit.isCancelled.Load() || ctx.Err() != nil: // After the removal of its shard, the receipt could overtake a batch that follows its return.
			commit.err = context.Canceled
		case !m.leases.IsGranted(commit.lease): // The coordinator would refuse the other receipts with it.
			commit.err = apierror.New(apierror.ConditionFailed, "shard %d: its lease has ended, so it cannot start a snapshot", shard)
		default:
			commit.receipt = commit.lease.NewReceipt(string(commit.cursor))
			commit.receipt.StartsSnapshot = true
			sent, request.Cursors = append(sent, commit), append(request.Cursors, commit.receipt.String())
		}
	}
	m.mutex.Unlock()
	if len(sent) == 0 {
		return
	}
	err := m.cluster.confirmCursors(ctx, request)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, commit := range sent {
		if commit.err = err; err == nil {
			commit.lease.RecordStored(commit.receipt)
		}
	}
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
