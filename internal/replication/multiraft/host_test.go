package multiraft

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"google.golang.org/grpc"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/replication/transport"
	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const liveTestTimeout = time.Minute

// liveCluster runs hosts on goroutines, over gRPC on loopback.
type liveCluster struct {
	t         *testing.T
	nodes     map[NodeID]*liveNode
	addresses sync.Map
	// digests maps [group, index] to the first digest computed there.
	digests sync.Map
}

type liveNode struct {
	fs            vfs.FS
	machines      *testFactory
	host          *Host
	stop          func() error
	fatalErrors   chan error
	isSyncFailing atomic.Bool
}

func (c *liveCluster) reportViolation(format string, arguments ...any) {
	c.t.Errorf(format, arguments...)
}

func (c *liveCluster) observeEntry(machine *testMachine, entry Entry) {
	key := [2]uint64{uint64(machine.group.id), entry.Index}
	if expected, _ := c.digests.LoadOrStore(key, machine.state.Digest); expected != machine.state.Digest {
		c.t.Errorf("group %d: replicas applied different entries at index %d", key[0], key[1])
	}
}

func newLiveCluster(t *testing.T, nodeCount NodeID, groups map[GroupID][]NodeID) *liveCluster {
	c := &liveCluster{t: t, nodes: map[NodeID]*liveNode{}}
	for id := NodeID(1); id <= nodeCount; id++ {
		c.startEmptyNode(id, groups)
	}
	return c
}

func (c *liveCluster) startEmptyNode(id NodeID, groups map[GroupID][]NodeID) {
	node := &liveNode{machines: newTestFactory(c), fatalErrors: make(chan error, 1)}
	node.machines.snapshotPaddingBytes = 5 << 20
	node.fs = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && node.isSyncFailing.Swap(false) {
			return errorfs.ErrInjected
		}
		return nil
	}))
	c.nodes[id] = node
	c.startNode(id)
	require.NoError(c.t, node.host.BootstrapGroups(groups))
}

