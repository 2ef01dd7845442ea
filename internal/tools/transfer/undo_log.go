package transfer

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/atomicfile"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const undoLogSuffix = ".undo-log"

// UndoLog lists the undos of one UndoFile, as JSON lines in a file next to it. If a key held the command's write at
// the start of an earlier undo, has changed since and holds it again, another writer has stored that state,
// unless the log has it as restored by an undo of an undo. A nil UndoLog records nothing.
type UndoLog struct {
	path    string
	current undoLogEntry
	earlier []undoLogEntry
	// invalidCountsByKey has, for each restoration of the key with a fingerprint, the number of leading entries of earlier that no longer apply to it.
	invalidCountsByKey map[fingerprint][]int
}

type undoLogEntry struct {
	ID string `json:"id,omitempty"`
	// Checksum identifies the last run of the UndoFile. A later run invalidates the entry for the keys that it writes again.
	Checksum string   `json:"checksum"`
	Prefixes [][]byte `json:"prefixes_base64,omitempty"`
	// Shards holds the roots before the undo's first write.
	Shards []ShardCursor `json:"shards"`
	// Outcomes is set only in an entry without the other fields. It stays valid after a later run.
	Outcomes []recoveredOutcome `json:"outcomes,omitempty"`
	// CancelledID is set only in an entry without the other fields. It is the ID of an undo that failed without a change.
	CancelledID string `json:"cancelled_id,omitempty"`
	// RestoredKeys is set only in an entry without the other fields. It has the fingerprints of keys that an undo of an undo has changed.
	RestoredKeys [][]byte `json:"restored_keys,omitempty"`

	// endHeaderCount is the headerCount of the run after that of Checksum, or math.MaxUint32 if there is none.
	endHeaderCount uint32
}

// ReadUndoLog returns the log of file, which is at undoPath, for an undo of prefixes that starts at currentRoots.
// It adds the outcomes that earlier undos have recovered to file.
func ReadUndoLog(undoPath string, file *UndoFile, prefixes [][]byte, currentRoots []ShardCursor) (*UndoLog, error) {
	var checksum string
	endHeaderCountsByChecksum := map[string]uint32{}
	for index, run := range file.Runs {
		checksum = fmt.Sprintf("%016x", xxhash.Sum64String(fmt.Sprint(run.Shards)))
		if endHeaderCountsByChecksum[checksum] > 0 { // A run that changed no key leaves its roots to the next one.
			checksum += fmt.Sprintf("-%d", index)
		}
		endHeaderCountsByChecksum[checksum] = math.MaxUint32
		if index+1 < len(file.Runs) {
			endHeaderCountsByChecksum[checksum] = file.Runs[index+1].headerCount
		}
	}
	log := &UndoLog{path: undoPath + undoLogSuffix, invalidCountsByKey: map[fingerprint][]int{},
		current: undoLogEntry{ID: rand.Text(), Checksum: checksum, Prefixes: prefixes, Shards: currentRoots}}
	entries, err := readUndoLogEntries(log.path)
	for _, entry := range entries {
		file.addOutcomes(entry.Outcomes)
		for _, key := range entry.RestoredKeys {
			var digest fingerprint
			copy(digest[:], key)
			log.invalidCountsByKey[digest] = append(log.invalidCountsByKey[digest], len(log.earlier))
		}
		isCancellation := func(other undoLogEntry) bool { return entry.ID != "" && other.CancelledID == entry.ID }
		entry.endHeaderCount = endHeaderCountsByChecksum[entry.Checksum]
		if entry.endHeaderCount > 0 && !slices.ContainsFunc(entries, isCancellation) {
			log.earlier = append(log.earlier, entry)
		}
	}
	return log, err
}

