package idempotency

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

// directory holds the runs of one Table. It is created with the first. No file stays open, because
// few lookups pass a filter.
type directory struct {
	fs   vfs.FS
	path string
}

func newDirectory(filesystem vfs.FS, shardPath string) directory {
	return directory{filesystem, filesystem.PathJoin(shardPath, "idempotency")}
}

func (d directory) getPath(number uint64) string {
	return d.fs.PathJoin(d.path, fmt.Sprintf("%010d.run", number))
}

func (d directory) openFile(source *run) (vfs.File, error) {
	file, err := d.fs.Open(d.getPath(source.number))
	return file, classifyReadError(err)
}

// keepOnly deletes the files of all other runs, and fails if one of runs is missing.
func (d directory) keepOnly(runs []*run) error {
	names, err := d.fs.List(d.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return classifyReadError(err)
	}
	foundCount := 0
	for _, name := range names {
		path := d.fs.PathJoin(d.path, name)
		if slices.ContainsFunc(runs, func(kept *run) bool { return d.getPath(kept.number) == path }) {
			foundCount++
		} else if err := d.fs.Remove(path); err != nil {
			return err
		}
	}
	if foundCount != len(runs) {
		return fmt.Errorf("%w: %s: expected %d runs, actual %d", segment.ErrCorrupt, d.path, len(runs), foundCount)
	}
	return nil
}

// garbage holds the runs that only earlier states name. It is safe for concurrent use.
type garbage struct {
	mutex    sync.Mutex // Guards the fields below.
	numbers  []uint64
	pinCount int
	isClosed bool
}

// Pin keeps the files of the last durable state, and of all later ones, until release is called. It is
// safe for concurrent use.
func (t *Table) Pin() (release func()) {
	t.collectGarbage(1, nil)
	return func() { t.collectGarbage(-1, nil) }
}

// collectGarbage adds numbers to the garbage, and deletes all of it unless it is pinned.
func (t *Table) collectGarbage(pinChange int, numbers []uint64) {
	g := &t.garbage
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.pinCount, g.numbers = g.pinCount+pinChange, append(g.numbers, numbers...)
	// After Close the directory may hold another Table's files under the same names.
	if g.pinCount == 0 && !g.isClosed {
		for _, number := range g.numbers {
			_ = t.directory.fs.Remove(t.directory.getPath(number)) // Open tries again.
		}
		g.numbers = nil
	}
}

type exportedRun struct{ Number, FileBytes uint64 }

// Export writes the runs of exported, a decoded state that is pinned, and verifies their checksums so
// that damage does not spread. Without runs it writes nothing. It is safe for concurrent use.
func (t *Table) Export(output io.Writer, exported *Table) error {
	if len(exported.runs) == 0 {
		return nil
	}
	if err := binary.Write(output, binary.LittleEndian, uint64(len(exported.runs))); err != nil {
		return err
	}
	for _, source := range exported.runs {
		if err := t.directory.exportRun(output, source); err != nil {
			return err
		}
	}
	return nil
}

// verifyRun checks every checksum of file, and writes the entries to output.
func verifyRun(output io.Writer, source *run, file vfs.File) error {
	reader, err := newRunReader(source, file)
	for ; err == nil && len(reader.offsets) > offsetBytes; reader.entries = nil {
		err = reader.fill()
		if err == nil {
			_, err = output.Write(reader.entries)
		}
	}
	return err
}

// RunFile describes the file of a run. Equal values describe the same file.
type RunFile struct{ number, recordCount, blockBytes uint64 }

// ListRunFiles returns the files that a decoded state names.
func (t *Table) ListRunFiles() (files []RunFile) {
	for _, source := range t.runs {
		files = append(files, RunFile{source.number, source.recordCount, source.blockBytes})
	}
	return files
}

func (f RunFile) makeRun() *run {
	return &run{number: f.number, recordCount: f.recordCount, blockBytes: f.blockBytes}
}

// GetBytes returns the size of the file.
func (f RunFile) GetBytes() int64 { return int64(f.makeRun().getFileBytes()) }

// Verify checks the file in the shard directory at shardPath, and writes its entries to output.
func (f RunFile) Verify(filesystem vfs.FS, shardPath string, output io.Writer) error {
	file, err := newDirectory(filesystem, shardPath).openFile(f.makeRun())
	if err != nil {
		return err
	}
	defer file.Close()
	return verifyRun(output, f.makeRun(), file)
}

func (d directory) exportRun(output io.Writer, source *run) error {
	file, err := d.openFile(source)
	if err != nil {
		return err
	}
	defer file.Close()
	err = verifyRun(io.Discard, source, file)
	if err == nil {
		err = binary.Write(output, binary.LittleEndian, exportedRun{source.number, source.getFileBytes()})
	}
	if err == nil {
		_, err = io.CopyBuffer(output, io.NewSectionReader(file, 0, int64(source.getFileBytes())), make([]byte, ioBufferBytes))
	}
	return err
}

// Import reads the output of Export, which ends input, durably into the shard directory at shardPath.
func Import(filesystem vfs.FS, shardPath string, input io.Reader) error {
	var runCount uint64
	if err := binary.Read(input, binary.LittleEndian, &runCount); err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("read the number of idempotency runs: %w", err)
	}
	for range runCount {
		var header exportedRun
		if err := binary.Read(input, binary.LittleEndian, &header); err != nil {
			return fmt.Errorf("read the size of an idempotency run: %w", err)
		}
		err := newDirectory(filesystem, shardPath).createFile(header.Number, func(writer *bufio.Writer) error {
			_, err := io.CopyN(writer, input, int64(header.FileBytes))
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
