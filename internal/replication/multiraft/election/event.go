package election

// Event is an input of Machine.Step.
type Event interface{ isEvent() }

// Bootstrap says that the replica is a first member of a new group. It precedes Start.
type Bootstrap struct{}

// Start says that the replica has joined Raft.
type Start struct{ IsSoleVoter, IsFirstVoter bool }

// Tick is one timing.TickInterval of a follower, before its TimerTick.
type Tick struct{}

// TimerTick advances the election timer. The caller omits it while an election could not finish.
type TimerTick struct{}

// LeaderMessage is an append or a heartbeat of the current term or a later one.
type LeaderMessage struct{}

// LeaderChange says that Raft's term or leader has changed. Leader is 0 if none is known.
type LeaderChange struct {
	Leader    uint64
	IsNewTerm bool
	// HasSteppedDown is true if the replica was the leader, and has voted for no successor.
	HasSteppedDown bool
}

// LeaderTermination says that the leader's process has ended.
type LeaderTermination struct{}

// LeaseEnd says that Raft has forgotten its leader. The replica campaigns after DelayTicks plus the delay of its rank.
type LeaseEnd struct{ DelayTicks int64 }

// Campaign says that the replica is due to send pre-votes. It does so only if IsElectable.
type Campaign struct{ IsElectable bool }

// PreferredPreVote is a pre-vote of a candidate that has an equal log and a lower rank. Each would grant the other's, and split the vote.
type PreferredPreVote struct{}

// ShorterLog says that a peer may lack the replica's last entry, so the replica may be the only one that can win.
type ShorterLog struct{}

// RejectedPreVote says that the replica has adopted the higher term of a rejection. That term need not have a candidate,
// since a recovering replica takes one for itself, so no vote timeout applies. The delays have preceded the pre-vote.
type RejectedPreVote struct{}

// ForcedTransfer says that the replica has sent or obeyed a request to campaign without the leader's last entries. That leader denies
// its vote, so the election may need the slowest voter. For ElectionTicks, neither starts another, which would discard that vote.
type ForcedTransfer struct {
	IsSender      bool
	ElectionTicks int64
}

func (Bootstrap) isEvent()         {}
func (Start) isEvent()             {}
func (Tick) isEvent()              {}
func (TimerTick) isEvent()         {}
func (LeaderMessage) isEvent()     {}
func (LeaderChange) isEvent()      {}
func (LeaderTermination) isEvent() {}
func (LeaseEnd) isEvent()          {}
func (Campaign) isEvent()          {}
func (PreferredPreVote) isEvent()  {}
func (ShorterLog) isEvent()        {}
func (RejectedPreVote) isEvent()   {}
func (ForcedTransfer) isEvent()    {}

// View is the replica's state. It is an interface because most events need none of it.
type View interface {
	GetTick() int64
	// GetLeader returns Raft's leader, or 0.
	GetLeader() uint64
	// GetRank returns the replica's index among the voters other than excludedLeader, by preference, or -1.
	GetRank(excludedLeader uint64) int64
	GetVoterCount() int64
	// IsLeaderNodeHeard reports whether any packet of the leader's node has arrived within timing.LeaseTicks.
	IsLeaderNodeHeard() bool
	// IsImpaired is true if the replica is damaged, restores a snapshot, or is on a node that is draining or unhealthy.
	IsImpaired() bool
	IsDiskSlow() bool
	IsDiskStalled() bool
	// CanServeAtOnce is true if the state machine is open, and the node does not avoid leadership.
	CanServeAtOnce() bool
}

// Action is what the replica must do after an Event.
type Action uint8

const (
	// NoAction requires nothing.
	NoAction Action = iota
	// StartCampaign requires the Event Campaign, and Raft's pre-votes.
	StartCampaign
	// ForgetLeader requires Raft to forget its leader, and then the Event LeaseEnd without a delay.
	ForgetLeader
)
