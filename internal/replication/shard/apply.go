package shard

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/fourwinds-freight/rootdiff/internal/base/diskerror"
	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// applier is the part of a Replica that only Apply, SetLeader and RequestFlush use.
type applier struct {
	state
	// term is the term of the entry being applied.
	term             uint64
	termStartIndex   uint64 // only for the failpoint generation_reset
	isFlushRequested bool
	// flushedIndex is the applied index of the last flush that was started.
	flushedIndex uint64
}

// classifyError marks corrupt, missing and unreadable files as damage, so that the replica is rebuilt instead of stopping the node.
func classifyError(shard uint32, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, history.ErrCorrupt), errors.Is(err, fs.ErrNotExist), diskerror.IsDataLoss(err):
		return fmt.Errorf("shard %d: %w: %w", shard, multiraft.ErrDamaged, err)
	}
	return fmt.Errorf("shard %d: %w", shard, err)
}

// Apply implements multiraft.StateMachine.
func (r *Replica) Apply(entries []multiraft.Entry) error {
	r.prefetchState(entries)
	batch := entryBatchPool.Get().(*entryBatch)
	defer entryBatchPool.Put(batch)
	if isBacklog(entries) && r.store.IsTreeCold() {
		if err := r.loadLeaves(batch, entries); err != nil {
			return classifyError(r.shard, fmt.Errorf("load the leaves of the entries from %d: %w", entries[0].Index, err))
		}
	}
	for len(entries) > 0 {
		err := batch.decodeEntries(entries)
		if err == nil {
			err = r.applyBatch(batch)
		}
		if err != nil {
			batch.reset()
			return classifyError(r.shard, fmt.Errorf("apply entries from %d: %w", entries[0].Index, err))
		}
		entries = entries[len(batch.entries):]
		batch.reset()
	}
	return nil
}

// isBacklog reports whether entries span several publishes, which those of a current replica do not.
func isBacklog(entries []multiraft.Entry) bool {
	const minPublishCount = 4
	publishCount := 0
	for _, entry := range entries {
		if isPublishPoint(entry.Data) {
			publishCount++
		}
	}
	return publishCount >= minPublishCount
}

// loadLeaves decodes entries a first time, for their keys. One publish at a time, a cold tree takes 50 µs per write.
func (r *Replica) loadLeaves(batch *entryBatch, entries []multiraft.Entry) error {
	defer batch.reset()
	var keys [][]byte
	for len(entries) > 0 {
		if err := batch.decodeEntries(entries); err != nil {
			return err
		}
		for index := range batch.writes {
			keys = append(keys, bytes.Clone(batch.writes[index].Key))
		}
		entries = entries[len(batch.entries):]
		batch.reset()
	}
	return r.store.LoadLeaves(keys)
}

// CanDeferApply implements multiraft.DeferringMachine. Readers of a follower see only published roots,
// unless they ask for a ReadIndex.
func (r *Replica) CanDeferApply(data []byte) bool { return !isPublishPoint(data) }

func (r *Replica) applyBatch(batch *entryBatch) error {
	r.prefetchReferents(batch)
	if err := r.store.Prepare(batch.writes); err != nil {
		return err
	}
	r.sessions.prefetchSessions(batch.commands)
	for index := range batch.entries {
		if err := r.executeEntry(batch, &batch.entries[index]); err != nil {
			return err
		}
	}
	r.setApplied(r.position, r.clockMs)
	if r.version >= wire.FormatVersion2 {
		isFlushDue, err := r.keys.Maintain()
		if err != nil {
			return err
		}
		r.isFlushRequested = r.isFlushRequested || isFlushDue
	}
	if batch.entries[len(batch.entries)-1].header.publish {
		if err := r.publishRoot(); err != nil {
			return err
		}
		r.proposer.hasSupersededRoots.Store(r.store.HasSupersededRoots() || len(r.holdSet.holds) > 0)
	}
	return nil
}

