package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/membership"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/observer"
	"github.com/fourwinds-freight/rootdiff/internal/replication/transport"
	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
)

const (
	defaultMaxLogBytes = 4 << 30
	maxWorkerCount     = 8
	coresPerWorker     = 4
)

// Config holds the dependencies of a Host. Close the Host before its Log and Transport.
type Config struct {
	NodeID NodeID
	Log    *raftlog.Log
	// Transport must not be started; NewHost starts it.
	Transport transport.Transport
	Machines  MachineFactory
	// PreserveEntries may be nil. It precedes Machines.Retire, with the machine closed, and returns once discarding log
	// loses no version, or ctx has ended. In that case, or after a crash, the next start calls it again.
	PreserveEntries func(ctx context.Context, log RemovedLog)
	// Load receives the queueing delays, and sets the batch window. It may be nil.
	Load observer.Load
	// Health receives the delays and the peers' reports. While it has a problem, the node gives its leaderships
	// away. It may be nil.
	Health observer.Health
	Logger *slog.Logger
	// OnFatal is called at most once, on its own goroutine, when the node can no
	// longer acknowledge writes. Every replica has then stopped or is stopping.
	OnFatal func(error)
	// MaxLogBytes is the log size up to which entries are kept for an absent or
	// lagging follower, which needs a snapshot beyond it. The default is 4 GiB.
	MaxLogBytes int64
	// IsDiskLow may be nil, and must not block. While it returns true, no old entries are kept for
	// another replica, so that a slow rebuild cannot fill the disk and stop the node's writes.
	IsDiskLow func() bool
	// IsDiskExhausted may be nil, and must not block. While it returns true, no leadership transfer relies on this node's vote.
	IsDiskExhausted func() bool
	// TrustSoleVoter says that writes are promised to one disk only, as in a cluster with one replica per shard. The first
	// of two voters then continues without the second in any group; see sole_voter.go.
	TrustSoleVoter bool
	// GetLocation may be nil if no two nodes fail together, and must not block.
	GetLocation func(NodeID) membership.Location
	// IsRemote reports whether a node is in another site than this one. It may be nil, and must not block.
	IsRemote func(NodeID) bool
	// IsRefusable reports whether another leader could have refused the retry of a request in the entry data; see force.go.
	// If it is nil, every proposal is refusable.
	IsRefusable func(group GroupID, data []byte) bool
}

// timestamp is a host's wall time at its start plus the monotonic time since, in nanoseconds.
type timestamp int64

// Host runs the Raft groups of one node. It is safe for concurrent use.
type Host struct {
	config    Config
	scheduler scheduler
	startTime time.Time
	workers   []*worker

	// groups is copied on write, under mutex.
	groups atomic.Pointer[map[GroupID]*Group]
	// lastHeard maps a NodeID to the *atomic.Int64 timestamp of its latest packet.
	lastHeard  sync.Map
	drainUntil atomic.Int64

	mutex  sync.Mutex // Guards record, and serialises the writers of groups.
	record nodeRecord

	// hasRestarted is true once groups has every replica in the log.
	hasRestarted atomic.Bool

	// stopped is done, with a cause, after Close or a fatal error.
	stopped     context.Context
	cancel      context.CancelCauseFunc
	failOnce    sync.Once
	openWorkers sync.WaitGroup

	sendingSnapshots, sendingRemoteSnapshots, receivingSnapshots atomic.Int32
	counters                                                     struct {
		proposals, slowProposals, elections, snapshotsSent, snapshotsReceived, damaged, diverged, truncatedEntries atomic.Uint64
	}
}

// NewHost restarts the groups in the log, and returns once the machine of MetadataGroup, if it has a
// replica here, is open. The other machines open in the background.
func NewHost(config Config) (*Host, error) {
	live := newLiveScheduler(config.Transport)
	workerCount := min(maxWorkerCount, (runtime.GOMAXPROCS(0)+coresPerWorker-1)/coresPerWorker)
	restarted := make(chan struct{})
	host, err := newHost(config, live, workerCount, rand.Uint64(), func() { close(restarted) })
	if err != nil {
		return nil, err
	}
	live.start(host.workers)
	config.Transport.Start(peerHandler{host})
	if err := host.waitFor(restarted); err != nil {
		_ = host.Close()
		return nil, err
	}
	return host, nil
}

