package placement

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// Each block of consecutive node IDs sends its heartbeats to its first node without another role, the
// delegate, which forwards them in batches. The leader then holds a connection per block instead of one
// per node. It names the delegates, and a node whose delegate fails returns to it.
const (
	// blockNodeCount is the size of a block.
	blockNodeCount = 32
	// minBatchWindow is the least time for which a delegate collects heartbeats into one batch.
	minBatchWindow = 50 * time.Millisecond
	// heartbeatForwardTimeout lets a delegate answer within syncTimeout, so that a slow leader does not look like a failed delegate.
	heartbeatForwardTimeout = 1500 * time.Millisecond
	// While a delegate answers but finds no leader, as in an election, a node starts no search until
	// delegateSearchTimeout after its last recorded heartbeat.
	delegateSearchTimeout = 2500 * time.Millisecond
	delegateRetryDelay    = 200 * time.Millisecond
	// directSyncDuration is how long a node stays with the leader after its delegate failed, and after
	// it forwarded a request.
	directSyncDuration = 5 * time.Second
)

// heartbeatBatch is immutable once it has left its queue. response is nil if forwarding failed.
type heartbeatBatch struct {
	request  peerpb.ForwardHeartbeatsRequest
	done     chan struct{}
	response *peerpb.ForwardHeartbeatsResponse
}

// heartbeatQueue holds the batch that a delegate is collecting.
type heartbeatQueue struct {
	mutex sync.Mutex // Guards batch and its request. Precedes Agent.mutex.
	batch *heartbeatBatch
}

// addToBatch calls add on the batch that is being collected, and starts one if there is none.
func (a *Agent) addToBatch(add func(*peerpb.ForwardHeartbeatsRequest)) *heartbeatBatch {
	queue := &a.heartbeatQueue
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.batch == nil {
		queue.batch = &heartbeatBatch{done: make(chan struct{})}
		a.startWorker(a.forwardBatch)
	}
	add(&queue.batch.request)
	return queue.batch
}

func (a *Agent) forwardBatch() {
	wait.Sleep(a.ctx, max(minBatchWindow, getBusyInterval(a.getState())/4))
	queue := &a.heartbeatQueue
	queue.mutex.Lock()
	batch := queue.batch
	queue.batch = nil
	queue.mutex.Unlock()
	defer close(batch.done)

	base, request := a.getState(), &batch.request
	request.ClusterId, request.NodeId, request.KnownVersion = base.ClusterId, a.identity.Load().NodeID, base.Version
	ctx, cancel := context.WithTimeout(a.ctx, heartbeatForwardTimeout)
	defer cancel()
	sentAt := time.Now()
	response, err := tryLeader(ctx, a, heartbeatForwardTimeout, peerpb.Placement_ForwardHeartbeats_FullMethodName, request, (*leader).receiveForwardedHeartbeats)
	if err != nil {
		a.config.Logger.Debug("cannot forward heartbeats", "error", err)
		return
	}
	batch.response = response
	if response.Delta != nil {
		a.publishState(mergeDelta(base, response.Delta))
	}
	a.confirmation.recordOffset(sentAt, response.ConfirmationOffsetMs)
}

// delegateHeartbeat passes a heartbeat to the leader and then holds the call as the leader would.
// delegateID is where the node should send the next one. isRecorded is false if the leader was not reached.
func (a *Agent) delegateHeartbeat(ctx context.Context, request *peerpb.SyncRequest) (delegateID uint32, isRecorded bool, err error) {
	receivedAt, index := time.Now(), 0
	batch := a.addToBatch(func(batch *peerpb.ForwardHeartbeatsRequest) {
		index, batch.Heartbeats = len(batch.Heartbeats), append(batch.Heartbeats, request)
	})
	select {
	case <-batch.done:
	case <-a.ctx.Done():
		return 0, false, nil
	}
	if len(batch.response.GetDelegateIds()) <= index {
		return 0, false, nil
	}
	if err := a.holdHeartbeat(ctx, a.ctx, request, receivedAt, time.Duration(batch.response.IntervalMs)*time.Millisecond); err != nil {
		a.addToBatch(func(batch *peerpb.ForwardHeartbeatsRequest) {
			batch.DisconnectedNodeIds = append(batch.DisconnectedNodeIds, request.Node.Id)
		})
		return 0, false, err
	}
	return batch.response.DelegateIds[index], true, nil
}

func (l *leader) receiveForwardedHeartbeats(_ context.Context, request *peerpb.ForwardHeartbeatsRequest) (*peerpb.ForwardHeartbeatsResponse, error) {
	now := time.Now()
	confirmationOffsetMs := l.agent.confirmation.getOffsetMs(now)
	state := l.agent.getState()
	if slices.ContainsFunc(request.Heartbeats, func(h *peerpb.SyncRequest) bool { return getNode(state, h.Node.GetId()) == nil || h.Report == nil }) {
		return nil, apierror.New(apierror.InvalidArgument, "a forwarded heartbeat needs a known node and a report")
	}
	// A node's disconnection precedes its next heartbeat.
	for _, id := range request.DisconnectedNodeIds {
		l.markDisconnected(id, func(h heartbeat) bool { return h.delegateID == request.NodeId })
	}
	response := &peerpb.ForwardHeartbeatsResponse{IntervalMs: uint32(l.getInterval(state).Milliseconds()), ConfirmationOffsetMs: confirmationOffsetMs}
	for _, h := range request.Heartbeats {
		var delegateID uint32
		// Any other node must come to the leader, which registers or refuses it.
		if record := getNode(state, h.Node.Id); record.State != nodeRemoved && isRegistered(record, h.Node, h.DiskId) {
			l.recordHeartbeat(h, request.NodeId, now)
			delegateID = l.chooseDelegate(state, h.Node.Id, now)
		}
		response.DelegateIds = append(response.DelegateIds, delegateID)
	}
	if state.Version > request.KnownVersion {
		response.Delta = computeDelta(state, request.KnownVersion)
	}
	if l.ctx.Err() != nil {
		return nil, errNotLeader
	}
	return response, nil
}

// chooseDelegate returns the first live node of nodeID's block that has no other role, or 0 if nodeID
// should send its heartbeats to the leader.
func (l *leader) chooseDelegate(state *peerpb.ClusterState, nodeID uint32, now time.Time) uint32 {
	if isHostedOn(state.Metadata, nodeID) {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for id := (nodeID-1)/blockNodeCount*blockNodeCount + 1; id < nodeID; id++ {
		if l.heartbeats[id].isLive(now) && getNode(state, id).GetState() == nodeActive &&
			!isHostedOn(state.Metadata, id) && !slices.Contains(state.RelayNodeIds, id) {
			return id
		}
	}
	return 0
}
