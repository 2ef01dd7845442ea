package placement

import (
	"context"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// discoveryService implements the Discovery service. Like the topology, it needs a credential and no particular right.
type discoveryService struct {
	rootdiffv1.UnimplementedDiscoveryServer
	agent *Agent
}

func (s discoveryService) IdentifyCluster(context.Context, *rootdiffv1.IdentifyClusterRequest) (*rootdiffv1.IdentifyClusterResponse, error) {
	response := &rootdiffv1.IdentifyClusterResponse{}
	if state := s.agent.getState(); state != nil {
		response.ClusterId = state.ClusterId
		for _, record := range listMembers(state) {
			response.NodeAddresses = append(response.NodeAddresses, record.Node.GrpcAddress)
		}
		response.NodeAddresses = append(response.NodeAddresses, listLostAddresses(state)...)
	}
	return response, nil
}
