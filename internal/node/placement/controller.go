package placement

import (
	"maps"
	"net"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/node/placement/planner"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/membership"
)

const (
	// livenessTimeout is the silence after which a node counts as down. It exceeds syncTimeout, which a
	// node may spend on a silent former leader.
	livenessTimeout = 5 * time.Second
	// relaySilenceTimeout is shorter, because a half-dead node may fall silent just before it would report its verdict.
	// It exceeds parentHedgeDelay by a heartbeat interval, so a silence of most nodes is noticed first.
	relaySilenceTimeout = 3 * time.Second
)

// heartbeat is a node's latest report to this leader.
type heartbeat struct {
	report     *peerpb.NodeReport
	receivedAt time.Time
	// knownVersion is the state that the node had published.
	knownVersion uint64
	// forwarderID is the node that forwarded the heartbeat, or 0.
	forwarderID uint32
	// isDisconnected is set when the node's call broke off, which a killed process causes at once.
	isDisconnected bool
}

func (h heartbeat) isLive(now time.Time) bool {
	return h.report != nil && !h.isDisconnected && now.Sub(h.receivedAt) < livenessTimeout
}

// getHealth counts silence from listeningSince at the earliest, so that a new leader takes nobody for dead.
func (h heartbeat) getHealth(now, listeningSince time.Time, repairGrace time.Duration) planner.Health {
	silence := min(now.Sub(h.receivedAt), now.Sub(listeningSince))
	switch {
	case h.isLive(now):
		return planner.Live
	case silence < livenessTimeout && !h.isDisconnected:
		return planner.Unknown
	case silence < repairGrace:
		return planner.Down
	}
	return planner.Dead
}

// isSilentFor reports whether the silence after h has lasted for timeout, and no slow or new leader can explain it.
// A broken call is no evidence, because a timeout also causes one. It requires l.mutex.
func (l *leader) isSilentFor(state *peerpb.ClusterState, h heartbeat, timeout time.Duration, now time.Time) bool {
	// A search may pass two silent voters and a live one before it reaches the leader.
	searchTimeout := 2*parentHedgeDelay + 4*getMaxRetryInterval(state)
	return now.Sub(h.receivedAt) >= timeout && min(now.Sub(l.listeningSince), now.Sub(l.majoritySilentAt)) >= searchTimeout
}

// getBusyInterval returns the heartbeat interval while something waits for reports. It grows with the
// cluster, so that the leader receives at most about 1,000 heartbeats a second.
func getBusyInterval(state *peerpb.ClusterState) time.Duration {
	return min(max(time.Duration(countMembers(state))*time.Millisecond, 50*time.Millisecond), heartbeatInterval)
}

// getMaxRetryInterval limits the backoff of a node that searches for the leader, as all do after a restart.
func getMaxRetryInterval(state *peerpb.ClusterState) time.Duration { return 4 * getBusyInterval(state) }

// getInterval returns the present interval of heartbeats and of the controller.
func (l *leader) getInterval(state *peerpb.ClusterState) time.Duration {
	switch {
	case l.initCallCount.Load() > 0 || len(state.Shards) == 0:
		return getBusyInterval(state)
	case l.hasMoves.Load():
		return max(getBusyInterval(state), heartbeatInterval/4)
	}
	return heartbeatInterval
}

// getReports returns the reports of the live nodes.
func (l *leader) getReports(now time.Time) nodeReports {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	reports := make(nodeReports, len(l.heartbeats))
	for id, h := range l.heartbeats {
		if h.isLive(now) {
			reports[id] = h.report
		}
	}
	return reports
}

// waitForRound returns false once the term has ended.
func (l *leader) waitForRound() bool {
	select {
	case <-time.After(l.getInterval(l.agent.getState())):
	case <-l.roundDue:
	case <-l.ctx.Done():
	}
	return l.ctx.Err() == nil
}

func (l *leader) runController() {
	l.agent.config.Logger.Info("leading the metadata group")
	moves := &moveMonitor{}
	l.agent.startWorker(func() { l.runProbes(moves) })
	for lastRound := time.Now(); l.waitForRound(); lastRound = time.Now() {
		if time.Since(lastRound) > livenessTimeout/2 {
			// This process was paused, so the silence says nothing about the other nodes.
			l.mutex.Lock()
			l.listeningSince = time.Now()
			l.mutex.Unlock()
		}
		// A round that fails is superseded by the next one.
		_ = l.submitMutation(l.ctx, mutation{edit: func(d *draft) error {
			d.markLostNodes(l.agent.getFence())
			l.planRound(d, moves, time.Now())
			l.endTokenLeases(d)
			return nil
		}})
		l.groups.RunRound()
	}
}

