package placement

import (
	"context"
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/group"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// maxFormerShardCounts bounds ClusterState.FormerShardCounts.
const maxFormerShardCounts = 64

// maxVersionBase leaves room for the generations below 2^53.
const maxVersionBase = 1<<53 - 1<<48

// groupService implements the Groups service, and group.Node.
type groupService struct {
	rootdiffv1.UnsafeGroupsServer
	rootdiffv1.UnsafeRoutedGroupsServer
	*group.Forwarder
	agent *Agent
}

func newGroupService(agent *Agent) *groupService {
	service := &groupService{agent: agent}
	service.Forwarder = group.NewForwarder(service)
	return service
}

func (s *groupService) GetTopology() *rootdiffv1.Topology { return s.agent.GetTopology() }

func (s *groupService) CallCoordinator(request *peerpb.GroupHeartbeats) (*peerpb.GroupAssignments, error) {
	return tryLeader(s.agent.ctx, s.agent, wire.GroupHeartbeatTimeout, peerpb.Placement_CoordinateGroups_FullMethodName, request,
		func(l *leader, ctx context.Context, request *peerpb.GroupHeartbeats) (*peerpb.GroupAssignments, error) {
			return l.groups.CoordinateGroups(ctx, request)
		})
}

func (s *groupService) RecordRestore(ctx context.Context, request *rootdiffv1.RecordRestoreRequest) (*rootdiffv1.RecordRestoreResponse, error) {
	if err := auth.GetPrincipal(ctx).CheckRight(auth.Admin); err != nil {
		return nil, err
	}
	if err := wire.CheckSize("number of former shard counts", len(request.ShardCounts), maxFormerShardCounts); err != nil {
		return nil, err
	}
	for _, shardCount := range request.ShardCounts {
		if shardCount == 0 || shardCount > wire.MaxShardCount {
			return nil, apierror.New(apierror.InvalidArgument, "former shard count is %d, expected 1 to %d", shardCount, wire.MaxShardCount)
		}
	}
	return callLeader(ctx, s.agent, rootdiffv1.Groups_RecordRestore_FullMethodName, request, (*leader).recordRestore)
}

func (l *leader) recordRestore(ctx context.Context, request *rootdiffv1.RecordRestoreRequest) (*rootdiffv1.RecordRestoreResponse, error) {
	err := l.mutate(ctx, func(d *draft) error {
		shardCounts := slices.Compact(slices.Sorted(slices.Values(slices.Concat(d.FormerShardCounts, request.ShardCounts))))
		shardCounts = slices.DeleteFunc(shardCounts, func(shardCount uint32) bool { return shardCount == d.Config.ShardCount })
		err := wire.CheckSize("number of former shard counts", len(shardCounts), maxFormerShardCounts)
		if err == nil && len(shardCounts) > len(d.FormerShardCounts) {
			d.FormerShardCounts, d.isChanged = shardCounts, true
		}
		// The source may have been recovered after its backup, which has raised its versions to the time of that recovery.
		versionBase := min(max(request.MinVersionBase, uint64(max(time.Now().UnixMicro(), 0))), maxVersionBase)
		if err == nil && request.MinVersionBase > 0 && versionBase > d.VersionBase {
			d.VersionBase, d.isChanged = versionBase, true
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	l.awaitDistribution(ctx)
	return &rootdiffv1.RecordRestoreResponse{}, nil
}

// listGroups returns the committed records.
func (m *machine) listGroups() []*peerpb.GroupRecord {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.groups.ListRecords()
}
