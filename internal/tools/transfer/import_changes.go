package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/recordfile"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// laterLinesTimeout bounds the total time that an import waits on a pipe, which may never end, for lines that would cancel a refusal.
const laterLinesTimeout = 10 * time.Second

// ErrInexactCopy is wrapped by the refusal of output of diff or follow. No --start-line cures it.
var ErrInexactCopy = errors.New("the result would not be an exact copy")

func newInexactCopyError(line int64, format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrInexactCopy, apierror.New(apierror.InvalidArgument, "line %d: %s", line, fmt.Sprintf(format, arguments...)))
}

// changeStream is the state of the changes of one shard of the source under one filter, after their last cursor line.
type changeStream struct {
	cursor     client.CursorInfo
	cursorLine int64
	// isDiff is true if that line is of diff, and isDiffOpen if it also lacks "done".
	isDiff, isDiffOpen bool
	// surplus is nil unless the stream began with a snapshot, and the target has keys of it that the input has not named yet.
	surplus *keySet
}

// changeChecker refuses the output of diff and follow that gives a wrong copy if its lines apply in order.
// It sees every line, also those before ImportOptions.StartLine.
type changeChecker struct {
	// target is nil if snapshots are not compared with the cluster.
	target *targetKeys
	// streamsByShard has each shard's streams in descending order of cursorLine.
	streamsByShard  map[uint32][]*changeStream
	highestVersions map[uint32]uint64
	// batchHashes has the keys of the change lines since the last cursor line, if target is set.
	batchHashes []uint64
	// openDiffLine is the last change line of diff that no cursor line has followed, or 0.
	openDiffLine int64
}

func (c *changeChecker) checkEntry(ctx context.Context, entry *recordfile.Entry) error {
	if entry.CursorLine != nil {
		defer func() { c.batchHashes, c.openDiffLine = c.batchHashes[:0], 0 }()
		return c.checkCursorLine(ctx, entry)
	}
	if entry.IsChange && c.target != nil {
		c.batchHashes = append(c.batchHashes, hashKey(entry.Key))
	}
	if entry.Shard == nil {
		if entry.IsChange {
			c.openDiffLine = entry.Line
		}
		return nil
	}
	highest := c.highestVersions[*entry.Shard]
	if entry.Version > 0 && entry.Version < highest {
		return newInexactCopyError(entry.Line, "version %d of shard %d follows version %d, expected the oldest changes first", entry.Version, *entry.Shard, highest)
	}
	c.highestVersions[*entry.Shard] = max(highest, entry.Version)
	return nil
}

// parseCursor also takes the receipt that a group prints in place of a cursor.
func parseCursor(text string) (client.CursorInfo, error) {
	if receipt, err := wire.ParseReceipt(text); err == nil {
		text = receipt.Cursor
	}
	return client.ParseCursor(client.Cursor(text))
}

func (c *changeChecker) checkCursorLine(ctx context.Context, entry *recordfile.Entry) error {
	line, isDiff := entry.CursorLine, entry.Shard == nil
	if line.Cursor == "" {
		return nil
	}
	cursor, err := parseCursor(line.Cursor)
	if err != nil {
		return newInexactCopyError(entry.Line, "%s", apierror.Convert(err).Message)
	}
	streams := c.streamsByShard[cursor.Shard]
	predecessors, hasPrevious := findPredecessors(streams, &cursor), line.PreviousCursor != nil && *line.PreviousCursor != ""
	if line.BeginsSnapshot && (hasPrevious || len(predecessors) > 0) {
		return newInexactCopyError(entry.Line, "a new snapshot of shard %d replaces its earlier keys, but does not say which of them to delete; "+
			"import a whole snapshot into an empty prefix", cursor.Shard)
	}
	for _, predecessor := range predecessors {
		if hasPrevious && !predecessor.isContinuedAt(*line.PreviousCursor, isDiff) {
			return newInexactCopyError(entry.Line, "the changes of shard %d do not start at its cursor on line %d, expected consecutive changes, the oldest first",
				cursor.Shard, predecessor.cursorLine)
		}
	}
	stream := &changeStream{}
	if index := slices.IndexFunc(streams, func(other *changeStream) bool { return hasSameFilter(&other.cursor, &cursor) }); index >= 0 {
		stream = streams[index]
		streams = slices.Delete(streams, index, index+1)
	}
	streams = slices.Insert(streams, 0, stream)
	c.streamsByShard[cursor.Shard] = streams
	stream.cursor, stream.cursorLine, stream.isDiff, stream.isDiffOpen = cursor, entry.Line, isDiff, isDiff && !line.IsDone
	if line.BeginsSnapshot && c.target != nil {
		if stream.surplus, err = c.target.readKeys(ctx, &cursor, line.ShardCount); err != nil {
			return err
		}
	}
	for _, stream := range streams {
		stream.removeFromSurplus(c.batchHashes)
	}
	return nil
}

