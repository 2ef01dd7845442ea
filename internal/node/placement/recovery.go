package placement

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// Any survivor coordinates a recovery, without a metadata leader. It stores no plan: each step is valid only in the recovery's
// epoch, and leaves a state from which a repetition continues in a later one.
//
//  1. It surveys all members of the newest state that it finds, and refuses if a declared node answers; see stale_state.go.
//  2. It fences the survivors; see fence.go. From here on the loss is irreversible.
//  3. It surveys them again, and plans each group that can never commit again; see recovery_plan.go.
//  4. It forces the metadata group if that is lost, and records the lost nodes and the plan in the metadata.
//  5. It forces the shards; see recovery_node.go.
//
// Afterwards a shard's history is a prefix of the former one, followed by positions above every lost one.

const (
	inspectionTimeout = 2 * time.Second
	surveyInterval    = 200 * time.Millisecond
	// settleTimeout bounds each wait for nodes that are starting, for a change of members, and for an election.
	settleTimeout = 15 * time.Second
	// epochJitterUs keeps the epochs of concurrent recoveries apart while the wall clocks are behind the last epoch.
	epochJitterUs = 1 << 16
)

func (s adminService) Recover(ctx context.Context, request *rootdiffv1.RecoverRequest) (*rootdiffv1.RecoverResponse, error) {
	if err := checkAdmin(ctx); err != nil {
		return nil, err
	}
	state, err := s.agent.getMemberState()
	switch {
	case err != nil:
		return nil, err
	case len(request.LostNodeIds) == 0 && request.LostSite == "" && !request.EmptiesLostShards:
		return nil, apierror.New(apierror.InvalidArgument, "lost_node_ids and lost_site are empty, expected at least one node or empties_lost_shards")
	case len(state.Shards) == 0:
		return nil, apierror.New(apierror.ConditionFailed, "the cluster has no shards yet; empty the data directories and initialize it again")
	}
	ctx, cancel := shortenDeadline(ctx, forwardTimeout)
	defer cancel()
	return (&recovery{Agent: s.agent, request: request}).run(ctx)
}

// recovery is one call of Recover.
type recovery struct {
	*Agent
	request *rootdiffv1.RecoverRequest
	// replacedIDs has the declared nodes that have rejoined with an empty disk.
	replacedIDs []uint32
	// discoveredState is the result of fetchNewestState.
	discoveredState *peerpb.ClusterState
	// ownFence is nil before step 2.
	ownFence *peerpb.RecoveryFence
	// forced has the groups of steps 4 and 5.
	forced map[multiraft.GroupID]*groupPlan
}

func (r *recovery) run(ctx context.Context) (*rootdiffv1.RecoverResponse, error) {
	first, err := r.surveyDeclaredNodes(ctx)
	if err != nil {
		return nil, err
	}
	plans := first.planGroups(r.request.EmptiesLostShards)
	if r.request.IsDryRun {
		return r.buildResponse(first, plans), nil
	}
	if len(plans) > 0 && plans[0].report.IsMetadata && plans[0].force == nil && !plans[0].isChanging {
		return nil, apierror.New(apierror.ConditionFailed, "nothing was changed, because the metadata group would stay unavailable: %s", plans[0].report.Problem)
	}
	if len(plans) > 0 && plans[0].report.IsMetadata && auth.GetPrincipal(ctx).IsToken {
		return nil, apierror.New(apierror.ConditionFailed, "nothing was changed, because a restart of the metadata group suspends all tokens; use the admin certificate")
	}
	response, err := r.changeCluster(ctx, first, plans)
	if err != nil {
		return nil, apierror.New(apierror.OutcomeUnknown, "the recovery is incomplete, and is safe to repeat: %v", err)
	}
	return response, nil
}

