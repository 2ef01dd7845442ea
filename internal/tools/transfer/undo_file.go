package transfer

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"slices"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/tools/recordfile"
)

const undoFileVersion = 2

// recordKind is the byte that precedes a fingerprint. A file of version 1 has none, and holds only intents.
type recordKind byte

const (
	// recordIntent precedes a write, and recordNotApplied cancels one intent. Both identify the key with its new state.
	recordIntent     recordKind = 'i'
	recordNotApplied recordKind = 'n'
	// The other outcomes of a write identify the key with an empty value. With recordUnknown, it may have existed before.
	// A Rewrite records each acknowledged change as recordReplaced.
	recordCreated  recordKind = 'c'
	recordReplaced recordKind = 'r'
	recordUnknown  recordKind = 'u'
	// recordUnsaved precedes a write whose key may have a state that no saved root holds. It identifies the key with an empty value.
	recordUnsaved recordKind = 's'
	// recordFinished ends the file of a command that succeeded.
	recordFinished recordKind = 'f'
	// recordHeader is the first byte of the JSON line of an UndoRun, a checkpoint or a writeRound.
	recordHeader recordKind = '{'
)

// ShardCursor names one shard's root. The response of /v1/shards and the summary of an export have the same fields.
type ShardCursor struct {
	Shard  uint32        `json:"shard"`
	Root   string        `json:"root,omitempty"`
	Cursor client.Cursor `json:"cursor"`
}

// NewShardCursors converts the result of Client.ListShards.
func NewShardCursors(roots []client.ShardRoot) []ShardCursor {
	cursors := make([]ShardCursor, len(roots))
	for index, root := range roots {
		cursors[index] = ShardCursor{root.Shard, root.Root.String(), root.Cursor}
	}
	return cursors
}

// findShardCursor returns an empty cursor if roots lacks shard.
func findShardCursor(roots []ShardCursor, shard uint32) client.Cursor {
	for _, root := range roots {
		if root.Shard == shard {
			return root.Cursor
		}
	}
	return ""
}

// fingerprint identifies a key together with its value, or with its absence.
type fingerprint [16]byte

func computeFingerprint(key, value []byte, isDeleted bool) fingerprint {
	prefix := uint64(len(key)) << 1
	if isDeleted {
		prefix, value = prefix|1, nil
	}
	var buffer [512]byte
	digest := sha256.Sum256(append(append(binary.AppendUvarint(buffer[:0], prefix), key...), value...))
	return fingerprint(digest[:])
}

// undoRecord is a fingerprint with the number of header lines between the first one and it.
type undoRecord struct {
	digest      fingerprint
	headerCount uint32
}

// savedCursor is a root with the number of header lines after the first one, up to its own.
type savedCursor struct {
	cursor      client.Cursor
	headerCount uint32
}

func compareRecords(left, right undoRecord) int {
	return cmp.Or(bytes.Compare(left.digest[:], right.digest[:]), cmp.Compare(left.headerCount, right.headerCount))
}

// findRecords returns the records of target in file order.
func findRecords(sorted []undoRecord, target fingerprint) []undoRecord {
	start, _ := slices.BinarySearchFunc(sorted, undoRecord{digest: target}, compareRecords)
	end := start
	for end < len(sorted) && sorted[end].digest == target {
		end++
	}
	return sorted[start:end]
}

// UndoRun describes one run of a bulk write.
type UndoRun struct {
	// Command identifies the bulk write and its input. Only the same command may continue an interrupted one.
	Command string `json:"command"`
	// ResumedPath is the absolute path of the input of ResumeImport, whose progress an undo invalidates.
	ResumedPath string `json:"resumed_path,omitempty"`
	// RevertedPath is the absolute path of the input of an undo, in whose UndoLog an undo of this run records its keys.
	RevertedPath string `json:"reverted_path,omitempty"`
	// IfAbsent is true if the run can only create keys.
	IfAbsent bool `json:"if_absent,omitempty"`
	// IsStream is true if the input is a pipe, whose content Command cannot identify.
	IsStream bool `json:"is_stream,omitempty"`
	// DeletedPrefixes is set for a prefix deletion, whose input is the keys with those prefixes.
	DeletedPrefixes [][]byte `json:"-"`
	// ReadablePrefixes selects keys that the command needs, for a read that a token with prefixes must be able to make.
	ReadablePrefixes [][]byte `json:"-"`
	// StartKey is the idempotency key of a check that precedes the run's first round in each shard. NewUndoWriter sets it.
	// If it is set, the intents of each round directly precede its line, ordered by shard and index.
	StartKey string `json:"start_key,omitempty"`
	// Shards holds the roots before the run's first write.
	Shards []ShardCursor `json:"shards"`

	// headerCount is that of the run's first records, if it was read from a file.
	headerCount uint32
	// lastRounds holds each shard's last round in a run that was read from a file, unless the run has finished.
	lastRounds map[uint32]*shardRound
	// pendingWrites has the fingerprints of intents as keys.
	pendingWrites map[fingerprint]pendingWrite
}

