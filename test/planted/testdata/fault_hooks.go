package main

// This file is added to cmd/rootdiff by an overlay. It is never part of a release.

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/test/planted/entrylog"
)

// diskHangDuration is how long writes still succeed, and syncs no longer, before the power is gone.
const diskHangDuration = 100 * time.Millisecond

const stallPollInterval = 5 * time.Millisecond

// init wraps the filesystem of a node. SIGUSR1 then discards its unsynced writes and creates
// DATA_DIR.power-lost. SIGUSR2 offsets its wall clock by the seconds in DATA_DIR.clock-offset, and blocks
// or unblocks its syncs according to the boolean in DATA_DIR.sync-stalled. DATA_DIR.disk-space may then say
// "reserve", which reports a full disk, or "none", which also fails every write that needs space. DATA_DIR.files may
// say "stalled", which blocks every read; "exhausted", which fails every open for lack of descriptors; "flushes", which
// blocks the syncs of the shards' files; "statfs", which blocks the query for free space; or "failed-sync" or
// "failed-flush", with which the next sync of any file or of a shard's file fails and creates DATA_DIR.sync-failed.
func init() {
	if slices.Equal(os.Args[1:], []string{"has-fault-hooks"}) {
		os.Exit(0)
	}
	if slices.Equal(os.Args[1:], []string{"has-small-limits"}) && failpoint.IsActive(failpoint.SmallLimits) {
		os.Exit(0)
	}
	index := slices.Index(os.Args, "--data-dir")
	if index < 0 || os.Args[1] != "serve" {
		return
	}
	disk := &volatileDisk{FS: vfs.Default, directory: os.Args[index+1], files: map[uint64]*dirtyFile{}}
	vfs.Default = disk
	if os.Getenv("FAULT_HOOKS_UNDO_ENTRIES") != "" {
		var err error
		mustSucceed(os.MkdirAll(filepath.Dir(disk.directory), 0o700))
		disk.entries, err = entrylog.New(disk.directory + ".trash")
		mustSucceed(err)
	}
	loadClockOffset := func() {
		text, _ := os.ReadFile(disk.directory + ".clock-offset")
		seconds, _ := strconv.ParseInt(string(text), 10, 64)
		time.WallOffsetSeconds.Store(seconds)
	}
	loadClockOffset()
	disk.loadSpace()
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2)
	go func() {
		for received := range signals {
			if received == syscall.SIGUSR1 {
				disk.cutPower()
			}
			loadClockOffset()
			disk.loadSpace()
			text, _ := os.ReadFile(disk.directory + ".sync-stalled")
			disk.isStalled.Store(string(text) == "true")
			text, _ = os.ReadFile(disk.directory + ".files")
			disk.fileFault.Store(string(text))
		}
	}()
}

// undoRecord restores a file to what it was before one write.
type undoRecord struct {
	sequence     uint64
	offset, size int64
	data         []byte
}

// dirtyFile is a file with unsynced writes. It has its own descriptor, since the node may close its one.
type dirtyFile struct {
	descriptor int
	records    []undoRecord
}

// volatileDisk remembers how to undo each unsynced write under directory.
type volatileDisk struct {
	vfs.FS
	directory           string
	isHanging           atomic.Bool
	isStalled           atomic.Bool
	isFull, isExhausted atomic.Bool
	hasSyncFailed       atomic.Bool
	// fileFault holds the contents of DATA_DIR.files.
	fileFault atomic.Value

	mutex    sync.Mutex // Guards the fields below. It is never released after the power loss.
	files    map[uint64]*dirtyFile
	sequence uint64
	// entries is nil unless creations, renames and removals are undone too.
	entries *entrylog.Log
}

func mustSucceed(err error) {
	if err != nil {
		panic(fmt.Sprintf("fault hooks: %v", err))
	}
}

// undoWrites undoes all unsynced writes, or sometimes a random suffix of them, and returns their number.
func (file *dirtyFile) undoWrites() int {
	records := file.records
	if rand.IntN(3) == 0 {
		records = records[rand.IntN(len(records)):]
	}
	for index, record := range slices.Backward(records) {
		keptBytes := 0
		if index == 0 && rand.IntN(3) == 0 { // A torn write.
			keptBytes = rand.IntN(len(record.data) + 1)
		}
		_, err := syscall.Pwrite(file.descriptor, record.data[keptBytes:], record.offset+int64(keptBytes))
		mustSucceed(err)
		mustSucceed(syscall.Ftruncate(file.descriptor, record.size))
	}
	return len(records)
}

