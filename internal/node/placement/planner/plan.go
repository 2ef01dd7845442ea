package planner

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// nodeLoad is a node with the weight of what the plan so far assigns to it.
type nodeLoad struct {
	Node
	replicaLoad, leaderLoad float64
	incomingMoveCount       int
	// incomingCopyLoad is the sum of getCopyLoad over the node's standby replicas that are not complete.
	incomingCopyLoad float64
	// surplusLoad is the part of replicaLoad in standby replicas whose successor is copying.
	surplusLoad float64
	// isGone is that of the node in Cluster.Nodes.
	isGone bool
}

// plan is the working state of one call.
type plan struct {
	*Cluster
	// Nodes is Cluster.Nodes, except that those outside PrimarySite are draining.
	Nodes     []Node
	nodesByID map[uint32]*nodeLoad
	// receivers are the nodes that can take a replica, in ascending order of replicaLoad.
	receivers                            []*nodeLoad
	receiverZoneCount, receiverHostCount int
	replicaWeights, leaderWeights        []float64
	moveCount                            int
	// isSwitching is true while a shard awaits a switchover. The loads are then not final, so no replica moves for their balance.
	isSwitching bool
}

func newPlan(cluster *Cluster) *plan {
	p := &plan{Cluster: cluster, Nodes: slices.Clone(cluster.Nodes), nodesByID: make(map[uint32]*nodeLoad, len(cluster.Nodes))}
	loads := make([]nodeLoad, len(cluster.Nodes))
	for index, node := range cluster.Nodes {
		loads[index].isGone = node.isGone()
		node.IsDraining = node.IsDraining || node.Site != cluster.PrimarySite
		p.Nodes[index], loads[index].Node = node, node
		p.nodesByID[node.ID] = &loads[index]
	}
	p.replicaWeights = computeWeights(cluster.Shards, cluster.PeakMeanWriteRate, func(g *Group) float64 { return g.SustainedWriteRate })
	p.leaderWeights = computeWeights(cluster.Shards, 0, func(g *Group) float64 { return g.WriteRate })
	for shard := range cluster.Shards {
		p.addLoad(shard, 1)
	}
	p.selectReceivers((*Node).canReceive)
	return p
}

func (p *plan) getReplicaCount() int {
	if len(p.Shards) == 0 {
		return p.InitialReplicaCount
	}
	return len(p.Shards[0].Nodes)
}

func (p *plan) selectReceivers(isEligible func(*Node) bool) {
	zones, hosts := map[string]bool{}, map[string]bool{}
	p.receivers = nil
	for index := range p.Nodes {
		if node := &p.Nodes[index]; isEligible(node) {
			p.receivers = append(p.receivers, p.nodesByID[node.ID])
			zones[node.Zone], hosts[node.Host] = true, true
		}
	}
	p.receiverZoneCount, p.receiverHostCount = len(zones), len(hosts)
	p.sortReceivers()
}

// Plan makes one round of changes to cluster, the most urgent first.
func Plan(cluster *Cluster) {
	p := newPlan(cluster)
	p.updateLeaving(&cluster.Metadata)
	for shard := range cluster.Shards {
		p.updateLeaving(&cluster.Shards[shard])
	}
	p.planSites()
	p.planMetadata()
	p.countMoves()
	p.evictReplicas(func(n *nodeLoad) bool { return n.Health == Dead })
	p.evictReplicas(func(n *nodeLoad) bool { return n.IsDraining })
	p.revertBlockedMoves()
	p.spreadReplicas()
	if !p.isSwitching {
		p.balanceReplicas()
	}
	p.evictLeaders()
	p.balanceLeaders(maxLeaderChangesPerRound, leaderHysteresis)
	p.planRelays()
}

const (
	// From minCopysetNodeFactor nodes per replica of a shard on, shards are placed in copysets.
	minCopysetNodeFactor = 8
	// A node's set of peers changes after replicasPerCopyset of its replicas.
	replicasPerCopyset = 32
)

