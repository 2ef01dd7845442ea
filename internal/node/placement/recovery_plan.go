package placement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/membership"
	diskrecovery "github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/recovery"
)

// This file decides which groups are lost, and where they continue. It has no I/O.

const (
	// The margins separate a forced group from every term and index that a survivor knows, even if the wall clocks are behind.
	forcedTermMargin, forcedIndexMargin = 1 << 10, 1 << 24
	// termUs converts the wall clock to a term, at the rate at which a confirmed sole voter does. No group elects that often.
	termUs = diskrecovery.WallClockTermMs * 1000
)

// Short names of the actions.
const (
	actionRestart = rootdiffv1.RecoveryAction_RECOVERY_ACTION_RESTART
	actionEmpty   = rootdiffv1.RecoveryAction_RECOVERY_ACTION_EMPTY
	actionNone    = rootdiffv1.RecoveryAction_RECOVERY_ACTION_NONE
)

// survey is one poll of all members.
type survey struct {
	// state is the newest of any node that has answered.
	state *peerpb.ClusterState
	// nodes has the answers, by node ID.
	nodes map[uint32]*peerpb.NodeInspection
	// lostIDs has the nodes that were declared lost, now or earlier.
	lostIDs []uint32
	// replicas has the replicas and tombstones of the nodes that are not lost, by group and node ID.
	replicas map[multiraft.GroupID]map[uint32]*peerpb.ReplicaInspection
}

func newSurvey(state *peerpb.ClusterState, nodes map[uint32]*peerpb.NodeInspection, lostIDs []uint32) *survey {
	s := &survey{state: state, nodes: nodes, lostIDs: lostIDs, replicas: map[multiraft.GroupID]map[uint32]*peerpb.ReplicaInspection{}}
	for _, record := range listGroups(state) {
		s.replicas[record.Group] = map[uint32]*peerpb.ReplicaInspection{}
	}
	for id, node := range nodes {
		for _, replica := range node.Replicas {
			if byNode := s.replicas[replica.Group]; byNode != nil && !s.isGone(id) {
				byNode[id] = replica
			}
		}
	}
	return s
}

// isGone reports whether a node can take part in no group again.
func (s *survey) isGone(nodeID uint32) bool {
	record := getNode(s.state, nodeID)
	return record == nil || record.State == nodeRemoved || slices.Contains(s.lostIDs, nodeID)
}

// isSilent reports whether a node may have replicas that the survey lacks.
func (s *survey) isSilent(nodeID uint32) bool {
	return !s.isGone(nodeID) && (s.nodes[nodeID] == nil || s.nodes[nodeID].IsBusy)
}

func (s *survey) selectSilentIDs(nodeIDs []uint32) []uint32 {
	return slices.DeleteFunc(uniteIDs(nodeIDs), func(id uint32) bool { return !s.isSilent(id) })
}

func (s *survey) listMemberIDs() (nodeIDs []uint32) {
	for _, record := range s.state.Nodes {
		if !s.isGone(record.Node.Id) {
			nodeIDs = append(nodeIDs, record.Node.Id)
		}
	}
	return nodeIDs
}

// getConfiguration returns the newest committed configuration of group, or nil.
func (s *survey) getConfiguration(group multiraft.GroupID) (newest *peerpb.VoterSets) {
	for _, id := range slices.Sorted(maps.Keys(s.replicas[group])) {
		if configuration := s.replicas[group][id].Configuration; newest == nil || configuration.Index > newest.Index {
			newest = configuration
		}
	}
	return newest
}

// hasQuorum reports whether the voters that exist, with those on silent nodes if countsSilent, are a quorum.
func (s *survey) hasQuorum(group multiraft.GroupID, sets *peerpb.VoterSets, countsSilent bool) bool {
	return parseVoterSets(sets).HasQuorum(func(id multiraft.ReplicaID) bool {
		return s.hasReplica(group, id) || countsSilent && s.isSilent(id.GetNodeID())
	})
}

