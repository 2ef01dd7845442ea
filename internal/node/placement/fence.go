package placement

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// A recovery forces groups to continue without their majority. If that majority returned, it would take the higher term and
// overwrite their logs. So the survivors first store a fence, and nodes are peers only within one recovery epoch.
//
// Two nodes that find their epochs different exchange their fences. A node adopts a later fence if that lists its disk, and
// otherwise exits with its files untouched. A fence covers every earlier one: no node that was declared lost returns.

const (
	fenceExchangeTimeout = 5 * time.Second
	// fenceExchangeInterval spaces the exchanges that the refused calls of one address cause.
	fenceExchangeInterval = 500 * time.Millisecond
)

// currentFence is immutable. fence is nil before the first recovery.
type currentFence struct {
	fence    *peerpb.RecoveryFence
	lifetime context.Context
	end      context.CancelFunc
}

// fenceState is the part of an Agent that concerns its fence.
type fenceState struct {
	current atomic.Pointer[currentFence]
	// mutex serializes the writers of the membership file and of current, and orders a change of the fence with the start of a force.
	mutex sync.Mutex
	// forceCount is the number of running calls of ForceGroups.
	forceCount atomic.Int32
	// keepsStandbyEntries is the KeepsStandbyRoots of the metadata group's latest force on this node.
	keepsStandbyEntries atomic.Bool
	// exchangeAddresses has the addresses with which an exchange runs, or has ended within fenceExchangeInterval.
	exchangeAddresses sync.Map
}

func (s *fenceState) setFence(fence *peerpb.RecoveryFence) {
	next := &currentFence{fence: fence}
	next.lifetime, next.end = context.WithCancel(context.Background())
	if previous := s.current.Swap(next); previous != nil {
		previous.end()
	}
}

func (a *Agent) getFence() *peerpb.RecoveryFence { return a.fence.current.Load().fence }

func (a *Agent) isLost(nodeID uint32) bool {
	return slices.Contains(a.getFence().GetLostNodeIds(), nodeID)
}

// GetRecoveryEpoch returns the epoch that the node names to its peers. A connection to a peer must deliver nothing once lifetime has ended.
func (a *Agent) GetRecoveryEpoch() (epoch uint64, lifetime context.Context) {
	current := a.fence.current.Load()
	return current.fence.GetEpoch(), current.lifetime
}

// CheckRecoveryEpoch refuses an authenticated peer of another epoch, and starts to exchange fences with it. It does not block.
func (a *Agent) CheckRecoveryEpoch(epoch uint64, callerAddress string) error {
	if _, err := a.getMemberState(); err != nil {
		return err
	}
	expected := a.getFence().GetEpoch()
	if epoch == expected {
		a.recordCaller(callerAddress)
		return nil
	}
	if _, isRunning := a.fence.exchangeAddresses.LoadOrStore(callerAddress, true); !isRunning {
		a.startWorker(func() {
			if err := a.exchangeFences(a.ctx, callerAddress); err != nil {
				a.config.Logger.Debug("exchanging recovery fences failed", "address", callerAddress, "error", err)
			}
			time.AfterFunc(fenceExchangeInterval, func() { a.fence.exchangeAddresses.Delete(callerAddress) })
		})
	}
	return newEpochError(expected, epoch)
}

func newEpochError(expected, actual uint64) error {
	return apierror.New(apierror.Unavailable, "expected recovery epoch %d, actual %d", expected, actual)
}

func (a *Agent) describeFence() *peerpb.FenceExchange {
	return &peerpb.FenceExchange{ClusterId: a.GetClusterID(), NodeId: a.identity.Load().NodeID, Fence: a.getFence()}
}

func (a *Agent) exchangeFences(ctx context.Context, address string) error {
	response, err := callOnce[peerpb.FenceExchange](ctx, a, address, fenceExchangeTimeout, peerpb.Placement_ExchangeFence_FullMethodName, a.describeFence())
	if err != nil {
		return err
	}
	return a.adoptFence(response.NodeId, response.Fence)
}

func (s peerService) ExchangeFence(_ context.Context, request *peerpb.FenceExchange) (*peerpb.FenceExchange, error) {
	if err := s.checkCluster(request.ClusterId); err != nil {
		return nil, err
	}
	if err := s.agent.adoptFence(request.NodeId, request.Fence); err != nil {
		return nil, err
	}
	return s.agent.describeFence(), nil
}

// adoptFence ignores a sender that is lost. If both sides of a partition were recovered, each continues alone unless isOverruled.
func (a *Agent) adoptFence(senderID uint32, received *peerpb.RecoveryFence) error {
	a.fence.mutex.Lock()
	defer a.fence.mutex.Unlock()
	current, identity := a.getFence(), a.identity.Load()
	next := mergeFences(current, received)
	switch {
	case next == current || a.isLost(senderID):
		return nil
	case isExcluded(next, current, identity):
		a.reportFatal(newExcludedError(identity.NodeID))
		return apierror.New(apierror.Unavailable, "node %d is stopping", identity.NodeID)
	case a.firstSavedState != nil && a.host.Load() == nil:
		return apierror.New(apierror.Unavailable, "node %d has not stored its identity yet", identity.NodeID)
	}
	if err := a.writeMembership(a.getState(), next); err != nil {
		return fmt.Errorf("save recovery epoch %d: %w", next.Epoch, err)
	}
	a.fence.setFence(next)
	a.config.Logger.Warn("entered a new recovery epoch", "recovery_epoch", next.Epoch, "lost_node_ids", next.LostNodeIds)
	return nil
}

