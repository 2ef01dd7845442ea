package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/peerpb"
)

const (
	// maxReserveBytes leaves room to flush what is in memory and to compact.
	maxReserveBytes = 4 << 30
	// fullDiskLifetime is how long a disk counts as full after a report. It outlasts a lost report.
	fullDiskLifetime = 3 * maintenanceInterval
	// reportTimeout keeps an unreachable peer from delaying the next report.
	reportTimeout = maintenanceInterval / 2
)

func getReserveBytes(usage *vfs.DiskUsage) uint64 { return min(usage.TotalBytes/20, maxReserveBytes) }

// fullDisks records which of this node and its shard peers are short of space. A shard refuses writes
// only if its other replicas are no quorum, so one full disk costs no availability.
type fullDisks struct {
	peerpb.UnimplementedDiskSpaceServer
	mutex sync.Mutex // Serializes writers of byNode.
	// byNode is immutable, and nil until the first report.
	byNode atomic.Pointer[map[uint32]fullDisk]
}

type fullDisk struct {
	expiresAt   time.Time
	isExhausted bool
}

func (f *fullDisks) recordFullDisk(report *peerpb.FullDiskReport) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	next := map[uint32]fullDisk{}
	if previous := f.byNode.Load(); previous != nil {
		maps.Copy(next, *previous)
	}
	next[report.NodeId] = fullDisk{time.Now().Add(fullDiskLifetime), report.IsExhausted}
	f.byNode.Store(&next)
}

func (f *fullDisks) ReportFullDisk(_ context.Context, report *peerpb.FullDiskReport) (*peerpb.FullDiskResponse, error) {
	f.recordFullDisk(report)
	return &peerpb.FullDiskResponse{}, nil
}

// checkQuorumSpace returns disk_full unless a majority of the shard's nodes has space, which
// includes the reserve if mayUseReserve.
func (n *node) checkQuorumSpace(shardIndex uint32, mayUseReserve bool) error {
	disks := n.fullDisks.byNode.Load()
	if disks == nil {
		return nil
	}
	nodeIDs, now := n.agent.GetTopology().Shards[shardIndex].NodeIds, time.Now()
	var fullNodeIDs []uint32
	for _, id := range nodeIDs {
		if disk := (*disks)[id]; now.Before(disk.expiresAt) && (disk.isExhausted || !mayUseReserve) {
			fullNodeIDs = append(fullNodeIDs, id)
		}
	}
	if 2*len(fullNodeIDs) < len(nodeIDs) {
		return nil
	}
	return apierror.New(apierror.DiskFull, "shard %d is on nodes %v, and the free disk space of nodes %v is below the reserve", shardIndex, nodeIDs, fullNodeIDs)
}

// measureDiskSpace updates diskUsage and isDiskFull.
func (n *node) measureDiskSpace() {
	usage, err := n.fs.GetDiskUsage(n.config.DataDirectory)
	if err != nil {
		n.fail(err)
	}
	n.diskUsage.Store(&usage)
	isFull := usage.AvailBytes < getReserveBytes(&usage) || n.fs.waiterCount.Load() > 0
	if n.isDiskFull.Swap(isFull) != isFull {
		n.logger.Warn("free disk space crossed the reserve", "is_full", isFull, "free_bytes", usage.AvailBytes, "reserve_bytes", getReserveBytes(&usage))
	}
}

// reportFullDisk tells this node and its shard peers that its disk is full.
func (n *node) reportFullDisk(ctx context.Context) {
	ownID := n.identity.NodeID
	report := &peerpb.FullDiskReport{NodeId: ownID, IsExhausted: n.fs.waiterCount.Load() > 0}
	n.fullDisks.recordFullDisk(report)
	peerIDs := map[uint32]bool{}
	for _, placement := range n.agent.GetTopology().GetShards() {
		if slices.Contains(placement.NodeIds, ownID) {
			for _, id := range slices.Concat(placement.NodeIds, placement.LeavingNodeIds) {
				peerIDs[id] = true
			}
		}
	}
	delete(peerIDs, ownID)
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for id := range peerIDs {
		address, found := n.agent.ResolveAddress(id)
		if !found {
			continue
		}
		calls.Go(func() {
			if connection, err := n.reportPool.Get(address); err == nil {
				if _, err := peerpb.NewDiskSpaceClient(connection).ReportFullDisk(ctx, report); err != nil {
					n.reportPool.Reset(address, connection)
				}
			}
		})
	}
	calls.Wait()
}
