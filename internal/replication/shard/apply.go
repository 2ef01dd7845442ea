package shard

import (
	"errors"
	"fmt"
	"slices"
	"sync"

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

	commands       []Command
	keyedPositions []keyedPosition
	transactions   wire.TransactionReader
}

// classifyError marks corruption as damage, so that the replica is rebuilt instead of stopping the node.
func classifyError(shard uint32, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, history.ErrCorrupt):
		return fmt.Errorf("shard %d: %w: %w", shard, multiraft.ErrDamaged, err)
	}
	return fmt.Errorf("shard %d: %w", shard, err)
}

// Apply implements multiraft.StateMachine.
func (r *Replica) Apply(entries []multiraft.Entry) error {
	for index := range entries {
		if err := r.applyEntry(&entries[index]); err != nil {
			return classifyError(r.shard, fmt.Errorf("apply entry %d: %w", entries[index].Index, err))
		}
	}
	return nil
}

func (r *Replica) applyEntry(entry *multiraft.Entry) (err error) {
	// Raft's own entries are publish points, so a new leader publishes what its predecessor did not.
	header := entryHeader{publish: true}
	var commands []Command
	if len(entry.Data) > 0 {
		buffer := bufferPool.Get().(*[]byte)
		defer bufferPool.Put(buffer)
		if header, commands, err = decodeEntry(entry.Data, buffer, r.commands[:0]); err != nil {
			return err
		}
		r.commands = commands
		defer clear(commands) // They would retain the entry.
	}
	if failpoint.IsActive("generation_reset") && entry.Term != r.term {
		r.termStartIndex = entry.Index - 1
	}
	r.term, r.appliedIndex = entry.Term, entry.Index
	if header.version > r.version {
		r.version = header.version
		r.appliedVersion.Store(uint32(r.version))
	}
	r.advanceClock(header.clockMs)
	r.applyRetention(&header)

	own, _ := entry.Context.(*proposal)
	if own != nil && !r.proposer.claimProposal(own) {
		own = nil
	}
	if doneCount, err := r.executeCommands(commands, own); err != nil {
		if own != nil {
			failWrites(own.writes[doneCount:], r.proposer.newNotLeaderError(true))
		}
		return err
	}
	r.setApplied(r.position, r.clockMs)
	if r.version >= wire.FormatVersion2 {
		isFlushDue, err := r.keys.Maintain()
		if err != nil {
			return err
		}
		r.isFlushRequested = r.isFlushRequested || isFlushDue
	}

	if header.publish {
		if err := r.publishRoot(); err != nil {
			return err
		}
	}
	r.proposer.hasSupersededRoots.Store(r.store.HasSupersededRoots() || len(r.holdSet.holds) > 0)
	return nil
}

// preparedEntry holds one history.Write for each operation of a log entry, in order.
type preparedEntry struct {
	writes []history.Write
	// starts has the index of each command's first write, and counts its number of transactions.
	starts, counts []int
}

var preparedEntryPool = sync.Pool{New: func() any { return new(preparedEntry) }}

// executeCommands prepares the operations of all commands in one batch, and then executes them in
// order. own may be nil.
func (r *Replica) executeCommands(commands []Command, own *proposal) (doneCount int, err error) {
	prepared := preparedEntryPool.Get().(*preparedEntry)
	defer func() {
		clear(prepared.writes) // They would retain the entry.
		prepared.writes, prepared.starts, prepared.counts = prepared.writes[:0], prepared.starts[:0], prepared.counts[:0]
		preparedEntryPool.Put(prepared)
	}()
	for index := range commands {
		start, transactionCount := len(prepared.writes), 0
		for r.transactions.Reset(commands[index].Transactions); r.transactions.Next(); transactionCount++ {
			for operationIndex := range r.transactions.Operations {
				operation := &r.transactions.Operations[operationIndex]
				prepared.writes = append(prepared.writes, history.Write{Key: operation.Key, Value: operation.Value, IsDelete: operation.Kind != wire.OperationPut})
			}
		}
		prepared.starts, prepared.counts = append(prepared.starts, start), append(prepared.counts, transactionCount)
	}
	if err := r.store.Prepare(prepared.writes); err != nil {
		return 0, err
	}
	for index := range commands {
		result, refusal, err := r.executeOnce(&commands[index], func(transactions []byte) (Result, error) {
			return r.executeTransactions(transactions, commands[index].IdempotencyKey, prepared.counts[index], prepared.writes[prepared.starts[index]:])
		})
		if err != nil {
			return index, err
		}
		if own != nil {
			own.writes[index].Done(result, refusal)
		}
	}
	return len(commands), nil
}