// surveyIdleNodes waits for the nodes that are starting or forcing a group.
func (r *recovery) surveyIdleNodes(ctx context.Context) *survey {
	r.discoveredState = r.fetchNewestState(ctx)
	for deadline := time.Now().Add(settleTimeout); ; {
		s := r.surveyNodes(ctx)
		isBusy := slices.ContainsFunc(slices.Collect(maps.Values(s.nodes)), (*peerpb.NodeInspection).GetIsBusy)
		if !isBusy || time.Now().After(deadline) || !wait.Sleep(ctx, surveyInterval) {
			return s
		}
	}
}

// surveyDeclaredNodes is step 1.
func (r *recovery) surveyDeclaredNodes(ctx context.Context) (*survey, error) {
	discoveryEnd := r.getDiscoveryEnd()
	isDiscovering := time.Now().Before(discoveryEnd)
	s := r.surveyIdleNodes(ctx)
	if isDiscovering && !s.hasQuorum(multiraft.MetadataGroup, s.getConfiguration(multiraft.MetadataGroup), false) && wait.Sleep(ctx, time.Until(discoveryEnd)) {
		s = r.surveyIdleNodes(ctx)
	}
	if self := r.identity.Load().NodeID; ctx.Err() != nil || s.isGone(self) || s.isSilent(self) {
		return nil, apierror.New(apierror.Unavailable, "node %d did not finish its survey of the cluster, or is no survivor", self)
	}
	if err := r.declareLostSite(s.state); err != nil {
		return nil, err
	}
	lostIDs := s.lostIDs
	for _, id := range uniteIDs(r.request.LostNodeIds) {
		wasReplaced := slices.ContainsFunc(slices.Collect(maps.Values(s.nodes)), func(node *peerpb.NodeInspection) bool {
			return slices.Contains(node.Fence.GetReplacedNodeIds(), id)
		})
		switch {
		case getNode(s.state, id) == nil:
			return nil, apierror.New(apierror.NotFound, `node %d has never been a member of cluster %x; see "rootdiff node list"`, id, s.state.ClusterId)
		case s.nodes[id] == nil || s.isGone(id):
			lostIDs = uniteIDs(lostIDs, []uint32{id})
		case wasReplaced || s.hasReplacedDisk(id):
			r.replacedIDs = append(r.replacedIDs, id)
		default:
			return nil, apierror.New(apierror.ConditionFailed, "node %d answers and has its data, so nothing was changed; stop it, or do not declare it lost", id)
		}
	}
	return newSurvey(s.state, s.nodes, lostIDs), nil
}

// declareLostSite adds the nodes of request.LostSite to request.LostNodeIds. Those that are lost already count, so that a repetition succeeds.
func (r *recovery) declareLostSite(state *peerpb.ClusterState) error {
	site, count := r.request.LostSite, len(r.request.LostNodeIds)
	if site == "" {
		return nil
	}
	if site == getSite(getNode(state, r.identity.Load().NodeID).Node) {
		return apierror.New(apierror.ConditionFailed, "node %d of site %q answers, so nothing was changed; stop that site, and send the command to the other one",
			r.identity.Load().NodeID, site)
	}
	for _, record := range state.Nodes {
		if getSite(record.Node) == site && (record.State != nodeRemoved || record.IsLost) {
			r.request.LostNodeIds = append(r.request.LostNodeIds, record.Node.Id)
		}
	}
	if len(r.request.LostNodeIds) == count {
		return apierror.New(apierror.NotFound, "site %.80q has no node; the sites are %q", site, listSites(state))
	}
	return nil
}

