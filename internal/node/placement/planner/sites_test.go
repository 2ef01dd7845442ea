package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// siteSimulation plays groups with standby replicas. A new member is complete after a random number of rounds.
type siteSimulation struct {
	Cluster
	t      *testing.T
	random *rand.Rand
	// voters and complete are indexed like listGroups.
	voters, complete [][]uint32
	copyCount        int
}

// newSiteSimulation has nodeCount nodes in three zones of each of the sites a and b, and a settled standby site.
func newSiteSimulation(t *testing.T, nodeCount int) *siteSimulation {
	s := &siteSimulation{Cluster: Cluster{PrimarySite: "a", StandbySite: "b"}, t: t, random: rand.New(rand.NewPCG(1, uint64(nodeCount)))}
	s.addNodes("a", nodeCount)
	for _, nodes := range PlaceShards(s.Nodes, 120, 3) {
		s.Shards = append(s.Shards, Group{Nodes: nodes})
	}
	s.Metadata.Nodes = []uint32{1, 2, 3}
	s.addNodes("b", nodeCount)
	for _, group := range s.listGroups() {
		s.voters, s.complete = append(s.voters, group.Nodes), append(s.complete, group.Nodes)
	}
	s.converge()
	return s
}

func (s *siteSimulation) addNodes(site string, count int) {
	for range count {
		s.Nodes = append(s.Nodes, Node{ID: uint32(len(s.Nodes) + 1), Site: site, Zone: fmt.Sprint(site, len(s.Nodes)%3), Health: Live})
	}
}

func (s *siteSimulation) listGroups() (groups []*Group) {
	for shard := range s.Shards {
		groups = append(groups, &s.Shards[shard])
	}
	return append(groups, &s.Metadata)
}

func (s *siteSimulation) editSite(site string, edit func(*Node)) {
	for index := range s.Nodes {
		if s.Nodes[index].Site == site {
			edit(&s.Nodes[index])
		}
	}
}

func (s *siteSimulation) selectLive(ids []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint32) bool { return s.Nodes[id-1].Health != Live })
}

func (s *siteSimulation) countSites(ids []uint32) int {
	sites := map[string]bool{}
	for _, id := range ids {
		sites[s.Nodes[id-1].Site] = true
	}
	return len(sites)
}

func (s *siteSimulation) runRound() (isBusy bool) {
	var before []string
	for index, group := range s.listGroups() {
		hosts := slices.Concat(group.Nodes, group.Standby)
		for _, id := range s.selectLive(subtractIDs(hosts, s.complete[index])) {
			if isBusy = true; s.random.IntN(3) == 0 {
				s.complete[index], s.copyCount = append(slices.Clone(s.complete[index]), id), s.copyCount+1
			}
		}
		if len(subtractIDs(group.Nodes, s.selectLive(s.complete[index]))) == 0 {
			s.voters[index] = group.Nodes
		}
		members := subtractIDs(slices.Concat(s.voters[index], hosts), nil)
		s.complete[index] = subtractIDs(s.complete[index], subtractIDs(s.complete[index], members))
		current, learners := s.selectLive(s.complete[index]), subtractIDs(members, s.voters[index])
		group.Report = &Report{
			Leader: s.voters[index][0], Voters: s.voters[index], Learners: learners, IsCurrent: true,
			CaughtUp: subtractIDs(current, learners), CaughtUpLearners: subtractIDs(current, s.voters[index]), DiskBytes: 1 << 30,
		}
		require.True(s.t, !group.HasStandbyCopy || s.StandbySite == "" || s.countSites(s.complete[index]) >= 2, "group %d is in one site: %+v", index, group)
		before = append(before, fmt.Sprint(group.Nodes, group.Leaving, group.Standby, group.HasStandbyCopy))
	}
	Plan(&s.Cluster)
	for index, group := range s.listGroups() {
		require.Equal(s.t, len(group.Nodes)+len(group.Standby), len(subtractIDs(slices.Concat(group.Nodes, group.Standby), nil)), "group %d has a node twice", index)
		isBusy = isBusy || before[index] != fmt.Sprint(group.Nodes, group.Leaving, group.Standby, group.HasStandbyCopy)
	}
	return isBusy
}