// checkpoint is a line with later roots of some shards.
type checkpoint struct {
	Shards []ShardCursor `json:"shards"`
}

// UndoFile holds the runs of a bulk write: for each, one line of JSON and then records of its writes. Their
// fingerprints tell those writes from the ones that others made meanwhile or later. A plain list of roots is an
// UndoFile of version 0, with one run and no fingerprints.
type UndoFile struct {
	Runs []*UndoRun

	version                         int
	sortedIntents, sortedNotApplied []undoRecord
	sortedOutcomes                  map[recordKind][]undoRecord
	// laterCursors holds each shard's roots in the checkpoints and in the runs after the first.
	laterCursors map[uint32][]savedCursor
	headerCount  uint32
	// unsettledCount counts the intents without an outcome.
	unsettledCount int
	isFinished     bool
	// assignedIntentCount counts the intents before the last line of a round or a run.
	assignedIntentCount int
	// recoveredOutcomes holds the outcomes that FenceWrites has added.
	recoveredOutcomes []recoveredOutcome
	// validBytes is the offset after the last complete record.
	validBytes int64
}

// HasFingerprints is false for a plain list of roots.
func (f *UndoFile) HasFingerprints() bool { return f.version != 0 }

func (f *UndoFile) hasOutcome(key []byte, kinds ...recordKind) bool {
	target := computeFingerprint(key, nil, false)
	return slices.ContainsFunc(kinds, func(kind recordKind) bool { return len(findRecords(f.sortedOutcomes[kind], target)) > 0 })
}

// containsWrite covers all runs, since a write of an interrupted run can apply after the next one has started.
func (f *UndoFile) containsWrite(change *client.Change) bool {
	target := computeFingerprint(change.Key, change.Value, change.Kind == client.ChangeDelete)
	return len(findRecords(f.sortedIntents, target)) > len(findRecords(f.sortedNotApplied, target))
}

// findLastWrite returns the headerCount of the last intent of change that precedes the header with endHeaderCount and was not cancelled.
func (f *UndoFile) findLastWrite(change *client.Change, endHeaderCount uint32) (headerCount uint32, isFound bool) {
	target := computeFingerprint(change.Key, change.Value, change.Kind == client.ChangeDelete)
	cancellations := findRecords(f.sortedNotApplied, target)
	for _, intent := range slices.Backward(findRecords(f.sortedIntents, target)) {
		// A cancellation belongs to the last intent before it.
		if last := len(cancellations) - 1; last >= 0 && cancellations[last].headerCount >= intent.headerCount {
			cancellations = cancellations[:last]
		} else if intent.headerCount < endHeaderCount {
			return intent.headerCount, true
		}
	}
	return 0, false
}

// hasOutcomeAfter reports whether key has an outcome of kind after the header with headerCount.
func (f *UndoFile) hasOutcomeAfter(key []byte, kind recordKind, headerCount uint32) bool {
	outcomes := findRecords(f.sortedOutcomes[kind], computeFingerprint(key, nil, false))
	return len(outcomes) > 0 && outcomes[len(outcomes)-1].headerCount >= headerCount
}

var errInvalidRecord = errors.New("invalid record")

