package transfer

import (
	"bytes"
	"context"
	"math"
	"slices"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// NewUndo reverts the changes under prefixes from the roots of file to endRoots; if file has fingerprints,
// only those among them. Each write is conditional on the key's state at endRoots. log may be nil.
func NewUndo(store *client.Client, file *UndoFile, log *UndoLog, endRoots []ShardCursor, prefixes [][]byte) (*Rewrite, error) {
	startRoots := file.Runs[0].Shards
	if !slices.EqualFunc(startRoots, endRoots, func(start, end ShardCursor) bool { return start.Shard == end.Shard }) {
		return nil, apierror.New(apierror.InvalidArgument, "the earlier roots list %d shards and the later ones %d, expected the same shards in the same order", len(startRoots), len(endRoots))
	}
	rewrite := &Rewrite{store: store, isUndo: true, getOperation: func(change *client.Change) (client.Operation, bool) {
		return invertChange(change, file.hasOutcome(change.Key, recordCreated)), file.isOwnChange(change)
	}, findOverrides: func(ctx context.Context, diff client.DiffOptions) (map[string]override, error) {
		overrides, err := file.findOverwrittenChanges(ctx, store, log, diff)
		if err != nil {
			return nil, err
		}
		return overrides, log.excludeRewrittenKeys(ctx, store, file, diff, overrides)
	}}
	for index, start := range startRoots {
		rewrite.diffs = append(rewrite.diffs, client.DiffOptions{Shard: start.Shard, From: start.Cursor, To: endRoots[index].Cursor, Prefixes: prefixes, OldValues: true})
	}
	return rewrite, nil
}

func (f *UndoFile) isOwnChange(change *client.Change) bool {
	return !f.HasFingerprints() || f.containsWrite(change) && (!f.Runs[0].IfAbsent || change.Kind == client.ChangeAdd || f.hasOutcome(change.Key, recordCreated))
}

// invertChange deletes a key that the command created, even if the earlier root has it: another writer deleted it in between.
func invertChange(change *client.Change, isCreated bool) client.Operation {
	operation := client.Operation{Kind: client.OperationPut, Key: change.Key, Value: change.OldValue, Condition: client.ConditionAbsent}
	if change.Kind != client.ChangeDelete {
		operation.Condition, operation.ValueHash = client.ConditionValueHash, tree.HashValue(change.Value)
	}
	if change.Kind == client.ChangeAdd || isCreated {
		operation.Kind, operation.Value = client.OperationDelete, nil
	}
	return operation
}

// foreignChange is another writer's change that the saved root with headerCount is the first to hold.
type foreignChange struct {
	kind        client.ChangeKind
	value       []byte
	headerCount uint32
}

// findOverwrittenChanges reads diff in steps, from one saved root to the next. For each key that another writer changed and
// the command then overwrote, it returns the write that restores that change, or none if the key has changed again.
// A state that equals only writes that an undo in log has reverted is another writer's. log may be nil.
func (f *UndoFile) findOverwrittenChanges(ctx context.Context, store *client.Client, log *UndoLog, diff client.DiffOptions) (map[string]override, error) {
	undoIndexes, err := log.listUndosBefore(ctx, store, diff)
	if err != nil {
		return nil, err
	}
	targets := f.listCursorsBefore(diff.Shard, diff.To)
	if len(targets) == 0 && len(undoIndexes) == 0 {
		return map[string]override{}, nil
	}
	targets = append(targets, savedCursor{diff.To, math.MaxUint32})
	// An intent without an outcome identifies its key only together with the value, which a later step may hold.
	isWritten := map[string]bool{}
	if f.unsettledCount > 0 {
		err := visitDiffSteps(ctx, store, diff, targets, func(change *client.Change, _ uint32) {
			if f.containsWrite(change) && !f.mayHaveWritten(change.Key) && (!f.Runs[0].IfAbsent || change.Kind == client.ChangeAdd) {
				isWritten[string(change.Key)] = true
			}
		})
		if err != nil {
			return nil, err
		}
	}
	reverted := revertedWrites{store: store, file: f, log: log, unreadIndexes: undoIndexes, indexesByKey: map[string][]int{}}
	foreignChanges, overrides := map[string][]foreignChange{}, map[string]override{}
	visitChange := func(change *client.Change, headerCount uint32) {
		key := string(change.Key)
		earlierChanges := foreignChanges[key]
		writtenAfter, isOwn := f.findLastWrite(change, headerCount)
		isRewritten := reverted.containsState(change, headerCount)
		isOwn = isOwn && !isRewritten
		switch {
		case isOwn && f.hasOutcome(change.Key, recordUnsaved):
			overrides[key] = override{isUnrestorable: true}
		case isOwn && len(earlierChanges) > 0:
			// A change after the command's write was not overwritten by it, even if somebody has stored the same value again.
			for len(earlierChanges) > 0 && earlierChanges[len(earlierChanges)-1].headerCount > writtenAfter {
				earlierChanges = earlierChanges[:len(earlierChanges)-1]
			}
			if len(earlierChanges) == 0 {
				delete(overrides, key)
				return
			}
			foreign := earlierChanges[len(earlierChanges)-1]
			kind := change.Kind
			if kind == client.ChangeAdd {
				kind = client.ChangeUpdate // The key may have been deleted only after the command's write.
			}
			overrides[key] = override{operation: new(invertChange(&client.Change{Kind: kind, Key: []byte(key), Value: change.Value, OldValue: foreign.value},
				f.hasOutcomeAfter(change.Key, recordCreated, foreign.headerCount) || foreign.kind == client.ChangeDelete))}
		case isRewritten || !isOwn && (isWritten[key] || f.mayHaveWritten(change.Key)):
			overrides[key] = override{isRewritten: isRewritten}
			foreign := foreignChange{kind: change.Kind, headerCount: headerCount}
			if headerCount != math.MaxUint32 { // No write of the command follows the last step, so its values are never restored.
				foreign.value = bytes.Clone(change.Value)
			}
			foreignChanges[key] = append(earlierChanges, foreign)
		}
	}
	for _, target := range targets {
		if err := reverted.readUndosBefore(ctx, diff, target, visitChange); err != nil {
			return nil, err
		}
		if err := visitDiffSteps(ctx, store, diff, []savedCursor{target}, visitChange); err != nil {
			return nil, err
		}
		diff.From = target.cursor
	}
	return overrides, nil
}

// visitDiffSteps visits the changes from diff.From to the first of targets, and from each of them to the next.
func visitDiffSteps(ctx context.Context, store *client.Client, diff client.DiffOptions, targets []savedCursor, visitChange func(change *client.Change, headerCount uint32)) error {
	diff.OldValues = false
	for _, target := range targets {
		diff.To = target.cursor
		err := store.Diff(ctx, diff, func(page client.Page) error {
			for index := range page.Changes {
				visitChange(&page.Changes[index], target.headerCount)
			}
			return nil
		})
		if err != nil {
			return err
		}
		diff.From = target.cursor
	}
	return nil
}

func (f *UndoFile) mayHaveWritten(key []byte) bool {
	return f.hasOutcome(key, recordCreated, recordReplaced, recordUnknown) || f.containsWrite(&client.Change{Kind: client.ChangeDelete, Key: key})
}

// listCursorsBefore returns the saved roots of shard after its starting root, up to and including end.
func (f *UndoFile) listCursorsBefore(shard uint32, end client.Cursor) []savedCursor {
	endInfo, _ := client.ParseCursor(end) // A bare root has no position, so nothing precedes it.
	return slices.DeleteFunc(slices.Clone(f.laterCursors[shard]), func(saved savedCursor) bool {
		info, _ := client.ParseCursor(saved.cursor) // The diff reports a malformed cursor.
		return info.Position.Compare(endInfo.Position) > 0
	})
}
