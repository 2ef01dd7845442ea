package history

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// Runs hold all values and history, and the segments that they cover only tree nodes, most of them obsolete. A
// directory with runs alone therefore becomes a store by one sequential pass, which writes the tree at their end as if
// a compaction had just run. That takes about 1.5 µs per key, and the nodes would be over half of a copy's bytes.

// maxTreeFileBytes keeps the nodes of one file far below the limit of its offsets.
var maxTreeFileBytes = failpoint.SelectLimit(1<<30, 4<<10)

// runTreeWriter writes the segment files of a directory that has only runs. It takes the keys in order, with O(height) memory.
type runTreeWriter struct {
	store   *Store // not open
	builder *tree.Builder
	// lastNumber is the last segment that the runs cover so far. Nodes take their locators from the segments up to it.
	lastNumber uint32

	// output, unless it is nil, has the nodes of the segment with this number.
	output *pendingFile
	number uint32
	offset int
}

// openRunTreeWriter deletes all files of the store in directory other than its runs, and adds the keys at their end.
// It returns the state at that end, and the last key.
func (e *Environment) openRunTreeWriter(ctx context.Context, directory string) (w *runTreeWriter, end boundary, lastKey []byte, err error) {
	w = &runTreeWriter{store: &Store{environment: e, id: e.allocateStoreID(), directory: directory}}
	w.builder = tree.NewStoringBuilder(w)
	runs, err := e.keepOnlyRuns(directory)
	defer func() {
		for _, file := range runs.listFiles() {
			file.Close()
		}
		if err != nil {
			err = errors.Join(err, w.discard())
		}
	}()
	if err != nil || len(runs.runs) == 0 {
		return w, end, nil, err
	}
	end = runs.runs[len(runs.runs)-1].End
	w.lastNumber, runs.active.Number = end.Number, end.Number+1
	r := w.store.acquireReader(runs)
	defer r.release()
	lastKey, err = w.addSnapshot(ctx, r, end.Root)
	return w, end, lastKey, err
}

func (e *Environment) keepOnlyRuns(directory string) (*view, error) {
	filesystem, loaded := e.config.FS, &view{}
	names, err := filesystem.List(directory)
	var runs []*runFile
	for _, name := range names {
		switch path := filesystem.PathJoin(directory, name); {
		case err != nil:
		case strings.HasSuffix(name, runSuffix):
			var run *runFile
			run, err = e.readRunFile(path)
			runs = append(runs, run)
		case strings.HasSuffix(name, segmentSuffix), strings.HasSuffix(name, temporarySuffix), name == catalogFileName:
			err = filesystem.Remove(path)
		}
	}
	if err != nil {
		return loaded, err
	}
	return loaded, loaded.selectRuns(runs)
}

func (w *runTreeWriter) addSnapshot(ctx context.Context, r *reader, root wire.Root) (lastKey []byte, _ error) {
	var snapshot plan
	r.startScan()
	if err := snapshot.addSnapshot(r, locatedRoot{root: root}); err != nil {
		return nil, err
	}
	if err := snapshot.seek(tree.Range{}); err != nil {
		return nil, err
	}
	batch := replayBatchPool.Get().(*replayBatch)
	defer replayBatchPool.Put(batch)
	for snapshot.hasNext() {
		if err := errors.Join(batch.readEdits(r, &snapshot), context.Cause(ctx)); err != nil {
			return nil, err
		}
		for _, edit := range batch.edits {
			if edit.Delete {
				continue
			}
			if err := w.builder.AddValue(edit.Key, edit.Value); err != nil {
				return nil, err
			}
			lastKey = append(lastKey[:0], edit.Key...)
		}
	}
	return lastKey, nil
}

func (w *runTreeWriter) startFile() (err error) {
	w.number, w.offset = w.number+1, 0
	w.output, err = w.store.createPendingFile("tree"+segmentSuffix, RequiredCategory)
	return err
}

