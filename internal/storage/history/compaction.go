package history

import (
	"fmt"
	"slices"
	"sort"

	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

// Compaction rewrites the segment files up to a checkpoint, the new base, with only the records that its
// tree reaches. Without runs these are nodes and values, and the base is the last expired checkpoint.
// With runs they are nodes alone, and the base is the last merged checkpoint.

// nodeBytesPerKey estimates a stored tree's size beyond its keys.
const nodeBytesPerKey = 48

// Merged segments may also grow to 1/runBytesPerGarbageByte of the runs, so a long history pays for fewer copies of the tree.
const runBytesPerGarbageByte = 4

// findDueBase returns the checkpoint up to which a compaction is due, or nil.
func (s *Store) findDueBase(current *view) *segmentFile {
	limits, mergedNumber := &s.environment.policy, current.getMergedNumber()
	horizonMs, holds := s.getStoredRetention()
	files := current.files[:sort.Search(len(current.files), func(index int) bool {
		end := &current.files[index].End
		if mergedNumber > 0 {
			return end.Number > mergedNumber
		}
		return end.ClockMs >= horizonMs || holds.startsBefore(end.Root.Generation)
	})]
	for len(files) > 0 && !files[len(files)-1].End.IsCheckpoint {
		files = files[:len(files)-1]
	}
	if len(files) == 0 || files[len(files)-1].End.Number <= max(current.baseNumber, s.maintenance.compactedNumber.Load()) {
		return nil
	}
	var payloadBytes uint64
	for _, file := range files {
		// Counting a block per file keeps many small files from accumulating.
		payloadBytes += file.PayloadBytes + segment.BlockBytes
	}
	base, isDiskLow := files[len(files)-1], s.environment.config.IsDiskLow()
	liveBytes := nodeBytesPerKey * base.End.KeyCount
	switch {
	case mergedNumber == 0:
		liveBytes += base.End.LiveBytes
	case len(files)-current.findFileIndex(current.baseNumber+1) >= limits.maxMergedFiles,
		base.End.ClockMs < horizonMs && s.getErasureCycles().hasBoundary(current.getBoundary(current.baseNumber).ClockMs, base.End.ClockMs):
		return base
	case isDiskLow:
		liveBytes *= 2
	case base.End.ClockMs >= horizonMs:
		// The nodes are the same for any amount of garbage, so fewer compactions cost less.
		liveBytes = max(liveBytes*limits.nodeGarbageRatio, current.sumRunBytes()/runBytesPerGarbageByte) / 2
	}
	if !isGarbageDue(payloadBytes, liveBytes, isDiskLow, limits) {
		return nil
	}
	return base
}

// compactFiles takes all files up to the new base. With isErasure, it leaves none that may have values.
func (s *Store) compactFiles(files []*segmentFile, isErasure bool) error {
	base, maxWindowBytes := files[len(files)-1], s.environment.policy.compactionWindowBytes
	if s.view.Load().getMergedNumber() > 0 {
		maxWindowBytes *= nodeWindowFactor
	}
	for len(files) > 0 {
		count, windowBytes := 0, uint64(0)
		for ; count < len(files) && windowBytes < maxWindowBytes; count++ {
			windowBytes += files[count].PayloadBytes
		}
		if err := s.compactWindow(files[:count], base, isErasure); err != nil {
			return err
		}
		files = files[count:]
	}
	s.maintenance.compactedNumber.Store(base.End.Number)
	s.environment.compactionCount.Add(1)
	return nil
}

// nodeWindowFactor enlarges the windows that list no values. A leaf stands for that many of them.
const nodeWindowFactor = 16

// compactWindow replaces runs of consecutive files by files with only their live records. It leaves
// large files that are mostly live as they are.
func (s *Store) compactWindow(files []*segmentFile, base *segmentFile, isErasure bool) error {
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
			isDense := s.isDenseFile(file, liveBytes, &base.End) && (!isErasure || !file.mayHaveValues())
			if isDense && fileCount > 0 {
				break
			}
			fileCount, recordCount, groupBytes = fileCount+1, endIndex, groupBytes+liveBytes
			isKept = isDense
			if isKept {
				break
			}
		}
		// A single file between two dense ones has nothing to be combined with.
		isKept = isKept || fileCount == 1 && files[0].Version == runFormatVersion && groupBytes >= files[0].PayloadBytes
		if !isKept {
			if err := s.replaceFiles(r, files[:fileCount], records[:recordCount], base.End.Number); err != nil {
				return err
			}
		}
		files, records = files[fileCount:], records[recordCount:]
	}
	return nil
}

// maxNodeFileCount bounds the small files that compaction keeps.
const maxNodeFileCount = 16

// isDenseFile reports whether a file is not worth a copy of its liveBytes. Nodes take little of a disk, so they may waste more.
func (s *Store) isDenseFile(file *segmentFile, liveBytes uint64, base *boundary) bool {
	limits := &s.environment.policy
	minBytes := limits.compactedFileBytes / 4
	if file.mayHaveValues() || s.environment.config.IsDiskLow() {
		return liveBytes >= minBytes && liveBytes >= file.PayloadBytes/4*3
	}
	minBytes = min(minBytes, max(uint64(limits.minNodeFileBytes), nodeBytesPerKey*base.KeyCount/maxNodeFileCount))
	return liveBytes >= minBytes && liveBytes >= file.PayloadBytes/2
}

// replaceFiles writes records into one file that supersedes inputs. That file also records the new
// base, so the history before the base ends atomically with the first loss of a record.
func (s *Store) replaceFiles(r *reader, inputs []*segmentFile, records []liveRecord, baseNumber uint32) error {
	last := inputs[len(inputs)-1]
	description := metadata{Version: r.view.getFormatVersion(), FirstNumber: inputs[0].FirstNumber, BaseNumber: baseNumber, End: last.End}
	for _, input := range inputs {
		description.Generation = max(description.Generation, input.Generation+1)
	}
	output, err := s.createFile(description, ExpiryCategory, func(writer *segment.Writer, description *metadata) error {
		scanner := recordScanner{view: r.view}
		for _, record := range records {
			data, err := scanner.readTemporary(record.locator, int(record.size))
			if err != nil {
				return err
			}
			writer.WriteAt(uint64(record.locator), data)
			description.PayloadBytes += uint64(record.size)
		}
		if last.End.Number != baseNumber {
			return nil
		}
		state, err := r.readFileState(last)
		writeState(writer, description, int(last.State.Offset), state)
		return err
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
		for _, input := range inputs {
			s.obsoleteFiles = append(s.obsoleteFiles, input.File)
		}
	})
	return s.deleteObsoleteFiles()
}
