package server

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/node/placement"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/replication/shard"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

const (
	// minFreeBytes allows for the blocks that a full filesystem still reports as free.
	minFreeBytes = 1 << 20
	// fullDiskLifetime is how long a disk counts as full after a report. It outlasts a lost report.
	fullDiskLifetime = 3 * maintenanceInterval
	// reportTimeout keeps an unreachable peer from delaying the next report.
	reportTimeout = maintenanceInterval / 2
	// peerDownTimeout is the silence after which a voter counts as down. It outlasts an election.
	peerDownTimeout = 2 * time.Second
)

func getReserveBytes(usage *vfs.DiskUsage) uint64 { return placement.GetReserveBytes(usage.TotalBytes) }

// isDiskLow reports whether less than twice the reserve is free. The margin lets the log release
// entries that only other replicas need before writes are refused.
func (n *node) isDiskLow() bool {
	usage := n.diskUsage.Load()
	return usage != nil && placement.LacksCopySpace(usage.AvailBytes, usage.TotalBytes)
}

// lacksBacklogSpace reports whether the segments that merges should have taken already exceed a quarter of the free space.
func (n *node) lacksBacklogSpace() bool {
	usage := n.diskUsage.Load()
	return usage != nil && uint64(n.history.GetMergeBacklogBytes()) > usage.AvailBytes/4
}

// isDiskLowNow is isDiskLow with a new measurement. A copy of a shard can fill the disk between two periodic ones.
func (n *node) isDiskLowNow() bool {
	usage, err := n.fs.GetDiskUsage(n.config.DataDirectory)
	return err == nil && placement.LacksCopySpace(n.getFreeBytes(usage), usage.TotalBytes)
}

// isDiskExhausted reports whether a write waits for space, or the next is likely to.
func (n *node) isDiskExhausted() bool {
	return n.fs.waiterCount.Load() > 0 || n.fullDisks.hasNoFreeSpace.Load()
}

// abandonShardFile lets a removed replica close on a full disk, and a snapshot's replay end. The deletion of their files then frees it.
func (n *node) abandonShardFile(path string) bool {
	name, isShardFile := strings.CutPrefix(path, n.getPath(shardsDirectory)+string(filepath.Separator))
	var shardIndex uint32
	_, err := fmt.Sscanf(name, "%d", &shardIndex)
	return isShardFile && err == nil && hasEnded(n.gates.started) && (n.host.GetGroup(shardIndex) == nil || n.shards.AbandonReplay(shardIndex, path))
}

// getReserveAccess lets a snapshot's last attempt use the whole reserve, since its end deletes the replica's old files.
// abandonShardFile has ended the attempts that need more space.
func (n *node) getReserveAccess(path string) reserveAccess {
	if name, isShardFile := strings.CutPrefix(path, n.getPath(shardsDirectory)+string(filepath.Separator)); !isShardFile {
		return logReserve
	} else if shard.IsSnapshotFile(name) {
		return wholeReserve
	}
	return noReserve
}

// sizeReserve keeps space for one copy of the largest shard's live data, and for some of the log.
func (n *node) sizeReserve() {
	usage := n.diskUsage.Load()
	logBytes := min(4*uint64(n.log.Stats().RetainedBytes), maxLogReserveBytes, getReserveBytes(usage)/2)
	n.reserve.setSize(int64(limitExpiryBytes(n.history.EstimateMaxLiveBytes(), usage)), int64(logBytes), n.isDiskLow())
}

func limitExpiryBytes(byteCount uint64, usage *vfs.DiskUsage) uint64 {
	return min(byteCount, usage.TotalBytes/4, placement.MaxReserveBytes)
}

