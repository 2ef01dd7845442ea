package placement

import (
	"fmt"
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// measureStandbyLag returns the age of the most outdated state among the standby replicas that this node should have. It needs no
// other node and compares no clocks. A replica that has never been current is at least as old as the process, unless the group has another.
// With isUnknown, lag is only a lower bound.
func (a *Agent) measureStandbyLag() (lag time.Duration, isUnknown bool) {
	state, host := a.getState(), a.host.Load()
	if host == nil {
		return 0, false
	}
	for _, record := range listGroups(state) {
		index := slices.Index(record.StandbyNodeIds, a.identity.Load().NodeID)
		if index < 0 || !record.HasStandbyCopy {
			continue
		}
		var confirmedAt time.Time
		if group := host.GetGroup(record.Group); group != nil {
			confirmedAt = group.GetStatus().ConfirmedAt
		}
		if !confirmedAt.IsZero() {
			lag = max(lag, time.Since(confirmedAt))
		} else if index == 0 {
			lag, isUnknown = max(lag, time.Since(a.startedAt)), true
		}
	}
	return lag, isUnknown
}

// estimateStandbyLag is the largest lag of any node. That of a silent one has grown since its last heartbeat.
// With isUnknown, lag is only a lower bound, as for a node that has sent no heartbeat in this term.
func (l *leader) estimateStandbyLag(state *peerpb.ClusterState, now time.Time) (lag time.Duration, isUnknown bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, record := range listGroups(state) {
		for _, id := range record.StandbyNodeIds {
			h, found := l.heartbeats[id]
			isUnknown = isUnknown || h.report == nil || h.report.IsStandbyLagUnknown
			if !found || !record.HasStandbyCopy {
				continue
			}
			nodeLag := time.Duration(h.report.GetStandbyLagMs()) * time.Millisecond
			if silence := now.Sub(h.receivedAt); silence > parentHedgeDelay {
				nodeLag += silence
			}
			lag = max(lag, nodeLag)
		}
	}
	return lag, isUnknown
}

// buildStandbyStatus returns nil if the cluster has no standby site, and no group is outside the primary site.
func buildStandbyStatus(state *peerpb.ClusterState, reports nodeReports, observations map[multiraft.GroupID]groupObservation) *rootdiffv1.StandbyStatus {
	status := &rootdiffv1.StandbyStatus{}
	isOutside := func(id uint32) bool { return !isInPrimarySite(state, id) && !getNode(state, id).GetIsLost() }
	isInStandbySite := func(id uint32) bool { return getSite(getNode(state, id).GetNode()) == state.Config.GetStandbySite() }
	for _, record := range listGroups(state) {
		observed := observations[record.Group]
		isCurrent := func(id uint32) bool {
			return reports[id] != nil && observed.historyProblems[id] == "" &&
				slices.Contains(slices.Concat(observed.leader.GetCaughtUp(), observed.leader.GetCaughtUpLearners()), id)
		}
		// A group that awaits a switchover has its voters in the standby site, and its standby replicas in the primary site.
		// Any other group keeps those of a former standby site until it has a complete one in the present standby site.
		standbyIDs := record.StandbyNodeIds
		if !slices.ContainsFunc(listHosts(record), isInStandbySite) {
			standbyIDs = slices.DeleteFunc(slices.Clone(standbyIDs), func(id uint32) bool { return !isInStandbySite(id) })
		}
		switch hasCurrentReplica := slices.ContainsFunc(standbyIDs, isCurrent); {
		case state.Config.GetStandbySite() == "":
		case !record.HasStandbyCopy, !hasCurrentReplica && len(standbyIDs) < len(record.StandbyNodeIds):
			status.BuildingGroupCount++
		case !hasCurrentReplica:
			status.LaggingGroupCount++
		}
		if slices.ContainsFunc(listHosts(record), isOutside) {
			status.SwitchingGroupCount++
		}
	}
	if state.Config.GetStandbySite() == "" && status.SwitchingGroupCount == 0 {
		return nil
	}
	status.IsLagUnknown = status.BuildingGroupCount > 0
	for _, report := range reports {
		status.LagMs, status.IsLagUnknown = max(status.LagMs, report.StandbyLagMs), status.IsLagUnknown || report.IsStandbyLagUnknown
	}
	return status
}

func listStandbyProblems(site string, status *rootdiffv1.StandbyStatus) (problems []string) {
	if count := status.GetBuildingGroupCount(); count > 0 {
		problems = append(problems, fmt.Sprintf("%d groups have no complete replica in standby site %s yet", count, site))
	}
	if count := status.GetLaggingGroupCount(); count > 0 {
		problems = append(problems, fmt.Sprintf("%d groups have no current replica in standby site %s", count, site))
	}
	return problems
}
