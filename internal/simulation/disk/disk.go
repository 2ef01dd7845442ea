// Package disk is an in-memory filesystem for simulated nodes. It has latencies, injected faults, and a page cache that
// survives a kill and not a power loss.
//
// It promises only what POSIX does: a write is durable after a sync of its file, and a created, renamed or removed entry
// after a sync of its directory. Pebble's MemFS copies a whole file at each sync, and has no torn writes or atomic renames
// at a crash.
package disk

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/testing/check"
)

const (
	// DataDirectory is the directory that the methods of check.Disk refer to.
	DataDirectory = "/data"
	// VolatileDirectory is a tmpfs: it has no latency and no faults, and ClearVolatileDirectory empties it.
	VolatileDirectory = "/run"
	// writebackDelay is the age at which the kernel has written a change without a sync.
	writebackDelay = 30 * time.Second
)

// inode is a file or a directory.
type inode struct {
	// entries is nil for a file. durableEntries is entries without the changes in Disk.changes.
	entries, durableEntries map[string]*inode
	// directoryID identifies a directory under any name.
	directoryID    uint64
	data           []byte
	unsyncedWrites []*unsyncedWrite
}

func newDirectory() *inode {
	return &inode{entries: map[string]*inode{}, durableEntries: map[string]*inode{}, directoryID: rand.Uint64()}
}

func (n *inode) isDirectory() bool { return n.entries != nil }

// clone returns a durable copy of the visible contents.
func (n *inode) clone() *inode {
	if !n.isDirectory() {
		return &inode{data: slices.Clone(n.data)}
	}
	copied := newDirectory()
	for name, child := range n.entries {
		entry{copied, name}.setDurably(child.clone())
	}
	return copied
}

// visitFiles calls visit for each file below n, in the order of their paths.
func (n *inode) visitFiles(prefix string, visit func(path string, file *inode)) {
	for _, name := range slices.Sorted(maps.Keys(n.entries)) {
		if child := n.entries[name]; child.isDirectory() {
			child.visitFiles(path.Join(prefix, name), visit)
		} else {
			visit(path.Join(prefix, name), child)
		}
	}
}

// Disk implements vfs.FS for a node, and check.Disk for the injector of faults. It is safe for concurrent use.
type Disk struct {
	// KeepsWriteOrder keeps a power loss from dropping a page of a file and not a later one. It is set before any use.
	KeepsWriteOrder bool

	mutex sync.Mutex // Guards the fields below and all inodes. It is not held during a latency or a stall.
	root  *inode
	// changes has the unsynced changes of directories, oldest first.
	changes []*directoryChange
	// sequence numbers the writes and the changes.
	sequence  uint64
	savedCopy *inode

	faults       map[check.DiskFault]bool
	faultChanged sync.Cond
	failedSync   string
	// operationStarted is closed and replaced when a change of a directory or a sync of a file outside the log starts.
	operationStarted chan struct{}
}

// New returns an empty disk.
func New() *Disk {
	d := &Disk{root: newDirectory(), faults: map[check.DiskFault]bool{}, operationStarted: make(chan struct{})}
	d.faultChanged.L = &d.mutex
	d.ClearVolatileDirectory()
	return d
}

func isVolatile(name string) bool { return strings.HasPrefix(name+"/", VolatileDirectory+"/") }

// sleep releases the mutex for between half and one and a half times mean, and sometimes ten times as long.
func (d *Disk) sleep(name string, mean time.Duration) {
	if isVolatile(name) {
		return
	}
	if rand.IntN(100) == 0 {
		mean *= 10
	}
	d.mutex.Unlock()
	defer d.mutex.Lock()
	time.Sleep(mean/2 + rand.N(mean))
}

// waitDuringFault requires the mutex.
func (d *Disk) waitDuringFault(name string, fault check.DiskFault) {
	for d.faults[fault] && !isVolatile(name) {
		d.faultChanged.Wait()
	}
}

// GetNextOperation returns a channel that is closed just before a change of a directory or a sync outside the log takes effect.
// A crash at that point interrupts a procedure of several steps.
func (d *Disk) GetNextOperation() <-chan struct{} {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.operationStarted
}