func readUndoLogEntries(path string) (entries []undoLogEntry, _ error) {
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for line := range bytes.Lines(data) {
		// The undo of a torn line sent no write.
		var entry undoLogEntry
		if json.Unmarshal(line, &entry) == nil {
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

// GetPath returns the path of the log itself.
func (l *UndoLog) GetPath() string { return l.path }

// RecordStart durably appends the current undo. It must precede that undo's first write.
func (l *UndoLog) RecordStart() error {
	if l == nil {
		return nil
	}
	return l.appendEntry(l.current)
}

// CancelStart durably invalidates the entry of RecordStart. No write of the current undo may have applied.
func (l *UndoLog) CancelStart() error {
	if l == nil {
		return nil
	}
	return l.appendEntry(undoLogEntry{CancelledID: l.current.ID})
}

// RecordRestoredKeys lets the next undo revert keys again. It must follow the acknowledgement of their writes by an undo of an undo.
// It is safe for concurrent use.
func (l *UndoLog) RecordRestoredKeys(keys [][]byte) error {
	var entry undoLogEntry
	for _, key := range keys {
		digest := computeFingerprint(key, nil, false)
		entry.RestoredKeys = append(entry.RestoredKeys, digest[:])
	}
	return l.appendEntry(entry)
}

// RecordOutcomes durably appends the outcomes that FenceWrites has added to file, since the shards keep them only for wire.SessionLifetime.
func (l *UndoLog) RecordOutcomes(file *UndoFile) error {
	if l == nil || len(file.recoveredOutcomes) == 0 {
		return nil
	}
	return l.appendEntry(undoLogEntry{Outcomes: file.recoveredOutcomes})
}

func (l *UndoLog) appendEntry(entry undoLogEntry) error {
	line, err := json.Marshal(entry)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "\n%s\n", line) // The first line break ends a torn line.
	return errors.Join(err, file.Sync(), file.Close(), atomicfile.SyncDirectory(filepath.Dir(l.path)))
}

// FindUndoLog returns the log of the file at undoPath for RecordRestoredKeys, or nil unless it lists run.
func FindUndoLog(undoPath string, run *UndoRun) *UndoLog {
	entries, _ := readUndoLogEntries(undoPath + undoLogSuffix) // No undo can use an unreadable log either.
	if !slices.ContainsFunc(entries, func(entry undoLogEntry) bool { return slices.Equal(entry.Shards, run.Shards) }) {
		return nil
	}
	return &UndoLog{path: undoPath + undoLogSuffix}
}

// isBefore reports whether the undo started before the root of shard at end, on the same cluster.
func (e *undoLogEntry) isBefore(shard uint32, end client.Cursor) bool {
	startInfo, _ := client.ParseCursor(findShardCursor(e.Shards, shard)) // A missing cursor has no cluster ID.
	endInfo, _ := client.ParseCursor(end)                                // A bare root has no position, so nothing precedes it.
	return startInfo.ClusterID == endInfo.ClusterID && startInfo.Position.Compare(endInfo.Position) < 0
}

func (e *undoLogEntry) isSelected(key []byte) bool {
	return len(e.Prefixes) == 0 || slices.ContainsFunc(e.Prefixes, func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) })
}

// listUndosBefore returns the indexes in l.earlier of the undos that started before diff.To, or none if diffs lack RevertedKeys.
func (l *UndoLog) listUndosBefore(ctx context.Context, store *client.Client, diff client.DiffOptions) (indexes []int, _ error) {
	if l == nil || len(l.earlier) == 0 {
		return nil, nil
	}
	topology, err := store.GetTopology(ctx)
	if err != nil || topology.FormatVersion < wire.FormatVersion2 {
		return nil, err
	}
	for index := range l.earlier {
		if l.earlier[index].isBefore(diff.Shard, diff.To) {
			indexes = append(indexes, index)
		}
	}
	return indexes, nil
}

// isRestored reports whether an undo of an undo has changed key after the undo with index in l.earlier.
// It ignores a change that follows an undo that started after the saved root with headerCount.
func (l *UndoLog) isRestored(key []byte, index int, headerCount uint32) bool {
	return slices.ContainsFunc(l.invalidCountsByKey[computeFingerprint(key, nil, false)], func(count int) bool {
		return index < count && l.earlier[count-1].endHeaderCount <= headerCount
	})
}

// excludeRewrittenKeys adds an override that skips each key of diff that has changed and changed back since an earlier undo selected it.
func (l *UndoLog) excludeRewrittenKeys(ctx context.Context, store *client.Client, file *UndoFile, diff client.DiffOptions, overrides map[string]override) error {
	indexes, err := l.listUndosBefore(ctx, store, diff)
	if err != nil {
		return err
	}
	for _, index := range indexes {
		entry := &l.earlier[index]
		diff.From = findShardCursor(entry.Shards, diff.Shard)
		keys, err := findRewrittenKeys(ctx, store, file, diff, entry.endHeaderCount)
		if err != nil {
			return err
		}
		for key := range keys {
			if entry.isSelected([]byte(key)) && !l.isRestored([]byte(key), index, math.MaxUint32) {
				overrides[key] = override{operation: overrides[key].operation, isRewritten: true}
			}
		}
	}
	return nil
}

// findRewrittenKeys returns the keys that hold the same write of file at both ends of diff, and differ at a root in between.
// It omits the writes that file has after the header with endHeaderCount.
func findRewrittenKeys(ctx context.Context, store *client.Client, file *UndoFile, diff client.DiffOptions, endHeaderCount uint32) (map[string]bool, error) {
	keys, targets := map[string]bool{}, []savedCursor{{cursor: diff.To}}
	diff.RevertedKeys = true
	err := visitDiffSteps(ctx, store, diff, targets, func(change *client.Change, _ uint32) {
		if headerCount, _ := file.findLastWrite(change, math.MaxUint32); headerCount < endHeaderCount && file.containsWrite(change) {
			keys[string(change.Key)] = true
		}
	})
	if err != nil || len(keys) == 0 {
		return nil, err
	}
	diff.RevertedKeys, diff.KeysOnly = false, true
	return keys, visitDiffSteps(ctx, store, diff, targets, func(change *client.Change, _ uint32) { delete(keys, string(change.Key)) })
}
