package history

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/base/symbolcode"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	defaultPageBytes = 1 << 20
	// maxUnchangedKeys bounds the keys that one page examines and finds reverted.
	maxUnchangedKeys = 16 << 10
	// maxComparedBytes bounds the values that one page reads to find out whether keys have reverted.
	maxComparedBytes = 32 << 20
	// A page that examines minScanKeys keys is probably followed by more.
	minScanKeys = 768
	// A live key takes about as long in a tree as deletedKeysPerLiveKey in runs.
	deletedKeysPerLiveKey = 4
	// minBundleBytes is the size of a page from which it repays a copy of the symbol table.
	minBundleBytes = 32 << 10
	// maxChangeOverheadBytes bounds the tag and the three lengths of a packed change.
	maxChangeOverheadBytes = 9
)

// DiffRequest selects one page of a diff.
type DiffRequest struct {
	// From is nil for a snapshot.
	From *wire.Root
	To   wire.Root
	// AfterKey is the LastKey of the previous page.
	AfterKey []byte
	// EndKey, unless empty, is the last key that the diff covers.
	EndKey []byte
	// Prefixes must be sorted and disjoint. Without any, all keys match.
	Prefixes [][]byte
	// KeysOnly omits all values. Otherwise OldValues adds the values at From.
	KeysOnly, OldValues bool
	// IncludesRevertedKeys adds the keys that are equal at From and To, but have changed in between. Each is
	// an update, or a delete if it is absent. A snapshot ignores it.
	IncludesRevertedKeys bool
	// MaxBytes (default 1 MiB) bounds Changes, except for a page with a single change. MaxChanges
	// (default unlimited) bounds ChangeCount.
	MaxBytes, MaxChanges int
	// Allocate, if set, may be called on the calling goroutine for an empty slice to build Changes in.
	Allocate func(byteCount int) []byte
	// MayBeSplit says that other replicas may read the next pages, so that this one reads nothing ahead.
	MayBeSplit bool
	// AcceptsBundle allows DiffPage.IsBundle. A symbol table has fragments of the values of all keys, so it is ignored with Prefixes.
	AcceptsBundle bool
	// HasChanges, if set, receives an identity of the page's Changes before their values are read. Pages with the same
	// one have the same Changes, whatever their roots. If it returns true, the page is returned without them.
	HasChanges func(ChangesID) bool

	// avoidsTree keeps a snapshot in the runs.
	avoidsTree bool
}

// DiffPage is one page of a diff. It may be empty and not Done, with LastKey advanced.
type DiffPage struct {
	// Changes is packed by wire.AppendChange, in key order. With IsBundle, it is the symbolcode bundle of that.
	Changes     []byte
	IsBundle    bool
	ChangeCount int
	// LastKey is the last key that the page covers; it is AfterKey if the page examined none. It
	// reaches the client, so any other value matches the request's prefixes.
	LastKey []byte
	// Done means that no change is left up to EndKey.
	Done bool
	// FromSupersededClockMs is 0 if From is nil or the current root.
	FromSupersededClockMs uint64
	// The work done for this page. BytesRead counts stored bytes read from files.
	NodesRead, ChangeEntriesRead, BytesRead int
}

// ReadDiffPage returns one page of the net changes between two retained roots. The page is exact,
// or the error is ErrRootNotRetained, ErrReversedRoots or a read failure.
func (s *Store) ReadDiffPage(request DiffRequest) (page DiffPage, err error) {
	if err := request.validatePrefixes(); err != nil {
		return page, err
	}
	request.MaxBytes, request.MaxChanges = cmp.Or(request.MaxBytes, defaultPageBytes), cmp.Or(request.MaxChanges, math.MaxInt)
	err = s.read(func(r *reader) (err error) {
		page, err = buildPage(r, request)
		return err
	})
	// The runs alone suffice for a snapshot, so a store with a damaged tree is still a source for repairs.
	if errors.Is(err, ErrCorrupt) && request.From == nil && !request.avoidsTree {
		request.avoidsTree = true
		return s.ReadDiffPage(request)
	}
	if err != nil {
		return DiffPage{}, err
	}
	return page, nil
}

