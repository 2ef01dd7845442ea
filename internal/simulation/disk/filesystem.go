package disk

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/testing/check"
)

const (
	capacityBytes = 100 << 30
	changeLatency = 50 * time.Microsecond
)

// findEntry resolves all but the last element of name, which is absolute. It requires the mutex, as does findExisting.
func (d *Disk) findEntry(operation, name string) (entry, error) {
	found := entry{&inode{entries: map[string]*inode{"": d.root}}, ""}
	for element := range strings.FieldsFuncSeq(path.Clean(name), func(character rune) bool { return character == '/' }) {
		switch parent := found.directory.entries[found.name]; {
		case parent == nil:
			return entry{}, &fs.PathError{Op: operation, Path: name, Err: syscall.ENOENT}
		case !parent.isDirectory():
			return entry{}, &fs.PathError{Op: operation, Path: name, Err: syscall.ENOTDIR}
		default:
			found = entry{parent, element}
		}
	}
	return found, nil
}

func (d *Disk) findExisting(operation, name string) (entry, *inode, error) {
	found, err := d.findEntry(operation, name)
	if err != nil {
		return entry{}, nil, err
	}
	node := found.directory.entries[found.name]
	if node == nil {
		return entry{}, nil, &fs.PathError{Op: operation, Path: name, Err: syscall.ENOENT}
	}
	return found, node, nil
}

// changeDirectory calls change under the mutex after a latency, with the entry of name and its inode or nil.
func (d *Disk) changeDirectory(operation, name string, change func(entry, *inode) error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.announceOperation()
	d.sleep(name, changeLatency)
	found, err := d.findEntry(operation, name)
	if err != nil {
		return err
	}
	if err := change(found, found.directory.entries[found.name]); err != nil {
		return &fs.PathError{Op: operation, Path: name, Err: err}
	}
	return nil
}

// Open implements vfs.FS, as do the exported methods below.
func (d *Disk) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.faults[check.FaultNoDescriptors] {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EMFILE}
	}
	_, node, err := d.findExisting("open", name)
	if err != nil {
		return nil, err
	}
	return &file{disk: d, node: node, name: name}, nil
}

func (d *Disk) OpenDir(name string) (vfs.File, error) { return d.Open(name) }

func (d *Disk) openForWriting(name string, replacesFile bool) (opened vfs.File, _ error) {
	err := d.changeDirectory("open", name, func(found entry, node *inode) error {
		switch {
		case d.faults[check.FaultNoDescriptors]:
			return syscall.EMFILE
		case node != nil && node.isDirectory():
			return syscall.EISDIR
		case node != nil && replacesFile:
			d.changeEntries(entryUpdate{found, nil})
		}
		if node == nil || replacesFile {
			node = &inode{}
			d.changeEntries(entryUpdate{found, node})
		}
		opened = &file{disk: d, node: node, name: name, isWritable: true}
		return nil
	})
	return opened, err
}

func (d *Disk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	return d.openForWriting(name, true)
}

func (d *Disk) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.openForWriting(name, false)
}

func (d *Disk) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return d.OpenReadWrite(newName, category)
}

func (d *Disk) Link(oldName, newName string) error {
	return d.changeDirectory("link", newName, func(target entry, existing *inode) error {
		_, node, err := d.findExisting("link", oldName)
		switch {
		case err != nil:
			return errors.Unwrap(err)
		case existing != nil:
			return syscall.EEXIST
		case node.isDirectory():
			return syscall.EPERM
		}
		d.changeEntries(entryUpdate{target, node})
		return nil
	})
}

func (d *Disk) Rename(oldName, newName string) error {
	return d.changeDirectory("rename", newName, func(target entry, existing *inode) error {
		source, node, err := d.findExisting("rename", oldName)
		switch {
		case err != nil:
			return errors.Unwrap(err)
		case existing != nil && existing.isDirectory(): // os.Rename refuses even an empty one.
			return syscall.EEXIST
		case existing != nil && node.isDirectory():
			return syscall.ENOTDIR
		case existing != node:
			d.changeEntries(entryUpdate{source, nil}, entryUpdate{target, node})
		}
		return nil
	})
}

func (d *Disk) Remove(name string) error {
	return d.changeDirectory("remove", name, func(found entry, node *inode) error {
		if node == nil {
			return syscall.ENOENT
		}
		if len(node.entries) > 0 {
			return syscall.ENOTEMPTY
		}
		d.changeEntries(entryUpdate{found, nil})
		return nil
	})
}

// RemoveAll is not atomic.
func (d *Disk) RemoveAll(name string) error {
	children, _ := d.List(name) // Remove reports what matters.
	for _, child := range children {
		if err := d.RemoveAll(path.Join(name, child)); err != nil {
			return err
		}
	}
	if err := d.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d *Disk) MkdirAll(name string, mode os.FileMode) error {
	if info, err := d.Stat(name); err == nil && info.IsDir() {
		return nil
	}
	if err := d.MkdirAll(path.Dir(name), mode); err != nil {
		return err
	}
	return d.changeDirectory("mkdir", name, func(found entry, node *inode) error {
		if node == nil {
			d.changeEntries(entryUpdate{found, newDirectory()})
		} else if !node.isDirectory() {
			return syscall.ENOTDIR
		}
		return nil
	})
}

// Lock only creates the file, since a disk has one process at a time.
func (d *Disk) Lock(name string) (io.Closer, error) { return d.openForWriting(name, false) }

// List returns the names in random order.
func (d *Disk) List(name string) ([]string, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, node, err := d.findExisting("open", name)
	if err != nil {
		return nil, err
	}
	if !node.isDirectory() {
		return nil, &fs.PathError{Op: "readdirent", Path: name, Err: syscall.ENOTDIR}
	}
	return slices.Collect(maps.Keys(node.entries)), nil
}

func (d *Disk) Stat(name string) (vfs.FileInfo, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, node, err := d.findExisting("stat", name)
	if err != nil {
		return nil, err
	}
	return node.getInfo(name), nil
}

func (d *Disk) GetDiskUsage(name string) (vfs.DiskUsage, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.waitDuringFault(name, check.FaultStalledSpaceQuery)
	if d.faults[check.FaultOnlyReserve] || d.faults[check.FaultNoSpace] {
		return vfs.DiskUsage{TotalBytes: capacityBytes, UsedBytes: capacityBytes}, nil
	}
	return vfs.DiskUsage{TotalBytes: capacityBytes, UsedBytes: capacityBytes / 2, AvailBytes: capacityBytes / 2}, nil
}

func (*Disk) PathBase(name string) string        { return path.Base(name) }
func (*Disk) PathJoin(elements ...string) string { return path.Join(elements...) }
func (*Disk) PathDir(name string) string         { return path.Dir(name) }
func (*Disk) Unwrap() vfs.FS                     { return nil }