// cutPower undoes unsynced writes, and all or a random half of the unsynced changes of directories.
func (d *volatileDisk) cutPower() {
	d.isHanging.Store(true)
	time.Sleep(diskHangDuration)
	d.mutex.Lock()
	lostCount, entryCount := 0, 0
	for _, file := range d.files {
		lostCount += file.undoWrites()
	}
	if d.entries != nil {
		losesAll := rand.IntN(2) == 0
		entryCount = d.entries.Undo(func() bool { return losesAll || rand.IntN(2) == 0 })
	}
	mustSucceed(os.WriteFile(d.directory+".tmp", fmt.Appendf(nil, "%d writes and %d changes of directories", lostCount, entryCount), 0o600))
	mustSucceed(os.Rename(d.directory+".tmp", d.directory+".power-lost"))
}

func (d *volatileDisk) loadSpace() {
	text, _ := os.ReadFile(d.directory + ".disk-space")
	d.isFull.Store(len(text) > 0)
	d.isExhausted.Store(string(text) == "none")
}

func (d *volatileDisk) waitDuringFault(fault string) {
	for d.fileFault.Load() == fault {
		time.Sleep(stallPollInterval)
	}
}

func (d *volatileDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	d.waitDuringFault("statfs")
	usage, err := d.FS.GetDiskUsage(path)
	if d.isFull.Load() {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}

// needsMissingSpace reports whether a write up to endOffset would extend the file on an exhausted disk.
func (f *volatileFile) needsMissingSpace(endOffset int64) bool {
	if !f.disk.isExhausted.Load() {
		return false
	}
	info, err := f.Stat()
	mustSucceed(err)
	return endOffset > info.Size()
}

// awaitPower blocks indefinitely once the disk hangs.
func (d *volatileDisk) awaitPower() {
	if d.isHanging.Load() {
		select {}
	}
}

func (d *volatileDisk) openFile(name string, open func() (vfs.File, error)) (vfs.File, error) {
	if d.fileFault.Load() == "exhausted" {
		return nil, syscall.EMFILE
	}
	file, err := open()
	if err != nil || !strings.HasPrefix(name+"/", d.directory+"/") {
		return file, err
	}
	var info syscall.Stat_t
	mustSucceed(syscall.Fstat(int(file.Fd()), &info))
	return &volatileFile{file, d, info.Ino, name, strings.HasPrefix(name, d.directory+"/shards/")}, nil
}

// changeEntry calls recorded if a power loss may undo a change of path, and otherwise direct.
func (d *volatileDisk) changeEntry(path string, direct, recorded func() error) error {
	if d.entries == nil || !strings.HasPrefix(path, d.directory+"/") {
		return direct()
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return recorded()
}

func (d *volatileDisk) createFile(name string, open func() (vfs.File, error)) (vfs.File, error) {
	return d.openFile(name, func() (file vfs.File, _ error) {
		create := func() (err error) { file, err = open(); return err }
		err := d.changeEntry(name, create, func() error { return d.entries.Create(name, create) })
		return file, err
	})
}

// Create removes an existing file first, as vfs.Default does.
func (d *volatileDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	_ = d.Remove(name)
	return d.createFile(name, func() (vfs.File, error) { return d.FS.Create(name, category) })
}

func (d *volatileDisk) Rename(oldName, newName string) error {
	return d.changeEntry(newName, func() error { return d.FS.Rename(oldName, newName) }, func() error { return d.entries.Rename(oldName, newName) })
}

func (d *volatileDisk) Remove(name string) error {
	return d.changeEntry(name, func() error { return d.FS.Remove(name) }, func() error { return d.entries.Remove(name) })
}

func (d *volatileDisk) RemoveAll(name string) error {
	return d.changeEntry(name, func() error { return d.FS.RemoveAll(name) }, func() error { return d.entries.RemoveAll(name) })
}

func (d *volatileDisk) MkdirAll(name string, mode os.FileMode) error {
	return d.changeEntry(name, func() error { return d.FS.MkdirAll(name, mode) }, func() error { return d.entries.MkdirAll(name, mode) })
}

func (d *volatileDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.createFile(name, func() (vfs.File, error) { return d.FS.OpenReadWrite(name, category, options...) })
}

func (d *volatileDisk) OpenDir(name string) (vfs.File, error) {
	return d.openFile(name, func() (vfs.File, error) { return d.FS.OpenDir(name) })
}

func (d *volatileDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return d.openFile(name, func() (vfs.File, error) { return d.FS.Open(name, options...) })
}

func (f *volatileFile) ReadAt(data []byte, offset int64) (int, error) {
	f.disk.waitDuringFault("stalled")
	return f.File.ReadAt(data, offset)
}

type volatileFile struct {
	vfs.File
	disk        *volatileDisk
	inode       uint64
	name        string
	isShardFile bool
}

// saveUndoRecord needs the disk's mutex.
func (f *volatileFile) saveUndoRecord(offset int64, length int) {
	d := f.disk
	file := d.files[f.inode]
	if file == nil {
		// A duplicate would share O_DIRECT, and refuse unaligned reads and writes. Systems without /proc lack that flag too.
		descriptor, err := syscall.Open(fmt.Sprint("/proc/self/fd/", f.Fd()), syscall.O_RDWR|syscall.O_CLOEXEC, 0)
		if err != nil {
			descriptor, err = syscall.Dup(int(f.Fd()))
		}
		mustSucceed(err)
		file = &dirtyFile{descriptor: descriptor}
		d.files[f.inode] = file
	}
	var info syscall.Stat_t
	mustSucceed(syscall.Fstat(file.descriptor, &info))
	data := make([]byte, max(0, min(int64(length), info.Size-offset)))
	_, err := syscall.Pread(file.descriptor, data, offset)
	mustSucceed(err)
	d.sequence++
	file.records = append(file.records, undoRecord{d.sequence, offset, info.Size, data})
}

func (f *volatileFile) Write(data []byte) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	offset, err := syscall.Seek(int(f.Fd()), 0, io.SeekCurrent)
	mustSucceed(err)
	if f.needsMissingSpace(offset + int64(len(data))) {
		return 0, syscall.ENOSPC
	}
	f.saveUndoRecord(offset, len(data))
	return f.File.Write(data)
}

func (f *volatileFile) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if f.needsMissingSpace(offset + int64(len(data))) {
		return 0, syscall.ENOSPC
	}
	f.saveUndoRecord(offset, len(data))
	return f.File.WriteAt(data, offset)
}

