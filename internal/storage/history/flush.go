package history

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

// flush orders one call of Flush before the next. The writer waits only for written, so a callback
// may take a lock that the writer holds.
type flush struct {
	written  chan struct{} // closed when the I/O has ended
	reported chan struct{} // closed when the callback has returned
}

// Flush makes the current root, its history and state durable atomically. No write may be pending.
// The I/O runs in the background, and done is then called on another goroutine. Flushes complete in
// the order of their calls. After a failure the data stays in memory and the next Flush writes it.
func (s *Store) Flush(state []byte, done func(error)) {
	if s.isClosed.Load() {
		go done(ErrClosed)
		return
	}
	environment, byteCount := s.environment, s.active.getMemoryBytes()
	environment.sealedBytes.Add(byteCount)
	number, err := s.sealMemtable(state)
	previous, current := s.lastFlush, &flush{make(chan struct{}), make(chan struct{})}
	s.lastFlush = current
	s.runningFlushCount.Add(1)
	s.background.Go(func() {
		defer close(current.reported)
		if previous != nil {
			<-previous.written
		}
		if err == nil {
			environment.awaitFlushTurn(byteCount, s.closed)
			err = s.writeSealedMemtables(number)
		}
		environment.sealedBytes.Add(-byteCount)
		s.runningFlushCount.Add(-1)
		close(current.written)
		if previous != nil {
			<-previous.reported
		}
		done(err)
	})
}

// sealMemtable ends the active memtable, with a checkpoint if one is ready, and returns its number.
func (s *Store) sealMemtable(state []byte) (number uint32, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return 0, s.err
	}
	if count := s.getStagedCount(); count > 0 {
		return 0, fmt.Errorf("flush: expected no unpublished writes, actual %d", count)
	}
	isCheckpoint := false
	if s.interval.segmentCount++; !s.isReplaying {
		isCheckpoint = s.isCheckpointReady()
	}
	state = bytes.Clone(state)
	// Nodes in a file without values outlast the merge or erasure of those, and need no copy then.
	if isCheckpoint && len(s.active.sets) > 0 && !s.interval.checkpoint.isStarted && s.tree.DirtyBytes() >= s.environment.policy.minNodeFileBytes {
		sealed := s.active
		sealed.valueBytes = sealed.records.Len()
		s.replaceMemtable(&sealed, state)
	}
	sealed := s.active
	sealed.valueBytes = sealed.records.Len()
	if isCheckpoint {
		root, err := s.tree.Flush(nodeWriter{&sealed})
		if err != nil {
			s.err = classifyTreeError(err)
			return 0, s.err
		}
		sealed.IsCheckpoint, sealed.RootLocator, s.interval = true, root.Locator, interval{startedAt: time.Now(), startMs: sealed.ClockMs}
		s.updatePendingCheckpoint()
	}
	s.replaceMemtable(&sealed, state)
	s.reportTreeBytes()
	return sealed.Number, nil
}

// replaceMemtable takes the active memtable in its final form, and starts the next. It requires s.mutex.
func (s *Store) replaceMemtable(sealed *memtable, state []byte) {
	sealed.state = state
	s.environment.unflushedBytes.Add(sealed.getMemoryBytes() - s.active.getMemoryBytes())
	s.clearReplayWork()
	s.startMemtable(sealed.boundary)
	s.updateView(func(next *view) { next.sealed, next.active = append(slices.Clip(next.sealed), sealed), s.active })
}

func (s *Store) startMemtable(previous boundary) {
	s.active = memtable{boundary: previous}
	s.active.Number, s.active.IsCheckpoint, s.active.RootLocator = previous.Number+1, false, 0
	s.active.flushJitter = 0.5 + s.drawJitter(s.active.Number)/2
	s.checkpointJitter = 0.5 + s.drawJitter(^(s.active.Number-uint32(s.interval.segmentCount)))/2
}

// drawJitter returns a number in [0, 1) that depends on the node, the store and a segment number.
func (s *Store) drawJitter(number uint32) float64 {
	return rand.New(rand.NewPCG(s.environment.config.JitterSeed+s.id, uint64(number))).Float64()
}

