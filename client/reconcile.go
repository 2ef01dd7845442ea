package client

import (
	"bytes"
	"context"
	"iter"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// hashRatios lists the levels of a reconciliation by their RangeOptions.HashRatio; the last reads records. The
// hashes add at most 1/512 + 1/16 to a snapshot. For records of 280 bytes, the ranges hold about 240 and 8.
var hashRatios = failpoint.SelectLimit([]uint32{512, 16, 0}, []uint32{16, 2, 0})

// If at least futileFraction of the ranges differed on one level, and of at least minJudgedRangeCount on the next,
// hashes cannot save what they cost. The remaining ranges are then read without, which also spares the replicas a pass.
const (
	futileFraction      = 0.9
	minJudgedRangeCount = 32
)

// maxReconciledBatchBytes bounds the deletions and old values that await delivery. The other bytes come from one page.
var maxReconciledBatchBytes = failpoint.SelectLimit(1<<20, 1<<8)

// CopyReader yields the records that a consumer's copy of shard holds in keys, in ascending order of their bytes.
// Each has its ValueHash (see tree.HashValue), or else its Value, and needs to stay valid for one iteration only.
// Records outside the consumer's prefixes are ignored. An error is the last element.
type CopyReader func(ctx context.Context, shard uint32, keys KeyRange) iter.Seq2[Record, error]

// ReconcileOptions selects what Reconcile compares.
type ReconcileOptions struct {
	Shard uint32
	// To and Prefixes are as in DiffOptions.
	To       Cursor
	Prefixes [][]byte
	// ReadCopy reads the copy, which only the handler may change meanwhile. The two never run at the same time.
	ReadCopy CopyReader
	// Cursor is the stored cursor, if any. It is only the PreviousCursor of the first batch.
	Cursor Cursor
}

// Reconcile repairs a consumer's copy of one shard, whatever its age or origin. It compares hashes of key ranges
// and transfers only the ranges that differ. handler gets exactly the changes that make the copy equal to the
// target root, in key order, as batches whose cursors it must swap as in Follow. The last batch has Done, and a
// cursor from which Follow and Diff continue.
//
// The cursors of the other batches are refused with ErrResnapshotRequired. After an interruption, call Reconcile
// again: the ranges that were repaired now match. FollowOptions.ReadCopy does all of this by itself.
func (c *Client) Reconcile(ctx context.Context, options ReconcileOptions, handler func(context.Context, *Batch) error) error {
	if options.ReadCopy == nil {
		return apierror.New(apierror.InvalidArgument, "ReconcileOptions.ReadCopy is nil")
	}
	reader, err := c.openRangeReader(ctx, options.Shard, options.Prefixes, options.To)
	if err != nil {
		return err
	}
	r := newReconciler(reader, options.ReadCopy, options.Cursor, handler)
	return reader.readPages(ctx, func(call *readCall) (isDone bool, err error) {
		covered, err := reader.takePage(call, &r.page)
		if err != nil {
			return false, err
		}
		return r.handlePage(ctx, covered)
	})
}

// reconciler is the state of one shard's reconciliation between two pages. Each level reads the ranges that
// differed on the level before, so it holds their bounds, and of the records only one page.
type reconciler struct {
	*rangeReader
	readCopy CopyReader
	handler  func(context.Context, *Batch) error
	// cursor is the one that the consumer has stored.
	cursor Cursor
	// oldValues gives updates and deletions the value of the copy.
	oldValues bool

	level int
	// differingRanges is the result of this level so far, in which differingCount of comparedCount hashes differed.
	differingRanges               []KeyRange
	differingCount, comparedCount int
	// wasMostlyDifferent is isMostlyDifferent at the end of the level before.
	wasMostlyDifferent         bool
	isCopyProbed, hasDelivered bool
	page                       RangePage
	// batch holds undelivered changes, whose deletions and old values take copiedBytes.
	batch       []Change
	copiedBytes int
}

func newReconciler(reader *rangeReader, readCopy CopyReader, cursor Cursor, handler func(context.Context, *Batch) error) *reconciler {
	r := &reconciler{rangeReader: reader, readCopy: readCopy, cursor: cursor, handler: handler}
	r.startLevel(0, []KeyRange{{}})
	return r
}

func (r *reconciler) startLevel(level int, ranges []KeyRange) {
	r.wasMostlyDifferent = r.isMostlyDifferent()
	r.level, r.differingRanges, r.differingCount, r.comparedCount = level, nil, 0, 0
	r.selectRanges(ranges, hashRatios[level])
}

func (r *reconciler) isMostlyDifferent() bool {
	return float64(r.differingCount) >= futileFraction*float64(max(r.comparedCount, 1))
}

// handlePage compares r.page, which covers the given ranges, with the copy. Its errors come from the consumer.
func (r *reconciler) handlePage(ctx context.Context, covered []KeyRange) (isDone bool, err error) {
	if hashRatios[r.level] == 0 {
		return r.page.Done, r.repairRanges(ctx, covered)
	}
	if !r.isCopyProbed {
		isEmpty := true
		err := r.visitCopy(ctx, KeyRange{}, func(*Record) bool { isEmpty = false; return false })
		r.isCopyProbed = true
		if isEmpty || err != nil {
			// Hashes would only make the replicas read the shard three times.
			r.startLevel(len(hashRatios)-1, []KeyRange{{}})
			return false, err
		}
	}
	if err := r.compareHashes(ctx, covered); err != nil {
		return false, err
	}
	if r.wasMostlyDifferent && r.isMostlyDifferent() && r.comparedCount >= minJudgedRangeCount {
		for _, keys := range r.takeRanges(nil) {
			r.addDifferingRange(keys)
		}
	} else if !r.page.Done {
		return false, nil
	}
	if len(r.differingRanges) == 0 {
		return true, r.deliverBatch(ctx, true)
	}
	r.startLevel(r.level+1, r.differingRanges)
	return false, nil
}

// visitCopy calls visit with the copy's records in keys that pass the filter, each with its ValueHash, while it
// returns true. It refuses records that would make the result wrong.
func (r *reconciler) visitCopy(ctx context.Context, keys KeyRange, visit func(*Record) bool) error {
	remaining := cloneRange(keys)
	var record Record
	for yielded, err := range r.readCopy(ctx, r.shard, cloneRange(keys)) {
		record = yielded
		switch {
		case err != nil:
			return err
		case !remaining.Contains(record.Key):
			return apierror.New(apierror.InvalidArgument, "shard %d: ReadCopy yielded key %.100q, expected one after %.100q in byte order, and not after %.100q",
				r.shard, record.Key, remaining.AfterKey, remaining.EndKey)
		}
		remaining.AfterKey = append(remaining.AfterKey[:0], record.Key...)
		if !keyspace.MatchesKey(r.selection.prefixes, record.Key) {
			continue
		}
		if shard := keyspace.LocateKey(record.Key, r.cluster.shardCount); shard != r.shard {
			return apierror.New(apierror.InvalidArgument, "shard %d: ReadCopy yielded key %.100q, which belongs to shard %d", r.shard, record.Key, shard)
		}
		if record.ValueHash == (tree.Hash{}) {
			record.ValueHash = tree.HashValue(record.Value)
		}
		if !visit(&record) {
			break
		}
	}
	return nil
}

// compareHashes adds the ranges of r.page.Hashes that differ to r.differingRanges.
func (r *reconciler) compareHashes(ctx context.Context, covered []KeyRange) error {
	hashes, hasher := r.page.Hashes, wire.NewRangeHasher(r.to.Hash)
	finishRange := func() {
		r.comparedCount++
		if hasher.FinishRange() != hashes[0].Hash {
			r.differingCount++
			r.addDifferingRange(hashes[0].KeyRange)
		}
		hashes = hashes[1:]
	}
	for _, keys := range covered {
		err := r.visitCopy(ctx, keys, func(record *Record) bool {
			for !hashes[0].Contains(record.Key) {
				finishRange()
			}
			hasher.AddRecord(record.Key, &record.ValueHash)
			return true
		})
		if err != nil {
			return err
		}
		for len(hashes) > 0 && keys.HasKeyAfter(hashes[0].AfterKey) {
			finishRange()
		}
	}
	return nil
}

func (r *reconciler) addDifferingRange(keys KeyRange) {
	if last := len(r.differingRanges) - 1; last >= 0 && bytes.Equal(r.differingRanges[last].EndKey, keys.AfterKey) {
		r.differingRanges[last].EndKey = bytes.Clone(keys.EndKey)
	} else {
		r.differingRanges = append(r.differingRanges, cloneRange(keys))
	}
}

// repairRanges delivers the differences between r.page.Records and the copy.
func (r *reconciler) repairRanges(ctx context.Context, covered []KeyRange) error {
	records := r.page.Records
	for index := 0; index < len(covered); {
		keys := &covered[index]
		err := r.visitCopy(ctx, *keys, func(local *Record) bool {
			records = r.mergeRecord(records, local)
			return r.copiedBytes < maxReconciledBatchBytes
		})
		if err != nil {
			return err
		}
		if r.copiedBytes >= maxReconciledBatchBytes {
			// The range is merged up to the last change.
			keys.AfterKey = bytes.Clone(r.batch[len(r.batch)-1].Key)
			if err := r.deliverBatch(ctx, false); err != nil {
				return err
			}
			if !keys.IsEmpty() {
				continue
			}
		}
		for len(records) > 0 && keys.Contains(records[0].Key) {
			r.batch, records = append(r.batch, records[0]), records[1:]
		}
		index++
	}
	if len(r.batch) == 0 && !r.page.Done {
		return nil
	}
	return r.deliverBatch(ctx, r.page.Done)
}

// mergeRecord adds the changes up to the key of local to r.batch, and returns the records after that key.
func (r *reconciler) mergeRecord(records []Change, local *Record) []Change {
	for len(records) > 0 && bytes.Compare(records[0].Key, local.Key) < 0 {
		r.batch, records = append(r.batch, records[0]), records[1:]
	}
	var change Change
	switch {
	case len(records) == 0 || !bytes.Equal(records[0].Key, local.Key):
		change = Change{Kind: ChangeDelete, Key: bytes.Clone(local.Key)}
	case tree.HashValue(records[0].Value) == local.ValueHash:
		return records[1:]
	default:
		change, records = records[0], records[1:]
		change.Kind = ChangeUpdate
	}
	if r.oldValues {
		change.OldValue = bytes.Clone(local.Value)
	}
	r.copiedBytes += len(change.OldValue)
	if change.Kind == ChangeDelete {
		r.copiedBytes += len(change.Key) + changeOverheadBytes
	}
	r.batch = append(r.batch, change)
	return records
}

// changeOverheadBytes is the size of a Change without its bytes.
const changeOverheadBytes = 80

// deliverBatch passes r.batch to the handler, in parts of at most wire.MaxPageBytes or one change.
func (r *reconciler) deliverBatch(ctx context.Context, isDone bool) error {
	changes, startIndex, byteCount := r.batch, 0, 0
	r.batch, r.copiedBytes = nil, 0
	for index, change := range changes {
		changeBytes := len(change.Key) + len(change.Value) + len(change.OldValue)
		if index > startIndex && byteCount+changeBytes > wire.MaxPageBytes {
			if err := r.callHandler(ctx, changes[startIndex:index:index], false); err != nil {
				return err
			}
			startIndex, byteCount = index, 0
		}
		byteCount += changeBytes
	}
	return r.callHandler(ctx, changes[startIndex:], isDone)
}

func (r *reconciler) callHandler(ctx context.Context, changes []Change, isDone bool) error {
	batch := &Batch{Shard: r.shard, Changes: changes, PreviousCursor: r.cursor, Cursor: r.page.Root.Cursor, ReconciliationBegin: !r.hasDelivered,
		Done: isDone, Position: r.to.Position, Root: r.to.Hash, Version: r.cluster.versionBase.Load() + r.to.Generation}
	if !isDone {
		info := r.newCursorInfo()
		info.LastKey, info.TargetPosition, info.TargetRoot = changes[len(changes)-1].Key, r.to.Position, r.to.Hash
		info.InSnapshot, info.InReconciliation = true, true
		batch.Cursor = info.encode()
	}
	if len(changes) > 0 {
		batch.Depth = getMinimumDepth(changes)
	}
	r.hasDelivered = true
	cursor := batch.Cursor
	if err := r.handler(WithCause(ctx, batch.Depth), batch); err != nil {
		return err
	}
	r.cursor = cursor
	return nil
}

// getMinimumDepth returns wire.MaxDepth if there are no changes.
func getMinimumDepth(changes []Change) uint8 {
	depth := uint8(wire.MaxDepth)
	for index := range changes {
		depth = min(depth, changes[index].Depth)
	}
	return depth
}
