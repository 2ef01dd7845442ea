package catchup

import (
	"bytes"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/invariants"
	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

const (
	// minCompressedBytes is the size below which compression saves too little to pay for its set-up.
	minCompressedBytes = 1 << 10
	// A page names at most maxSplitKeyCount ranges, in at most maxSplitKeyBytes. The last is split again.
	maxSplitKeyCount = 256
	maxSplitKeyBytes = 32 << 10
)

// builtPage is a page in the form in which it travels. Done refers to the whole diff: a page that completes
// only its key range has the range's end as its LastKey.
type builtPage struct {
	history.DiffPage
	isCompressed bool
	splitKeys    [][]byte
	// changesID is zero if it is unknown. isShared is true if Changes belongs to an earlier page with that identity.
	changesID history.ChangesID
	isShared  bool
}

func (p *builtPage) getSizeBytes() int {
	byteCount := cap(p.Changes)
	for _, key := range p.splitKeys {
		byteCount += len(key)
	}
	return byteCount
}

// buildPage reads the page of q. findPage returns another page with equal, compressed changes, or nil.
func (q *pageQuery) buildPage(findPage func(history.ChangesID) *builtPage) (page builtPage, err error) {
	request := q.diff
	request.MayBeSplit = q.splitBytes > 0
	var shared *builtPage
	if q.isCompressed {
		request.Allocate, request.AcceptsBundle = recycle.TakeBuffer, !q.isOutline
		request.HasChanges = func(id history.ChangesID) bool {
			page.changesID, shared = id, findPage(id)
			return shared != nil
		}
	}
	switch {
	case q.isOutline:
		page.DiffPage, page.splitKeys, err = q.store.ReadOutline(request, q.tailKeyCount, maxSplitKeyCount, maxSplitKeyBytes)
	case q.ranges != nil:
		page.DiffPage, err = q.readRanges()
	default:
		page.DiffPage, err = q.store.ReadDiffPage(request)
	}
	switch {
	case err != nil:
	case page.Done && len(request.EndKey) > 0:
		page.Done, page.LastKey = false, bytes.Clone(request.EndKey)
	case !page.Done && !q.isOutline && q.splitBytes > 0 && 2*request.MaxBytes >= q.splitBytes:
		// Smaller pages are the first of a diff, which may be short, or those of a node that lacks memory.
		page.splitKeys, err = q.splitRemainder(page.LastKey)
	}
	if shared != nil {
		page.Changes, page.IsBundle, page.isCompressed, page.isShared = shared.Changes, shared.IsBundle, true, true
	} else if err == nil && q.isCompressed && (page.IsBundle || len(page.Changes) >= minCompressedBytes) {
		err = page.compressChanges()
	}
	if err != nil {
		return builtPage{}, err
	}
	return page, nil
}

// splitRemainder divides the part of q's key range that follows lastKey.
func (q *pageQuery) splitRemainder(lastKey []byte) ([][]byte, error) {
	request := q.diff
	request.AfterKey = lastKey
	keys, err := q.store.SplitDiff(request, q.splitBytes, maxSplitKeyCount)
	byteCount := 0
	for index, key := range keys {
		invariants.Assertf(keyspace.MatchesKey(request.Prefixes, key), "shard %d: split key %d is outside the filter", q.shard, index)
		byteCount += len(key)
		if byteCount > maxSplitKeyBytes {
			return slices.Clone(keys[:index]), err
		}
	}
	return keys, err
}

// compressChanges replaces p.Changes, which it recycles, by a compressed copy of the exact size.
func (p *builtPage) compressChanges() error {
	scratch := recycle.TakeBuffer(wire.GetMaxCompressedBytes(len(p.Changes)))
	defer recycle.RecycleBuffer(scratch)
	compressed, err := wire.CompressChanges(scratch, p.Changes)
	recycle.RecycleBuffer(p.Changes)
	p.Changes, p.isCompressed = bytes.Clone(compressed), true
	return err
}