// announceOperation requires the mutex.
func (d *Disk) announceOperation() {
	close(d.operationStarted)
	d.operationStarted = make(chan struct{})
}

// GetDirectoryID returns an ID that a directory keeps when it is renamed, or "" if it does not exist.
func (d *Disk) GetDirectoryID(name string) string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, directory, err := d.findExisting("stat", name)
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%016x", directory.directoryID)
}

// ClearVolatileDirectory empties VolatileDirectory, as a reboot does.
func (d *Disk) ClearVolatileDirectory() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	entry{d.root, path.Base(VolatileDirectory)}.setDurably(newDirectory())
}

// CutPower drops all or some of the unsynced writes and changes of directories, and describes them. No file may be used afterwards
// that was open before.
func (d *Disk) CutPower() string {
	d.ClearVolatileDirectory()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	changeCount, writeCount := d.dropUnsyncedChanges(), 0
	d.root.visitFiles("", func(_ string, file *inode) { writeCount += file.dropUnsyncedWrites(d.KeepsWriteOrder) })
	return fmt.Sprintf("%d writes and %d changes of directories", writeCount, changeCount)
}

// SetFault implements check.Disk. Every fault may last across a restart.
func (d *Disk) SetFault(fault check.DiskFault, isActive bool) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.faults[fault], d.failedSync = isActive, ""
	d.faultChanged.Broadcast()
	return nil
}

// GetFailedSync implements check.Disk.
func (d *Disk) GetFailedSync() string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.failedSync
}

// editData calls edit under the mutex, with the entry of a path that is relative to DataDirectory and exists.
func (d *Disk) editData(relativePath string, edit func(entry, *inode)) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	found, node, err := d.findExisting("open", path.Join(DataDirectory, relativePath))
	if err == nil {
		edit(found, node)
	}
	return err
}

// ListFiles implements check.Disk.
func (d *Disk) ListFiles() (paths []string, _ error) {
	err := d.editData("", func(_ entry, directory *inode) {
		directory.visitFiles("", func(path string, _ *inode) { paths = append(paths, path) })
	})
	return paths, err
}

// ReadFile implements check.Disk.
func (d *Disk) ReadFile(path string) (data []byte, _ error) {
	err := d.editData(path, func(_ entry, file *inode) { data = slices.Clone(file.data) })
	return data, err
}

// SetByte implements check.Disk.
func (d *Disk) SetByte(path string, offset int, value byte) error {
	return d.editData(path, func(_ entry, file *inode) {
		file.unsyncedWrites, file.data = nil, writeBytes(file.data, offset, []byte{value})
	})
}

// TruncateFile implements check.Disk.
func (d *Disk) TruncateFile(path string, size int) error {
	return d.editData(path, func(_ entry, file *inode) {
		file.unsyncedWrites, file.data = nil, file.data[:min(size, len(file.data))]
	})
}

// RemoveFile implements check.Disk.
func (d *Disk) RemoveFile(path string) error {
	return d.editData(path, func(found entry, _ *inode) {
		change := d.changeEntries(entryUpdate{found, nil})
		d.commitChanges(func(candidate *directoryChange) bool { return candidate == change })
	})
}

// replaceData requires the mutex.
func (d *Disk) replaceData(directory *inode) {
	d.changes = nil
	entry{d.root, path.Base(DataDirectory)}.setDurably(directory)
}

// Erase implements check.Disk.
func (d *Disk) Erase() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.replaceData(nil)
	return nil
}

// SaveCopy implements check.Disk.
func (d *Disk) SaveCopy() error {
	return d.editData("", func(_ entry, directory *inode) { d.savedCopy = directory.clone() })
}

// RestoreCopy implements check.Disk.
func (d *Disk) RestoreCopy() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.savedCopy == nil {
		return fmt.Errorf("restore the copy of %s: %w", DataDirectory, fs.ErrNotExist)
	}
	d.replaceData(d.savedCopy)
	d.savedCopy = nil
	return nil
}