// writeSealedMemtables writes every memtable up to lastNumber that is not yet durable.
func (s *Store) writeSealedMemtables(lastNumber uint32) error {
	environment := s.environment
	environment.flushSlots <- struct{}{}
	defer func() { <-environment.flushSlots }()
	for number := s.view.Load().getDurableNumber() + 1; number <= lastNumber; number++ {
		table := s.view.Load().getMemtable(number)
		file, err := s.createFile(metadata{Version: formatVersion, FirstNumber: number, End: table.boundary}, RequiredCategory, func(writer *segment.Writer, description *metadata) error {
			environment.encodingSlots <- struct{}{}
			defer func() { <-environment.encodingSlots }()
			writer.SetSymbolTable(s.selectSymbolTable(table))
			return table.writeSegment(writer, description)
		})
		if err != nil {
			return fmt.Errorf("flush segment %d: %w", number, err)
		}
		file.publishedBytes = table.publishedBytes
		// Live diffs need only the values of the latest durable memtable that is not empty, and none of older ones.
		durable := *table
		durable.records, durable.state = table.records.GetPrefix(table.valueBytes), nil
		s.updateView(func(next *view) {
			next.files = append(next.files, file)
			index := len(next.sealed) - int(next.active.Number-number)
			next.sealed = slices.Clone(next.sealed)
			if next.sealed[index] = &durable; len(table.sets) > 0 || table.valueBytes > 0 {
				next.sealed = slices.Clone(next.sealed[index:])
			}
			s.lastDurableAt = time.Now()
		})
		environment.unflushedBytes.Add(-table.getMemoryBytes())
		environment.flushCount.Add(1)
		if table.IsCheckpoint {
			environment.checkpointCount.Add(1)
		}
	}
	s.updateCatalog()
	return nil
}

// writeSegment writes the records and sections of a sealed memtable, and enters them in description.
func (m *memtable) writeSegment(writer *segment.Writer, description *metadata) error {
	writer.WriteBuffer(uint64(makeLocator(m.Number, 0)), &m.records, m.listValueExtents)
	offset := m.records.Len()
	writeSection := func(data []byte) extent {
		writer.WriteAt(uint64(makeLocator(m.Number, offset)), data)
		offset += len(data)
		return extent{uint32(offset - len(data)), uint32(len(data))}
	}
	groups, changesOffset := groupByKey(m.changeLog), offset
	defer groups.release()
	fences := encodeChangeIndex(groups, m.Number, func(group []byte) { writeSection(group) })
	description.Changes = extent{uint32(changesOffset), uint32(offset - changesOffset)}
	description.Fences = writeSection(fences)

	roots, hashPrefixes := make(rootTable, 0, len(m.sets)*rootRecordBytes), make([]byte, 0, len(m.sets)*hashPrefixBytes)
	for _, set := range m.sets {
		roots, hashPrefixes = roots.appendRoot(set.from, set.supersededMs), append(hashPrefixes, set.from.Hash[:hashPrefixBytes]...)
	}
	description.Roots, description.HashPrefixes = writeSection(roots), writeSection(hashPrefixes)
	description.PayloadBytes, description.ChangeCount = uint64(offset), uint64(len(groups.versions))
	offset = writeState(writer, description, offset, m.state)
	if offset != int(uint32(offset)) {
		return fmt.Errorf("%d bytes exceed the 32-bit offsets of a segment", offset)
	}
	return nil
}

// releaseDurableMemtable drops a flushed memtable once live diffs have moved past it.
func (s *Store) releaseDurableMemtable(now time.Time) {
	if len(s.view.Load().sealed) == 0 {
		return
	}
	s.updateView(func(next *view) {
		if now.Sub(s.lastDurableAt) >= s.environment.policy.durableMemtableLifetime {
			next.dropMemtables(next.getDurableNumber())
		}
	})
}

// dropMemtables removes the sealed memtables up to lastNumber, which must be durable.
func (v *view) dropMemtables(lastNumber uint32) {
	v.sealed = slices.DeleteFunc(slices.Clone(v.sealed), func(table *memtable) bool { return table.Number <= lastNumber })
}
