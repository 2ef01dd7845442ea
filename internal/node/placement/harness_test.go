package placement

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/replication/transport"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
)

// testTimeout only ends a test that hangs. Tests run in a synctest bubble, so it is virtual time.
const testTimeout = 5 * time.Minute

// testCluster runs agents on real Raft hosts, logs and transports, over in-memory disks and connections.
type testCluster struct {
	t         *testing.T
	mutex     sync.Mutex
	listeners map[string]*bufconn.Listener
	nodes     []*testNode
	faults    faultInjector
}

// testNode is a process. Its fields down to fs are what a restart keeps.
type testNode struct {
	cluster *testCluster
	address string
	// listenAddress differs from address for a node that advertises an address that is not its own.
	listenAddress string
	site, zone    string
	seeds         []string
	clusterID     [16]byte
	fs            *vfs.MemFS
	// reachableAddresses, unless nil, lists the only addresses that the next start can dial.
	reachableAddresses []string
	// getLoad, unless nil, is Config.GetLoad at the next start.
	getLoad func() Load

	agent     *Agent
	registrar *lateRegistrar
	host      atomic.Pointer[multiraft.Host]
	// raftStall, unless nil, blocks the Raft workers in their next send until it is closed.
	raftStall atomic.Pointer[chan struct{}]
	// failures receives the error that ends the process.
	failures chan error
	stop     func()
}

func newTestCluster(t *testing.T) *testCluster {
	c := &testCluster{t: t, listeners: map[string]*bufconn.Listener{}}
	t.Cleanup(func() {
		for _, node := range c.nodes {
			node.stop()
		}
		time.Sleep(time.Minute) // Connections close in the background.
	})
	return c
}

// startCluster returns an initialized, healthy cluster in which each node has its own zone, up to three.
func startCluster(t *testing.T, nodeCount int, config *rootdiffv1.ClusterConfig) *testCluster {
	c := newTestCluster(t)
	for range nodeCount {
		c.addNode()
	}
	_, err := c.nodes[0].getAdmin().Init(c.newContext(testTimeout), &rootdiffv1.InitRequest{Config: config, NodeCount: uint32(nodeCount)})
	require.NoError(t, err)
	c.waitUntilSettled()
	return c
}

func (c *testCluster) dial(ctx context.Context, address string) (net.Conn, error) {
	c.mutex.Lock()
	listener := c.listeners[address]
	c.mutex.Unlock()
	if listener == nil {
		return nil, fmt.Errorf("%s: connection refused", address)
	}
	return listener.DialContext(ctx)
}

func (c *testCluster) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(auth.WithPrincipal(c.t.Context(), auth.Unrestricted), timeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *testCluster) newNode() *testNode {
	index := len(c.nodes)
	node := &testNode{
		cluster: c, address: fmt.Sprint("node", index), zone: fmt.Sprint("zone", index%3),
		seeds: []string{"node0", "node1", "node2"}, fs: vfs.NewCrashableMem(), stop: func() {},
	}
	c.nodes = append(c.nodes, node)
	return node
}

func (c *testCluster) addNode() *testNode { return c.newNode().start() }

func (c *testCluster) listRunning() []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n.host.Load() == nil })
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(100 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "timeout waiting until %s", description)
	}
}

func (c *testCluster) getStatus() *rootdiffv1.StatusResponse {
	status, err := c.listRunning()[0].getAdmin().Status(c.newContext(testTimeout), &rootdiffv1.StatusRequest{})
	require.NoError(c.t, err)
	return status
}

// waitUntilSettled waits until the cluster is healthy, the plan stands still, and each running node hosts
// exactly what the shard map says.
func (c *testCluster) waitUntilSettled() (status *rootdiffv1.StatusResponse) {
	c.t.Helper()
	defer func() {
		if c.t.Failed() {
			c.t.Log("last status:", status)
		}
	}()
	c.waitUntil("the cluster is settled", func() bool {
		previousVersion := status.GetTopologyVersion()
		time.Sleep(3 * heartbeatInterval)
		status = c.getStatus()
		return status.IsHealthy && status.TopologyVersion == previousVersion && len(status.Shards) == 0 &&
			!slices.ContainsFunc(c.listRunning(), func(n *testNode) bool {
				state := n.agent.getState()
				return state.Version != previousVersion || len(n.host.Load().ListGroups()) != int(countHostedGroups(state, n.getID()))
			})
	})
	return status
}