// PlaceShards returns the initial nodes of each shard. nodes must hold at least replicaCount live nodes, all of one site.
//
// Equally loaded nodes are taken in the order of a random permutation. A small cluster draws one for each shard, so that all
// nodes share in a failover. A large one keeps it for many shards, which gives a node few peers: it pays for each with
// packets and wake-ups in every round, whatever the number of shards that they share.
func PlaceShards(nodes []Node, shardCount, replicaCount int) [][]uint32 {
	p := newPlan(&Cluster{Nodes: nodes, Shards: make([]Group, shardCount), PrimarySite: nodes[0].Site})
	permutation, shardsPerPermutation := slices.Clone(p.receivers), 1
	if len(permutation) >= minCopysetNodeFactor*replicaCount {
		shardsPerPermutation = len(permutation) * replicasPerCopyset / replicaCount
	}
	random := rand.New(rand.NewPCG(uint64(shardCount), uint64(len(nodes))))
	for shard := range p.Shards {
		if shardsPerPermutation == 1 {
			copy(permutation, p.receivers)
		}
		if shard%shardsPerPermutation == 0 {
			random.Shuffle(len(permutation), func(i, j int) { permutation[i], permutation[j] = permutation[j], permutation[i] })
		}
		copy(p.receivers, permutation)
		p.sortReceivers()
		var chosen []uint32
		for range replicaCount {
			chosen = append(chosen, p.findReceiver(chosen).ID)
		}
		slices.SortStableFunc(chosen, p.compareLeaderLoad)
		p.Shards[shard] = Group{Nodes: chosen, Report: &Report{Voters: chosen, CaughtUp: chosen, IsCurrent: true}}
		p.addLoad(shard, 1)
	}
	p.balanceLeaders(shardCount, 0)
	placements := make([][]uint32, shardCount)
	for shard := range placements {
		placements[shard] = p.Shards[shard].Nodes
	}
	return placements
}

const (
	// A shard weighs 1, plus its write rate in excess of hotFactor times the mean rate, in units of the
	// mean rate. Ordinary variation between shards therefore moves nothing.
	hotFactor = 3
	// minimumMeanRate keeps a trickle of writes in an idle cluster from counting as hot.
	minimumMeanRate = 100
	// With peakTimeConstant, a shard that keeps its rate while all others stop counts as hot after 5.5 minutes.
	peakTimeConstant = 5 * time.Minute
)

func computeMeanRate(shards []Group, getRate func(*Group) float64) float64 {
	totalRate := 0.0
	for shard := range shards {
		totalRate += getRate(&shards[shard])
	}
	return totalRate / float64(max(len(shards), 1))
}

// DecayPeakRate returns what remains of a peak rate after elapsed.
func DecayPeakRate(rate float64, elapsed time.Duration) float64 {
	return rate * math.Exp(-elapsed.Seconds()/peakTimeConstant.Seconds())
}

// UpdatePeakRate lets PeakMeanWriteRate decay for elapsed, and raises it to the shards' mean current rate. The mean of
// the sustained rates would be near 0 after a pause that all shards but a few have shared, and those would count as hot.
func (c *Cluster) UpdatePeakRate(elapsed time.Duration) {
	c.PeakMeanWriteRate = max(DecayPeakRate(c.PeakMeanWriteRate, elapsed), computeMeanRate(c.Shards, func(g *Group) float64 { return max(g.WriteRate, g.SustainedWriteRate) }))
}

func computeWeights(shards []Group, leastMeanRate float64, getRate func(*Group) float64) []float64 {
	meanRate := max(computeMeanRate(shards, getRate), leastMeanRate, minimumMeanRate)
	weights := make([]float64, len(shards))
	for shard := range shards {
		weights[shard] = 1 + max(getRate(&shards[shard])/meanRate-hotFactor, 0)
	}
	return weights
}

// addLoad adds (sign 1) or subtracts (sign -1) a shard's weight on its desired nodes.
func (p *plan) addLoad(shard int, sign float64) {
	for index, id := range p.Shards[shard].Nodes {
		p.nodesByID[id].replicaLoad += sign * p.replicaWeights[shard]
		if index == 0 {
			p.nodesByID[id].leaderLoad += sign * p.leaderWeights[shard]
		}
	}
}

func (p *plan) setShardNodes(shard int, nodes []uint32) {
	p.addLoad(shard, -1)
	p.Shards[shard].setNodes(nodes)
	p.addLoad(shard, 1)
}

func (p *plan) sortReceivers() {
	slices.SortStableFunc(p.receivers, func(a, b *nodeLoad) int { return cmp.Compare(a.replicaLoad, b.replicaLoad) })
}

func (p *plan) compareLeaderLoad(a, b uint32) int {
	return cmp.Compare(p.nodesByID[a].leaderLoad, p.nodesByID[b].leaderLoad)
}

