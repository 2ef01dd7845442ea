package placement

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/wait"
)

const (
	heartbeatInterval = time.Second
	// syncTimeout covers the leader's holding of the call.
	syncTimeout = 2500 * time.Millisecond
)

// runSyncLoop keeps one Sync call open to the metadata leader, and searches for one when there is none.
func (a *Agent) runSyncLoop() {
	var candidates []string
	var target string // The leader, or the next address to try.
	for failureCount := 0; a.ctx.Err() == nil; {
		if target == "" {
			if len(candidates) == 0 {
				candidates = a.listSyncCandidates()
			}
			target, candidates = candidates[0], candidates[1:]
		}
		response, err := a.syncWith(target)
		if errors.Is(err, apierror.ConditionFailed) {
			a.reportFatal(err)
			return
		}
		if response.GetIsLeader() {
			failureCount, candidates = 0, nil
			a.leaderID.Store(response.Leader)
			a.lastSyncedAt.Store(new(time.Now()))
			continue
		}
		if a.leaderID.Swap(0) != 0 && a.ctx.Err() == nil {
			a.config.Logger.Debug("lost the metadata leader", "address", target, "error", err)
		}
		// The connection may be silent, and an idle one would cost memory on both sides.
		if connection, err := a.pool.Get(target); err == nil {
			a.pool.Reset(target, connection)
		}
		failed := target
		if target, _ = a.ResolveAddress(response.GetLeader()); target == failed {
			target = ""
		}
		failureCount++
		// The delay grows with the cluster, which bounds the rate of connections to the surviving voters.
		limit := min(200*time.Millisecond+time.Duration(len(a.getState().Nodes))*2*time.Millisecond, 2*heartbeatInterval)
		if delay := min(time.Duration(failureCount)*limit/16, limit); target == "" || failureCount%2 == 0 {
			wait.Sleep(a.ctx, wait.AddJitter(delay))
		}
	}
}

// listSyncCandidates returns the metadata voters and then, for a node whose state is so old that they
// were all replaced, the --join nodes and one other member.
func (a *Agent) listSyncCandidates() []string {
	state := a.getState()
	ids := listHosts(state.Metadata)
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	if a.leader.Load() != nil {
		ids = []uint32{a.identity.Load().NodeID}
	}
	var addresses []string
	for _, id := range append(ids, rand.N(uint32(len(state.Nodes)))+1) {
		if address, found := a.ResolveAddress(id); found && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	for _, address := range a.config.JoinAddresses {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	if len(addresses) == 0 {
		return []string{a.config.GRPCAddress}
	}
	return addresses
}

// syncWith sends one heartbeat and adopts what the response carries.
func (a *Agent) syncWith(address string) (*peerpb.SyncResponse, error) {
	identity, base := a.identity.Load(), a.getState()
	request := &peerpb.SyncRequest{
		ClusterId: base.ClusterId, Node: a.describeSelf(identity.NodeID), DiskId: identity.DiskID, ProcessId: a.processID,
		KnownVersion: base.Version, Report: a.buildReport(), Consumers: a.listConsumerReports(),
	}
	response, err := call[peerpb.SyncResponse](a.ctx, a.pool, address, syncTimeout, peerpb.Placement_Sync_FullMethodName, request)
	if err != nil {
		return nil, err
	}
	if response.Delta != nil {
		a.publishState(mergeDelta(base, response.Delta))
	}
	if response.IsLeader {
		a.dropConsumerReports(request.Consumers)
	}
	for _, hint := range response.AddressHints {
		a.addAddressHint(hint)
	}
	return response, nil
}

func (a *Agent) addAddressHint(hint *peerpb.AddressHint) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if getNode(a.getState(), hint.NodeId) != nil && hint.RecordVersion >= a.addressHints[hint.NodeId].GetRecordVersion() {
		a.addressHints[hint.NodeId] = hint.CloneVT()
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
	state := a.getState()
	node := request.Node
	if node == nil || request.Report == nil {
		return nil, apierror.New(apierror.InvalidArgument, "a heartbeat needs node and report")
	}
	record := getNode(state, node.Id)
	if record.GetState() == nodeRemoved {
		return nil, newRemovedError(node.Id)
	}
	if registered := record.GetNode().GetGrpcAddress(); record != nil && registered != node.GrpcAddress {
		if err := a.checkSoleClaimant(ctx, node.Id, request.ProcessId, identifyTimeout, registered); err != nil {
			return nil, err
		}
		a.addAddressHint(&peerpb.AddressHint{NodeId: node.Id, GrpcAddress: node.GrpcAddress, RecordVersion: record.Version})
	}
	response := &peerpb.SyncResponse{}
	if l := a.leader.Load(); l != nil && record != nil {
		if err := l.receiveHeartbeat(ctx, request, record); err != nil {
			return nil, err
		}
		response.IsLeader = l.ctx.Err() == nil
	}
	state = a.getState()
	if response.Leader = a.getLeaderID(); !response.IsLeader {
		response.AddressHints = a.listAddressHints(state)
	}
	if state.Version > request.KnownVersion {
		response.Delta = computeDelta(state, request.KnownVersion)
	}
	return response, nil
}

// receiveHeartbeat records a report and then holds the call until there is something to send or the
// interval has passed. In a large cluster it holds it for a while in any case, so that a burst of
// changes reaches each node as one delta.
func (l *leader) receiveHeartbeat(ctx context.Context, request *peerpb.SyncRequest, record *peerpb.NodeRecord) error {
	id := request.Node.Id
	if !isRegistered(record, request.Node, request.DiskId) {
		if err := l.mutate(ctx, func(d *draft) error { d.registerNode(request.Node, request.DiskId); return nil }); err != nil {
			return err
		}
	}
	now := time.Now()
	l.mutex.Lock()
	l.heartbeats[id] = heartbeat{report: request.Report, receivedAt: now, knownVersion: request.KnownVersion}
	l.mutex.Unlock()
	l.recordConsumers(request.Consumers, now)

	current := l.agent.view.Load()
	interval, minimumHold := l.getInterval(current.state), l.getBusyInterval(current.state)/4
	if request.Report.StateVersion < request.KnownVersion {
		interval = l.getBusyInterval(current.state) // The report predates a change, so the next one is news.
	}
	if current.state.Version <= request.KnownVersion {
		timer := time.NewTimer(interval)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-current.superseded:
		case <-l.ctx.Done():
		case <-ctx.Done():
		}
	}
	if !wait.Sleep(ctx, minimumHold-time.Since(now)) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.heartbeats[id].report == request.Report {
			l.heartbeats[id] = heartbeat{report: request.Report, receivedAt: now, isDisconnected: true}
		}
		return apierror.Convert(ctx.Err())
	}
	return nil
}