// converge returns the number of replicas that were copied.
func (s *siteSimulation) converge() int {
	s.copyCount = 0
	for roundCount := 0; s.runRound(); roundCount++ {
		require.Less(s.t, roundCount, 1000, "the plan does not converge")
	}
	return s.copyCount
}

// requireSettled requires each role in its site, and balanced loads.
func (s *siteSimulation) requireSettled() {
	loads := map[uint32]int{}
	for _, group := range s.listGroups() {
		expectedCount := min(len(s.StandbySite), 1)
		if group == &s.Metadata {
			expectedCount *= metadataStandbyCount
		}
		require.Len(s.t, group.Standby, expectedCount)
		require.Equal(s.t, expectedCount > 0, group.HasStandbyCopy)
		for site, ids := range map[string][]uint32{s.PrimarySite: slices.Concat(group.Nodes, s.Relays), s.StandbySite: group.Standby} {
			for _, id := range ids {
				require.Equal(s.t, site, s.Nodes[id-1].Site)
			}
		}
		for _, id := range slices.Concat(group.Nodes, group.Standby) {
			loads[id]++
		}
	}
	for _, site := range []string{s.PrimarySite, s.StandbySite} {
		counts := []int{}
		s.editSite(site, func(node *Node) {
			if node.canReceive() {
				counts = append(counts, loads[node.ID])
			}
		})
		if len(counts) > 0 {
			require.LessOrEqual(s.t, getSpread(counts), 3+slices.Max(counts)/10, "site %s has the loads %v", site, counts)
		}
	}
}

func TestSwitchoverCopiesEachMissingReplicaOnce(t *testing.T) {
	for _, nodeCount := range []int{3, 6, 24} {
		s := newSiteSimulation(t, nodeCount)
		s.requireSettled()
		s.PrimarySite, s.StandbySite = "b", "a"
		copyCount := s.converge()
		s.requireSettled()
		require.InDelta(t, 2*len(s.Shards), copyCount, 0.1*float64(len(s.Shards)), "%d nodes", nodeCount)
	}
}

func TestSwitchoverCanBeReversedAtAnyRound(t *testing.T) {
	for roundCount := range 12 {
		s := newSiteSimulation(t, 6)
		s.PrimarySite, s.StandbySite = "b", "a"
		for range roundCount {
			s.runRound()
		}
		s.PrimarySite, s.StandbySite = "a", "b"
		s.converge()
		s.requireSettled()
	}
}

func TestStandbyReplicasSurviveACutLink(t *testing.T) {
	s := newSiteSimulation(t, 6)
	s.editSite("b", func(node *Node) { node.Health = Dead })
	require.False(t, s.runRound())
	// The first node to return starts to replace the others' replicas, and stops when those return too.
	s.Nodes[6].Health = Live
	s.runRound()
	s.editSite("b", func(node *Node) { node.Health = Live })
	require.LessOrEqual(t, s.converge(), 2*maxIncomingPerNode)
	s.requireSettled()
}

func TestStandbyReplicasFollowTheirSitesNodes(t *testing.T) {
	s := newSiteSimulation(t, 6)
	for _, change := range []func(){
		func() { s.addNodes("b", 2) },
		func() { s.Nodes[6].IsDraining = true },
		func() { s.Nodes[7].Health = Dead },
		func() { s.addNodes("c", 3); s.StandbySite = "c" },
		func() { s.StandbySite = "" },
	} {
		change()
		s.converge()
		s.requireSettled()
	}
}

func TestRecoveredStandbyReplicaStaysAVoter(t *testing.T) {
	s := newSiteSimulation(t, 6)
	s.editSite("a", func(node *Node) { node.Health, node.IsDraining = Dead, true })
	s.PrimarySite, s.StandbySite = "b", ""
	var forcedIDs []uint32
	for index, group := range s.listGroups() {
		s.voters[index], s.complete[index], forcedIDs = group.Standby[:1], group.Standby[:1], append(forcedIDs, group.Standby[0])
	}
	s.runRound()
	for index, group := range s.listGroups() {
		require.Contains(t, group.Nodes, forcedIDs[index])
	}
	s.converge()
	s.requireSettled()
}
