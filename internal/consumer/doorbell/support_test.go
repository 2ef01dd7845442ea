package doorbell

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

// The tests run in synctest bubbles. Their durations are virtual, so they check the protocol's
// timers and do not depend on the machine's speed.

// testCluster is relays that talk gRPC over in-memory connections. Shard s is on the three nodes from
// index s modulo the node count, and the first of them leads.
type testCluster struct {
	t         *testing.T
	topology  *rootdiffv1.Topology
	nodes     []*testNode
	leaders   []atomic.Uint32
	dials     atomic.Int64
	retention atomic.Pointer[wire.RetentionPolicy]
	// dialTimeout, unless 0, is the time after which a dial of a node that is cut off fails.
	dialTimeout atomic.Int64
}

type testNode struct {
	rootdiffv1.UnimplementedReplicaServer
	id       uint32
	slots    *Slots
	relay    *Relay
	listener *bufconn.Listener
	// frozenAt is the last confirmation of the node's replicas; nil means that they are current.
	frozenAt atomic.Pointer[time.Time]
	// isCutOff makes connections to the node silent permanently. feedDelay delays what it sends.
	isCutOff  atomic.Bool
	feedDelay atomic.Int64
	// readCost, unless 0, models a relay that is short of CPU: its dials and reads hold processor, one at a time.
	readCost  atomic.Int64
	processor chan struct{}
}

// The costs of a dial and of the handshake that follows a successful one, as multiples of testNode.readCost.
const dialCostFactor, handshakeCostFactor = 4, 8

func (n *testNode) useProcessor(costFactor int64) {
	if cost := n.readCost.Load(); cost > 0 {
		n.processor <- struct{}{}
		time.Sleep(time.Duration(costFactor * cost))
		<-n.processor
	}
}

func (n *testNode) WatchFrames(request *rootdiffv1.WatchFramesRequest, stream grpc.ServerStreamingServer[rootdiffv1.Frame]) error {
	return n.relay.ServeWatch(request, stream)
}

func (n *testNode) freeze() { n.frozenAt.Store(new(time.Now())) }

type testConnection struct {
	net.Conn
	node, reader *testNode
	isSilent     bool
}

func (c *testConnection) Read(buffer []byte) (int, error) {
	for {
		count, err := c.Conn.Read(buffer)
		time.Sleep(time.Duration(c.node.feedDelay.Swap(0)))
		c.isSilent = c.isSilent || c.node.isCutOff.Load()
		if err != nil || !c.isSilent {
			c.reader.useProcessor(1)
			return count, err
		}
	}
}

func runCluster(t *testing.T, nodeCount, shardCount uint32, test func(*testing.T, *testCluster)) {
	virtualtime.RunTest(t, func(t *testing.T) {
		c := &testCluster{t: t, topology: &rootdiffv1.Topology{ClusterId: []byte{15: 1}, ShardCount: shardCount}, leaders: make([]atomic.Uint32, shardCount)}
		c.retention.Store(&wire.RetentionPolicy{Period: 10 * time.Second})
		for shard := range shardCount {
			placement := &rootdiffv1.ShardPlacement{}
			for offset := range min(3, nodeCount) {
				placement.NodeIds = append(placement.NodeIds, (shard+offset)%nodeCount+1)
			}
			c.topology.Shards = append(c.topology.Shards, placement)
			c.leaders[shard].Store(placement.NodeIds[0])
		}
		for index := range nodeCount {
			c.addNode(index + 1)
		}
		for shard := range shardCount {
			c.publish(shard, 1, 0)
		}
		test(t, c)
	})
}

func (c *testCluster) newPool(options ...grpc.DialOption) *rpc.Pool {
	return c.newNodePool(&testNode{}, options...)
}

func (c *testCluster) newNodePool(owner *testNode, options ...grpc.DialOption) *rpc.Pool {
	pool := rpc.NewPool(append(options, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		c.dials.Add(1)
		owner.useProcessor(dialCostFactor)
		id, _ := strconv.Atoi(strings.TrimPrefix(address, "node"))
		node := c.nodes[id-1]
		if timeout := time.Duration(c.dialTimeout.Load()); timeout > 0 && node.isCutOff.Load() {
			wait.Sleep(ctx, timeout)
			return nil, context.DeadlineExceeded
		}
		connection, err := node.listener.DialContext(ctx)
		owner.useProcessor(handshakeCostFactor)
		return &testConnection{Conn: connection, node: node, reader: owner}, err
	}))...)
	c.t.Cleanup(pool.Close)
	return pool
}

