package planner

import (
	"slices"
)

// CountMetadataVoters returns how many voters the metadata group should have.
func CountMetadataVoters(activeNodeCount int) int {
	switch {
	case activeNodeCount >= 5:
		return 5
	case activeNodeCount >= 3:
		return 3
	}
	return 1
}

// CountRequiredVoters is CountMetadataVoters for a cluster with failed nodes. They can shrink the group to three
// voters, but never to one, which would be a single copy.
func CountRequiredVoters(activeNodeCount, failedNodeCount int) int {
	return CountMetadataVoters(max(activeNodeCount-failedNodeCount, min(activeNodeCount, 3)))
}

// planMetadata makes at most one change to the metadata group. Its present leader stays the preferred
// one, because a new leader must first learn the state of every node.
func (p *plan) planMetadata() {
	group := &p.Metadata
	if !group.canChange() || p.isInFormerSite(group) {
		return
	}
	nodes := p.chooseMetadataVoters()
	if leader := p.nodesByID[group.Report.Leader]; slices.Contains(nodes, group.Report.Leader) && leader.canLead() {
		nodes = moveToFront(nodes, leader.ID)
	} else if !p.nodesByID[nodes[0]].canLead() {
		if candidate := p.findLeaderCandidate(&Group{Nodes: nodes, Report: group.Report}); candidate != nil {
			nodes = moveToFront(nodes, candidate.ID)
		}
	}
	if !slices.Equal(nodes, group.Nodes) {
		group.setNodes(nodes)
	}
}

func (p *plan) chooseMetadataVoters() []uint32 {
	group := &p.Metadata
	activeNodeCount, deadNodeCount, eligibleNodeCount := 0, 0, 0
	for _, node := range p.Nodes {
		if !node.IsDraining {
			activeNodeCount++
			if node.Health == Dead {
				deadNodeCount++
			} else if node.canReceive() || slices.Contains(group.Report.Voters, node.ID) {
				eligibleNodeCount++
			}
		}
	}
	voterCount := min(CountRequiredVoters(activeNodeCount, deadNodeCount), LimitMetadataVoters(p.Nodes, p.getReplicaCount()))
	if eligibleNodeCount < voterCount {
		// The metadata is small, so a voter with a low disk is better than a missing one.
		p.selectReceivers(func(n *Node) bool { return n.canLead() && !slices.Contains(group.StalledTargets, n.ID) })
		defer p.selectReceivers((*Node).canReceive)
	}
	if len(group.Nodes) > voterCount && group.isSettled() {
		return p.dropMetadataVoters(group.Nodes, voterCount)
	}
	mustEvict := func(n *nodeLoad) bool { return n.Health == Dead || n.IsDraining }
	evictedID, replacement := p.findEviction(group, mustEvict)
	remaining := removeID(group.Nodes, evictedID)
	if replacement != nil {
		return append(remaining, p.listVoterCandidates(remaining)[0].ID)
	}
	// A change that waits for such a node may never finish. Returning to the present voters keeps the quorum.
	if slices.ContainsFunc(subtractIDs(group.Nodes, group.Report.Voters), func(id uint32) bool { return p.blocksMove(group, p.nodesByID[id]) }) {
		return slices.DeleteFunc(slices.Clone(group.Report.Voters), func(id uint32) bool { return p.nodesByID[id] == nil })
	}
	if !group.isSettled() {
		// A desired voter that is not caught up blocks the change in progress, and this one needs no replacement.
		if evictedID != 0 && len(remaining) >= voterCount && !slices.Contains(group.Report.CaughtUp, evictedID) {
			return p.dropMetadataVoters(remaining, voterCount)
		}
		if targetID, source := p.findReversal(group); source != nil {
			return append(removeID(group.Nodes, targetID), source.ID)
		}
		return group.Nodes
	}
	grown := slices.Clone(group.Nodes)
	for len(grown) < voterCount {
		candidates := p.listVoterCandidates(grown)
		if len(candidates) == 0 {
			break
		}
		grown = append(grown, candidates[0].ID)
	}
	// An even number of voters tolerates no more failures than one fewer.
	if oddCount := len(grown) - 1 + len(grown)%2; oddCount > len(group.Nodes) && !p.mustAwaitBetterNodes(group, grown[:oddCount]) {
		return grown[:oddCount]
	}
	if !p.isHealthy(group) {
		return group.Nodes
	}
	return p.spreadVoters(group.Nodes)
}

// listVoterCandidates returns the best nodes to add to voters, in ascending order of load: those in the
// zones with the fewest voters, and among them those on the hosts with the fewest.
func (p *plan) listVoterCandidates(voters []uint32) []*nodeLoad {
	best := p.findReceiver(voters)
	if best == nil {
		return nil
	}
	lowestCount := p.countInZone(voters, best.Zone)
	return p.selectLeastUsedHosts(slices.DeleteFunc(slices.Clone(p.receivers), func(n *nodeLoad) bool {
		return slices.Contains(voters, n.ID) || p.countInZone(voters, n.Zone) > lowestCount
	}), voters)
}

