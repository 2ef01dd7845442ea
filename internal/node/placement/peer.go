package placement

import (
	"bytes"
	"context"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// peerService implements the Placement service. The server admits only peers to it.
type peerService struct {
	peerpb.UnimplementedPlacementServer
	agent *Agent
}

func (s peerService) Identify(_ context.Context, request *peerpb.IdentifyRequest) (*peerpb.IdentifyResponse, error) {
	// isFounding is cleared after the state is published, so reading it first cannot miss both.
	response := &peerpb.IdentifyResponse{ProcessId: s.agent.processID, IsFounding: s.agent.isFounding.Load(), AdvertisedAddress: s.agent.config.GRPCAddress}
	if state := s.agent.getState(); state != nil {
		response.ClusterId, response.NodeId = state.ClusterId, s.agent.identity.Load().NodeID
		response.RegisteredAddress, _ = s.agent.ResolveAddress(request.NodeId)
		response.ListedAddresses = s.agent.selectListedAddresses(request.JoinAddresses)
		response.HasLeader = s.agent.hasRecentLeader()
		response.IsAwaitingNodes, response.Fence = len(state.Shards) == 0, s.agent.getFence()
	}
	return response, nil
}

func (s peerService) Join(ctx context.Context, request *peerpb.JoinRequest) (*peerpb.JoinResponse, error) {
	return tryLeader(ctx, s.agent, joinTimeout, peerpb.Placement_Join_FullMethodName, request, (*leader).admitNode)
}

func (s peerService) Sync(ctx context.Context, request *peerpb.SyncRequest) (*peerpb.SyncResponse, error) {
	if err := s.checkCluster(request.ClusterId); err != nil {
		return nil, err
	}
	return s.agent.answerSync(ctx, request)
}

func (s peerService) FetchState(_ context.Context, request *peerpb.FetchStateRequest) (*peerpb.FetchStateResponse, error) {
	if err := s.checkCluster(request.ClusterId); err != nil {
		return nil, err
	}
	return s.agent.answerFetchState(request)
}

func (s peerService) ForwardHeartbeats(ctx context.Context, request *peerpb.ForwardHeartbeatsRequest) (*peerpb.ForwardHeartbeatsResponse, error) {
	if err := s.checkCluster(request.ClusterId); err != nil {
		return nil, err
	}
	if l := s.agent.getCurrentLeader(); l != nil {
		return l.receiveForwardedHeartbeats(ctx, request)
	}
	return nil, errNotLeader
}

func (s peerService) CoordinateGroups(ctx context.Context, request *peerpb.GroupHeartbeats) (*peerpb.GroupAssignments, error) {
	if err := s.checkCluster(request.ClusterId); err != nil {
		return nil, err
	}
	if l := s.agent.leader.Load(); l != nil {
		return l.groups.CoordinateGroups(ctx, request)
	}
	return nil, errNotLeader
}

func (s peerService) GetReport(ctx context.Context, target *peerpb.NodeTarget) (*peerpb.NodeReport, error) {
	if err := s.checkTarget(target); err != nil {
		return nil, err
	}
	unreachableIDs := s.agent.listUnreachableNodes(ctx, target.ProbedNodeIds)
	report := s.agent.buildReport()
	report.UnreachableNodeIds = unreachableIDs
	return report, nil
}

func (s peerService) ConfirmDisk(_ context.Context, target *peerpb.NodeTarget) (*rootdiffv1.ConfirmDiskResponse, error) {
	if err := s.checkTarget(target); err != nil {
		return nil, err
	}
	if err := s.agent.host.Load().ConfirmDisk(target.IsMarkerDeleted); err != nil {
		return nil, apierror.New(apierror.ConditionFailed, "%v", err)
	}
	s.agent.config.Logger.Warn("an operator confirmed that the disk is current", "is_marker_deleted", target.IsMarkerDeleted)
	return &rootdiffv1.ConfirmDiskResponse{}, nil
}

func newMisdirectedError(format string, arguments ...any) error {
	err := apierror.New(apierror.Unavailable, format, arguments...)
	err.IsMisdirected = true
	return err
}

func (s peerService) checkCluster(clusterID []byte) error {
	state, err := s.agent.getMemberState()
	if err == nil && !bytes.Equal(state.ClusterId, clusterID) {
		return newMisdirectedError("%s: expected cluster %x, actual %x", s.agent.config.GRPCAddress, clusterID, state.ClusterId)
	}
	return err
}

// checkTarget fails unless this is the running node that target names; its address may have been reused.
func (s peerService) checkTarget(target *peerpb.NodeTarget) error {
	if err := s.checkIdentity(target); err != nil {
		return err
	}
	if s.agent.host.Load() == nil || s.agent.ctx.Err() != nil {
		return apierror.New(apierror.Unavailable, "node %d is starting or stopping", target.NodeId)
	}
	return nil
}

// checkIdentity is checkTarget for a node that need not have started.
func (s peerService) checkIdentity(target *peerpb.NodeTarget) error {
	if err := s.checkCluster(target.GetClusterId()); err != nil {
		return err
	}
	if nodeID := s.agent.identity.Load().NodeID; nodeID != target.NodeId {
		return newMisdirectedError("%s: expected node %d, actual %d", s.agent.config.GRPCAddress, target.NodeId, nodeID)
	}
	return nil
}
