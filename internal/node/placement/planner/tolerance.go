package planner

import (
	"maps"
	"slices"
)

// failureDomains has a function for each kind of set of nodes that fail together. It returns the node's set.
var failureDomains = []func(*Node) string{
	func(n *Node) string { return n.Zone },
	func(n *Node) string { return n.Host },
}

func (p *plan) countPerDomain(ids []uint32, getDomain func(*Node) string) map[string]int {
	counts := map[string]int{}
	for _, id := range ids {
		counts[getDomain(&p.nodesByID[id].Node)]++
	}
	return counts
}

func (p *plan) survivesLossOfAnyDomain(voters []uint32, getDomain func(*Node) string) bool {
	return 2*slices.Max(slices.Collect(maps.Values(p.countPerDomain(voters, getDomain)))) < len(voters)
}

// mustAwaitBetterNodes reports whether nodes, unlike the running voters of group, would not survive the loss of every zone or
// host, while a node that avoids that is down for less than the repair grace.
func (p *plan) mustAwaitBetterNodes(group *Group, nodes []uint32) bool {
	voters := group.Report.Voters
	if slices.ContainsFunc(voters, func(id uint32) bool { return p.nodesByID[id] == nil || p.nodesByID[id].isDown() }) {
		return false
	}
	return slices.ContainsFunc(failureDomains, func(getDomain func(*Node) string) bool {
		counts := p.countPerDomain(nodes, getDomain)
		isAwaited := func(n Node) bool {
			return (n.Health == Unknown || n.Health == Down) && !n.IsDraining && !slices.Contains(nodes, n.ID) && counts[getDomain(&n)] < len(nodes)/2
		}
		return p.survivesLossOfAnyDomain(voters, getDomain) && !p.survivesLossOfAnyDomain(nodes, getDomain) && slices.ContainsFunc(p.Nodes, isAwaited)
	})
}

// LimitMetadataVoters returns the most voters that the metadata group should have on the nodes that are not draining. That is
// 3 if only three voters can survive the loss of any zone or host, as the shards do, and otherwise 5.
func LimitMetadataVoters(nodes []Node, replicaCount int) int {
	for _, getDomain := range failureDomains {
		counts, capacity := map[string]int{}, 0
		for index := range nodes {
			if domain := getDomain(&nodes[index]); !nodes[index].IsDraining && counts[domain] < 2 {
				counts[domain]++
				capacity++
			}
		}
		if len(counts) >= 3 && capacity < 5 && replicaCount < 5 {
			return 3
		}
	}
	return 5
}
