package history

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/maypok86/otter/v2"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	defaultMemoryBytes  = 1792 << 20
	defaultMaxOpenFiles = 8192
	minBlockTableBytes  = 64 << 20
	// The block tables of a day of runs take about 1% of the memory of their tree, and so do their fences. The
	// limits for each leave room for trees of three times their budget.
	treeBytesPerIndexByte = 32

	// A flush needs a processor only while it encodes. On a busy disk it then waits far longer for its syncs, which overlap.
	maxConcurrentFlushes, maxEncodingFlushes = 64, 8
	// Merges and compactions take half of the storage CPU of the writes, and wait as long for the disk. Stores with a backlog have twice as many slots in addition.
	minConcurrentCompactions, processorsPerCompaction = 2, 2
	// A merge holds a batch of segments in memory.
	memoryBytesPerCompaction = 384 << 20
	// footersPerMaintenanceInterval bounds the disk reads of verifyFooters, over all stores.
	footersPerMaintenanceInterval = 100
)

// Config configures an Environment. Zero fields take defaults.
type Config struct {
	// FS defaults to the operating system's filesystem.
	FS vfs.FS
	// MemoryBytes is the target for the live heap of all stores. Default: 1.75 GiB.
	MemoryBytes int64
	// The parts of MemoryBytes, by default 1/8, 5/8 and 1/4: the cache of internal tree nodes, segment
	// indexes and merged change sets; the live trees; and the memtables.
	CacheBytes, TreeBytes, UnflushedBytes int64
	// ExtraTreeBytes is available to the live trees in addition to their part of MemoryBytes.
	ExtraTreeBytes int64
	// MaxOpenFiles bounds the segment files that are open for reading. Default: 8,192.
	MaxOpenFiles int
	// ScrubPeriod is the time within which every stored byte is read and verified. Default: no scrub.
	ScrubPeriod time.Duration
	// JitterSeed determines the random factors of the flush thresholds. Nodes use different seeds, so
	// that the replicas of a shard do not flush together.
	JitterSeed uint64
	// GetRetention returns the retention period, or 0 if it is unknown, which is the default. It only guides the merges.
	GetRetention func() time.Duration
	// IsDiskLow makes expiry free smaller amounts of garbage. Default: false.
	IsDiskLow func() bool
	// GetWritableBytes returns how much of a disk's free space may be used before the node refuses writes. Default: all of it.
	GetWritableBytes func(vfs.DiskUsage) uint64
	// GetReserveBytes returns the space beyond the free one that FS has for files of ExpiryCategory. Default: none.
	GetReserveBytes func() uint64
	// Yield is called by merges after every few milliseconds of work, and may delay them. Default: no delay.
	Yield func(ctx context.Context, worked time.Duration)
	// Logger receives background failures. Default: discard.
	Logger *slog.Logger
}

// Environment holds the caches, budgets and background work that the stores of one node share.
type Environment struct {
	config Config
	policy policy
	files  *segment.FileCache
	cache  *otter.Cache[cacheKey, cacheEntry]
	blocks *blockCache

	symbolTables symbolTables
	mergeRate    mergeRateMeter

	// sealedBytes is the size of the memtables whose flush is waiting or running.
	sealedBytes atomic.Int64
	// mergeBacklogBytes is the sum of Store.mergeBacklogBytes.
	mergeBacklogBytes                                                 atomic.Int64
	flushTurn                                                         chan struct{}
	nextFlushAt                                                       time.Time // belongs to the holder of flushTurn
	flushSlots, compactionSlots, backlogSlots, readSlots, replaySlots chan struct{}
	encodingSlots                                                     chan struct{}
	diskQueue                                                         *diskQueue
	footerTicker                                                      *time.Ticker
	stop                                                              chan struct{}
	maintenance                                                       sync.WaitGroup

	storeCount, treeBytes, unflushedBytes atomic.Int64
	cacheHits, cacheMisses, bytesWritten  atomic.Uint64
	// replayWork is the sum of the stores' own.
	replayWork atomic.Int64
	// changeCount counts the published changes of the current maintenance interval.
	changeCount, changesPerSecond atomic.Int64

	flushCount, checkpointCount, compactionCount atomic.Uint64
	mergeCount                                   atomic.Uint64
	reservedDiskBytes                            atomic.Int64 // for the outputs of running merges
	scrubbedBytes, damageCount                   atomic.Uint64
	scrubbedAsOf                                 atomic.Pointer[time.Time]

	mutex       sync.Mutex          // Guards the fields below.
	stores      map[*Store]struct{} // nil after Close
	lastStoreID uint64
}

