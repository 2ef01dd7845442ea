package transfer

import (
	"slices"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// NewUndo reverts the changes under prefixes from the roots of file to endRoots; if file has fingerprints, only those among
// them. It reverts the last run first, and each write is conditional on the key's state at the end of its run.
func NewUndo(store *client.Client, file *UndoFile, endRoots []ShardCursor, prefixes [][]byte) (*Rewrite, error) {
	rewrite := &Rewrite{store: store}
	for _, run := range slices.Backward(file.Runs) {
		if !slices.EqualFunc(run.Shards, endRoots, func(start, end ShardCursor) bool { return start.Shard == end.Shard }) {
			return nil, apierror.New(apierror.InvalidArgument, "the earlier roots list %d shards and the later ones %d, expected the same shards in the same order", len(run.Shards), len(endRoots))
		}
		stage := rewriteStage{getOperation: func(change *client.Change) (client.Operation, selection) {
			return invertChange(change, run), file.selectChange(change, run)
		}}
		for index, start := range run.Shards {
			stage.diffs = append(stage.diffs, client.DiffOptions{Shard: start.Shard, From: start.Cursor, To: endRoots[index].Cursor, Prefixes: prefixes, OldValues: true})
		}
		rewrite.stages, endRoots = append(rewrite.stages, stage), run.Shards
	}
	return rewrite, nil
}

func (f *UndoFile) selectChange(change *client.Change, run *UndoRun) selection {
	switch {
	case !f.HasFingerprints():
		return changeSelected
	case !f.containsWrite(change):
		return changeIgnored
	case run.hasOutcome(recordCreated, change.Key):
		return changeSelected
	case run.IfAbsent && change.Kind != client.ChangeAdd:
		return changeIgnored
	case change.Kind == client.ChangeAdd && run.hasOutcome(recordReplaced, change.Key) && !run.hasOutcome(recordUnknown, change.Key):
		return changeUnrestorable
	}
	return changeSelected
}

func invertChange(change *client.Change, run *UndoRun) client.Operation {
	operation := client.Operation{Kind: client.OperationPut, Key: change.Key, Value: change.OldValue, Condition: client.ConditionAbsent}
	if change.Kind != client.ChangeDelete {
		operation.Condition, operation.ValueHash = client.ConditionValueHash, tree.HashValue(change.Value)
	}
	// A run creates a key of its starting root only if another writer has deleted it, and that deletion is kept.
	if change.Kind == client.ChangeAdd || run.hasOutcome(recordCreated, change.Key) {
		operation.Kind, operation.Value = client.OperationDelete, nil
	}
	return operation
}
