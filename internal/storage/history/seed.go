package history

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// seedMarkerFormat names the empty file that marks a directory as an unfinished seed of a root.
const seedMarkerFormat = "seed-%d-%d-%x"

// maxSeedPartBytes bounds the keys and values that a crash loses. Smaller parts would have to be merged.
var maxSeedPartBytes = failpoint.SelectLimit[uint64](1<<30, 64<<10)

// Seed creates a store whose first root is not the empty one, from that root's records in key order. The result is
// what expiry leaves: a base run, and a checkpoint. It bypasses the writer and the merges, which took four times the CPU.
//
// Progress is saved by ending a run. The later parts are forward runs, without roots, of the segments 2, 3 and so on.
type Seed struct {
	// OmitsHistory declares that the roots before the seed's may not have expired. It must be set before AddRecords.
	OmitsHistory bool

	root wire.Root
	tree *runTreeWriter
	// part is nil between two parts. end is the state after lastKey, in the latest part.
	part      *runWriter
	partBytes uint64
	end       boundary
	lastKey   []byte
	// hasFailed means that part may be incomplete.
	hasFailed bool

	hasher  tree.ValueHasher
	records []seedRecord
}

type seedRecord struct {
	wire.Change
	hash tree.Hash
}

func getSeedMarkerName(root wire.Root) string {
	return fmt.Sprintf(seedMarkerFormat, root.Epoch, root.Generation, root.Hash[:])
}

// FindSeed returns the root of the unfinished seed in directory, if there is one. Such a directory is no store.
func (e *Environment) FindSeed(directory string) (root wire.Root, found bool, _ error) {
	if err := fsync.CreateDirectory(e.config.FS, directory); err != nil {
		return root, false, err
	}
	names, err := e.config.FS.List(directory)
	for _, name := range names {
		var hash []byte
		if _, err := fmt.Sscanf(name, seedMarkerFormat, &root.Epoch, &root.Generation, &hash); err == nil {
			return root, copy(root.Hash[:], hash) == tree.HashSize, nil
		}
	}
	return root, false, err
}

// OpenSeed starts a seed in a directory without a store, or continues the one that FindSeed reports. The caller must close it.
func (e *Environment) OpenSeed(ctx context.Context, directory string, root wire.Root) (*Seed, error) {
	filesystem := e.config.FS
	marker, err := filesystem.OpenReadWrite(filesystem.PathJoin(directory, getSeedMarkerName(root)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(marker.Sync(), marker.Close(), fsync.SyncDirectory(filesystem, directory)); err != nil {
		return nil, err
	}
	s := &Seed{root: root}
	s.tree, s.end, s.lastKey, err = e.openRunTreeWriter(ctx, directory)
	if err != nil {
		return nil, fmt.Errorf("continue the seed in %s: %w", directory, err)
	}
	return s, nil
}

// GetLastKey returns the key after which AddRecords must continue. It is empty at the start.
func (s *Seed) GetLastKey() []byte { return slices.Clone(s.lastKey) }

func (s *Seed) startPart() (err error) {
	description := runMetadata{FirstNumber: s.end.Number + 1, Kind: forwardRun, StartGeneration: s.end.Root.Generation}
	if s.end.Number == 0 {
		description.Kind = baseRun
	}
	// No root has epoch 0 and a generation.
	s.end.Number++
	s.end.Root = wire.Root{Position: wire.Position{Generation: uint64(s.end.Number)}}
	description.End, s.tree.lastNumber, s.partBytes = s.end, s.end.Number, 0
	s.part, err = s.tree.store.createRunWriter(description, nil, RequiredCategory)
	return err
}

// canStartAnotherPart is nearly always true, since a part is far larger than a log entry.
func (s *Seed) canStartAnotherPart() bool { return uint64(s.end.Number) < s.root.Generation }

func (s *Seed) commitPart() error {
	part := s.part
	s.part, part.description.End = nil, s.end
	if part.description.Kind == baseRun {
		if err := s.tree.store.createExpiredRun(s.end, s.OmitsHistory); err != nil {
			return errors.Join(err, part.output.discard())
		}
	}
	_, err := part.commit()
	return err
}

// AddRecords takes a page of a snapshot, as packed changes.
func (s *Seed) AddRecords(changes []byte) (err error) {
	defer func() { s.hasFailed = s.hasFailed || err != nil }()
	s.records = s.records[:0]
	reader := wire.NewChangeReader(changes)
	for record := (wire.Change{}); reader.Next(&record); {
		s.records = append(s.records, seedRecord{Change: record})
	}
	for index := range s.records {
		s.hasher.Add(s.records[index].Value, &s.records[index].hash)
	}
	s.hasher.Finish()
	err = reader.Err()
	for index := 0; err == nil && index < len(s.records); index++ {
		err = s.addRecord(&s.records[index])
	}
	return err
}

func (s *Seed) addRecord(record *seedRecord) error {
	if s.part != nil && s.partBytes >= maxSeedPartBytes && s.canStartAnotherPart() {
		if err := s.commitPart(); err != nil {
			return err
		}
	}
	if s.part == nil {
		if err := s.startPart(); err != nil {
			return err
		}
	}
	value := tree.Value{Hash: record.hash, Locator: makeLocator(s.end.Number, 0) | mergedOffset, Size: uint32(len(record.Value)), Depth: record.Depth}
	if err := s.tree.builder.AddValue(record.Key, value); err != nil {
		return err
	}
	states := []keyVersion{{}, {value: makeValueRef(value), generation: s.end.Root.Generation, depth: record.Depth}}
	if s.part.description.Kind == baseRun {
		states = states[1:]
	}
	if err := s.part.addEntry(nil, record.Key, states); err != nil {
		return err
	}
	s.part.streams[primaryStream].Append(record.Value)
	byteCount := uint64(len(record.Key) + len(record.Value))
	s.end.KeyCount, s.end.LiveBytes, s.partBytes = s.end.KeyCount+1, s.end.LiveBytes+byteCount, s.partBytes+byteCount+nodeBytesPerKey
	s.lastKey = append(s.lastKey[:0], record.Key...)
	return s.part.output.writer.Err()
}

// Finish verifies the root, and makes the directory a store whose last flush has state.
func (s *Seed) Finish(state []byte) error {
	s.hasFailed = true
	// A crash can leave all parts without the checkpoint.
	if s.part == nil && s.end.Root != s.root {
		if err := s.startPart(); err != nil {
			return err
		}
	}
	s.end.Root = s.root
	err := s.tree.finishTree(&s.end)
	if err == nil && s.part != nil {
		err = s.commitPart()
	}
	if err == nil {
		err = s.tree.commitCheckpoint(s.end, state)
	}
	if err != nil {
		return err
	}
	filesystem, directory := s.tree.store.environment.config.FS, s.tree.store.directory
	return errors.Join(filesystem.Remove(filesystem.PathJoin(directory, getSeedMarkerName(s.root))), fsync.SyncDirectory(filesystem, directory))
}

// Close saves the progress of an unfinished seed.
func (s *Seed) Close() error {
	err := s.tree.discard()
	switch {
	case s.part == nil:
		return err
	case s.hasFailed || !s.canStartAnotherPart():
		return errors.Join(err, s.part.output.discard())
	}
	return errors.Join(err, s.commitPart())
}
