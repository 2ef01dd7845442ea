package placement

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/node/placement/planner"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

const (
	// Up to maxPolledNodes, Status asks every node directly; beyond it, only if the heartbeats show no failure.
	maxPolledNodes = 16
	// statusForwardTimeout leaves time to answer without the leader if that is silent.
	statusForwardTimeout = 2 * time.Second
)

// getStatus asks the metadata leader, or else polls the nodes in this node's copy of the state.
func (a *Agent) getStatus(ctx context.Context, request *rootdiffv1.StatusRequest) (*rootdiffv1.StatusResponse, error) {
	state, err := a.getMemberState()
	if err != nil {
		return nil, err
	}
	l := a.getCurrentLeader()
	if l == nil || isForwarded(ctx) {
		timeout := statusForwardTimeout
		if deadline, found := ctx.Deadline(); found {
			timeout = min(timeout, time.Until(deadline)/2)
		}
		response, err := tryLeader(ctx, a, timeout, rootdiffv1.Admin_Status_FullMethodName, request,
			func(l *leader, ctx context.Context, request *rootdiffv1.StatusRequest) (*rootdiffv1.StatusResponse, error) {
				return a.collectStatus(ctx, a.getState(), l, request)
			})
		if err == nil || isForwarded(ctx) {
			return response, err
		}
	}
	return a.collectStatus(ctx, state, l, request)
}

// collectStatus is healthy only on reports from after the call, because an earlier heartbeat may be that of a process that has ended.
func (a *Agent) collectStatus(ctx context.Context, state *peerpb.ClusterState, l *leader, request *rootdiffv1.StatusRequest) (*rootdiffv1.StatusResponse, error) {
	reports := nodeReports{}
	if l != nil && countMembers(state) > maxPolledNodes {
		response, err := a.completeStatus(ctx, state, l, request, l.getReports(time.Now()))
		if !response.GetIsHealthy() {
			return response, err
		}
		reports = l.renewReports(ctx, state)
	}
	return a.completeStatus(ctx, state, l, request, reports)
}

// renewReports polls every member. For one that is too slow, it takes a heartbeat that was sent during the poll.
func (l *leader) renewReports(ctx context.Context, state *peerpb.ClusterState) nodeReports {
	reports, earliest := nodeReports{}, time.Now().Add(getBatchWindow(state))
	l.agent.pollReports(ctx, reports, listMemberIDs(state), nil)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for id, h := range l.heartbeats {
		if reports[id] == nil && h.isLive(time.Now()) && h.receivedAt.After(earliest) {
			reports[id] = h.report
		}
	}
	return reports
}

func listMemberIDs(state *peerpb.ClusterState) (ids []uint32) {
	for _, record := range listMembers(state) {
		ids = append(ids, record.Node.Id)
	}
	return ids
}

// completeStatus polls the members that reports lacks.
func (a *Agent) completeStatus(ctx context.Context, state *peerpb.ClusterState, l *leader, request *rootdiffv1.StatusRequest, reports nodeReports) (*rootdiffv1.StatusResponse, error) {
	ids := listMemberIDs(state)
	a.pollReports(ctx, reports, ids, nil)
	state, err := a.refreshState(ctx, state, reports)
	if err != nil {
		return nil, err
	}
	var addedIDs []uint32
	for _, record := range listMembers(state) {
		if !slices.Contains(ids, record.Node.Id) {
			addedIDs = append(addedIDs, record.Node.Id)
		}
	}
	a.pollReports(ctx, reports, addedIDs, nil)
	response := buildStatus(state, reports, request.AllShards)
	if state.GetIsUnconfirmed() {
		response.Problems = append(response.Problems, wire.UnconfirmedMetadataNotice)
	}
	if l != nil {
		response.Problems = append(response.Problems, l.groups.ListProblems()...)
	}
	// A node that has answered has a more recent figure than its last heartbeat.
	isSilentStandby := func(node *rootdiffv1.NodeStatus) bool { return node.IsStandby && !node.IsLive }
	if standby := response.Standby; standby != nil && slices.ContainsFunc(response.Nodes, isSilentStandby) {
		lag, isUnknown := time.Duration(0), true
		if l != nil {
			lag, isUnknown = l.estimateStandbyLag(state, time.Now())
		}
		standby.LagMs, standby.IsLagUnknown = max(standby.LagMs, uint64(lag.Milliseconds())), standby.IsLagUnknown || isUnknown
	}
	return response, nil
}

