package placement

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/registry"
	"github.com/fourwinds-freight/rootdiff/internal/node/quota"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// stateView is an immutable state with what is derived from it.
type stateView struct {
	state    *peerpb.ClusterState // nil until the node has an identity.
	topology *rootdiffv1.Topology
	tokens   tokenIndex
	holds    wire.HoldTable
	// retentionRaisedAt is wire.RetentionPolicy.RaisedAt.
	retentionRaisedAt time.Time
	// superseded is closed when a newer view is published.
	superseded chan struct{}
}

// Agent is one node's part of placement. It is safe for concurrent use.
type Agent struct {
	config    Config
	directory directory
	processID uint64
	startedAt time.Time
	// pool carries the calls to the metadata leader. It is private because silent connections are reset.
	pool      *rpc.Pool
	ctx       context.Context
	cancel    context.CancelFunc
	fatalOnce sync.Once

	// identityMutex serialises joining and founding. identity is stored before the first view with a state.
	identityMutex sync.Mutex
	identity      atomic.Pointer[Identity]
	isFounding    atomic.Bool
	// firstSavedState is the state that Start stores with a new identity, or nil after a restart.
	firstSavedState *peerpb.ClusterState

	view   atomic.Pointer[stateView]
	host   atomic.Pointer[multiraft.Host] // nil before Start.
	leader atomic.Pointer[leader]         // Set while this node leads the metadata group.
	// leaderID is the metadata leader that answered the last Sync, or 0.
	leaderID           atomic.Uint32
	lastSyncedAt       atomic.Pointer[time.Time]
	savedTokensVersion atomic.Uint64 // That of the tokens in the membership file, or 0 until this process has saved it.
	hostVersion        atomic.Uint64 // The last state version that was handed to the host.
	isBootstrapped     atomic.Bool
	rates              rateTracker
	// lastContactAt is when the gossip loop last saw a metadata leader or got an answer, or nil.
	lastContactAt atomic.Pointer[time.Time]
	// unknownPeerAddress is that of the last caller that was no member in this node's state, or nil; see stale_state.go.
	unknownPeerAddress atomic.Pointer[string]
	// silentNodeIDs is the last SyncResponse.silent_node_ids, or nil.
	silentNodeIDs atomic.Pointer[[]uint32]
	tokenLease    tokenLease
	rateLimiter   *quota.Limiter
	fairShare     *quota.FairShare
	confirmation  stateConfirmation
	fence         fenceState

	// ScrubFiles reports to the writers of the files through these.
	membershipDamaged     chan struct{}
	isMetadataFileDamaged atomic.Bool

	heartbeatQueue heartbeatQueue
	leaderCalls    leaderCalls

	// mutex guards the fields below, the publication of views, and additions to workers.
	mutex        sync.Mutex
	workers      sync.WaitGroup
	addressHints map[uint32]*peerpb.AddressHint
}