// describeMember returns the part of a node's description that needs no report.
func describeMember(record *peerpb.NodeRecord) planner.Node {
	host, _, _ := net.SplitHostPort(record.Node.GrpcAddress)
	site := getSite(record.Node)
	return planner.Node{ID: record.Node.Id, Site: site, Zone: site + "/" + record.Node.Zone, Host: host, IsDraining: record.State != nodeActive}
}

// GetLocation returns the zone and the host of a node, which are empty if it is unknown. It takes no lock.
func (a *Agent) GetLocation(nodeID uint32) membership.Location {
	record := getNode(a.getState(), nodeID)
	if record == nil {
		return membership.Location{}
	}
	node := describeMember(record)
	return membership.Location{Zone: node.Zone, Host: node.Host}
}

func limitMetadataVoters(state *peerpb.ClusterState) int {
	var nodes []planner.Node
	for _, record := range listSiteMembers(state, getPrimarySite(state)) {
		nodes = append(nodes, describeMember(record))
	}
	return planner.LimitMetadataVoters(nodes, int(state.Config.GetReplicaCount()))
}

func (l *leader) describeNodes(state *peerpb.ClusterState, now time.Time) []planner.Node {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	nodes := make([]planner.Node, 0, len(state.Nodes))
	liveCount, silentCount := 0, 0
	for _, record := range state.Nodes {
		id := record.Node.Id
		if record.State == nodeRemoved {
			if !record.MayHoldTokenLease {
				delete(l.heartbeats, id)
			}
			continue
		}
		h, found := l.heartbeats[id]
		if !found {
			// The node's silence starts now, also if it joined long after the term began.
			h = heartbeat{receivedAt: now}
			l.heartbeats[id] = h
		}
		node := describeMember(record)
		node.Health = h.getHealth(now, l.listeningSince, time.Duration(state.Config.RepairGraceMs)*time.Millisecond)
		if record.IsLost {
			node.Health = planner.Dead
		}
		node.IsDiskLow, node.LacksCopySpace, node.IsDiskFull = isDiskLow(h.report), lacksCopySpace(h.report), h.report.GetIsDiskFull()
		node.IsUnhealthy = h.report.GetHealthProblem() != ""
		switch {
		case l.agent.IsRemote(id): // The silence of another site says nothing about this leader.
		case node.Health == planner.Live && now.Sub(h.receivedAt) < parentHedgeDelay:
			liveCount++
		case node.Health != planner.Dead:
			silentCount++
		}
		silenceTimeout := livenessTimeout
		if h.forwarderID != 0 {
			silenceTimeout += forwarderCount * parentHedgeDelay // The node may be waiting for each of its forwarders.
		}
		if node.Health == planner.Down && !node.IsDraining && !l.isSilentFor(state, h, silenceTimeout, now) {
			node.Health = planner.Unknown
		}
		node.IsReconnecting = node.Health == planner.Down && now.Sub(h.receivedAt) < livenessTimeout
		if node.Health == planner.Live && len(state.Shards) > 0 && !h.report.HasBootstrapped {
			node.Health = planner.Unknown
		}
		// A node whose disk hangs still reports, but adds nothing to a quorum.
		if node.Health == planner.Live && h.report.DiskWaitMs >= max(state.Config.RepairGraceMs, uint64(livenessTimeout.Milliseconds())) {
			node.Health = planner.Dead
		}
		nodes = append(nodes, node)
	}
	if silentCount >= liveCount {
		l.majoritySilentAt = now
		if !l.agent.hasLeader() {
			l.listeningSince = now // This node's own heartbeat fails too, so the repair grace must not run either.
		}
	}
	for index, node := range nodes {
		nodes[index].IsUnhealthy = node.IsUnhealthy || slices.Contains(state.RelayNodeIds, node.ID) && l.isSilentFor(state, l.heartbeats[node.ID], relaySilenceTimeout, now)
	}
	return nodes
}

func describeGroup(record *peerpb.PlacementRecord, observed groupObservation) planner.Group {
	group := planner.Group{
		Nodes: record.Placement.NodeIds, Leaving: record.Placement.LeavingNodeIds, Targets: record.TargetNodeIds,
		Standby: record.StandbyNodeIds, HasStandbyCopy: record.HasStandbyCopy,
		WriteRate: observed.writeRate, SustainedWriteRate: observed.sustainedWriteRate,
	}
	if leader := observed.leader; leader != nil {
		group.Report = &planner.Report{
			Leader: observed.leaderID, Voters: leader.Voters, Learners: leader.Learners, CaughtUp: leader.CaughtUp, CaughtUpLearners: leader.CaughtUpLearners,
			DiskBytes: leader.DiskBytes, Incomplete: slices.Collect(maps.Keys(observed.historyProblems)),
			IsCurrent: observed.leaderStateVersion >= record.Version && len(leader.OutgoingVoters) == 0,
		}
	}
	return group
}