func (c *changeChecker) visitStreams(yield func(*changeStream) bool) {
	for _, streams := range c.streamsByShard {
		for _, stream := range streams {
			if !yield(stream) {
				return
			}
		}
	}
}

func hasSameFilter(first, second *client.CursorInfo) bool {
	return first.ArePrefixesHashed == second.ArePrefixesHashed && slices.EqualFunc(first.Prefixes, second.Prefixes, bytes.Equal)
}

// findPredecessors returns those of streams, which are of one shard and the latest first, that may be the latest for a key in
// the filter of cursor. A digest may stand for any filter.
func findPredecessors(streams []*changeStream, cursor *client.CursorInfo) (predecessors []*changeStream) {
	var laterPrefixes [][]byte
	for _, stream := range streams {
		if len(predecessors) == 0 && hasSameFilter(&stream.cursor, cursor) {
			return []*changeStream{stream}
		}
		sharedPrefixes := intersectPrefixes(getPossiblePrefixes(&stream.cursor), getPossiblePrefixes(cursor))
		if len(sharedPrefixes) > 0 && (len(laterPrefixes) == 0 || !keyspace.CoversFilter(laterPrefixes, sharedPrefixes)) {
			predecessors = append(predecessors, stream)
		}
		if hasSameFilter(&stream.cursor, cursor) {
			break
		} else if !stream.cursor.ArePrefixesHashed {
			laterPrefixes = append(laterPrefixes, sharedPrefixes...)
		}
	}
	return predecessors
}

// getPossiblePrefixes returns at least one prefix, so that every key in the filter of cursor has one of them.
func getPossiblePrefixes(cursor *client.CursorInfo) [][]byte {
	if cursor.ArePrefixesHashed || len(cursor.Prefixes) == 0 {
		return [][]byte{nil}
	}
	return cursor.Prefixes
}

// intersectPrefixes returns the prefixes of the keys that have one of first and one of second.
func intersectPrefixes(first, second [][]byte) (shared [][]byte) {
	for _, firstPrefix := range first {
		for _, secondPrefix := range second {
			if bytes.HasPrefix(firstPrefix, secondPrefix) {
				shared = append(shared, firstPrefix)
			} else if bytes.HasPrefix(secondPrefix, firstPrefix) {
				shared = append(shared, secondPrefix)
			}
		}
	}
	return shared
}

// checkCompleteSnapshots refuses the surplus of a complete snapshot. Later lines may still name it, if an earlier run has written them.
func (c *changeChecker) checkCompleteSnapshots() error {
	for stream := range c.visitStreams {
		if stream.surplus != nil && !stream.cursor.InSnapshot {
			return fmt.Errorf("%w; if later lines add those keys, import the input as a file", stream.checkSurplus())
		}
	}
	return nil
}

// isContinuedAt reports whether the changes from previousText, a cursor or a bare root, apply to the copy after the stream's last line.
func (s *changeStream) isContinuedAt(previousText string, isDiff bool) bool {
	last := &s.cursor
	previous, err := parseCursor(previousText)
	if err != nil {
		previous.Root, _ = tree.ParseHash(previousText) // Other text gives a zero hash, which no root has.
	}
	if previous.Root == last.Root && previous.TargetRoot == last.TargetRoot && string(previous.LastKey) == string(last.LastKey) {
		return true
	}
	// A group repeats its unconfirmed batches. Their versions show whether they are older than earlier lines, unless those are of diff.
	return !isDiff && !s.isDiff && previous.Position.Generation <= max(last.Position.Generation, last.TargetPosition.Generation)
}

func (s *changeStream) removeFromSurplus(keyHashes []uint64) {
	if s.surplus != nil && s.surplus.removeAll(keyHashes) == 0 {
		s.surplus = nil
	}
}

