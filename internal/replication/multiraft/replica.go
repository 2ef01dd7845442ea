package multiraft

import (
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/base/invariants"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/election"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/recovery"
	"github.com/fourwinds-freight/rootdiff/internal/replication/transport"
	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
)

// Flow control, per group.
const (
	maxAppendBytes      = 256 << 10
	maxInflightBytes    = 2 << 20
	maxInflightMessages = 256
)

// raftLogger drops Raft's messages, which name neither group nor node. It still panics.
var raftLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// replica is one member of a group. Only its worker uses it.
//
// Its state has three parts. recovery says how far the disk is trusted. The
// machineState says whether entries are applied, which only machineOpen does. Raft's role exists only
// while node is set, and leadership only while that role is leader.
type replica struct {
	worker *worker
	slot   *groupSlot
	group  *Group
	log    *raftlog.Group
	logger *slog.Logger
	replicaRecord

	// node is nil while the replica takes no part in Raft: before a new machine is
	// open, while it polls, and while its log is replaced by a snapshot. Call it through getNode.
	node     *raft.RawNode
	fastPath fastPath
	// nodeGeneration changes when node stops, which invalidates work in flight for it.
	nodeGeneration uint64
	// prefetchedRound is the worker's roundNumber at the last prefetch.
	prefetchedRound uint64
	isDirty         bool
	isClosed        bool
	isServing       bool
	// isAnsweringHeartbeat is true while Raft steps a MsgHeartbeatResp, for each of which it reads
	// a probe's entries again. A node that was paused sends seconds of those at once.
	isAnsweringHeartbeat bool

	// These follow Raft as of the latest Ready, or the fast path, so they cover every message sent.
	term, vote, commitIndex uint64
	lastEntry               entryID
	leader                  ReplicaID
	// leadership is non-nil while Raft is the leader.
	leadership *leadership

	// lastWrite is the latest write that is not yet durable, or nil.
	lastWrite                 *pendingWrite
	durableConfigurationIndex uint64
	// The entries up to durableIndex are durable. logVersion changes when entries are replaced. Both are valid while node is set.
	durableIndex, logVersion uint64

	applyState
	releaseState
	election *election.Machine
	followerState
	readState
	recovery *recovery.Machine[ReplicaID]
}

func newReplica(w *worker, slot *groupSlot, record replicaRecord) *replica {
	r := &replica{
		worker: w, slot: slot, replicaRecord: record, log: w.host.config.Log.GetGroup(slot.id),
		logger:   w.host.config.Logger.With("group", slot.id, "replica", uint64(record.id)),
		recovery: recovery.NewMachine(record.id, record.recoveryRecord, w.random), election: election.NewMachine(w.random),
	}
	r.group = &Group{id: slot.id, worker: w, replica: r}
	r.group.configuration.Store(record.configuration)
	// A random start keeps a reply meant for an earlier process from confirming a read.
	r.lastReadID = w.random.Uint64() >> 2
	if record.isDiverged {
		r.damage = errors.New("its digest differed from a majority's")
	}
	r.publishStatus()
	return r
}

// startNodeIfPossible joins Raft. It waits for all writes, because a new RawNode
// treats everything in the log as durable.
func (r *replica) startNodeIfPossible() {
	if r.node != nil || r.isClosed || r.lastWrite != nil || !r.recovery.CanJoinRaft() || r.machineState == machineOpening {
		return
	}
	// The machine may be ahead of the durable commit index. That does not make the
	// log's entries up to there committed: the machine may come from a snapshot.
	r.appliedIndex, r.durableIndex = r.commitIndex, r.lastEntry.index
	r.releaseState = releaseState{releasedIndex: r.commitIndex}
	r.scheduleReplay()
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(r.id), Storage: raftStorage{r.log, r}, Applied: r.appliedIndex, Logger: raftLogger,
		HeartbeatTick: 1, ElectionTick: checkQuorumHeartbeats,
		PreVote: true, CheckQuorum: true, AsyncStorageWrites: true, StepDownOnRemoval: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
	})
	if err != nil {
		r.worker.host.fail(fmt.Errorf("group %d: start Raft: %w", r.slot.id, err))
		return
	}
	r.node = node
	r.markDirty()
	r.applyCommittedConfigurations()
	r.finishRecoveryIfCaughtUp()
	r.stepElection(election.Start{IsSoleVoter: r.configuration.IsSoleVoter(r.id), IsFirstVoter: r.configuration.Voters[0] == r.id})
}

// stopNode leaves Raft. For peers it is the same as a crash.
func (r *replica) stopNode() {
	r.node, r.leader, r.fastPath, r.releaseState = nil, 0, fastPath{}, releaseState{}
	r.nodeGeneration++
	r.endLeadership()
	r.publishStatus()
}

