package placement

import (
	"context"
	"fmt"
	"slices"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

const maxStopReasons = 20

// checkSafeToStop asks the affected nodes directly, so the answer is fresh. It needs the metadata group only if a node of stopping is silent.
func (a *Agent) checkSafeToStop(ctx context.Context, stopping []uint32) (*rootdiffv1.SafeToStopResponse, error) {
	state, err := a.getMemberState()
	if err != nil {
		return nil, err
	}
	if len(stopping) == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "node_ids is empty")
	}
	for _, id := range stopping {
		if _, err := findMember(state, id); err != nil {
			return nil, err
		}
	}
	affected, reports := a.pollAffectedNodes(ctx, state, stopping)
	refreshed, err := a.refreshState(ctx, state, reports)
	if err != nil {
		return nil, err
	}
	if refreshed != state {
		state = refreshed
		affected, reports = a.pollAffectedNodes(ctx, state, stopping)
	}
	reasons := findStopReasons(affected, reports, stopping)
	hasMetadataLeader := indexReports(reports)[multiraft.MetadataGroup].leader != nil
	for _, id := range stopping {
		if reports[id] == nil && !hasMetadataLeader {
			reasons = append(reasons, fmt.Sprintf("the groups of node %d are unknown, because neither it nor a metadata leader answers node %d", id, a.identity.Load().NodeID))
		}
		for _, replica := range reports[id].GetReplicas() {
			if reports[id].StateVersion > state.Version && isInPrimarySite(state, id) && !slices.ContainsFunc(affected, func(r *peerpb.PlacementRecord) bool { return r.Group == replica.Group }) {
				reasons = append(reasons, fmt.Sprintf("%s is moving to node %d", nameGroup(replica.Group), id))
			}
		}
	}
	if len(reasons) > maxStopReasons {
		reasons = append(reasons[:maxStopReasons], fmt.Sprintf("and %d more", len(reasons)-maxStopReasons))
	}
	return &rootdiffv1.SafeToStopResponse{IsSafe: len(reasons) == 0, Reasons: reasons}, nil
}

// pollAffectedNodes returns the groups that stopping hosts in state, and the reports of their hosts and of the metadata group's.
func (a *Agent) pollAffectedNodes(ctx context.Context, state *peerpb.ClusterState, stopping []uint32) ([]*peerpb.PlacementRecord, nodeReports) {
	affected := slices.DeleteFunc(listGroups(state), func(record *peerpb.PlacementRecord) bool {
		return !slices.ContainsFunc(stopping, func(id uint32) bool { return isHostedOn(record, id) })
	})
	ids, probedIDs := slices.Concat(stopping, listHosts(state.Metadata)), map[uint32][]uint32{}
	for _, record := range affected {
		remaining := slices.DeleteFunc(listHosts(record), func(id uint32) bool { return slices.Contains(stopping, id) })
		ids = append(ids, remaining...)
		for index, id := range remaining {
			probedIDs[id] = append(probedIDs[id], slices.Concat(remaining[:index], remaining[index+1:])...)
		}
	}
	reports := nodeReports{}
	a.pollReports(ctx, reports, ids, probedIDs)
	return affected, reports
}

// findStopReasons returns a reason for each group that could not commit without stopping, in its present
// configuration or in the one that it is moving to. No configuration between them needs more.
func findStopReasons(groups []*peerpb.PlacementRecord, reports nodeReports, stopping []uint32) (reasons []string) {
	observations := indexReports(reports)
	for _, record := range groups {
		observed := observations[record.Group]
		var reason string
		switch {
		case observed.leader == nil:
			reason = "has no leader"
		case observed.leader.CommitProblem != "" && !slices.Contains(stopping, observed.leaderID):
			reason = "cannot commit: " + observed.leader.CommitProblem
		default:
			for _, voters := range [][]uint32{observed.leader.Voters, observed.leader.OutgoingVoters, record.Placement.NodeIds} {
				if reason == "" && len(voters) > 0 {
					reason = describeQuorumLoss(voters, observed, reports, stopping)
				}
			}
		}
		if reason != "" {
			reasons = append(reasons, nameGroup(record.Group)+" "+reason)
		}
	}
	return reasons
}

// describeQuorumLoss returns "" if voters without stopping include a quorum that is current, intact, able to
// append and connected.
func describeQuorumLoss(voters []uint32, observed groupObservation, reports nodeReports, stopping []uint32) string {
	quorum := len(voters)/2 + 1
	// A desired node that is not a voter yet becomes one only when it is current.
	remaining := slices.DeleteFunc(slices.Clone(voters), func(id uint32) bool {
		isVoter := slices.Contains(observed.leader.Voters, id) || slices.Contains(observed.leader.OutgoingVoters, id)
		return slices.Contains(stopping, id) || reports[id] == nil || isVoter && !observed.isCurrent(id)
	})
	if len(remaining) < quorum {
		return fmt.Sprintf("needs %d current voters of nodes %v and would have %d", quorum, voters, len(remaining))
	}
	for _, defect := range []struct {
		description string
		isPresent   func(id uint32) bool
	}{
		{"has damaged or incomplete history on", func(id uint32) bool { return observed.historyProblems[id] != "" }},
		{"would depend on the full disks of", func(id uint32) bool { return reports[id].IsDiskFull }},
		{"would depend on the unhealthy", func(id uint32) bool { return reports[id].HealthProblem != "" }},
	} {
		defectiveIDs := slices.DeleteFunc(slices.Clone(remaining), func(id uint32) bool { return !defect.isPresent(id) })
		remaining = slices.DeleteFunc(remaining, defect.isPresent)
		if len(remaining) < quorum {
			return fmt.Sprintf("%s nodes %v", defect.description, defectiveIDs)
		}
	}
	for _, candidateID := range remaining {
		connectedIDs := slices.DeleteFunc(slices.Clone(remaining), func(id uint32) bool {
			return slices.Contains(reports[candidateID].UnreachableNodeIds, id) || slices.Contains(reports[id].UnreachableNodeIds, candidateID)
		})
		if len(connectedIDs) >= quorum {
			return ""
		}
	}
	return fmt.Sprintf("would depend on nodes %v, which cannot reach each other", remaining)
}
