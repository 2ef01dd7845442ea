package placement

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

const (
	joinTimeout     = 5 * time.Second
	identifyTimeout = time.Second
	// startupIdentifyTimeout is short because an unreachable peer delays a restart by it.
	startupIdentifyTimeout = 300 * time.Millisecond
	// maxConcurrentJoins bounds the copies of the state that are being sent.
	maxConcurrentJoins = 32
	waitLogInterval    = 30 * time.Second
)

// AwaitIdentity returns the stored identity, or blocks until the node has joined or founded a cluster.
// It fails if the directory belongs to another cluster than the --join nodes, to a removed node, or to a
// node that is running elsewhere.
func (a *Agent) AwaitIdentity(ctx context.Context) (Identity, error) {
	if a.getState() == nil {
		if err := a.joinCluster(ctx); err != nil {
			return Identity{}, err
		}
	} else if err := a.checkStoredIdentity(ctx); err != nil {
		return Identity{}, err
	}
	return a.GetIdentity(), nil
}

// GetIdentity requires HasIdentity. A stored identity is unchecked until AwaitIdentity has returned.
func (a *Agent) GetIdentity() Identity { return *a.identity.Load() }

func (a *Agent) adoptMembership(membership *peerpb.MembershipFile) {
	a.identity.Store(&Identity{ClusterID: [16]byte(membership.State.ClusterId), NodeID: membership.NodeId, DiskID: membership.DiskId})
	a.fence.setFence(membership.Fence)
	a.publishState(membership.State)
}

// storeNewIdentity writes to the log before it saves the identity, so a stored identity with an empty log always
// means that the log is lost. A node that stops earlier has sent no heartbeat, and joins again.
func (a *Agent) storeNewIdentity(host *multiraft.Host) error {
	if err := host.InitializeLog(); err != nil {
		return err
	}
	return a.saveMembership(a.firstSavedState)
}

// createIdentity adopts a new membership, which Start stores. The caller holds identityMutex.
func (a *Agent) createIdentity(membership *peerpb.MembershipFile) {
	a.firstSavedState = membership.State
	a.adoptMembership(membership)
	a.config.Logger.Info("became a cluster member", "cluster_id", fmt.Sprintf("%x", membership.State.ClusterId), "node_id", membership.NodeId)
}