func buildGroupStatus(record *peerpb.PlacementRecord, observed groupObservation, reports nodeReports) *rootdiffv1.GroupStatus {
	contents := cmp.Or(observed.leader, observed.largest)
	status := &rootdiffv1.GroupStatus{
		Shard: record.Group, Leader: observed.leaderID, WriteRate: observed.writeRate, KeyCount: contents.GetKeyCount(), DiskBytes: contents.GetDiskBytes(),
		NodeIds: record.Placement.NodeIds, LeavingNodeIds: record.Placement.LeavingNodeIds, StandbyNodeIds: record.StandbyNodeIds,
	}
	for _, id := range observed.leader.GetCaughtUp() {
		if observed.isCurrent(id) {
			status.CaughtUpNodeIds = append(status.CaughtUpNodeIds, id)
		}
	}
	// A leaving voter stands in only for a desired node that has no vote yet.
	isLaggingVoter := func(id uint32) bool { return slices.Contains(observed.leader.Voters, id) && !observed.isCurrent(id) }
	lacksHistory := slices.ContainsFunc(listHosts(record), func(id uint32) bool { return observed.historyProblems[id] != "" })
	if observed.leader == nil {
		status.Problems = []string{"no leader"}
	} else if observed.leader.CommitProblem != "" {
		status.Problems = []string{observed.leader.CommitProblem}
	} else if len(status.CaughtUpNodeIds) <= len(observed.leader.Voters)/2 {
		status.Problems = []string{"no quorum of current voters"}
	} else if len(observed.leader.OutgoingVoters) == 1 && record.Group != multiraft.MetadataGroup { // buildStatus counts the metadata voters.
		status.Problems = []string{fmt.Sprintf("every quorum still needs node %d", observed.leader.OutgoingVoters[0])}
	} else if len(status.CaughtUpNodeIds) >= len(status.NodeIds) && !lacksHistory && !slices.ContainsFunc(status.NodeIds, isLaggingVoter) {
		return status
	}
	for _, id := range listHosts(record) {
		switch reason := cmp.Or(observed.stalledReasons[id], observed.historyProblems[id]); {
		case reports[id] == nil:
			status.Problems = append(status.Problems, fmt.Sprintf("node %d is down", id))
		case reason != "":
			status.Problems = append(status.Problems, fmt.Sprintf("node %d: %s", id, reason))
		case observed.leader != nil && !slices.Contains(status.CaughtUpNodeIds, id) && slices.Contains(status.NodeIds, id):
			status.Problems = append(status.Problems, fmt.Sprintf("node %d is catching up", id))
		}
	}
	return status
}

// countRequiredVoters returns how many voters the metadata group needs if every node without a report has failed.
func countRequiredVoters(state *peerpb.ClusterState, reports nodeReports) int {
	downCount := 0
	for _, record := range state.Nodes {
		if record.State == nodeActive && reports[record.Node.Id] == nil && isInPrimarySite(state, record.Node.Id) {
			downCount++
		}
	}
	return min(planner.CountRequiredVoters(countActiveNodes(state), downCount), limitMetadataVoters(state))
}

