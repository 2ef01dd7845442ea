package planner

import (
	"cmp"
	"slices"
)

// A group's standby replicas follow one rule: it has a number of them in one site, and one leaves only when enough others are
// complete. That site is the standby site, except for a group whose voters are still outside the primary site. Such a group builds all
// its replicas in the primary site as standby replicas, which neither clients nor commits wait for, and then exchanges the two lists.

const (
	metadataStandbyCount = 3
	// The copy of a small replica mostly waits for round trips, so it counts as a fraction of a move, down to minCopyLoad.
	fullCopyBytes = 256 << 20
	minCopyLoad   = 1.0 / 8
)

func getCopyLoad(group *Group) float64 {
	return min(max(float64(group.Report.DiskBytes)/fullCopyBytes, minCopyLoad), 1)
}

// isInFormerSite reports whether group awaits a switchover. One that a recovery has restarted has only lost nodes, and needs a repair instead.
func (p *plan) isInFormerSite(group *Group) bool {
	return !slices.ContainsFunc(group.Nodes, p.isInPrimarySite) && slices.ContainsFunc(group.Nodes, func(id uint32) bool { return !p.nodesByID[id].isGone })
}

func (p *plan) isInPrimarySite(id uint32) bool { return p.nodesByID[id].Site == p.PrimarySite }

// listFormerLearners omits the standby replicas, also one that is being removed: it has never served a client.
func (p *plan) listFormerLearners(group *Group) []uint32 {
	return slices.DeleteFunc(subtractIDs(group.Report.Learners, group.Standby), func(id uint32) bool {
		node := p.nodesByID[id]
		return node == nil || node.Site != p.nodesByID[group.Nodes[0]].Site && !slices.Contains(group.Leaving, id)
	})
}

// sitePlan distributes the replicas of one site. Its loads count voters and standby replicas alike.
type sitePlan struct {
	*plan
	// copyLoad is the sum of the nodes' incomingCopyLoad.
	copyLoad        float64
	activeNodeCount int
}

func (p *plan) newSitePlan(site string) *sitePlan {
	s := &sitePlan{plan: newPlan(&Cluster{Nodes: p.Cluster.Nodes, PrimarySite: site})}
	s.isSwitching = p.isSwitching
	for shard := range p.Shards {
		group := &p.Shards[shard]
		for _, id := range slices.Concat(group.Nodes, group.Standby) {
			s.nodesByID[id].replicaLoad += p.replicaWeights[shard]
		}
		if len(group.Standby) == 2 {
			s.nodesByID[group.Standby[0]].surplusLoad += p.replicaWeights[shard]
		}
		for _, id := range group.Standby {
			if node := s.nodesByID[id]; node.Site == site && node.Health == Live && group.Report != nil && !group.Report.isComplete(id) {
				node.incomingCopyLoad += getCopyLoad(group)
				s.copyLoad += getCopyLoad(group)
			}
		}
	}
	for _, node := range s.Nodes {
		if !node.IsDraining {
			s.activeNodeCount++
		}
	}
	s.sortReceivers()
	return s
}

func (p *plan) planSites() {
	hasWork := func(group Group) bool {
		return len(group.Standby) > 0 || group.HasStandbyCopy || p.isInFormerSite(&group)
	}
	if p.StandbySite == "" && !hasWork(p.Metadata) && !slices.ContainsFunc(p.Shards, hasWork) {
		return
	}
	p.isSwitching = slices.ContainsFunc(p.Shards, func(group Group) bool { return p.isInFormerSite(&group) })
	primary, standby := p.newSitePlan(p.PrimarySite), p.newSitePlan(p.StandbySite)
	voterCount := min(CountMetadataVoters(len(primary.receivers)), LimitMetadataVoters(p.Nodes, p.getReplicaCount()))
	p.planGroupSites(&p.Metadata, primary, standby, max(voterCount, p.getReplicaCount()), metadataStandbyCount, 0)
	for shard := range p.Shards {
		p.addLoad(shard, -1)
		p.planGroupSites(&p.Shards[shard], primary, standby, p.getReplicaCount(), 1, p.replicaWeights[shard])
		p.addLoad(shard, 1)
	}
	p.sortReceivers()
}

func (p *plan) planGroupSites(group *Group, primary, standby *sitePlan, voterCount, standbyCount int, weight float64) {
	switch {
	case !group.canChange():
	case p.isInFormerSite(group):
		primary.planStandby(group, voterCount, weight)
		if len(group.Standby) == voterCount && !slices.ContainsFunc(group.Standby, func(id uint32) bool { return !primary.isReady(group, id) }) {
			p.exchangeSites(group, standby, standbyCount, weight)
		}
	case p.StandbySite == "":
		p.adoptStandbyNodes(group)
		group.Standby, group.HasStandbyCopy = nil, false
	default:
		p.adoptStandbyNodes(group)
		standby.planStandby(group, standbyCount, weight)
		group.HasStandbyCopy = group.HasStandbyCopy || slices.ContainsFunc(group.Standby, group.Report.isComplete)
	}
}

// adoptStandbyNodes gives the places of lost nodes to the standby nodes in the primary site, first to one that a recovery has made the voter.
func (p *plan) adoptStandbyNodes(group *Group) {
	for _, id := range subtractIDs(slices.Concat(group.Report.Voters, group.Standby), nil) {
		index := slices.IndexFunc(group.Nodes, func(id uint32) bool { return p.nodesByID[id].isGone })
		if index >= 0 && slices.Contains(group.Standby, id) && p.isInPrimarySite(id) {
			group.setNodes(slices.Replace(slices.Clone(group.Nodes), index, index+1, id))
		}
	}
}

