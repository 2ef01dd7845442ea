package planner

import (
	"cmp"
	"slices"
)

const (
	// maxMoves bounds the moves in progress in the cluster.
	maxMoves           = 64
	maxIncomingPerNode = 8
	// Each kind of move may fill this share of both limits, so that no other kind holds up a repair.
	repairShare  = 1.0
	drainShare   = 0.75
	balanceShare = 0.5
	// replicaHysteresis is the fraction of a node's load by which it must exceed another's, beyond the
	// shard's own weight, before a replica moves between them.
	replicaHysteresis = 0.05
)

// countMoves counts the moves in progress. It leaves out one without a leader, which transfers nothing, and one
// that has only a learner left to remove.
func (p *plan) countMoves() {
	for _, group := range p.Shards {
		if len(group.Leaving) > 0 && group.Report != nil && !group.hasDesiredVoters() {
			p.moveCount++
			for _, id := range subtractIDs(group.Nodes, group.Report.Voters) {
				p.nodesByID[id].incomingMoveCount++
			}
		}
	}
}

// canMoveTo reports whether a move of group to target stays within share of the limits. A group that is
// moving is counted already, and a target that is a voter needs no copy.
func (p *plan) canMoveTo(group *Group, target *nodeLoad, share float64) bool {
	return target != nil && (len(group.Leaving) > 0 || float64(p.moveCount) < share*maxMoves) &&
		(slices.Contains(group.Report.Voters, target.ID) || float64(target.incomingMoveCount) < share*maxIncomingPerNode)
}

// moveReplica puts target last, so that leadership goes to a replica that already has the data.
func (p *plan) moveReplica(shard int, source uint32, target *nodeLoad) {
	group := &p.Shards[shard]
	remaining := removeID(group.Nodes, source)
	if group.Nodes[0] == source {
		slices.SortStableFunc(remaining, p.compareLeaderLoad)
		if slices.Contains(remaining, group.Report.Leader) {
			remaining = moveToFront(remaining, group.Report.Leader)
		}
	}
	if len(group.Leaving) == 0 {
		p.moveCount++
	}
	p.setShardNodes(shard, append(remaining, target.ID))
	target.incomingMoveCount++
	p.sortReceivers()
}

// blocksMove reports whether the move of group waits for the desired node, and cannot expect it to catch up. For a target that
// is down and has no vote, or whose source is still complete, the repair grace would save no replica and only delay the move.
func (p *plan) blocksMove(group *Group, node *nodeLoad) bool {
	isVoter := slices.Contains(group.Report.Voters, node.ID)
	hasCompleteSource := group.isPromotedTarget(node.ID) && slices.ContainsFunc(group.Leaving, group.Report.isComplete)
	if node.isDown() && !node.IsReconnecting && (!isVoter || hasCompleteSource) || !isVoter && slices.Contains(group.StalledTargets, node.ID) {
		return true
	}
	hasHistory := group != &p.Metadata
	isComplete := group.Report.isComplete(node.ID)
	if hasHistory && node.LacksCopySpace && !isComplete && (!isVoter || slices.Contains(group.Report.Incomplete, node.ID)) {
		return true
	}
	return !isComplete && (node.IsDraining || node.IsDiskFull) || !isVoter && node.IsDiskFull
}

// findEviction returns a desired node of group that blocks its move or that mustEvict selects, and a replacement or
// nil. A move ends only when every desired node is current, so a running node stays while another is down.
func (p *plan) findEviction(group *Group, mustEvict func(*nodeLoad) bool) (source uint32, target *nodeLoad) {
	if !group.canChange() || p.isInFormerSite(group) {
		return 0, nil
	}
	isMoving := len(group.Leaving) > 0
	isDown := func(id uint32) bool { return p.nodesByID[id].isDown() }
	for _, id := range group.Nodes {
		node := p.nodesByID[id]
		if isMoving && p.blocksMove(group, node) || mustEvict(node) && (node.isDown() || !isMoving && !slices.ContainsFunc(group.Nodes, isDown)) {
			remaining := removeID(group.Nodes, id)
			if target = p.findReceiver(remaining); target != nil && p.mustAwaitBetterNodes(group, append(remaining, target.ID)) {
				target = nil
			}
			return id, target
		}
	}
	return 0, nil
}

func (p *plan) evictReplicas(mustEvict func(*nodeLoad) bool) {
	for shard := range p.Shards {
		group := &p.Shards[shard]
		source, target := p.findEviction(group, mustEvict)
		if target == nil {
			continue
		}
		share := drainShare
		if len(group.Leaving) > 0 || p.nodesByID[source].isDown() {
			share = repairShare
		}
		if p.canMoveTo(group, target, share) {
			p.moveReplica(shard, source, target)
		}
	}
}

