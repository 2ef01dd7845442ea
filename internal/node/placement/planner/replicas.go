package planner

import (
	"cmp"
	"slices"
)

const (
	// maxMoves bounds the moves in progress in the cluster. Moves that only improve balance get half,
	// here and per node, so that they never hold up a repair.
	maxMoves           = 64
	maxIncomingPerNode = 8
	// replicaHysteresis is the fraction of a node's load by which it must exceed another's, beyond the
	// shard's own weight, before a replica moves between them.
	replicaHysteresis = 0.05
)

// countMoves counts the moves in progress. One without a leader transfers nothing and is left out.
func (p *plan) countMoves() {
	for _, group := range p.Shards {
		if len(group.Leaving) > 0 && group.Report != nil {
			p.moveCount++
			for _, id := range subtractIDs(group.Nodes, group.Report.Voters) {
				p.nodesByID[id].incomingMoveCount++
			}
		}
	}
}

// canMoveTo reports whether a move to target stays within the limits divided by divisor.
func (p *plan) canMoveTo(target *nodeLoad, divisor int) bool {
	return target != nil && p.moveCount < maxMoves/divisor && target.incomingMoveCount < maxIncomingPerNode/divisor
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
	p.setShardNodes(shard, append(remaining, target.ID))
	p.moveCount++
	target.incomingMoveCount++
	p.sortReceivers()
}

// findEviction returns a desired node of group that mustEvict selects, and its replacement or nil. During a
// move that node must be down or dead, in which case it blocks the move. A target that is down is always
// selected: it holds no vote yet, so the repair grace would save no replica and only delay the move.
func (p *plan) findEviction(group *Group, mustEvict func(*nodeLoad) bool) (source uint32, target *nodeLoad) {
	if !group.canChange() {
		return 0, nil
	}
	isMoving := len(group.Leaving) > 0
	for _, id := range group.Nodes {
		node := p.nodesByID[id]
		isFailedTarget := isMoving && node.Health == Down && !node.IsReconnecting && !slices.Contains(group.Report.Voters, id)
		if isFailedTarget || mustEvict(node) && (node.Health == Down || node.Health == Dead || !isMoving) {
			return id, p.findReceiver(removeID(group.Nodes, id))
		}
	}
	return 0, nil
}

func (p *plan) evictReplicas(mustEvict func(*nodeLoad) bool) {
	for shard := range p.Shards {
		if source, target := p.findEviction(&p.Shards[shard], mustEvict); p.canMoveTo(target, 1) {
			p.moveReplica(shard, source, target)
		}
	}
}

// spreadReplicas lowers the number of pairs that share a zone, or keeps it and lowers the number that share a host.
func (p *plan) spreadReplicas() {
	for shard := range p.Shards {
		if group := &p.Shards[shard]; p.isHealthy(group) {
			source, target := p.findZoneImprovement(group.Nodes)
			if target == nil {
				source, target = p.findHostImprovement(group.Nodes)
			}
			if p.canMoveTo(target, 2) {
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
		if !p.isHealthy(&p.Shards[shard]) {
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
	for len(sources) > 0 && p.moveCount < maxMoves/2 {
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
			if p.canMoveTo(target, 2) && !slices.Contains(group.Nodes, target.ID) &&
				!p.measureOverlap(remaining, source).isLess(p.measureOverlap(remaining, target)) {
				p.moveReplica(shard, source.ID, target)
				return true
			}
		}
	}
	return false
}
