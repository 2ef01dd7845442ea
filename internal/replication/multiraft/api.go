package multiraft

import (
	"context"
	"errors"
	"io"
	"math"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/membership"
)

// GroupID names a Raft group: a shard index, or MetadataGroup.
type GroupID = uint32

// MetadataGroup is the group that replicates cluster metadata.
const MetadataGroup GroupID = math.MaxUint32

type (
	// NodeID names a node. Valid values are 1 to MaxNodeID.
	NodeID = membership.NodeID
	// ReplicaID is the Raft ID of one incarnation of a group's replica.
	ReplicaID = membership.ReplicaID
)

// MaxNodeID is the highest valid NodeID.
const MaxNodeID = membership.MaxNodeID

var (
	// ErrNoLeader means that no leader confirmed a read in time. Retry on another replica.
	ErrNoLeader = errors.New("no leader confirmed the read")
	// ErrDamaged, when wrapped by a StateMachine or MachineFactory error, has the replica rebuilt.
	ErrDamaged = errors.New("replica is damaged")
	// ErrClosed means that the host or the replica is closed.
	ErrClosed = errors.New("replica is closed")
)

// Proposal is one log entry that a StateMachine proposes.
type Proposal struct {
	// Data is the entry's payload; empty means that there is nothing to
	// propose. It must not be modified afterwards.
	Data []byte
	// Context is passed back in Entry.Context on the proposing replica.
	Context any
}

// Entry is a committed log entry.
type Entry struct {
	Term, Index uint64
	// Data is nil for Raft's own entries. It is immutable and may be retained.
	Data []byte
	// Context is the Proposal's on the proposing replica, and nil elsewhere.
	Context any
}

// WakeAtOnce is the wakeAfter of a full proposal, after which the next one does not wait for the batch window.
const WakeAtOnce = time.Nanosecond

// StateMachine is the replicated state of one group on one node.
type StateMachine interface {
	// TakeProposal is called between SetLeader(true) and SetLeader(false): once
	// directly after SetLeader(true), after Group.Wake, and when a positive
	// wakeAfter from the previous call has passed, or up to 100 ms before the end
	// of one of 400 ms or more. The host delays the call by
	// its batch window and while too much is uncommitted. A machine that has
	// more than fits in one proposal returns WakeAtOnce. It runs on a Raft worker,
	// so it must not block, and it may run concurrently with Apply.
	TakeProposal(now time.Time) (proposal Proposal, wakeAfter time.Duration)
	// Apply receives every committed entry after GetDurableIndex, in order. The
	// slice is not valid after the call. An error that wraps ErrDamaged has the
	// replica rebuilt; any other error is fatal to the node.
	Apply(entries []Entry) error
	// SetLeader is serialised with Apply. True follows the application of this
	// term's first entry. False means that every proposal that is not yet applied
	// has an unknown outcome. Calls alternate, and false precedes Close.
	SetLeader(isLeader bool)
	// GetDurableIndex returns the index from which the machine would restart;
	// 0 for a new machine. It is cheap and safe for concurrent use.
	GetDurableIndex() uint64
	// RequestFlush is serialised with Apply. It asks the machine to make its
	// applied state durable soon, so that GetDurableIndex reaches the index of the
	// last applied entry, even if that is one of Raft's own.
	RequestFlush()
	// WriteSnapshot writes the state at the returned index, which is at least
	// GetDurableIndex at the time of the call. It runs concurrently with Apply
	// and returns when a write to w fails.
	WriteSnapshot(w io.Writer) (index uint64, err error)
	// GetLatestDigest returns a recent digest of the state and the index at which
	// it was computed; index 0 means none. It is safe for concurrent use.
	GetLatestDigest() (index uint64, digest [32]byte)
	// GetDigest returns the digest computed at exactly index, if it is still
	// known. It is safe for concurrent use and must not block.
	GetDigest(index uint64) (digest [32]byte, known bool)
	// Close is called once, after every other call has returned.
	Close() error
}

// MachineFactory manages the state machines of a node. Calls for one group are
// serialised; calls for different groups are concurrent.
type MachineFactory interface {
	// Open opens the group's machine, and creates an empty one if there is none.
	// An error that wraps ErrDamaged has the replica rebuilt.
	Open(group *Group) (StateMachine, error)
	// Restore replaces the group's state with the one that the output of WriteSnapshot holds or names,
	// atomically and durably. It changes nothing if a read fails. The machine is closed before and opened
	// after. ctx ends when the replica closes, and not with the sender's connection or leadership.
	// If the replica is damaged, the result must not depend on its old state. Its unflushed entries then leave
	// the log, so Restore fails unless another replica can read what they wrote.
	Restore(ctx context.Context, group GroupID, snapshot io.Reader) error
	// Retire is Destroy for a replica without a verified successor. The next Open finds an empty
	// machine, but the factory keeps what the other replicas may be unable to read.
	Retire(group GroupID) error
	// Destroy durably deletes the state of a closed machine, if there is any. It keeps what Retire has kept.
	Destroy(group GroupID) error
}

// Status describes one replica.
type Status struct {
	// IsLeader is true while the replica is the Raft leader and is serving.
	IsLeader bool
	// Leader is the leader's node, or 0 if it is unknown.
	Leader NodeID
	Term   uint64
	// Serving is true if the replica is initialised, proven and not damaged.
	Serving bool
	// IsLearner is true if the replica would serve if it had a vote. The target of a move is a learner until it has all history.
	IsLearner bool
	// ConfirmedAt is the latest time at which the applied state is known to have
	// been current, or the zero time.
	ConfirmedAt time.Time
	// OldestProposalAge is how long the leader's oldest unapplied proposal has waited, as of its last heartbeat.
	OldestProposalAge time.Duration
	// StalledReason says why a replica is not serving, and whom it waits for.
	StalledReason string
	AppliedIndex  uint64
	// HistoryProblem is the argument of the latest Group.SetHistoryProblem.
	HistoryProblem string
	// IsRepairable is true if the machine is closed for damage, and what remains readable of its state is right.
	IsRepairable bool
	// IsDamaged is true from the report of damage until the state has been replaced. With IsDiverged, that state is wrong.
	IsDamaged, IsDiverged bool
}

// Members is a group's configuration as one replica knows it. Every member is in either Voters or Learners.
type Members struct {
	Voters, Learners []NodeID
	// OutgoingVoters is empty except during the change of voters in a move. A quorum then needs a majority of them too.
	OutgoingVoters []NodeID
	// CaughtUp lists the nodes whose replica is a serving, reachable and nearly
	// current voter. It is set on the leader only, and includes the leader.
	CaughtUp []NodeID
	// CaughtUpLearners is the same for the replicas without a vote.
	CaughtUpLearners []NodeID
}

// Stats is a snapshot of a host's gauges and counters.
type Stats struct {
	GroupCount, LeaderCount, StalledCount int
	BatchWindow                           time.Duration

	ProposalCount, ElectionCount uint64
	// SlowProposalCount is the part of ProposalCount that did not take the fast path.
	SlowProposalCount                uint64
	SnapshotsSent, SnapshotsReceived uint64
	// TruncatedEntryCount leaves out the metadata group.
	TruncatedEntryCount                       uint64
	DamagedReplicaCount, DivergedReplicaCount uint64
}
