package multiraft

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A group with one voter has two while it moves, and Raft then tolerates the loss of neither. The first of
// the two may therefore drop the second without a quorum. Every quorum includes the first, so its log has every
// committed entry, and no configuration can take effect without being in that log. The second never does the same.

// successorTimeoutTicks is the time without a leader after which the first of two voters continues alone.
const successorTimeoutTicks = 5 * ticksPerSecond

// canDropSuccessor is false if the group's writes are promised to more than one disk.
func (r *replica) canDropSuccessor() bool {
	voters := r.configuration.Voters
	if len(voters) != 2 || voters[0] != r.id || r.configuration.IsJoint() || r.node == nil || !r.hasOpenMachine() ||
		len(r.getDesiredNodes()) != 1 && !r.worker.host.config.TrustSoleVoter {
		return false
	}
	// Any configuration in the log may have been committed, so each must need this replica for a quorum too.
	return r.hasConfigurationEntry() && !slices.ContainsFunc(r.pendingConfigurations, func(pending *configuration) bool {
		return pending.IsJoint() || len(pending.Voters) > 2 || pending.Voters[0] != r.id
	})
}

// hasConfigurationEntry is false while a configuration from a peer is ahead of the log, or the log has a stale entry at its index.
func (r *replica) hasConfigurationEntry() bool {
	entry := r.configuration.entry
	if entry.index <= r.commitIndex {
		return entry.index <= r.lastEntry.index
	}
	term, err := r.log.Term(entry.index)
	return err == nil && term == entry.term
}

// dropSuccessor commits the whole log, and an entry of a new term that removes the second voter.
func (r *replica) dropSuccessor() {
	r.handleReady()
	if r.isClosed || !r.canDropSuccessor() {
		return
	}
	latest := r.configuration
	if count := len(r.pendingConfigurations); count > 0 {
		latest = r.pendingConfigurations[count-1]
	}
	successor := r.configuration.Voters[1]
	data, err := proto.Marshal(latest.newChange(latest.RemoveMember(successor), r.getPlacement()))
	entry := &pb.Entry{Type: pb.EntryConfChangeV2.Enum(), Term: new(r.term + 1), Index: new(r.lastEntry.index + 1), Data: data}
	var next *configuration
	if err == nil {
		next, err = parseChangeEntry(entry)
	}
	if err != nil {
		r.worker.host.fail(fmt.Errorf("group %d: remove the second voter: %w", r.slot.id, err))
		return
	}
	r.logger.Warn("continuing as the only voter, since no leader could be elected with the second", "node", successor.GetNodeID())
	r.stopNode()
	r.term, r.vote, r.lastEntry = next.entry.term, uint64(r.id), next.entry
	r.pendingConfigurations = append(r.pendingConfigurations, next)
	r.worker.batch.AppendEntries(r.slot.id, []*pb.Entry{entry})
	r.saveHardState()
	r.saveRecord()
	r.runWhenDurable(func() {
		if r.isClosed {
			return
		}
		r.commitIndex = next.entry.index
		r.saveHardState()
		r.adoptConfiguration(next)
	})
}
