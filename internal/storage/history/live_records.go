package history

import (
	"cmp"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// liveRecord is a value or a node that compaction must keep.
type liveRecord struct {
	locator tree.Locator
	size    uint32
}

// recordScanner reads the records of durable segments. If their locators ascend, it reads each block once, and dense ones together.
type recordScanner struct {
	view   *view
	file   *segment.File
	blocks segment.StreamReader
	usage  segment.StreamUsage
	buffer []byte
}

// readTemporary returns a record that is valid until the next call.
func (s *recordScanner) readTemporary(locator tree.Locator, size int) ([]byte, error) {
	file, err := s.view.findRecordFile(locator)
	if err != nil {
		return nil, err
	}
	if file != s.file {
		s.file = file
		s.blocks.Reset(file, segment.AddressFormat, &s.usage)
	}
	s.buffer = slices.Grow(s.buffer[:0], size)[:size]
	return s.buffer, s.blocks.ReadAt(uint64(locator), s.buffer)
}

// liveRecordCollector gathers the records of a tree that lie in [start, end).
type liveRecordCollector struct {
	store      *Store
	read       func(tree.Locator, int) ([]byte, error)
	start, end tree.Locator
	records    []liveRecord
}

func (c *liveRecordCollector) add(locator tree.Locator, size uint32) {
	if locator >= c.start && locator < c.end && size > 0 {
		c.records = append(c.records, liveRecord{locator, size})
	}
}

func (c *liveRecordCollector) ReadNode(ref tree.Ref) (*tree.Node, error) {
	return readVerifiedNode(c, ref)
}

// ReadRecord sees each node's own record, and its base if it is a delta.
func (c *liveRecordCollector) ReadRecord(locator tree.Locator) ([]byte, error) {
	if c.store.isClosed.Load() {
		return nil, ErrClosed
	}
	record, err := readNodeRecord(c.read, locator)
	c.add(locator, uint32(nodeHeaderBytes+len(record)))
	return record, err
}

// addLeaves adds the records of leaves and of their bases, without decoding them. In key order they would lie all over the files.
func (c *liveRecordCollector) addLeaves(leaves []tree.Locator) error {
	var bases []tree.Locator
	slices.Sort(leaves)
	for _, locator := range leaves {
		_, base, err := tree.InspectRecord(c, locator)
		if err != nil {
			return err
		}
		if base >= c.start && base < c.end {
			bases = append(bases, base)
		}
	}
	slices.Sort(bases)
	for _, locator := range slices.Compact(bases) {
		if _, err := c.ReadRecord(locator); err != nil {
			return err
		}
	}
	return nil
}

// collectLiveRecords returns what base refers to in a range of segments, in locator order.
func collectLiveRecords(r *reader, base *segmentFile, firstNumber, lastNumber uint32) ([]liveRecord, error) {
	collector := liveRecordCollector{store: r.store, read: r.readTemporary, start: makeLocator(firstNumber, 0), end: makeLocator(lastNumber+1, 0)}
	// A node is stored after everything that it refers to.
	visitor := tree.Visitor{Node: func(ref tree.Ref) (bool, error) { return ref.Locator >= collector.start, nil }}
	var leaves []tree.Locator
	if len(r.view.runs) == 0 {
		visitor.Value = func(_ []byte, value tree.Value) error {
			collector.add(value.Locator, value.Size)
			return nil
		}
	} else {
		visitor.Leaf = func(ref tree.Ref) { leaves = append(leaves, ref.Locator) }
	}
	err := tree.Walk(&collector, base.End.getTreeRef(), visitor)
	if err == nil {
		collector.read = (&recordScanner{view: r.view}).readTemporary
		err = collector.addLeaves(leaves)
	}
	slices.SortFunc(collector.records, func(a, b liveRecord) int { return cmp.Compare(a.locator, b.locator) })
	// Several deltas may have the same base.
	return slices.Compact(collector.records), classifyTreeError(err)
}
