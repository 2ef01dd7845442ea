package placement

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/node/placement/planner"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

const (
	// moveContactTimeout is how long the target of a move may be without contact with the group's leader.
	moveContactTimeout = 30 * time.Second
	// failedMoveBackoff is how long a node receives no replica after a move to it has stalled or filled its disk.
	failedMoveBackoff = 2 * time.Minute
)

type moveKey struct {
	group    multiraft.GroupID
	targetID uint32
}

// probeFailure is an unbroken series of probes that a node with live heartbeats did not answer.
type probeFailure struct{ firstAt, lastAt time.Time }

// moveMonitor finds what heartbeats do not show: nodes that accept no connection, and moves without progress.
// It lasts for one term of metadata leadership.
type moveMonitor struct {
	// contactLostAt and failedAt belong to planRound.
	contactLostAt map[moveKey]time.Time
	failedAt      map[uint32]time.Time

	mutex sync.Mutex
	// probeFailures is by node ID, and is replaced, never modified.
	probeFailures map[uint32]probeFailure
}

// runProbes dials the nodes whose reachability is in doubt, until the term ends.
func (l *leader) runProbes(m *moveMonitor) {
	var previous map[uint32]probeFailure
	for wait.Sleep(l.ctx, heartbeatInterval) {
		now, answers := time.Now(), nodeReports{}
		ids := listProbedNodes(l.agent.getState(), l.getReports(now), slices.Collect(maps.Keys(previous)))
		l.agent.pollReports(l.ctx, answers, ids, nil)
		failures := map[uint32]probeFailure{}
		for _, id := range ids {
			if answers[id] != nil {
				continue
			}
			failure, found := previous[id]
			if !found {
				failure.firstAt = now
			}
			failures[id] = probeFailure{failure.firstAt, now}
		}
		m.mutex.Lock()
		m.probeFailures, previous = failures, failures
		m.mutex.Unlock()
	}
}

// listProbedNodes returns the relays, the lagging desired nodes and failedIDs, without those that send no
// heartbeats and those that the leader of some group reaches.
func listProbedNodes(state *peerpb.ClusterState, reports nodeReports, failedIDs []uint32) []uint32 {
	ids, isReached := slices.Concat(failedIDs, state.RelayNodeIds), map[uint32]bool{}
	observations := indexReports(reports)
	for _, record := range listGroups(state) {
		observed := observations[record.Group]
		for _, id := range record.Placement.NodeIds {
			switch {
			case observed.leader == nil || id == observed.leaderID && len(observed.leader.CaughtUp) == 1:
			case slices.Contains(observed.leader.CaughtUp, id):
				isReached[id] = true
			default:
				ids = append(ids, id)
			}
		}
	}
	isReached[observations[multiraft.MetadataGroup].leaderID] = true
	return slices.DeleteFunc(ids, func(id uint32) bool { return isReached[id] || reports[id] == nil })
}

// markUnreachableNodes treats the time for which a node has answered no probe like silence.
func (m *moveMonitor) markUnreachableNodes(cluster *planner.Cluster, repairGrace time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		failure := m.probeFailures[node.ID]
		duration := failure.lastAt.Sub(failure.firstAt)
		if duration >= max(repairGrace, livenessTimeout) {
			node.Health = planner.Dead
		} else if duration >= livenessTimeout {
			node.Health = max(node.Health, planner.Down)
		}
	}
}

// markStalledMoves sets StalledTargets of the groups and HasFailedMove of the nodes.
func (m *moveMonitor) markStalledMoves(cluster *planner.Cluster, reports nodeReports, now time.Time) {
	contactLostAt, failedAt := map[moveKey]time.Time{}, map[uint32]time.Time{}
	maps.Copy(failedAt, m.failedAt)
	markGroup := func(groupID multiraft.GroupID, group *planner.Group) {
		for _, id := range group.Nodes {
			if group.Report == nil || reports[id] == nil {
				continue
			}
			isVoter := slices.Contains(group.Report.Voters, id)
			if (reports[id].IsDiskFull || lacksCopySpace(reports[id])) && len(group.Leaving) > 0 && (!isVoter || slices.Contains(group.Report.Incomplete, id)) {
				failedAt[id] = now
			}
			if isVoter {
				continue
			}
			replica := findReplica(reports[id], groupID)
			if replica != nil && !replica.IsLeaderless {
				continue
			}
			key := moveKey{groupID, id}
			lostAt, found := m.contactLostAt[key]
			if !found {
				lostAt = now
			}
			contactLostAt[key] = lostAt
			if now.Sub(lostAt) >= moveContactTimeout {
				group.StalledTargets, failedAt[id] = append(group.StalledTargets, id), now
			}
		}
	}
	markGroup(multiraft.MetadataGroup, &cluster.Metadata)
	for shard := range cluster.Shards {
		markGroup(multiraft.GroupID(shard), &cluster.Shards[shard])
	}
	for index, node := range cluster.Nodes {
		cluster.Nodes[index].HasFailedMove = now.Sub(failedAt[node.ID]) < failedMoveBackoff
	}
	m.contactLostAt, m.failedAt = contactLostAt, failedAt
}
