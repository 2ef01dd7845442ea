package multiraft

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	createRetryTicks = ticksPerSecond / 2
	// stableTicks is how long the preferred leader must be caught up before it takes over, and how
	// long an undesired voter must be silent before it is removed ahead of its replacement.
	stableTicks = 2 * ticksPerSecond
)

// reconcile takes at most one step from the configuration toward the desired nodes.
func (r *replica) reconcile() {
	l, w := r.leadership, r.worker
	if r.yieldIfCommitsStall() {
		return
	}
	if l.transferTarget != 0 {
		if w.tickCount >= l.transferTimeoutTick {
			r.node.TransferLeader(uint64(r.id)) // A transfer to itself aborts the one in progress.
			l.transferTarget = 0
			r.resumeProposals()
		}
		return
	}
	if (!r.hasOpenMachine() || r.needsReplay() || w.isDraining()) && r.yieldLeadership() ||
		w.getOldestWriteTicks() >= yieldingDiskTicks && r.yieldToEligible(r.canReplaceSlowLeader) ||
		r.yieldIfUnhealthy() || r.yieldToCompleteVoter() {
		return
	}
	if r.yieldIfStalling() || !r.canChangeConfiguration() {
		return
	}
	desired := r.getDesiredNodes()
	r.rebuildDamagedPeers(desired)
	if r.repairMembers(desired) {
		return
	}
	r.requestReplica(desired)
	if !r.removeExtraVoter(desired) {
		r.transferToPreferred(desired)
	}
}

func (r *replica) canChangeConfiguration() bool {
	l := r.leadership
	return l != nil && l.isAcceptingProposals && l.transferTarget == 0 &&
		len(r.pendingConfigurations) == 0 && r.appliedIndex >= r.configuration.entry.index
}

func (r *replica) proposeChange(kind pb.ConfChangeType, id ReplicaID) {
	r.logger.Debug("changing the configuration", "change", kind.String(), "subject", uint64(id), "node", id.GetNodeID())
	if err := r.node.ProposeConfChange(r.configuration.newChange(kind, id, r.getPlacement())); err != nil {
		r.logger.Warn("Raft dropped a configuration change", "error", err)
	}
	r.handleReady()
}

// repairMembers promotes a learner or removes an absent or undesired member, and reports whether it did.
func (r *replica) repairMembers(desired []NodeID) bool {
	l := r.leadership
	for _, p := range l.peers {
		isDesired := slices.Contains(desired, p.id.GetNodeID())
		var shouldRemove bool
		if r.configuration.isLearner(p.id) {
			shouldRemove = p.isAbsent || isDesired && r.isRecoveryBlocked(p) ||
				!isDesired && (slices.Contains(l.addedLearners, p.id) || r.areDesiredNodesComplete(desired))
			if !shouldRemove && isDesired && r.canPromote(p, desired) {
				l.addedLearners = slices.DeleteFunc(l.addedLearners, func(id ReplicaID) bool { return id == p.id })
				r.proposeChange(pb.ConfChangeAddNode, p.id)
				return true
			}
		} else {
			shouldRemove = p.isAbsent && r.hasQuorumWithout(p)
		}
		if shouldRemove {
			r.proposeChange(pb.ConfChangeRemoveNode, p.id)
			return true
		}
	}
	return false
}

// canPromote reports whether a learner is ready to vote. Two voters tolerate the loss of neither, so the successor
// of a sole voter stays a learner until it can take over at once.
func (r *replica) canPromote(p *peer, desired []NodeID) bool {
	if r.isSoleVoter() && len(desired) == 1 && (!p.hasCompleteHistory() || p.reply.flags&flagAvoidsLeadership != 0) {
		return false
	}
	return p.isCaughtUp && p.reply.configurationIndex >= r.configuration.entry.index
}

// hasQuorumWithout reports whether the group would keep committing without a voter.
func (r *replica) hasQuorumWithout(removed *peer) bool {
	liveCount := 1
	for _, p := range r.leadership.peers {
		if p != removed && r.configuration.isVoter(p.id) && r.isPeerLive(p) && p.isReplicating &&
			p.matchIndex >= r.configuration.entry.index {
			liveCount++
		}
	}
	return liveCount >= getQuorumSize(len(r.configuration.voters)-1)
}

// requestReplica asks one node at a time, because adding one fresh replica
// invalidates the others. It rotates, so that a node that is down blocks no other.
func (r *replica) requestReplica(desired []NodeID) {
	l := r.leadership
	for i := 0; i < len(desired) && r.worker.tickCount >= l.nextCreateTick; i++ {
		l.createCursor++
		if node := desired[l.createCursor%len(desired)]; r.configuration.findReplica(node) == 0 {
			r.send(ReplicaID(node), &createRequest{r.configuration})
			l.nextCreateTick = r.worker.tickCount + createRetryTicks
		}
	}
}

func (r *replica) handleCreateReply(from ReplicaID, reply *createReply) {
	r.handleReady()
	node := from.GetNodeID()
	if r.canChangeConfiguration() && reply.configurationIndex == r.configuration.entry.index &&
		r.configuration.findReplica(node) == 0 && slices.Contains(r.getDesiredNodes(), node) {
		r.leadership.nextCreateTick, r.leadership.addedLearners = 0, append(r.leadership.addedLearners, from)
		r.proposeChange(pb.ConfChangeAddLearnerNode, from)
	}
}

// areDesiredNodesComplete reports whether every desired node has a caught-up voter with all history.
func (r *replica) areDesiredNodesComplete(desired []NodeID) bool {
	return !slices.ContainsFunc(desired, func(node NodeID) bool {
		id := r.configuration.findReplica(node)
		if id == r.id {
			return !r.hasCompleteHistory()
		}
		return !r.configuration.isVoter(id) || !r.findPeer(id).isCaughtUp || !r.findPeer(id).hasCompleteHistory()
	})
}

// removeExtraVoter removes a voter on an undesired node, and reports whether it
// acted. A working one stays until every desired node has a caught-up voter with all history. Until then,
// one that is down or damaged only loses its vote, since its files may hold the last readable copy of a version. The
// leader never removes itself: it yields, and its successor removes it.
func (r *replica) removeExtraVoter(desired []NodeID) bool {
	if len(r.configuration.voters) <= len(desired) {
		return false
	}
	isComplete := r.areDesiredNodesComplete(desired)
	for _, p := range r.leadership.peers {
		isDownOrDamaged := r.worker.tickCount-p.replyTick > stableTicks || p.reply.flags&flagDamaged != 0
		if r.configuration.isVoter(p.id) && !slices.Contains(desired, p.id.GetNodeID()) &&
			(isComplete || isDownOrDamaged) && r.hasQuorumWithout(p) && r.hasCompleteVoterWithout(p) {
			kind := pb.ConfChangeRemoveNode
			if !isComplete {
				kind = pb.ConfChangeAddLearnerNode
			}
			r.proposeChange(kind, p.id)
			return true
		}
	}
	return isComplete && !slices.Contains(desired, r.id.GetNodeID()) &&
		r.worker.tickCount >= r.leadership.transferRetryTick && r.yieldLeadership()
}

// getPlacement returns the newer of this node's placement and the configuration's.
func (r *replica) getPlacement() placement {
	if local, found := r.worker.placements[r.slot.id]; found && local.version >= r.configuration.desired.version {
		return local
	}
	return r.configuration.desired
}

func (r *replica) getDesiredNodes() []NodeID { return r.getPlacement().nodes }
