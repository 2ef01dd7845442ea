package placement

import (
	"context"
	"maps"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// refreshState returns state, unless a report is based on a later version. It then returns a state of at least that version,
// which it fetches from the reporting node if necessary. Fresh reports must not be evaluated against an outdated placement.
func (a *Agent) refreshState(ctx context.Context, state *peerpb.ClusterState, reports nodeReports) (*peerpb.ClusterState, error) {
	newestID, newestVersion := uint32(0), state.Version
	for _, id := range slices.Sorted(maps.Keys(reports)) {
		if version := reports[id].StateVersion; version > newestVersion && !a.isLost(id) {
			newestID, newestVersion = id, version
		}
	}
	if newestID == 0 {
		return state, nil
	}
	if own := a.getState(); own.Version < newestVersion {
		address, _ := a.ResolveAddress(newestID)
		request := &peerpb.InspectNodeRequest{Target: &peerpb.NodeTarget{ClusterId: own.ClusterId, NodeId: newestID}, KnownVersion: own.Version}
		node, err := callOnce[peerpb.NodeInspection](ctx, a, address, inspectionTimeout, peerpb.Placement_InspectNode_FullMethodName, request)
		if err != nil {
			return nil, apierror.New(apierror.Unavailable, "node %d has metadata version %d, and cannot fetch version %d from node %d: %v",
				a.identity.Load().NodeID, own.Version, newestVersion, newestID, err)
		}
		a.publishState(node.State)
	}
	return a.getMemberState()
}