// spreadVoters replaces at most one of voters, to improve their spread over zones or else over hosts. Each replacement
// lowers the number of pairs that share a zone, or keeps it and lowers the number that share a host, so spreading terminates.
func (p *plan) spreadVoters(voters []uint32) []uint32 {
	if source, target := p.findZoneImprovement(voters); target != nil {
		return append(removeID(voters, source), target.ID)
	}
	// The preferred leader, at index 0, is tried last.
	for _, id := range slices.Backward(voters) {
		// A voter that is not in p.receivers is never a candidate, however well it is placed.
		if source, remaining := p.nodesByID[id], removeID(voters, id); source.canReceive() {
			if candidates := p.listVoterCandidates(remaining); !slices.Contains(candidates, source) {
				return append(remaining, candidates[0].ID)
			}
		}
	}
	return voters
}

// dropMetadataVoters removes the least useful of voters until voterCount remain. It does so in one change, since the even
// number in between would tolerate fewer losses than both. Voters that are not caught up go first, so the remainder has a quorum.
func (p *plan) dropMetadataVoters(voters []uint32, voterCount int) []uint32 {
	report := p.Metadata.Report
	getRank := func(id uint32) []int {
		node := p.nodesByID[id]
		switch {
		case !slices.Contains(report.CaughtUp, id):
			return []int{3}
		case node.IsDraining:
			return []int{2}
		case id == report.Leader:
			return []int{0}
		}
		shared := p.measureOverlap(voters, node)
		return []int{1, shared.zoneCount, shared.hostCount}
	}
	for len(voters) > voterCount {
		voters = removeID(voters, slices.MaxFunc(voters, func(a, b uint32) int { return slices.Compare(getRank(a), getRank(b)) }))
	}
	return voters
}

const (
	minimumRelayCount   = 8
	subscribersPerRelay = 400
)

// planRelays keeps the relays that work and fills up with lightly loaded nodes, spread over hosts and then zones. It is the
// last step of a plan, and may shorten p.receivers.
func (p *plan) planRelays() {
	relayCount := max(minimumRelayCount, (p.SubscriberCount+subscribersPerRelay-1)/subscribersPerRelay)
	if len(p.receivers) == 0 {
		p.selectReceivers((*Node).canLead) // A relay needs no disk space.
	}
	var relays []uint32
	hasUnknown := slices.ContainsFunc(p.Nodes, func(n Node) bool { return n.Health == Unknown && n.Site == p.PrimarySite })
	// Relaying and leading the metadata group each cost in proportion to the cluster, so they stay apart where they can.
	var excluded []uint32
	nonVoters := slices.DeleteFunc(slices.Clone(p.receivers), func(n *nodeLoad) bool { return slices.Contains(p.Metadata.Nodes, n.ID) })
	if len(nonVoters) >= relayCount {
		excluded, p.receivers = p.Metadata.Nodes, nonVoters
	}
	for _, id := range p.Relays {
		if node := p.nodesByID[id]; node != nil && !node.IsDraining && !node.IsUnhealthy && !slices.Contains(excluded, id) && (node.Health == Live || node.Health == Unknown) {
			relays = append(relays, id)
		}
	}
	// Subscribers come and go, and the count is incomplete until every node has reported.
	if !hasUnknown && len(relays) > 2*relayCount {
		relays = relays[:relayCount]
	}
	candidates := p.receivers
	for len(relays) < relayCount {
		p.receivers = p.selectLeastUsedHosts(candidates, relays)
		target := p.findReceiver(relays)
		if target == nil {
			break
		}
		relays = append(relays, target.ID)
	}
	if len(relays) == 0 {
		return
	}
	if !hasUnknown {
		p.receivers = p.selectLeastUsedHosts(candidates, relays)
		if source, target := p.findZoneImprovement(relays); target != nil {
			relays = append(removeID(relays, source), target.ID)
		}
	}
	p.Relays = relays
}

// selectLeastUsedHosts returns candidates without those whose host has more members than that of some candidate
// that is no member. The nodes of a machine fail together, and share the network interface on which a relay sends tens of MB/s.
func (p *plan) selectLeastUsedHosts(candidates []*nodeLoad, members []uint32) []*nodeLoad {
	memberCounts, lowestCount := map[string]int{}, len(members)
	for _, id := range members {
		memberCounts[p.nodesByID[id].Host]++
	}
	for _, node := range candidates {
		if !slices.Contains(members, node.ID) {
			lowestCount = min(lowestCount, memberCounts[node.Host])
		}
	}
	return slices.DeleteFunc(slices.Clone(candidates), func(n *nodeLoad) bool { return memberCounts[n.Host] > lowestCount })
}