func (c *testCluster) getMetadataLeader() *testNode {
	var found *testNode
	c.waitUntil("the metadata group has a leader", func() bool {
		for _, node := range c.listRunning() {
			if node.agent.leader.Load() != nil {
				found = node
			}
		}
		return found != nil
	})
	return found
}

// getFollower returns a running node that is not the metadata leader.
func (c *testCluster) getFollower() *testNode {
	leader := c.getMetadataLeader()
	running := c.listRunning()
	return running[slices.IndexFunc(running, func(n *testNode) bool { return n != leader })]
}

func (n *testNode) getAdmin() adminService { return adminService{agent: n.agent} }

func (n *testNode) getID() uint32 { return n.agent.identity.Load().NodeID }

func (n *testNode) waitUntilRunning() *testNode {
	n.cluster.t.Helper()
	n.cluster.waitUntil(n.address+" runs", func() bool { return n.host.Load() != nil || len(n.failures) > 0 })
	require.Empty(n.cluster.t, n.failures)
	return n
}

func (n *testNode) waitForFailure() error {
	n.cluster.t.Helper()
	n.cluster.waitUntil(n.address+" fails", func() bool { return len(n.failures) > 0 })
	n.stop()
	return <-n.failures
}

// lateRegistrar lets a service be registered before its implementation exists.
type lateRegistrar struct {
	mutex           sync.Mutex
	services        map[string]any
	methods         map[string]grpc.StreamHandler
	beforeUnaryCall func()
}

func (r *lateRegistrar) RegisterService(description *grpc.ServiceDesc, service any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, stream := range description.Streams {
		name := "/" + description.ServiceName + "/" + stream.StreamName
		r.services[name], r.methods[name] = service, stream.Handler
	}
	for _, method := range description.Methods {
		name := "/" + description.ServiceName + "/" + method.MethodName
		r.services[name] = service
		r.methods[name] = func(service any, stream grpc.ServerStream) error {
			r.beforeUnaryCall()
			response, err := method.Handler(service, auth.WithPrincipal(stream.Context(), auth.Unrestricted), stream.RecvMsg, nil)
			if err != nil {
				return err
			}
			return stream.SendMsg(response)
		}
	}
}

func (r *lateRegistrar) handleStream(_ any, stream grpc.ServerStream) error {
	name, _ := grpc.MethodFromServerStream(stream)
	r.mutex.Lock()
	service, handler := r.services[name], r.methods[name]
	r.mutex.Unlock()
	if handler == nil {
		return fmt.Errorf("%s is not registered yet", name)
	}
	return handler(service, stream)
}

