package placement

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// adminService implements the Admin service.
type adminService struct {
	rootdiffv1.UnimplementedAdminServer
	agent *Agent
}

func checkAdmin(ctx context.Context) error { return auth.GetPrincipal(ctx).CheckRight(auth.Admin) }

// serveOnLeader authorizes a request and runs it on the metadata leader.
func serveOnLeader[Request, Response any](ctx context.Context, s adminService, method string, request *Request,
	handle func(*leader, context.Context, *Request) (*Response, error)) (*Response, error) {
	if err := checkAdmin(ctx); err != nil {
		return nil, err
	}
	return callLeader(ctx, s.agent, method, request, handle)
}

func (s adminService) Status(ctx context.Context, request *rootdiffv1.StatusRequest) (*rootdiffv1.StatusResponse, error) {
	if err := checkAdmin(ctx); err != nil {
		return nil, err
	}
	return s.agent.getStatus(ctx, request)
}

func (s adminService) ListNodes(ctx context.Context, _ *rootdiffv1.ListNodesRequest) (*rootdiffv1.ListNodesResponse, error) {
	status, err := s.Status(ctx, &rootdiffv1.StatusRequest{})
	if err != nil {
		return nil, err
	}
	return &rootdiffv1.ListNodesResponse{Nodes: status.Nodes}, nil
}

func (s adminService) SafeToStop(ctx context.Context, request *rootdiffv1.SafeToStopRequest) (*rootdiffv1.SafeToStopResponse, error) {
	if err := checkAdmin(ctx); err != nil {
		return nil, err
	}
	return s.agent.checkSafeToStop(ctx, request.NodeIds)
}

func (s adminService) ConfirmDisk(ctx context.Context, request *rootdiffv1.ConfirmDiskRequest) (*rootdiffv1.ConfirmDiskResponse, error) {
	if err := checkAdmin(ctx); err != nil {
		return nil, err
	}
	state, err := s.agent.getMemberState()
	if err != nil {
		return nil, err
	}
	if _, err := findMember(state, request.NodeId); err != nil {
		return nil, err
	}
	address, _ := s.agent.ResolveAddress(request.NodeId)
	target := &peerpb.NodeTarget{ClusterId: state.ClusterId, NodeId: request.NodeId, IsMarkerDeleted: request.IsMarkerDeleted}
	return callOnce[rootdiffv1.ConfirmDiskResponse](ctx, s.agent, address, forwardTimeout, peerpb.Placement_ConfirmDisk_FullMethodName, target)
}

func (s adminService) Drain(ctx context.Context, request *rootdiffv1.DrainRequest) (*rootdiffv1.DrainResponse, error) {
	return serveOnLeader(ctx, s, rootdiffv1.Admin_Drain_FullMethodName, request, (*leader).drainNode)
}

func (s adminService) Remove(ctx context.Context, request *rootdiffv1.RemoveRequest) (*rootdiffv1.RemoveResponse, error) {
	return serveOnLeader(ctx, s, rootdiffv1.Admin_Remove_FullMethodName, request, (*leader).removeNode)
}

func (s adminService) SetConfig(ctx context.Context, request *rootdiffv1.SetConfigRequest) (*rootdiffv1.ClusterConfig, error) {
	return serveOnLeader(ctx, s, rootdiffv1.Admin_SetConfig_FullMethodName, request, (*leader).setConfig)
}

func (s adminService) ListConsumers(ctx context.Context, request *rootdiffv1.ListConsumersRequest) (*rootdiffv1.ListConsumersResponse, error) {
	return serveOnLeader(ctx, s, rootdiffv1.Admin_ListConsumers_FullMethodName, request, (*leader).listConsumers)
}

func (s adminService) RemoveConsumer(ctx context.Context, request *rootdiffv1.RemoveConsumerRequest) (*rootdiffv1.RemoveConsumerResponse, error) {
	return serveOnLeader(ctx, s, rootdiffv1.Admin_RemoveConsumer_FullMethodName, request, (*leader).removeConsumer)
}

func (s adminService) HoldConsumer(ctx context.Context, request *rootdiffv1.HoldConsumerRequest) (*rootdiffv1.HoldConsumerResponse, error) {
	return serveOnLeader(ctx, s, rootdiffv1.Admin_HoldConsumer_FullMethodName, request, (*leader).holdConsumer)
}

func (s adminService) ReleaseConsumer(ctx context.Context, request *rootdiffv1.ReleaseConsumerRequest) (*rootdiffv1.ReleaseConsumerResponse, error) {
	return serveOnLeader(ctx, s, rootdiffv1.Admin_ReleaseConsumer_FullMethodName, request, (*leader).releaseConsumer)
}

func (s adminService) CreateToken(ctx context.Context, request *rootdiffv1.CreateTokenRequest) (*rootdiffv1.CreateTokenResponse, error) {
	return serveOnLeader(ctx, s, rootdiffv1.Admin_CreateToken_FullMethodName, request, (*leader).createToken)
}

