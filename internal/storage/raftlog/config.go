package raftlog

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
)

// GroupID identifies a Raft group.
type GroupID = uint32

var (
	// ErrDamaged is wrapped by errors that report lost or corrupt synced data.
	ErrDamaged = errors.New("write-ahead log is damaged")
	// ErrUnsupportedVersion is wrapped when a file has an unknown format version.
	// The directory is intact and must not be discarded.
	ErrUnsupportedVersion = errors.New("unsupported write-ahead log version")
	// ErrRolledBack is wrapped when Config.IsSoleCopy is set and the log lacks a frame that was durable.
	ErrRolledBack = errors.New("the data directory was replaced by an older copy")
	// ErrClosed is the result of operations after Close.
	ErrClosed = errors.New("write-ahead log is closed")
)

// DiskState says how far the recovered log can be trusted.
type DiskState uint8

const (
	// Empty means that the directory held no batch.
	Empty DiskState = iota + 1
	// Current means that the log holds every batch ever reported durable.
	Current
	// PossiblyOld means that the sync marker is missing or does not match the log.
	PossiblyOld
)

func (state DiskState) String() string {
	return [...]string{"invalid", "empty", "current", "possibly old"}[state]
}

// Config configures Open. Directory and MarkerPath are required.
type Config struct {
	// FS holds Directory. The default is vfs.Default.
	FS        vfs.FS
	Directory string
	// GetFileSize returns the size of a file of FS, and runs after each sync. The default calls FS.Stat.
	GetFileSize func(path string) (int64, error)
	// MarkerFS holds MarkerPath. The default is FS.
	MarkerFS vfs.FS
	// MarkerPath names the sync marker: a file outside the data directory, on
	// tmpfs, that is never copied or restored. Open creates its parent directory.
	MarkerPath string
	// AttachmentID changes whenever the volume of Directory is attached to this machine, and is empty if unknown.
	// A marker of another attachment proves nothing, since the volume may have run elsewhere meanwhile.
	AttachmentID string
	// Host and GetDirectoryID tell whether the marker of an earlier run is gone; see ListLeftoverMarkers. GetDirectoryID
	// returns a value that no two directories of MarkerFS share at one time, or "" if it is unknown, which is the default.
	Host           HostIdentity
	GetDirectoryID func(path string) string
	// IsSoleCopy means that no other node can replace lost entries. Open then fails with ErrRolledBack, and keeps the
	// marker, if that names a frame which the log lacks. Frames also get a structure checksum.
	IsSoleCopy bool
	Logger     *slog.Logger

	// CacheBytes is the length of the log suffix whose entries stay in memory.
	// The default is 32 MiB.
	CacheBytes int64
	// MaxFileBytes is the size up to which files grow. The default is 64 MiB.
	MaxFileBytes int64
	// RetentionBytes is the distance from the end of the log beyond which entries
	// make any group a pinning group. A caller of ListPinningGroups can ask for as
	// little as a quarter of it. The default is 512 MiB.
	RetentionBytes int64
	// IsDiskLow, unless nil, reports whether old files must be released even at the cost of a large rewrite.
	IsDiskLow func() bool
	// ObserveSync, unless nil, receives the duration of each frame's write and sync as it ends. It must not block.
	ObserveSync func(time.Duration)

	// ManualSync starts no goroutines: I/O and callbacks happen only inside Sync,
	// Write and Close. It makes simulations deterministic. It is off by default
	// because a node needs fsync to overlap with other work; see
	// journal/write-ahead-log.md.
	ManualSync bool
}

func (config Config) applyDefaults() Config {
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.MarkerFS = cmp.Or(config.MarkerFS, config.FS)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.CacheBytes = cmp.Or(config.CacheBytes, failpoint.SelectLimit[int64](32<<20, 256<<10))
	config.MaxFileBytes = cmp.Or(config.MaxFileBytes, failpoint.SelectLimit[int64](64<<20, 512<<10))
	config.RetentionBytes = cmp.Or(config.RetentionBytes, failpoint.SelectLimit[int64](512<<20, 2<<20))
	if config.GetFileSize == nil {
		config.GetFileSize = func(path string) (int64, error) { return getSizeByStat(config.FS, path) }
	}
	if config.GetDirectoryID == nil {
		config.GetDirectoryID = func(string) string { return "" }
	}
	return config
}

// Stats holds counters since Open, and gauges.
type Stats struct {
	SyncCount       uint64
	SyncNanoseconds uint64 // total duration of write and fdatasync
	WrittenBytes    uint64
	RewrittenBytes  uint64 // entry data copied forward to release old files
	DiskReadCount   uint64 // entries read from disk instead of the cache
	RecycledFiles   uint64
	FileCount       int   // gauge: files that hold frames
	RetainedBytes   int64 // gauge: length of the log in those files
	PendingBytes    int64 // gauge: appended, not yet durable
}
