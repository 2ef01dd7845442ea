package multiraft

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// Recovery numbers. A run that cannot reach the sync marker of the previous one, as in a container, leaves that marker
// behind, where it would prove a restored copy of the disk current. Such a run has no marker of its own, so it polls every
// other voter before it acknowledges anything. That leaves a trace outside the node:
//
//  1. Each recovery has a higher number than the replica's last. Its polls carry it, and the peers log it before they answer.
//  2. A leader also logs the numbers in heartbeat replies, and passes all on to the members, which may have missed the polls.
//     Each answer to a recovery has them too, since an old disk lacks some.
//  3. Votes, acknowledgements and heartbeat replies carry the sender's number. A peer that knows a higher one drops them, and says so.
//  4. The sender then starts a recovery.
//
// Any quorum with the restored replica includes another, which therefore refuses it.

// recoveryNotice says that a replica has started the recovery with a number.
type recoveryNotice struct {
	id     ReplicaID
	number uint64
}

func (*recoveryNotice) getKind() messageKind { return kindRecoveryNotice }

func (m *recoveryNotice) appendTo(buffer []byte) []byte {
	return wire.AppendUvarints(buffer, uint64(m.id), m.number)
}

func readRecoveryNotice(decoder *wire.Decoder) recoveryNotice {
	return recoveryNotice{ReplicaID(decoder.ReadUvarint()), decoder.ReadUvarint()}
}

// recoveryNumbers is the end of a replicaRecord, from which it is absent before the first recovery.
type recoveryNumbers struct {
	ownRecoveryNumber uint64
	peerRecoveries    []recoveryNotice
}

func (n *recoveryNumbers) appendRecoveryNumbers(buffer []byte) []byte {
	buffer = wire.AppendUvarints(buffer, n.ownRecoveryNumber, uint64(len(n.peerRecoveries)))
	for index := range n.peerRecoveries {
		buffer = n.peerRecoveries[index].appendTo(buffer)
	}
	return buffer
}

func readRecoveryNumbers(decoder *wire.Decoder) (numbers recoveryNumbers) {
	numbers.ownRecoveryNumber = decoder.ReadUvarint()
	for range readCount(decoder) {
		numbers.peerRecoveries = append(numbers.peerRecoveries, readRecoveryNotice(decoder))
	}
	return numbers
}

func (n *recoveryNumbers) getPeerRecoveryNumber(id ReplicaID) uint64 {
	for _, known := range n.peerRecoveries {
		if known.id == id {
			return known.number
		}
	}
	return 0
}

// raiseRecoveryNumber uses the wall clock, so that two copies of one disk do not arrive at the same number.
func (r *replica) raiseRecoveryNumber() {
	r.ownRecoveryNumber = max(r.ownRecoveryNumber+1, uint64(max(r.worker.host.scheduler.getWallTime().UnixMilli(), 0)))
}

// sendPoll takes the nonce 0 for a poll that is no part of a recovery.
func (r *replica) sendPoll(to ReplicaID, nonce uint64) {
	m := &poll{nonce: nonce}
	if nonce != 0 {
		m.recoveryNumber = r.ownRecoveryNumber
	}
	r.send(to, m)
}

func (r *replica) sendPollReply(to ReplicaID, reply *pollReply) {
	if reply.nonce != 0 {
		reply.recoveryNumbers = r.recoveryNumbers
	}
	r.send(to, reply)
}

func (r *replica) recordPeerRecovery(notice recoveryNotice) {
	if notice.id == r.id || notice.number <= r.getPeerRecoveryNumber(notice.id) {
		return
	}
	r.peerRecoveries = append(slices.DeleteFunc(r.peerRecoveries, func(known recoveryNotice) bool { return known.id == notice.id }), notice)
	r.saveRecord()
	if r.leadership != nil {
		r.leadership.recoveryNumbersChangedAt = r.worker.now
	}
}

// forgetRemovedPeers keeps a replica that neither configuration has, since both may precede its addition.
func (n *recoveryNumbers) forgetRemovedPeers(previous, next *configuration) {
	n.peerRecoveries = slices.DeleteFunc(n.peerRecoveries, func(known recoveryNotice) bool {
		return previous.isMember(known.id) && !next.isMember(known.id)
	})
}

// checkRecoveryNumber reports whether from has not run on another copy of its disk, and otherwise tells it so.
func (r *replica) checkRecoveryNumber(from ReplicaID, number uint64) bool {
	known := r.getPeerRecoveryNumber(from)
	if number < known {
		r.send(from, &recoveryNotice{from, known})
	}
	return number >= known
}

// hasRecoveryNumber reports whether the RejectHint of m, which Raft leaves unused, is the sender's recovery number.
func hasRecoveryNumber(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp, pb.MsgHeartbeatResp:
		return true
	}
	return m.GetType() == pb.MsgAppResp && !m.GetReject()
}

// sendRecoveryNumbers precedes each heartbeat to a learner, or to a voter that may lack a number.
func (r *replica) sendRecoveryNumbers(to ReplicaID) {
	for _, notice := range append(slices.Clip(r.peerRecoveries), recoveryNotice{r.id, r.ownRecoveryNumber}) {
		if notice.id != to && notice.number != 0 && r.configuration.isMember(notice.id) {
			r.send(to, &notice)
		}
	}
}

func (r *replica) handleRecoveryNotice(notice *recoveryNotice) {
	if notice.id != r.id {
		r.recordPeerRecovery(*notice)
		return
	}
	r.handleReady()
	if r.isClosed || notice.number <= r.ownRecoveryNumber {
		return
	}
	r.logger.Warn("a peer has seen a later run of this replica, so the disk is old", "recovery_number", r.ownRecoveryNumber, "seen_number", notice.number)
	r.ownRecoveryNumber = notice.number
	r.restartRecovery()
}