// findReversal returns the target of a move that is blocked and has no other target, and the leaving member that takes the replica
// back, or nil. A member that is down or draining takes it back only from a target that must leave and has no vote, or, if it
// is complete, from one that is down and has a vote.
func (p *plan) findReversal(group *Group) (targetID uint32, source *nodeLoad) {
	for _, leavingID := range group.Leaving {
		for _, id := range group.Nodes {
			source, target := p.nodesByID[leavingID], p.nodesByID[id]
			if !group.canChange() || source == nil || !p.blocksMove(group, target) {
				continue
			}
			isVoter, isComplete := slices.Contains(group.Report.Voters, leavingID), group.Report.isComplete(leavingID)
			canReturn := (isVoter || isComplete) && source.Health == Live && !source.IsDraining && !p.blocksMove(group, source) ||
				isVoter && target.IsDraining && !slices.Contains(group.Report.Voters, id) ||
				isComplete && target.isDown() && group.isPromotedTarget(id)
			if canReturn && p.findReceiver(removeID(group.Nodes, id)) == nil {
				return id, source
			}
		}
	}
	return 0, nil
}

func (p *plan) revertBlockedMoves() {
	for shard := range p.Shards {
		if targetID, source := p.findReversal(&p.Shards[shard]); source != nil {
			p.moveReplica(shard, targetID, source)
		}
	}
}

// spreadReplicas lowers the number of pairs that share a zone, or keeps it and lowers the number that share a host.
func (p *plan) spreadReplicas() {
	for shard := range p.Shards {
		if group := &p.Shards[shard]; p.isHealthy(group) && !p.isInFormerSite(group) {
			source, target := p.findZoneImprovement(group.Nodes)
			if target == nil {
				source, target = p.findHostImprovement(group.Nodes)
			}
			if p.canMoveTo(group, target, balanceShare) {
				p.moveReplica(shard, source, target)
			}
		}
	}
}

// improvesBalance reports whether moving weight between two loads narrows their gap by a clear margin.
// Each such move lowers the sum of the squared loads, so balancing terminates.
func improvesBalance(sourceLoad, targetLoad, weight, hysteresis float64) bool {
	return sourceLoad-targetLoad > 1.5*weight+hysteresis*sourceLoad
}

// balanceReplicas moves replicas off the most loaded nodes, never into a zone or onto a host with more replicas.
func (p *plan) balanceReplicas() {
	shardsByNode := map[*nodeLoad][]int{}
	var sources []*nodeLoad
	for shard := range p.Shards {
		if !p.isHealthy(&p.Shards[shard]) || p.isInFormerSite(&p.Shards[shard]) {
			continue
		}
		for _, id := range p.Shards[shard].Nodes {
			node := p.nodesByID[id]
			if shardsByNode[node] == nil {
				sources = append(sources, node)
			}
			shardsByNode[node] = append(shardsByNode[node], shard)
		}
	}
	compareLoad := func(a, b *nodeLoad) int { return cmp.Compare(b.replicaLoad, a.replicaLoad) }
	slices.SortStableFunc(sources, compareLoad)
	for len(sources) > 0 && p.moveCount < balanceShare*maxMoves {
		if p.moveReplicaOff(sources[0], shardsByNode[sources[0]]) {
			slices.SortStableFunc(sources, compareLoad)
		} else {
			sources = sources[1:]
		}
	}
}

// moveReplicaOff moves one of shards off source, if that improves the balance: the heaviest, and among equals
// one that source does not lead, since that move needs no election.
func (p *plan) moveReplicaOff(source *nodeLoad, shards []int) bool {
	getCost := func(shard int) int {
		if p.Shards[shard].Nodes[0] == source.ID {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(shards, func(a, b int) int {
		return cmp.Or(cmp.Compare(p.replicaWeights[b], p.replicaWeights[a]), cmp.Compare(getCost(a), getCost(b)))
	})
	for _, shard := range shards {
		group := &p.Shards[shard]
		if !group.canChange() {
			continue
		}
		remaining := removeID(group.Nodes, source.ID)
		for _, target := range p.receivers {
			if !improvesBalance(source.replicaLoad, target.replicaLoad, p.replicaWeights[shard], replicaHysteresis) {
				break
			}
			if p.canMoveTo(group, target, balanceShare) && !slices.Contains(group.Nodes, target.ID) &&
				!p.measureOverlap(remaining, source).isLess(p.measureOverlap(remaining, target)) {
				p.moveReplica(shard, source.ID, target)
				return true
			}
		}
	}
	return false
}