// keyedPosition is the position that a transaction with an idempotency key reports.
type keyedPosition struct {
	transactionIndex int
	position         wire.Position
}

// executeTransactions takes the prepared writes from the first operation of transactions on. commandKey,
// unless it is empty, is the idempotency key of the only transaction.
func (r *Replica) executeTransactions(transactions, commandKey []byte, transactionCount int, writes []history.Write) (Result, error) {
	outcomes, reader := make([]wire.Outcome, 0, transactionCount), &r.transactions
	execute := func() (wire.Outcome, error) {
		outcome, err := r.executeTransaction(reader.Depth, reader.Operations, writes)
		if outcome == wire.OutcomeChanged {
			r.position = wire.Position{Epoch: r.term, Generation: r.appliedIndex}
			if failpoint.IsActive("generation_reset") {
				r.position = wire.Position{Epoch: 1, Generation: r.appliedIndex - r.termStartIndex}
			}
		}
		return outcome, err
	}
	r.keyedPositions = r.keyedPositions[:0]
	for reader.Reset(transactions); reader.Next(); writes = writes[len(reader.Operations):] {
		key := commandKey
		if len(key) == 0 {
			key = reader.IdempotencyKey
		}
		var outcome wire.Outcome
		var err error
		if len(key) == 0 {
			outcome, err = execute()
		} else {
			keyed := keyedPosition{transactionIndex: len(outcomes)}
			outcome, keyed.position, err = r.executeKeyed(key, reader.PackedOperations, execute)
			r.keyedPositions = append(r.keyedPositions, keyed)
		}
		if err != nil {
			return Result{}, err
		}
		outcomes = append(outcomes, outcome)
	}
	r.writeCount.Add(uint64(len(outcomes)))
	result := Result{Position: r.position, Outcomes: outcomes}
	for _, keyed := range r.keyedPositions {
		if len(outcomes) == 1 {
			result.Position = keyed.position
		} else if keyed.position != result.Position {
			result.OwnPositions = wire.AppendOwnPosition(result.OwnPositions, keyed.transactionIndex, keyed.position)
		}
	}
	return result, reader.Err()
}

// executeTransaction evaluates every condition against the state before the transaction. It stores
// only the last write to each key, so a concurrent read cannot see an intermediate value.
func (r *Replica) executeTransaction(depth uint8, operations []wire.Operation, writes []history.Write) (wire.Outcome, error) {
	for index := range operations {
		if holds, err := r.evaluateCondition(&operations[index]); !holds {
			return wire.OutcomeConditionFailed, err
		}
	}
	var writtenKeys map[string]bool
	if len(operations) > 1 {
		writtenKeys = make(map[string]bool, len(operations))
	}
	outcome := wire.OutcomeUnchanged
	for index := range slices.Backward(operations) {
		operation := &operations[index]
		if operation.Kind == wire.OperationCheck || writtenKeys[string(operation.Key)] {
			continue
		}
		if writtenKeys != nil {
			writtenKeys[string(operation.Key)] = true
		}
		if r.store.Stage(&writes[index], depth) {
			outcome = wire.OutcomeChanged
		}
	}
	return outcome, nil
}

func (r *Replica) evaluateCondition(operation *wire.Operation) (holds bool, err error) {
	if operation.Condition == wire.ConditionNone {
		return true, nil
	}
	valueHash, found, err := r.store.Lookup(operation.Key)
	switch {
	case err != nil:
		return false, err
	case operation.Condition == wire.ConditionAbsent:
		return !found, nil
	}
	return found && (operation.Condition == wire.ConditionPresent || valueHash == operation.ValueHash), nil
}

func (r *Replica) publishRoot() error {
	root, minimumDepth, err := r.store.Publish(r.position, r.clockMs)
	if err != nil {
		return err
	}
	r.digests.record(r.appliedIndex, root)
	if r.view.setPublished(root) {
		r.manager.config.Publisher.Publish(r.shard, root, minimumDepth)
	}
	if r.isFlushRequested || r.store.ShouldFlush() {
		r.startFlush()
	}
	return nil
}

// RequestFlush implements multiraft.StateMachine. With unpublished writes, the flush waits for the
// next publish point.
func (r *Replica) RequestFlush() {
	r.isFlushRequested = r.appliedIndex > r.flushedIndex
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
		case errors.Is(err, history.ErrCorrupt):
			r.group.ReportDamage(classifyError(r.shard, err))
		case !errors.Is(err, history.ErrClosed):
			r.manager.config.OnFatal(fmt.Errorf("shard %d: flush at index %d: %w", r.shard, index, err))
		}
	})
}
