package placement

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// This file has the steps that a node takes for the coordinator of a recovery; see recovery.go.

const (
	maxConcurrentForces = 16
	forceRetryInterval  = 50 * time.Millisecond
)

func (s peerService) InspectNode(ctx context.Context, request *peerpb.InspectNodeRequest) (*peerpb.NodeInspection, error) {
	if err := s.checkIdentity(request.Target); err != nil {
		return nil, err
	}
	// The fence is read first. No force of an earlier epoch starts after that, so none runs if forceCount is then 0.
	a, host := s.agent, s.agent.host.Load()
	inspection := &peerpb.NodeInspection{DiskId: a.identity.Load().DiskID, UnixUs: time.Now().UnixMicro(), Fence: a.getFence()}
	inspection.IsBusy = host == nil || !a.isBootstrapped.Load() || a.fence.forceCount.Load() > 0
	if !inspection.IsBusy {
		groups, err := host.InspectGroups(ctx)
		if err != nil {
			return nil, apierror.New(apierror.Unavailable, "%v", err)
		}
		for _, group := range groups {
			inspection.Replicas = append(inspection.Replicas, convertInspection(&group))
		}
		if err := host.CheckLeftoverMarkers(); err != nil {
			inspection.ConfirmationProblem = err.Error()
		}
	}
	if state := a.getState(); state.Version > request.KnownVersion {
		inspection.State = state
	}
	return inspection, nil
}

func convertInspection(group *multiraft.Inspection) *peerpb.ReplicaInspection {
	replica := &peerpb.ReplicaInspection{
		Group: group.Group, Term: group.Term, ReplicaId: uint64(group.Replica), LastTerm: group.LastTerm, LastIndex: group.LastIndex, CommitIndex: group.CommitIndex,
		AppliedIndex: group.AppliedIndex, Configuration: convertConfiguration(group.Configuration),
		IsDamaged: group.IsDamaged, IsUnproven: group.IsUnproven, LacksHistory: group.LacksHistory, IsLeader: group.IsLeader, StandbyIndex: group.StandbyIndex,
		OwnTerm: group.OwnTerm, OwnUsableIndex: group.OwnUsableIndex, MayBeRolledBack: group.MayBeRolledBack,
	}
	if !group.ConfirmedAt.IsZero() {
		// The wall time of ConfirmedAt has any error that the clock had when the process started.
		replica.ConfirmedUnixMs = time.Now().Add(-time.Since(group.ConfirmedAt)).UnixMilli()
	}
	for _, pending := range group.PendingConfigurations {
		replica.PendingConfigurations = append(replica.PendingConfigurations, convertConfiguration(pending))
	}
	return replica
}

func convertConfiguration(configuration multiraft.Configuration) *peerpb.VoterSets {
	return &peerpb.VoterSets{
		Index: configuration.Index, Members: convertIDs[uint64](configuration.Members),
		Voters: convertIDs[uint64](configuration.Voters), OutgoingVoters: convertIDs[uint64](configuration.OutgoingVoters),
	}
}

func convertIDs[To, From ~uint64](ids []From) (converted []To) {
	for _, id := range ids {
		converted = append(converted, To(id))
	}
	return converted
}

func (s peerService) ForceGroups(ctx context.Context, order *peerpb.RecoveryOrder) (*peerpb.RecoveryAcknowledgement, error) {
	if err := s.checkTarget(order.Target); err != nil {
		return nil, err
	}
	a := s.agent
	if err := a.beginForce(order.Epoch); err != nil {
		return nil, err
	}
	defer a.fence.forceCount.Add(-1)
	a.publishState(order.State)
	var forces errgroup.Group
	forces.SetLimit(maxConcurrentForces)
	for _, group := range order.Groups {
		forces.Go(func() error { return a.forceGroup(ctx, group) })
	}
	return &peerpb.RecoveryAcknowledgement{}, forces.Wait()
}

func (a *Agent) beginForce(epoch uint64) error {
	a.fence.mutex.Lock()
	defer a.fence.mutex.Unlock()
	if expected := a.getFence().GetEpoch(); epoch != expected || epoch == 0 {
		return newEpochError(expected, epoch)
	}
	a.fence.forceCount.Add(1)
	return nil
}

func (a *Agent) forceGroup(ctx context.Context, group *peerpb.ForcedGroup) error {
	request := multiraft.ForceRequest{
		Group: group.Group, Replica: multiraft.ReplicaID(group.ReplicaId), Term: group.Term, Index: group.Index, ConfigurationIndex: group.ConfigurationIndex,
		LastIndex: group.LastIndex,
	}
	if group.Group == multiraft.MetadataGroup {
		a.fence.keepsStandbyEntries.Store(group.KeepsStandbyRoots)
	}
	err := a.host.Load().ForceGroup(request)
	for errors.Is(err, multiraft.ErrBusy) && wait.Sleep(ctx, forceRetryInterval) {
		err = a.host.Load().ForceGroup(request)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", nameGroup(group.Group), err)
	}
	return nil
}

var _ multiraft.SkippingMachine = (*machine)(nil)

