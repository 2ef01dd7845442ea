package client

import (
	"bytes"
	"cmp"
	"context"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// rootKind says how much is known about one end of a diff.
type rootKind uint8

const (
	// rootUnset is the empty tree as a source, and the current root as a target.
	rootUnset rootKind = iota
	rootBare
	rootExact
)

// diffSelection says what a diff returns.
type diffSelection struct {
	cursorFilter
	// formerDigest is set by setFormerPrefixes.
	formerDigest        [][]byte
	keysOnly, oldValues bool
	// isStandbyOnly is FollowOptions.StandbyOnly.
	isStandbyOnly bool
	// ranges and hashRatio are as in RangeOptions, and set only by a rangeReader.
	ranges    []KeyRange
	hashRatio uint32
}

func newDiffSelection(prefixes [][]byte, keysOnly, oldValues bool) (*diffSelection, error) {
	selection := &diffSelection{cursorFilter: newCursorFilter(prefixes), keysOnly: keysOnly, oldValues: oldValues}
	for index, prefix := range selection.prefixes {
		selection.prefixes[index] = bytes.Clone(prefix)
	}
	return selection, wire.ValidatePrefixes(prefixes)
}

// diffReader is the state between two pages of one shard. When a diff is done, its target becomes the
// source of the next.
type diffReader struct {
	cluster   *cluster
	selection *diffSelection
	// slot is in each request, and so in each cursor. The shard serves a held consumer only under an open slot.
	slot SlotID
	plan rangePlan
	// encoder is nil unless DiffOptions.Encode is set.
	encoder *pageEncoder

	from, to wire.Root
	lastKey  []byte
	// pageBytes is the size of the next page.
	pageBytes        int
	shard            uint32
	fromKind, toKind rootKind
	// isBulk is true if the node counted the last page as bulk work.
	isBulk bool
	// acceptsEarlierTarget applies to the next page only; see PageRead.accepts_earlier_to.
	acceptsEarlierTarget bool
	// includesRevertedKeys is PageRead.includes_reverted_keys.
	includesRevertedKeys bool
	// decodesAhead is set by a caller of takeChanges.
	decodesAhead bool
}

// parseShardCursor decodes cursor and checks that it belongs to shard of this cluster.
func (c *cluster) parseShardCursor(cursor Cursor, shard uint32) (CursorInfo, error) {
	info, err := c.parseCursor(cursor)
	if err == nil && info.Shard != shard {
		err = apierror.New(apierror.InvalidArgument, "cursor belongs to another shard: expected shard %d, actual %d", shard, info.Shard)
	}
	return info, err
}

func (c *cluster) parseCursor(cursor Cursor) (CursorInfo, error) {
	info, err := ParseCursor(cursor)
	if err == nil && info.ClusterID != c.id {
		// The cursor may also be newer than this client's topology.
		c.client.refreshTopology()
		err = apierror.New(apierror.Resnapshot, "shard %d: cursor belongs to another cluster: expected cluster %s, actual %s", info.Shard, c.id, info.ClusterID)
	}
	return info, err
}

// seek makes r continue from cursor, or start a snapshot if cursor is empty or refused. isTooNarrow is
// true if the cursor's filter is the reason for the error.
func (r *diffReader) seek(cursor Cursor) (isTooNarrow bool, err error) {
	r.fromKind, r.toKind, r.from, r.to, r.lastKey = rootUnset, rootUnset, wire.Root{}, wire.Root{}, nil
	r.pageBytes = wire.FirstPageBytes
	r.plan.reset()
	if cursor == "" {
		return false, nil
	}
	if hash, err := tree.ParseHash(string(cursor)); err == nil {
		r.fromKind, r.from.Hash = rootBare, hash
		return false, nil
	}
	info, err := r.cluster.parseShardCursor(cursor, r.shard)
	if err != nil {
		return false, err
	}
	if info.InReconciliation {
		return false, apierror.New(apierror.Resnapshot, "shard %d: the cursor is from an unfinished reconciliation; reconcile again or start from a snapshot", r.shard)
	}
	if !r.selection.isCoveredBy(&info) {
		return true, apierror.New(apierror.InvalidArgument, "shard %d: %s start a new snapshot", r.shard, info.describeMismatch(r.selection.prefixes))
	}
	if !info.InSnapshot {
		r.fromKind, r.from = rootExact, wire.Root{Position: info.Position, Hash: info.Root}
	}
	if info.isMidDiff() {
		r.toKind, r.to, r.lastKey = rootExact, wire.Root{Position: info.TargetPosition, Hash: info.TargetRoot}, info.LastKey
		r.pageBytes = wire.FullPageBytes
	}
	return false, nil
}

func (r *diffReader) isMidDiff() bool { return len(r.lastKey) > 0 }

// newCursorInfo returns a cursor of r without a root.
func (r *diffReader) newCursorInfo() CursorInfo {
	info := r.cluster.newCursorInfo(r.shard, r.selection)
	info.Slot = r.slot
	return info
}

// getCursor requires that a page has been read.
func (r *diffReader) getCursor() Cursor {
	info := r.newCursorInfo()
	info.Position, info.Root, info.LastKey = r.from.Position, r.from.Hash, r.lastKey
	info.TargetPosition, info.TargetRoot, info.InSnapshot = r.to.Position, r.to.Hash, r.fromKind == rootUnset
	return info.encode()
}

// pageDivisor makes the small diffs of "rootdiff check" as long as real ones, in pages and ranges.
var pageDivisor = failpoint.SelectLimit[uint32](1, 256)

// startPage sends the request for the next page through call. It may also request later pages, which are
// released by seek or when call.ctx ends. The pages of a diff that has been split may exceed maxBytes.
func (r *diffReader) startPage(call *readCall, maxBytes, maxChanges uint32) *readCall {
	if len(r.plan.ranges) > 0 {
		return r.startPlannedPage(call)
	}
	return call.start(r.newPageRequest(call, KeyRange{AfterKey: r.lastKey}, maxBytes, maxChanges))
}

// newPageRequest returns the request of call for keys, and gives call the reader's encoder.
func (r *diffReader) newPageRequest(call *readCall, keys KeyRange, maxBytes, maxChanges uint32) *rootdiffv1.PageRead {
	call.encoder = r.encoder
	if r.isBulk && r.isMidDiff() {
		call.windowBytes = min(int(maxBytes), wire.RangeBytes)
	}
	request := &rootdiffv1.PageRead{Id: call.id, Shard: r.shard, FromIsBare: r.fromKind == rootBare, ToIsBare: r.toKind == rootBare,
		AfterKey: keys.AfterKey, EndKey: keys.EndKey, RangeBounds: r.selection.getRangeBounds(keys), HashRatio: r.selection.hashRatio,
		Prefixes: r.selection.prefixes, KeysOnly: r.selection.keysOnly, OldValues: r.selection.oldValues, MaxBytes: maxBytes / pageDivisor, MaxChanges: maxChanges,
		AcceptsEarlierTo: r.acceptsEarlierTarget, AcceptsCompression: true, IncludesRevertedKeys: r.includesRevertedKeys,
		SlotNameHash: r.slot.NameHash, SlotNumber: r.slot.Number, IsStandbyOnly: r.selection.isStandbyOnly}
	if maxChanges == 0 {
		request.SplitBytes = wire.RangeBytes / pageDivisor
	}
	if r.fromKind != rootUnset {
		request.From = r.from.ToProto()
	}
	if r.toKind != rootUnset {
		request.To = r.to.ToProto()
	}
	return request
}

func (r *diffReader) newMalformedPageError(reason any) *Error {
	return newMalformedPageError(r.shard, reason)
}

// consumePage moves past page and returns the target of its diff. After an error r is unchanged.
func (r *diffReader) consumePage(page *rootdiffv1.PageReadResult) (target wire.Root, err error) {
	from, to := r.from, r.to
	if r.fromKind == rootBare {
		from, err = wire.ParseRoot(page.From)
		if err != nil {
			return target, r.newMalformedPageError(err)
		}
	}
	if r.toKind != rootExact {
		to, err = wire.ParseRoot(page.To)
		if err != nil {
			return target, r.newMalformedPageError(err)
		}
	}
	if from.Compare(to.Position) > 0 {
		return target, apierror.New(apierror.Resnapshot, "shard %d: cursor position %s is after the target position %s", r.shard, from.Position, to.Position)
	}
	if page.Done {
		r.fromKind, r.from, r.toKind, r.lastKey, r.pageBytes = rootExact, to, rootUnset, nil, wire.FirstPageBytes
		r.plan.reset()
		return to, nil
	}
	if bytes.Compare(page.LastKey, r.lastKey) <= 0 {
		return target, r.newMalformedPageError("last_key did not advance")
	}
	if r.fromKind == rootBare {
		r.fromKind, r.from = rootExact, from
	}
	r.toKind, r.to, r.lastKey, r.pageBytes = rootExact, to, bytes.Clone(page.LastKey), wire.GetNextPageBytes(r.pageBytes)
	r.isBulk = page.BulkServiceUs > 0
	r.plan.advanceTo(r.lastKey, page.SplitKeys)
	if len(r.plan.ranges) > 0 {
		r.pageBytes = wire.RangeBytes
	}
	return to, nil
}

// waitForPage waits for call within Config.Timeout, which starts once the call has left the bulkQueue.
func (c *Client) waitForPage(ctx context.Context, call *readCall) (*rootdiffv1.PageReadResult, error) {
	if call.admitted != nil {
		select {
		case <-call.admitted:
		case <-ctx.Done():
		}
	}
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	return waitForRead[*rootdiffv1.PageReadResult](ctx, call)
}

// parseTarget interprets DiffOptions.To.
func (r *diffReader) parseTarget(cursor Cursor) (rootKind, wire.Root, error) {
	if cursor == "" {
		return rootUnset, wire.Root{}, nil
	}
	if hash, err := tree.ParseHash(string(cursor)); err == nil {
		return rootBare, wire.Root{Hash: hash}, nil
	}
	info, err := r.cluster.parseShardCursor(cursor, r.shard)
	if err != nil {
		return 0, wire.Root{}, err
	}
	if info.isMidDiff() {
		return 0, wire.Root{}, apierror.New(apierror.InvalidArgument, "shard %d: the target cursor is from the middle of a diff and names no root", r.shard)
	}
	if source := max(r.from.Compare(info.Position), r.to.Compare(info.Position)); source > 0 {
		return 0, wire.Root{}, apierror.New(apierror.InvalidArgument, "shard %d: the target position %s is before the source cursor", r.shard, info.Position)
	}
	return rootExact, wire.Root{Position: info.Position, Hash: info.Root}, nil
}

// Diff calls handler with each page of one shard's net changes between two roots, and returns nil after
// the page with Done. It fails with ErrResnapshotRequired if a root is expired, unknown or foreign.
// Pages are fetched ahead of handler, those of a long diff from all replicas in parallel.
// If From is the cursor of a held consumer whose name the credential may use, the hold also covers the cursors of the pages.
func (c *Client) Diff(ctx context.Context, options DiffOptions, handler func(Page) error) error {
	selection, err := newDiffSelection(options.Prefixes, options.KeysOnly, options.OldValues)
	if err := cmp.Or(err, selection.setFormerPrefixes(options.FormerPrefixes)); err != nil {
		return err
	}
	cluster, err := c.getCluster(ctx)
	if err != nil {
		return err
	}
	if err := cmp.Or(cluster.refuseForeignCursors(options.From, options.To), wire.ValidateShard(options.Shard, cluster.shardCount)); err != nil {
		return err
	}
	reader := diffReader{cluster: cluster, selection: selection, shard: options.Shard, includesRevertedKeys: options.RevertedKeys, decodesAhead: true}
	if _, err := reader.seek(options.From); err != nil {
		return err
	}
	source, _ := ParseCursor(options.From) // Any other source has no slot.
	reader.slot = source.Slot
	toKind, to, err := reader.parseTarget(options.To)
	if err != nil {
		return err
	}
	if options.Encode != nil {
		reader.encoder = &pageEncoder{encode: options.Encode}
		defer reader.encoder.close()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startPage := func() *readCall {
		if !reader.isMidDiff() {
			reader.toKind, reader.to = toKind, to
		}
		call := cluster.newRead(ctx, options.Shard, pagesField)
		call.startsAtLeader = reader.toKind == rootUnset
		return reader.startPage(call, uint32(reader.pageBytes), 0)
	}
	var page Page
	for call := startPage(); !page.Done; {
		var result *rootdiffv1.PageReadResult
		call, result, err = reader.waitForSlotPage(ctx, call, startPage)
		if err != nil {
			return err
		}
		target, err := reader.consumePage(result)
		if err != nil {
			return err
		}
		page.Cursor, page.Position, page.Root = reader.getCursor(), target.Position, target.Hash
		page.Done = result.Done && (toKind == rootUnset || target == to || toKind == rootBare && target.Hash == to.Hash)
		page.ChangeCount, page.Encoded = int(result.ChangeCount), call.encoded
		buffer, decoded := call.buffer, call.changes
		if !page.Done {
			call = startPage()
		}
		if options.Encode == nil {
			page.Changes, err = reader.takeChanges(page.Changes, decoded, result)
			if err != nil {
				return err
			}
		}
		if err := handler(page); err != nil {
			return err
		}
		if options.ReuseBytes {
			clear(page.Changes)
			recycle.RecycleBuffer(buffer)
		} else {
			page.Changes = nil
		}
	}
	return nil
}
