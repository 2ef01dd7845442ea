package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// hedgeDelay is how long a topology request waits before it also asks the next node.
	hedgeDelay = 300 * time.Millisecond
	// firstContactHedgeDelay is longer, because thousands of clients that start at once would otherwise
	// each connect to every endpoint. An unreachable endpoint fails sooner than this.
	firstContactHedgeDelay = time.Second
	// hedgeQueueFactor is about the number of times that a request on a new connection waits for a processor.
	hedgeQueueFactor = 10
	// maxHedgedRequestCount bounds the concurrent requests of a client that reaches none of many endpoints.
	maxHedgedRequestCount = 5
	topologyTimeout       = 3 * time.Second
	// The minimum intervals between refreshes, before jitter.
	firstContactInterval = 100 * time.Millisecond
	refreshInterval      = time.Second
)

// routingTable is an immutable, compact form of a topology.
type routingTable struct {
	version                    uint64
	retention, retentionMargin time.Duration
	nodeIDs                    []uint32 // Sorted.
	addresses                  []string // Parallel to nodeIDs.
	relayIDs                   []uint32
	// standbyAddresses are asked for the topology last.
	standbyAddresses []string
	// The replicas of shard s, preferred leader first, are replicaIDs[offsets[s]:offsets[s+1]].
	replicaIDs, offsets []uint32
	// zoneNodeIDs has the nodes in Config.Zone, sorted.
	zoneNodeIDs []uint32
}

func newRoutingTable(topology *rootdiffv1.Topology, zone string) *routingTable {
	table := &routingTable{version: topology.Version, relayIDs: topology.RelayNodeIds, offsets: make([]uint32, 1, len(topology.Shards)+1)}
	table.retention = time.Duration(topology.RetentionMs) * time.Millisecond
	table.retentionMargin = wire.GetRetentionMargin(table.retention)
	for _, node := range slices.SortedFunc(slices.Values(topology.Nodes), func(a, b *rootdiffv1.Node) int { return cmp.Compare(a.Id, b.Id) }) {
		table.nodeIDs, table.addresses = append(table.nodeIDs, node.Id), append(table.addresses, node.GrpcAddress)
		if zone != "" && node.Zone == zone {
			table.zoneNodeIDs = append(table.zoneNodeIDs, node.Id)
		}
	}
	for _, node := range topology.StandbyNodes {
		table.standbyAddresses = append(table.standbyAddresses, node.GrpcAddress)
	}
	for _, shard := range topology.Shards {
		table.replicaIDs = append(append(table.replicaIDs, shard.NodeIds...), shard.LeavingNodeIds...)
		table.offsets = append(table.offsets, uint32(len(table.replicaIDs)))
	}
	return table
}

func (t *routingTable) getReplicas(shard uint32) []uint32 {
	return t.replicaIDs[t.offsets[shard]:t.offsets[shard+1]]
}

func (t *routingTable) isInZone(nodeID uint32) bool {
	_, found := slices.BinarySearch(t.zoneNodeIDs, nodeID)
	return found
}

// getPageReplicaIndex returns the index among getReplicas of the primary source of a shard's pages. It prefers the first follower, where
// the identical requests of all clients share a cache and leave the leader to its writes.
func (t *routingTable) getPageReplicaIndex(shard uint32) int { return t.findZoneReplica(shard, 1) }

// getPushReplicaIndex is getPageReplicaIndex for pushes. It prefers the leader, which has each root first and is never behind the writes.
// In a large cluster with more nodes than shards, a client's shards share few nodes, so a second source for each would double its connections.
func (t *routingTable) getPushReplicaIndex(shard uint32) int {
	if shardCount := len(t.offsets) - 1; len(t.nodeIDs) > max(shardCount, keptStreamCount) {
		return t.getPageReplicaIndex(shard)
	}
	return t.findZoneReplica(shard, 0)
}

// findZoneReplica returns the index of the first replica in the client's zone, counting from startIndex, or else startIndex.
func (t *routingTable) findZoneReplica(shard uint32, startIndex int) int {
	replicas := t.getReplicas(shard)
	for offset := 0; offset < len(replicas) && len(t.zoneNodeIDs) > 0; offset++ {
		if index := (startIndex + offset) % len(replicas); t.isInZone(replicas[index]) {
			return index
		}
	}
	return min(startIndex, max(len(replicas)-1, 0))
}

func (t *routingTable) findAddress(nodeID uint32) (string, bool) {
	index, found := slices.BinarySearch(t.nodeIDs, nodeID)
	if !found {
		return "", false
	}
	return t.addresses[index], true
}

func shuffle[T any](values []T) []T {
	values = slices.Clone(values)
	rand.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	return values
}

