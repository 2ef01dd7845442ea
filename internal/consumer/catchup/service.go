package catchup

import (
	"cmp"
	"log/slog"
	"sync"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// Shard is a local replica. Its callbacks may run on any goroutine; those of this package do not block.
type Shard interface {
	GetStore() *history.Store
	GetClockMs() uint64
	// GetAgeMs returns a lower bound of the real time since the shard clock, which stops during a slow commit, was at stampMs.
	// isKnown is false if the bound may be far too low.
	GetAgeMs(stampMs uint64) (ageMs uint64, isKnown bool)
	// GetRecoveryGeneration returns the generation at which the shard last continued after a lost quorum, or 0.
	GetRecoveryGeneration() uint64
	// CheckSlot returns slot_closed unless slot may get the roots that were published before the call.
	CheckSlot(slot wire.SlotID) error
	GetRetention() wire.RetentionPolicy
	// ReportReadError receives each failure to read the store.
	ReportReadError(error)
	// AwaitPosition calls done once the published root is at or past position, or with an error after
	// at most timeout.
	AwaitPosition(position wire.Position, timeout time.Duration, done func(error))
	// ReadCurrentRoot calls done with a published root that covers every acknowledged write.
	ReadCurrentRoot(done func(wire.Root, error))
}

// Standby serves the requests with is_standby_only.
type Standby interface {
	// AwaitGeneration calls done once the standby site has stored generation, or at once if shard has no standby replica.
	AwaitGeneration(shard uint32, generation uint64, done func(error))
	// GetLossGeneration returns the generation of the shard's last recovery, up to the one at recoveryGeneration, that may have lost
	// a root which the standby site had stored, or 0.
	GetLossGeneration(shard uint32, recoveryGeneration uint64) uint64
}

// Config configures a Service.
type Config struct {
	// GetShard returns a serving replica, or the error with which to answer the request.
	GetShard func(shard uint32) (Shard, error)
	// GetMinimumDepth returns the minimum write-back depth of a shard's writes after generation, or 0 if it is unknown.
	GetMinimumDepth func(shard uint32, generation uint64) uint8
	Standby         Standby
	// Scheduler runs the reads that are not inline.
	Scheduler *admission.Scheduler
	// CacheBytes bounds the page cache.
	CacheBytes int64
	// MaxUndeliveredBytes is the node's budget for results that are not yet released. Beyond it, each
	// consumer is limited to one small page.
	MaxUndeliveredBytes int64
	Logger              *slog.Logger
}

// Result is the answer to one request. Its byte slices are shared and immutable.
type Result = *rootdiffv1.PageReadResult

// Stats is a snapshot of a Service's gauges and counters.
type Stats struct {
	ConsumerCount, QueuedRequestCount int
	UndeliveredBytes, CacheBytes      int64
	// LivePages and BulkPages count delivered pages, and SharedPages those that needed no read of their
	// own.
	LivePages, BulkPages, SharedPages                    uint64
	BytesServed, NodesRead, ChangeEntriesRead, BytesRead uint64
	ResnapshotCount, OverloadedCount, ReadErrorCount     uint64
}

// Service answers the page requests of one node. When idle it has no goroutine and no timer.
type Service struct {
	config Config
	// turns counts the running tasks of the scheduler.
	turns sync.WaitGroup

	mutex    sync.Mutex // Guards the fields below.
	isClosed bool
	// inlineCount is the number of live pages that are being read on their callers' goroutines.
	inlineCount int
	// reservedBytes sums the page sizes of the running tasks, of which any number may wait for one read.
	reservedBytes int64
	cache         pageCache
	stats         Stats
}

// NewService returns an idle Service.
func NewService(config Config) *Service {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	s := &Service{config: config}
	s.cache = pageCache{entries: map[string]*cacheEntry{}, byChanges: map[history.ChangesID]*cacheEntry{}, maxBytes: config.CacheBytes}
	return s
}

// Close waits for the reads in progress on workers. Requests that are still queued get no answer.
func (s *Service) Close() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.turns.Wait()
}

// Stats returns the current gauges and counters.
func (s *Service) Stats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats := s.stats
	stats.CacheBytes = s.cache.bytes
	return stats
}
