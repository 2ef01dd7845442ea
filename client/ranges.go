package client

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sort"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// maxPageBoundsBytes bounds the keys that name the ranges of one page request. They are sent again with each
// page of those ranges, so they must be small beside a compressed page.
const maxPageBoundsBytes = 4 << 10

// KeyRange is the keys after AfterKey, up to and including EndKey: {AfterKey, EndKey []byte}. An empty key means
// no bound, so the zero value is all keys.
type KeyRange = wire.KeyRange

// RangeHash is the hash of the records in a key range. docs/reconciliation.md defines it.
type RangeHash struct {
	KeyRange
	Hash [wire.RangeHashBytes]byte
}

// RangeOptions selects what ReadRanges returns.
type RangeOptions struct {
	Shard uint32
	// To and Prefixes are as in DiffOptions.
	To       Cursor
	Prefixes [][]byte
	// Ranges must be disjoint and in key order. Without any, the only page is empty.
	Ranges []KeyRange
	// HashRatio, unless 0, divides the ranges into smaller ones and returns their hashes in place of the records.
	// The records of each take about HashRatio times the bytes of its hash to send.
	HashRatio uint32
}

// RangePage is a part of the result of ReadRanges. The handler owns it, as it does a Page.
type RangePage struct {
	// Records or Hashes is in key order, and may be empty. Each record is a change of the kind ChangeAdd.
	Records []Change
	Hashes  []RangeHash
	Done    bool
	// Root has no Leader set. Its cursor has the filter of the request, and is that of a copy in which every range
	// equals the root's.
	Root ShardRoot
}

// ReadRanges calls handler with the records, or the hashes, of some key ranges at one root. It is the step from
// which programs in other languages build a reconciliation; in Go, use Reconcile.
func (c *Client) ReadRanges(ctx context.Context, options RangeOptions, handler func(*RangePage) error) error {
	if err := wire.ValidateKeyRanges(options.Ranges); err != nil {
		return err
	}
	reader, err := c.openRangeReader(ctx, options.Shard, options.Prefixes, options.To)
	if err != nil {
		return err
	}
	if len(options.Ranges) == 0 {
		return handler(&RangePage{Root: reader.getTargetRoot(), Done: true})
	}
	ranges := make([]KeyRange, len(options.Ranges))
	for index, keys := range options.Ranges {
		ranges[index] = cloneRange(keys)
	}
	reader.selectRanges(ranges, options.HashRatio)
	return reader.readPages(ctx, func(call *readCall) (isDone bool, err error) {
		page := new(RangePage)
		if _, err := reader.takePage(call, page); err != nil {
			return false, err
		}
		// Adjacent hashes share their bounds with each other and with reader.
		for index := range page.Hashes {
			page.Hashes[index].KeyRange = cloneRange(page.Hashes[index].KeyRange)
		}
		reader.changes, isDone = nil, page.Done
		return isDone, handler(page)
	})
}

func cloneRange(keys KeyRange) KeyRange {
	return KeyRange{AfterKey: bytes.Clone(keys.AfterKey), EndKey: bytes.Clone(keys.EndKey)}
}

// rangeReader reads one list of key ranges after another, all at the root of its first page.
type rangeReader struct {
	diffReader
	// unreadRanges is the selected ranges that end after takenKey, which is the end of the last page.
	unreadRanges []KeyRange
	takenKey     []byte
	changes      []Change
}

// openRangeReader returns a reader whose target is to, which it resolves.
func (c *Client) openRangeReader(ctx context.Context, shard uint32, prefixes [][]byte, to Cursor) (*rangeReader, error) {
	selection, err := newDiffSelection(prefixes, true, false)
	if err != nil {
		return nil, err
	}
	cluster, err := c.getCluster(ctx)
	if err == nil {
		err = cmp.Or(cluster.refuseForeignCursors(to), wire.ValidateShard(shard, cluster.shardCount))
	}
	if err != nil {
		return nil, err
	}
	reader := &rangeReader{diffReader: diffReader{cluster: cluster, selection: selection, shard: shard}}
	reader.toKind, reader.to, err = reader.parseTarget(to)
	if err != nil {
		return nil, err
	}
	// The smallest page resolves the target, and checks that it is retained.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	page, err := c.waitForPage(ctx, reader.startPage(cluster.newRead(ctx, shard, pagesField), wire.FirstPageBytes, 1))
	if err == nil {
		reader.to, err = reader.consumePage(page)
	}
	reader.toKind = rootExact
	return reader, err
}

func (r *rangeReader) getTargetRoot() ShardRoot {
	info := r.newCursorInfo()
	info.Position, info.Root = r.to.Position, r.to.Hash
	return ShardRoot{Shard: r.shard, Position: r.to.Position, Root: r.to.Hash, Cursor: info.encode()}
}