func newHost(config Config, scheduler scheduler, workerCount int, seed uint64, onRestarted func()) (*Host, error) {
	if config.NodeID == 0 || config.NodeID > MaxNodeID {
		return nil, fmt.Errorf("node ID %d is outside [1, %d]", config.NodeID, MaxNodeID)
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Load, config.Health = cmp.Or[observer.Load](config.Load, observer.Idle{}), cmp.Or[observer.Health](config.Health, observer.Idle{})
	config.MaxLogBytes = cmp.Or(config.MaxLogBytes, failpoint.SelectLimit[int64](defaultMaxLogBytes, 3<<20))
	h := &Host{config: config, scheduler: scheduler, startTime: scheduler.getTime()}
	h.groups.Store(&map[GroupID]*Group{})
	records, err := h.loadRecords()
	if err != nil {
		return nil, err
	}
	if err := h.markUnprovenReplicas(records, rand.New(rand.NewPCG(seed, uint64(workerCount)))); err != nil {
		return nil, err
	}
	h.stopped, h.cancel = context.WithCancelCause(context.Background())
	h.openWorkers.Add(workerCount)
	for index := range workerCount {
		h.workers = append(h.workers, newWorker(h, rand.New(rand.NewPCG(seed, uint64(index)))))
	}
	restarting := newCountdown(func() {
		h.hasRestarted.Store(true)
		onRestarted()
	})
	for _, id := range slices.Sorted(maps.Keys(records)) {
		w, done := h.getWorker(id), restarting.add()
		w.post(func() { w.restartGroup(id, records[id], done) })
	}
	restarting.finish()
	return h, nil
}

// loadRecords decodes the log's metadata.
func (h *Host) loadRecords() (map[GroupID]replicaRecord, error) {
	log := h.config.Log
	var err error
	h.record, err = decodeNodeRecord(log.GetNodeMetadata())
	if err != nil {
		return nil, fmt.Errorf("node record: %w", err)
	}
	records := map[GroupID]replicaRecord{}
	for _, id := range log.ListGroups() {
		record, err := decodeReplicaRecord(log.GetGroup(id).GetMetadata())
		if err != nil {
			return nil, fmt.Errorf("record of group %d: %w", id, err)
		}
		if owner := record.id.GetNodeID(); owner != h.config.NodeID {
			return nil, fmt.Errorf("record of group %d: expected node %d, actual %d", id, h.config.NodeID, owner)
		}
		records[id] = record
	}
	return records, nil
}

func validateNodes(nodes []NodeID) error {
	sorted := slices.Sorted(slices.Values(nodes))
	if len(nodes) == 0 || sorted[0] == 0 || sorted[len(nodes)-1] > MaxNodeID || len(slices.Compact(sorted)) != len(nodes) {
		return fmt.Errorf("expected one or more distinct node IDs in [1, %d], actual %v", MaxNodeID, nodes)
	}
	return nil
}

// SetDesiredNodes sets the nodes that should host a group; nodes[0] is the
// preferred leader. It has an effect wherever the group's leader is, so call it on
// every node. version orders a group's lists: a leader ignores one that is older than
// the list behind the group's last change. standbyNodes get a replica without a vote.
// An invalid list is logged and ignored.
func (h *Host) SetDesiredNodes(group GroupID, version uint64, nodes []NodeID, standbyNodes ...NodeID) {
	desired := placement{version, slices.Clone(nodes), slices.Clone(standbyNodes)}
	if err := cmp.Or(validateNodes(nodes), validateNodes(desired.listHosts())); err != nil {
		h.config.Logger.Error("ignoring desired nodes", "group", group, "error", err)
		return
	}
	w := h.getWorker(group)
	w.post(func() { w.placements[group] = desired })
}

// GetGroup returns the local replica of a group, or nil. It takes no lock.
func (h *Host) GetGroup(id GroupID) *Group { return (*h.groups.Load())[id] }

// ListGroups returns the local replicas in order of ID.
func (h *Host) ListGroups() []*Group {
	return slices.SortedFunc(maps.Values(*h.groups.Load()), func(a, b *Group) int { return cmp.Compare(a.id, b.id) })
}

// setGroup publishes a handle, or withdraws it if group is nil.
func (h *Host) setGroup(id GroupID, group *Group) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	groups := maps.Clone(*h.groups.Load())
	groups[id] = group
	if group == nil {
		delete(groups, id)
	}
	h.groups.Store(&groups)
}

