package history

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// Store is the state and history of one shard. Lock order: Environment.mutex, mutex, viewMutex.
type Store struct {
	environment *Environment
	id          uint64
	directory   string
	// lastLinkedNumber is the last segment that OpenLinked found, and 0 after Open.
	lastLinkedNumber uint32

	view                      atomic.Pointer[view] // replaced under viewMutex
	writeBackDeleteGeneration atomic.Uint64
	horizonMs                 atomic.Uint64
	holds                     atomic.Pointer[holdList]
	pinnedHorizonMs           atomic.Pointer[uint64]
	damage                    atomic.Pointer[error]
	isPartial                 atomic.Bool
	isClosed                  atomic.Bool
	closed                    chan struct{} // closed by Close; ends the waits of background work
	runningFlushCount         atomic.Int32
	mergeBacklogBytes         atomic.Int64 // as of the last maintenance interval

	hasPendingCheckpoint atomic.Bool
	// replayWork is that of the active memtable, whose first publish was at replayWorkStartedAt.
	replayWork          atomic.Int64
	replayWorkStartedAt atomic.Pointer[time.Time]

	listOwnerScrubTasks atomic.Pointer[func() []ScrubTask]

	// These fields belong to the writer.
	active   memtable
	interval interval
	// checkpointJitter is memtable.flushJitter for checkpoints. It lasts for the whole interval, or the lowest of many draws would end each.
	checkpointJitter float64
	// lastStagedKeyCount sizes the next key table, so that it need not grow.
	lastStagedKeyCount int
	lastFlush          *flush
	isReplaying        bool // the tree has not reached the current root yet, so it must not become a checkpoint

	// mutex guards what Get shares with the writer.
	mutex            sync.Mutex
	staging          *stagingArea // nil if no key is prepared
	tree             *tree.Tree
	loader           nodeLoader
	treeBytes        int64 // as last reported to the environment
	unevictableBytes int64 // treeBytes after an eviction that missed its target, or 0
	hasEvictedNodes  bool
	err              error // once set, the tree is unusable

	// viewMutex is never held during I/O.
	viewMutex     sync.Mutex
	lastDurableAt time.Time
	frozenCount   int
	obsoleteFiles []*segment.File // replaced by a merge or compaction, and deleted when no Frozen is open

	minOverdueBytes *int64 // belongs to measureMergeBacklog; nil before its first result

	catalogEnd  catalogEnd   // belongs to the running flush
	symbolTable trainedTable // belongs to the running flush
	maintenance maintenanceState
	erasure     erasureState
	background  sync.WaitGroup
}

// Stats describes one Store.
type Stats struct {
	// MemoryBytes is the size of the memtables.
	DiskBytes, MemoryBytes, KeyCount int64
	SegmentCount, RunCount           int
}

// Stats returns the current figures.
func (s *Store) Stats() Stats {
	current := s.view.Load()
	stats := Stats{MemoryBytes: current.active.getMemoryBytes(), KeyCount: int64(current.active.KeyCount), SegmentCount: len(current.files), RunCount: len(current.runs)}
	for _, run := range current.runs {
		stats.DiskBytes += run.fileBytes
	}
	for _, file := range current.files {
		stats.DiskBytes += file.fileBytes
	}
	for _, table := range current.sealed {
		stats.MemoryBytes += table.getMemoryBytes()
	}
	return stats
}

// GetNodeChangeRate returns the changes per second that all stores of the Environment have published recently.
func (s *Store) GetNodeChangeRate() float64 { return float64(s.environment.changesPerSecond.Load()) }

// GetCurrentRoot returns the last published root: initially the empty root at position (0, 0).
func (s *Store) GetCurrentRoot() wire.Root { return s.view.Load().active.Root }

// SetHorizon refuses the roots superseded before clockMs from now on. Their space is reclaimed
// later, in the background. The horizon never moves back and is not stored: set it again after Open.
func (s *Store) SetHorizon(clockMs uint64) {
	for {
		previous := s.horizonMs.Load()
		if clockMs <= previous || s.horizonMs.CompareAndSwap(previous, clockMs) {
			return
		}
	}
}

// SetWriteBackDeleteGeneration names the last generation with a delete of a depth above 0. A diff from before it compares no trees,
// which know no depth for a deleted key. It is not stored: set it again after Open.
func (s *Store) SetWriteBackDeleteGeneration(generation uint64) {
	s.writeBackDeleteGeneration.Store(generation)
}

// HasSupersededRoots reports whether a root other than the current one is retained.
func (s *Store) HasSupersededRoots() bool {
	active := &s.view.Load().active
	return active.Root.Position != wire.Position{} && active.ClockMs >= s.horizonMs.Load()
}

// updateView publishes a modified copy of the current view.
func (s *Store) updateView(modify func(next *view)) {
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	next := *s.view.Load()
	modify(&next)
	s.view.Store(&next)
}

// Close waits for running flushes, including their callbacks, and discards unflushed writes.
func (s *Store) Close() error {
	if s.isClosed.Swap(true) {
		return nil
	}
	s.environment.unregister(s)
	close(s.closed)
	s.background.Wait()

	s.mutex.Lock()
	s.err, s.tree, s.staging = ErrClosed, tree.New(), nil
	s.reportTreeBytes()
	s.mutex.Unlock()

	last := s.view.Load()
	s.clearReplayWork()
	s.environment.unflushedBytes.Add(-s.active.getMemoryBytes())
	for _, table := range last.sealed {
		if table.Number > last.getDurableNumber() {
			s.environment.unflushedBytes.Add(-table.getMemoryBytes())
		}
	}
	for _, file := range last.listFiles() {
		file.Close()
	}
	// The directory may be replaced after Close, so a Frozen that closes later must delete nothing.
	s.viewMutex.Lock()
	obsoleteFiles := s.obsoleteFiles
	s.obsoleteFiles = nil
	s.viewMutex.Unlock()
	return s.deleteFiles(obsoleteFiles)
}
