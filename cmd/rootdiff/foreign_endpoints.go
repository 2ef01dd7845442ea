package main

import (
	"context"
	"math"
	"sync"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// clusterIDTimeout bounds the delay that a silent endpoint adds to an Admin call.
const clusterIDTimeout = time.Second

// excludeForeignEndpoints returns the endpoints without those that answer for another cluster than most do, as
// a former node's address may. It fails on a tie.
func (g *globalFlags) excludeForeignEndpoints(ctx context.Context) ([]string, error) {
	if len(g.endpoints) <= 1 {
		return g.endpoints, nil
	}
	ctx, cancel := context.WithTimeout(ctx, min(clusterIDTimeout, g.timeout/4))
	defer cancel()
	clusterIDs := make([]string, len(g.endpoints))
	var requests sync.WaitGroup
	for index, endpoint := range g.endpoints {
		requests.Go(func() { clusterIDs[index] = g.fetchClusterID(ctx, endpoint) })
	}
	requests.Wait()
	counts, selectedID := map[string]int{}, ""
	for _, id := range clusterIDs {
		if id != "" {
			counts[id]++
		}
		if counts[id] > counts[selectedID] {
			selectedID = id
		}
	}
	var endpoints []string
	for index, id := range clusterIDs {
		if id == "" || id == selectedID {
			endpoints = append(endpoints, g.endpoints[index])
		} else if counts[id] == counts[selectedID] {
			return nil, newUsageError("--endpoints names different clusters: %s belongs to %x, and as many endpoints to %x", g.endpoints[index], id, selectedID)
		}
	}
	return endpoints, nil
}

// fetchClusterID returns "" if endpoint does not name its cluster. The Admin call reports the reason.
func (g *globalFlags) fetchClusterID(ctx context.Context, endpoint string) string {
	single := *g
	single.endpoints = []string{endpoint}
	connection, err := single.dialEndpoints()
	if err != nil {
		return ""
	}
	defer connection.Close()
	topology, _ := rootdiffv1.NewReplicaClient(connection).GetTopology(ctx, &rootdiffv1.GetTopologyRequest{KnownVersion: math.MaxUint64})
	return string(topology.GetClusterId())
}
