package server

import (
	"context"
	"math"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/replication/shard"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// replicaService implements rootdiff.routed.v1.Replica.
type replicaService struct {
	rootdiffv1.UnimplementedReplicaServer
	node *node
}

var errNotInitialized = apierror.New(apierror.Unavailable, `this node has no shard map yet; a new cluster needs "rootdiff cluster init"`)

func (s *replicaService) GetTopology(_ context.Context, request *rootdiffv1.GetTopologyRequest) (*rootdiffv1.Topology, error) {
	isUnconfirmed := !s.node.agent.HasCurrentTokens() // The evidence must precede the topology.
	topology := s.node.agent.GetTopology()
	if topology == nil {
		return nil, errNotInitialized
	}
	// That version marks the probe of a node that the client takes for down.
	if request.KnownVersion == math.MaxUint64 {
		if refusal := s.node.withdrawal.getRefusal(); refusal != nil {
			return nil, refusal
		}
	}
	silentAddresses := s.node.agent.ListSilentAddresses()
	if request.KnownVersion < topology.Version {
		return addResponderState(topology, silentAddresses, isUnconfirmed), nil
	}
	return &rootdiffv1.Topology{
		ClusterId: topology.ClusterId, Version: topology.Version, ShardCount: topology.ShardCount,
		ReplicaCount: topology.ReplicaCount, RetentionMs: topology.RetentionMs, RelayNodeIds: topology.RelayNodeIds, FormatVersion: topology.FormatVersion,
		SilentAddresses: silentAddresses, IsUnconfirmed: isUnconfirmed,
	}, nil
}

// addResponderState returns topology, or a shallow copy with the other arguments.
func addResponderState(topology *rootdiffv1.Topology, silentAddresses []string, isUnconfirmed bool) *rootdiffv1.Topology {
	if len(silentAddresses) == 0 && !isUnconfirmed {
		return topology
	}
	copied := &rootdiffv1.Topology{SilentAddresses: silentAddresses, IsUnconfirmed: isUnconfirmed}
	for field, value := range topology.ProtoReflect().Range {
		copied.ProtoReflect().Set(field, value)
	}
	return copied
}

// admitStream returns the shard count if the stream names its cluster, which newHandshakeHandle has compared, and the node is not withdrawn.
func (s *replicaService) admitStream(ctx context.Context) (shardCount uint32, err error) {
	topology := s.node.agent.GetTopology()
	if topology == nil {
		return 0, errNotInitialized
	}
	if len(metadata.ValueFromIncomingContext(ctx, wire.ClusterIDHeader)) == 0 {
		return 0, apierror.New(apierror.InvalidArgument, "the stream lacks the metadata entry %q", wire.ClusterIDHeader)
	}
	return topology.ShardCount, s.node.withdrawal.getRefusal()
}

func (s *replicaService) Exchange(stream grpc.BidiStreamingServer[rootdiffv1.Requests, rootdiffv1.Responses]) error {
	shardCount, err := s.admitStream(stream.Context())
	if err != nil {
		return err
	}
	// The header tells the client that a later refusal, as of a revoked token, may follow applied writes.
	if err := stream.SendHeader(nil); err != nil {
		return err
	}
	return s.node.withdrawal.runUntilWithdrawal(func() error { return serveExchange(s.node, stream, shardCount) })
}

func (s *replicaService) WatchFrames(request *rootdiffv1.WatchFramesRequest, stream grpc.ServerStreamingServer[rootdiffv1.Frame]) error {
	if err := auth.GetPrincipal(stream.Context()).CheckRight(auth.Read); err != nil {
		return err
	}
	if _, err := s.admitStream(stream.Context()); err != nil {
		return err
	}
	return s.node.relay.ServeWatch(request, stream)
}

// getServingReplica returns this node's replica of shardIndex if it may answer requests.
func (n *node) getServingReplica(shardIndex uint32) (*shard.Replica, error) {
	replica := n.shards.GetReplica(shardIndex)
	if replica == nil {
		if group := n.host.GetGroup(shardIndex); group != nil && shardIndex != multiraft.MetadataGroup {
			return nil, n.newStalledError(shardIndex, group.GetStatus())
		}
		return nil, apierror.New(apierror.NotLeader, "node %d has no replica of shard %d", n.identity.NodeID, shardIndex)
	}
	status := replica.GetStatus()
	if !status.Serving {
		return nil, n.newStalledError(shardIndex, status)
	}
	if err := n.checkHealth(); err != nil && !status.IsLeader && status.Leader != 0 {
		refusal := apierror.Convert(err)
		refusal.Leader = status.Leader
		return nil, refusal
	}
	return replica, nil
}

func (n *node) newStalledError(shardIndex uint32, status multiraft.Status) error {
	return apierror.New(apierror.Unavailable, "shard %d is not serving on node %d: %s", shardIndex, n.identity.NodeID, status.StalledReason)
}
