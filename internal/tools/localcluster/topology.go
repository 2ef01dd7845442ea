package localcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// GetLeaders asks the node at index for the index of each shard's leader.
func (c *Cluster) GetLeaders(ctx context.Context, index int) ([]int, error) {
	leaderIDs, err := fetchLeaders(ctx, c.Nodes()[index])
	var indexes []int
	for _, id := range leaderIDs {
		indexes = append(indexes, c.FindNodeIndex(id))
	}
	return indexes, err
}

// fetchLeaders returns the node ID of each shard's leader, or an error if a shard has none.
func fetchLeaders(ctx context.Context, node Node) ([]uint32, error) {
	body, err := node.Fetch(ctx, "/v1/shards")
	if err != nil {
		return nil, err
	}
	var response struct{ Shards []struct{ Leader uint32 } }
	if err := json.Unmarshal(body, &response); err != nil {
		return nil, err
	}
	var leaderIDs []uint32
	for shard, state := range response.Shards {
		if state.Leader == 0 {
			return nil, fmt.Errorf("shard %d has no leader", shard)
		}
		leaderIDs = append(leaderIDs, state.Leader)
	}
	return leaderIDs, nil
}

// loadNodeIDs sets every running node's ID from the topology that source has.
func (c *Cluster) loadNodeIDs(ctx context.Context, source Node) error {
	connection, err := source.DialListener()
	if err != nil {
		return err
	}
	defer connection.Close()
	topology, err := rootdiffv1.NewReplicaClient(connection).GetTopology(ctx, &rootdiffv1.GetTopologyRequest{})
	if status.Code(err) == codes.Unimplemented {
		topology, err = listNodesOfEarlierRelease(ctx, connection)
	}
	if err != nil {
		return err
	}
	idsByAddress := map[string]uint32{}
	for _, node := range slices.Concat(topology.Nodes, topology.StandbyNodes) {
		idsByAddress[node.GrpcAddress] = node.Id
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range c.members {
		if id, found := idsByAddress[node.GRPCAddress]; found {
			node.ID = id
		} else if node.ID == 0 && node.process.IsRunning() {
			return fmt.Errorf("the node at %s is not in topology version %d", node.GRPCAddress, topology.Version)
		}
	}
	return nil
}

// listNodesOfEarlierRelease serves the upgrade tests, whose nodes have only the public services. The call waits for silent nodes.
func listNodesOfEarlierRelease(ctx context.Context, connection *grpc.ClientConn) (*rootdiffv1.Topology, error) {
	response, err := rootdiffv1.NewAdminClient(connection).Status(ctx, &rootdiffv1.StatusRequest{})
	topology := &rootdiffv1.Topology{Version: response.GetTopologyVersion()}
	for _, node := range response.GetNodes() {
		topology.Nodes = append(topology.Nodes, &rootdiffv1.Node{Id: node.Id, GrpcAddress: node.GrpcAddress})
	}
	return topology, err
}