// joinCluster asks the --join nodes in turn until one admits this node, or Init gives it an identity.
func (a *Agent) joinCluster(ctx context.Context) error {
	request := &peerpb.JoinRequest{Node: a.describeSelf(0), DiskId: rand.Uint64(), ProcessId: a.processID}
	startedAt, loggedAt := time.Now(), time.Time{}
	empty := a.view.Load()
	seeds := a.listOtherSeeds()
	failures := make([]error, len(seeds))
	for attempt := 0; a.getState() == nil; attempt++ {
		if len(seeds) > 0 {
			// 1,000 waiting nodes that kept their connections would treble a seed's memory.
			address := seeds[attempt%len(seeds)]
			response, err := a.joinThroughSeed(ctx, address, request)
			if err == nil {
				a.identityMutex.Lock()
				defer a.identityMutex.Unlock()
				if a.getState() != nil {
					return nil // The seed had joined the cluster that this node founded meanwhile.
				}
				a.createIdentity(&peerpb.MembershipFile{NodeId: response.NodeId, DiskId: request.DiskId, State: response.State, Fence: response.Fence})
				return nil
			}
			if errors.Is(err, apierror.ConditionFailed) && a.getState() == nil {
				return fmt.Errorf("join through %s: %w", address, err)
			}
			failures[attempt%len(seeds)] = fmt.Errorf("%s: %w", address, err)
		}
		if attempt+1 >= len(seeds) && time.Since(loggedAt) > waitLogInterval {
			loggedAt = time.Now()
			a.config.Logger.Info(`waiting to join a cluster, or for "rootdiff cluster init"`, "join_errors", errors.Join(failures...))
		}
		select {
		case <-time.After(min(20*time.Millisecond+time.Since(startedAt)/10, time.Second)):
		case <-empty.superseded:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// joinThroughSeed sends request to address if that belongs to the cluster that Config.ClusterID or the --join list names.
func (a *Agent) joinThroughSeed(ctx context.Context, address string, request *peerpb.JoinRequest) (*peerpb.JoinResponse, error) {
	seed, err := callOnce[peerpb.IdentifyResponse](ctx, a, address, joinTimeout, peerpb.Placement_Identify_FullMethodName,
		&peerpb.IdentifyRequest{JoinAddresses: a.config.JoinAddresses})
	if err != nil {
		return nil, err
	}
	if len(seed.ClusterId) == 0 {
		return nil, apierror.New(apierror.Unavailable, "the node belongs to no cluster yet")
	}
	clusterID := a.config.ClusterID[:]
	if !a.hasConfiguredClusterID() {
		responses := a.identifyNodes(ctx, slices.DeleteFunc(a.listOtherSeeds(), func(other string) bool { return other == address }), identifyTimeout)
		responses[address] = seed
		// A cluster that awaits its first nodes has no data, and its founder may have no --join list from which to know them.
		for other, response := range responses {
			if seed.IsAwaitingNodes && len(response.ClusterId) == 0 {
				seed.ListedAddresses = append(seed.ListedAddresses, other)
			}
		}
		clusterID, err = a.selectCluster(a.listOtherSeeds(), responses)
		if err != nil {
			return nil, err
		}
	}
	if !bytes.Equal(seed.ClusterId, clusterID) {
		return nil, apierror.New(apierror.Unavailable, "expected a node of cluster %x, actual %x", clusterID, seed.ClusterId)
	}
	return callOnce[peerpb.JoinResponse](rpc.WithClusterID(ctx, clusterID), a, address, joinTimeout, peerpb.Placement_Join_FullMethodName, request)
}

func (a *Agent) listOtherSeeds() []string {
	return slices.DeleteFunc(slices.Clone(a.config.JoinAddresses), func(address string) bool { return address == a.config.GRPCAddress })
}

// identifyNodes asks each address who it is. The result lacks those that did not answer.
func (a *Agent) identifyNodes(ctx context.Context, addresses []string, timeout time.Duration) map[string]*peerpb.IdentifyResponse {
	request := &peerpb.IdentifyRequest{JoinAddresses: a.config.JoinAddresses}
	if identity := a.identity.Load(); identity != nil {
		request.NodeId = identity.NodeID
	}
	responses := map[string]*peerpb.IdentifyResponse{}
	var mutex sync.Mutex
	var callers sync.WaitGroup
	for _, address := range addresses {
		callers.Go(func() {
			if response, err := callOnce[peerpb.IdentifyResponse](ctx, a, address, timeout, peerpb.Placement_Identify_FullMethodName, request); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				responses[address] = response
			}
		})
	}
	callers.Wait()
	return responses
}

func newRemovedError(nodeID uint32) error {
	return apierror.New(apierror.ConditionFailed, "node %d was removed from the cluster; empty its data directory to join as a new node", nodeID)
}

// findNodeByAddress returns the ID of the member that last registered address, or 0.
func findNodeByAddress(state *peerpb.ClusterState, address string) uint32 {
	var found *peerpb.NodeRecord
	for _, record := range state.Nodes {
		if record.State != nodeRemoved && !record.IsLost && record.Node.GrpcAddress == address && record.Version > found.GetVersion() {
			found = record
		}
	}
	return found.GetNode().GetId()
}

func isRegistered(record *peerpb.NodeRecord, node *rootdiffv1.Node, diskID uint64) bool {
	return record.DiskId == diskID && proto.Equal(record.Node, inheritSite(node, record))
}

// registerNode records a member's addresses, site, zone and disk. It requires checkSite.
func (d *draft) registerNode(node *rootdiffv1.Node, diskID uint64) {
	previous := getNode(d.ClusterState, node.Id)
	if isRegistered(previous, node, diskID) {
		return
	}
	if node = inheritSite(node, previous); previous.Node != nil && getSite(previous.Node) != getSite(node) {
		d.nameDefaultSite(node.Site)
	}
	record := d.editNode(node.Id)
	if record.DiskId != diskID {
		record.InitialShards, record.HasReplacedLeaseHolder = nil, record.DiskId != 0 && d.Tokens.GetVersion() > 0
	}
	record.Node, record.DiskId = proto.CloneOf(node), diskID
}

// admitNode gives a node without an identity the ID of its address, or a new one.
func (l *leader) admitNode(ctx context.Context, request *peerpb.JoinRequest) (*peerpb.JoinResponse, error) {
	node := proto.CloneOf(request.Node)
	if node.GetGrpcAddress() == "" {
		return nil, apierror.New(apierror.InvalidArgument, "the joining node's address is empty")
	}
	defer l.joinCount.Add(-1)
	if count := l.joinCount.Add(1); count > maxConcurrentJoins {
		return nil, apierror.New(apierror.Overloaded, "%d nodes are joining, limit is %d", count, maxConcurrentJoins)
	}
	if id := findNodeByAddress(l.agent.getState(), node.GrpcAddress); id != 0 {
		if err := l.agent.checkSoleClaimant(ctx, id, request.ProcessId, identifyTimeout, node.GrpcAddress); err != nil {
			return nil, err
		}
	}
	err := l.mutate(ctx, func(d *draft) error {
		d.markLostNodes(l.agent.getFence())
		node.Id = findNodeByAddress(d.ClusterState, node.GrpcAddress)
		if err := checkSite(d.ClusterState, getNode(d.ClusterState, node.Id), node); err != nil {
			return err
		}
		if node.Id == 0 {
			node.Id = uint32(len(d.Nodes)) + 1
			if node.Id > multiraft.MaxNodeID {
				return apierror.New(apierror.ConditionFailed, "all %d node IDs are used", multiraft.MaxNodeID)
			}
			d.Nodes = append(d.Nodes, &peerpb.NodeRecord{State: nodeActive})
		}
		d.registerNode(node, request.DiskId)
		return nil
	})
	if err != nil {
		return nil, err
	}
	l.agent.config.Logger.Info("node joined", "joined_node_id", node.Id, "address", node.GrpcAddress, "site", node.Site, "zone", node.Zone)
	return &peerpb.JoinResponse{NodeId: node.Id, State: l.agent.getState(), Fence: l.agent.getFence()}, nil
}