// countInZone returns how many of ids are in zone.
func (p *plan) countInZone(ids []uint32, zone string) (count int) {
	for _, id := range ids {
		if p.nodesByID[id].Zone == zone {
			count++
		}
	}
	return count
}

// overlap is the number of a group's other replicas that would fail together with a node.
type overlap struct{ zoneCount, hostCount int }

func (o overlap) isLess(other overlap) bool {
	return o.zoneCount < other.zoneCount || o.zoneCount == other.zoneCount && o.hostCount < other.hostCount
}

func (p *plan) measureOverlap(members []uint32, node *nodeLoad) (shared overlap) {
	for _, id := range members {
		member := p.nodesByID[id]
		if member.Zone == node.Zone {
			shared.zoneCount++
		}
		if member.Host == node.Host {
			shared.hostCount++
		}
	}
	return shared
}

// findReceiver returns the best node to add to members: in the zone that has the fewest of them, then on
// the host that has the fewest, and then the least loaded. It returns nil if there is none.
func (p *plan) findReceiver(members []uint32) *nodeLoad {
	var best *nodeLoad
	bestOverlap, lowestPossible := overlap{zoneCount: len(members) + 1}, overlap{}
	if p.receiverZoneCount == 1 {
		lowestPossible.zoneCount = p.measureOverlap(members, p.receivers[0]).zoneCount
	}
	if p.receiverHostCount == 1 {
		lowestPossible.hostCount = p.measureOverlap(members, p.receivers[0]).hostCount
	}
	for _, node := range p.receivers {
		if shared := p.measureOverlap(members, node); shared.isLess(bestOverlap) && !slices.Contains(members, node.ID) {
			best, bestOverlap = node, shared
			if shared == lowestPossible {
				break
			}
		}
	}
	return best
}

// findHostImprovement returns a member that shares its host, and a replacement that has less overlap with the others.
func (p *plan) findHostImprovement(members []uint32) (source uint32, target *nodeLoad) {
	if p.receiverHostCount == 1 {
		return 0, nil
	}
	// The preferred leader, at index 0, is tried last.
	for _, id := range slices.Backward(members) {
		if p.measureOverlap(members, p.nodesByID[id]).hostCount == 1 {
			continue
		}
		remaining := removeID(members, id)
		if target := p.findReceiver(remaining); target != nil && p.measureOverlap(remaining, target).isLess(p.measureOverlap(remaining, p.nodesByID[id])) {
			return id, target
		}
	}
	return 0, nil
}

// findZoneImprovement returns a member, and a replacement in a zone with fewer members.
func (p *plan) findZoneImprovement(members []uint32) (source uint32, target *nodeLoad) {
	countPeers := func(id uint32) int { return p.countInZone(members, p.nodesByID[id].Zone) }
	source = slices.MaxFunc(members, func(a, b uint32) int {
		return cmp.Or(cmp.Compare(countPeers(a), countPeers(b)), cmp.Compare(p.nodesByID[a].replicaLoad, p.nodesByID[b].replicaLoad))
	})
	if countPeers(source) == 1 || p.receiverZoneCount == 1 {
		return 0, nil
	}
	target = p.findReceiver(members)
	if target == nil || p.countInZone(members, target.Zone)+1 >= countPeers(source) {
		return 0, nil
	}
	return source, target
}

// isHealthy reports whether the group is settled and every replica is live and current.
func (p *plan) isHealthy(group *Group) bool {
	return group.isSettled() && !slices.ContainsFunc(group.Nodes, func(id uint32) bool {
		return p.nodesByID[id].Health != Live || !slices.Contains(group.Report.CaughtUp, id)
	})
}

// updateLeaving sets Leaving to the members that the leader still has beyond the desired nodes and the standby learners. Without any, there are no Targets.
func (p *plan) updateLeaving(group *Group) {
	if group.Report == nil || !group.Report.IsCurrent {
		return
	}
	leaving := slices.DeleteFunc(subtractIDs(slices.Concat(group.Report.Voters, p.listFormerLearners(group)), group.Nodes),
		func(id uint32) bool { return p.nodesByID[id] == nil })
	if len(leaving) != len(group.Leaving) || len(subtractIDs(leaving, group.Leaving)) > 0 {
		group.Leaving = leaving
	}
	if len(leaving) == 0 {
		group.Targets = nil
	}
}