// WriteNode implements tree.NodeWriter.
func (w *runTreeWriter) WriteNode(encoded []byte) (tree.Locator, error) {
	if w.offset >= maxTreeFileBytes && w.number < w.lastNumber {
		if err := w.commitFile(metadata{End: boundary{Number: w.number}}); err != nil {
			return 0, err
		}
	}
	if w.output == nil {
		if err := w.startFile(); err != nil {
			return 0, err
		}
	}
	if w.offset+len(encoded) > maxRecordBytes {
		return 0, fmt.Errorf("the tree nodes of segment %d exceed the limit of %d bytes", w.number, maxRecordBytes)
	}
	var header [nodeHeaderBytes]byte
	binary.LittleEndian.PutUint32(header[:], uint32(len(encoded)))
	locator := makeLocator(w.number, w.offset)
	w.output.writer.WriteAt(uint64(locator), header[:])
	w.output.writer.WriteAt(uint64(locator)+nodeHeaderBytes, encoded)
	w.offset += nodeHeaderBytes + len(encoded)
	return locator, w.output.writer.Err()
}

func (w *runTreeWriter) commitFile(description metadata) error {
	description.Version, description.FirstNumber, description.Generation = runFormatVersion, w.number, 1
	description.PayloadBytes = uint64(w.offset)
	output, filesystem := w.output, w.store.environment.config.FS
	path := filesystem.PathJoin(w.store.directory, description.getFileName())
	if err := filesystem.Rename(output.path+temporarySuffix, path+temporarySuffix); err != nil {
		return err
	}
	output.path, w.output, w.offset = path, nil, 0
	_, _, err := output.commit(description.encode())
	return err
}

// finishTree writes the remaining nodes, and makes end their checkpoint if it has their root.
func (w *runTreeWriter) finishTree(end *boundary) error {
	root, err := w.builder.FinishStored()
	if err == nil && root.Hash != end.Root.Hash {
		err = fmt.Errorf("%w: expected root %s, actual %s", ErrCorrupt, end.Root, root.Hash)
	}
	end.IsCheckpoint, end.RootLocator = true, root.Locator
	return err
}

// commitCheckpoint follows finishTree. It writes the file that completes the store, whose last flush then has state.
func (w *runTreeWriter) commitCheckpoint(end boundary, state []byte) error {
	if w.output == nil {
		if err := w.startFile(); err != nil {
			return err
		}
	}
	w.output.writer.WriteAt(uint64(makeLocator(end.Number, w.offset)), state)
	return w.commitFile(metadata{BaseNumber: end.Number, End: end, State: extent{uint32(w.offset), uint32(len(state))}})
}

// discard removes an incomplete file, if there is one.
func (w *runTreeWriter) discard() (err error) {
	if w.output != nil {
		err = w.output.discard()
	}
	w.output = nil
	return err
}

// RebuildTree turns directory, which has the files of Frozen.ListRunFiles, into a store at the end of those runs.
// Its last flush has state.
func (e *Environment) RebuildTree(ctx context.Context, directory string, state []byte) error {
	w, end, _, err := e.openRunTreeWriter(ctx, directory)
	if err == nil {
		err = w.finishTree(&end)
	}
	if err == nil {
		err = w.commitCheckpoint(end, state)
	}
	if err := errors.Join(err, w.discard()); err != nil {
		return fmt.Errorf("rebuild the tree of %s: %w", directory, err)
	}
	return nil
}

// ListRunFiles returns those of ListFiles that are runs, or none if no replay can continue from their end, as at a
// step of PublishAfterStep.
func (f *Frozen) ListRunFiles() []FileInfo {
	runs := f.store.view.Load().runs
	if len(runs) == 0 {
		return nil
	}
	end := runs[len(runs)-1].End.Root
	if roots, _ := f.ListRoots(end.Position, 1); len(roots) == 0 || roots[0].Root != end {
		return nil
	}
	return f.ListFiles()[:len(runs)]
}