func (r *DiffRequest) validatePrefixes() error {
	for index := 1; index < len(r.Prefixes); index++ {
		previous, prefix := r.Prefixes[index-1], r.Prefixes[index]
		if bytes.Compare(previous, prefix) > 0 || bytes.HasPrefix(prefix, previous) {
			return fmt.Errorf("prefixes %q and %q are not sorted and disjoint", previous, prefix)
		}
	}
	return nil
}

// pageBuilder first selects the changes of a page, and then reads their values in one batch.
type pageBuilder struct {
	reader  *reader
	request DiffRequest
	plan    plan
	values  valueBatch
	bundler symbolcode.Bundler

	changes         []change
	keys            []byte // backs the keys of changes, and lastKey
	bounds          []byte // backs the key ranges
	lastKey         []byte
	pageBytes       int
	unchangedCount  int
	comparedBytes   int
	possibleReverts []possibleRevert
	// snapshotRoot is set while a snapshot reads runs and could continue in a tree.
	snapshotRoot *locatedRoot
}

var pageBuilderPool = sync.Pool{New: func() any { return new(pageBuilder) }}

func (b *pageBuilder) release() {
	b.plan.reset()
	b.values.reset()
	b.reader, b.request, b.lastKey, b.pageBytes, b.unchangedCount, b.comparedBytes = nil, DiffRequest{}, nil, 0, 0, 0
	b.changes, b.keys, b.bounds, b.snapshotRoot = b.changes[:0], b.keys[:0], b.bounds[:0], nil
	b.possibleReverts, b.plan.plansKeys, b.plan.plansValues = b.possibleReverts[:0], false, false
	pageBuilderPool.Put(b)
}

func buildPage(r *reader, request DiffRequest) (page DiffPage, err error) {
	b := pageBuilderPool.Get().(*pageBuilder)
	defer b.release()
	b.reader, b.request, b.lastKey = r, request, request.AfterKey
	// Old values are each in another block, and would only replace the blocks of the new ones.
	if !request.OldValues {
		r.blocks.Shared = r.store.environment.blocks
	}
	b.plan.plansKeys, b.plan.plansValues = request.MayBeSplit && len(request.EndKey) > 0, request.MayBeSplit
	page.FromSupersededClockMs, err = b.addSources()
	if err != nil {
		return page, err
	}
	done, err := b.selectChanges()
	if err == nil {
		err = b.dropReverts()
	}
	if err == nil && (request.HasChanges == nil || !request.HasChanges(b.identifyChanges())) {
		page.Changes, page.IsBundle, err = b.encodeChanges()
	}
	if err != nil {
		return page, err
	}
	page.ChangeCount, page.LastKey, page.Done = len(b.changes), bytes.Clone(b.lastKey), done
	page.NodesRead, page.ChangeEntriesRead = b.plan.getNodesRead(), b.plan.entriesRead
	page.BytesRead = b.reader.blocks.BytesRead + b.reader.runUsage.BytesRead + b.values.bytesRead
	return page, nil
}

// plansReads is true for a split diff of runs, and for the old values of a recent diff, which are each in another block.
func (b *pageBuilder) plansReads() bool {
	if b.plan.hasRuns {
		return b.plan.plansValues
	}
	return b.request.OldValues
}

func (b *pageBuilder) addSources() (fromSupersededMs uint64, err error) {
	to, err := b.reader.locateRoot(b.request.To)
	if err != nil {
		return 0, err
	}
	if b.request.From == nil {
		if !b.request.avoidsTree && b.reader.view.canReadSnapshotFromTree(to) {
			b.snapshotRoot = new(to)
		}
		if prefixes := b.request.Prefixes; len(prefixes) > 0 {
			first, _ := b.makeKeyRange(prefixes[0])
			last, _ := b.makeKeyRange(prefixes[len(prefixes)-1])
			b.plan.snapshotRange = &tree.Range{Start: first.Start, End: last.End}
		}
		return 0, b.plan.addSnapshot(b.reader, to)
	}
	from, err := b.reader.locateRoot(*b.request.From)
	switch {
	case err != nil:
		return 0, err
	case from.root.Compare(to.root.Position) > 0:
		return 0, fmt.Errorf("%w: from %s to %s", ErrReversedRoots, from.root.Position, to.root.Position)
	case b.request.IncludesRevertedKeys && from.root != to.root:
		return from.supersededMs, b.plan.addVersionSources(b.reader, from, to)
	case from.root.Hash == to.root.Hash:
		return from.supersededMs, nil
	}
	return from.supersededMs, b.plan.addDiff(b.reader, from, to, true)
}