func (s *survey) hasReplica(group multiraft.GroupID, id multiraft.ReplicaID) bool {
	return s.replicas[group][id.GetNodeID()].GetReplicaId() == uint64(id)
}

func parseVoterSets(sets *peerpb.VoterSets) *membership.Configuration {
	return &membership.Configuration{
		Members: convertIDs[multiraft.ReplicaID](sets.GetMembers()),
		Voters:  convertIDs[multiraft.ReplicaID](sets.GetVoters()), OutgoingVoters: convertIDs[multiraft.ReplicaID](sets.GetOutgoingVoters()),
	}
}

// listBlockingUnprovenIDs returns the nodes whose voters cannot prove their disks, if the group has no quorum without them.
func (s *survey) listBlockingUnprovenIDs(group multiraft.GroupID, sets *peerpb.VoterSets) []uint32 {
	configuration := parseVoterSets(sets)
	isUnproven := func(id multiraft.ReplicaID) bool {
		return s.hasReplica(group, id) && s.replicas[group][id.GetNodeID()].IsUnproven
	}
	if configuration.HasQuorum(func(id multiraft.ReplicaID) bool { return s.hasReplica(group, id) && !isUnproven(id) }) {
		return nil
	}
	return membership.ListNodes(slices.DeleteFunc(configuration.ListAllVoters(), func(id multiraft.ReplicaID) bool { return !isUnproven(id) }))
}

// hasReplacedDisk reports whether a node has answered without a replica that is a member of some group. The placement stands in for
// a configuration that no survivor has.
func (s *survey) hasReplacedDisk(nodeID uint32) bool {
	return !s.isSilent(nodeID) && slices.ContainsFunc(listGroups(s.state), func(record *peerpb.PlacementRecord) bool {
		configuration := s.getConfiguration(record.Group)
		id := parseVoterSets(configuration).FindReplica(nodeID)
		return id != 0 && !s.hasReplica(record.Group, id) || configuration == nil && isHostedOn(record, nodeID)
	})
}

// hasLeader reports whether a node has answered as the leader of group.
func (s *survey) hasLeader(group multiraft.GroupID) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.replicas[group])), (*peerpb.ReplicaInspection).GetIsLeader)
}

// groupPlan concerns a group that cannot commit with the nodes that have answered.
type groupPlan struct {
	report *rootdiffv1.GroupRecovery
	// force lacks its term and index. It is nil for actionNone.
	force *peerpb.ForcedGroup
	// highestTerm and highestIndex are the highest that any survivor knows.
	highestTerm, highestIndex uint64
	// isChanging is true if the survivors are a quorum, but are about to commit a configuration in which they are none.
	isChanging bool
}

// planGroups returns the metadata group first.
func (s *survey) planGroups(emptiesLostShards bool) (plans []*groupPlan) {
	for _, record := range listGroups(s.state) {
		if plan := s.planGroup(record, emptiesLostShards); plan != nil {
			plans = append(plans, plan)
		}
	}
	return plans
}