// NewAgent loads the identity and the local copy of the metadata, if there are any.
func NewAgent(config Config) (*Agent, error) {
	config.DialOptions = append(slices.Clip(config.DialOptions), grpc.WithChainUnaryInterceptor(ReportUnknownOutcome))
	a := &Agent{
		config: config, directory: directory{config.FS, config.Directory}, processID: rand.Uint64(), startedAt: time.Now(), leaderCalls: leaderCalls{started: make(chan struct{}, 1)},
		addressHints: map[uint32]*peerpb.AddressHint{}, membershipDamaged: make(chan struct{}, 1), rateLimiter: quota.NewLimiter(),
	}
	a.fairShare = quota.NewFairShare(a.rateLimiter, runtime.GOMAXPROCS(0))
	if err := a.directory.create(); err != nil {
		return nil, err
	}
	membership, err := a.directory.readMembership()
	if errors.Is(err, multiraft.ErrDamaged) {
		return nil, fmt.Errorf("the node's identity is damaged; if other nodes have its shards, empty the data directory to rejoin and rebuild: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("read the node's identity: %w", err)
	}
	a.fence.setFence(nil)
	a.config.DialOptions = append(a.config.DialOptions, a.NewFenceDialOptions()...)
	a.pool = rpc.NewPool(a.config.DialOptions...)
	a.ctx, a.cancel = context.WithCancel(context.Background())
	a.view.Store(&stateView{superseded: make(chan struct{})})
	a.lastSyncedAt.Store(new(time.Now()))
	if membership != nil {
		a.adoptMembership(membership)
	}
	return a, nil
}

// HasIdentity reports whether the node belongs to a cluster.
func (a *Agent) HasIdentity() bool { return a.getState() != nil }

// GetClusterID returns nil until the node belongs to a cluster.
func (a *Agent) GetClusterID() []byte { return a.getState().GetClusterId() }

// Register adds the Admin, Groups and Placement services. They may be called before the node has an identity.
func (a *Agent) Register(server grpc.ServiceRegistrar) {
	rootdiffv1.RegisterAdminServer(server, adminService{agent: a})
	groups := newGroupService(a)
	rootdiffv1.RegisterGroupsServer(server, groups)
	rootdiffv1.RegisterRoutedGroupsServer(server, groups)
	peerpb.RegisterPlacementServer(server, peerService{agent: a})
	rootdiffv1.RegisterDiscoveryServer(server, discoveryService{agent: a})
}

// Start hands placements to host, now and whenever they change, and starts the heartbeat.
func (a *Agent) Start(host *multiraft.Host) error {
	if a.firstSavedState != nil {
		if err := a.storeNewIdentity(host); err != nil {
			return fmt.Errorf("save the node's identity: %w", err)
		}
	}
	state := a.getState()
	if state.Version == foundingVersion {
		if err := host.BootstrapGroups(map[multiraft.GroupID][]multiraft.NodeID{multiraft.MetadataGroup: state.Metadata.Placement.NodeIds}); err != nil {
			return fmt.Errorf("bootstrap the metadata group: %w", err)
		}
	}
	a.host.Store(host)
	a.startWorker(a.runApplyLoop)
	a.startWorker(a.runSyncLoop)
	a.startWorker(a.runGossipLoop)
	a.startWorker(a.runMemberProbes)
	a.startWorker(a.runRateReports)
	a.startWorker(a.runActivityReports)
	a.startWorker(a.runLostStandbyChecks)
	return nil
}

// Close stops the agent and ends the calls that wait in it.
func (a *Agent) Close() {
	a.mutex.Lock()
	a.cancel()
	a.mutex.Unlock()
	a.workers.Wait()
	a.pool.Close()
}

// GetTopology returns the immutable topology without locking, or nil until the shard map exists.
func (a *Agent) GetTopology() *rootdiffv1.Topology { return a.view.Load().topology }

// GetReplicaCount returns the number of replicas per shard, or 0 if the node has no identity.
func (a *Agent) GetReplicaCount() uint32 { return a.getState().GetConfig().GetReplicaCount() }

// ResolveAddress returns the gRPC address of a member.
func (a *Agent) ResolveAddress(nodeID uint32) (address string, found bool) {
	record := getNode(a.getState(), nodeID)
	if record == nil || record.State == nodeRemoved || a.isLost(nodeID) {
		return "", false
	}
	if nodeID == a.identity.Load().NodeID {
		return a.config.GRPCAddress, true
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if hint := a.addressHints[nodeID]; hint != nil && hint.RecordVersion >= record.Version {
		return hint.GrpcAddress, true
	}
	return record.Node.GrpcAddress, true
}

// Stats returns the agent's gauges.
func (a *Agent) Stats() Stats {
	stats := Stats{TopologyVersion: a.GetTopology().GetVersion(), FormatVersion: getFormatVersion(a.getState()), SyncAge: time.Since(*a.lastSyncedAt.Load())}
	stats.StandbyLag, _ = a.measureStandbyLag()
	if l := a.leader.Load(); l != nil {
		l.addStats(&stats)
	}
	return stats
}

func (a *Agent) getState() *peerpb.ClusterState { return a.view.Load().state }

// getMemberState returns the state, or unavailable if the node has no identity.
func (a *Agent) getMemberState() (*peerpb.ClusterState, error) {
	if state := a.getState(); state != nil {
		return state, nil
	}
	return nil, apierror.New(apierror.Unavailable, `node %s belongs to no cluster yet: run "rootdiff cluster init", or start it with --join`, a.config.GRPCAddress)
}

// publishState makes state the current one if it is newer.
func (a *Agent) publishState(state *peerpb.ClusterState) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	old := a.view.Load()
	if state.GetVersion() <= old.state.GetVersion() {
		return
	}
	next := &stateView{state: state, topology: buildTopology(state), tokens: old.tokens, holds: old.holds, superseded: make(chan struct{})}
	if state.Tokens.GetVersion() != old.state.GetTokens().GetVersion() {
		next.tokens = buildTokenIndex(old.tokens, state.Tokens)
	}
	if err := a.checkRemoval(state); err != nil {
		next.tokens.rejectTokens(err) // The receipt of its removal is a node's confirmation of every revocation.
	}
	if state.Holds.GetVersion() != old.holds.Version {
		next.holds = registry.BuildHoldTable(state.Holds)
	}
	next.retentionRaisedAt = old.retentionRaisedAt
	// Every raise advances the recorded expiry, which reveals one between two states with the same retention.
	if state.Config.GetRetentionMs() > old.state.GetConfig().GetRetentionMs() || state.Holds.GetExpiredBeforeUnixMs() != old.state.GetHolds().GetExpiredBeforeUnixMs() {
		next.retentionRaisedAt = time.Now()
	}
	a.setRateLimits(next)
	a.view.Store(next)
	close(old.superseded)
}

// startWorker runs work in a goroutine that Close waits for, unless the agent is closed.
func (a *Agent) startWorker(work func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.ctx.Err() == nil {
		a.workers.Go(work)
	}
}

func (a *Agent) reportFatal(err error) { a.fatalOnce.Do(func() { a.config.OnFatal(err) }) }

// describeSelf returns this node as it should be registered.
func (a *Agent) describeSelf(id uint32) *rootdiffv1.Node {
	return &rootdiffv1.Node{Id: id, GrpcAddress: a.config.GRPCAddress, HttpAddress: a.config.HTTPAddress, Zone: a.config.Zone, Site: a.config.Site}
}