// cacheKey names a stored record, the fences of a run, a merged block by its segment, first ordinal and size,
// the changes from the start of a segment to a point, or a shared range by its segments and its index.
// A storeID is never reused, so a closed store's entries are unreachable. They stay, within the
// cache's budget, until they are evicted.
type cacheKey struct {
	storeID            uint64
	locator            tree.Locator
	mergedSetCount     int
	firstSegmentNumber uint32
	isSharedRange      bool
	runID              uint64
}

// cacheEntry holds one of a tree node, a section of a segment's index, a merged block and the fences of a run.
type cacheEntry struct {
	node    *tree.Node
	section []byte
	merged  *changeList
	fences  *fenceList
}

func weighCacheEntry(_ cacheKey, entry cacheEntry) uint32 {
	const overheadBytes = 128
	switch {
	case entry.node != nil:
		return uint32(entry.node.MemorySize() + overheadBytes)
	case entry.fences != nil:
		return uint32(len(entry.fences.encoded) + 4*len(entry.fences.offsets) + overheadBytes)
	case entry.merged != nil:
		return uint32(entry.merged.getMemoryBytes() + overheadBytes)
	}
	return uint32(len(entry.section) + overheadBytes)
}

// EnvironmentStats is a snapshot of node-wide counters.
type EnvironmentStats struct {
	StoreCount, OpenFileCount int
	// MemoryBytes is the size of the live trees and of the memtables that are not yet durable.
	CacheBytes, MemoryBytes                                  int64
	CacheHits, CacheMisses, BytesWritten, BytesRead          uint64
	FlushCount, CheckpointCount, CompactionCount, MergeCount uint64
	// DamageCount counts the stores in which damage was found.
	ScrubbedBytes, DamageCount uint64
	// ScrubbedAsOf is the start of the last complete pass of the scrub, or else of the Environment.
	ScrubbedAsOf time.Time
}

// NewEnvironment starts an Environment. The caller must Close it.
func NewEnvironment(config Config) *Environment { return newEnvironment(config, defaultPolicy) }

func newEnvironment(config Config, limits policy) *Environment {
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.MemoryBytes = cmp.Or(config.MemoryBytes, defaultMemoryBytes)
	config.CacheBytes = cmp.Or(config.CacheBytes, config.MemoryBytes/8) + config.ExtraTreeBytes/treeBytesPerIndexByte
	config.TreeBytes = cmp.Or(config.TreeBytes, config.MemoryBytes/8*5) + config.ExtraTreeBytes
	// From 16 KiB, where even internal nodes are evicted, to 2 MiB, where the trees fit.
	config.TreeBytes = failpoint.SelectLimit(config.TreeBytes, 16<<10<<(config.JitterSeed%8))
	config.UnflushedBytes = cmp.Or(config.UnflushedBytes, config.MemoryBytes/4)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.GetRetention == nil {
		config.GetRetention = func() time.Duration { return 0 }
	}
	if config.IsDiskLow == nil {
		config.IsDiskLow = func() bool { return false }
	}
	if config.GetReserveBytes == nil {
		config.GetReserveBytes = func() uint64 { return 0 }
	}
	if config.GetWritableBytes == nil {
		config.GetWritableBytes = func(usage vfs.DiskUsage) uint64 { return usage.AvailBytes }
	}
	compactionSlotCount := max(minConcurrentCompactions, min(runtime.GOMAXPROCS(0)/processorsPerCompaction, int(config.MemoryBytes/memoryBytesPerCompaction)))
	environment := &Environment{
		config: config,
		policy: limits,
		files:  segment.NewFileCache(config.FS, cmp.Or(config.MaxOpenFiles, defaultMaxOpenFiles), max(minBlockTableBytes, config.TreeBytes/treeBytesPerIndexByte)),
		cache: otter.Must(&otter.Options[cacheKey, cacheEntry]{
			MaximumWeight: uint64(config.CacheBytes),
			Weigher:       weighCacheEntry,
		}),
		blocks:          newBlockCache(config.MemoryBytes / 8),
		flushTurn:       make(chan struct{}, 1),
		encodingSlots:   make(chan struct{}, maxEncodingFlushes),
		flushSlots:      make(chan struct{}, maxConcurrentFlushes),
		compactionSlots: make(chan struct{}, compactionSlotCount),
		backlogSlots:    make(chan struct{}, 2*compactionSlotCount),
		replaySlots:     make(chan struct{}, maxReplayGoroutines),
		readSlots:       make(chan struct{}, min(max(3, runtime.GOMAXPROCS(0)/2), maxReadGoroutines)),
		footerTicker:    time.NewTicker(limits.maintenanceInterval / footersPerMaintenanceInterval),
		stop:            make(chan struct{}),
		stores:          map[*Store]struct{}{},
	}
	environment.diskQueue = newDiskQueue(environment.areFlushesBehind, environment.areMergesBehind)
	environment.scrubbedAsOf.Store(new(time.Now()))
	environment.maintenance.Go(environment.runMaintenance)
	if config.ScrubPeriod > 0 {
		environment.maintenance.Go(environment.runScrub)
	}
	return environment
}

