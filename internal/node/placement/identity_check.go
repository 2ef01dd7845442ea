package placement

import (
	"bytes"
	"context"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

const (
	// maxSeedCheckInterval limits the backoff of a running node whose --join nodes have not confirmed its cluster.
	maxSeedCheckInterval = 16 * time.Second
	// siteCheckTimeout covers the handshakes with a distant site. It delays the start of a whole site while the link is cut.
	siteCheckTimeout   = 2 * time.Second
	siteCheckNodeCount = 3
)

// checkSoleClaimant fails if a process other than processID answers at one of addresses as node nodeID.
func (a *Agent) checkSoleClaimant(ctx context.Context, nodeID uint32, processID uint64, timeout time.Duration, addresses ...string) error {
	return a.checkClaimants(a.identifyNodes(ctx, addresses, timeout), nodeID, processID, "", false)
}

// checkClaimants fails if a process other than processID has answered as node nodeID, or as any member at advertisedAddress.
// If the node has registered that name already, the member must advertise it too: the name may still lead to an IP address from before a restart.
func (a *Agent) checkClaimants(responses map[string]*peerpb.IdentifyResponse, nodeID uint32, processID uint64, advertisedAddress string, isRegistered bool) error {
	for address, response := range responses {
		isClaimant := response.NodeId == nodeID || address == advertisedAddress && (!isRegistered || response.AdvertisedAddress == advertisedAddress)
		if isClaimant && response.ProcessId != processID && bytes.Equal(response.ClusterId, a.getState().ClusterId) {
			return apierror.New(apierror.ConditionFailed,
				"node %d is already running at %s: two processes cannot share an advertised address or a copy of one data directory", response.NodeId, address)
		}
	}
	return nil
}

func (a *Agent) hasConfiguredClusterID() bool { return a.config.ClusterID != [16]byte{} }

// selectListedAddresses returns those of addresses that this member knows as its cluster's. Its own --join list counts,
// since the first member of a new cluster knows the others only from that.
func (a *Agent) selectListedAddresses(addresses []string) []string {
	state, seeds := a.getState(), a.listCheckedSeeds()
	lostAddresses := listLostAddresses(state)
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		return findNodeByAddress(state, address) == 0 && !slices.Contains(seeds, address) && !slices.Contains(lostAddresses, address)
	})
}

// selectCluster returns the cluster that more than half of the --join list leads to. seeds is that list without this node's
// advertised address. An entry for this node is no evidence against a cluster, so it counts only for one that lists it.
func (a *Agent) selectCluster(seeds []string, responses map[string]*peerpb.IdentifyResponse) ([]byte, error) {
	var census rpc.ClusterCensus
	for address, response := range responses {
		census.AddAnswer(address, response.ClusterId, response.ListedAddresses)
	}
	otherSeeds := slices.DeleteFunc(slices.Clone(seeds), func(address string) bool { return responses[address].GetProcessId() == a.processID })
	allSeeds := seeds
	if slices.Contains(a.config.JoinAddresses, a.config.GRPCAddress) {
		allSeeds = append(slices.Clone(seeds), a.config.GRPCAddress)
	}
	for _, addresses := range [][]string{otherSeeds, allSeeds} {
		census.Addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
		if clusterID := census.SelectCluster(); clusterID != nil {
			return clusterID, nil
		}
	}
	return nil, census.ExplainFailure()
}

// hasRecordAt reports whether a member or a removed node has registered address.
func hasRecordAt(state *peerpb.ClusterState, address string) bool {
	return slices.ContainsFunc(state.Nodes, func(record *peerpb.NodeRecord) bool { return record.Node.GrpcAddress == address })
}

// listCheckedSeeds returns the other --join addresses without those of removed nodes, which anyone may have taken.
func (a *Agent) listCheckedSeeds() []string {
	state := a.getState()
	return slices.DeleteFunc(a.listOtherSeeds(), func(address string) bool {
		return hasRecordAt(state, address) && findNodeByAddress(state, address) == 0
	})
}

// isExcludedBy reports whether a node of this cluster has answered with the fence of a recovery that has lost this disk.
func (a *Agent) isExcludedBy(response *peerpb.IdentifyResponse) bool {
	current, identity := a.getFence(), a.identity.Load()
	return bytes.Equal(response.ClusterId, a.GetClusterID()) &&
		(isExcluded(response.Fence, current, identity) && !a.isLost(response.NodeId) || isOverruled(response.NodeId, response.Fence, current, identity))
}

// drawLostStandbyAddresses returns up to siteCheckNodeCount addresses of a standby site that a recovery has removed, and that has no new member.
func (a *Agent) drawLostStandbyAddresses() (addresses []string) {
	state, fence := a.getState(), a.getFence()
	if fence == nil {
		return nil
	}
	sites := listSites(state)
	for _, record := range state.Nodes {
		if isLostStandby(fence, record.Node.Id) && !slices.Contains(sites, getSite(record.Node)) {
			addresses = append(addresses, record.Node.GrpcAddress)
		}
	}
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses[:min(len(addresses), siteCheckNodeCount)]
}

// checkExclusion fails if the node at one of addresses has declared this disk lost.
func (a *Agent) checkExclusion(ctx context.Context, addresses []string) error {
	for _, response := range a.identifyNodes(ctx, addresses, siteCheckTimeout) {
		if a.isExcludedBy(response) {
			return newExcludedError(a.identity.Load().NodeID)
		}
	}
	return nil
}

