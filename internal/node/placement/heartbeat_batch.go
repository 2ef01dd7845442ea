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

// A forwarder passes the heartbeats of its block to the leader in batches; see parent_plan.go.
const (
	// minBatchWindow is the least time for which a forwarder collects heartbeats into one batch.
	minBatchWindow = 50 * time.Millisecond
	// heartbeatForwardTimeout lets a forwarder answer within syncTimeout, so that a slow leader does not look like a failed forwarder.
	heartbeatForwardTimeout = 1500 * time.Millisecond
)

// heartbeatBatch is immutable once it has left its queue. response is nil if forwarding failed.
type heartbeatBatch struct {
	request  peerpb.ForwardHeartbeatsRequest
	done     chan struct{}
	response *peerpb.ForwardHeartbeatsResponse
}

// heartbeatQueue holds the batch that a forwarder is collecting.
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

func getBatchWindow(state *peerpb.ClusterState) time.Duration {
	return max(minBatchWindow, getBusyInterval(state)/4)
}

func (a *Agent) forwardBatch() {
	wait.Sleep(a.ctx, getBatchWindow(a.getState()))
	queue := &a.heartbeatQueue
	queue.mutex.Lock()
	batch := queue.batch
	queue.batch = nil
	queue.mutex.Unlock()
	defer close(batch.done)

	base := a.getState()
	request := &batch.request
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

// sendInBatch passes a heartbeat to the leader, and returns nil if that was not reached.
func (a *Agent) sendInBatch(request *peerpb.SyncRequest) *peerpb.ForwardHeartbeatsResponse {
	batch := a.addToBatch(func(batch *peerpb.ForwardHeartbeatsRequest) {
		batch.Heartbeats = append(batch.Heartbeats, request)
	})
	select {
	case <-batch.done:
		return batch.response
	case <-a.ctx.Done():
		return nil
	}
}

// forwardHeartbeat passes a heartbeat to the leader and then holds the call as the leader would. isRecorded is false
// if the leader was not reached.
func (a *Agent) forwardHeartbeat(ctx context.Context, request *peerpb.SyncRequest) (isRecorded bool, err error) {
	receivedAt := time.Now()
	response := a.sendInBatch(request)
	if response == nil {
		return false, nil
	}
	if err := a.holdHeartbeat(ctx, a.ctx, request, receivedAt, time.Duration(response.IntervalMs)*time.Millisecond); err != nil {
		a.addToBatch(func(batch *peerpb.ForwardHeartbeatsRequest) {
			batch.DisconnectedNodeIds = append(batch.DisconnectedNodeIds, request.Node.Id)
		})
		return false, err
	}
	return true, nil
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
		l.markDisconnected(id, func(h heartbeat) bool { return h.forwarderID == request.NodeId })
	}
	response := &peerpb.ForwardHeartbeatsResponse{
		IntervalMs: uint32(l.getInterval(state).Milliseconds()), ConfirmationOffsetMs: confirmationOffsetMs,
	}
	for _, h := range request.Heartbeats {
		// Any other node sees that from the state, and comes to the leader, which registers or refuses it.
		record := getNode(state, h.Node.Id)
		if (record.State != nodeRemoved || record.MayHoldTokenLease) && isRegistered(record, h.Node, h.DiskId) {
			l.recordHeartbeat(h, request.NodeId, now)
		}
	}
	if state.Version > request.KnownVersion {
		response.Delta = computeDelta(state, request.KnownVersion)
	}
	if l.ctx.Err() != nil {
		return nil, errNotLeader
	}
	return response, nil
}
