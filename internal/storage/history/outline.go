package history

import (
	"bytes"
	"cmp"
	"math"

	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	// An outline covers at most maxOutlineChanges changes, which would take at most maxOutlineBytes in pages.
	maxOutlineChanges = 16 << 10
	maxOutlineBytes   = 4 << 20
	// keysPerLeaf is the average size of a tree node.
	keysPerLeaf = 15
)

// ReadOutline is ReadDiffPage without Changes, for several pages at once. It reads no value. splitKeys are the last keys of
// all those pages but the last: at most maxSplitCount, which exceed maxSplitBytes by at most two keys.
//
// Unless tailKeyCount is 0, the outline of a request with at most one prefix may skip all but about that many of the last
// keys. The first of splitKeys then ends the skipped range.
func (s *Store) ReadOutline(request DiffRequest, tailKeyCount, maxSplitCount, maxSplitBytes int) (page DiffPage, splitKeys [][]byte, err error) {
	if err := request.validatePrefixes(); err != nil {
		return page, nil, err
	}
	pageBytes, pageChanges := cmp.Or(request.MaxBytes, defaultPageBytes), cmp.Or(request.MaxChanges, math.MaxInt32)
	request.MaxBytes, request.MaxChanges = min(pageBytes*maxSplitCount, maxOutlineBytes), min(pageChanges*maxSplitCount, maxOutlineChanges)
	err = s.read(func(r *reader) (err error) {
		b := pageBuilderPool.Get().(*pageBuilder)
		defer b.release()
		b.reader, b.request, b.lastKey, page, splitKeys = r, request, request.AfterKey, DiffPage{}, nil
		if page.FromSupersededClockMs, err = b.addSources(); err != nil {
			return err
		}
		if start := b.findTailStart(min(tailKeyCount, maxOutlineChanges)); start != nil {
			b.request.AfterKey, b.lastKey, splitKeys = start, start, [][]byte{start}
		}
		if page.Done, err = b.selectChanges(); err != nil {
			return err
		}
		page.ChangeCount, page.LastKey = len(b.changes), bytes.Clone(b.lastKey)
		page.NodesRead, page.ChangeEntriesRead, page.BytesRead = b.plan.getNodesRead(), b.plan.entriesRead, r.blocks.BytesRead+r.runUsage.BytesRead
		startIndex, byteCount, splitBytes := 0, 0, 0
		for index := range b.changes {
			next := &b.changes[index]
			changeBytes := maxChangeOverheadBytes + len(next.key) + int(next.before.size) + int(next.after.size)
			if index > startIndex && (byteCount+changeBytes > pageBytes || index-startIndex >= pageChanges) {
				lastKey := bytes.Clone(b.changes[index-1].key)
				if len(splitKeys) >= maxSplitCount || splitBytes >= maxSplitBytes {
					page.ChangeCount, page.LastKey, page.Done = index, lastKey, false
					break
				}
				splitKeys, splitBytes, startIndex, byteCount = append(splitKeys, lastKey), splitBytes+len(lastKey), index, 0
			}
			byteCount += changeBytes
		}
		return nil
	})
	if err != nil {
		return DiffPage{}, nil, err
	}
	return page, splitKeys, nil
}

// findTailStart returns a key of the request's range, before its end, that about keyCount keys of the last checkpoint follow,
// or nil. The key is only a hint, so a damaged tree is left for the scrub to report.
func (b *pageBuilder) findTailStart(keyCount int) []byte {
	prefixes := b.request.getPrefixes()
	keyRange, isEmpty := b.makeKeyRange(prefixes[0])
	if keyCount == 0 || len(prefixes) > 1 || isEmpty {
		return nil
	}
	view := b.reader.view
	start, _ := tree.FindTailStart(b.reader, view.findCheckpointBefore(view.active.Number).getTreeRef(), keyRange, keyCount/keysPerLeaf+1)
	return start
}