// Close stops every replica, and flushes and closes its machine. It returns the
// fatal error, if there was one.
func (h *Host) Close() error {
	h.stop(ErrClosed)
	h.openWorkers.Wait()
	h.scheduler.stop()
	if err := context.Cause(h.stopped); err != ErrClosed { //nolint:errorlint // A fatal error may wrap ErrClosed.
		return err
	}
	return nil
}

// Stats returns the current gauges and counters.
func (h *Host) Stats() Stats {
	stats := Stats{
		ProposalCount: h.counters.proposals.Load(), SlowProposalCount: h.counters.slowProposals.Load(), ElectionCount: h.counters.elections.Load(),
		TruncatedEntryCount: h.counters.truncatedEntries.Load(),
		SnapshotsSent:       h.counters.snapshotsSent.Load(), SnapshotsReceived: h.counters.snapshotsReceived.Load(),
		DamagedReplicaCount: h.counters.damaged.Load(), DivergedReplicaCount: h.counters.diverged.Load(),
	}
	for _, group := range *h.groups.Load() {
		status := group.GetStatus()
		stats.GroupCount++
		if status.IsLeader {
			stats.LeaderCount++
		}
		if !status.Serving && !status.IsLearner {
			stats.StalledCount++
		}
	}
	for _, w := range h.workers {
		stats.BatchWindow = max(stats.BatchWindow, time.Duration(w.batchWindow.Load()))
	}
	return stats
}

func (h *Host) getWorker(id GroupID) *worker { return h.workers[id%uint32(len(h.workers))] }

func (h *Host) getRecord() nodeRecord {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.record
}

func (h *Host) getUptime() time.Duration { return h.scheduler.getTime().Sub(h.startTime) }

func (h *Host) getTimestamp() timestamp {
	return timestamp(h.startTime.UnixNano() + int64(h.getUptime()))
}

func (h *Host) convertTimestamp(t timestamp) time.Time {
	return h.startTime.Add(time.Duration(int64(t) - h.startTime.UnixNano()))
}

// appendToLog calls onDurable after the batch is durable, or else fails the host.
func (h *Host) appendToLog(batch *raftlog.Batch, onDurable func()) {
	h.config.Log.Append(batch, func(err error) {
		if err != nil {
			h.fail(fmt.Errorf("write-ahead log: %w", err))
			return
		}
		onDurable()
	})
}

func (h *Host) waitFor(finished <-chan struct{}) error {
	select {
	case <-finished:
		return nil
	case <-h.stopped.Done():
		return context.Cause(h.stopped)
	}
}

func (h *Host) stop(cause error) {
	h.cancel(cause)
	for _, w := range h.workers {
		h.scheduler.wakeWorker(w)
	}
}

// fail stops the host permanently, unless it has stopped already.
func (h *Host) fail(err error) {
	h.failOnce.Do(func() {
		h.stop(err)
		if !errors.Is(context.Cause(h.stopped), err) {
			return
		}
		h.config.Logger.Error("replication has stopped", "error", err)
		if h.config.OnFatal != nil {
			h.scheduler.startTask(func() { h.config.OnFatal(err) })
		}
	})
}

func (h *Host) isDiskLow() bool { return h.config.IsDiskLow != nil && h.config.IsDiskLow() }
