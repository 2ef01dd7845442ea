package placement

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// completeFirstReleaseStatus adds to the response of a 0.1.0 leader the fields of the nodes' reports that 0.1.0 ignores:
// HealthProblem, HistoryProblem and CommitProblem. It removes nothing, because the leader has the later state and the heartbeats.
// For a node that does not answer within statusForwardTimeout, the leader's description stands.
func (a *Agent) completeFirstReleaseStatus(ctx context.Context, response *rootdiffv1.StatusResponse) {
	var liveIDs []uint32
	for _, node := range response.Nodes {
		if node.IsLive {
			liveIDs = append(liveIDs, node.Id)
		}
	}
	ctx, cancel := shortenDeadline(ctx, statusForwardTimeout)
	defer cancel()
	reports := nodeReports{}
	a.pollReports(ctx, reports, liveIDs, nil)
	for _, node := range response.Nodes {
		if problem := reports[node.Id].GetHealthProblem(); problem != "" {
			response.IsHealthy, node.HealthProblem = false, problem
			response.Problems = append(response.Problems, fmt.Sprintf(unhealthyNodeFormat, node.Id, problem))
		}
	}
	observations := indexReports(reports)
	for _, record := range listGroups(a.getState()) {
		if observed := observations[record.Group]; len(observed.historyProblems) > 0 || observed.leader.GetCommitProblem() != "" {
			mergeGroupStatus(response, record, buildGroupStatus(record, observed, reports))
		}
	}
}

// mergeGroupStatus adds the problems of status to the entry of record's group in response, and updates the totals.
func mergeGroupStatus(response *rootdiffv1.StatusResponse, record *peerpb.PlacementRecord, status *rootdiffv1.GroupStatus) {
	if len(status.Problems) == 0 {
		return
	}
	response.IsHealthy = false
	entry := response.Metadata
	if record.Group != multiraft.MetadataGroup {
		index, found := slices.BinarySearchFunc(response.Shards, status.Shard, func(s *rootdiffv1.GroupStatus, shard uint32) int { return cmp.Compare(s.Shard, shard) })
		if !found {
			response.Shards = slices.Insert(response.Shards, index, status)
		}
		entry = response.Shards[index]
		if !found || len(entry.Problems) == 0 {
			response.UnderReplicatedShardCount++
		}
	}
	for _, problem := range status.Problems {
		if !slices.Contains(entry.Problems, problem) {
			entry.Problems = append(entry.Problems, problem)
		}
	}
}
