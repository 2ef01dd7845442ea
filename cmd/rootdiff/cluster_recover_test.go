package main

import (
	"context"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// mockCoordinator sends its index to coordinators for each call of Recover.
type mockCoordinator struct {
	rootdiffv1.UnimplementedAdminServer
	index        int
	coordinators chan int
}

func (m *mockCoordinator) Recover(context.Context, *rootdiffv1.RecoverRequest) (*rootdiffv1.RecoverResponse, error) {
	m.coordinators <- m.index
	return &rootdiffv1.RecoverResponse{}, nil
}

type mockTopologyServer struct {
	rootdiffv1.UnimplementedReplicaServer
	topology *rootdiffv1.Topology
}

func (m mockTopologyServer) GetTopology(context.Context, *rootdiffv1.GetTopologyRequest) (*rootdiffv1.Topology, error) {
	return m.topology, nil
}

func TestRecoverIsCoordinatedByTheEndpointThatKnowsTheLatestNodes(t *testing.T) {
	stale := &rootdiffv1.Topology{Nodes: []*rootdiffv1.Node{{Id: 1}, {Id: 2}, {Id: 3}}}
	grown := &rootdiffv1.Topology{Nodes: []*rootdiffv1.Node{{Id: 1}, {Id: 2}, {Id: 4}}}
	recovered := &rootdiffv1.Topology{Nodes: []*rootdiffv1.Node{{Id: 1}}, LostAddresses: []string{"node2:7400", "node3:7400"}}
	for name, test := range map[string]struct {
		topologies    []*rootdiffv1.Topology
		expectedIndex int
	}{
		"equal":          {[]*rootdiffv1.Topology{stale, stale}, 0},
		"a node joined":  {[]*rootdiffv1.Topology{stale, grown}, 1},
		"a repeated run": {[]*rootdiffv1.Topology{stale, recovered}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			var endpoints []string
			coordinators := make(chan int, len(test.topologies))
			for index, topology := range test.topologies {
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				require.NoError(t, err)
				server := grpc.NewServer()
				registerMockNode(server, &mockCoordinator{index: index, coordinators: coordinators})
				rootdiffv1.RegisterReplicaServer(server, mockTopologyServer{topology: topology})
				go func() { _ = server.Serve(listener) }()
				t.Cleanup(server.Stop)
				endpoints = append(endpoints, listener.Addr().String())
			}
			_, err := (&mockAdmin{address: strings.Join(endpoints, ",")}).runCommand("", "cluster recover --lost-nodes 2 --force")
			require.NoError(t, err)
			require.Equal(t, test.expectedIndex, <-coordinators)
		})
	}
}
