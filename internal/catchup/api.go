// Package catchup answers requests for diff pages.
package catchup

import (
	"log/slog"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/history"
	"github.com/fourwinds-freight/rootdiff/internal/wire"
)

// Shard is a local replica.
type Shard interface {
	GetStore() *history.Store
	GetClockMs() uint64
	ReportReadError(error)
	AwaitPosition(position wire.Position, done func(error))
	ReadCurrentRoot(done func(wire.Root, error))
}

// Config configures a Service.
type Config struct {
	GetShard         func(shard uint32) (Shard, error)
	GetCommitLatency func() time.Duration
	CacheBytes       int64
	Logger           *slog.Logger
}

// Result is an answer. Its byte slices are shared and immutable.
type Result = *rootdiffv1.PageReadResult

// Stats is a snapshot of a Service's counters.
type Stats struct {
	ConsumerCount, QueuedRequestCount, BulkWorkerLimit   int
	UndeliveredBytes, CacheBytes                         int64
	LivePages, BulkPages, SharedPages, ReadaheadPages    uint64
	BytesServed, NodesRead, ChangeEntriesRead, BytesRead uint64
	ResnapshotCount, OverloadedCount, ReadErrorCount     uint64
}

// Service answers page requests.
type Service struct{}

// Consumer is one stream of requests.
type Consumer struct{}

// NewService returns an idle Service.
func NewService(config Config) *Service { return &Service{} }

// OpenConsumer registers a stream.
func (s *Service) OpenConsumer(deliver func(id uint64, result Result)) *Consumer { return &Consumer{} }

// Close stops the workers.
func (s *Service) Close() {}

// Stats returns the counters.
func (s *Service) Stats() Stats { return Stats{} }

// Submit answers each request exactly once.
func (c *Consumer) Submit(requests []*rootdiffv1.PageRead) {}

// Release reports that results with a total len(Changes) of byteCount were sent.
func (c *Consumer) Release(byteCount int) {}

// Close drops the consumer's requests.
func (c *Consumer) Close() {}
