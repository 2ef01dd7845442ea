package placement

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/group"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// groupBatchWindow is how long a node collects the heartbeats of group members into one call to the coordinator.
const groupBatchWindow = 20 * time.Millisecond

// groupService implements the Groups service.
type groupService struct {
	rootdiffv1.UnimplementedGroupsServer
	agent *Agent
}

func (s groupService) RenewMembership(ctx context.Context, heartbeat *rootdiffv1.GroupHeartbeat) (*rootdiffv1.GroupAssignment, error) {
	return s.agent.forwardGroupHeartbeat(ctx, heartbeat)
}

func (s groupService) ConfirmCursors(ctx context.Context, request *rootdiffv1.ConfirmCursorsRequest) (*rootdiffv1.ConfirmCursorsResponse, error) {
	_, err := s.agent.forwardGroupHeartbeat(ctx, &rootdiffv1.GroupHeartbeat{Group: request.Group, Prefixes: request.Prefixes, Member: request.Member, Cursors: request.Cursors, IsConfirmation: true})
	return &rootdiffv1.ConfirmCursorsResponse{}, err
}

// groupBatch is immutable once it has left its queue. response and err are set when done closes.
type groupBatch struct {
	request   peerpb.GroupHeartbeats
	byteCount int
	done      chan struct{}
	response  *peerpb.GroupAssignments
	err       error
}

// groupQueue holds the batch that the node is collecting.
type groupQueue struct {
	mutex sync.Mutex // Guards batch and its request. Precedes Agent.mutex.
	batch *groupBatch
}

func (a *Agent) forwardGroupHeartbeat(ctx context.Context, heartbeat *rootdiffv1.GroupHeartbeat) (*rootdiffv1.GroupAssignment, error) {
	current := a.view.Load()
	if current.topology == nil {
		return nil, apierror.New(apierror.Unavailable, "this node has no shard map yet")
	}
	// This check is first because any later refusal would stop a member of another cluster.
	if err := rpc.CheckClusterID(ctx, current.topology.ClusterId); err != nil {
		return nil, err
	}
	if err := auth.GetPrincipal(ctx).CheckGroup(heartbeat.Group, heartbeat.Prefixes); err != nil {
		return nil, err
	}
	heartbeat, err := group.ValidateHeartbeat(heartbeat, current.topology)
	if err != nil {
		return nil, err
	}
	heartbeat.Credential = auth.GetQuotaName(ctx)
	batch, index := a.enqueueGroupHeartbeat(heartbeat)
	select {
	case <-batch.done:
	case <-ctx.Done():
		return nil, apierror.Convert(ctx.Err())
	case <-a.ctx.Done():
		return nil, apierror.New(apierror.Unavailable, "this node is stopping")
	}
	if batch.err != nil {
		return nil, apierror.New(apierror.Unavailable, "the metadata leader, which coordinates the groups, did not answer: %v", batch.err)
	}
	result := batch.response.Results[index]
	if result.Error != nil {
		return nil, apierror.New(apierror.Code(result.Error.Code), "%s", result.Error.Message)
	}
	if result.Assignment != nil {
		result.Assignment.FormatVersion = wire.LatestFormatVersion
	}
	return result.Assignment, nil
}

func (a *Agent) enqueueGroupHeartbeat(heartbeat *rootdiffv1.GroupHeartbeat) (batch *groupBatch, index int) {
	queue, byteCount := &a.groupQueue, proto.Size(heartbeat)
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	batch = queue.batch
	if batch == nil || batch.byteCount+byteCount > rpc.MaxMessageBytes/2 {
		batch = &groupBatch{done: make(chan struct{})}
		queue.batch = batch
		a.startWorker(func() { a.sendGroupBatch(batch) })
	}
	batch.byteCount += byteCount
	batch.request.Heartbeats = append(batch.request.Heartbeats, heartbeat)
	return batch, len(batch.request.Heartbeats) - 1
}

