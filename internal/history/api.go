// Package history stores one shard's keys, values and retained roots, and computes diffs between them.
package history

import (
	"errors"
	"io"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

var (
	// ErrCorrupt is wrapped by every checksum, hash or decoding failure.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrRootNotRetained reports an expired or unknown root.
	ErrRootNotRetained = errors.New("root is not retained")
	// ErrClosed reports use after Close.
	ErrClosed = errors.New("store is closed")

	errNotImplemented = errors.New("history: not implemented")
)

// Config configures an Environment. Zero fields take defaults.
type Config struct {
	FS         vfs.FS
	CacheBytes int64
	Logger     *slog.Logger
}

// Environment holds the resources that the stores of one node share.
type Environment struct{}

// EnvironmentStats is a snapshot of node-wide counters.
type EnvironmentStats struct {
	StoreCount, OpenFileCount                       int
	CacheBytes, MemoryBytes                         int64
	CacheHits, CacheMisses, BytesWritten, BytesRead uint64
	FlushCount, CheckpointCount, CompactionCount    uint64
}

// Store is the state and history of one shard.
type Store struct{}

// Stats describes one Store.
type Stats struct {
	DiskBytes, MemoryBytes, KeyCount int64
	SegmentCount                     int
}

// DiffRequest selects one page of a diff.
type DiffRequest struct {
	From                 *wire.Root // nil: a snapshot
	To                   wire.Root
	AfterKey             []byte
	Prefixes             [][]byte // sorted and disjoint; empty: all keys
	KeysOnly, OldValues  bool
	MaxBytes, MaxChanges int
}

// DiffPage is one page of a diff. It may be empty and not Done, with LastKey advanced.
type DiffPage struct {
	Changes                                 []byte // wire.AppendChange
	ChangeCount                             int
	LastKey                                 []byte
	Done                                    bool
	FromSupersededClockMs                   uint64 // 0 if From is nil or the current root
	NodesRead, ChangeEntriesRead, BytesRead int
}

func NewEnvironment(config Config) *Environment { return &Environment{} }
func (e *Environment) Open(directory string) (*Store, []byte, error) {
	return nil, nil, errNotImplemented
}
func (e *Environment) Import(directory string, r io.Reader) error { return errNotImplemented }
func (e *Environment) Stats() EnvironmentStats                    { return EnvironmentStats{} }
func (e *Environment) Close() error                               { return nil }

func (s *Store) Lookup(key []byte) (valueHash tree.Hash, found bool, err error) {
	return tree.Hash{}, false, errNotImplemented
}
func (s *Store) Put(key, value []byte, depth uint8) (changed bool, err error) {
	return false, errNotImplemented
}
func (s *Store) Delete(key []byte, depth uint8) (changed bool, err error) {
	return false, errNotImplemented
}
func (s *Store) Publish(position wire.Position, clockMs uint64) (root wire.Root, minimumDepth uint8, err error) {
	return wire.Root{}, 0, errNotImplemented
}
func (s *Store) ShouldFlush() bool { return false }

// Flush may be called while an earlier Flush runs; they complete in order. done runs on a background goroutine.
func (s *Store) Flush(state []byte, done func(error)) { done(errNotImplemented) }
func (s *Store) SetHorizon(clockMs uint64)            {}
func (s *Store) HasSupersededRoots() bool             { return false }
func (s *Store) Get(key []byte) (value []byte, valueHash tree.Hash, found bool, err error) {
	return nil, tree.Hash{}, false, errNotImplemented
}
func (s *Store) GetWithProof(key []byte) (root wire.Root, value []byte, found bool, proof tree.Proof, err error) {
	return root, nil, false, proof, errNotImplemented
}
func (s *Store) GetCurrentRoot() wire.Root { return wire.Root{} }
func (s *Store) FindRoot(hash tree.Hash, atOrBefore wire.Position) (wire.Root, error) {
	return wire.Root{}, errNotImplemented
}
func (s *Store) ReadDiffPage(request DiffRequest) (DiffPage, error) {
	return DiffPage{}, errNotImplemented
}
func (s *Store) Export(w io.Writer) (state []byte, err error) { return nil, errNotImplemented }
func (s *Store) Close() error                                 { return nil }
func (s *Store) Stats() Stats                                 { return Stats{} }
