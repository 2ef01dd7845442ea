package server

import (
	"context"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/registry"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

func (s *replicaService) getShardCount() (uint32, error) {
	topology := s.node.agent.GetTopology()
	if topology == nil {
		return 0, errNotInitialized
	}
	return topology.ShardCount, nil
}

// ReportConsumer answers also without a metadata leader, so that a consumer without a hold does not wait for one.
func (s *replicaService) ReportConsumer(ctx context.Context, report *rootdiffv1.ConsumerReport) (*rootdiffv1.ReportConsumerResponse, error) {
	shardCount, err := s.getShardCount()
	if err != nil {
		return nil, err
	}
	request, err := registry.NewReportRequest(ctx, report, shardCount)
	if err != nil {
		return nil, err
	}
	response, err := s.node.agent.UpdateSlots(ctx, request)
	if err != nil {
		return &rootdiffv1.ReportConsumerResponse{Problem: apierror.Convert(err).Message}, nil
	}
	return response.Report, nil
}

func (s *replicaService) ReopenSlot(ctx context.Context, reopen *rootdiffv1.ReopenSlotRequest) (*rootdiffv1.ReopenSlotResponse, error) {
	shardCount, err := s.getShardCount()
	if err != nil {
		return nil, err
	}
	request, err := registry.NewReopenRequest(ctx, reopen, shardCount)
	if err != nil {
		return nil, err
	}
	response, err := s.node.agent.UpdateSlots(ctx, request)
	return response.GetReopen(), err
}

func (n *node) getSlotVersion(shardIndex uint32) (version, generation uint64) {
	if replica := n.shards.GetReplica(shardIndex); replica != nil {
		return replica.GetSlotVersion()
	}
	return 0, 0
}
