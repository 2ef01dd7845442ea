package multiraft

import (
	"fmt"
	"maps"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
)

// Restart recovery. A replica whose disk may have been rolled back can have
// forgotten votes and acknowledged entries. It makes up for them in four steps:
//
//  1. markUnproven logs a flag, so that another restart does not end the recovery.
//  2. tickRecovery asks the other voters for their terms, logs and configurations.
//  3. finishPolling moves to a term above all of theirs, with its vote used up.
//  4. canVoteFor and campaign hold it back until its log is as good as theirs.
//
// Step 2 also asks every voter that the answers name, since an old disk has an old configuration. The new term of
// step 3 forces an election, which makes the leader forget what it believes this replica to have.

const (
	pollRetryTicks  = 4
	repeatPollTicks = 3 * ticksPerSecond
	// soleVoterDelayTicks gives a leader time to contact a replica whose old
	// configuration names no other voter, under Config.TrustSoleVoter.
	soleVoterDelayTicks = ticksPerSecond
	// wallClockTermMs converts the wall clock to a term, which fits the 40 bits of a doorbell's epoch for 3,000 years.
	wallClockTermMs = 100
)

// recovery is the state of step 2.
type recovery struct {
	nonce       uint64
	startTick   int64
	highestTerm uint64
	// answers holds the replies of the polled replicas themselves.
	answers map[ReplicaID]*pollReply
	// repliedNodes also has the nodes that have replied without the polled replica.
	repliedNodes map[NodeID]bool
}

// markUnproven is step 1. The marker may be written again only after it.
func (h *Host) markUnproven(records map[GroupID]replicaRecord) error {
	var batch raftlog.Batch
	h.record.wasPossiblyOld = true
	batch.SetNodeMetadata(h.record.encode())
	for _, id := range slices.Sorted(maps.Keys(records)) {
		record := records[id]
		record.proof = proofPolling
		records[id] = record
		batch.SetMetadata(id, record.encode())
	}
	if err := h.config.Log.Write(&batch); err != nil {
		return fmt.Errorf("mark %d replicas as unproven: %w", len(records), err)
	}
	h.config.Logger.Warn("the disk may be old; replicas vote and serve once their peers have answered", "replica_count", len(records))
	return h.config.Log.EnableMarker()
}

// handleLostEntries starts a recovery after a rollback that the sync marker missed.
func (r *replica) handleLostEntries(acknowledgedIndex uint64) {
	r.logger.Error("the log lacks entries that this replica acknowledged",
		"acknowledged_index", acknowledgedIndex, "last_index", r.lastEntry.index)
	r.restartRecovery()
}

func (r *replica) restartRecovery() {
	if onOldDisk := r.worker.host.config.OnOldDisk; onOldDisk != nil {
		onOldDisk()
	}
	r.startPolling()
	r.saveRecord()
	r.stopNode()
}

func (r *replica) startPolling() {
	r.proof = proofPolling
	r.raiseRecoveryNumber()
	r.resetAnswers()
}

func (r *replica) resetAnswers() {
	r.recovery = &recovery{
		nonce: r.worker.random.Uint64() | 1, startTick: r.worker.tickCount, answers: map[ReplicaID]*pollReply{}, repliedNodes: map[NodeID]bool{},
	}
}

// listMissingAnswers returns the replicas that must still answer: the voters of the
// newest committed configuration, and of every later one in any answering log. A
// wiped replica never answers; the wait for it ends when the others remove it.
func (r *replica) listMissingAnswers() []ReplicaID {
	pending := slices.Clone(r.pendingConfigurations)
	for _, answer := range r.recovery.answers {
		pending = append(pending, answer.pendingConfigurations...)
	}
	required := slices.Clone(r.configuration.voters)
	for _, c := range pending {
		if r.configuration.entry.isBehind(c.entry) {
			required = append(required, c.voters...)
		}
	}
	slices.Sort(required)
	return slices.DeleteFunc(slices.Compact(required), func(id ReplicaID) bool { return id == r.id || r.recovery.answers[id] != nil })
}

// pollPeers asks every node that may know a newer configuration.
func (r *replica) pollPeers(nonce uint64) {
	targets := r.configuration.listMembers()
	nodes := r.getDesiredNodes()
	if r.recovery != nil {
		targets, nodes = append(targets, r.listMissingAnswers()...), slices.Concat(nodes, r.listPossibleHosts())
	}
	for _, node := range nodes {
		if r.configuration.findReplica(node) == 0 {
			targets = append(targets, ReplicaID(node))
		}
	}
	slices.Sort(targets)
	for _, id := range slices.Compact(targets) {
		if id.GetNodeID() != r.id.GetNodeID() {
			r.sendPoll(id, nonce)
		}
	}
}

// tickRecovery is step 2. It keeps asking those that have answered, because they
// may go on to remove a replica that never will.
//
// A replica that finds no leader in step 4 asks again, while it goes on voting: the
// required entry may have been an uncommitted one whose only holder has lost it.
func (r *replica) tickRecovery() {
	if r.recovery == nil {
		if r.silentTicks == 0 || r.silentTicks%repeatPollTicks != 0 {
			return
		}
		r.resetAnswers()
	}
	if (r.worker.tickCount-r.recovery.startTick)%pollRetryTicks == 1 {
		r.pollPeers(r.recovery.nonce)
		r.finishPollingIfAnswered()
		return
	}
	// Replicas that restart together must finish together, or the last one's term deposes the first leader.
	for _, id := range r.listMissingAnswers() {
		if id.GetNodeID() != r.id.GetNodeID() {
			r.sendPoll(id, r.recovery.nonce)
		}
	}
}