// failSync drops the file's unsynced writes, as Linux may after an error of the device.
func (f *volatileFile) failSync() error {
	d := f.disk
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if file := d.files[f.inode]; file != nil {
		file.undoWrites()
		delete(d.files, f.inode)
		mustSucceed(syscall.Close(file.descriptor))
	}
	mustSucceed(os.WriteFile(d.directory+".sync-failed", []byte(strings.TrimPrefix(f.name, d.directory)), 0o600))
	return syscall.EIO
}

// runSync makes the writes that precede it durable.
func (f *volatileFile) runSync(sync func() error) error {
	d := f.disk
	d.mutex.Lock()
	sequence, entrySequence := d.sequence, uint64(0)
	if d.entries != nil {
		entrySequence = d.entries.GetSequence()
	}
	d.mutex.Unlock()
	for d.isStalled.Load() {
		time.Sleep(stallPollInterval)
	}
	if f.isShardFile {
		d.waitDuringFault("flushes")
	}
	fault := d.fileFault.Load()
	if (fault == "failed-sync" || fault == "failed-flush" && f.isShardFile) && !d.hasSyncFailed.Swap(true) {
		return f.failSync()
	}
	if err := sync(); err != nil {
		return err
	}
	d.awaitPower()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.entries != nil {
		for _, path := range d.entries.CompleteSync(f.inode, entrySequence) {
			go os.RemoveAll(path)
		}
	}
	if file := d.files[f.inode]; file != nil {
		file.records = slices.DeleteFunc(file.records, func(record undoRecord) bool { return record.sequence <= sequence })
		if len(file.records) == 0 {
			delete(d.files, f.inode)
			return syscall.Close(file.descriptor)
		}
	}
	return nil
}

func (f *volatileFile) Sync() error     { return f.runSync(f.File.Sync) }
func (f *volatileFile) SyncData() error { return f.runSync(f.File.SyncData) }