func (c *liveCluster) startNode(id NodeID) {
	node, logger := c.nodes[id], slog.New(slog.DiscardHandler)
	log, err := raftlog.Open(raftlog.Config{FS: node.fs, Directory: "log", MarkerPath: "marker/node", Logger: logger})
	require.NoError(c.t, err)
	peers := transport.NewGRPC(transport.Config{
		NodeID: id, ClusterID: "test", Logger: logger,
		Resolve: func(peer NodeID) (string, bool) {
			stored, _ := c.addresses.Load(peer)
			address, found := stored.(string)
			return address, found
		},
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	c.addresses.Store(id, listener.Addr().String())
	server := grpc.NewServer(append(rpc.NewServerOptions(), rpc.NewFramedServerOptions(nil, nil)...)...)
	peers.Register(server)
	go func() { _ = server.Serve(listener) }()

	host, err := NewHost(Config{
		NodeID: id, Log: log, Transport: peers, Machines: node.machines, Logger: logger,
		OnFatal: func(err error) { node.fatalErrors <- err },
	})
	require.NoError(c.t, err)
	stop := sync.OnceValue(func() error {
		c.addresses.Delete(id)
		err := host.Close()
		peers.Close()
		server.Stop()
		return errors.Join(err, log.Close())
	})
	node.host, node.stop = host, stop
	c.t.Cleanup(func() { _ = stop() })
}

func (c *liveCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, liveTestTimeout, 2*time.Millisecond, description)
}

func (c *liveCluster) write(group GroupID, data []byte) {
	c.waitUntil("an acknowledged write", func() bool {
		result := make(chan bool, 1)
		for _, node := range c.nodes {
			machine := node.machines.getMachine(group)
			if machine != nil && machine.submit(testWrite{data, func(isAcknowledged bool) { result <- isAcknowledged }}) {
				return <-result
			}
		}
		return false
	})
}

// read returns a node's state after a ReadIndex.
func (c *liveCluster) read(id NodeID, groupID GroupID) (state machineImage) {
	node := c.nodes[id]
	c.waitUntil("a read", func() bool {
		group, result := node.host.GetGroup(groupID), make(chan error, 1)
		if group == nil || !group.GetStatus().Serving {
			return false
		}
		group.ReadIndex(func(err error) {
			if err == nil {
				state = node.machines.getMachine(groupID).getState()
			}
			result <- err
		})
		return <-result == nil
	})
	return state
}

func TestLiveClusterDrainsRestartsAndRebuilds(t *testing.T) {
	const writeCount = 40
	groups := map[GroupID][]NodeID{0: {1, 2, 3}, 1: {2, 3, 1}, 2: {3, 1, 2}, 3: {1, 3, 2}}
	c := newLiveCluster(t, 3, groups)
	writeToAllGroups := func() {
		var writers sync.WaitGroup
		for id := range groups {
			writers.Go(func() {
				for range writeCount {
					c.write(id, []byte("value"))
				}
			})
		}
		writers.Wait()
	}
	writeToAllGroups()

	c.waitUntil("a drained node", func() bool { return c.nodes[1].host.TransferLeaderships(t.Context()) == nil })
	require.Zero(t, c.nodes[1].host.Stats().LeaderCount)
	require.NoError(t, c.nodes[1].stop())
	writeToAllGroups()
	c.startNode(1)
	require.Len(t, c.nodes[1].host.ListGroups(), len(groups))

	c.waitUntil("a truncated log", func() bool {
		for id := range groups {
			for _, node := range c.nodes {
				if firstIndex, _ := node.host.config.Log.GetGroup(id).FirstIndex(); firstIndex == 1 {
					return false
				}
			}
		}
		return true
	})
	require.NoError(t, c.nodes[2].stop())
	c.startEmptyNode(2, nil)
	writeToAllGroups()
	for id := range groups {
		for node := range c.nodes {
			require.Greater(t, c.read(node, id).Index, uint64(3*writeCount))
		}
	}
	require.Positive(t, c.nodes[2].host.Stats().SnapshotsReceived)
}

func TestScenarioOversizedMessage(t *testing.T) {
	c := newLiveCluster(t, 3, map[GroupID][]NodeID{0: {1, 2, 3}})
	c.read(3, 0)
	require.NoError(t, c.nodes[3].stop())
	for range 6 {
		c.write(0, make([]byte, 4<<20))
	}
	c.startNode(3)
	require.Greater(t, c.read(3, 0).Index, uint64(6))
}

func TestScenarioFailedFsync(t *testing.T) {
	c := newLiveCluster(t, 1, map[GroupID][]NodeID{0: {1}})
	node := c.nodes[1]
	c.write(0, []byte("value"))
	group, result := node.host.GetGroup(0), make(chan bool, 1)
	node.isSyncFailing.Store(true)
	node.machines.getMachine(0).submit(testWrite{[]byte("value"), func(isAcknowledged bool) { result <- isAcknowledged }})

	require.False(t, <-result)
	require.ErrorIs(t, <-node.fatalErrors, errorfs.ErrInjected)
	require.ErrorIs(t, node.host.Close(), errorfs.ErrInjected)
	require.False(t, group.GetStatus().Serving)
	group.ReadIndex(func(err error) { result <- errors.Is(err, ErrClosed) })
	require.True(t, <-result)
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	c := newLiveCluster(t, 1, map[GroupID][]NodeID{0: {1}})
	host := c.nodes[1].host
	for _, nodes := range [][]NodeID{nil, {0}, {1, 1}, {MaxNodeID + 1}} {
		require.ErrorContains(t, host.BootstrapGroups(map[GroupID][]NodeID{1: nodes}), "expected one or more distinct node IDs")
	}
	require.NoError(t, host.BootstrapGroups(map[GroupID][]NodeID{1: {1}}))
	require.Nil(t, host.GetGroup(1), "a second bootstrap of shards has no effect")
	require.NoError(t, host.TransferLeaderships(context.Background()), "a sole voter has nothing to transfer")

	config := host.config
	require.NoError(t, host.Close())
	config.NodeID = 2
	_, err := NewHost(config)
	require.EqualError(t, err, "record of group 0: expected node 2, actual 1")
}
