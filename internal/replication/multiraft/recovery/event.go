package recovery

import "time"

// Event is an input of Machine.Step.
type Event interface{ isEvent() }

// Rollback says that the log lacks entries that the replica has acknowledged.
type Rollback struct{}

// Tick is one interval of the caller's timer. A Proven machine needs none.
type Tick struct {
	// SilentTicks counts from the latest message of a leader.
	SilentTicks int64
}

// Answer is the reply to a poll. The caller has already adopted its committed configuration.
type Answer[ID ~uint64] struct {
	From  ID
	Nonce uint64
	// IsAddressee is false if the node of From has answered without that replica. Only Term counts then.
	IsAddressee           bool
	Term                  uint64
	LastEntry             EntryID
	PendingConfigurations []Configuration[ID]
}

// Append says that View.LastEntry may have advanced. Only a machine that IsCatchingUp needs it.
type Append struct{}

// Confirmation is an operator's declaration that the disk is current. The answers so far still count; a second
// Confirmation also skips the entries that they require.
type Confirmation struct {
	// WallTime gives a sole voter its next term. It has no part in any decision.
	WallTime time.Time
}

// Notice says that a replica, which may be the machine's own, has started the recovery with a number.
type Notice[ID ~uint64] struct {
	ID     ID
	Number uint64
}

// Removal says that a peer has left the configuration.
type Removal[ID ~uint64] struct{ ID ID }

func (Rollback) isEvent()     {}
func (Tick) isEvent()         {}
func (Answer[ID]) isEvent()   {}
func (Append) isEvent()       {}
func (Confirmation) isEvent() {}
func (Notice[ID]) isEvent()   {}
func (Removal[ID]) isEvent()  {}

// Configuration is the voters that a log entry establishes, with both halves of a joint configuration.
type Configuration[ID ~uint64] struct {
	Entry  EntryID
	Voters []ID
}

// View is the replica's Raft state at an Event.
type View[ID ~uint64] struct {
	Term      uint64
	LastEntry EntryID
	// CanContinueAlone is true if the replica can commit without any peer, so that none could refuse an earlier copy of its disk.
	CanContinueAlone bool
	// Configuration is the latest that is known to be committed, and PendingConfigurations are the later ones in the log.
	Configuration         Configuration[ID]
	PendingConfigurations []Configuration[ID]
}

// Output is what the replica must do after an Event. Its next message waits until the writes are durable, unless that is a poll.
type Output[ID ~uint64] struct {
	// MustLeaveRaft stops the replica's Raft node, which may start again once CanJoinRaft.
	MustLeaveRaft bool
	// Term, unless 0, is the term to store with a vote for the replica itself.
	Term uint64
	// MustSaveRecord stores GetRecord, atomically with Term.
	MustSaveRecord bool
	// Polls are the replicas to poll with GetNonce.
	Polls []ID
	// MustPollAllNodes adds every other node that may know a newer configuration.
	MustPollAllNodes bool
}
