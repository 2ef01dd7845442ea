package client

import (
	"bytes"
	"context"
	"slices"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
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
	prefixes            [][]byte // Normalized.
	keysOnly, oldValues bool
}

func newDiffSelection(prefixes [][]byte, keysOnly, oldValues bool) (*diffSelection, error) {
	selection := &diffSelection{prefixes: keyspace.NormalizePrefixes(prefixes), keysOnly: keysOnly, oldValues: oldValues}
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
	shard     uint32

	fromKind, toKind rootKind
	from, to         wire.Root
	lastKey          []byte
	// pageBytes is the size of the next page.
	pageBytes int
	// acceptsEarlierTarget applies to the next page only; see PageRead.accepts_earlier_to.
	acceptsEarlierTarget bool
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
	if !keyspace.CoversFilter(info.Prefixes, r.selection.prefixes) {
		return true, apierror.New(apierror.InvalidArgument, "shard %d: cursor has the prefixes %q, which do not cover the requested prefixes %q; start a new snapshot",
			r.shard, info.Prefixes, r.selection.prefixes)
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

// getCursor requires that a page has been read.
func (r *diffReader) getCursor() Cursor {
	info := CursorInfo{ClusterID: r.cluster.id, Shard: r.shard, Position: r.from.Position, Root: r.from.Hash, Prefixes: r.selection.prefixes,
		LastKey: r.lastKey, TargetPosition: r.to.Position, TargetRoot: r.to.Hash, InSnapshot: r.fromKind == rootUnset}
	return info.encode()
}

// startPage sends the request for the next page through call.
func (r *diffReader) startPage(call *readCall, maxBytes, maxChanges uint32) *readCall {
	request := &rootdiffv1.PageRead{Id: call.id, Shard: r.shard, FromIsBare: r.fromKind == rootBare, ToIsBare: r.toKind == rootBare, AfterKey: r.lastKey,
		Prefixes: r.selection.prefixes, KeysOnly: r.selection.keysOnly, OldValues: r.selection.oldValues, MaxBytes: maxBytes, MaxChanges: maxChanges,
		AcceptsEarlierTo: r.acceptsEarlierTarget}
	if r.fromKind != rootUnset {
		request.From = r.from.ToProto()
	}
	if r.toKind != rootUnset {
		request.To = r.to.ToProto()
	}
	return call.start(request)
}

func (r *diffReader) newMalformedPageError(reason any) *Error {
	return apierror.New(apierror.Internal, "shard %d: malformed diff page: %v", r.shard, reason)
}

// advance moves past page and returns the target of its diff. After an error r is unchanged.
func (r *diffReader) advance(page *rootdiffv1.PageReadResult) (target wire.Root, err error) {
	from, to := r.from, r.to
	if r.fromKind == rootBare {
		if from, err = wire.ParseRoot(page.From); err != nil {
			return target, r.newMalformedPageError(err)
		}
	}
	if r.toKind != rootExact {
		if to, err = wire.ParseRoot(page.To); err != nil {
			return target, r.newMalformedPageError(err)
		}
	}
	if from.Compare(to.Position) > 0 {
		return target, apierror.New(apierror.Resnapshot, "shard %d: cursor position %s is after the target position %s", r.shard, from.Position, to.Position)
	}
	if page.Done {
		r.fromKind, r.from, r.toKind, r.lastKey, r.pageBytes = rootExact, to, rootUnset, nil, wire.FirstPageBytes
		return to, nil
	}
	if bytes.Compare(page.LastKey, r.lastKey) <= 0 {
		return target, r.newMalformedPageError("last_key did not advance")
	}
	if r.fromKind == rootBare {
		r.fromKind, r.from = rootExact, from
	}
	r.toKind, r.to, r.lastKey, r.pageBytes = rootExact, to, bytes.Clone(page.LastKey), wire.GetNextPageBytes(r.pageBytes)
	return to, nil
}

// prefetchBytes reads one byte per cache line. A page that has waited for its handler is no longer in
// the CPU cache, and these misses overlap, whereas those of decoding depend on each other.
//
//go:noinline
func prefetchBytes(data []byte) (sum byte) {
	const cacheLineBytes = 64
	for offset := 0; offset < len(data); offset += cacheLineBytes {
		sum += data[offset]
	}
	return sum
}

// parseChanges decodes page in place into the capacity of changes. No two of the resulting byte slices
// overlap, even in their capacity.
func (r *diffReader) parseChanges(changes []Change, page *rootdiffv1.PageReadResult) ([]Change, error) {
	// A change takes several bytes, which bounds the allocation for a malformed count.
	count := int(min(page.ChangeCount, uint32(len(page.Changes))))
	changes = slices.Grow(changes[:0], count)[:count]
	prefetchBytes(page.Changes)
	reader := wire.NewChangeReader(page.Changes)
	parsedCount := 0
	for parsedCount < count && reader.Next(&changes[parsedCount]) {
		parsedCount++
	}
	if parsedCount != int(page.ChangeCount) || reader.Next(&Change{}) || reader.Err() != nil {
		return changes, r.newMalformedPageError("its changes are truncated")
	}
	return changes, nil
}

// waitForPage waits for call within Config.Timeout.
func (c *Client) waitForPage(ctx context.Context, call *readCall) (*rootdiffv1.PageReadResult, error) {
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
// Pages are fetched one ahead of handler, from whichever replica is available.
func (c *Client) Diff(ctx context.Context, options DiffOptions, handler func(Page) error) error {
	selection, err := newDiffSelection(options.Prefixes, options.KeysOnly, options.OldValues)
	if err != nil {
		return err
	}
	cluster, err := c.getCluster(ctx)
	if err != nil {
		return err
	}
	if err := wire.ValidateShard(options.Shard, cluster.shardCount); err != nil {
		return err
	}
	reader := diffReader{cluster: cluster, selection: selection, shard: options.Shard}
	if _, err := reader.seek(options.From); err != nil {
		return err
	}
	toKind, to, err := reader.parseTarget(options.To)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startPage := func() *readCall {
		if !reader.isMidDiff() {
			reader.toKind, reader.to = toKind, to
		}
		return reader.startPage(cluster.newRead(ctx, options.Shard, pagesField), uint32(reader.pageBytes), 0)
	}
	var page Page
	for call := startPage(); !page.Done; {
		result, err := c.waitForPage(ctx, call)
		if err != nil {
			return err
		}
		target, err := reader.advance(result)
		if err != nil {
			return err
		}
		page.Cursor, page.Position, page.Root = reader.getCursor(), target.Position, target.Hash
		page.Done = result.Done && (toKind == rootUnset || target == to || toKind == rootBare && target.Hash == to.Hash)
		buffer := call.buffer
		if !page.Done {
			call = startPage()
		}
		if page.Changes, err = reader.parseChanges(page.Changes, result); err != nil {
			return err
		}
		if err := handler(page); err != nil {
			return err
		}
		if options.ReuseBytes {
			rpc.RecycleBuffer(buffer)
		} else {
			page.Changes = nil
		}
	}
	return nil
}
