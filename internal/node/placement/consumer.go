package placement

import (
	"context"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// This file routes the requests about consumers to package registry on the metadata leader.

// UpdateSlots makes one attempt to pass request to the metadata leader. Any failure is unavailable, since request may be repeated.
func (a *Agent) UpdateSlots(ctx context.Context, request *peerpb.SlotRequest) (*peerpb.SlotResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, wire.SlotRequestTimeout*3/4)
	defer cancel()
	request.ClusterId = a.getState().GetClusterId()
	response, err := tryLeader(ctx, a, wire.SlotRequestTimeout, peerpb.Placement_UpdateSlots_FullMethodName, request, (*leader).updateSlots)
	if err != nil {
		return nil, apierror.New(apierror.Unavailable, `the metadata leader, which records the slots of consumers, did not answer (%v); see "rootdiff status"`, err)
	}
	return response, nil
}

func (s peerService) UpdateSlots(ctx context.Context, request *peerpb.SlotRequest) (*peerpb.SlotResponse, error) {
	if err := s.checkCluster(request.ClusterId); err != nil {
		return nil, err
	}
	if l := s.agent.leader.Load(); l != nil {
		return l.updateSlots(ctx, request)
	}
	return nil, errNotLeader
}

func (l *leader) updateSlots(ctx context.Context, request *peerpb.SlotRequest) (*peerpb.SlotResponse, error) {
	return l.consumers.UpdateSlots(ctx, request)
}

func (l *leader) listConsumers(context.Context, *rootdiffv1.ListConsumersRequest) (*rootdiffv1.ListConsumersResponse, error) {
	return &rootdiffv1.ListConsumersResponse{Consumers: l.consumers.ListConsumers()}, nil
}

func (l *leader) removeConsumer(ctx context.Context, request *rootdiffv1.RemoveConsumerRequest) (*rootdiffv1.RemoveConsumerResponse, error) {
	if request.Member != "" {
		return l.groups.RemoveMember(ctx, request)
	}
	return l.consumers.RemoveConsumer(ctx, request)
}

func (s adminService) SeekConsumer(ctx context.Context, request *rootdiffv1.SeekConsumerRequest) (*rootdiffv1.SeekConsumerResponse, error) {
	return serveOnLeader(ctx, s, rootdiffv1.Admin_SeekConsumer_FullMethodName, request, (*leader).seekConsumer)
}

func (l *leader) seekConsumer(ctx context.Context, request *rootdiffv1.SeekConsumerRequest) (*rootdiffv1.SeekConsumerResponse, error) {
	return l.groups.SeekGroups(ctx, request)
}

func (l *leader) holdConsumer(ctx context.Context, request *rootdiffv1.HoldConsumerRequest) (*rootdiffv1.HoldConsumerResponse, error) {
	// The shards confirm a hold in their nodes' heartbeats.
	ctx, cancel := shortenDeadline(ctx, 2*livenessTimeout)
	defer cancel()
	return l.consumers.HoldConsumer(ctx, request)
}

func (l *leader) releaseConsumer(ctx context.Context, request *rootdiffv1.ReleaseConsumerRequest) (*rootdiffv1.ReleaseConsumerResponse, error) {
	return l.consumers.ReleaseConsumer(ctx, request)
}