// makeKeyRange returns the keys that have prefix, follow AfterKey and do not follow EndKey.
func (b *pageBuilder) makeKeyRange(prefix []byte) (keyRange tree.Range, isEmpty bool) {
	keyRange.Start = prefix
	if afterKey := b.request.AfterKey; len(afterKey) > 0 && bytes.Compare(afterKey, prefix) >= 0 {
		if !bytes.HasPrefix(afterKey, prefix) {
			return keyRange, true
		}
		keyRange.Start = b.appendBound(afterKey, 0)
	}
	for length := len(prefix); length > 0; length-- {
		if last := prefix[length-1]; last < math.MaxUint8 {
			keyRange.End = b.appendBound(prefix[:length-1], last+1)
			break
		}
	}
	if endKey := b.request.EndKey; len(endKey) > 0 && !isPastEnd(endKey, keyRange.End) {
		keyRange.End = b.appendBound(endKey, 0)
	}
	return keyRange, isPastEnd(keyRange.Start, keyRange.End)
}

func (b *pageBuilder) appendBound(head []byte, last byte) []byte {
	start := len(b.bounds)
	b.bounds = append(append(b.bounds, head...), last)
	return b.bounds[start:]
}

var allKeysPrefixes = [][]byte{nil}

func (r *DiffRequest) getPrefixes() [][]byte {
	if len(r.Prefixes) == 0 {
		return allKeysPrefixes
	}
	return r.Prefixes
}

// selectChanges fills b.changes up to the limits, and reports whether the diff is complete.
func (b *pageBuilder) selectChanges() (done bool, err error) {
	for _, prefix := range b.request.getPrefixes() {
		keyRange, isEmpty := b.makeKeyRange(prefix)
		if isEmpty {
			continue
		}
		if err := b.plan.seek(keyRange); err != nil {
			return false, err
		}
		for b.plan.hasNext() {
			if isFull, err := b.examineNextKey(); isFull || err != nil {
				return false, err
			}
			if b.snapshotRoot != nil && b.unchangedCount > b.reader.store.environment.policy.maxDeletedKeys+deletedKeysPerLiveKey*len(b.changes) {
				keyRange.Start = b.appendBound(b.lastKey, 0)
				if err := b.continueInTree(keyRange); err != nil {
					return false, err
				}
			}
		}
	}
	return true, nil
}

// continueInTree replaces the sources of a snapshot by the last checkpoint and the later changes. The runs have an entry
// for each deleted key until the next base merge, and a tree has none.
func (b *pageBuilder) continueInTree(keyRange tree.Range) error {
	to, entriesRead := *b.snapshotRoot, b.plan.entriesRead
	b.plan.reset()
	b.reader.releaseRuns()
	b.snapshotRoot, b.plan.entriesRead = nil, entriesRead
	if err := b.plan.addFromTree(b.reader, tree.Ref{}, b.reader.view.findCheckpointBefore(to.number), to); err != nil {
		return err
	}
	return b.plan.seek(keyRange)
}

