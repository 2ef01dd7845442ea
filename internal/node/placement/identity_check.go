package placement

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// maxSeedCheckInterval limits the backoff of a running node whose --join nodes have not confirmed its cluster.
const maxSeedCheckInterval = 16 * time.Second

// checkSoleClaimant fails if a process other than processID answers at one of addresses as node nodeID.
func (a *Agent) checkSoleClaimant(ctx context.Context, nodeID uint32, processID uint64, timeout time.Duration, addresses ...string) error {
	return a.checkClaimants(a.identifyNodes(ctx, addresses, timeout), nodeID, processID, "")
}

// checkClaimants fails if a process other than processID has answered as node nodeID, or as any member at advertisedAddress.
func (a *Agent) checkClaimants(responses map[string]*peerpb.IdentifyResponse, nodeID uint32, processID uint64, advertisedAddress string) error {
	for address, response := range responses {
		if bytes.Equal(response.ClusterId, a.getState().ClusterId) && response.ProcessId != processID && (response.NodeId == nodeID || address == advertisedAddress) {
			return apierror.New(apierror.ConditionFailed,
				"node %d is already running at %s: two processes cannot share an advertised address or a copy of one data directory", response.NodeId, address)
		}
	}
	return nil
}

// countClusterVotes gives each cluster ID one vote per --join node in responses, and one more if that cluster has
// a member at this node's address.
func countClusterVotes(responses map[string]*peerpb.IdentifyResponse) map[string]int {
	votes := map[string]int{}
	for _, response := range responses {
		if response.IsMemberAddress {
			votes[string(response.ClusterId)] = 1
		}
	}
	for _, response := range responses {
		if len(response.ClusterId) > 0 {
			votes[string(response.ClusterId)]++
		}
	}
	return votes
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

// checkSeeds asks the --join nodes once. One of the stored cluster confirms it, and so does a list that names only
// this process. Another cluster needs more votes than half the list, since a single address may have been reused.
func (a *Agent) checkSeeds(ctx context.Context, timeout time.Duration) (isConfirmed bool, registeredAddresses []string, err error) {
	state, seeds := a.getState(), a.listCheckedSeeds()
	responses := a.identifyNodes(ctx, seeds, timeout)
	seeds = slices.DeleteFunc(seeds, func(address string) bool { return responses[address].GetProcessId() == a.processID })
	maps.DeleteFunc(responses, func(address string, _ *peerpb.IdentifyResponse) bool { return !slices.Contains(seeds, address) })
	for _, response := range responses {
		if bytes.Equal(response.ClusterId, state.ClusterId) && response.RegisteredAddress != "" {
			registeredAddresses = append(registeredAddresses, response.RegisteredAddress)
		}
	}
	votes := countClusterVotes(responses)
	if len(seeds) == 0 || votes[string(state.ClusterId)] > 0 {
		return true, registeredAddresses, nil
	}
	for address, response := range responses {
		if votes[string(response.ClusterId)] > len(seeds)/2 {
			return false, nil, apierror.New(apierror.ConditionFailed, "the data directory belongs to cluster %x, but --join node %s belongs to cluster %x",
				state.ClusterId, address, response.ClusterId)
		}
	}
	return false, nil, nil
}

// needsSeedConfirmation reports whether the node could serve without any other, although neither its address nor
// its --join list connects it with the stored cluster.
func (a *Agent) needsSeedConfirmation() bool {
	state := a.getState()
	return state.Config.ReplicaCount == 1 &&
		!slices.ContainsFunc(append(a.listOtherSeeds(), a.config.GRPCAddress), func(address string) bool { return hasRecordAt(state, address) })
}

// checkStoredIdentity runs before the node takes part in any Raft group. Peers that do not answer block a restart
// only if needsSeedConfirmation; otherwise the check continues while the node runs.
func (a *Agent) checkStoredIdentity(ctx context.Context) error {
	nodeID := a.identity.Load().NodeID
	record := getNode(a.getState(), nodeID)
	if record.State == nodeRemoved {
		return newRemovedError(nodeID)
	}
	isConfirmed, addresses, err := a.checkSeeds(ctx, startupIdentifyTimeout)
	for loggedAt := (time.Time{}); err == nil && !isConfirmed && a.needsSeedConfirmation(); {
		if time.Since(loggedAt) > waitLogInterval {
			loggedAt = time.Now()
			a.config.Logger.Warn("the data directory knows neither this node's address nor any --join address; waiting for a --join node to confirm its cluster")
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
	return a.checkClaimants(a.identifyNodes(ctx, addresses, startupIdentifyTimeout), nodeID, a.processID, a.config.GRPCAddress)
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
