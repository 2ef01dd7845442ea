// Package history stores one shard's keys, values and retained roots, and computes exact, paged
// diffs between those roots.
//
// Writes are staged until Publish, which applies them to the tree and appends one change set to the
// active memtable. Flush seals the memtable, and a background goroutine writes it as one immutable,
// numbered segment file. Some flushes are checkpoints: they also store the tree's dirty nodes.
//
// Background merges turn segments into runs, which hold values and versions in key order (run.go). Merged
// segments then only store tree nodes. A store of format 1 has no runs.
//
// A diff is a merge of sorted sources: the runs between its roots, and then the unmerged segments. With C1
// the first checkpoint among those and C2 the last, their sources are the change sets up to C1, the tree
// diff of C1 and C2, and the change sets from C2 on.
//
// # Invariants
//
//   - Every change of a key leaves a version in the next root, even if the net change is empty.
//   - A locator is a segment number and an offset. It never changes, and is never reused while the
//     store is open.
//   - The segment files cover the numbers from 1 to the last durable flush without gaps.
//   - The base is the oldest retained checkpoint. Later segments refer to a record at or before the
//     base only if the base's tree reaches that record, so compaction may drop all others.
//   - The runs cover the segments from 1 to the merged number without gaps, and store each value once.
//     If there are any, the base is at or before the merged number.
//   - The base run ends at or before the last durable checkpoint, from which a restart replays.
//
// # Concurrency
//
// Lookup, Prepare, Stage, StageVersion, Put, Delete, Publish, AdvanceCheckpoint, ShouldFlush, Flush and Close are the writer side:
// one goroutine at a time may call them. All other methods may be called from any goroutine. Diffs read an immutable
// view and take no lock that the writer uses. Get and GetWithProof share a mutex with the writer,
// and release it for I/O.
//
// docs/storage-format.md specifies the files.
package history

import (
	"errors"

	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

var (
	// ErrCorrupt is wrapped by every checksum, hash or decoding failure. The replica must be repaired.
	ErrCorrupt = segment.ErrCorrupt
	// ErrUnsupportedVersion reports intact data in a format that this build does not know.
	ErrUnsupportedVersion = segment.ErrUnsupportedVersion
	// ErrClosed reports use after Close.
	ErrClosed = segment.ErrClosed
	// ErrRootNotRetained reports an expired or unknown root.
	ErrRootNotRetained = errors.New("root is not retained")
	// ErrReversedRoots reports a diff whose target precedes its origin.
	ErrReversedRoots = errors.New("diff target precedes its origin")
)