// planGroup returns nil for a group that has a quorum. It forces only a group that can never commit again.
func (s *survey) planGroup(record *peerpb.PlacementRecord, emptiesLostShards bool) *groupPlan {
	group, configuration := record.Group, s.getConfiguration(record.Group)
	plan := &groupPlan{report: &rootdiffv1.GroupRecovery{Shard: group, Action: actionNone}}
	candidateIDs := slices.Concat(listHosts(record), record.StandbyNodeIds, membership.ListNodes(parseVoterSets(configuration).Members))
	if group == multiraft.MetadataGroup {
		plan.report.Shard, plan.report.IsMetadata = 0, true
		if !s.hasQuorum(group, configuration, true) {
			candidateIDs = s.listMemberIDs() // The lost majority may have moved the group to any of them.
		}
	}
	nodeID, best := s.selectBestReplica(record)
	// Damaged replicas vote, but none of them can lead.
	isAllDamaged := best == nil && slices.ContainsFunc(slices.Collect(maps.Values(s.replicas[group])), (*peerpb.ReplicaInspection).GetIsDamaged)
	if s.hasQuorum(group, configuration, false) && !isAllDamaged {
		plan.isChanging = slices.ContainsFunc(best.GetPendingConfigurations(), func(pending *peerpb.VoterSets) bool {
			return pending.Index > configuration.Index && !s.hasQuorum(group, pending, true)
		})
		switch unprovenIDs := s.listBlockingUnprovenIDs(group, configuration); {
		case len(unprovenIDs) > 0:
			plan.isChanging = false
			plan.report.Problem = fmt.Sprintf(`it keeps its majority, but nodes %v have rebooted, and wait for "rootdiff node confirm-disk"`, unprovenIDs)
		case plan.isChanging:
			plan.report.Problem = "it loses its majority with a change of members that it has yet to commit"
		default:
			return nil
		}
		return plan
	}
	switch silentIDs := s.selectSilentIDs(candidateIDs); {
	case len(silentIDs) > 0:
		plan.report.Problem = fmt.Sprintf("nodes %v may have a replica, and have not answered; start them, or declare them lost too", silentIDs)
		return plan
	case best == nil && !emptiesLostShards && plan.report.IsMetadata:
		plan.report.Problem = "no undamaged replica survives; --empty-lost-shards rebuilds the group from the nodes' copies, and loses only stored cursors and consumer reports"
		return plan
	case best == nil && !emptiesLostShards:
		plan.report.Problem = "no undamaged replica survives; restore a backup, or continue without the data with --empty-lost-shards"
		return plan
	case best == nil:
		plan.report.Action, nodeID = actionEmpty, s.selectEmptyHost(record)
	case best.IsUnproven && s.nodes[nodeID].ConfirmationProblem != "":
		plan.report.Problem = s.nodes[nodeID].ConfirmationProblem
		return plan
	default:
		plan.report.Action, plan.report.LastEpoch, plan.report.LastGeneration = actionRestart, best.LastTerm, s.getLastUsableIndex(group, best)
		plan.report.CurrentUnixMs = best.ConfirmedUnixMs
	}
	plan.report.NodeId = nodeID
	plan.force = &peerpb.ForcedGroup{Group: group, NodeId: nodeID, ReplicaId: best.GetReplicaId(), ConfigurationIndex: configuration.GetIndex(), CommitIndex: best.GetCommitIndex(),
		LastIndex: plan.report.LastGeneration, KeepsStandbyRoots: best != nil && s.hasAllStandbyEntries(record, plan.report.LastGeneration)}
	for _, replica := range s.replicas[group] {
		plan.highestTerm = max(plan.highestTerm, replica.Term)
		plan.highestIndex = max(plan.highestIndex, replica.LastIndex, replica.AppliedIndex, replica.Configuration.Index)
	}
	for _, gap := range record.Gaps {
		plan.highestTerm, plan.highestIndex = max(plan.highestTerm, gap.Epoch), max(plan.highestIndex, gap.BeforeGeneration)
	}
	return plan
}

// hasAllStandbyEntries reports whether a log that ends at lastIndex is certain to have every entry that was stored in two sites.
// That requires a site that has entries of the group and has lost none, and a loss in at most one site.
func (s *survey) hasAllStandbyEntries(record *peerpb.PlacementRecord, lastIndex uint64) bool {
	// A replica that was being rebuilt may lack what its predecessor had stored.
	for _, replica := range s.replicas[record.Group] {
		if replica.StandbyIndex > lastIndex {
			return false
		}
	}
	hasEntries, hasLoss := map[string]bool{}, map[string]bool{}
	configuration := s.getConfiguration(record.Group)
	members := parseVoterSets(configuration)
	for _, id := range slices.Concat(listHosts(record), record.StandbyNodeIds, membership.ListNodes(members.Members)) {
		site, replica, memberID := getSite(getNode(s.state, id).GetNode()), s.replicas[record.Group][id], members.FindReplica(id)
		if replica.GetLastIndex() > 0 {
			hasEntries[site] = true
		}
		// StandbyIndex is not durable. Without it, the disk must be proven, and the log must reach the newest configuration,
		// because the entry that removes a predecessor follows all entries that the predecessor has stored.
		mayLackEntries := replica.GetReplicaId() != 0 && replica.StandbyIndex == 0 && (replica.MayBeRolledBack || lastIndex < configuration.GetIndex())
		if s.isGone(id) || replica.GetIsDamaged() || memberID != 0 && !s.hasReplica(record.Group, memberID) || mayLackEntries {
			hasLoss[site] = true
		}
	}
	return len(hasLoss) <= 1 && slices.ContainsFunc(slices.Collect(maps.Keys(hasEntries)), func(site string) bool { return !hasLoss[site] })
}