// SkipTo implements multiraft.SkippingMachine. The group continues from the newest state that any survivor had, which may be past
// this replica's log. Every record gets index as its version, because a node, a client or a shard keeps the highest version that
// it has seen, and that may be a lost one.
func (m *machine) SkipTo(_, index uint64) error {
	state := proto.CloneOf(m.agent.getState())
	if index <= state.Version {
		return fmt.Errorf("expected an index above metadata version %d, actual %d", state.Version, index)
	}
	if state.Tokens == nil {
		state.Tokens = &peerpb.TokenSet{}
	}
	if state.Holds == nil {
		state.Holds = &peerpb.HoldSet{}
	}
	state.Version, state.ForcedVersion, state.Tokens.Version, state.Holds.Version = index, index, index, index
	state.IsUnconfirmed = new(true)
	for _, record := range state.Nodes {
		record.Version = index
	}
	for _, record := range listGroups(state) {
		record.Version = index
		// A lost entry may have released the standby-only readers, or have dropped that option of a group.
		record.HasStandbyCopy = record.HasStandbyCopy && m.agent.fence.keepsStandbyEntries.Load()
	}
	m.mutex.Lock()
	needsMigration := m.state != nil && needsConversion(m.state, state)
	m.appliedIndex, m.state = index, state
	if needsMigration {
		m.applyMigration(time.Now())
	}
	if getFormatVersion(state) >= wire.FormatVersion4 {
		m.slots.CoverLostSlots(m.state)
	}
	m.mutex.Unlock()
	// The state is published when the machine opens again, so only once it is durable.
	return nil
}

func (s peerService) RecordRecovery(ctx context.Context, order *peerpb.RecoveryOrder) (*peerpb.RecoveryAcknowledgement, error) {
	if l := s.agent.leader.Load(); l != nil {
		return l.recordRecovery(ctx, order)
	}
	return nil, errNotLeader
}

// recordRecovery marks the lost nodes, and routes each shard of order to the node that is about to force it.
func (l *leader) recordRecovery(ctx context.Context, order *peerpb.RecoveryOrder) (*peerpb.RecoveryAcknowledgement, error) {
	err := l.mutate(ctx, func(d *draft) error {
		fence := l.agent.getFence()
		if order.Epoch != fence.GetEpoch() {
			return newEpochError(fence.GetEpoch(), order.Epoch)
		}
		for _, group := range order.Groups {
			if _, err := findMember(d.ClusterState, group.NodeId); err != nil || int(group.Group) >= len(d.Shards) {
				return apierror.New(apierror.InvalidArgument, "expected a shard and a member, actual %d and %d", group.Group, group.NodeId)
			}
		}
		d.markLostNodes(fence)
		for _, group := range order.Groups {
			d.recordForcedShard(group)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	l.awaitDistribution(ctx)
	return &peerpb.RecoveryAcknowledgement{}, nil
}

func (d *draft) recordForcedShard(group *peerpb.ForcedGroup) {
	record := d.editPlacement(group.Group)
	// An interrupted recovery has recorded the same replica, when the record still told whether readers waited for the standby site.
	// The replica's log then still ends before that gap does.
	hadStandbyCopy := record.HasStandbyCopy || slices.ContainsFunc(record.Gaps, func(gap *peerpb.GenerationGap) bool {
		return gap.KeepsStandbyRoots && gap.ReplicaId == group.ReplicaId && group.LastIndex < gap.BeforeGeneration
	})
	record.HasStandbyCopy = record.HasStandbyCopy && d.Config.StandbySite != ""
	if !isHostedOn(record, group.NodeId) {
		record.Placement.LeavingNodeIds = append(record.Placement.LeavingNodeIds, group.NodeId)
	}
	record.Gaps = slices.DeleteFunc(record.Gaps, func(gap *peerpb.GenerationGap) bool { return gap.AfterGeneration >= group.CommitIndex })
	record.Gaps = append(record.Gaps, &peerpb.GenerationGap{AfterGeneration: group.CommitIndex, BeforeGeneration: group.Index, Epoch: group.Term,
		ReplicaId: group.ReplicaId, KeepsStandbyRoots: group.KeepsStandbyRoots && hadStandbyCopy})
}

// listStandbyLossGenerations returns Topology.StandbyLossGenerations.
func listStandbyLossGenerations(state *peerpb.ClusterState) map[uint32]uint64 {
	generations := map[uint32]uint64{}
	for _, record := range state.Shards {
		for _, gap := range record.Gaps {
			if !gap.KeepsStandbyRoots {
				generations[record.Group] = gap.BeforeGeneration
			}
		}
	}
	return generations
}

// IsSkippedGeneration reports whether a recovery of shard may have lost the root at generation. It takes no lock.
func (a *Agent) IsSkippedGeneration(shard uint32, generation uint64) bool {
	shards := a.getState().GetShards()
	return int(shard) < len(shards) && slices.ContainsFunc(shards[shard].Gaps, func(gap *peerpb.GenerationGap) bool {
		return gap.AfterGeneration < generation && generation < gap.BeforeGeneration
	})
}