// handlePoll answers in any state. It waits until the reported entry is durable,
// because the poller will refuse to vote for a log without it.
func (r *replica) handlePoll(from ReplicaID, m *poll) {
	if m.nonce != 0 && !r.checkRecoveryNumber(from, m.recoveryNumber) {
		return
	}
	r.recordPeerRecovery(recoveryNotice{from, m.recoveryNumber})
	if from == r.leader && r.node != nil && m.nonce != 0 {
		r.forgetLeader(0) // The leader has restarted.
	}
	if p := r.findPeer(from); p != nil && m.nonce != 0 {
		p.recoveryPollTick = r.worker.tickCount
	}
	if m.nonce != 0 {
		r.mayBeOnlyElectable = true
	}
	reply := &pollReply{
		nonce: m.nonce, isAddressee: true, term: r.term, lastEntry: r.lastEntry,
		configuration: r.configuration, pendingConfigurations: slices.Clone(r.pendingConfigurations),
	}
	r.runWhenDurable(func() { r.sendPollReply(from, reply) })
}

func (r *replica) handlePollReply(from ReplicaID, reply *pollReply) {
	for _, notice := range append(reply.peerRecoveries, recoveryNotice{from, reply.ownRecoveryNumber}) {
		r.recordPeerRecovery(notice)
	}
	// A leader learns its configuration from its own log only.
	r.handleReady()
	if r.leadership != nil {
		return
	}
	previous := r.configuration
	r.adoptConfiguration(reply.configuration)
	if r.isClosed || r.recovery == nil || reply.nonce != r.recovery.nonce {
		return
	}
	r.recovery.highestTerm = max(r.recovery.highestTerm, reply.term)
	r.recovery.repliedNodes[from.GetNodeID()] = true
	if reply.isAddressee {
		r.recovery.answers[from] = reply
	}
	if r.configuration != previous {
		r.pollPeers(r.recovery.nonce)
	}
	r.publishStatus()
	r.finishPollingIfAnswered()
}

func (r *replica) finishPollingIfAnswered() {
	if len(r.listMissingAnswers()) == 0 && (!r.isSoleVoter() || r.canTrustItself()) {
		r.finishPolling()
	}
}

// listPossibleHosts returns nil unless the replica may come to trust itself.
func (r *replica) listPossibleHosts() []NodeID {
	config := &r.worker.host.config
	switch {
	case !config.TrustSoleVoter || !r.isSoleVoter():
		return nil
	case config.ListPossibleHosts == nil:
		return []NodeID{config.NodeID}
	}
	return config.ListPossibleHosts(r.slot.id)
}

// canTrustItself is false while the group may have moved to another node since the disk was copied.
func (r *replica) canTrustItself() bool {
	ownNode, nodes := r.id.GetNodeID(), r.listPossibleHosts()
	isAwaited := func(node NodeID) bool {
		return node != ownNode && !r.recovery.repliedNodes[node]
	}
	return r.worker.tickCount-r.recovery.startTick > soleVoterDelayTicks && slices.Contains(nodes, ownNode) && !slices.ContainsFunc(nodes, isAwaited)
}

func (r *replica) isSoleVoter() bool { return slices.Equal(r.configuration.voters, []ReplicaID{r.id}) }

// finishPolling is step 3. The new term covers every vote that the replica may have
// forgotten, and forces an election, which resets the leader's match index for it.
//
// Only voters' logs count. Every committed entry is in one of them, and the tail of
// a replica that cannot campaign might never reach a leader.
func (r *replica) finishPolling() {
	r.requiredEntry = r.configuration.entry
	for id, answer := range r.recovery.answers {
		if r.configuration.isVoter(id) {
			r.requiredEntry = getLaterEntryID(r.requiredEntry, answer.lastEntry)
		}
	}
	if r.proof == proofPolling {
		r.term, r.vote = max(r.term, r.recovery.highestTerm)+1, uint64(r.id)
		// No peer knows the terms that a sole voter has forgotten. Terms rise more slowly than the wall clock.
		if r.isSoleVoter() {
			r.term = max(r.term, uint64(max(r.worker.host.scheduler.getWallTime().UnixMilli(), 0))/wallClockTermMs)
		}
		r.saveHardState()
	}
	r.proof, r.recovery = proofCatchingUp, nil
	r.saveRecord()
	r.publishStatus()
	r.finishRecoveryIfCaughtUp()
}

// canVoteFor is step 4.
func (r *replica) canVoteFor(lastEntry entryID) bool {
	return r.proof == proofComplete || !lastEntry.isBehind(r.requiredEntry)
}

func (r *replica) finishRecoveryIfCaughtUp() {
	if r.proof == proofCatchingUp && !r.isClosed && !r.lastEntry.isBehind(r.requiredEntry) {
		r.finishRecovery()
	}
}

func (r *replica) finishRecovery() {
	r.proof, r.requiredEntry, r.recovery = proofComplete, entryID{}, nil
	r.saveRecord()
	r.publishStatus()
}

// confirmDisk skips the answers that are missing. The replica still honours those
// that it has; a second confirmation also skips the catch-up that they require.
func (r *replica) confirmDisk() {
	switch r.proof {
	case proofPolling:
		r.finishPolling()
	case proofCatchingUp:
		r.finishRecovery()
	}
}