// ReadUndoFile refuses a file that lacks synced records. It ignores a torn end behind them, whose writes were never sent.
func ReadUndoFile(input io.ReadSeeker) (*UndoFile, error) {
	var header struct {
		UndoRun
		Version     int   `json:"undo_version"`
		SyncedBytes int64 `json:"synced_bytes"`
	}
	decoder := json.NewDecoder(recordfile.DecodeText(input))
	if err := decoder.Decode(&header); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "expected an undo file or a JSON list of roots: %v", err)
	}
	file := &UndoFile{version: header.Version, validBytes: decoder.InputOffset() + int64(len("\n")),
		sortedOutcomes: map[recordKind][]undoRecord{}, laterCursors: map[uint32][]savedCursor{}}
	switch {
	case file.addRun(&header.UndoRun) != nil:
		return nil, apierror.New(apierror.InvalidArgument, `expected a list "shards" with a "cursor" in each entry`)
	case !file.HasFingerprints():
		return file, nil
	case file.version != 1 && file.version != undoFileVersion:
		return nil, apierror.New(apierror.InvalidArgument, "undo file version is %d, expected 1 or %d", file.version, undoFileVersion)
	}
	_, err := input.Seek(file.validBytes, io.SeekStart)
	for reader := bufio.NewReader(input); err == nil; {
		err = file.readRecord(reader)
	}
	if !errors.Is(err, io.EOF) && !errors.Is(err, errInvalidRecord) {
		return nil, err
	}
	if file.validBytes < header.SyncedBytes {
		return nil, apierror.New(apierror.InvalidArgument, "the undo file is truncated or damaged: %d bytes are valid, expected %d", file.validBytes, header.SyncedBytes)
	}
	file.finishRun()
	slices.SortFunc(file.sortedIntents, compareRecords)
	slices.SortFunc(file.sortedNotApplied, compareRecords)
	for _, outcomes := range file.sortedOutcomes {
		slices.SortFunc(outcomes, compareRecords)
		file.unsettledCount -= len(outcomes)
	}
	file.unsettledCount += len(file.sortedIntents) - len(file.sortedNotApplied) + len(file.sortedOutcomes[recordUnsaved])
	return file, nil
}

func (f *UndoFile) addRun(run *UndoRun) error {
	if len(run.Shards) == 0 || slices.ContainsFunc(run.Shards, func(shard ShardCursor) bool { return shard.Cursor == "" }) {
		return errInvalidRecord
	}
	if len(f.Runs) > 0 {
		f.headerCount++
		for _, shard := range run.Shards {
			f.laterCursors[shard.Shard] = append(f.laterCursors[shard.Shard], savedCursor{shard.Cursor, f.headerCount})
		}
	}
	isCheckpoint := len(f.Runs) > 0 && run.Command == ""
	if !isCheckpoint {
		if len(f.Runs) > 0 {
			f.finishRun()
		}
		run.headerCount, run.lastRounds = f.headerCount, map[uint32]*shardRound{}
		f.Runs = append(f.Runs, run)
	}
	return nil
}

func (f *UndoFile) readRecord(reader *bufio.Reader) error {
	kind, kindBytes := recordIntent, 1
	if f.version == 1 {
		kindBytes = 0
	}
	data, err := reader.Peek(kindBytes + len(fingerprint{}))
	if err != nil {
		return err
	}
	if kindBytes > 0 {
		kind = recordKind(data[0])
	}
	record := undoRecord{fingerprint(data[kindBytes:]), f.headerCount}
	switch kind {
	case recordHeader:
		return f.readRunHeader(reader)
	case recordIntent:
		f.sortedIntents = append(f.sortedIntents, record)
	case recordNotApplied:
		f.sortedNotApplied = append(f.sortedNotApplied, record)
	case recordCreated, recordReplaced, recordUnknown, recordUnsaved:
		f.sortedOutcomes[kind] = append(f.sortedOutcomes[kind], record)
	case recordFinished:
		f.isFinished = true
		clear(f.Runs[len(f.Runs)-1].lastRounds)
	default:
		return errInvalidRecord
	}
	f.validBytes += int64(len(data))
	_, err = reader.Discard(len(data))
	return err
}

func (f *UndoFile) readRunHeader(reader *bufio.Reader) error {
	line, err := reader.ReadBytes('\n')
	if err != nil {
		return err
	}
	var fields struct {
		UndoRun
		writeRound
	}
	if json.Unmarshal(line, &fields) != nil || fields.ID == "" && f.addRun(&fields.UndoRun) != nil {
		return errInvalidRecord
	}
	if fields.ID != "" {
		f.addRound(&fields.writeRound)
	}
	f.validBytes += int64(len(line))
	return nil
}