// buildStatus treats every node without a report as down.
func buildStatus(state *peerpb.ClusterState, reports nodeReports, allShards bool) *rootdiffv1.StatusResponse {
	observations := indexReports(reports)
	response := &rootdiffv1.StatusResponse{
		ClusterId: hex.EncodeToString(state.ClusterId), Config: state.Config, TopologyVersion: state.Version, FormatVersion: getFormatVersion(state),
		Metadata: buildGroupStatus(state.Metadata, observations[multiraft.MetadataGroup], reports),
	}
	response.Metadata.Shard, response.Standby = 0, buildStandbyStatus(state, reports, observations)
	standbyProblems := listStandbyProblems(state.Config.GetStandbySite(), response.Standby)
	response.Problems = standbyProblems
	voterCount, requiredCount := observations[multiraft.MetadataGroup].countVoters(), countRequiredVoters(state, reports)
	if response.Metadata.Leader != 0 && voterCount < requiredCount {
		response.Metadata.Problems = append(response.Metadata.Problems, fmt.Sprintf("only %d of %d voters", voterCount, requiredCount))
	}
	addProblem := func(format string, arguments ...any) {
		response.Problems = append(response.Problems, fmt.Sprintf(format, arguments...))
	}
	nodesByID, hasFailingNode := map[uint32]*rootdiffv1.NodeStatus{}, false
	for _, record := range listMembers(state) {
		node, report := record.Node, reports[record.Node.Id]
		nodesByID[node.Id] = &rootdiffv1.NodeStatus{
			Id: node.Id, GrpcAddress: node.GrpcAddress, HttpAddress: node.HttpAddress, Site: node.Site, Zone: node.Zone, State: record.State, IsLive: report != nil,
			IsStandby:       slices.Contains(state.Metadata.StandbyNodeIds, node.Id),
			IsMetadataVoter: isHostedOn(state.Metadata, node.Id), IsRelay: slices.Contains(state.RelayNodeIds, node.Id),
			FreeDiskBytes: report.GetFreeDiskBytes(), TotalDiskBytes: report.GetTotalDiskBytes(), SubscriberCount: report.GetSubscriberCount(),
		}
		if report != nil {
			nodesByID[node.Id].Release, nodesByID[node.Id].SupportedFormatVersion = report.Release, report.SupportedFormatVersion
		}
		response.Nodes = append(response.Nodes, nodesByID[node.Id])
		if problem := report.GetHealthProblem(); problem != "" {
			hasFailingNode, nodesByID[node.Id].HealthProblem = true, problem
			addProblem("node %d is unhealthy: %s", node.Id, problem)
		}
		if problem := report.GetDiskProofProblem(); problem != "" {
			nodesByID[node.Id].DiskProofProblem = problem
			addProblem("%s", problem)
		}
		if report.GetIsDiskFull() {
			hasFailingNode = true
			addProblem("the disk of node %d is full", node.Id)
		} else if isDiskLow(report) {
			addProblem("node %d has only %d%% of its disk free and receives no replicas", node.Id, 100*report.FreeDiskBytes/report.TotalDiskBytes)
		}
	}
	for _, record := range state.Shards {
		status := buildGroupStatus(record, observations[record.Group], reports)
		for _, id := range uniteIDs(listHosts(record), record.StandbyNodeIds) {
			nodesByID[id].ReplicaCount++
		}
		for _, id := range record.StandbyNodeIds {
			nodesByID[id].IsStandby = true
		}
		if leader := nodesByID[status.Leader]; leader != nil {
			leader.LeaderCount++
			leader.WriteRate += status.WriteRate
		}
		response.KeyCount += status.KeyCount
		response.DiskBytes += status.DiskBytes
		if status.Leader == 0 {
			response.LeaderlessShardCount++
		} else if len(status.Problems) > 0 {
			response.UnderReplicatedShardCount++
		}
		if len(status.LeavingNodeIds) > 0 {
			response.MovingShardCount++
		}
		if allShards || len(status.Problems)+len(status.LeavingNodeIds) > 0 {
			response.Shards = append(response.Shards, status)
		}
	}
	if len(state.Shards) == 0 {
		addProblem("%s", describeInitWait(state, reports))
	}
	if response.Metadata.Leader == 0 {
		addProblem("the metadata group has no leader: shards that have a leader keep working, but joins, repairs and changes of settings wait")
	}
	response.IsHealthy = len(state.Shards) > 0 && len(response.Metadata.Problems) == 0 && !hasFailingNode && len(standbyProblems) == 0 &&
		response.LeaderlessShardCount+response.UnderReplicatedShardCount == 0
	return response
}

func (l *leader) addStats(stats *Stats) {
	now := time.Now()
	reports := l.getReports(now)
	standbyLag, _ := l.estimateStandbyLag(l.agent.getState(), now)
	stats.IsMetadataLeader, stats.StandbyLag = true, max(stats.StandbyLag, standbyLag)
	// A node that has not found a new leader yet is not down, and its shards are not leaderless.
	stats.HasClusterStats = len(reports) >= len(listMembers(l.agent.getState())) || now.Sub(l.startedAt) >= livenessTimeout
	if !stats.HasClusterStats {
		return
	}
	status := buildStatus(l.agent.getState(), reports, false)
	stats.NodeCount, stats.LiveNodeCount = len(status.Nodes), len(reports)
	stats.LeaderlessShardCount = int(status.LeaderlessShardCount)
	stats.UnderReplicatedShardCount = int(status.UnderReplicatedShardCount)
	stats.MovingShardCount = int(status.MovingShardCount)
	stats.Stats = l.consumers.GetStats()
}