// selectRanges starts over with ranges, which it retains. There must be at least one. If they exceed one request,
// the target must be exact; they are then planned as several, which are read in parallel.
func (r *rangeReader) selectRanges(ranges []KeyRange, hashRatio uint32) {
	r.selection = &diffSelection{cursorFilter: r.selection.cursorFilter, isStandbyOnly: r.selection.isStandbyOnly, ranges: ranges, hashRatio: hashRatio}
	r.fromKind, r.lastKey, r.pageBytes, r.unreadRanges, r.takenKey = rootUnset, nil, wire.MaxPageBytes, ranges, nil
	var splitKeys [][]byte
	rangeCount, byteCount := 0, 0
	for _, keys := range ranges[:len(ranges)-1] {
		rangeCount, byteCount = rangeCount+1, byteCount+len(keys.AfterKey)+len(keys.EndKey)
		if rangeCount == wire.MaxPageRangeCount || byteCount >= maxPageBoundsBytes {
			splitKeys, rangeCount, byteCount = append(splitKeys, keys.EndKey), 0, 0
		}
	}
	r.plan.reset()
	r.plan.advanceTo(nil, splitKeys)
}

// getRangeBounds returns PageRead.range_bounds for a request that covers keys.
func (s *diffSelection) getRangeBounds(keys KeyRange) (bounds [][]byte) {
	if len(s.ranges) == 0 {
		return nil
	}
	// No bounds would mean all keys, so the first is included even if it lies outside keys.
	start := sort.Search(len(s.ranges)-1, func(index int) bool { return s.ranges[index].HasKeyAfter(keys.AfterKey) })
	for _, selected := range s.ranges[start:] {
		if len(bounds) > 0 && !keys.HasKeyAfter(selected.AfterKey) {
			break
		}
		bounds = append(bounds, selected.AfterKey, selected.EndKey)
	}
	// The request's own keys make the outer bounds redundant, unless those are narrower.
	if bytes.Compare(bounds[0], keys.AfterKey) <= 0 {
		bounds[0] = nil
	}
	if last := &bounds[len(bounds)-1]; len(keys.EndKey) > 0 && bytes.Compare(*last, keys.EndKey) >= 0 && keys.HasKeyAfter(bounds[len(bounds)-2]) {
		*last = nil
	}
	if len(bounds) == 2 && len(bounds[0])+len(bounds[1]) == 0 {
		return nil
	}
	return bounds
}

// readPages passes each finished call to handle, until that reports the last.
func (r *rangeReader) readPages(ctx context.Context, handle func(*readCall) (isDone bool, err error)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for {
		call := r.startPage(r.cluster.newRead(ctx, r.shard, pagesField), uint32(r.pageBytes), 0)
		if _, err := r.cluster.client.waitForPage(ctx, call); err != nil {
			return err
		}
		isDone, err := handle(call)
		if isDone || err != nil {
			return err
		}
	}
}

// takePage decodes the result of call into page, and returns the parts of the ranges that it covers. Both
// refer to the call's buffer. After an error the reader must start over.
func (r *rangeReader) takePage(call *readCall, page *RangePage) (covered []KeyRange, err error) {
	result, isPage := call.result.(*rootdiffv1.PageReadResult)
	if !isPage {
		return nil, r.newMalformedPageError("the response is of another type")
	}
	r.to, err = r.consumePage(result)
	if err != nil {
		return nil, err
	}
	r.changes, err = r.parseChanges(r.changes, result)
	if err != nil {
		return nil, err
	}
	r.toKind, covered = rootExact, r.takeRanges(r.lastKey)
	page.Records, page.Hashes, page.Done, page.Root = nil, page.Hashes[:0], result.Done, r.getTargetRoot()
	if r.selection.hashRatio == 0 {
		page.Records = r.changes
		return covered, nil
	}
	// Each hash names only the end of its range.
	remaining := slices.Clone(covered)
	for _, change := range r.changes {
		if len(remaining) == 0 || len(change.Value) != wire.RangeHashBytes || !remaining[0].Contains(change.Key) && !bytes.Equal(change.Key, remaining[0].EndKey) {
			return nil, r.newMalformedPageError("it has an entry that is not the hash of a requested range")
		}
		page.Hashes = append(page.Hashes, RangeHash{KeyRange{AfterKey: remaining[0].AfterKey, EndKey: change.Key}, [wire.RangeHashBytes]byte(change.Value)})
		remaining[0].AfterKey = change.Key
		if bytes.Equal(change.Key, remaining[0].EndKey) {
			remaining = remaining[1:]
		}
	}
	if len(remaining) > 0 {
		return nil, r.newMalformedPageError("its hashes do not cover the requested ranges")
	}
	return covered, nil
}

// takeRanges removes and returns the unread ranges up to endKey, or all of them if it is empty.
func (r *rangeReader) takeRanges(endKey []byte) (taken []KeyRange) {
	for len(r.unreadRanges) > 0 {
		keys := r.unreadRanges[0].Intersect(KeyRange{AfterKey: r.takenKey, EndKey: endKey})
		if !keys.IsEmpty() {
			taken = append(taken, keys)
		}
		if len(endKey) > 0 && r.unreadRanges[0].HasKeyAfter(endKey) {
			break
		}
		r.unreadRanges = r.unreadRanges[1:]
	}
	r.takenKey = endKey
	return taken
}
