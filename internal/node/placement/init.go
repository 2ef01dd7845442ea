package placement

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/registry"
	"github.com/fourwinds-freight/rootdiff/internal/node/placement/planner"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// The settings of a new cluster.
const (
	DefaultShardCount   = 512
	DefaultReplicaCount = 3
	DefaultRetention    = 24 * time.Hour
	DefaultRepairGrace  = 15 * time.Minute
)

const (
	minimumDuration    = time.Second
	maximumDuration    = registry.MaxDuration
	foundingRetryDelay = 20 * time.Millisecond
	// minRedundantVoterCount voters survive the loss of one.
	minRedundantVoterCount = 3
	// delegatedInitHeader marks an Init request that a node passed to one of its --join nodes, which passes it to no other.
	delegatedInitHeader = "rootdiff-delegated-init"
)

// initRedirectError names the --join node that must answer an init request.
type initRedirectError struct{ address string }

func (e initRedirectError) Error() string { return "the request is for --join node " + e.address }

func checkDurations(config *rootdiffv1.ClusterConfig) error {
	for name, milliseconds := range map[string]uint64{"retention": config.RetentionMs, "repair grace": config.RepairGraceMs} {
		if milliseconds < uint64(minimumDuration.Milliseconds()) || milliseconds > uint64(maximumDuration.Milliseconds()) {
			return apierror.New(apierror.InvalidArgument, "%s is %d ms, expected %s to %s", name, milliseconds, minimumDuration, maximumDuration)
		}
	}
	return nil
}

// normalizeInitRequest returns a validated copy with the defaults filled in.
func normalizeInitRequest(request *rootdiffv1.InitRequest) (*rootdiffv1.InitRequest, error) {
	config := &rootdiffv1.ClusterConfig{
		ShardCount:    cmp.Or(request.Config.GetShardCount(), DefaultShardCount),
		ReplicaCount:  cmp.Or(request.Config.GetReplicaCount(), DefaultReplicaCount),
		RetentionMs:   cmp.Or(request.Config.GetRetentionMs(), uint64(DefaultRetention.Milliseconds())),
		RepairGraceMs: cmp.Or(request.Config.GetRepairGraceMs(), uint64(DefaultRepairGrace.Milliseconds())),
		PrimarySite:   request.Config.GetPrimarySite(),
	}
	nodeCount := cmp.Or(request.NodeCount, config.ReplicaCount)
	switch {
	case config.ShardCount > wire.MaxShardCount:
		return nil, apierror.New(apierror.InvalidArgument, "shard count is %d, expected at most %d", config.ShardCount, wire.MaxShardCount)
	case !slices.Contains([]uint32{1, 3, 5}, config.ReplicaCount):
		return nil, apierror.New(apierror.InvalidArgument, "replica count is %d, expected 3 or 5, or 1 for development", config.ReplicaCount)
	case len(request.RequestId) > wire.MaxKeyBytes: // Every change of the metadata repeats it.
		return nil, wire.CheckSize("size in bytes of the request ID", len(request.RequestId), wire.MaxKeyBytes)
	case nodeCount < config.ReplicaCount:
		return nil, apierror.New(apierror.InvalidArgument, "node count is %d, expected at least the replica count %d", nodeCount, config.ReplicaCount)
	}
	return &rootdiffv1.InitRequest{Config: config, NodeCount: nodeCount, RequestId: cmp.Or(request.RequestId, cryptorand.Text())}, cmp.Or(checkDurations(config), wire.ValidateSite(config.PrimarySite))
}

