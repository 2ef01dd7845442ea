package planner

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// domainSetters has a function for each failure domain, which assigns a node to one.
var domainSetters = map[string]func(*Node, string){
	"zone": func(n *Node, domain string) { n.Zone = domain },
	"host": func(n *Node, domain string) { n.Host = domain },
}

// newDomainSimulation starts with three nodes, and then adds one for each further letter of domains.
func newDomainSimulation(t *testing.T, setDomain func(*Node, string), domains string) *simulation {
	s := newSimulation(t, 3, 1, 6, 3)
	for index := range len(domains) {
		if index >= 3 {
			s.converge()
			s.addNodes(1, 1)
		}
		setDomain(&s.Nodes[index], domains[index:index+1])
	}
	return s
}

// requireTolerance runs roundCount rounds, after each of which every group must survive the loss of any domain.
func (s *simulation) requireTolerance(domains string, roundCount int) {
	for range roundCount {
		s.runRound(func() bool { return true })
		for index := range s.voters {
			nodes := s.getGroup(index).Nodes
			for domain := range slices.Values([]byte(domains)) {
				remaining := slices.DeleteFunc(slices.Clone(nodes), func(id uint32) bool { return domains[id-1] == domain })
				require.Greater(s.t, len(remaining), len(nodes)/2, "group %d on nodes %v without domain %c of %q", index, nodes, domain, domains)
			}
		}
	}
}

func TestMetadataGroupShrinksInOneChange(t *testing.T) {
	for name, setDomain := range domainSetters {
		t.Run(name, func(t *testing.T) {
			for _, drainedID := range []uint32{1, 2, 4, 5} {
				s := newDomainSimulation(t, setDomain, "abcab")
				s.converge()
				require.Len(t, s.Metadata.Nodes, 5)
				s.getNode(drainedID).IsDraining = true
				s.requireTolerance("abcab", 10)
				require.Len(t, s.Metadata.Nodes, 3)
				require.NotContains(t, s.Metadata.Nodes, drainedID)
			}
		})
	}
}

func TestMetadataGroupGrowsOnlyIfItKeepsItsTolerance(t *testing.T) {
	for name, setDomain := range domainSetters {
		t.Run(name, func(t *testing.T) {
			s := newDomainSimulation(t, setDomain, "abcaa")
			s.requireTolerance("abcaa", 10)

			s.addNodes(1, 1)
			setDomain(s.getNode(6), "b")
			s.getNode(6).Health = Down
			s.requireTolerance("abcaab", 10)
			s.getNode(6).Health = Live
			s.requireTolerance("abcaab", 10)
			require.Len(t, s.Metadata.Nodes, 5)
		})
	}
}

func TestDrainAwaitsARestartingNodeOfItsDomain(t *testing.T) {
	for name, setDomain := range domainSetters {
		t.Run(name, func(t *testing.T) {
			for _, laterHealth := range []Health{Live, Dead} {
				s := newSimulation(t, 3, 1, 6, 3)
				s.converge()
				s.addNodes(2, 1)
				for index, domain := range "abcac" {
					setDomain(&s.Nodes[index], string(domain))
				}
				s.getNode(3).IsDraining, s.getNode(5).Health = true, Down
				s.requireTolerance("abcac", 10)
				s.getNode(5).Health = laterHealth
				s.converge()
				replicaCounts, _ := s.countLoads()
				require.Zero(t, replicaCounts[2])
			}
		})
	}
}
