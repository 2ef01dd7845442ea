package server

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	reserveFileName = "RESERVE"
	// minReserveStepBytes is the least by which the file changes, and what its growth leaves free.
	minReserveStepBytes = 256 << 10
	// minReservePartBytes covers the smallest files of the log, or the empty run that replaces expired ones.
	minReservePartBytes = 1 << 20
	// maxLogReserveBytes covers the log's next file, and the entries that are in flight when writes are first refused.
	maxLogReserveBytes = 160 << 20
)

// reserveAccess is how much of the diskReserve a file may use.
type reserveAccess int

const (
	noReserve reserveAccess = iota
	// logReserve is for what keeps a node's groups readable: votes, publish points, horizons and the cluster's state.
	logReserve
	// wholeReserve is for files whose completion frees more space than they take.
	wholeReserve
)

// diskReserve is a preallocated file, which keeps space from other programs and from the node's own optional writes. It
// gives that up piecemeal, to a write that has just failed. A nil diskReserve holds nothing.
type diskReserve struct {
	path       string
	resizeFile func(path string, byteCount int64) error
	filesystem vfs.FS
	heldBytes  atomic.Int64

	mutex sync.Mutex // Guards the fields below, and changes of heldBytes.
	// The file should have the sum of these. Only wholeReserve may use the last expiryBytes.
	expiryBytes, logBytes int64
}

// openDiskReserve adopts the file of an earlier run. It returns nil if environment cannot preallocate.
func openDiskReserve(environment *Environment, directory string) *diskReserve {
	if environment.ResizeFile == nil {
		return nil
	}
	r := &diskReserve{path: environment.FS.PathJoin(directory, reserveFileName), resizeFile: environment.ResizeFile, filesystem: environment.FS}
	r.measureFile()
	r.expiryBytes = r.heldBytes.Load() / 2
	r.logBytes = r.heldBytes.Load() - r.expiryBytes
	return r
}

func (r *diskReserve) measureFile() {
	var byteCount int64
	if info, err := r.filesystem.Stat(r.path); err == nil {
		byteCount = info.Size()
	}
	r.heldBytes.Store(byteCount)
}

func (r *diskReserve) getHeldBytes() uint64 {
	if r == nil {
		return 0
	}
	return uint64(r.heldBytes.Load())
}

// setSize makes the parts follow what the node needs now. On a low disk their sum stays: growth would take the space of a
// catch-up that just fits, and after a start the need is unknown until the stores are open.
func (r *diskReserve) setSize(expiryBytes, logBytes int64, isDiskLow bool) {
	if r == nil {
		return
	}
	adjustPart := func(current *int64, needed int64) {
		if needed += minReservePartBytes; needed > *current || needed < *current/2 {
			*current = needed + needed/8
		}
	}
	r.mutex.Lock()
	if isDiskLow {
		totalBytes := max(r.expiryBytes+r.logBytes, 2*minReservePartBytes)
		r.expiryBytes = min(max(r.expiryBytes, expiryBytes+minReservePartBytes), totalBytes-min(logBytes+minReservePartBytes, totalBytes/2))
		r.logBytes = totalBytes - r.expiryBytes
	} else {
		adjustPart(&r.expiryBytes, expiryBytes)
		adjustPart(&r.logBytes, logBytes)
	}
	r.mutex.Unlock()
	r.refill()
}

// refill takes the free space that the file lacks, or shortens it. isShort is true if the disk cannot hold expiry's part,
// as while expiry uses that. What little is free then belongs to expiry too.
func (r *diskReserve) refill() (isShort bool) {
	if r == nil {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	heldBytes, targetBytes := r.heldBytes.Load(), r.expiryBytes+r.logBytes
	if heldBytes < targetBytes {
		usage, err := r.filesystem.GetDiskUsage(r.filesystem.PathDir(r.path))
		isShort = err == nil && heldBytes+int64(usage.AvailBytes) < r.expiryBytes
		if err != nil || usage.AvailBytes < 2*minReserveStepBytes {
			return isShort
		}
		targetBytes = min(targetBytes, heldBytes+int64(usage.AvailBytes)-minReserveStepBytes)
	}
	if targetBytes != heldBytes {
		r.resize(targetBytes)
	}
	return isShort
}

// resize requires the mutex. After a failure, as on a filesystem without preallocation, the reserve is what the file has.
func (r *diskReserve) resize(byteCount int64) {
	_ = r.resizeFile(r.path, byteCount)
	r.measureFile()
}

// release frees space for a write of byteCount bytes, and reports whether access allowed any.
func (r *diskReserve) release(access reserveAccess, byteCount int) bool {
	if r == nil || access == noReserve {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var floorBytes int64
	if access == logReserve {
		floorBytes = r.expiryBytes
	}
	heldBytes := r.heldBytes.Load()
	// Less than the write needs would only go to other writers.
	if heldBytes > floorBytes+int64(byteCount) {
		r.resize(max(floorBytes, heldBytes-int64(byteCount)-minReserveStepBytes))
	}
	return r.heldBytes.Load() < heldBytes
}