func (a *Agent) sendGroupBatch(batch *groupBatch) {
	defer close(batch.done)
	wait.Sleep(a.ctx, groupBatchWindow)
	a.groupQueue.mutex.Lock()
	if a.groupQueue.batch == batch {
		a.groupQueue.batch = nil
	}
	a.groupQueue.mutex.Unlock()
	batch.request.ClusterId = a.getState().ClusterId
	batch.response, batch.err = tryLeader(a.ctx, a, wire.GroupHeartbeatTimeout, peerpb.Placement_CoordinateGroups_FullMethodName, &batch.request, (*leader).coordinateGroups)
	if batch.err == nil && len(batch.response.Results) != len(batch.request.Heartbeats) {
		batch.err = errors.New("its response lacks results")
	}
}

func (l *leader) coordinateGroups(ctx context.Context, request *peerpb.GroupHeartbeats) (*peerpb.GroupAssignments, error) {
	l.groupMutex.Lock()
	state := l.agent.getState()
	l.groups.Retention, l.groups.Holds = getRetention(state), state.Holds
	results := l.groups.ApplyHeartbeats(request.Heartbeats, state.Config.ShardCount, l.consumerClock.ConvertTime(time.Now()))
	l.groupMutex.Unlock()
	if slices.ContainsFunc(results, func(result group.Result) bool { return result.NeedsQuorum }) {
		if err := l.saveLeases(ctx); err != nil {
			return nil, err
		}
	}
	response := &peerpb.GroupAssignments{Results: make([]*peerpb.GroupResult, len(results))}
	for index, result := range results {
		response.Results[index] = &peerpb.GroupResult{Assignment: result.Assignment}
		if result.Err != nil {
			refusal := apierror.Convert(result.Err)
			response.Results[index].Error = &rootdiffv1.Error{Code: string(refusal.Code), Message: refusal.Message}
		}
	}
	return response, nil
}

// saveLeases replicates the grants, rewinds and confirmations of every group, so concurrent callers share a commit, and confirms this leader with a quorum.
func (l *leader) saveLeases(ctx context.Context) error {
	l.proposalMutex.Lock()
	l.groupMutex.Lock()
	changes := l.groups.TakeLeaseChanges(l.consumerClock.ConvertTime(time.Now()))
	l.groupMutex.Unlock()
	if len(changes) == 0 {
		l.proposalMutex.Unlock()
		return leaderAccess{l}.ConfirmLeadership(ctx)
	}
	defer l.proposalMutex.Unlock()
	for len(changes) > 0 {
		entry := &peerpb.MetadataEntry{}
		for entryBytes := 0; len(changes) > 0 && entryBytes < maxConsumerEntryBytes; changes = changes[1:] {
			entry.Consumers, entry.GroupUpdates = append(entry.Consumers, changes[0].Consumers...), append(entry.GroupUpdates, changes[0].GroupUpdates...)
			entryBytes += proto.Size(changes[0])
		}
		// The changes exist nowhere else, and repeating an entry is harmless.
		for entry.BaseVersion = l.machine.getVersion(); !l.propose(entry); entry.BaseVersion = l.machine.getVersion() {
			if !wait.Sleep(l.ctx, groupBatchWindow) {
				return errNotLeader
			}
		}
	}
	return nil
}

// collectGroupRecords queues the active groups as consumer records. It requires l.proposalMutex.
func (l *leader) collectGroupRecords(generations []uint64, now time.Time) {
	l.groupMutex.Lock()
	defer l.groupMutex.Unlock()
	now = l.consumerClock.ConvertTime(now)
	if len(generations) > 0 {
		l.groups.RecordGenerations(generations, now)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.groups.TakeRecords(now, func(record *peerpb.ConsumerRecord, isUrgent bool) {
		key := getConsumerKey(record.Report)
		l.unsavedConsumers[key] = record
		if isUrgent {
			l.urgentConsumers[key] = true
		}
	})
}

// listCursorAgeUpdates returns the updates that are due for the groups without an unsaved record. They exceed maxBytes by at most
// one update. The caller has held l.proposalMutex since it read saved, so no update overwrites a later change.
func (l *leader) listCursorAgeUpdates(saved consumerTable, interval time.Duration, maxBytes int) (updates []*peerpb.GroupUpdate) {
	l.groupMutex.Lock()
	defer l.groupMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for key, record := range saved {
		if maxBytes <= 0 || l.unsavedConsumers[key] != nil {
			continue
		}
		update := l.groups.BuildCursorAgeUpdate(record, interval)
		if update != nil {
			updates = append(updates, update)
			maxBytes -= proto.Size(update)
		}
	}
	return updates
}