func (s adminService) ListTokens(ctx context.Context, request *rootdiffv1.ListTokensRequest) (*rootdiffv1.ListTokensResponse, error) {
	return serveOnLeader(ctx, s, rootdiffv1.Admin_ListTokens_FullMethodName, request, (*leader).listTokens)
}

func (s adminService) RevokeToken(ctx context.Context, request *rootdiffv1.RevokeTokenRequest) (*rootdiffv1.RevokeTokenResponse, error) {
	return serveOnLeader(ctx, s, rootdiffv1.Admin_RevokeToken_FullMethodName, request, (*leader).revokeToken)
}

func (s adminService) CheckRevocation(ctx context.Context, request *rootdiffv1.CheckRevocationRequest) (*rootdiffv1.RevokeTokenResponse, error) {
	return serveOnLeader(ctx, s, rootdiffv1.Admin_CheckRevocation_FullMethodName, request, (*leader).checkRevocation)
}

// setNodeState refuses to take a node out of service if the others could not hold every replica.
func (d *draft) setNodeState(id uint32, state rootdiffv1.NodeState) error {
	record, err := findMember(d.ClusterState, id)
	if err != nil || record.State == state {
		return err
	}
	if record.IsLost {
		return apierror.New(apierror.ConditionFailed, "node %d was declared lost, and is removed as soon as other nodes have its replicas", id)
	}
	site := getSite(record.Node)
	switch remaining := countActiveSiteNodes(d.ClusterState, site) - 1; {
	case record.State != nodeActive:
	case site == d.Config.StandbySite && remaining == 0:
		return apierror.New(apierror.ConditionFailed, `node %d is the last active node of the standby site; add a node, or run "rootdiff cluster set --standby-site=" first`, id)
	case site == getPrimarySite(d.ClusterState) && remaining < int(d.Config.ReplicaCount):
		return apierror.New(apierror.ConditionFailed, "without node %d, %d active nodes would remain for %d replicas; add a node first",
			id, remaining, d.Config.ReplicaCount)
	}
	d.editNode(id).State = state
	return nil
}

func (l *leader) drainNode(ctx context.Context, request *rootdiffv1.DrainRequest) (*rootdiffv1.DrainResponse, error) {
	err := l.mutate(ctx, func(d *draft) error {
		if request.Cancel {
			return d.setNodeState(request.NodeId, nodeActive)
		}
		if getNode(d.ClusterState, request.NodeId).GetState() == nodeRemoving {
			return nil
		}
		return d.setNodeState(request.NodeId, nodeDraining)
	})
	if err != nil {
		return nil, err
	}
	return &rootdiffv1.DrainResponse{RemainingGroupCount: countHostedGroups(l.agent.getState(), request.NodeId)}, nil
}

func (l *leader) removeNode(ctx context.Context, request *rootdiffv1.RemoveRequest) (*rootdiffv1.RemoveResponse, error) {
	err := l.mutate(ctx, func(d *draft) error {
		if getNode(d.ClusterState, request.NodeId).GetState() != nodeRemoved {
			if err := d.setNodeState(request.NodeId, nodeRemoving); err != nil {
				return err
			}
			l.finishRemovals(d)
		}
		if request.IsStopped && getNode(d.ClusterState, request.NodeId).MayHoldTokenLease {
			d.editNode(request.NodeId).MayHoldTokenLease = false
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	state := l.agent.getState()
	return &rootdiffv1.RemoveResponse{
		RemainingGroupCount: countHostedGroups(state, request.NodeId), IsRemoved: getNode(state, request.NodeId).State == nodeRemoved,
	}, nil
}

func (l *leader) setConfig(ctx context.Context, request *rootdiffv1.SetConfigRequest) (*rootdiffv1.ClusterConfig, error) {
	err := l.mutate(ctx, func(d *draft) error {
		config := proto.CloneOf(d.Config)
		config.RetentionMs = cmp.Or(request.RetentionMs, config.RetentionMs)
		config.RepairGraceMs = cmp.Or(request.RepairGraceMs, config.RepairGraceMs)
		if err := cmp.Or(checkDurations(config), checkStandbySite(d.ClusterState, request.GetStandbySite())); err != nil {
			return err
		}
		if request.StandbySite != nil {
			config.StandbySite = *request.StandbySite
		}
		if config.RetentionMs > d.Config.RetentionMs {
			// No root comes back.
			d.setHolds(d.Holds.GetRecords())
			d.Holds.ExpiredBeforeUnixMs = l.consumers.GetExpiryHorizon(d.ClusterState)
		}
		d.Config, d.isChanged = config, true
		return nil
	})
	if err != nil {
		return nil, err
	}
	l.awaitDistribution(ctx)
	return l.agent.getState().Config, nil
}
