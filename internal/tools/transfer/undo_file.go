package transfer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/atomicfile"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/recordfile"
)

const (
	undoFileVersion = 3
	// finishedLine follows the UndoFile of a command that has succeeded.
	finishedLine = `{"is_finished":true}` + "\n"
)

// ShardCursor names one shard's root. The response of /v1/shards and the summary of an export have the same fields.
type ShardCursor struct {
	Shard  uint32        `json:"shard"`
	Root   string        `json:"root,omitempty"`
	Cursor client.Cursor `json:"cursor"`
}

// ListRoots returns the roots of all shards at atText, an argument of Client.ParseTime, with their time. If atText is
// empty or "now", it returns the current roots and the zero time.
func ListRoots(ctx context.Context, store *client.Client, atText string) (roots []client.ShardRoot, at time.Time, err error) {
	if atText == "" || atText == "now" {
		roots, err = store.ListShards(ctx)
	} else if at, err = store.ParseTime(ctx, atText); err == nil {
		roots, err = store.ListShardsAt(ctx, at)
	}
	return roots, at, err
}

// NewShardCursors converts the result of Client.ListShards.
func NewShardCursors(roots []client.ShardRoot) []ShardCursor {
	cursors := make([]ShardCursor, len(roots))
	for index, root := range roots {
		cursors[index] = ShardCursor{root.Shard, root.Root.String(), root.Cursor}
	}
	return cursors
}

// UndoFile names the operation of a bulk write; the shards' history has its changes. It is one line of JSON.
// A plain list of roots has version 0. It names no operation, and neither do versions 1 and 2.
type UndoFile struct {
	Version     int                `json:"undo_version"`
	OperationID client.OperationID `json:"operation_id"`
	// Command identifies the bulk write and its input. Only the same command may continue an interrupted one.
	Command string `json:"command"`
	// IsStream is true if the input is a pipe, whose content Command cannot identify.
	IsStream bool `json:"is_stream,omitempty"`
	// Shards holds the roots before the first run. Their cursors have the cluster ID.
	Shards []ShardCursor `json:"shards"`
	// Period is set for "undo --since".
	Period *Period `json:"period,omitempty"`

	isFinished bool
}

// Period is what the first run of "undo --since" has resolved its flags to.
type Period struct {
	Since PeriodBound `json:"since"`
	Until PeriodBound `json:"until"`
}

// GetTarget returns every change of the period.
func (p *Period) GetTarget() *client.RevertTarget {
	return &client.RevertTarget{From: p.Since.Cursors, To: p.Until.Cursors}
}

// PeriodBound is one end of a Period. Time is zero if Cursors are the roots that were current.
type PeriodBound struct {
	Text    string          `json:"text"`
	Time    time.Time       `json:"time,omitzero"`
	Cursors []client.Cursor `json:"cursors"`
}

// ResolvePeriodBound takes the atText of ListRoots.
func ResolvePeriodBound(ctx context.Context, store *client.Client, atText string) (PeriodBound, error) {
	roots, at, err := ListRoots(ctx, store, atText)
	return PeriodBound{atText, at, (&UndoFile{Shards: NewShardCursors(roots)}).ListCursors()}, err
}

// IsNamedBy reports whether text is that of the first run, or the absolute form of its time.
func (b *PeriodBound) IsNamedBy(text string) bool {
	at, _, _ := wire.ParseTime(text) // Other text gives the zero time.
	return cmp.Or(text, "now") == cmp.Or(b.Text, "now") || !at.IsZero() && at.Unix() == b.Time.Unix()
}

// NewUndoFile describes a new operation that starts at roots.
func NewUndoFile(command string, roots []ShardCursor) *UndoFile {
	return &UndoFile{Version: undoFileVersion, OperationID: client.NewOperationID(), Command: command, Shards: roots}
}

// ReadUndoFile also reads a list of roots.
func ReadUndoFile(input io.Reader) (*UndoFile, error) {
	var file UndoFile
	decoder := json.NewDecoder(recordfile.DecodeText(input))
	err := decoder.Decode(&file)
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF):
		return nil, apierror.New(apierror.InvalidArgument, "the file is empty or truncated, expected an undo file or a JSON list of roots")
	case err != nil:
		return nil, apierror.New(apierror.InvalidArgument, "expected an undo file or a JSON list of roots: %v", err)
	case file.Version < 0 || file.Version > undoFileVersion:
		return nil, apierror.New(apierror.InvalidArgument, "undo file version is %d, expected at most %d", file.Version, undoFileVersion)
	case len(file.Shards) == 0 || slices.Contains(file.ListCursors(), ""):
		return nil, apierror.New(apierror.InvalidArgument, `expected a list "shards" with a "cursor" in each entry`)
	case file.Version == undoFileVersion && !file.HasOperation():
		return nil, apierror.New(apierror.InvalidArgument, `expected an "operation_id" in an undo file of version %d`, undoFileVersion)
	}
	file.isFinished = decoder.More()
	for next := (UndoFile{}); file.HasOperation() && decoder.Decode(&next) == nil; {
		if len(next.Shards) > 0 {
			return nil, apierror.New(apierror.InvalidArgument, "the input has several undo files, expected one; undo them one by one, the last command first")
		}
	}
	return &file, nil
}