// computeMeanPeakRate gives a new leader the peak from before its term.
func computeMeanPeakRate(shards []*peerpb.PlacementRecord, observations map[multiraft.GroupID]groupObservation) (meanRate float64) {
	for _, record := range shards {
		meanRate += observations[record.Group].peakWriteRate / float64(len(shards))
	}
	return meanRate
}

// planRound is one round of the controller.
func (l *leader) planRound(d *draft, moves *moveMonitor, now time.Time) {
	cluster := &planner.Cluster{Nodes: l.describeNodes(d.ClusterState, now), Relays: d.RelayNodeIds, PrimarySite: getPrimarySite(d.ClusterState), StandbySite: d.Config.StandbySite,
		InitialReplicaCount: int(d.Config.ReplicaCount)}
	reports := l.getReports(now)
	observations := indexReports(reports)
	if len(d.Shards) == 0 {
		// The metadata group grows first, so that no shard takes writes in a cluster that depends on the founder's disk.
		nodes := selectInitialNodes(d.ClusterState, cluster.Nodes)
		if nodes != nil && hasInitialRedundancy(d.ClusterState, observations[multiraft.MetadataGroup]) {
			d.placeShards(nodes)
			l.agent.config.Logger.Info("placed the shards", "shard_count", len(d.Shards), "node_count", len(cluster.Nodes))
		} else if nodes == nil && len(listHosts(d.Metadata)) == 1 {
			l.finishRemovals(d)
			return
		}
	}
	for id, report := range reports {
		cluster.SubscriberCount += int(report.SubscriberCount)
		if report.HasBootstrapped && len(getNode(d.ClusterState, id).InitialShards) > 0 {
			d.editNode(id).InitialShards = nil
		}
	}
	cluster.Metadata = describeGroup(d.Metadata, observations[multiraft.MetadataGroup])
	cluster.Shards = make([]planner.Group, len(d.Shards))
	for shard, record := range d.Shards {
		cluster.Shards[shard] = describeGroup(record, observations[record.Group])
	}

	cluster.PeakMeanWriteRate = l.peakMeanWriteRate
	cluster.UpdatePeakRate(now.Sub(l.plannedAt))
	cluster.PeakMeanWriteRate = max(cluster.PeakMeanWriteRate, computeMeanPeakRate(d.Shards, observations))
	l.peakMeanWriteRate, l.plannedAt = cluster.PeakMeanWriteRate, now
	moves.markUnreachableNodes(cluster, time.Duration(d.Config.RepairGraceMs)*time.Millisecond)
	moves.markStalledMoves(cluster, reports, now)
	planner.Plan(cluster)

	hasMoves := l.adoptGroup(d, d.Metadata, cluster.Metadata)
	for shard, group := range cluster.Shards {
		hasMoves = l.adoptGroup(d, d.Shards[shard], group) || hasMoves
	}
	l.hasMoves.Store(hasMoves)
	if !slices.Equal(d.RelayNodeIds, cluster.Relays) {
		d.RelayNodeIds, d.isChanged = cluster.Relays, true
	}
	l.finishRemovals(d)
}

func getPlacementRecord(state *peerpb.ClusterState, group multiraft.GroupID) *peerpb.PlacementRecord {
	if group == multiraft.MetadataGroup {
		return state.Metadata
	}
	return state.Shards[group]
}

// adoptGroup copies a planned placement into the draft and reports whether a move is making progress.
func (l *leader) adoptGroup(d *draft, old *peerpb.PlacementRecord, planned planner.Group) bool {
	if slices.ContainsFunc(planned.Nodes, func(id uint32) bool { return !slices.Contains(old.Placement.NodeIds, id) }) {
		l.agent.config.Logger.Info("moving a replica", "group", nameGroup(old.Group), "from", old.Placement.NodeIds, "to", planned.Nodes)
	}
	d.setPlacement(old.Group, planned.Nodes, planned.Leaving)
	// The targets change only with the placement, so the record is then the draft's own.
	if record := getPlacementRecord(d.ClusterState, old.Group); record != old && len(planned.Leaving) > 0 {
		record.TargetNodeIds = planned.Targets
	}
	d.setStandby(getPlacementRecord(d.ClusterState, old.Group), planned.Standby, planned.HasStandbyCopy)
	return planned.Report != nil && (len(planned.Leaving) > 0 || planned.IsCopyingToStandby)
}

func (l *leader) finishRemovals(d *draft) {
	for _, record := range d.Nodes {
		if id := record.Node.Id; record.State == nodeRemoving && countHostedGroups(d.ClusterState, id) == 0 {
			removed := d.editNode(id)
			removed.State, removed.InitialShards, removed.MayHoldTokenLease = nodeRemoved, nil, !record.IsLost
			l.agent.config.Logger.Info("removed a node", "removed_node_id", id)
		}
	}
}
