package planner

import "slices"

const (
	maxLeaderChangesPerRound = 16
	leaderHysteresis         = 0.05
)

// findLeaderCandidate returns the least loaded replica that could lead group at once, or nil.
func (p *plan) findLeaderCandidate(group *Group) *nodeLoad {
	var best *nodeLoad
	for _, id := range group.Nodes {
		node := p.nodesByID[id]
		if node.canLead() && slices.Contains(group.Report.CaughtUp, id) && (best == nil || node.leaderLoad < best.leaderLoad) {
			best = node
		}
	}
	return best
}

// evictLeaders moves preferred leadership off nodes that are draining, full or dead. A node that is
// merely down keeps it, so that a restart leaves the shard map alone.
func (p *plan) evictLeaders() {
	for shard := range p.Shards {
		group := &p.Shards[shard]
		if preferred := p.nodesByID[group.Nodes[0]]; group.canChange() && (preferred.IsDraining || preferred.IsDiskFull || preferred.Health == Dead) {
			if target := p.findLeaderCandidate(group); target != nil {
				p.setShardNodes(shard, moveToFront(group.Nodes, target.ID))
			}
		}
	}
}

// balanceLeaders makes up to maxChanges changes of preferred leader, each time the one with the largest gain.
func (p *plan) balanceLeaders(maxChanges int, hysteresis float64) {
	var shards []int
	for shard := range p.Shards {
		if p.isHealthy(&p.Shards[shard]) {
			shards = append(shards, shard)
		}
	}
	for range maxChanges {
		bestShard, bestTarget, bestGain := 0, uint32(0), 0.0
		for _, shard := range shards {
			group, weight := &p.Shards[shard], p.leaderWeights[shard]
			source, target := p.nodesByID[group.Nodes[0]], p.findLeaderCandidate(group)
			if target == nil || !improvesBalance(source.leaderLoad, target.leaderLoad, weight, hysteresis) {
				continue
			}
			if gain := weight * (source.leaderLoad - target.leaderLoad - weight); gain > bestGain {
				bestShard, bestTarget, bestGain = shard, target.ID, gain
			}
		}
		if bestTarget == 0 {
			return
		}
		p.setShardNodes(bestShard, moveToFront(p.Shards[bestShard].Nodes, bestTarget))
	}
}