func (s *changeStream) checkSurplus() error {
	if s.surplus == nil {
		return nil
	}
	return newInexactCopyError(s.cursorLine, "the cluster has %d keys that belong to the snapshot of shard %d, which lacks them and does not delete them; "+
		"import a snapshot into an empty prefix, or pass --if-absent to merge it", s.surplus.remainingCount, s.cursor.Shard)
}

// checkEnd follows the last line. The output of follow may end anywhere.
func (c *changeChecker) checkEnd() error {
	const openDiffMessage = `the diff ends without its "done" line, so it has failed or the input is truncated`
	if c.openDiffLine > 0 {
		return newInexactCopyError(c.openDiffLine, "%s; end changes from another program with the line %s", openDiffMessage, recordfile.DoneLine)
	}
	var first *changeStream
	for stream := range c.visitStreams {
		stream.removeFromSurplus(c.batchHashes)
		if (stream.isDiffOpen || stream.surplus != nil) && (first == nil || stream.cursorLine < first.cursorLine) {
			first = stream
		}
	}
	switch {
	case first == nil:
		return nil
	case first.isDiffOpen:
		return newInexactCopyError(first.cursorLine, openDiffMessage)
	}
	return first.checkSurplus()
}

// ReadWrites is recordfile.Read for the puts and deletes of an import. Unless store is nil, it also refuses a snapshot that
// lacks a key which store has.
func ReadWrites(ctx context.Context, store *client.Client, input io.Reader, options *ImportOptions, handle func([]recordfile.Entry) error) error {
	return readWrites(ctx, store, input, options, newSkipChecker(store, options), handle)
}

// readWrites is ReadWrites for a handle that calls skipped.
func readWrites(ctx context.Context, store *client.Client, input io.Reader, options *ImportOptions, skipped *skipChecker,
	handle func([]recordfile.Entry) error) error {
	checker := changeChecker{streamsByShard: map[uint32][]*changeStream{}, highestVersions: map[uint32]uint64{}}
	if store != nil && !options.IfAbsent {
		checker.target = &targetKeys{store: store, onNotice: options.reportNotice, scans: map[string]map[uint32][]uint64{}}
	}
	checkPendingRefusal := func() error {
		if !options.IsStream {
			return nil
		} else if len(skipped.deferredEntries) > 0 {
			return skipped.checkMissingLines()
		}
		return checker.checkCompleteSnapshots()
	}
	err := readUntilRefused(ctx, input, options.Options, checkPendingRefusal, func(entries []recordfile.Entry) error {
		var refusal error
		writes := entries[:0]
		for index := 0; index < len(entries) && refusal == nil; index++ {
			entry := &entries[index]
			if entry.Kind == recordfile.Delete && options.IfAbsent {
				refusal = apierror.New(apierror.InvalidArgument, "line %d is a delete, and --if-absent leaves existing keys alone", entry.Line)
			} else {
				refusal = checker.checkEntry(ctx, entry)
			}
			if refusal == nil && (entry.Kind == recordfile.Put || entry.Kind == recordfile.Delete) {
				writes = append(writes, *entry)
			}
		}
		if err := handle(writes); err != nil {
			return err
		}
		return refusal
	})
	if err != nil {
		return err
	}
	return checker.checkEnd()
}

// readUntilRefused is recordfile.Read. It calls checkPendingRefusal after each handle, and returns that error once it has waited
// for input for a total of laterLinesTimeout without a nil result in between. The time in handle does not count.
func readUntilRefused(parent context.Context, input io.Reader, options recordfile.Options, checkPendingRefusal func() error,
	handle func([]recordfile.Entry) error) error {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	var timer *time.Timer // nil unless a refusal is pending.
	var deadline time.Time
	err := recordfile.Read(ctx, input, options, func(entries []recordfile.Entry) error {
		remaining := laterLinesTimeout
		if timer != nil {
			timer.Stop()
			timer, remaining = nil, time.Until(deadline)
		}
		if err := handle(entries); err != nil {
			return err
		}
		if refusal := checkPendingRefusal(); refusal != nil {
			timer, deadline = time.AfterFunc(remaining, func() { cancel(refusal) }), time.Now().Add(remaining)
		}
		return nil
	})
	if timer != nil {
		timer.Stop()
	}
	if errors.Is(err, context.Canceled) && parent.Err() == nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