func (r *Replica) executeEntry(batch *entryBatch, entry *decodedEntry) error {
	header := &entry.header
	if failpoint.IsActive("generation_reset") && entry.Term != r.term {
		r.termStartIndex = entry.Index - 1
	}
	r.term, r.appliedIndex = entry.Term, entry.Index
	isUpgrade := r.version == wire.FormatVersion4 && header.version > r.version
	r.version = max(r.version, header.version)
	r.advanceClock(header.clockMs)
	if isUpgrade && r.position.Generation > 0 {
		r.operations.RecordUpgrade(r.clockMs)
	}
	r.applyTime(header.markMs)
	r.sessionCount.Store(int64(r.sessions.getCount()))
	r.applyRetention(header)
	r.operations.Expire(r.horizonMs, r.appliedIndex)

	own, _ := entry.Context.(*proposal)
	if own != nil && !r.proposer.claimProposal(own) {
		own = nil
	}
	if header.isOperation {
		return r.executeOperationEntry(entry.operation, own)
	}
	for index := entry.firstCommand; index < entry.endCommand; index++ {
		result, refusal, err := r.executeOnce(&batch.commands[index], func() (Result, error) {
			return r.executeTransactions(batch, batch.transactions[batch.firstTransactions[index]:batch.firstTransactions[index+1]])
		})
		switch {
		case own != nil && err != nil:
			own.failFrom(index-entry.firstCommand, r.proposer.newNotLeaderError(true))
		case own != nil:
			own.complete(index-entry.firstCommand, result, refusal)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// keyedPosition is the position that a transaction with an idempotency key reports.
type keyedPosition struct {
	transactionIndex int
	position         wire.Position
}

// executeTransactions executes those of one command of batch. The result is valid until the next call.
func (r *Replica) executeTransactions(batch *entryBatch, transactions []decodedTransaction) (Result, error) {
	outcomes := batch.outcomes[:0]
	batch.keyedPositions = batch.keyedPositions[:0]
	for index := range transactions {
		transaction := &transactions[index]
		execute := func() (wire.Outcome, error) {
			outcome, err := r.executeTransaction(transaction.depth, batch.checks[transaction.firstWrite:transaction.endWrite], batch.writes[transaction.firstWrite:transaction.endWrite])
			if outcome == wire.OutcomeChanged || outcome == wire.OutcomeReplaced {
				r.advancePosition()
			}
			return outcome, err
		}
		var outcome wire.Outcome
		var err error
		if len(transaction.idempotencyKey) == 0 {
			outcome, err = execute()
		} else {
			keyed := keyedPosition{transactionIndex: index}
			outcome, keyed.position, err = r.executeKeyed(transaction.idempotencyKey, transaction.packedOperations, execute)
			batch.keyedPositions = append(batch.keyedPositions, keyed)
		}
		if err != nil {
			return Result{}, err
		}
		outcomes = append(outcomes, outcome)
	}
	batch.outcomes = outcomes
	r.writeCount.Add(uint64(len(outcomes)))
	result := Result{Position: r.position, Outcomes: outcomes}
	for _, keyed := range batch.keyedPositions {
		if len(outcomes) == 1 {
			result.Position = keyed.position
		} else if keyed.position != result.Position {
			result.OwnPositions = wire.AppendOwnPosition(result.OwnPositions, keyed.transactionIndex, keyed.position)
		}
	}
	return result, nil
}

// advancePosition records that the current entry has staged a write.
func (r *Replica) advancePosition() {
	r.position = wire.Position{Epoch: r.term, Generation: r.appliedIndex}
	if failpoint.IsActive("generation_reset") {
		r.position = wire.Position{Epoch: 1, Generation: r.appliedIndex - r.termStartIndex}
	}
}

// executeTransaction evaluates every condition against the state before the transaction. It stores
// only the last write to each key, so a concurrent read cannot see an intermediate value.
func (r *Replica) executeTransaction(depth uint8, checks []operationCheck, writes []history.Write) (wire.Outcome, error) {
	changedOutcome := wire.OutcomeChanged
	for index := range checks {
		if checks[index].condition == wire.ConditionNone {
			continue
		}
		holds, found, err := r.evaluateCondition(&checks[index], writes[index].Key)
		if !holds {
			return wire.OutcomeConditionFailed, err
		}
		if found && checks[index].condition == wire.ConditionAny {
			changedOutcome = wire.OutcomeReplaced
		}
	}
	var writtenKeys map[string]bool
	if len(writes) > maxComparedOperations {
		writtenKeys = make(map[string]bool, len(writes))
	}
	outcome := wire.OutcomeUnchanged
	for index := len(writes) - 1; index >= 0; index-- {
		write := &writes[index]
		if !checks[index].isWrite {
			continue
		}
		if writtenKeys != nil {
			if writtenKeys[string(write.Key)] {
				continue
			}
			writtenKeys[string(write.Key)] = true
		} else if containsWrite(checks[index+1:], writes[index+1:], write.Key) {
			continue
		}
		if r.store.Stage(write, depth) {
			outcome = changedOutcome
			if depth > 0 && write.IsDelete {
				r.recordWriteBackDelete()
			}
		}
	}
	return outcome, nil
}

// maxComparedOperations is the size up to which comparing all keys of a transaction is cheaper than a map.
const maxComparedOperations = 16

func containsWrite(checks []operationCheck, writes []history.Write, key []byte) bool {
	for index := range writes {
		if checks[index].isWrite && bytes.Equal(writes[index].Key, key) {
			return true
		}
	}
	return false
}

func (r *Replica) evaluateCondition(check *operationCheck, key []byte) (holds, found bool, err error) {
	valueHash, found, err := r.store.Lookup(key)
	switch {
	case err != nil:
		return false, false, err
	case check.condition == wire.ConditionAny:
		return true, found, nil
	case check.condition == wire.ConditionAbsent:
		return !found, found, nil
	}
	return found && (check.condition == wire.ConditionPresent || valueHash == check.valueHash), found, nil
}

// publishRoot ends an entry that is a publish point.
func (r *Replica) publishRoot() error {
	root, err := r.publishStagedWrites()
	if err != nil {
		return err
	}
	r.digests.record(r.appliedIndex, root)
	if r.isFlushRequested || r.store.ShouldFlush() {
		r.startFlush()
	}
	return nil
}

func (r *Replica) publishStagedWrites() (wire.Root, error) {
	previous := r.store.GetCurrentRoot()
	root, minimumDepth, err := r.store.Publish(r.position, r.clockMs)
	if err == nil && r.view.setPublished(root) {
		r.recordDepth(previous.Generation, root.Generation, minimumDepth)
		if !r.isRemoved {
			r.manager.config.Publisher.Publish(r.shard, root, minimumDepth)
		}
	}
	return root, err
}

// RequestFlush implements multiraft.StateMachine. With unpublished writes, the flush waits for the
// next publish point.
func (r *Replica) RequestFlush() {
	r.isFlushRequested = r.isDurableStateUnreadable.Swap(false) || r.appliedIndex > r.flushedIndex
	if r.isFlushRequested && r.position == r.store.GetCurrentRoot().Position {
		r.startFlush()
	}
}

func (r *Replica) startFlush() {
	index := r.appliedIndex
	r.isFlushRequested, r.flushedIndex = false, index
	deleteGarbage := r.keys.PrepareFlush()
	r.store.Flush(r.encode(), func(err error) {
		switch {
		case err == nil:
			deleteGarbage()
			r.durableIndex.Store(index)
		case errors.Is(err, history.ErrCorrupt), errors.Is(err, fs.ErrNotExist):
			r.group.ReportDamage(classifyError(r.shard, err))
		case !errors.Is(err, history.ErrClosed):
			r.manager.config.OnFatal(fmt.Errorf("shard %d: flush at index %d: %w", r.shard, index, err))
		}
	})
}