// GetTopology fetches the cluster's nodes and shard placement from a node.
func (c *Client) GetTopology(ctx context.Context) (*rootdiffv1.Topology, error) {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	var lastError *Error
	for {
		if c.lifetime.Err() != nil {
			return nil, errClosed
		}
		topology, err := c.fetchSurvivingTopology(ctx, 0)
		if err == nil {
			err = c.installTopology(topology)
		}
		if err == nil {
			// The routing table refers to topology, whose fields also share one buffer.
			return proto.CloneOf(topology), nil
		}
		if isPermanent(err.Code) {
			return nil, err
		}
		if ctx.Err() == nil {
			lastError = err
		}
		if !wait.Sleep(ctx, wait.AddJitter(firstContactInterval)) {
			return nil, newTimeoutError("topology request", lastError, ctx.Err())
		}
	}
}

// getCluster returns the cluster, and waits for the first topology if there is none.
func (c *Client) getCluster(ctx context.Context) (_ *cluster, err error) {
	if c.cluster.Load() == nil {
		err = c.waitForCluster(ctx)
	}
	return c.cluster.Load(), err
}

func (c *Client) waitForCluster(ctx context.Context) error {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	var lastError *Error
	for c.lifetime.Err() == nil {
		select {
		case <-c.refreshTopology():
		case <-ctx.Done():
			return newTimeoutError("topology request", lastError, ctx.Err())
		}
		c.refreshMutex.Lock()
		current, err := c.cluster.Load(), c.refreshError
		c.refreshMutex.Unlock()
		if current != nil {
			return nil
		}
		lastError = err
		if err != nil && isPermanent(err.Code) {
			return err
		}
	}
	return errClosed
}

// refreshTopology starts a rate-limited refresh unless one runs, and returns a channel that is closed
// when it ends.
func (c *Client) refreshTopology() <-chan struct{} {
	c.refreshMutex.Lock()
	defer c.refreshMutex.Unlock()
	if c.refreshDone == nil {
		c.refreshDone = make(chan struct{})
		go c.runRefresh(c.nextRefresh - getMonotonicTime())
	}
	return c.refreshDone
}

func (c *Client) runRefresh(delay time.Duration) {
	interval, knownVersion := firstContactInterval, uint64(0)
	if current := c.cluster.Load(); current != nil {
		// A failure reaches every client at the same moment; the jitter spreads their requests.
		interval, knownVersion, delay = refreshInterval, current.routing.Load().version, max(delay, rand.N(firstContactInterval))
	}
	wait.Sleep(c.lifetime, delay)
	topology, err := c.fetchSurvivingTopology(c.lifetime, knownVersion)
	if err == nil {
		err = c.installTopology(topology)
	}
	c.refreshMutex.Lock()
	defer c.refreshMutex.Unlock()
	close(c.refreshDone)
	c.refreshDone, c.refreshError, c.nextRefresh = nil, err, getMonotonicTime()+wait.AddJitter(interval)
}

// installTopology adopts topology unless it is older than the current one. Of two concurrent first contacts, the first decides the cluster.
func (c *Client) installTopology(topology *rootdiffv1.Topology) *Error {
	c.refreshMutex.Lock()
	current, id := c.cluster.Load(), ClusterID(topology.ClusterId)
	var err *Error
	switch {
	case c.lifetime.Err() != nil:
	case current == nil:
		c.cluster.Store(newCluster(c, topology))
	case current.id != id:
		err = apierror.New(apierror.Unavailable, "expected the topology of cluster %s, actual %s", current.id, id)
	case len(topology.Shards) > 0 && topology.Version >= current.routing.Load().version:
		current.routing.Store(newRoutingTable(topology, c.config.Zone))
		current.raiseVersionBase(topology.VersionBase)
	case topology.Version == current.routing.Load().version:
		current.setRelayIDsLocked(topology.RelayNodeIds)
	}
	c.refreshMutex.Unlock()
	if current != nil {
		if err == nil {
			current.versionBaseQuery.isNeeded.Store(topology.IsUnconfirmed)
		}
		// This also runs for an unchanged topology, since getNode may have raced with the last change.
		current.dropMovedNodes()
	}
	return err
}

// adoptRelayIDs records the relays that a frame names.
func (c *cluster) adoptRelayIDs(relayIDs []uint32) {
	c.client.refreshMutex.Lock()
	defer c.client.refreshMutex.Unlock()
	c.setRelayIDsLocked(relayIDs)
}

// setRelayIDsLocked requires the client's refreshMutex.
func (c *cluster) setRelayIDsLocked(relayIDs []uint32) {
	table := *c.routing.Load()
	table.relayIDs = relayIDs
	c.routing.Store(&table)
}