// fullDisks records which of this node and its shard peers are short of space. A shard refuses writes
// only if its other replicas are no quorum, so one full disk costs no availability.
type fullDisks struct {
	mutex sync.Mutex // Serializes writers of byNode.
	// byNode is immutable, and nil until the first report.
	byNode atomic.Pointer[map[uint32]fullDisk]
	// hasNoFreeSpace is true if this node had less than minFreeBytes at the last measurement.
	hasNoFreeSpace atomic.Bool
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

// diskSpaceService implements the DiskSpace service.
type diskSpaceService struct {
	peerpb.UnimplementedDiskSpaceServer
	node *node
}

func (s diskSpaceService) ReportFullDisk(ctx context.Context, report *peerpb.FullDiskReport) (*peerpb.FullDiskResponse, error) {
	s.node.fullDisks.recordFullDisk(report)
	response := &peerpb.FullDiskResponse{}
	if !report.IsExhausted {
		return response, nil
	}
	for shardIndex, replica := range s.node.shards.ListReplicas() {
		if replica.GetStatus().IsLeader && slices.Contains(s.node.listDesiredNodes(shardIndex), report.NodeId) {
			retention := replica.GetStoreRetention()
			message := &peerpb.ShardRetention{Shard: shardIndex, Index: retention.Index, HorizonMs: retention.HorizonMs}
			for _, hold := range retention.Holds {
				message.Holds = append(message.Holds, &peerpb.ShardRetention_Hold{FromGeneration: hold.FromGeneration, ToGeneration: hold.ToGeneration, HorizonMs: hold.HorizonMs})
			}
			response.Retentions = append(response.Retentions, message)
		}
	}
	return response, nil
}

// adoptRetentions lets the local replicas expire what their leaders have, although they cannot append the entries that say so.
func (n *node) adoptRetentions(response *peerpb.FullDiskResponse) {
	for _, message := range response.Retentions {
		retention := shard.Retention{Index: message.Index, HorizonMs: message.HorizonMs}
		for _, hold := range message.Holds {
			retention.Holds = append(retention.Holds, history.Hold{FromGeneration: hold.FromGeneration, ToGeneration: hold.ToGeneration, HorizonMs: hold.HorizonMs})
		}
		if replica := n.shards.GetReplica(message.Shard); replica != nil {
			replica.SetStoreRetention(retention)
		}
	}
}

// checkQuorumSpace returns disk_full if the shard's quorum needs a node without space. Space
// includes the reserve if mayUseReserve.
func (n *node) checkQuorumSpace(shardIndex uint32, mayUseReserve bool) error {
	disks := n.fullDisks.byNode.Load()
	if disks == nil {
		return nil
	}
	nodeIDs, now := n.agent.GetTopology().Shards[shardIndex].NodeIds, time.Now()
	// During a move, the quorum is not that of the desired nodes.
	if group := n.host.GetGroup(shardIndex); group != nil {
		nodeIDs = group.GetMembers().Voters
	}
	var fullNodeIDs []uint32
	for _, id := range nodeIDs {
		if disk := (*disks)[id]; now.Before(disk.expiresAt) && (disk.isExhausted || !mayUseReserve) {
			fullNodeIDs = append(fullNodeIDs, id)
		}
	}
	if len(fullNodeIDs) == 0 {
		return nil
	}
	if 2*len(fullNodeIDs) >= len(nodeIDs) {
		return apierror.New(apierror.DiskFull, "shard %d is on nodes %v, and the free disk space of nodes %v is below the reserve", shardIndex, nodeIDs, fullNodeIDs)
	}
	return n.checkLiveQuorumSpace(shardIndex, fullNodeIDs)
}

// checkLiveQuorumSpace returns disk_full if the voters that are live and have space are no quorum, and
// would be one with fullNodeIDs. Only a leader or a candidate knows which voters are live. A full node
// decides only while it leads, because otherwise the others may have formed a quorum without it.
func (n *node) checkLiveQuorumSpace(shardIndex uint32, fullNodeIDs []uint32) error {
	ownID, group := n.identity.NodeID, n.host.GetGroup(shardIndex)
	if group == nil {
		return nil
	}
	if status := group.GetStatus(); !status.Serving || !status.IsLeader && (status.Leader != 0 || slices.Contains(fullNodeIDs, ownID)) {
		return nil
	}
	voters := group.GetMembers().Voters
	var downNodeIDs []uint32
	usableCount := 0
	for _, id := range voters {
		switch {
		case slices.Contains(fullNodeIDs, id):
		case id != ownID && n.host.GetPeerSilence(id) > peerDownTimeout:
			downNodeIDs = append(downNodeIDs, id)
		default:
			usableCount++
		}
	}
	if 2*usableCount > len(voters) || 2*len(downNodeIDs) >= len(voters) {
		return nil
	}
	return apierror.New(apierror.DiskFull, "shard %d has voters %v; nodes %v are down, and the free disk space of nodes %v is below the reserve",
		shardIndex, voters, downNodeIDs, fullNodeIDs)
}

// getFreeBytes omits what expiry needs beyond the preallocated file, so a shorter retention can always free a disk that history has filled.
func (n *node) getFreeBytes(usage vfs.DiskUsage) uint64 {
	expiryBytes := limitExpiryBytes(n.history.EstimateExpiryBytes(), &usage)
	return usage.AvailBytes - min(expiryBytes-min(expiryBytes, n.reserve.getHeldBytes()), usage.AvailBytes)
}

// getWritableBytes returns the free space above the reserve.
func (n *node) getWritableBytes(usage vfs.DiskUsage) uint64 {
	freeBytes := n.getFreeBytes(usage)
	return freeBytes - min(getReserveBytes(&usage), freeBytes)
}

// measureDiskSpace updates diskUsage and isDiskFull.
func (n *node) measureDiskSpace() {
	usage, err := n.fs.GetDiskUsage(n.config.DataDirectory)
	if err != nil {
		n.fail(err)
	}
	n.fullDisks.hasNoFreeSpace.Store(usage.AvailBytes < minFreeBytes)
	usage.AvailBytes = n.getFreeBytes(usage)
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
		if nodeIDs := slices.Concat(placement.NodeIds, placement.LeavingNodeIds); slices.Contains(nodeIDs, ownID) {
			for _, id := range nodeIDs {
				peerIDs[id] = true
			}
		}
	}
	delete(peerIDs, ownID)
	ctx, cancel := context.WithTimeout(rpc.WithClusterID(ctx, n.identity.ClusterID[:]), reportTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for id := range peerIDs {
		address, found := n.agent.ResolveAddress(id)
		if !found {
			continue
		}
		calls.Go(func() {
			if connection, err := n.reportPool.Get(address); err == nil {
				if response, err := peerpb.NewDiskSpaceClient(connection).ReportFullDisk(rpc.WithNodeID(ctx, id), report); err != nil {
					n.reportPool.Reset(address, connection)
				} else {
					n.adoptRetentions(response)
				}
			}
		})
	}
	calls.Wait()
}