// surveyNodes asks every member that is not lost, also those that only another member knows.
func (r *recovery) surveyNodes(ctx context.Context) *survey {
	state, lostIDs := r.getState(), r.getFence().GetLostNodeIds()
	if r.discoveredState.GetVersion() > state.Version {
		state = r.discoveredState
	}
	nodes, isAsked := map[uint32]*peerpb.NodeInspection{}, map[uint32]bool{}
	for {
		askedState := state
		nodeIDs := slices.DeleteFunc(newSurvey(state, nil, lostIDs).listMemberIDs(), func(id uint32) bool { return isAsked[id] })
		if len(nodeIDs) == 0 {
			return newSurvey(state, nodes, lostIDs)
		}
		for _, id := range nodeIDs {
			isAsked[id] = true
		}
		var mutex sync.Mutex
		_ = callNodes(nodeIDs, func(id uint32) error { // A node that does not answer is silent.
			request := &peerpb.InspectNodeRequest{Target: r.newTarget(id), KnownVersion: askedState.Version}
			node, err := callOnce[peerpb.NodeInspection](ctx, r.Agent, r.findAddress(askedState, id), inspectionTimeout, peerpb.Placement_InspectNode_FullMethodName, request)
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				nodes[id], lostIDs = node, uniteIDs(lostIDs, node.Fence.GetLostNodeIds())
			}
			return err
		})
		// A lost node that still runs may have states that no survivor shares.
		for _, id := range nodeIDs {
			if node := nodes[id]; node.GetState().GetVersion() > state.Version && !slices.Contains(lostIDs, id) {
				state = node.State
			}
		}
	}
}

func (r *recovery) newTarget(nodeID uint32) *peerpb.NodeTarget {
	return &peerpb.NodeTarget{ClusterId: r.GetClusterID(), NodeId: nodeID}
}

// findAddress uses state only if that is newer than the node's own, which has the address hints.
func (r *recovery) findAddress(state *peerpb.ClusterState, nodeID uint32) string {
	record := getNode(state, nodeID)
	if address, found := r.ResolveAddress(nodeID); found && getNode(r.getState(), nodeID).Version >= record.Version {
		return address
	}
	return record.Node.GrpcAddress
}

// callNodes makes the calls concurrently, and returns the first error after all have ended.
func callNodes(nodeIDs []uint32, callNode func(nodeID uint32) error) error {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentPolls)
	for _, id := range nodeIDs {
		calls.Go(func() error {
			if err := callNode(id); err != nil {
				return fmt.Errorf("node %d: %w", id, err)
			}
			return nil
		})
	}
	return calls.Wait()
}

// changeCluster is steps 2 to 5.
func (r *recovery) changeCluster(ctx context.Context, previous *survey, plans []*groupPlan) (*rootdiffv1.RecoverResponse, error) {
	if err := r.fenceSurvivors(ctx, previous, plans); err != nil {
		return nil, err
	}
	r.forced = map[multiraft.GroupID]*groupPlan{}
	isRecorded := false
	for deadline := time.Now().Add(settleTimeout); ; {
		current := r.surveyNodes(ctx)
		if err := r.checkEpochs(ctx, current); err != nil {
			return nil, err
		}
		plans = current.planGroups(r.request.EmptiesLostShards)
		due, isSettled := r.selectDuePlans(previous, current, plans)
		var err error
		switch isMetadataLost := len(plans) > 0 && plans[0].report.IsMetadata; {
		case len(due) > 0 && due[0].report.IsMetadata:
			err, deadline = r.forceGroups(ctx, current, due[:1]), time.Now().Add(settleTimeout)
		case (isMetadataLost || !current.hasLeader(multiraft.MetadataGroup)) && (len(due) > 0 || !isRecorded):
			if time.Now().After(deadline) {
				err = fmt.Errorf(`the metadata group has had no leader for %s; "rootdiff status" says why`, settleTimeout)
			}
		case len(due) > 0 || !isRecorded:
			if err = r.recordPlans(ctx, due); err == nil {
				err, isRecorded, deadline = r.forceGroups(ctx, current, due), true, time.Now().Add(settleTimeout)
			}
		case isSettled || time.Now().After(deadline):
			return r.buildResponse(current, plans), nil
		}
		if err != nil {
			return nil, err
		}
		previous = current
		wait.Sleep(ctx, surveyInterval)
	}
}

