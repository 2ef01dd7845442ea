package multiraft

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/base/invariants"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/election"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/recovery"
)

// This file connects a replica to its recovery.Machine, and answers the recoveries of its peers.

func (id entryID) toRecoveryEntry() recovery.EntryID {
	return recovery.EntryID{Term: id.term, Index: id.index}
}

func toRecoveryConfigurations(configurations ...*configuration) (converted []recovery.Configuration[ReplicaID]) {
	for _, c := range configurations {
		converted = append(converted, recovery.Configuration[ReplicaID]{Entry: c.entry.toRecoveryEntry(), Voters: c.ListAllVoters()})
	}
	return converted
}

func (r *replica) getRecoveryView() recovery.View[ReplicaID] {
	return recovery.View[ReplicaID]{
		Term: r.term, LastEntry: r.lastEntry.toRecoveryEntry(), CanContinueAlone: r.canContinueAlone(&r.worker.host.config),
		Configuration: toRecoveryConfigurations(r.configuration)[0], PendingConfigurations: toRecoveryConfigurations(r.pendingConfigurations...),
	}
}

// stepRecovery passes an event to the machine, and carries out its output.
func (r *replica) stepRecovery(event recovery.Event) {
	if r.isClosed {
		return
	}
	previousState := r.recovery.GetState()
	output := r.recovery.Step(event, r.getRecoveryView())
	if output.Term != 0 {
		r.term, r.vote = output.Term, uint64(r.id)
		r.saveHardState()
	}
	if output.MustSaveRecord {
		r.recoveryRecord = r.recovery.GetRecord()
		r.saveRecord()
	}
	if output.MustLeaveRaft {
		r.stopNode()
	}
	if output.MustPollAllNodes {
		output.Polls = append(output.Polls, r.listPossibleMembers()...)
	}
	r.sendPolls(output.Polls)
	if r.recovery.GetState() != previousState {
		r.publishStatus()
	}
}

// listPossibleMembers returns an addressee on every node that may know a newer configuration.
func (r *replica) listPossibleMembers() []ReplicaID {
	ids := slices.Clone(r.configuration.Members)
	for _, node := range r.getPlacement().listHosts() {
		if r.configuration.FindReplica(node) == 0 {
			ids = append(ids, ReplicaID(node))
		}
	}
	return ids
}

// sendPolls sorts ids. Outside a recovery, the polls only ask for a newer configuration.
func (r *replica) sendPolls(ids []ReplicaID) {
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if id.GetNodeID() != r.id.GetNodeID() {
			r.send(id, &poll{r.recovery.GetNonce()})
		}
	}
}

// handlePoll answers in any state. It waits until the poller's recovery number and the reported entry are durable,
// because the poller will refuse to vote for a log without that entry.
func (r *replica) handlePoll(from ReplicaID, m *poll) {
	reply := &pollReply{nonce: m.nonce, isAddressee: true}
	if m.nonce != 0 {
		if from == r.leader && r.node != nil {
			r.forgetLeader(0) // The leader has restarted.
		}
		if p := r.findPeer(from); p != nil {
			p.recoveryPollTick = r.worker.tickCount
		}
		r.stepElection(election.ShorterLog{})
		reply.recoveryNumbers = append(slices.Clip(r.recoveryRecord.PeerNumbers), recovery.Notice[ReplicaID]{ID: r.id, Number: r.recoveryRecord.Number})
	}
	reply.term, reply.lastEntry, reply.configuration, reply.pendingConfigurations = r.term, r.lastEntry, r.configuration, slices.Clone(r.pendingConfigurations)
	r.runWhenDurable(func() { r.send(from, reply) })
}

func (r *replica) handlePollReply(from ReplicaID, reply *pollReply) {
	for _, notice := range reply.recoveryNumbers {
		r.handleRecoveryNotice(notice)
	}
	// A leader learns its configuration from its own log only.
	r.handleReady()
	if r.leadership != nil {
		return
	}
	previous := r.configuration
	r.adoptConfiguration(reply.configuration)
	if r.isClosed || r.recovery.GetNonce() == 0 {
		return
	}
	if r.configuration != previous {
		r.sendPolls(r.listPossibleMembers())
	}
	r.stepRecovery(recovery.Answer[ReplicaID]{
		From: from, Nonce: reply.nonce, IsAddressee: reply.isAddressee, Term: reply.term, LastEntry: reply.lastEntry.toRecoveryEntry(),
		PendingConfigurations: toRecoveryConfigurations(reply.pendingConfigurations...),
	})
	r.publishStatus()
}

// handleLostEntries starts a recovery after a rollback that the sync marker missed.
func (r *replica) handleLostEntries(acknowledgedIndex uint64) {
	r.logger.Error("the log lacks entries that this replica acknowledged", "acknowledged_index", acknowledgedIndex, "last_index", r.lastEntry.index)
	r.stepRecovery(recovery.Rollback{})
}

