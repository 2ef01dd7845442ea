package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// versionBaseQuery asks several nodes for their topologies, because the one that has supplied the version base may have missed a restore.
// Concurrent Follow calls share one query.
type versionBaseQuery struct {
	// isNeeded is Topology.IsUnconfirmed of the last answer.
	isNeeded atomic.Bool

	mutex sync.Mutex
	// done is nil unless a query runs.
	done chan struct{}
}

// updateVersionBase precedes a Follow, since a restore may have raised the versions since the last topology.
// It waits for no metadata leader. If no node answers, the first one that returns causes a refresh.
func (c *cluster) updateVersionBase(ctx context.Context, needsTopology bool) {
	versionBase, isSet := rpc.GetVersionBase(ctx)
	if isSet {
		c.raiseVersionBase(versionBase.Value)
	} else if needsTopology {
		_, _ = c.client.GetTopology(ctx)
	}
	if isSet && versionBase.IsUnconfirmed || !isSet && c.versionBaseQuery.isNeeded.Load() {
		select {
		case <-c.startVersionBaseQuery():
		case <-ctx.Done():
		}
	}
}

func (c *cluster) startVersionBaseQuery() <-chan struct{} {
	query := &c.versionBaseQuery
	query.mutex.Lock()
	defer query.mutex.Unlock()
	if query.done == nil {
		query.done = make(chan struct{})
		go func() {
			c.queryTopologies()
			query.mutex.Lock()
			defer query.mutex.Unlock()
			close(query.done)
			query.done = nil
		}()
	}
	return query.done
}

// queryTopologies returns after a confirmed answer, or those of a majority of the asked nodes: a restore commits its base on a majority,
// and waits for every live node. It gives up after hedgeDelay, so that a cut-off node still serves. A later answer is installed when it arrives.
func (c *cluster) queryTopologies() {
	table := c.routing.Load()
	addresses := shuffle(table.addresses)[:min(len(table.addresses), maxHedgedRequestCount)]
	answers, timeout := make(chan *rootdiffv1.Topology, len(addresses)), hedgeDelay
	for _, address := range addresses {
		timeout = max(timeout, rpc.GetMinTimeout(c.client.pool.GetSocket(address)))
		go func() {
			topology, err := c.client.requestTopology(rpc.WithClusterID(c.client.lifetime, c.id[:]), address, table.version, topologyTimeout)
			if err != nil || c.client.installTopology(topology) != nil {
				topology = nil
			}
			answers <- topology
		}()
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	answerCount := 0
	for range addresses {
		select {
		case topology := <-answers:
			if topology == nil {
				continue
			} else if answerCount++; !topology.IsUnconfirmed || 2*answerCount > len(addresses) {
				return
			}
		case <-timer.C:
			return
		}
	}
}