func (r *replica) close() {
	r.isClosed = true
	r.stopNode()
	r.closeMachine()
	r.failReads(ErrClosed)
	r.group.standby.close()
}

func (r *replica) markDirty() {
	if !r.isDirty {
		r.isDirty = true
		r.worker.dirtyReplicas = append(r.worker.dirtyReplicas, r)
	}
}

// step ignores Raft's errors, which only say that a message was dropped.
func (r *replica) step(m *pb.Message) {
	_ = r.getNode().Step(m)
	r.markDirty()
}

func (r *replica) send(to ReplicaID, body messageBody) {
	r.worker.send(transport.Control, message{group: r.slot.id, from: r.id, to: to, recoveryNumber: r.recoveryRecord.Number, body: body})
}

func (r *replica) sendRaftMessage(m *pb.Message) {
	class := transport.Control
	if m.GetType() == pb.MsgApp {
		class = transport.Bulk
	}
	if invariants.Enabled {
		r.assertDiskProof(m)
	}
	envelope := message{group: r.slot.id, from: r.id, to: ReplicaID(m.GetTo()), recoveryNumber: r.recoveryRecord.Number, body: raftMessage{m}}
	// Only a heartbeat commits entries without comparing their terms.
	if m.GetType() == pb.MsgHeartbeat {
		envelope.receiverRecoveryNumber = r.recovery.GetNumber(envelope.to)
	}
	r.worker.send(class, envelope)
}

func (r *replica) handleMessage(m message) {
	if !r.checkRecoveryNumber(m) {
		return
	}
	switch body := m.body.(type) {
	case raftMessage:
		if r.node != nil {
			r.handleRaftMessage(m.from, body.Message)
		}
	case *heartbeat:
		r.handleHeartbeat(m.from, body)
	case *heartbeatReply:
		r.handleHeartbeatReply(m.from, body)
	case campaignRequest:
		if r.node != nil && r.recovery.IsProven() {
			request := &pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(uint64(m.from)), To: new(uint64(r.id)), Term: &body.term}
			r.stepTermChange(request, election.ForcedTransfer{ElectionTicks: body.electionTicks})
		}
	case commitNotice:
		r.handleCommitNotice(m.from, body)
	case leadershipCheck:
		r.handleLeadershipCheck(m.from, body)
	case probe:
		r.handleProbe(m.from, body)
	case absent:
		if p := r.findPeer(m.from); p != nil {
			p.isAbsent = true
		}
	case *poll:
		r.handlePoll(m.from, body)
	case recoveryNotice:
		r.handleRecoveryNotice(recovery.Notice[ReplicaID](body))
	case *pollReply:
		r.handlePollReply(m.from, body)
	case *createReply:
		r.handleCreateReply(m.from, body)
	}
}

func (r *replica) handleRaftMessage(from ReplicaID, m *pb.Message) {
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat:
		if m.GetTerm() < r.term {
			break
		}
		if m.GetType() == pb.MsgHeartbeat && m.GetCommit() > r.lastEntry.index {
			r.handleLostEntries(m.GetCommit())
			return
		}
		r.stepElection(election.LeaderMessage{})
	case pb.MsgPreVote, pb.MsgVote:
		if !r.prepareVote(from, m) {
			return
		}
	case pb.MsgPreVoteResp:
		if r.election.GetState() == election.PreVoteAbandoned && !m.GetReject() {
			return
		}
		if m.GetReject() && m.GetTerm() > r.term {
			r.stepTermChange(m, election.RejectedPreVote{})
			return
		}
	case pb.MsgVoteResp:
		// Raft would lead before its own term is durable. After a crash it could then
		// win the same term again, with a different log.
		r.respondWhenDurable([]*pb.Message{m})
		return
	case pb.MsgTimeoutNow:
		if !r.recovery.IsProven() {
			return
		}
	case pb.MsgHeartbeatResp, pb.MsgAppResp:
		if m.GetType() == pb.MsgAppResp && (r.deferAcknowledgement(m) || r.isRejectionOfMatchedEntry(from, m)) {
			return
		}
	case pb.MsgReadIndex:
		// A former leader would forward the request as its own, and perhaps from an unproven disk.
		if r.leadership == nil || !r.canConfirmReads() {
			return
		}
	}
	if r.handleOnFastPath(from, m) {
		r.worker.isRaftMessageRetained = false
		return
	}
	r.leaveFastPath()
	r.isAnsweringHeartbeat = m.GetType() == pb.MsgHeartbeatResp
	if r.leadership != nil && (r.isAnsweringHeartbeat || m.GetType() == pb.MsgAppResp && m.GetReject()) {
		r.leadership.isProbing = true
	}
	r.step(m)
	r.isAnsweringHeartbeat = false
}