// fenceSurvivors is step 2. It starts no epoch if the last has lost the same nodes and no group needs a force, so that a repetition
// after a success interrupts no connection.
func (r *recovery) fenceSurvivors(ctx context.Context, s *survey, plans []*groupPlan) error {
	last := r.getFence()
	for _, id := range slices.Sorted(maps.Keys(s.nodes)) {
		if !s.isGone(id) {
			last = mergeFences(last, s.nodes[id].Fence)
		}
	}
	r.ownFence = last
	isCovered := slices.Equal(last.GetLostNodeIds(), s.lostIDs) && slices.Equal(last.GetReplacedNodeIds(), uniteIDs(last.GetReplacedNodeIds(), r.replacedIDs))
	if !isCovered || slices.ContainsFunc(plans, func(plan *groupPlan) bool { return plan.force != nil || plan.isChanging }) {
		r.ownFence = r.buildFence(s, last)
	}
	if err := r.adoptFence(0, r.ownFence); err != nil {
		return err
	}
	r.publishState(s.state) // The metadata leader may be a member that this node has not known.
	answeringIDs := slices.DeleteFunc(s.listMemberIDs(), s.isSilent)
	return callNodes(answeringIDs, func(id uint32) error { return r.exchangeFences(ctx, r.findAddress(s.state, id)) })
}

func (r *recovery) buildFence(s *survey, last *peerpb.RecoveryFence) *peerpb.RecoveryFence {
	fence := &peerpb.RecoveryFence{
		Epoch:     max(s.getMedianTime(), last.GetEpoch()+1+rand.Uint64N(epochJitterUs)),
		Survivors: map[uint32]uint64{}, LostNodeIds: s.lostIDs, ReplacedNodeIds: uniteIDs(last.GetReplacedNodeIds(), r.replacedIDs),
	}
	fence.LostPrimaryNodeIds = uniteIDs(last.GetLostPrimaryNodeIds(), slices.DeleteFunc(slices.Clone(s.lostIDs), func(id uint32) bool {
		return slices.Contains(last.GetLostNodeIds(), id) || !isInPrimarySite(s.state, id)
	}))
	// A node may have joined since the survey.
	state := s.state
	if own := r.getState(); own.Version > state.Version {
		state = own
	}
	for _, record := range listMembers(state) {
		if id := record.Node.Id; !slices.Contains(s.lostIDs, id) {
			fence.Survivors[id] = record.DiskId
			if node := s.nodes[id]; node != nil && record.Version <= s.state.Version {
				fence.Survivors[id] = node.DiskId
			}
		}
	}
	return fence
}

// checkEpochs fails if another recovery has begun. A node that has not adopted the fence yet counts as silent in s.
func (r *recovery) checkEpochs(ctx context.Context, s *survey) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	for _, id := range slices.Sorted(maps.Keys(s.nodes)) {
		epoch := s.nodes[id].Fence.GetEpoch()
		if epoch > r.ownFence.GetEpoch() {
			return fmt.Errorf("node %d is in the epoch of another recovery", id)
		}
		if epoch < r.ownFence.GetEpoch() {
			s.nodes[id] = &peerpb.NodeInspection{IsBusy: true}
			_ = r.exchangeFences(ctx, r.findAddress(s.state, id)) // The next survey shows the result.
		}
	}
	*s = *newSurvey(s.state, s.nodes, s.lostIDs)
	return nil
}