func (c *testCluster) addNode(id uint32) {
	node := &testNode{id: id, slots: NewSlots(c.topology.ShardCount), listener: bufconn.Listen(64 << 10), processor: make(chan struct{}, 1)}
	node.relay = NewRelay(Config{
		NodeID: id, Slots: node.slots, Pool: c.newNodePool(node), GetTopology: func() *rootdiffv1.Topology { return c.topology },
		GetRetention: func() wire.RetentionPolicy { return *c.retention.Load() },
		GetReplicaStatus: func(shard uint32) (ReplicaStatus, bool) {
			status := ReplicaStatus{IsLeader: c.leaders[shard].Load() == id, ConfirmedAt: time.Now()}
			if frozenAt := node.frozenAt.Load(); frozenAt != nil {
				status.ConfirmedAt = *frozenAt
			}
			return status, true
		},
	})
	server := grpc.NewServer(rpc.NewServerOptions()...)
	node.relay.RegisterPeerService(server)
	rootdiffv1.RegisterReplicaServer(server, node)
	go func() { _ = server.Serve(node.listener) }()
	c.t.Cleanup(func() {
		node.relay.Close()
		server.Stop()
	})
	c.nodes = append(c.nodes, node)
	c.topology.Nodes = append(c.topology.Nodes, &rootdiffv1.Node{Id: id, GrpcAddress: fmt.Sprint("node", id)})
}

func makeRoot(shard uint32, generation uint64) wire.Root {
	root := wire.Root{Position: wire.Position{Epoch: 1 + generation/1000, Generation: generation}}
	binary.LittleEndian.PutUint64(root.Hash[:], generation<<16|uint64(shard))
	return root
}

// publish publishes a root on every replica that is not frozen.
func (c *testCluster) publish(shard uint32, generation uint64, depth uint8) {
	for _, id := range c.topology.Shards[shard].NodeIds {
		if node := c.nodes[id-1]; node.frozenAt.Load() == nil {
			node.slots.Publish(shard, makeRoot(shard, generation), depth)
		}
	}
}

// testSubscriber is a watch stream that checks order, root hashes and the heartbeat interval.
type testSubscriber struct {
	t      *testing.T
	ctx    context.Context
	cancel context.CancelFunc
	ended  chan error
	// stall is how long the next frame stays unsent.
	stall      atomic.Int64
	isStalled  atomic.Bool
	onWritable func()

	mutex         sync.Mutex
	generations   map[uint32]uint64
	depth         uint8
	doorbellCount int
	staleShards   []uint32
	reachedShards []uint32
	receivedAt    time.Time
}

func (c *testCluster) subscribe(nodeID uint32, shards ...uint32) *testSubscriber {
	s := &testSubscriber{t: c.t, ended: make(chan error, 1), generations: map[uint32]uint64{}, receivedAt: time.Now()}
	s.ctx, s.cancel = context.WithCancel(c.t.Context())
	request := &rootdiffv1.WatchFramesRequest{Shards: shards}
	go func() {
		s.ended <- c.nodes[nodeID-1].relay.serveSubscriber(s.ctx, request, func(onWritable func()) frameSender {
			s.onWritable = onWritable
			return s
		})
		s.cancel()
	}()
	return s
}

func (s *testSubscriber) IsWritable() bool { return !s.isStalled.Load() }

func (s *testSubscriber) Send(parts ...[]byte) error {
	stall := time.Duration(s.stall.Swap(0))
	if stall == 0 {
		return s.receiveFrame(parts[0], 0)
	}
	s.isStalled.Store(true)
	go func() {
		if wait.Sleep(s.ctx, stall) {
			assert.NoError(s.t, s.receiveFrame(parts[0], stall))
		}
		s.isStalled.Store(false)
		s.onWritable()
	}()
	return nil
}

func (s *testSubscriber) receiveFrame(message []byte, stall time.Duration) error {
	if err := s.ctx.Err(); err != nil {
		return err
	}
	var frame rootdiffv1.Frame
	if err := frame.UnmarshalVTUnsafe(message); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if gap := time.Since(s.receivedAt) - stall; gap > 250*time.Millisecond {
		s.t.Errorf("gap between frames is %s", gap)
	}
	s.staleShards, s.reachedShards, s.receivedAt = frame.StaleShards, frame.ReachedShards, time.Now()
	return decodeDoorbells(frame.Doorbells, wire.MaxShardCount, func(doorbell *wire.Doorbell) {
		if previous := s.generations[doorbell.Shard]; doorbell.Root.Generation <= previous || doorbell.Root != makeRoot(doorbell.Shard, doorbell.Root.Generation) {
			s.t.Errorf("shard %d: root %s follows generation %d", doorbell.Shard, doorbell.Root, previous)
		}
		s.generations[doorbell.Shard], s.depth = doorbell.Root.Generation, doorbell.Depth
		s.doorbellCount++
	})
}

// observation is what a subscriber has received so far.
type observation struct {
	generations   map[uint32]uint64
	depth         uint8
	doorbellCount int
	staleShards   []uint32
	reachedShards []uint32
}

func (s *testSubscriber) observeAfter(duration time.Duration) observation {
	time.Sleep(duration)
	synctest.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return observation{maps.Clone(s.generations), s.depth, s.doorbellCount, s.staleShards, s.reachedShards}
}

func (s *testSubscriber) requireGenerations(duration time.Duration, expected map[uint32]uint64) {
	s.t.Helper()
	require.Equal(s.t, expected, s.observeAfter(duration).generations)
	assert.Empty(s.t, s.ended, "the stream ended")
}