func (s adminService) Init(ctx context.Context, request *rootdiffv1.InitRequest) (*rootdiffv1.InitResponse, error) {
	if err := checkAdmin(ctx); err != nil {
		return nil, err
	}
	request, err := normalizeInitRequest(request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := shortenDeadline(ctx, forwardTimeout)
	defer cancel()
	if !isForwarded(ctx) {
		err := s.agent.foundCluster(ctx, request)
		if redirect, isRedirect := errors.AsType[initRedirectError](err); isRedirect {
			ctx = metadata.NewOutgoingContext(ctx, metadata.Pairs(delegatedInitHeader, "true"))
			return callOnce[rootdiffv1.InitResponse](ctx, s.agent, redirect.address, forwardTimeout, rootdiffv1.Admin_Init_FullMethodName, request)
		} else if err != nil {
			return nil, err
		}
	}
	if err := checkInitPending(s.agent.getState(), request); err != nil {
		return nil, err
	}
	return callLeader(ctx, s.agent, rootdiffv1.Admin_Init_FullMethodName, request, (*leader).completeInit)
}

func checkInitPending(state *peerpb.ClusterState, request *rootdiffv1.InitRequest) error {
	if len(state.GetShards()) > 0 && state.InitRequestId != request.RequestId {
		return apierror.New(apierror.ConditionFailed, "cluster %x is already initialized, with %d shards and %d replicas",
			state.ClusterId, state.Config.ShardCount, state.Config.ReplicaCount)
	}
	return nil
}

// foundCluster makes this node the first member of a new cluster, unless it has an identity.
func (a *Agent) foundCluster(ctx context.Context, request *rootdiffv1.InitRequest) error {
	for {
		isDone, err := a.tryFounding(ctx, request)
		// The random delay breaks the tie between two nodes that were both asked to found a cluster.
		if isDone || !wait.Sleep(ctx, foundingRetryDelay+rand.N(5*foundingRetryDelay)) {
			return err
		}
	}
}

// tryFounding founds a cluster only if every --join node answers that it neither belongs to one nor is
// founding one. isFounding is set before asking, so of two concurrent founders at least one sees the other.
func (a *Agent) tryFounding(ctx context.Context, request *rootdiffv1.InitRequest) (isDone bool, err error) {
	a.identityMutex.Lock()
	defer a.identityMutex.Unlock()
	if a.getState() != nil {
		return true, nil
	}
	if a.hasConfiguredClusterID() {
		return true, apierror.New(apierror.ConditionFailed, "node %s runs with --cluster-id %x, so it can only join that cluster", a.config.GRPCAddress, a.config.ClusterID)
	}
	a.isFounding.Store(true)
	defer a.isFounding.Store(false)
	seeds := a.listOtherSeeds()
	responses := a.identifyNodes(ctx, seeds, identifyTimeout)
	isSeed := len(seeds) == 0 || len(seeds) < len(a.config.JoinAddresses) || len(metadata.ValueFromIncomingContext(ctx, delegatedInitHeader)) > 0
	isSeed = isSeed || slices.ContainsFunc(seeds, func(address string) bool { return responses[address].GetProcessId() == a.processID })
	for _, address := range seeds {
		switch response := responses[address]; {
		case response == nil:
			err = apierror.New(apierror.Unavailable, "--join node %s does not answer; each must confirm that it belongs to no cluster", address)
		case len(response.ClusterId) > 0:
			// An earlier attempt of this request may have founded that cluster, which only its members can tell.
			return true, initRedirectError{address}
		case response.IsFounding && response.ProcessId != a.processID:
			err = apierror.New(apierror.Unavailable, "--join node %s is initializing a cluster", address)
		}
	}
	if err != nil {
		return false, err
	}
	if !isSeed {
		// The others would never find a cluster that this node founded.
		return true, initRedirectError{a.config.JoinAddresses[0]}
	}
	const nodeID = 1
	diskID := rand.Uint64()
	state := &draft{ClusterState: &peerpb.ClusterState{
		ClusterId: make([]byte, len(Identity{}.ClusterID)), Version: foundingVersion, FormatVersion: wire.LatestFormatVersion,
		Config: inheritPrimarySite(request.Config, a.config.Site), InitialNodeCount: request.NodeCount, InitRequestId: request.RequestId, VersionBase: uint64(max(time.Now().UnixMicro(), 0)),
		Nodes: []*peerpb.NodeRecord{{Version: foundingVersion, Node: a.describeSelf(nodeID), State: nodeActive, DiskId: diskID}},
	}}
	_, _ = cryptorand.Read(state.ClusterId) // It never fails.
	state.setPlacement(multiraft.MetadataGroup, []uint32{nodeID}, nil)
	a.createIdentity(&peerpb.MembershipFile{NodeId: nodeID, DiskId: diskID, State: state.ClusterState})
	return true, nil
}

// inheritPrimarySite returns a copy of config that has site unless it names one.
func inheritPrimarySite(config *rootdiffv1.ClusterConfig, site string) *rootdiffv1.ClusterConfig {
	config = proto.CloneOf(config)
	config.PrimarySite = cmp.Or(config.PrimarySite, site)
	return config
}

// completeInit adopts the request's settings if the shards are not placed yet, and waits until the cluster is ready.
func (l *leader) completeInit(ctx context.Context, request *rootdiffv1.InitRequest) (*rootdiffv1.InitResponse, error) {
	err := l.mutate(ctx, func(d *draft) error {
		if len(d.Shards) == 0 {
			d.Config = inheritPrimarySite(request.Config, d.Config.PrimarySite)
			d.InitialNodeCount, d.InitRequestId, d.isChanged = request.NodeCount, request.RequestId, true
		}
		return checkInitPending(d.ClusterState, request)
	})
	if err != nil {
		return nil, err
	}
	l.initCallCount.Add(1)
	defer l.initCallCount.Add(-1)
	for {
		state := l.agent.getState()
		if err := checkInitPending(state, request); err != nil && (!proto.Equal(state.Config, inheritPrimarySite(request.Config, state.Config.PrimarySite)) || state.InitialNodeCount < request.NodeCount) {
			return nil, err
		}
		reason := describeInitWait(state, l.getReports(time.Now()))
		if reason == "" {
			return &rootdiffv1.InitResponse{ClusterId: hex.EncodeToString(state.ClusterId), Config: state.Config, NodeCount: uint32(len(listMembers(state)))}, nil
		}
		if l.ctx.Err() != nil {
			return nil, errNotLeader
		}
		if !wait.Sleep(ctx, getBusyInterval(state)/2) {
			return nil, apierror.New(apierror.Unavailable, "%s; initialization continues, and repeating the request is safe", reason)
		}
	}
}

// describeInitWait returns why a new cluster is not ready, or "" if it is.
func describeInitWait(state *peerpb.ClusterState, reports nodeReports) string {
	if count := countActiveNodes(state); len(state.Shards) == 0 && len(reports) >= int(state.InitialNodeCount) && count < int(state.Config.ReplicaCount) {
		return fmt.Sprintf("waiting for nodes: primary site %s has %d of %d", getPrimarySite(state), count, state.Config.ReplicaCount)
	}
	groups := indexReports(reports)
	actualCount, expectedCount := countInitialVoters(state, groups[multiraft.MetadataGroup])
	if len(state.Shards) == 0 && (len(reports) < int(state.InitialNodeCount) || actualCount >= expectedCount) {
		return fmt.Sprintf("waiting for nodes: %d of %d have joined and are live", len(reports), state.InitialNodeCount)
	}
	leaderlessCount := 0
	for _, record := range state.Shards {
		if groups[record.Group].leader == nil {
			leaderlessCount++
		}
	}
	if leaderlessCount > 0 {
		return fmt.Sprintf("waiting for leaders: %d of %d shards have none", leaderlessCount, len(state.Shards))
	}
	if actualCount < expectedCount {
		return fmt.Sprintf("waiting for the metadata group: %d of %d voters are current", actualCount, expectedCount)
	}
	return ""
}

// countInitialVoters returns how many current voters the metadata group has, and how many that of a new cluster needs.
func countInitialVoters(state *peerpb.ClusterState, observed groupObservation) (actualCount, expectedCount int) {
	return min(len(observed.leader.GetCaughtUp()), observed.countVoters()),
		min(planner.CountMetadataVoters(min(countActiveNodes(state), int(state.InitialNodeCount))), limitMetadataVoters(state))
}

// hasInitialRedundancy reports whether the metadata group has the voters that must precede the shards. They need not all be
// current, since a quorum of them commits the shard map.
func hasInitialRedundancy(state *peerpb.ClusterState, observed groupObservation) bool {
	_, expectedCount := countInitialVoters(state, observed)
	return observed.countVoters() >= min(expectedCount, minRedundantVoterCount)
}

// selectInitialNodes returns copies of the nodes that get the shards, or nil until enough nodes are live.
func selectInitialNodes(state *peerpb.ClusterState, nodes []planner.Node) []planner.Node {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node planner.Node) bool { return node.Health != planner.Live || node.IsDraining })
	liveCount := len(nodes)
	nodes = slices.DeleteFunc(nodes, func(node planner.Node) bool { return node.Site != getPrimarySite(state) })
	if liveCount < int(state.InitialNodeCount) || len(nodes) < int(state.Config.ReplicaCount) {
		return nil
	}
	return nodes
}

// placeShards creates the shard map on the result of selectInitialNodes, and assigns each disk its initial replicas.
func (d *draft) placeShards(nodes []planner.Node) {
	for index := range nodes {
		nodes[index].IsDiskLow, nodes[index].IsDiskFull = false, false
	}
	d.Shards = make([]*peerpb.PlacementRecord, d.Config.ShardCount)
	shardsByNode := map[uint32][]*peerpb.PlacementRecord{}
	for shard, ids := range planner.PlaceShards(nodes, len(d.Shards), int(d.Config.ReplicaCount)) {
		d.setPlacement(uint32(shard), ids, nil)
		for _, id := range ids {
			shardsByNode[id] = append(shardsByNode[id], d.Shards[shard])
		}
	}
	for id, shards := range shardsByNode {
		d.editNode(id).InitialShards = shards
	}
}
