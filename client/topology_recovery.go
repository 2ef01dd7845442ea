package client

import (
	"context"
	"sync"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// Nodes that "cluster recover" has declared lost serve until they reach a survivor, and the writes that they acknowledge are lost.
// They fail no request, but name the members that they do not reach. The topology of a recovery has a higher version than any of theirs.

// maxTopologyAge is for how long a client that writes uses a topology without a refresh.
const maxTopologyAge = 5 * refreshInterval

// refreshOldTopology starts a refresh if the last one ended about maxTopologyAge before now.
func (c *Client) refreshOldTopology(now time.Duration) {
	c.refreshMutex.Lock()
	isOld := now >= c.nextRefresh+maxTopologyAge-refreshInterval
	c.refreshMutex.Unlock()
	if isOld {
		c.refreshTopology()
	}
}

// fetchSurvivingTopology is fetchTopology, and also asks the silent members of the answer. They are usually down, so only the first
// contact waits for them, for hedgeDelay. A later answer is installed when it arrives.
func (c *Client) fetchSurvivingTopology(ctx context.Context, knownVersion uint64) (*rootdiffv1.Topology, *Error) {
	topology, err := c.fetchTopology(ctx, knownVersion)
	if err != nil || len(topology.SilentAddresses) == 0 {
		return topology, err
	}
	var requests sync.WaitGroup
	for _, address := range topology.SilentAddresses[:min(len(topology.SilentAddresses), maxHedgedRequestCount)] {
		requests.Go(func() {
			newer, err := c.requestTopology(rpc.WithClusterID(c.lifetime, topology.ClusterId), address, max(topology.Version, knownVersion), topologyTimeout)
			if err == nil && len(newer.Shards) > 0 {
				_ = c.installTopology(newer) // It fails only for a client of another cluster.
			}
		})
	}
	if c.cluster.Load() == nil {
		answered := make(chan struct{})
		go func() {
			requests.Wait()
			close(answered)
		}()
		select {
		case <-answered:
		case <-time.After(hedgeDelay):
		case <-ctx.Done():
		}
	}
	return topology, nil
}