// selectDuePlans returns the groups to force now, and whether no other needs a wait. A survey is not atomic, so a node may have
// answered just before it got a replica. Its answer is final only for a configuration that the previous survey had too.
func (r *recovery) selectDuePlans(previous, current *survey, plans []*groupPlan) (due []*groupPlan, isSettled bool) {
	isSettled = !slices.ContainsFunc(slices.Collect(maps.Values(current.nodes)), (*peerpb.NodeInspection).GetIsBusy)
	for group := range r.forced {
		isSettled = isSettled && current.hasLeader(group)
	}
	for _, plan := range plans {
		switch {
		case plan.force == nil:
			isSettled = isSettled && !plan.isChanging
		case r.forced[plan.force.Group] != nil:
			plan.report.Action, plan.report.Problem = actionNone, "it has lost its majority again; repeat the command"
		case previous.getConfiguration(plan.force.Group).GetIndex() != plan.force.ConfigurationIndex:
			isSettled, plan.report.Action, plan.report.Problem = false, actionNone, "its members have just changed; repeat the command"
		default:
			plan.setPosition(current.state, r.ownFence)
			plan.force.KeepsStandbyRoots = plan.force.KeepsStandbyRoots && !r.request.WasStandbyRemoved
			due = append(due, plan)
		}
	}
	return due, isSettled
}

func (r *recovery) recordPlans(ctx context.Context, plans []*groupPlan) error {
	order := &peerpb.RecoveryOrder{Epoch: r.ownFence.GetEpoch()}
	for _, plan := range plans {
		order.Groups = append(order.Groups, plan.force)
	}
	for deadline := time.Now().Add(settleTimeout); ; {
		attemptContext, cancel := context.WithTimeout(ctx, 2*leaderWaitTimeout)
		_, err := callLeader(attemptContext, r.Agent, peerpb.Placement_RecordRecovery_FullMethodName, order, (*leader).recordRecovery)
		cancel()
		if err == nil || r.getFence().GetEpoch() != order.Epoch || time.Now().After(deadline) || !wait.Sleep(ctx, surveyInterval) {
			return err
		}
	}
}

func (r *recovery) forceGroups(ctx context.Context, s *survey, plans []*groupPlan) error {
	orders := map[uint32]*peerpb.RecoveryOrder{}
	for _, plan := range plans {
		nodeID := plan.force.NodeId
		if orders[nodeID] == nil {
			orders[nodeID] = &peerpb.RecoveryOrder{Target: r.newTarget(nodeID), Epoch: r.ownFence.GetEpoch()}
		}
		orders[nodeID].Groups, r.forced[plan.force.Group] = append(orders[nodeID].Groups, plan.force), plan
		if plan.report.IsMetadata {
			orders[nodeID].State = s.state
		}
	}
	return callNodes(slices.Sorted(maps.Keys(orders)), func(id uint32) error {
		_, err := callOnce[peerpb.RecoveryAcknowledgement](ctx, r.Agent, r.findAddress(s.state, id), forwardTimeout, peerpb.Placement_ForceGroups_FullMethodName, orders[id])
		return err
	})
}

// buildResponse lists the forced groups and the remaining plans.
func (r *recovery) buildResponse(s *survey, remaining []*groupPlan) *rootdiffv1.RecoverResponse {
	response := &rootdiffv1.RecoverResponse{
		LostNodeIds:   slices.DeleteFunc(uniteIDs(r.request.LostNodeIds), func(id uint32) bool { return slices.Contains(r.replacedIDs, id) }),
		SilentNodeIds: s.selectSilentIDs(s.listMemberIDs()), IsMetadataUnconfirmed: s.state.GetIsUnconfirmed(),
	}
	reports := map[multiraft.GroupID]*rootdiffv1.GroupRecovery{}
	for group, plan := range r.forced {
		reports[group] = plan.report
		if !s.hasLeader(group) {
			plan.report.Problem = `it has no leader yet; "rootdiff status" says why`
		}
	}
	for _, plan := range remaining {
		if plan.report.IsMetadata {
			reports[multiraft.MetadataGroup] = plan.report
		} else {
			reports[plan.report.Shard] = plan.report
		}
	}
	for _, record := range listGroups(s.state) {
		if report := reports[record.Group]; report != nil {
			response.Groups = append(response.Groups, report)
		}
	}
	return response
}