// HasOperation is false for a file that is only a list of roots.
func (f *UndoFile) HasOperation() bool { return f.OperationID != client.OperationID{} }

// ListCursors returns the cursors of Shards.
func (f *UndoFile) ListCursors() []client.Cursor {
	cursors := make([]client.Cursor, len(f.Shards))
	for index, shard := range f.Shards {
		cursors[index] = shard.Cursor
	}
	return cursors
}

// LockRevertedFile refuses file while its command runs, and excludes further runs until file is closed.
func LockRevertedFile(file *os.File) error {
	// After any other error the file system has no locks, so StartUndoFile admits no run either.
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return apierror.New(apierror.InvalidArgument,
			"the command that writes %s is still running; stop it or wait for its end, and then repeat the undo", file.Name())
	}
	return nil
}

// StartUndoFile locks output until it is closed. If output is empty, it stores content durably and returns nil.
// Otherwise it returns the interrupted bulk write in output, which the command of content continues, or refuses output.
func StartUndoFile(output *os.File, content *UndoFile) (continued *UndoFile, _ error) {
	if err := syscall.Flock(int(output.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "the file cannot be locked, as if another command is writing or reverting it: %v", err)
	}
	info, err := output.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() == 0 {
		if err := json.NewEncoder(output).Encode(content); err != nil {
			return nil, errors.Join(err, output.Truncate(0))
		}
		return nil, errors.Join(output.Sync(), atomicfile.SyncDirectory(filepath.Dir(output.Name())))
	}
	existing, err := ReadUndoFile(output)
	switch {
	case err != nil:
		return nil, fmt.Errorf("the file exists and cannot be continued: %w", err)
	case existing.IsStream || content.IsStream:
		return nil, newContinuationError("an import from a pipe needs its own undo file")
	case !existing.IsContinuedBy(content):
		return nil, newContinuationError("is not from an interrupted run of this command with this input on this cluster")
	}
	return existing, nil
}

// ReadInterruptedUndoFile returns nil unless path is the undo file of an unfinished command. It takes no lock, and leaves
// the report of an unusable file to StartUndoFile.
func ReadInterruptedUndoFile(path string) *UndoFile {
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	data, _ := os.ReadFile(path)
	if file, err := ReadUndoFile(bytes.NewReader(data)); err == nil && !file.isFinished {
		return file
	}
	return nil
}

// IsContinuedBy reports whether f, which may be nil, is from an interrupted run of the command of content.
func (f *UndoFile) IsContinuedBy(content *UndoFile) bool {
	return f != nil && f.HasOperation() && !f.isFinished && f.Command == content.Command && f.hasSameShards(content)
}

// FinishUndoFile makes StartUndoFile refuse output, which must be open for appending.
// It needs no sync: without the line, a repetition continues the operation, and one undo reverts both runs.
func FinishUndoFile(output *os.File) error {
	_, err := output.WriteString(finishedLine)
	return err
}

func (f *UndoFile) hasSameShards(other *UndoFile) bool {
	return slices.EqualFunc(f.Shards, other.Shards, func(left, right ShardCursor) bool {
		leftInfo, _ := client.ParseCursor(left.Cursor) // A malformed cursor has no cluster ID.
		rightInfo, _ := client.ParseCursor(right.Cursor)
		return left.Shard == right.Shard && leftInfo.ClusterID == rightInfo.ClusterID
	})
}

func newContinuationError(reason string) error {
	return apierror.New(apierror.InvalidArgument, "the file exists, and %s; pass another path", reason)
}

// ExplainExpiredStart converts the resnapshot of a continuation whose first roots have expired, since no undo could use them.
func ExplainExpiredStart(err error) error {
	if errors.Is(err, client.ErrResnapshotRequired) {
		return newContinuationError("its starting roots are no longer retained")
	}
	return err
}
