package placement

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

const (
	heartbeatInterval = time.Second
	// syncTimeout covers the leader's holding of the call.
	syncTimeout = 2500 * time.Millisecond
)

// errSyncTimeout means that the receiver is slow or the connection is silent.
var errSyncTimeout = fmt.Errorf("no answer to a heartbeat within %s", syncTimeout)

// hasLeader reports whether the metadata leader recorded this node's last heartbeat.
func (a *Agent) hasLeader() bool { return a.leaderID.Load() != 0 }

// syncWith sends one heartbeat and adopts what the response carries.
func (a *Agent) syncWith(address string, isForwarder bool) (*peerpb.SyncResponse, error) {
	identity := a.identity.Load()
	base := a.getState()
	request := &peerpb.SyncRequest{
		ClusterId: base.ClusterId, Node: a.describeSelf(identity.NodeID), DiskId: identity.DiskID, ProcessId: a.processID,
		KnownVersion: base.Version, Report: a.buildReport(), IsDelegated: isForwarder,
	}
	sentAt := time.Now()
	response, err := call[peerpb.SyncResponse](a.ctx, a.pool, address, syncTimeout, peerpb.Placement_Sync_FullMethodName, request)
	if err != nil {
		if time.Since(sentAt) >= syncTimeout {
			err = errSyncTimeout
		}
		return nil, err
	}
	if response.Delta != nil {
		a.publishState(mergeDelta(base, response.Delta))
	}
	a.confirmation.recordOffset(sentAt, response.ConfirmationOffsetMs)
	if response.IsRecorded {
		a.lastSyncedAt.Store(&sentAt)
		a.tokenLease.syncedAt.Store(&sentAt)
		if a.leader.Load() == nil {
			a.silentNodeIDs.Store(&response.SilentNodeIds)
		}
	}
	for _, hint := range response.AddressHints {
		if hint.NodeId != a.identity.Load().NodeID {
			a.addAddressHint(hint)
		}
	}
	return response, nil
}

func (a *Agent) addAddressHint(hint *peerpb.AddressHint) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if getNode(a.getState(), hint.NodeId) != nil && hint.RecordVersion >= a.addressHints[hint.NodeId].GetRecordVersion() {
		a.addressHints[hint.NodeId] = proto.CloneOf(hint)
	}
}

// listAddressHints returns the hints that still apply to metadata voters, this node included.
func (a *Agent) listAddressHints(state *peerpb.ClusterState) []*peerpb.AddressHint {
	if self := getNode(state, a.identity.Load().NodeID); self.Node.GrpcAddress != a.config.GRPCAddress {
		a.addAddressHint(&peerpb.AddressHint{NodeId: self.Node.Id, GrpcAddress: a.config.GRPCAddress, RecordVersion: self.Version})
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(a.addressHints)), func(hint *peerpb.AddressHint) bool {
		return !isHostedOn(state.Metadata, hint.NodeId) || hint.RecordVersion < getNode(state, hint.NodeId).GetVersion()
	})
}

// answerSync serves a heartbeat on any member.
func (a *Agent) answerSync(ctx context.Context, request *peerpb.SyncRequest) (*peerpb.SyncResponse, error) {
	state, arrivedAt := a.getState(), time.Now()
	node := request.Node
	if node == nil || request.Report == nil {
		return nil, apierror.New(apierror.InvalidArgument, "a heartbeat needs node and report")
	}
	record := getNode(state, node.Id)
	if record.GetState() == nodeRemoved {
		return a.answerRemovedNode(state, request)
	}
	if registered := record.GetNode().GetGrpcAddress(); record != nil && registered != node.GrpcAddress {
		responses := a.identifyNodes(ctx, []string{registered, node.GrpcAddress}, identifyTimeout)
		if err := a.checkClaimants(responses, node.Id, request.ProcessId, node.GrpcAddress, false); err != nil {
			return nil, err
		}
	}
	// This also corrects the hint of a node that has returned to its registered address.
	if address, found := a.ResolveAddress(node.Id); found && record != nil && address != node.GrpcAddress {
		a.addAddressHint(&peerpb.AddressHint{NodeId: node.Id, GrpcAddress: node.GrpcAddress, RecordVersion: record.Version})
	}
	if ctx.Err() != nil {
		// The node has abandoned this heartbeat. Recording it would mark the node as disconnected despite a later one.
		return nil, apierror.Convert(ctx.Err())
	}
	response := &peerpb.SyncResponse{NodeId: a.identity.Load().NodeID}
	if l := a.getCurrentLeader(); l != nil && record != nil {
		if err := l.receiveHeartbeat(ctx, request, record); err != nil {
			return nil, err
		}
		response.IsRecorded = l.ctx.Err() == nil
	} else if request.IsDelegated && record != nil {
		var err error
		response.IsRecorded, err = a.forwardHeartbeat(ctx, request)
		if err != nil {
			return nil, err
		}
	}
	response.ConfirmationOffsetMs = a.confirmation.getOffsetMs(arrivedAt)
	state, response.Leader, response.SilentNodeIds = a.getState(), a.getLeaderID(), a.getSilentNodeIDs()
	if !response.IsRecorded {
		response.AddressHints = a.listAddressHints(state)
	}
	if state.Version > request.KnownVersion {
		response.Delta = computeDelta(state, request.KnownVersion)
	}
	return response, nil
}