func (b *pageBuilder) examineNextKey() (isFull bool, err error) {
	if b.unchangedCount >= maxUnchangedKeys || b.comparedBytes >= maxComparedBytes {
		return true, nil
	}
	if len(b.changes)+b.unchangedCount == minScanKeys {
		b.reader.startScan()
		b.reader.runUsage.IsScan = !b.plan.plansValues
	}
	next, err := b.plan.next(&b.keys)
	if err != nil {
		return false, err
	}
	isOmitted, isDeferred, values := next.isPlaceholder, false, next.transition
	if !b.request.IncludesRevertedKeys || b.request.From == nil {
		if isDeferred = b.canDeferComparison(&next); !isDeferred {
			isOmitted, err = b.compareValues(next.key, next.before, next.after)
		}
	}
	if err != nil {
		return false, err
	}
	if isOmitted || failpoint.IsActive("dropped_delete") && len(b.changes) == 40 && !next.after.isPresent() {
		b.unchangedCount++
	} else {
		// From here on, the sizes are those of the values that the page carries.
		if b.request.KeysOnly {
			next.after.size = 0
		}
		if b.request.KeysOnly || !b.request.OldValues {
			next.before.size = 0
		}
		pageBytes := b.pageBytes + maxChangeOverheadBytes + len(next.key) + int(next.before.size) + int(next.after.size)
		if len(b.changes) > 0 && (pageBytes > b.request.MaxBytes || len(b.changes) >= b.request.MaxChanges) {
			return true, nil
		}
		if isDeferred {
			b.deferComparison(len(b.changes), values)
		}
		b.changes, b.pageBytes = append(b.changes, next), pageBytes
	}
	b.lastKey = next.key
	return false, nil
}

// compareValues is exact: it reads both values if nothing else tells them apart.
func (b *pageBuilder) compareValues(key []byte, first, second valueRef) (isEqual bool, err error) {
	if first == second {
		return true, nil
	}
	if !first.mayEqual(second) {
		return false, nil
	}
	defer b.values.clearValues()
	b.comparedBytes += 2 * int(first.size)
	// Few keys revert. Reading ahead for their old values would read the whole base run.
	if usage := &b.reader.runUsage; usage.IsScan && !b.request.OldValues {
		usage.IsScan = false
		defer func() { usage.IsScan = true }()
	}
	b.values.add(b.reader, key, first)
	b.values.add(b.reader, key, second)
	data, err := b.values.read(b.reader)
	return err == nil && bytes.Equal(data[:first.size], data[first.size:]), err
}

func (b *pageBuilder) mayBuildBundle() bool {
	return b.request.AcceptsBundle && len(b.request.Prefixes) == 0 && b.pageBytes >= failpoint.SelectLimit(minBundleBytes, 0)
}

func (b *pageBuilder) allocatePage(byteCount int) []byte {
	if b.request.Allocate != nil {
		return b.request.Allocate(byteCount)
	}
	return make([]byte, 0, byteCount)
}

func (b *pageBuilder) encodeChanges() (changes []byte, isBundle bool, err error) {
	if len(b.changes) == 0 {
		return nil, false, nil
	}
	values := &b.values
	values.plansReads = b.plansReads()
	if values.keepsCodes = b.mayBuildBundle(); values.keepsCodes {
		values.data = slices.Grow(values.data, b.pageBytes)
	} else {
		// The values are read straight into the page.
		defer func(scratch []byte) { values.data = scratch }(values.data)
		values.data = b.allocatePage(b.pageBytes)
	}
	for index := range b.changes {
		selected := &b.changes[index]
		values.data = wire.AppendChangeHeader(values.data, selected.getKind(), selected.depth, selected.key)
		values.addWithLength(b.reader, selected.key, selected.after)
		values.addWithLength(b.reader, selected.key, selected.before)
	}
	// A scan has the kernel read ahead. A diff without runs is recent, so its new values are probably in the page cache.
	if b.plan.hasRuns && b.reader.blocks.PrefetchReadCount == 0 || !b.plan.hasRuns && b.request.OldValues {
		values.prefetchValues(b.reader)
	}
	changes, err = values.read(b.reader)
	switch {
	case err != nil || !values.keepsCodes:
		return changes, false, err
	case !values.hasCodes():
		return append(b.allocatePage(len(changes)), changes...), false, nil
	}
	changes, err = b.bundler.BuildBundle(changes, values.extents, b.allocatePage)
	if err != nil {
		return nil, false, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return changes, true, nil
}
