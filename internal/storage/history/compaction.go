package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	// nodeBytesPerKey estimates a stored tree's size beyond its keys.
	nodeBytesPerKey      = 48
	compactionRetryDelay = 5 * time.Second
)

type compactionState struct {
	isRunning atomic.Bool

	// The fields below belong to the running compaction, or else to the maintenance goroutine.

	// examinedNumber is the last base that was compacted or found to free too little.
	examinedNumber uint32
	retryAt        time.Time
}

// scheduleCompaction starts background work if another checkpoint interval has expired, or if an
// export has delayed the deletion of files.
func (s *Store) scheduleCompaction(now time.Time) {
	state := &s.compaction
	if state.isRunning.Load() || now.Before(state.retryAt) {
		return
	}
	s.viewMutex.Lock()
	hasObsoleteFiles := len(s.obsoleteFiles) > 0
	s.viewMutex.Unlock()
	if !hasObsoleteFiles && s.findNewBase(s.view.Load()) == nil {
		return
	}
	state.isRunning.Store(true)
	s.background.Go(func() {
		defer state.isRunning.Store(false)
		select {
		case s.environment.compactionSlots <- struct{}{}:
			defer func() { <-s.environment.compactionSlots }()
		case <-s.closed:
			return
		}
		if err := s.compact(); err != nil && !s.isClosed.Load() {
			s.environment.config.Logger.Warn("compaction failed", "directory", s.directory, "error", err)
			state.retryAt = time.Now().Add(compactionRetryDelay)
		}
	})
}

// findNewBase returns the last durable checkpoint before which every root has expired, or nil if
// that checkpoint has been examined already.
func (s *Store) findNewBase(current *view) *segmentFile {
	files := current.files[current.findFileIndex(max(current.baseNumber, s.compaction.examinedNumber)+1):]
	horizonMs, holds := s.getRetention()
	expiredCount := sort.Search(len(files), func(index int) bool {
		return files[index].End.ClockMs >= horizonMs || holds.startsBefore(files[index].End.Root.Generation)
	})
	for _, file := range slices.Backward(files[:expiredCount]) {
		if file.End.IsCheckpoint {
			return file
		}
	}
	return nil
}

// compact moves the base forward and rewrites the files up to it, once about half of their
// contents is garbage.
func (s *Store) compact() error {
	current := s.view.Load()
	if base := s.findNewBase(current); base != nil {
		err := s.compactFiles(current.files[:current.findFileIndex(base.End.Number)+1])
		if err != nil {
			s.RecordDamage(err)
			return errors.Join(err, s.deleteObsoleteFiles())
		}
		s.compaction.examinedNumber = base.End.Number
	}
	return s.deleteObsoleteFiles()
}

// compactFiles takes all files up to the new base.
func (s *Store) compactFiles(files []*segmentFile) error {
	limits, base := &s.environment.policy, files[len(files)-1]
	var payloadBytes uint64
	for _, file := range files {
		// Counting a block per file keeps many small files from accumulating.
		payloadBytes += file.PayloadBytes + segment.BlockBytes
	}
	if liveBytes := base.End.LiveBytes + nodeBytesPerKey*base.End.KeyCount; payloadBytes < 2*liveBytes+limits.minGarbageBytes {
		return nil
	}
	for len(files) > 0 {
		count, windowBytes := 0, uint64(0)
		for ; count < len(files) && windowBytes < limits.compactionWindowBytes; count++ {
			windowBytes += files[count].PayloadBytes
		}
		if err := s.compactWindow(files[:count], base); err != nil {
			return err
		}
		files = files[count:]
	}
	s.environment.compactionCount.Add(1)
	return nil
}

// liveRecord is a value, a node or a state that compaction must keep.
type liveRecord struct {
	locator tree.Locator
	size    uint32
}