func (r *replica) finishRecoveryIfCaughtUp() {
	if r.recovery.IsCatchingUp() {
		r.stepRecovery(recovery.Append{})
	}
}

// checkRecoveryNumber reports whether m may be handled. It is false if either replica has run on a later copy of its disk.
func (r *replica) checkRecoveryNumber(m message) bool {
	known := r.recovery.GetNumber(m.from)
	switch {
	case failpoint.IsActive("leftover_marker_trusted"):
		return true
	case m.receiverRecoveryNumber > r.recoveryRecord.Number:
		r.handleRecoveryNotice(recovery.Notice[ReplicaID]{ID: r.id, Number: m.receiverRecoveryNumber})
		return false
	case m.recoveryNumber == known:
		return true
	}
	isRecoveryPoll := false
	switch body := m.body.(type) {
	case absent, recoveryNotice:
		// Two replicas that refuse each other must still get each other's notices.
		return true
	case *pollReply:
		if !body.isAddressee {
			return true
		}
	case *poll:
		isRecoveryPoll = body.nonce != 0
	}
	if m.recoveryNumber < known {
		r.send(m.from, recoveryNotice{ID: m.from, Number: known})
		return false
	}
	if isRecoveryPoll || r.configuration.IsMember(m.from) {
		r.handleRecoveryNotice(recovery.Notice[ReplicaID]{ID: m.from, Number: m.recoveryNumber})
	}
	return true
}

func (r *replica) handleRecoveryNotice(notice recovery.Notice[ReplicaID]) {
	known := r.recovery.GetNumber(notice.ID)
	if notice.Number <= known {
		return
	}
	if notice.ID == r.id {
		r.logger.Warn("a peer has seen a later run of this replica, so the disk is old", "recovery_number", known, "seen_number", notice.Number)
		r.handleReady()
	} else if r.leadership != nil {
		r.leadership.recoveryNumbersChangedAt = r.worker.now
	}
	r.stepRecovery(notice)
	r.reportRecoveryNumbers()
}

// reportRecoveryNumbers tells the leader of recoveries that it may have missed. Followers do not hear each other, so an old
// disk would otherwise start to recover only at an election, when a voter is missing.
func (r *replica) reportRecoveryNumbers() {
	if r.leader != 0 && r.leader != r.id {
		r.sendRecoveryNumbers(r.leader)
	}
}

// sendRecoveryNumbers also precedes each heartbeat to a learner, or to a voter that may lack a number.
func (r *replica) sendRecoveryNumbers(to ReplicaID) {
	for _, notice := range r.recoveryRecord.PeerNumbers {
		if notice.ID != to && r.configuration.IsMember(notice.ID) {
			r.send(to, recoveryNotice(notice))
		}
	}
}

// forgetRemovedPeers keeps a replica that neither configuration has, since both may precede its addition.
func (r *replica) forgetRemovedPeers(previous, next *configuration) {
	for _, notice := range r.recoveryRecord.PeerNumbers {
		if next.IsMember(r.id) && previous.IsMember(notice.ID) && !next.IsMember(notice.ID) {
			r.stepRecovery(recovery.Removal[ReplicaID]{ID: notice.ID})
		}
	}
}

// canContinueAlone reports whether the replica can commit without any peer: as the sole voter, or after dropSuccessor.
func (r *replicaRecord) canContinueAlone(config *Config) bool {
	c := r.configuration
	return c.IsSoleVoter(r.id) || config.TrustSoleVoter && len(c.Voters) == 2 && c.Voters[0] == r.id && !c.IsJoint()
}

// assertDiskProof checks that the replica has proven enough of its disk to send m.
func (r *replica) assertDiskProof(m *pb.Message) {
	isAllowed := r.recovery.CanJoinRaft()
	switch m.GetType() {
	case pb.MsgPreVote, pb.MsgVote, pb.MsgApp, pb.MsgHeartbeat, pb.MsgTimeoutNow, pb.MsgReadIndex, pb.MsgReadIndexResp:
		isAllowed = r.recovery.IsProven()
	}
	invariants.Assertf(isAllowed, "group %d: replica %d sends %s in the recovery state %q", r.slot.id, r.id, m.GetType(), r.recovery.GetState())
}

// listAwaitedNodes returns the nodes whose replicas have not answered the current polls.
func (r *replica) listAwaitedNodes() []NodeID {
	return listNodes(r.recovery.ListMissingAnswers(r.getRecoveryView()))
}

// describePolling is the stalled reason of a replica that cannot join Raft.
func (r *replica) describePolling() string {
	switch {
	case r.canContinueAlone(&r.worker.host.config):
		return "the disk may be old, and this replica is the only voter: " + r.worker.host.describeConfirmation()
	case r.recovery.GetState() == recovery.Confirmed:
		return fmt.Sprintf("the disk is confirmed: waiting for a replica on one of nodes %v to report its log", r.listAwaitedNodes())
	}
	return fmt.Sprintf("the disk may be old: waiting for the replicas on nodes %v to report their logs", r.listAwaitedNodes())
}
