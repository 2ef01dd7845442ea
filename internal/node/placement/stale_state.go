package placement

import (
	"bytes"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// A node pulls the state from the members that it knows. If all of those are gone, the nodes that joined while it was down must
// make themselves known, or a recovery through it would take their replicas for lost. So they call the members that may lack a
// metadata leader, and a node without one adds an unknown caller to its seeds. A recovery also asks the command's endpoints,
// and one that finds no metadata quorum through a node that has just started waits for those calls.

// maxProbeCount is about the most calls per gossipInterval in a cluster without a metadata leader. In a larger one, a stale node knows enough members.
const maxProbeCount = 16

// discoveryTimeout lets the others notice an outage of the metadata group, and then call ten members each.
const discoveryTimeout = livenessTimeout + 10*gossipInterval

// runMemberProbes calls up to one member per gossipInterval: on the metadata leader a silent one, and during an outage of that group any.
func (a *Agent) runMemberProbes() {
	var pendingIDs []uint32
	for wait.Sleep(a.ctx, gossipInterval) {
		var reports nodeReports
		if l := a.leader.Load(); l != nil {
			reports = l.getReports(time.Now())
			a.silentNodeIDs.Store(new(l.drawSilentNodeIDs(time.Now())))
		} else if time.Since(*a.lastSyncedAt.Load()) < livenessTimeout || rand.IntN(max(countMembers(a.getState()), 1)) >= maxProbeCount {
			continue
		}
		state := a.getState()
		hasReport := func(id uint32) bool { return reports[id] != nil }
		if pendingIDs = slices.DeleteFunc(pendingIDs, hasReport); len(pendingIDs) == 0 {
			pendingIDs = slices.DeleteFunc(slices.Concat(splitMembers(state, a.identity.Load().NodeID)), hasReport)
			rand.Shuffle(len(pendingIDs), func(i, j int) { pendingIDs[i], pendingIDs[j] = pendingIDs[j], pendingIDs[i] })
		}
		if len(pendingIDs) == 0 {
			continue
		}
		target := &peerpb.NodeTarget{ClusterId: state.ClusterId, NodeId: pendingIDs[0]}
		pendingIDs = pendingIDs[1:]
		if address, found := a.ResolveAddress(target.NodeId); found {
			a.startWorker(func() { // Only the arrival of the call matters.
				_, _ = callOnce[peerpb.NodeReport](a.ctx, a, address, gossipTimeout, peerpb.Placement_GetReport_FullMethodName, target)
			})
		}
	}
}

// recordCaller takes the advertised address of an authenticated peer in the same recovery epoch.
func (a *Agent) recordCaller(address string) {
	if !a.hasLeader() && address != "" && findNodeByAddress(a.getState(), address) == 0 {
		a.unknownPeerAddress.Store(&address)
	}
}

// listSeedAddresses returns the addresses that may lead to the cluster although no member in the state has them.
func (a *Agent) listSeedAddresses() []string {
	if address := a.unknownPeerAddress.Load(); address != nil && !a.hasLeader() {
		return append(slices.Clip(a.config.JoinAddresses), *address)
	}
	return a.config.JoinAddresses
}

// getDiscoveryEnd returns when the members that this node does not know have had time to call it, or the zero time if it has
// reached a metadata leader since its start.
func (a *Agent) getDiscoveryEnd() time.Time {
	startedAt := *a.lastSyncedAt.Load()
	if a.tokenLease.syncedAt.Load() != nil {
		return time.Time{}
	}
	return startedAt.Add(discoveryTimeout)
}

// fetchNewestState returns the newest state of this node, its seeds and the request's endpoints. It leaves the members to the survey.
func (r *recovery) fetchNewestState(ctx context.Context) *peerpb.ClusterState {
	own, fence := r.getState(), r.getFence()
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.request.Endpoints, r.listSeedAddresses()))))
	newest, responses := own, r.identifyNodes(ctx, addresses, inspectionTimeout)
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, address := range slices.Sorted(maps.Keys(responses)) {
		response := responses[address]
		if !bytes.Equal(response.ClusterId, own.ClusterId) || getNode(own, response.NodeId).GetNode().GetGrpcAddress() == address {
			continue
		}
		calls.Go(func() {
			request := &peerpb.InspectNodeRequest{Target: r.newTarget(response.NodeId), KnownVersion: own.Version}
			node, err := callOnce[peerpb.NodeInspection](ctx, r.Agent, address, inspectionTimeout, peerpb.Placement_InspectNode_FullMethodName, request)
			// A node that has joined the lost side of an earlier recovery has states that no survivor shares.
			if err != nil || r.isLost(response.NodeId) || isExcluded(fence, node.Fence, &Identity{NodeID: response.NodeId, DiskID: node.DiskId}) {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if node.State.GetVersion() > newest.Version {
				newest = node.State
			}
		})
	}
	calls.Wait()
	return newest
}
