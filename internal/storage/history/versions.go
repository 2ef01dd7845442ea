package history

import (
	"container/heap"
	"math"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// ScanVersions calls visit, until that returns false, for each version that was published after from and up to to,
// and that follows after. The calls are in the order of VersionID, and their arguments are valid during the call.
// A read error ends the scan at the damaged part, so another replica can continue it after the last version.
func (f *Frozen) ScanVersions(from, to wire.Root, after VersionID, visit func(*Version) bool) error {
	return f.read(func(r *reader) error {
		cursors, err := r.openVersionCursors(from, to, after.Key)
		if err != nil {
			return err
		}
		var current Version
		for heap.Init(&cursors); len(cursors) > 0; {
			cursor := cursors[0]
			if head := &cursor.versions[0]; cursor.getID().Compare(after) > 0 {
				current = Version{VersionID: cursor.getID(), IsDelete: !head.value.isPresent(), Depth: head.depth}
				if head.value.size > 0 {
					current.Value, err = r.readTemporary(head.value.locator, int(head.value.size))
				}
				if err != nil || !visit(&current) {
					return err
				}
			}
			cursor.versions = cursor.versions[1:]
			if found, err := cursor.fillVersions(); err != nil {
				return err
			} else if found {
				heap.Fix(&cursors, 0)
			} else {
				heap.Pop(&cursors)
			}
		}
		return nil
	})
}

// versionCursor yields the versions of the change sets with ordinals in [start, end) of one segment.
type versionCursor struct {
	// readKey returns the next key of the segment with all its versions, and a nil key at the end.
	readKey     func() (key []byte, versions []version, err error)
	start, end  uint32
	generations []uint64 // of the root that each change set produced

	key      []byte
	versions []version // unread
}

func (c *versionCursor) getID() VersionID {
	return VersionID{c.key, c.generations[c.versions[0].ordinal]}
}

// fillVersions moves on to the next key if the current one has no unread version.
func (c *versionCursor) fillVersions() (found bool, err error) {
	for len(c.versions) == 0 {
		c.key, c.versions, err = c.readKey()
		if c.key == nil {
			return false, err
		}
		c.versions = slices.DeleteFunc(c.versions, func(v version) bool { return v.ordinal < c.start || v.ordinal >= c.end })
	}
	return true, nil
}

type versionHeap []*versionCursor

func (h versionHeap) Len() int           { return len(h) }
func (h versionHeap) Less(i, j int) bool { return h[i].getID().Compare(h[j].getID()) < 0 }
func (h versionHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *versionHeap) Push(cursor any)   { *h = append(*h, cursor.(*versionCursor)) }

func (h *versionHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (r *reader) openVersionCursors(fromRoot, toRoot wire.Root, startKey []byte) (cursors versionHeap, err error) {
	from, err := r.locateRoot(fromRoot)
	if err != nil {
		return nil, err
	}
	to, err := r.locateRoot(toRoot)
	if err != nil {
		return nil, err
	}
	for next := from.point; next.number <= to.number; next = (point{number: next.number + 1}) {
		cursor := &versionCursor{start: uint32(next.ordinal), end: math.MaxUint32}
		if next.number == to.number {
			cursor.end = uint32(to.ordinal)
		}
		if cursor.start >= cursor.end {
			continue
		}
		if err := r.bindVersionCursor(cursor, next.number, startKey); err != nil {
			return nil, err
		}
		if found, err := cursor.fillVersions(); err != nil {
			return nil, err
		} else if found {
			cursors = append(cursors, cursor)
		}
	}
	return cursors, nil
}

// bindVersionCursor connects cursor to a segment, at or before startKey.
func (r *reader) bindVersionCursor(cursor *versionCursor, number uint32, startKey []byte) error {
	roots, err := r.readRootTable(number)
	if err != nil {
		return err
	}
	for ordinal := 1; ordinal < len(roots)/rootRecordBytes; ordinal++ {
		root, _ := roots.getRoot(ordinal)
		cursor.generations = append(cursor.generations, root.Generation)
	}
	cursor.generations = append(cursor.generations, r.view.getBoundary(number).Root.Generation)
	cursor.end = min(cursor.end, uint32(len(cursor.generations)))
	if table := r.view.getMemtable(number); table != nil {
		cursor.readKey = newMemtableKeyReader(table)
		return nil
	}
	file := r.view.files[r.view.findFileIndex(number)]
	fences, err := r.readSection(file, file.Fences)
	index := &indexSource{readRecord: r.readRecord, number: number, fences: wire.NewDecoder(fences), unread: file.Changes, keyRange: tree.Range{Start: startKey}}
	cursor.readKey = index.newKeyReader()
	return err
}

func newMemtableKeyReader(table *memtable) func() ([]byte, []version, error) {
	groups := groupByKey(table.changeLog)
	order := groups.keys.sortIndexes()
	var versions []version
	return func() ([]byte, []version, error) {
		if len(order) == 0 {
			return nil, nil, nil
		}
		index, group := order[0], &groups.groups[order[0]]
		order, versions = order[1:], versions[:0]
		for versionIndex := group.first; versionIndex != group.last; versionIndex = groups.versions[versionIndex].next {
			versions = append(versions, groups.versions[versionIndex])
		}
		versions = append(versions, groups.versions[group.last])
		return groups.keys.getKey(index), versions, nil
	}
}

func (s *indexSource) newKeyReader() func() ([]byte, []version, error) {
	var versions []version
	return func() ([]byte, []version, error) {
		if found, err := s.decodeEntry(); !found {
			return nil, nil, err
		}
		versions = versions[:0]
		decoder := wire.NewDecoder(s.earlierVersions)
		for decoder.Len() > 0 {
			versions = append(versions, decodeVersion(&decoder, s.number))
		}
		if decoder.Err() != nil {
			return nil, nil, s.makeDecodeError()
		}
		versions = append(versions, s.lastVersion)
		return s.key, versions, nil
	}
}