func (e *Environment) runMaintenance() {
	ticker := time.NewTicker(e.policy.maintenanceInterval)
	defer ticker.Stop()
	for {
		select {
		case <-e.stop:
			return
		case now := <-ticker.C:
			e.blocks.clearIfUnused()
			e.mergeRate.finishInterval(e.policy.maintenanceInterval, e.areMergesBehind())
			e.changesPerSecond.Store((e.changesPerSecond.Load() + int64(float64(e.changeCount.Swap(0))/e.policy.maintenanceInterval.Seconds())) / 2)
			e.mutex.Lock()
			for store := range e.stores {
				store.releaseDurableMemtable(now)
				store.reportMergeBacklog(store.measureMergeBacklog())
				store.scheduleMaintenance(now)
				store.shrinkTree()
			}
			e.mutex.Unlock()
		}
	}
}

func (e *Environment) allocateStoreID() uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.lastStoreID++
	return e.lastStoreID
}

func (e *Environment) register(store *Store) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.stores == nil {
		return ErrClosed
	}
	e.stores[store] = struct{}{}
	e.storeCount.Store(int64(len(e.stores)))
	return nil
}

// unregister guarantees that no maintenance of store starts after it returns.
func (e *Environment) unregister(store *Store) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.stores, store)
	store.reportMergeBacklog(0)
	e.storeCount.Store(int64(len(e.stores)))
}

// Stats returns the current counters.
func (e *Environment) Stats() EnvironmentStats {
	openFileCount, bytesRead := e.files.GetUsage()
	return EnvironmentStats{
		StoreCount: int(e.storeCount.Load()), OpenFileCount: openFileCount,
		CacheBytes: int64(e.cache.WeightedSize()), MemoryBytes: e.treeBytes.Load() + e.unflushedBytes.Load(),
		CacheHits: e.cacheHits.Load(), CacheMisses: e.cacheMisses.Load(), BytesWritten: e.bytesWritten.Load(), BytesRead: bytesRead,
		FlushCount: e.flushCount.Load(), CheckpointCount: e.checkpointCount.Load(), CompactionCount: e.compactionCount.Load(),
		MergeCount: e.mergeCount.Load(), ScrubbedBytes: e.scrubbedBytes.Load(), DamageCount: e.damageCount.Load(), ScrubbedAsOf: *e.scrubbedAsOf.Load(),
	}
}

// Close closes the stores that are still open, whose writers must have stopped.
func (e *Environment) Close() (err error) {
	e.mutex.Lock()
	stores := slices.Collect(maps.Keys(e.stores))
	if e.stores != nil {
		close(e.stop)
	}
	e.stores = nil
	e.mutex.Unlock()
	e.maintenance.Wait()
	for _, store := range stores {
		err = errors.Join(err, store.Close())
	}
	return err
}