// runLostStandbyChecks ends this node once a removed standby site has replaced its own. No other message passes between the two.
func (a *Agent) runLostStandbyChecks() {
	for wait.Sleep(a.ctx, siteCheckTimeout) {
		if err := a.checkExclusion(a.ctx, a.drawLostStandbyAddresses()); err != nil {
			a.reportFatal(err)
			return
		}
	}
}

// checkOtherSite fails if the other site has declared this disk lost. A lost site that starts again has its own quorums, and would
// serve until its first message crossed the link. A site that has a metadata leader did not just start, so its nodes do not wait.
func (a *Agent) checkOtherSite(ctx context.Context) error {
	state, ownID, lostAddresses := a.getState(), a.identity.Load().NodeID, a.drawLostStandbyAddresses()
	if state.Config.GetStandbySite() == "" && len(lostAddresses) == 0 {
		return nil
	}
	addresses := map[bool][]string{}
	for _, record := range listMembers(state) {
		if isRemote := a.IsRemote(record.Node.Id); record.Node.Id != ownID && !record.IsLost && len(addresses[isRemote]) < siteCheckNodeCount {
			addresses[isRemote] = append(addresses[isRemote], record.Node.GrpcAddress)
		}
	}
	for _, response := range a.identifyNodes(ctx, addresses[false], startupIdentifyTimeout) {
		if response.HasLeader && bytes.Equal(response.ClusterId, state.ClusterId) {
			return nil
		}
	}
	return a.checkExclusion(ctx, append(addresses[true], lostAddresses...))
}

// checkSeeds asks the --join nodes once. Config.ClusterID confirms the stored cluster, and so do one node of that cluster and a
// list that names only this process. It fails if the list names another cluster.
func (a *Agent) checkSeeds(ctx context.Context, timeout time.Duration) (isConfirmed bool, registeredAddresses []string, err error) {
	state, seeds := a.getState(), a.listCheckedSeeds()
	responses := a.identifyNodes(ctx, seeds, timeout)
	otherSeedCount := len(seeds)
	for _, response := range responses {
		if response.ProcessId == a.processID {
			response.ClusterId, otherSeedCount = nil, otherSeedCount-1 // The node cannot confirm itself.
		} else if bytes.Equal(response.ClusterId, state.ClusterId) {
			if a.isExcludedBy(response) {
				return false, nil, newExcludedError(a.identity.Load().NodeID)
			}
			isConfirmed = true
			if response.RegisteredAddress != "" {
				registeredAddresses = append(registeredAddresses, response.RegisteredAddress)
			}
		}
	}
	if isConfirmed || otherSeedCount == 0 || a.hasConfiguredClusterID() {
		return true, registeredAddresses, nil
	}
	if clusterID, err := a.selectCluster(seeds, responses); err == nil {
		return false, nil, apierror.New(apierror.ConditionFailed, "the data directory belongs to cluster %x, but the --join nodes %v belong to cluster %x",
			state.ClusterId, seeds, clusterID)
	}
	return false, nil, nil
}

// checkStoredIdentity runs before the node takes part in any Raft group. Peers that do not answer block a restart
// only with one replica, where the node could serve without any other; otherwise the check continues while the node runs.
func (a *Agent) checkStoredIdentity(ctx context.Context) error {
	if clusterID := a.identity.Load().ClusterID; a.hasConfiguredClusterID() && clusterID != a.config.ClusterID {
		return apierror.New(apierror.ConditionFailed, "the data directory belongs to cluster %x, but --cluster-id is %x", clusterID, a.config.ClusterID)
	}
	nodeID := a.identity.Load().NodeID
	record := getNode(a.getState(), nodeID)
	if record.State == nodeRemoved {
		return newRemovedError(nodeID)
	}
	if err := checkSite(a.getState(), record, a.describeSelf(nodeID)); err != nil {
		return err
	}
	if err := a.checkOtherSite(ctx); err != nil {
		return err
	}
	isConfirmed, addresses, err := a.checkSeeds(ctx, startupIdentifyTimeout)
	for loggedAt := (time.Time{}); err == nil && !isConfirmed && a.GetReplicaCount() == 1; {
		if time.Since(loggedAt) > waitLogInterval {
			loggedAt = time.Now()
			a.config.Logger.Warn("waiting for a --join node to confirm the data directory's cluster; if none can, start this node with --cluster-id",
				"cluster_id", hex.EncodeToString(a.GetClusterID()))
		}
		if !wait.Sleep(ctx, startupIdentifyTimeout) {
			return ctx.Err()
		}
		isConfirmed, addresses, err = a.checkSeeds(ctx, identifyTimeout)
	}
	if err != nil {
		return err
	}
	if !isConfirmed {
		a.startWorker(a.runSeedChecks)
	}
	addresses = slices.Compact(slices.Sorted(slices.Values(append(addresses, record.Node.GrpcAddress, a.config.GRPCAddress))))
	responses := a.identifyNodes(ctx, addresses, startupIdentifyTimeout)
	return a.checkClaimants(responses, nodeID, a.processID, a.config.GRPCAddress, record.Node.GrpcAddress == a.config.GRPCAddress)
}

// runSeedChecks repeats checkSeeds until it decides, or until a metadata quorum with other nodes has accepted this one.
func (a *Agent) runSeedChecks() {
	for interval := heartbeatInterval; wait.Sleep(a.ctx, interval); interval = min(2*interval, maxSeedCheckInterval) {
		if a.hasLeader() && len(a.getState().Metadata.Placement.NodeIds) > 1 {
			return
		}
		isConfirmed, _, err := a.checkSeeds(a.ctx, identifyTimeout)
		if err != nil {
			a.reportFatal(err)
		}
		if isConfirmed || err != nil {
			return
		}
	}
}