// compactWindow replaces runs of consecutive files by files with only their live records. It leaves
// large files that are mostly live as they are.
func (s *Store) compactWindow(files []*segmentFile, base *segmentFile) error {
	r := s.acquireReader(s.view.Load())
	defer r.release()
	records, err := collectLiveRecords(r, base, files[0].FirstNumber, files[len(files)-1].End.Number)
	if err != nil {
		return err
	}
	targetBytes := s.environment.policy.compactedFileBytes
	for len(files) > 0 {
		fileCount, recordCount, groupBytes, isKept := 0, 0, uint64(0), false
		for fileCount < len(files) && groupBytes < targetBytes {
			file, endIndex, liveBytes := files[fileCount], recordCount, uint64(0)
			for ; endIndex < len(records) && records[endIndex].locator < makeLocator(file.End.Number+1, 0); endIndex++ {
				liveBytes += uint64(records[endIndex].size)
			}
			isDense := liveBytes >= targetBytes/4 && liveBytes >= file.PayloadBytes/4*3
			if isDense && fileCount > 0 {
				break
			}
			fileCount, recordCount, groupBytes = fileCount+1, endIndex, groupBytes+liveBytes
			if isKept = isDense; isKept {
				break
			}
		}
		if !isKept {
			if err := s.replaceFiles(r, files[:fileCount], records[:recordCount], base.End.Number); err != nil {
				return err
			}
		}
		files, records = files[fileCount:], records[recordCount:]
	}
	return nil
}

// liveRecordCollector gathers the records of a tree that lie in [start, end).
type liveRecordCollector struct {
	reader     *reader
	start, end tree.Locator
	records    []liveRecord
}

func (c *liveRecordCollector) add(locator tree.Locator, size uint32) {
	if locator >= c.start && locator < c.end && size > 0 {
		c.records = append(c.records, liveRecord{locator, size})
	}
}

func (c *liveRecordCollector) ReadNode(ref tree.Ref) (*tree.Node, error) {
	if c.reader.store.isClosed.Load() {
		return nil, ErrClosed
	}
	return readVerifiedNode(c, ref)
}

// ReadRecord sees each node's own record, and its base if it is a delta.
func (c *liveRecordCollector) ReadRecord(locator tree.Locator) ([]byte, error) {
	record, err := c.reader.ReadRecord(locator)
	c.add(locator, uint32(nodeHeaderBytes+len(record)))
	return record, err
}

// collectLiveRecords returns what base refers to in a range of segments, in locator order.
func collectLiveRecords(r *reader, base *segmentFile, firstNumber, lastNumber uint32) ([]liveRecord, error) {
	collector := liveRecordCollector{reader: r, start: makeLocator(firstNumber, 0), end: makeLocator(lastNumber+1, 0)}
	collector.add(makeLocator(base.End.Number, int(base.State.Offset)), base.State.Length)
	err := tree.Walk(&collector, base.End.getTreeRef(), tree.Visitor{
		// A node is stored after everything that it refers to.
		Node: func(ref tree.Ref) (descend bool, err error) { return ref.Locator >= collector.start, nil },
		Value: func(_ []byte, value tree.Value) error {
			collector.add(value.Locator, value.Size)
			return nil
		},
	})
	slices.SortFunc(collector.records, func(a, b liveRecord) int { return cmp.Compare(a.locator, b.locator) })
	// Several deltas may have the same base.
	return slices.Compact(collector.records), classifyTreeError(err)
}

// replaceFiles writes records into one file that supersedes inputs. That file also records the new
// base, so the history before the base ends atomically with the first loss of a record.
func (s *Store) replaceFiles(r *reader, inputs []*segmentFile, records []liveRecord, baseNumber uint32) error {
	last := inputs[len(inputs)-1]
	description := metadata{FirstNumber: inputs[0].FirstNumber, BaseNumber: baseNumber, End: last.End}
	for _, input := range inputs {
		description.Generation = max(description.Generation, input.Generation+1)
	}
	if last.End.Number == baseNumber {
		description.State = last.State
	}
	output, err := s.createFile(description, func(writer *segment.Writer, description *metadata) error {
		for _, record := range records {
			data, err := r.readTemporary(record.locator, int(record.size))
			if err != nil {
				return err
			}
			writer.WriteAt(uint64(record.locator), data)
			description.PayloadBytes += uint64(record.size)
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("compact segments %d to %d: %w", description.FirstNumber, last.End.Number, err)
	}
	s.updateView(func(next *view) {
		index := next.findFileIndex(description.FirstNumber)
		next.files = slices.Concat(next.files[:index], []*segmentFile{output}, next.files[index+len(inputs):])
		next.baseNumber = baseNumber
		next.compactionCount++
		next.dropMemtables(baseNumber)
		s.obsoleteFiles = append(s.obsoleteFiles, inputs...)
	})
	return s.deleteObsoleteFiles()
}

// deleteObsoleteFiles does nothing while an export may be reading them.
func (s *Store) deleteObsoleteFiles() error {
	var files []*segmentFile
	s.viewMutex.Lock()
	if s.exportCount == 0 {
		files, s.obsoleteFiles = s.obsoleteFiles, nil
	}
	s.viewMutex.Unlock()
	return s.deleteFiles(files)
}
