package transfer

import (
	"context"
	"slices"

	"github.com/fourwinds-freight/rootdiff/client"
)

// revertedWrites tracks, for one shard, the keys whose writes an earlier undo has reverted.
// Those writes cannot be the cause of a later state of their key, even if that state equals one of them.
type revertedWrites struct {
	store *client.Client
	file  *UndoFile
	log   *UndoLog
	// unreadIndexes has the indexes in log.earlier of the undos that readUndosBefore has not read yet.
	unreadIndexes []int
	// indexesByKey has the indexes of the undos after whose start a key that held a write of file has changed.
	indexesByKey map[string][]int
}

// readUndosBefore reads the changes from the start of each unread undo that precedes target to target. It visits those
// that equal a reverted write, which a diff from the preceding saved root lacks if that root holds the write itself.
func (w *revertedWrites) readUndosBefore(ctx context.Context, diff client.DiffOptions, target savedCursor, visitChange func(change *client.Change, headerCount uint32)) error {
	diff.To, diff.OldValues, diff.RevertedKeys = target.cursor, true, true
	for len(w.unreadIndexes) > 0 && w.log.earlier[w.unreadIndexes[0]].endHeaderCount <= target.headerCount {
		index := w.unreadIndexes[0]
		entry := &w.log.earlier[index]
		w.unreadIndexes = w.unreadIndexes[1:]
		if !entry.isBefore(diff.Shard, diff.To) {
			continue
		}
		diff.From = findShardCursor(entry.Shards, diff.Shard)
		err := w.store.Diff(ctx, diff, func(page client.Page) error {
			for _, change := range page.Changes {
				if !entry.isSelected(change.Key) || !w.file.containsOldState(&change, entry.endHeaderCount) {
					continue
				}
				w.indexesByKey[string(change.Key)] = append(w.indexesByKey[string(change.Key)], index)
				if w.containsState(&change, target.headerCount) {
					visitChange(&change, target.headerCount)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// containsOldState reports whether the old state of change equals a write that precedes the header with endHeaderCount.
func (f *UndoFile) containsOldState(change *client.Change, endHeaderCount uint32) bool {
	_, isPut := f.findLastWrite(&client.Change{Kind: client.ChangeUpdate, Key: change.Key, Value: change.OldValue}, endHeaderCount)
	_, isDeletion := f.findLastWrite(&client.Change{Kind: client.ChangeDelete, Key: change.Key}, endHeaderCount)
	// With RevertedKeys, a key that is absent at both roots is a delete without an old value.
	wasAbsent := change.Kind == client.ChangeAdd || change.Kind == client.ChangeDelete && len(change.OldValue) == 0
	return isPut && change.Kind != client.ChangeAdd || isDeletion && wasAbsent
}

// containsState reports whether the last write of change before the saved root with headerCount was reverted before that root.
func (w *revertedWrites) containsState(change *client.Change, headerCount uint32) bool {
	indexes := w.indexesByKey[string(change.Key)]
	// With IfAbsent, no saved root needs to hold the deletion that preceded a later creation.
	if len(indexes) == 0 || w.file.Runs[0].IfAbsent && w.file.hasOutcomeAfter(change.Key, recordCreated, headerCount) {
		return false
	}
	writtenAfter, isWritten := w.file.findLastWrite(change, headerCount)
	return isWritten && slices.ContainsFunc(indexes, func(index int) bool {
		return writtenAfter < w.log.earlier[index].endHeaderCount && !w.log.isRestored(change.Key, index, headerCount)
	})
}