// start follows the order in the package comment.
func (n *testNode) start() *testNode {
	c := n.cluster
	logger := slog.New(slog.DiscardHandler)
	if os.Getenv("ROOTDIFF_TEST_LOG") != "" {
		logger = slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("process", n.address)
	}
	failures := make(chan error, 4)
	onFatal := func(err error) { failures <- err }
	ownAddress, reachableAddresses := n.address, n.reachableAddresses
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		if reachableAddresses != nil && !slices.Contains(reachableAddresses, address) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return c.faults.dial(ctx, ownAddress, address, c.dial)
	}
	dialOptions := []grpc.DialOption{grpc.WithContextDialer(dial)}
	getLoad := n.getLoad
	if getLoad == nil {
		getLoad = func() Load { return Load{} }
	}
	agent, err := NewAgent(Config{
		FS: n.fs, Directory: "/placement", GRPCAddress: n.address, Site: n.site, Zone: n.zone, JoinAddresses: n.seeds, ClusterID: n.clusterID,
		DialOptions:    []grpc.DialOption{grpc.WithContextDialer(c.faults.meterDialer(ownAddress, dial))},
		GetHeldBytes:   func(uint32, uint64, uint64) uint64 { return 0 },
		GetSlotVersion: func(uint32) (uint64, uint64) { return n.agent.getState().Holds.GetVersion(), 0 },
		GetLoad:        getLoad, OnFatal: onFatal, Logger: logger,
	})
	require.NoError(c.t, err)
	n.agent, n.failures = agent, failures

	registrar := &lateRegistrar{services: map[string]any{}, methods: map[string]grpc.StreamHandler{}}
	registrar.beforeUnaryCall = func() { c.faults.delayRequest(ownAddress) }
	agent.Register(registrar)
	n.registrar = registrar
	server := grpc.NewServer(append(rpc.NewServerOptions(), grpc.UnknownServiceHandler(registrar.handleStream))...)
	listener, listenAddress := bufconn.Listen(64<<10), n.address
	if n.listenAddress != "" {
		listenAddress = n.listenAddress
	}
	c.mutex.Lock()
	c.listeners[listenAddress] = listener
	c.mutex.Unlock()

	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	workers.Go(func() { _ = server.Serve(listener) })
	workers.Go(func() {
		defer server.Stop()
		defer agent.Close()
		identity, err := agent.AwaitIdentity(ctx)
		if err != nil {
			onFatal(err)
			return
		}
		log, err := raftlog.Open(raftlog.Config{FS: n.fs, Directory: "/log", MarkerPath: "/marker/sync", Logger: logger})
		if !assert.NoError(c.t, err) {
			return
		}
		defer log.Close()
		network := transport.NewGRPC(transport.Config{
			NodeID: identity.NodeID, ClusterID: hex.EncodeToString(identity.ClusterID[:]), Resolve: agent.ResolveAddress,
			DialOptions: dialOptions, Dial: dial, Logger: logger,
		})
		defer network.Close()
		network.Register(registrar)
		host, err := multiraft.NewHost(multiraft.Config{
			TrustSoleVoter: agent.GetReplicaCount() == 1,
			NodeID:         identity.NodeID, Log: log, Transport: stallingTransport{network, n}, Machines: agent.WrapMachineFactory(emptyShards{}), Logger: logger, OnFatal: onFatal,
		})
		if !assert.NoError(c.t, err) {
			return
		}
		defer host.Close()
		assert.NoError(c.t, agent.Start(host))
		n.host.Store(host)
		<-ctx.Done()
		n.host.Store(nil)
		server.Stop()
		agent.Close()
	})
	n.stop = sync.OnceFunc(func() {
		cancel()
		workers.Wait()
	})
	return n
}

// emptyShards provides shards without state, which never truncate their logs.
type emptyShards struct{}

func (emptyShards) Open(*multiraft.Group) (multiraft.StateMachine, error) { return emptyShards{}, nil }
func (emptyShards) Retire(multiraft.GroupID) error                        { return nil }
func (emptyShards) Destroy(multiraft.GroupID) error                       { return nil }
func (emptyShards) Restore(_ context.Context, _ multiraft.GroupID, snapshot io.Reader) error {
	_, err := io.Copy(io.Discard, snapshot)
	return err
}

func (emptyShards) TakeProposal(time.Time) (multiraft.Proposal, time.Duration) {
	return multiraft.Proposal{}, 0
}
func (emptyShards) Apply([]multiraft.Entry) error           { return nil }
func (emptyShards) SetLeader(bool)                          {}
func (emptyShards) GetDurableIndex() uint64                 { return 0 }
func (emptyShards) RequestFlush()                           {}
func (emptyShards) WriteSnapshot(io.Writer) (uint64, error) { return 0, nil }
func (emptyShards) GetLatestDigest() (uint64, [32]byte)     { return 0, [32]byte{} }
func (emptyShards) GetDigest(uint64) ([32]byte, bool)       { return [32]byte{}, false }
func (emptyShards) Close() error                            { return nil }
