package history

import (
	"bytes"
	"cmp"
	"fmt"
	"io"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

// Frozen is a read-only view of a store at one instant. It is what one replica offers to another, in terms
// that do not depend on the file format: roots, versions and snapshots, and whole immutable files.
//
// It can read every root that the files still hold, expired or not, and keeps those files until Close. A
// transfer therefore succeeds even if it lasts longer than the retention period. It is safe for concurrent use.
type Frozen struct {
	// store has the fixed view and no horizon.
	store *Store
	// origin is the open store, or nil after OpenFrozen.
	origin *Store
}

// Freeze returns the current state and history. Its reads may fail once the store is closed.
func (s *Store) Freeze() *Frozen {
	frozen := &Frozen{&Store{environment: s.environment, id: s.id, directory: s.directory}, s}
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	s.frozenCount++
	frozen.store.view.Store(s.view.Load())
	return frozen
}

// OpenFrozen reads a store that is not open. It does not restore the tree, so it succeeds in spite of any damaged
// block or trailer. Only the reads that need the damaged part fail.
func (e *Environment) OpenFrozen(directory string) (*Frozen, error) {
	knownFiles, _ := e.loadCatalog(directory)
	loaded, _, err := e.readDirectory(directory, knownFiles, true)
	if err != nil {
		return nil, fmt.Errorf("open store %s for reading: %w", directory, err)
	}
	store := &Store{environment: e, id: e.allocateStoreID(), directory: directory}
	store.startMemtable(*loaded.getBoundary(0))
	if count := len(loaded.files); count > 0 {
		store.startMemtable(loaded.files[count-1].End)
	}
	loaded.active = store.active
	r := store.acquireReader(loaded)
	r.completePlaceholders()
	r.release()
	store.view.Store(loaded)
	return &Frozen{store: store}, nil
}

// Close releases the files. It must be called once, after the other calls have returned.
func (f *Frozen) Close() {
	if f.origin == nil {
		for _, file := range f.store.view.Load().listFiles() {
			file.Close()
		}
		return
	}
	f.origin.viewMutex.Lock()
	defer f.origin.viewMutex.Unlock()
	f.origin.frozenCount--
}

// checkError records damage in the open store. After its Close, the directory may hold the files of another store.
func (f *Frozen) checkError(err error) error {
	if f.origin == nil {
		return err
	}
	if f.origin.isClosed.Load() {
		return ErrClosed
	}
	f.origin.RecordDamage(err)
	return err
}

func (f *Frozen) read(operation func(*reader) error) error {
	return f.checkError(f.store.read(operation))
}

// ReadDurableState returns the root and the state of the last durable Flush. The state is nil if there was none.
func (f *Frozen) ReadDurableState() (root wire.Root, state []byte, err error) {
	err = f.read(func(r *reader) (err error) {
		root = r.view.getBoundary(r.view.getDurableNumber()).Root
		state, err = r.readState()
		return err
	})
	return root, state, err
}

// ReadDiffPage is Store.ReadDiffPage.
func (f *Frozen) ReadDiffPage(request DiffRequest) (DiffPage, error) {
	page, err := f.store.ReadDiffPage(request)
	return page, f.checkError(err)
}

// FileInfo describes an immutable file of a store.
type FileInfo struct {
	Name  string
	Bytes int64
	// Checksum covers the metadata. It tells apart the files of different stores that have the same name and size.
	Checksum uint32
}

// ListFiles returns the files of the last durable Flush. A directory with exactly these files is a copy of the store.
func (f *Frozen) ListFiles() (files []FileInfo) {
	for _, file := range f.store.view.Load().listFiles() {
		files = append(files, FileInfo{f.store.environment.config.FS.PathBase(file.GetPath()), file.fileBytes, file.GetMetadataChecksum()})
	}
	return files
}

// CopyFile writes a file of ListFiles to output. It writes no byte whose checksum it has not verified.
func (f *Frozen) CopyFile(output io.Writer, file FileInfo) error {
	filesystem := f.store.environment.config.FS
	return f.checkError(segment.CopyVerified(output, filesystem, filesystem.PathJoin(f.store.directory, file.Name), file.Bytes))
}

// VerifyIdentity fails if the directory no longer holds the last file of the frozen store.
func (f *Frozen) VerifyIdentity() error {
	files := f.store.view.Load().files
	if len(files) == 0 {
		return nil
	}
	last := files[len(files)-1]
	actual, err := f.store.environment.readSegmentFile(last.GetPath())
	if err == nil && actual.metadata != last.metadata {
		err = ErrClosed
	}
	return f.checkError(err)
}

// RootRecord is a published root.
type RootRecord struct {
	wire.Root
	// SupersededMs is the clock at which the next root was published, and 0 for the current root.
	SupersededMs uint64
	// IsExpired is true if the open store refuses the root.
	IsExpired bool
}

// ListRoots returns up to maxCount consecutive roots: from the one at position on, or from the oldest if that is
// later. Expiry leaves a gap after held roots. With an error it returns the roots that precede the unreadable ones.
func (f *Frozen) ListRoots(position wire.Position, maxCount int) (roots []RootRecord, err error) {
	err = f.read(func(r *reader) error {
		start, found, err := r.findPosition(position)
		if err != nil {
			return err
		}
		addRoot := func(root wire.Root, supersededMs uint64) {
			if isStep(root) {
				return
			}
			isExpired := f.origin != nil && (&reader{store: f.origin}).checkHorizon(locatedRoot{root: root, supersededMs: supersededMs}) != nil
			roots = append(roots, RootRecord{root, supersededMs, isExpired})
		}
		if !found {
			start = locatedRoot{root: wire.Root{Position: position}}
		}
		for index := r.view.findRunIndex(start.root.Generation); start.number == 0 && index < len(r.view.runs); index++ {
			run := r.getRunReader(index)
			first, err := run.countRootsUpTo(start.root.Position)
			if found && first > 0 {
				first--
			}
			for ordinal := first; err == nil && ordinal < int(run.file.RootCount) && len(roots) < maxCount; ordinal++ {
				var record RootRecord
				record.Root, record.SupersededMs, err = run.readRoot(ordinal)
				if err == nil {
					addRoot(record.Root, record.SupersededMs)
				}
			}
			if err != nil {
				return err
			}
		}
		if start.number == 0 {
			start.point = point{number: r.view.getFirstRetainedNumber()}
		}
		for next := start.point; next.number <= r.view.active.Number && len(roots) < maxCount; next = (point{number: next.number + 1}) {
			table, err := r.readRootTable(next.number)
			if err != nil {
				return err
			}
			for ordinal := next.ordinal; ordinal < len(table)/rootRecordBytes && len(roots) < maxCount; ordinal++ {
				addRoot(table.getRoot(ordinal))
			}
		}
		if len(roots) < maxCount {
			roots = append(roots, RootRecord{Root: r.view.active.Root})
		}
		return nil
	})
	return roots, err
}

// readRootTable returns the roots at which the change sets of a segment start.
func (r *reader) readRootTable(number uint32) (roots rootTable, err error) {
	table := r.view.getMemtable(number)
	if table == nil {
		file := r.view.files[r.view.findFileIndex(number)]
		return r.readSection(file, file.Roots)
	}
	for _, set := range table.sets {
		roots = roots.appendRoot(set.from, set.supersededMs)
	}
	return roots, nil
}

// VersionID orders versions: by key, and then by the generation of the root that published them.
type VersionID struct {
	Key        []byte
	Generation uint64
}

// Compare returns -1, 0 or 1.
func (id VersionID) Compare(other VersionID) int {
	if order := bytes.Compare(id.Key, other.Key); order != 0 {
		return order
	}
	return cmp.Compare(id.Generation, other.Generation)
}

// Version is the state of one key in the root that changed it.
type Version struct {
	VersionID
	Value    []byte
	IsDelete bool
	Depth    uint8
}