// exchangeSites makes the standby replicas the desired nodes, and keeps up to standbyCount of the former ones as standby replicas.
func (p *plan) exchangeSites(group *Group, standby *sitePlan, standbyCount int, weight float64) {
	former := slices.DeleteFunc(slices.Clone(group.Nodes), func(id uint32) bool { return !standby.isReady(group, id) })
	slices.SortStableFunc(former, func(a, b uint32) int {
		return cmp.Compare(standby.nodesByID[a].replicaLoad, standby.nodesByID[b].replicaLoad)
	})
	former = former[:min(len(former), standbyCount)]
	for _, id := range subtractIDs(group.Nodes, former) {
		standby.nodesByID[id].replicaLoad -= weight
	}
	group.setNodes(slices.SortedStableFunc(slices.Values(group.Standby), p.compareLeaderLoad))
	group.Standby = former
}

// isReady reports whether id has a complete replica of group, and is to stay in the site.
func (s *sitePlan) isReady(group *Group, id uint32) bool {
	node := s.nodesByID[id]
	return !node.IsDraining && node.Health == Live && group.Report.isComplete(id)
}

// planStandby moves group.Standby toward count nodes of the site. A node that is dead stays until its replacement is complete,
// since the whole site looks dead behind a cut link.
func (s *sitePlan) planStandby(group *Group, count int, weight float64) {
	var ready, kept []uint32
	count = max(min(count, s.activeNodeCount), 1)
	nodes := slices.DeleteFunc(slices.Clone(group.Standby), func(id uint32) bool { return s.nodesByID[id].isGone && s.nodesByID[id].Site == s.PrimarySite })
	for _, id := range nodes {
		node := s.nodesByID[id]
		isStuck := (node.IsDiskFull || node.LacksCopySpace) && !group.Report.isComplete(id)
		if s.isReady(group, id) {
			ready = append(ready, id)
		}
		if !node.IsDraining && node.Health != Dead && !isStuck {
			kept = append(kept, id)
		}
	}
	switch {
	case len(kept) < count:
		nodes = s.addStandbyNodes(group, nodes, kept, count, weight)
	case len(nodes) == 1 && len(ready) == 1 && !s.isSwitching:
		nodes = s.balanceStandby(group, nodes, weight)
	case len(ready) >= count && !s.isBalancing(ready, kept):
		nodes = s.selectStandbyNodes(ready, count, weight)
	}
	if !slices.Equal(nodes, group.Standby) {
		group.Standby = nodes
	}
	group.IsCopyingToStandby = slices.ContainsFunc(nodes, func(id uint32) bool { return s.nodesByID[id].Health == Live && !group.Report.isComplete(id) })
}

// balanceStandby adds a second standby node if the first is clearly more loaded.
func (s *sitePlan) balanceStandby(group *Group, nodes []uint32, weight float64) []uint32 {
	source, target := s.nodesByID[nodes[0]], s.findReceiver(nil)
	if weight == 0 || target == nil || !s.canCopyTo(target, balanceShare) ||
		!improvesBalance(source.replicaLoad-source.surplusLoad, target.replicaLoad, weight, replicaHysteresis) {
		return nodes
	}
	source.surplusLoad += weight
	s.addCopy(group, target, weight)
	return append(nodes, target.ID)
}

// isBalancing reports whether the second of two standby nodes is still copying, and is worth the wait.
func (s *sitePlan) isBalancing(ready, kept []uint32) bool {
	if len(ready) != 1 || len(kept) != 2 || kept[0] != ready[0] {
		return false
	}
	source, target := s.nodesByID[kept[0]], s.nodesByID[kept[1]]
	return target.Health == Live && target.replicaLoad < source.replicaLoad
}

// addStandbyNodes adds up to count-len(kept) receivers to nodes, within the limits of a drain. A group that waits for its replicas
// in the primary site gets all of them at once, so that few groups at a time send their entries over the link more than once.
func (s *sitePlan) addStandbyNodes(group *Group, nodes, kept []uint32, count int, weight float64) []uint32 {
	var targets []*nodeLoad
	for len(kept) < count {
		target := s.findReceiver(kept)
		if target == nil {
			break
		}
		if !s.canCopyTo(target, drainShare) {
			return nodes
		}
		kept, targets = append(kept, target.ID), append(targets, target)
	}
	for _, target := range targets {
		if !slices.Contains(nodes, target.ID) {
			nodes = append(nodes, target.ID)
			s.addCopy(group, target, weight)
		}
	}
	return nodes
}

func (s *sitePlan) canCopyTo(target *nodeLoad, share float64) bool {
	return s.copyLoad < share*maxMoves && target.incomingCopyLoad < share*maxIncomingPerNode
}

func (s *sitePlan) addCopy(group *Group, target *nodeLoad, weight float64) {
	target.replicaLoad += weight
	target.incomingCopyLoad += getCopyLoad(group)
	s.copyLoad += getCopyLoad(group)
	s.sortReceivers()
}

// selectStandbyNodes keeps the least loaded count of ready.
func (s *sitePlan) selectStandbyNodes(ready []uint32, count int, weight float64) []uint32 {
	for len(ready) > count {
		busiest := slices.MaxFunc(ready, func(a, b uint32) int { return cmp.Compare(s.nodesByID[a].replicaLoad, s.nodesByID[b].replicaLoad) })
		s.nodesByID[busiest].replicaLoad -= weight
		ready = removeID(ready, busiest)
	}
	return ready
}