// getLastUsableIndex omits the entries of replica from the first one whose retry may have been refused, if their leader survives.
func (s *survey) getLastUsableIndex(group multiraft.GroupID, replica *peerpb.ReplicaInspection) uint64 {
	for _, other := range s.replicas[group] {
		if other.OwnTerm != 0 && other.OwnTerm == replica.LastTerm {
			return min(max(other.OwnUsableIndex, replica.CommitIndex), replica.LastIndex)
		}
	}
	return replica.LastIndex
}

// selectBestReplica returns the undamaged replica with the most recent log, or nil.
func (s *survey) selectBestReplica(record *peerpb.PlacementRecord) (nodeID uint32, best *peerpb.ReplicaInspection) {
	var bestRank []uint64
	for _, id := range slices.Sorted(maps.Keys(s.replicas[record.Group])) {
		replica := s.replicas[record.Group][id]
		rank := []uint64{replica.LastTerm, s.getLastUsableIndex(record.Group, replica), 0, replica.AppliedIndex}
		if !replica.LacksHistory {
			rank[2] = 1
		}
		if replica.LastIndex > 0 && !replica.IsDamaged && slices.Compare(rank, bestRank) > 0 {
			nodeID, best, bestRank = id, replica, rank
		}
	}
	return nodeID, best
}

// selectEmptyHost prefers a node of the placement. The coordinator has answered, so there is a candidate.
func (s *survey) selectEmptyHost(record *peerpb.PlacementRecord) uint32 {
	isUnusable := func(id uint32) bool { return s.isGone(id) || s.isSilent(id) }
	if hostIDs := slices.DeleteFunc(slices.Concat(listHosts(record), record.StandbyNodeIds), isUnusable); len(hostIDs) > 0 {
		return hostIDs[0]
	}
	memberIDs := slices.DeleteFunc(s.listMemberIDs(), isUnusable)
	if len(memberIDs) == 0 {
		return 0
	}
	return memberIDs[record.Group%uint32(len(memberIDs))]
}

// setPosition gives a forced group its new term and index. A shard's index is such that its version, the generation plus
// VersionBase, is the time of the recovery. It so exceeds every lost version, and a later restore exceeds it.
func (p *groupPlan) setPosition(state *peerpb.ClusterState, fence *peerpb.RecoveryFence) {
	index := fence.Epoch - min(state.VersionBase, fence.Epoch)
	if p.report.IsMetadata {
		index = max(fence.Epoch, state.Version+forcedIndexMargin)
	}
	p.force.Term, p.force.Index = max(fence.Epoch/termUs, p.highestTerm+forcedTermMargin), max(index, p.highestIndex+forcedIndexMargin)
}

// getMedianTime returns the median of the nodes' wall clocks, in Unix microseconds.
func (s *survey) getMedianTime() uint64 {
	nodes := slices.SortedFunc(maps.Values(s.nodes), func(a, b *peerpb.NodeInspection) int { return cmp.Compare(a.UnixUs, b.UnixUs) })
	return uint64(max(nodes[(len(nodes)-1)/2].UnixUs, 0))
}