// fetchTopology asks known nodes and then the endpoints, with hedging, until rpc.ClusterCensus accepts an answer.
func (c *Client) fetchTopology(ctx context.Context, knownVersion uint64) (*rootdiffv1.Topology, *Error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var addresses, standbyAddresses []string
	clusterID, delay := c.config.ClusterID, firstContactHedgeDelay
	if current := c.cluster.Load(); current != nil {
		addresses, clusterID, delay = current.sampleAddresses(), current.id, hedgeDelay
		standbyAddresses = shuffle(current.routing.Load().standbyAddresses)
	}
	census := rpc.ClusterCensus{Addresses: c.config.Endpoints, HasClusterID: clusterID != ClusterID{}, HasToken: c.config.Token != ""}
	if census.HasClusterID {
		ctx = rpc.WithClusterID(ctx, clusterID[:])
	}
	sampledAddresses := addresses
	for _, endpoint := range shuffle(c.config.Endpoints) {
		if !slices.Contains(sampledAddresses, endpoint) && !slices.Contains(standbyAddresses, endpoint) {
			addresses = append(addresses, endpoint)
		}
	}
	// A standby node behind a cut link has an old topology, but after the loss of the primary site no other node answers.
	addresses = slices.Insert(addresses, min(len(addresses), maxHedgedRequestCount-1), standbyAddresses[:min(len(standbyAddresses), 1)]...)
	addresses = append(addresses, standbyAddresses[min(len(standbyAddresses), 1):min(len(standbyAddresses), maxHedgedRequestCount)]...)
	type answer struct {
		address  string
		topology *rootdiffv1.Topology
		err      *Error
	}
	answers := make(chan answer, maxHedgedRequestCount)
	topologiesByCluster := map[string]*rootdiffv1.Topology{}
	for startedCount, answerCount := 0, 0; answerCount < len(addresses); {
		if startedCount < min(len(addresses), answerCount+maxHedgedRequestCount) {
			address := addresses[startedCount]
			startedCount++
			go func() {
				topology, err := c.requestTopology(ctx, address, knownVersion, topologyTimeout)
				answers <- answer{address, topology, err}
			}()
		}
		select {
		case <-time.After(delay + hedgeQueueFactor*measureSchedulingDelay()):
		case answer := <-answers:
			answerCount++
			if ctx.Err() != nil {
				return nil, census.ExplainFailure()
			}
			if answer.err != nil {
				census.AddFailure(answer.err)
				continue
			}
			census.AddAnswer(answer.address, answer.topology.ClusterId, listNodeAddresses(answer.topology))
			topologiesByCluster[string(answer.topology.ClusterId)] = answer.topology
			if c.config.Dial == nil { // Another dialer may give the names another meaning.
				census.ResolveHostNames(ctx, delay)
			}
			if selectedID := census.SelectCluster(); selectedID != nil {
				return topologiesByCluster[string(selectedID)], nil
			}
		}
	}
	return nil, census.ExplainFailure()
}

func listNodeAddresses(topology *rootdiffv1.Topology) (addresses []string) {
	for _, node := range slices.Concat(topology.Nodes, topology.StandbyNodes) {
		addresses = append(addresses, node.GrpcAddress)
	}
	return append(addresses, topology.LostAddresses...)
}

// measureSchedulingDelay returns how long a goroutine of this process now waits for a processor.
func measureSchedulingDelay() time.Duration {
	start := getMonotonicTime()
	runtime.Gosched()
	return getMonotonicTime() - start
}

// requestTopology asks one node and validates its answer.
func (c *Client) requestTopology(parent context.Context, address string, knownVersion uint64, timeout time.Duration, options ...grpc.CallOption) (*rootdiffv1.Topology, *Error) {
	connection, err := c.getConnection(address)
	if err != nil {
		return nil, apierror.Convert(err)
	}
	timeout = max(timeout, rpc.GetMinTimeout(c.pool.GetSocket(address)))
	ctx, cancel := context.WithTimeout(parent, timeout)
	defer cancel()
	start := getMonotonicTime()
	topology, err := rootdiffv1.NewReplicaClient(connection).GetTopology(ctx, &rootdiffv1.GetTopologyRequest{KnownVersion: knownVersion}, options...)
	if err != nil {
		// Much more than timeout has passed if this process was paused, which is not the node's fault.
		// Nor is a timeout that was set before the round-trip time was known.
		if elapsed := getMonotonicTime() - start; elapsed >= max(timeout, rpc.GetMinTimeout(c.pool.GetSocket(address))) && elapsed < timeout+monitorInterval {
			c.resetSilentConnection(address, connection)
		} else if ctx.Err() == nil {
			c.closeUnreachableConnection(address, connection)
		}
		return nil, convertStreamError(address, err)
	}
	isOmitted := knownVersion != 0 && len(topology.Shards) == 0
	if len(topology.ClusterId) != len(ClusterID{}) || !isOmitted &&
		(topology.ShardCount == 0 || topology.ShardCount > wire.MaxShardCount || len(topology.Shards) != int(topology.ShardCount)) {
		return nil, apierror.New(apierror.Unavailable, "node %s: topology is incomplete: cluster ID of %d bytes, %d placements for %d shards",
			address, len(topology.ClusterId), len(topology.Shards), topology.ShardCount)
	}
	return topology, nil
}
