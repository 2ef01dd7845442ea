package client

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/metadata"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// monitorInterval is the period of the only timer of a Client. It detects silent streams and expired
// writes, and runs only while there is a request or a subscription.
const monitorInterval = 100 * time.Millisecond

// maxTickDelay is the delay beyond which a tick is late, so that messages may be waiting for a goroutine.
const maxTickDelay = monitorInterval / 2

// cluster holds all state that is tied to one cluster ID.
//
// Lock order: follower.mutex, writeIntake.mutex, shardWriter.mutex or doorbellHub.mutex, then cluster.mutex, node.mutex,
// exchange.mutex. bulkQueue.mutex is a leaf. No lock is held during network I/O or a call of user code.
type cluster struct {
	client     *Client
	id         ClusterID
	shardCount uint32
	// versionBase is the Batch.Version of generation 0. It only rises.
	versionBase      atomic.Uint64
	versionBaseQuery versionBaseQuery
	routing          atomic.Pointer[routingTable]
	// lifetime carries the cluster ID as metadata. Its cause is an *Error.
	lifetime context.Context
	cancel   context.CancelCauseFunc

	// memberCount is the number of group members that have yet to leave.
	memberCount atomic.Int32

	lastRequestID atomic.Uint64
	// deferredJoinCount is the sum of the followers' deferredShards.
	deferredJoinCount atomic.Int64
	// A page of writers is allocated by its first write; see getWriter.
	writers [wire.MaxShardCount / writerPageShardCount]atomic.Pointer[writerPage]
	// keyReads holds the unused *keyRead.
	keyReads sync.Pool
	// writersDue is when the monitor next visits the writers; see checkWritersBy.
	writersDue atomic.Int64
	hub        doorbellHub
	pushes     pushHub
	bulkQueue  bulkQueue

	isMonitorArmed atomic.Bool
	monitorDue     atomic.Int64
	monitor        *time.Timer

	mutex sync.RWMutex
	nodes map[uint32]*node
	// fallbackReplicas names, per shard, the replica that answered after the primary one had failed.
	fallbackReplicas map[fallbackKey]fallbackReplica
}

func newCluster(client *Client, topology *rootdiffv1.Topology) *cluster {
	c := &cluster{client: client, id: ClusterID(topology.ClusterId), shardCount: topology.ShardCount,
		nodes: map[uint32]*node{}, fallbackReplicas: map[fallbackKey]fallbackReplica{}}
	c.routing.Store(newRoutingTable(topology, client.config.Zone))
	c.versionBase.Store(topology.VersionBase)
	c.versionBaseQuery.isNeeded.Store(topology.IsUnconfirmed)
	c.lifetime, c.cancel = context.WithCancelCause(metadata.AppendToOutgoingContext(client.lifetime, wire.ClusterIDHeader, c.id.String()))
	c.hub.cluster, c.pushes.cluster = c, c
	c.monitor = time.AfterFunc(time.Hour, c.runMonitor)
	c.monitor.Stop()
	return c
}

// raiseVersionBase adopts the base after a restore, which the client may have contacted the cluster before.
func (c *cluster) raiseVersionBase(versionBase uint64) {
	for current := c.versionBase.Load(); versionBase > current && !c.versionBase.CompareAndSwap(current, versionBase); {
		current = c.versionBase.Load()
	}
}

// close ends every request and subscription with cause.
func (c *cluster) close(cause *Error) {
	c.cancel(cause)
	c.monitor.Stop()
	c.drainIntakes()
	for writer := range c.iterateWriters {
		writer.abort()
	}
}

// getError returns nil until the cluster is closed.
func (c *cluster) getError() *Error {
	if c.lifetime.Err() == nil {
		return nil
	}
	return apierror.Convert(context.Cause(c.lifetime))
}

// bindContext returns a context that also ends, with the cluster's error as its cause, when the
// cluster is closed.
func (c *cluster) bindContext(parent context.Context) (context.Context, context.CancelCauseFunc) {
	return wait.BindContext(parent, c.lifetime, func() error { return c.getError() })
}

