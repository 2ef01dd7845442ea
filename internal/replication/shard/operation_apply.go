package shard

import (
	"fmt"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/operation"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// executeOperationEntry publishes the writes before the entry, and then its step as a root of its own. It reads no history,
// which differs between replicas. data is an encoded operation.Command, or empty for a barrier. own may be nil.
func (r *Replica) executeOperationEntry(data []byte, own *proposal) error {
	outcome, duration, err := r.executeOperationCommand(data)
	switch {
	case own != nil && err != nil:
		own.failFrom(0, r.proposer.newNotLeaderError(true))
	case own != nil:
		own.operation.outcome, own.operation.applyDuration = outcome, duration
		own.complete(0, Result{Position: r.position}, nil)
	}
	return err
}

func (r *Replica) executeOperationCommand(data []byte) (outcome operation.Outcome, duration time.Duration, err error) {
	r.setApplied(r.position, r.clockMs)
	if _, err := r.publishStagedWrites(); err != nil || len(data) == 0 {
		return outcome, 0, err
	}
	startedAt := time.Now()
	command, err := operation.DecodeCommand(data)
	if err != nil {
		return outcome, 0, fmt.Errorf("decode the command of an operation: %w", err)
	}
	entry := operation.Entry{Previous: r.position, Index: r.appliedIndex, ClockMs: r.clockMs}
	outcome, err = r.operations.Apply(&command, entry, func() (operation.Result, bool, error) { return r.stageStep(&command) })
	if err == nil {
		r.setApplied(r.position, r.clockMs)
		_, err = r.publishStagedWrites()
	}
	return outcome, time.Since(startedAt), err
}

// stageStep gives each selected key a version, even if its value stays: that version passes the key to its earlier author.
func (r *Replica) stageStep(command *operation.Command) (result operation.Result, hasVersions bool, err error) {
	var writes []history.Write
	var kinds []wire.ChangeKind
	reader := wire.NewChangeReader(command.Changes)
	for change := (wire.Change{}); reader.Next(&change); {
		writes, kinds = append(writes, history.Write{Key: change.Key, Value: change.Value, IsDelete: change.Kind == wire.ChangeDelete}), append(kinds, change.Kind)
	}
	if err := reader.Err(); err != nil {
		return result, false, fmt.Errorf("decode the changes of a step: %w", err)
	}
	if err := r.store.Prepare(writes); err != nil {
		return result, false, err
	}
	for index := range writes {
		write := &writes[index]
		if command.IsSelected {
			if r.store.StageVersion(write, 0) {
				result.ChangedCount++
			}
			continue
		}
		_, exists, err := r.store.Lookup(write.Key)
		switch {
		case err != nil:
			return result, false, err
		case exists && kinds[index] == wire.ChangeAdd:
			result.SkippedCount++
		case r.store.Stage(write, 0):
			result.ChangedCount++
			if exists && kinds[index] != wire.ChangeDelete {
				result.ReplacedCount++
			}
		}
	}
	r.writeCount.Add(uint64(len(writes)))
	if hasVersions = result.ChangedCount > 0 || command.IsSelected && len(writes) > 0; hasVersions {
		r.advancePosition()
	}
	return result, hasVersions, nil
}
