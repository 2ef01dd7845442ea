package transfer

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// recoveredOutcome is the outcome of a write that its UndoFile lacks and its shard has reported.
type recoveredOutcome struct {
	RoundID string `json:"round_id"`
	// Intent is the fingerprint of the write's recordIntent.
	Intent []byte `json:"intent"`
	// CreatedKey is the fingerprint of the write's recordCreated. It is empty if the write was not applied.
	CreatedKey []byte `json:"created_key,omitempty"`
}

// pendingWrite is a write of a shard's last round whose intent is not cancelled.
type pendingWrite struct {
	round *shardRound
	index int
}

// finishRun sets pendingWrites of the last run, whose records must be complete and still in file order.
func (f *UndoFile) finishRun() {
	run := f.Runs[len(f.Runs)-1]
	run.pendingWrites = map[fingerprint]pendingWrite{}
	for _, round := range run.lastRounds {
		for index, intent := range round.intents {
			run.pendingWrites[intent.digest] = pendingWrite{round, index}
		}
	}
	for index, cancellation := range f.sortedNotApplied {
		if write, isPending := run.pendingWrites[cancellation.digest]; isPending && index >= write.round.earlierCancellationCount {
			delete(run.pendingWrites, cancellation.digest)
		}
	}
	if run.StartKey != "" {
		// The line of these intents' round is torn, so none of them was sent.
		f.sortedNotApplied = append(f.sortedNotApplied, f.sortedIntents[f.assignedIntentCount:]...)
	}
	f.assignedIntentCount = len(f.sortedIntents)
}

// addOutcomes adds the records of those outcomes that belong to a pending write of f.
func (f *UndoFile) addOutcomes(outcomes []recoveredOutcome) {
	if len(outcomes) == 0 {
		return
	}
	for _, outcome := range outcomes {
		var digest fingerprint
		copy(digest[:], outcome.Intent)
		for _, run := range f.Runs {
			write, isPending := run.pendingWrites[digest]
			if !isPending || write.round.ID != outcome.RoundID {
				continue
			}
			delete(run.pendingWrites, digest)
			record := write.round.intents[write.index]
			if len(outcome.CreatedKey) == 0 {
				f.sortedNotApplied = append(f.sortedNotApplied, record)
				continue
			}
			copy(record.digest[:], outcome.CreatedKey)
			f.sortedOutcomes[recordCreated] = append(f.sortedOutcomes[recordCreated], record)
		}
	}
	slices.SortFunc(f.sortedNotApplied, compareRecords)
	slices.SortFunc(f.sortedOutcomes[recordCreated], compareRecords)
}

// replayWrites returns the outcomes of the unacknowledged writes of shard's last round whose keys now have the intended state, unless
// an undo assumes them anyway. It repeats each such write that has used its idempotency key, so that the shard reports
// the first execution. isFenced has the indexes of the others.
func (f *UndoFile) replayWrites(ctx context.Context, store *client.Client, run *UndoRun, shard uint32, prefixes [][]byte, isFenced map[int]bool) (outcomes []recoveredOutcome, _ error) {
	round := run.lastRounds[shard]
	if len(isFenced) >= len(round.intents) {
		return nil, nil
	}
	writes := newKeyedWrites(store)
	err := store.Diff(ctx, client.DiffOptions{Shard: shard, From: round.savedCursor, Prefixes: prefixes, OldValues: true}, func(page client.Page) error {
		for _, change := range page.Changes {
			intent, createdKey := computeFingerprint(change.Key, change.Value, change.Kind == client.ChangeDelete), computeFingerprint(change.Key, nil, false)
			write, isPending := run.pendingWrites[intent]
			if !isPending || write.round != round || isFenced[write.index] || f.isAcknowledgedWrite(&change) {
				continue
			}
			writes.sendWrite(ctx, rebuildOperation(&change, run.IfAbsent), round.getOption(write.index), func(isChanged bool) {
				if !isChanged {
					outcomes = append(outcomes, recoveredOutcome{RoundID: round.ID, Intent: intent[:]})
				} else if run.IfAbsent && change.Kind == client.ChangeUpdate {
					outcomes = append(outcomes, recoveredOutcome{round.ID, intent[:], createdKey[:]})
				}
			})
		}
		return nil
	})
	err = cmp.Or(err, writes.waitForResults())
	return outcomes, err
}

// rebuildOperation returns the write by which a run makes change, which must start at the last saved root before that write.
func rebuildOperation(change *client.Change, ifAbsent bool) client.Operation {
	operation := client.Operation{Kind: client.OperationPut, Key: change.Key, Value: change.Value, Condition: client.ConditionAbsent}
	if change.Kind != client.ChangeAdd && !ifAbsent {
		operation.Condition, operation.ValueHash = client.ConditionValueHash, tree.HashValue(change.OldValue)
	}
	if change.Kind == client.ChangeDelete {
		operation.Kind, operation.Value = client.OperationDelete, nil
	}
	return operation
}

// isRetained reports whether the shard still has the run's record of r.precedingKey, and so every later record.
// Otherwise this call stores its own record. All calls must pass the same checkedKey, or one would take that for the run's.
func (r *shardRound) isRetained(ctx context.Context, store *client.Client, checkedKey []byte) (bool, error) {
	check := client.Operation{Kind: client.OperationCheck, Key: checkedKey}
	_, err := store.Batch(ctx, []client.Operation{check, check}, client.WithIdempotencyKey(r.precedingKey)) // No write of a run has two operations.
	switch {
	case errors.Is(err, client.ErrInvalidArgument):
		return true, nil
	case errors.Is(err, client.ErrPermissionDenied):
		return false, nil
	}
	return false, err
}
