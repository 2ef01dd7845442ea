package transfer

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/atomicfile"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// headerPrefixFormat has a fixed width, so that synced_bytes of the first header can be updated in place.
const headerPrefixFormat = `{"undo_version":%d,"synced_bytes":%20d,`

// UndoWriter appends one run to an UndoFile. The intent of a write is durable before the write is sent, so the
// file covers every write after a kill or a power loss. It is safe for concurrent use. A nil UndoWriter records nothing.
type UndoWriter struct {
	isContinuation bool
	// startKey is the run's StartKey. It is empty in format version 1, which limits the number of idempotency keys and does not batch such writes.
	startKey string
	// startedShards has each shard with a round as a key.
	startedShards sync.Map
	// savedCursors holds each shard's last saved root. It must not be read during addCheckpoint.
	savedCursors map[uint32]client.Cursor

	bufferMutex sync.Mutex
	buffer      []byte

	fileMutex   sync.Mutex // Guards the fields below.
	file        *os.File
	syncedBytes int64
	// err is permanent: a failed write leaves a partial record, and a failed sync may have dropped data.
	err error
}

// LockUndoFile returns the offset at which run would start in file, or refuses file. It writes nothing, and may be repeated.
func LockUndoFile(ctx context.Context, store *client.Client, file *os.File, run *UndoRun) (int64, error) {
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return 0, apierror.New(apierror.InvalidArgument, "the file cannot be locked, as if another command is writing or reverting it: %v", err)
	}
	return findAppendOffset(ctx, store, file, run)
}

// LockRevertedFile refuses file while a run writes it, and excludes further runs until file is closed. It must precede ReadUndoFile.
func LockRevertedFile(file *os.File) error {
	// After any other error the file system has no locks, so LockUndoFile admits no run either.
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return apierror.New(apierror.InvalidArgument, "the command that writes %s is still running; stop it or wait for its end, and then repeat the undo", file.Name())
	}
	return nil
}

// NewUndoWriter starts run in file, which must be empty or hold an interrupted bulk write that run continues.
func NewUndoWriter(ctx context.Context, store *client.Client, file *os.File, run UndoRun) (*UndoWriter, error) {
	validBytes, err := LockUndoFile(ctx, store, file, &run)
	if err != nil {
		return nil, err
	}
	topology, err := store.GetTopology(ctx)
	if err != nil {
		return nil, err
	}
	if topology.FormatVersion >= wire.FormatVersion2 {
		run.StartKey = rand.Text()
	}
	fields, err := json.Marshal(run)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(file.Truncate(validBytes), file.Sync()); err != nil {
		return nil, err
	}
	w := &UndoWriter{isContinuation: validBytes > 0, startKey: run.StartKey, file: file, syncedBytes: validBytes, savedCursors: map[uint32]client.Cursor{}}
	w.setSavedCursors(run.Shards)
	w.buffer = fmt.Appendf(nil, headerPrefixFormat+"%s\n", undoFileVersion, 0, fields[len("{"):])
	return w, errors.Join(w.syncRecords(), atomicfile.SyncDirectory(filepath.Dir(file.Name())))
}

// IsContinuation reports whether the file holds earlier runs.
func (w *UndoWriter) IsContinuation() bool { return w.isContinuation }

func (w *UndoWriter) addRecord(kind recordKind, key, value []byte, isDeleted bool) {
	if w == nil {
		return
	}
	digest := computeFingerprint(key, value, isDeleted)
	w.bufferMutex.Lock()
	defer w.bufferMutex.Unlock()
	w.buffer = appendRecord(w.buffer, kind, digest)
}

func appendRecord(buffer []byte, kind recordKind, digest fingerprint) []byte {
	return append(append(buffer, byte(kind)), digest[:]...)
}

func (w *UndoWriter) addOperationRecord(kind recordKind, operation *client.Operation) {
	w.addRecord(kind, operation.Key, operation.Value, operation.Kind == client.OperationDelete)
}

func (w *UndoWriter) setSavedCursors(shards []ShardCursor) {
	for _, shard := range shards {
		w.savedCursors[shard.Shard] = shard.Cursor
	}
}

func (w *UndoWriter) addCheckpoint(shards []ShardCursor) error {
	w.setSavedCursors(shards)
	line, err := json.Marshal(checkpoint{shards})
	w.addBytes(append(line, '\n'))
	return err
}

func (w *UndoWriter) addBytes(data []byte) {
	w.bufferMutex.Lock()
	defer w.bufferMutex.Unlock()
	w.buffer = append(w.buffer, data...)
}

// syncRecords returns once every record that was added before the call is durable.
func (w *UndoWriter) syncRecords() error {
	if w == nil {
		return nil
	}
	w.fileMutex.Lock()
	defer w.fileMutex.Unlock()
	w.bufferMutex.Lock()
	data := w.buffer
	w.buffer = nil
	w.bufferMutex.Unlock()
	if w.err == nil && len(data) > 0 {
		w.err = w.appendDurably(data)
	}
	return w.err
}

func (w *UndoWriter) appendDurably(data []byte) error {
	if _, err := w.file.WriteAt(data, w.syncedBytes); err != nil {
		return err
	}
	if err := w.file.Sync(); err != nil {
		return err
	}
	w.syncedBytes += int64(len(data))
	// The header is a lower bound of the durable size, so it needs no sync of its own.
	_, err := w.file.WriteAt(fmt.Appendf(nil, headerPrefixFormat, undoFileVersion, w.syncedBytes), 0)
	return err
}

// Close syncs and closes the file. After isFinished, no further run can be appended.
func (w *UndoWriter) Close(isFinished bool) error {
	if w == nil {
		return nil
	}
	if isFinished {
		w.addRecord(recordFinished, nil, nil, false)
	}
	// Close alone keeps the lock while a child process between fork and exec shares the descriptor.
	return errors.Join(w.syncRecords(), syscall.Flock(int(w.file.Fd()), syscall.LOCK_UN), w.file.Close())
}

// mayHaveChanged reports whether a write with this result changed its key, or still can.
func mayHaveChanged(result client.WriteResult, err error) bool {
	return err == nil && result.Changed || errors.Is(err, client.ErrOutcomeUnknown)
}