// isExcluded reports whether fence is later than current, and does not list the disk of identity.
func isExcluded(fence, current *peerpb.RecoveryFence, identity *Identity) bool {
	return fence.GetEpoch() > current.GetEpoch() && !isSurvivor(fence, identity)
}

func isSurvivor(fence *peerpb.RecoveryFence, identity *Identity) bool {
	diskID, isListed := fence.GetSurvivors()[identity.NodeID]
	return isListed && diskID == identity.DiskID
}

// isLostStandby reports whether fence has lost a node that was outside the primary site.
func isLostStandby(fence *peerpb.RecoveryFence, nodeID uint32) bool {
	return slices.Contains(fence.GetLostNodeIds(), nodeID) && !slices.Contains(fence.GetLostPrimaryNodeIds(), nodeID)
}

// isOverruled reports whether senderID, which current has lost as a standby node, has since replaced the primary site of identity.
// The removal of a standby site yields to a failover, in whichever order they ran, so the result depends on no clock.
func isOverruled(senderID uint32, received, current *peerpb.RecoveryFence, identity *Identity) bool {
	return isLostStandby(current, senderID) && !isSurvivor(received, identity) &&
		slices.ContainsFunc(received.GetLostPrimaryNodeIds(), func(id uint32) bool { return !slices.Contains(current.LostNodeIds, id) })
}

func newExcludedError(nodeID uint32) error {
	return apierror.New(apierror.ConditionFailed,
		`this disk of node %d is no survivor of "rootdiff cluster recover"; its files are unchanged. Empty its data directory to join as a new node`, nodeID)
}

// mergeFences returns a fence that covers both, which is current unless received adds to it. Only concurrent recoveries need a third one.
func mergeFences(current, received *peerpb.RecoveryFence) *peerpb.RecoveryFence {
	earlier, later := received, current
	if received.GetEpoch() > current.GetEpoch() {
		earlier, later = current, received
	}
	lostIDs := uniteIDs(earlier.GetLostNodeIds(), later.GetLostNodeIds())
	if len(lostIDs) == len(later.GetLostNodeIds()) && (earlier.GetEpoch() < later.GetEpoch() || len(lostIDs) == len(earlier.GetLostNodeIds())) {
		return later
	}
	merged := &peerpb.RecoveryFence{
		Epoch: later.Epoch + 1, Survivors: maps.Clone(later.Survivors),
		LostNodeIds: lostIDs, ReplacedNodeIds: uniteIDs(earlier.ReplacedNodeIds, later.ReplacedNodeIds),
		LostPrimaryNodeIds: uniteIDs(earlier.LostPrimaryNodeIds, later.LostPrimaryNodeIds),
	}
	maps.DeleteFunc(merged.Survivors, func(id uint32, _ uint64) bool { return slices.Contains(lostIDs, id) })
	return merged
}

// uniteIDs returns the distinct elements of lists in ascending order.
func uniteIDs(lists ...[]uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// saveMembership stores state with the node's identity and fence.
func (a *Agent) saveMembership(state *peerpb.ClusterState) error {
	a.fence.mutex.Lock()
	defer a.fence.mutex.Unlock()
	return a.writeMembership(state, a.getFence())
}

// writeMembership requires fence.mutex.
func (a *Agent) writeMembership(state *peerpb.ClusterState, fence *peerpb.RecoveryFence) error {
	identity := a.identity.Load()
	return a.directory.writeMembership(&peerpb.MembershipFile{NodeId: identity.NodeID, DiskId: identity.DiskID, State: state, Fence: fence})
}

// markLostNodes starts the removal of the nodes that fence has lost. The planner replaces their replicas without the repair grace.
func (d *draft) markLostNodes(fence *peerpb.RecoveryFence) {
	for _, id := range fence.GetLostNodeIds() {
		if record := getNode(d.ClusterState, id); record != nil && !record.IsLost {
			lost := d.editNode(id)
			lost.IsLost, lost.MayHoldTokenLease, lost.HasReplacedLeaseHolder = true, false, false
			if lost.State != nodeRemoved {
				lost.State = nodeRemoving
			}
			d.replaceLostSites()
		}
	}
}

func listLostAddresses(state *peerpb.ClusterState) (addresses []string) {
	for _, record := range state.Nodes {
		if record.IsLost {
			addresses = append(addresses, record.Node.GrpcAddress)
		}
	}
	return addresses
}

// omitLostNodes keeps clients and relays from the lost nodes, which may still run. A list with no other node stays unchanged.
func omitLostNodes(topology *rootdiffv1.Topology, state *peerpb.ClusterState) {
	topology.LostAddresses = listLostAddresses(state)
	if len(topology.LostAddresses) == 0 {
		return
	}
	selectSurvivors := func(ids []uint32) []uint32 {
		return slices.DeleteFunc(slices.Clone(ids), func(id uint32) bool { return getNode(state, id).GetIsLost() })
	}
	if relayIDs := selectSurvivors(topology.RelayNodeIds); len(relayIDs) > 0 {
		topology.RelayNodeIds = relayIDs
	}
	for shard, placement := range topology.Shards {
		nodeIDs, leavingIDs := selectSurvivors(placement.NodeIds), selectSurvivors(placement.LeavingNodeIds)
		if len(nodeIDs) == 0 {
			nodeIDs, leavingIDs = leavingIDs, nil
		}
		if len(nodeIDs) > 0 {
			topology.Shards[shard] = &rootdiffv1.ShardPlacement{NodeIds: nodeIDs, LeavingNodeIds: leavingIDs}
		}
	}
}