// getNode returns nil, and refreshes the topology, if that does not name nodeID.
func (c *cluster) getNode(nodeID uint32) *node {
	c.mutex.RLock()
	found := c.nodes[nodeID]
	c.mutex.RUnlock()
	if found != nil {
		return found
	}
	address, isKnown := c.routing.Load().findAddress(nodeID)
	if !isKnown {
		c.client.refreshTopology()
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.nodes[nodeID] == nil {
		c.nodes[nodeID] = &node{cluster: c, id: nodeID, address: address}
	}
	return c.nodes[nodeID]
}

// isNodeDown is also true for a node that the topology does not name.
func (c *cluster) isNodeDown(nodeID uint32) bool {
	node := c.getNode(nodeID)
	return node == nil || node.isDown()
}

// sampleAddresses returns the addresses of up to two nodes in use and of one random node.
func (c *cluster) sampleAddresses() (addresses []string) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, node := range c.nodes {
		if len(addresses) < 2 && !node.isDown() {
			addresses = append(addresses, node.address)
		}
	}
	if all := c.routing.Load().addresses; len(all) > 0 {
		if address := all[rand.N(len(all))]; !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// selectExchange returns a stream to preferredID, or else to the first replica of shard, counting from
// startIndex, that is not down. preferredID may be 0.
func (c *cluster) selectExchange(shard, preferredID uint32, startIndex int, lane lane) (*exchange, *Error) {
	replicas := c.routing.Load().getReplicas(shard)
	var lastError *Error
	for index := -1; index < len(replicas); index++ {
		nodeID := preferredID
		if index >= 0 {
			nodeID = replicas[(startIndex+index)%len(replicas)]
		}
		if nodeID == 0 {
			continue
		}
		if node := c.getNode(nodeID); node != nil {
			stream, err := node.getExchange(lane)
			if err == nil {
				return stream, nil
			}
			lastError = err
		}
	}
	c.client.refreshTopology()
	if lastError == nil {
		lastError = apierror.New(apierror.Unavailable, "shard %d has no replica on a known node", shard)
	}
	return nil, lastError
}

// getIndexAfter returns the startIndex that tries nodeID last among the replicas of shard.
func (c *cluster) getIndexAfter(shard, nodeID uint32) int {
	return slices.Index(c.routing.Load().getReplicas(shard), nodeID) + 1
}

// armMonitor schedules a tick unless one is scheduled. Call it after registering the work to monitor.
func (c *cluster) armMonitor() {
	if !c.isMonitorArmed.Load() && c.isMonitorArmed.CompareAndSwap(false, true) {
		c.monitorDue.Store(int64(getMonotonicTime() + monitorInterval))
		c.monitor.Reset(monitorInterval)
	}
}

// checkWritersBy has the monitor visit the writers at its first tick from deadline on. A visit costs a cache
// miss for each shard, which at every tick was a tenth of a busy client's time.
func (c *cluster) checkWritersBy(deadline time.Duration) {
	for due := c.writersDue.Load(); int64(deadline) < due && !c.writersDue.CompareAndSwap(due, int64(deadline)); {
		due = c.writersDue.Load()
	}
}

func (c *cluster) runMonitor() {
	// A timer runs ahead of the goroutines that wait for a processor. Yielding lets those read their
	// messages first, and makes the ticks of an overloaded process as slow as its streams.
	runtime.Gosched()
	now := getMonotonicTime()
	tickDelay := now - time.Duration(c.monitorDue.Load())
	isLate := tickDelay > maxTickDelay
	c.isMonitorArmed.Store(false)
	if c.lifetime.Err() != nil {
		return
	}
	isActive := c.hub.handleTick(isLate)
	isActive = c.pushes.handleTick(tickDelay) || isActive
	streams := make([]*exchange, 0, 16)
	c.mutex.RLock()
	for _, node := range c.nodes {
		streams = node.appendExchanges(streams)
	}
	c.mutex.RUnlock()
	for _, stream := range streams {
		isActive = stream.handleTick(isLate) || isActive
		if stream.lane == writeLane && stream.getDeadlineLimits(now).infeasible != 0 {
			c.checkWritersBy(now)
		}
	}
	if len(streams) > keptStreamCount {
		isActive = true
		for _, stream := range streams[keptStreamCount:] {
			stream.node.closeIfIdle(stream)
		}
	}
	if now >= time.Duration(c.writersDue.Load()) {
		c.writersDue.Store(int64(now + attemptTimeout/10))
		for writer := range c.iterateWriters {
			writer.handleTick(now)
		}
	}
	isWriting := c.client.bufferedBytes.Load() > 0 || !c.client.batches.releaseIfUnused()
	if isWriting {
		c.client.refreshOldTopology(now)
	}
	if isActive || isWriting {
		c.armMonitor()
	}
}