// answerRemovedNode ends the node only after it has confirmed its removal, since revocations would otherwise wait for its token lease.
func (a *Agent) answerRemovedNode(state *peerpb.ClusterState, request *peerpb.SyncRequest) (*peerpb.SyncResponse, error) {
	if record := getNode(state, request.Node.Id); record.MayHoldTokenLease {
		if !hasReceivedRemoval(record, request.KnownVersion) {
			return &peerpb.SyncResponse{Delta: computeDelta(state, request.KnownVersion)}, nil
		}
		a.sendInBatch(request)
	}
	return nil, newRemovedError(request.Node.Id)
}

// receiveHeartbeat records a report and then holds the call, unless the node has just found this leader and
// may have requests that wait for the answer.
func (l *leader) receiveHeartbeat(ctx context.Context, request *peerpb.SyncRequest, record *peerpb.NodeRecord) error {
	if record.DiskId != request.DiskId {
		// The sender may have been replaced while it was cut off.
		if err := l.agent.checkSoleClaimant(ctx, request.Node.Id, request.ProcessId, identifyTimeout, record.Node.GrpcAddress); err != nil {
			return err
		}
	}
	if !isRegistered(record, request.Node, request.DiskId) {
		err := l.mutate(ctx, func(d *draft) error {
			err := checkSite(d.ClusterState, getNode(d.ClusterState, request.Node.Id), request.Node)
			if err == nil {
				d.registerNode(request.Node, request.DiskId)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	now := time.Now()
	previous := l.recordHeartbeat(request, 0, now)
	if previous.forwarderID != 0 || !previous.isLive(now) {
		return nil
	}
	err := l.agent.holdHeartbeat(ctx, l.ctx, request, now, l.getInterval(l.agent.getState()))
	if err != nil {
		l.markDisconnected(request.Node.Id, func(h heartbeat) bool { return h.report == request.Report })
	}
	return err
}

// recordHeartbeat stores a heartbeat that came through forwarderID, or directly if that is 0.
func (l *leader) recordHeartbeat(request *peerpb.SyncRequest, forwarderID uint32, now time.Time) (previous heartbeat) {
	l.mutex.Lock()
	previous = l.heartbeats[request.Node.Id]
	l.heartbeats[request.Node.Id] = heartbeat{report: request.Report, receivedAt: now, knownVersion: request.KnownVersion, forwarderID: forwarderID}
	l.mutex.Unlock()
	if request.Report.GetHealthProblem() != "" && previous.report.GetHealthProblem() == "" {
		wait.Notify(l.roundDue) // The node may be a relay.
	}
	return previous
}

// markDisconnected records that a node's call was interrupted, if its latest heartbeat came with that call.
func (l *leader) markDisconnected(nodeID uint32, isFromCall func(heartbeat) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if h := l.heartbeats[nodeID]; isFromCall(h) {
		l.heartbeats[nodeID] = heartbeat{report: h.report, receivedAt: h.receivedAt, isDisconnected: true}
	}
}

// holdHeartbeat waits until there is something to send, interval has passed since receivedAt, or roleContext
// ends. It waits for a quarter of the busy interval in any case, so that a burst of changes reaches each
// node as one delta. It fails if ctx ends.
func (a *Agent) holdHeartbeat(ctx, roleContext context.Context, request *peerpb.SyncRequest, receivedAt time.Time, interval time.Duration) error {
	current := a.view.Load()
	busyInterval := getBusyInterval(current.state)
	if request.Report.StateVersion < request.KnownVersion {
		interval = busyInterval // The report predates a change, so the leader needs the next one soon.
	}
	if current.state.Version <= request.KnownVersion {
		timer := time.NewTimer(interval - time.Since(receivedAt))
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-current.superseded:
		case <-roleContext.Done():
		case <-ctx.Done():
		}
	}
	if !wait.Sleep(ctx, busyInterval/4-time.Since(receivedAt)) {
		return apierror.Convert(ctx.Err())
	}
	return nil
}
