package transfer

import "github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/membership"

// Event is an input of Machine.Step.
type Event interface{ isEvent() }

// Heartbeat is one timing.HeartbeatTicks.
type Heartbeat struct {
	// IsLinkCheckDue is true every timing.LinkCheckTicks, at the same time in all groups, so that they share packets.
	IsLinkCheckDue bool
}

// Request makes the leader Avoiding for timing.ProgressTicks, because it is about to stop, lose its vote or replace its state.
type Request struct{}

// ProbeResult says that Candidate and Voter have exchanged the probe that was requested at RequestTick.
type ProbeResult struct {
	Candidate, Voter membership.ReplicaID
	RequestTick      int64
}

// LinkReply is a voter's answer to a link check.
type LinkReply struct{ Voter membership.ReplicaID }

func (Heartbeat) isEvent()   {}
func (Request) isEvent()     {}
func (ProbeResult) isEvent() {}
func (LinkReply) isEvent()   {}

// Impairment orders replicas by how badly they would lead.
type Impairment uint8

const (
	// Unimpaired has no known fault.
	Unimpaired Impairment = iota
	// Stalling has pauses of its process or its log. A follower also reports a commit failure as this.
	Stalling
	// IncompleteHistory serves the current state, but cannot send a snapshot.
	IncompleteHistory
	// Avoiding is draining or unhealthy. A leader also is if its log is slow, it fails its link checks, or it does not serve yet.
	Avoiding
	// LogStalled is a leader whose log has a write older than timing.StalledDiskTicks, or a follower that is Avoiding and Stalling.
	LogStalled
	// Damaged serves nothing.
	Damaged
)

// Voter is the leader's knowledge of another voter.
type Voter struct {
	ID         membership.ReplicaID
	Impairment Impairment
	// Rank is the index in placement's order of preference.
	Rank       int
	MatchIndex uint64
	// IsLive is true if the voter answers heartbeats. IsRestoring is true while it receives or restores a snapshot.
	IsLive, IsRestoring bool
	// CanAppend is false if its disk is exhausted or stalled.
	CanAppend bool
	// IsCaughtUp is true if it serves, has the configuration, and keeps its vote in the next one.
	IsCaughtUp bool
	// IsPreferred is true if placement prefers it to the leader, and nothing postpones that transfer.
	IsPreferred bool
	// HasCommitFailure is true if it has forced a transfer within timing.CommitFailureMemoryTicks.
	HasCommitFailure bool
}

// View is the leader's state at an Event.
type View struct {
	Tick          int64
	Configuration *membership.Configuration
	Leader        membership.ReplicaID
	Impairment    Impairment
	CanAppend     bool
	// HasStalled is true if the leader would report itself as Stalling if it were a follower.
	HasStalled bool
	// FirstIndex is that of the term's first entry.
	FirstIndex, CommitIndex, LastIndex uint64
	Voters                             []Voter
	Network                            Network
}

// Network tells a slow link from one that loses packets.
type Network interface {
	// IsDelivering reports whether the network is busy with the leader's entries for voter.
	IsDelivering(voter membership.ReplicaID) bool
}

// Action is what the leader must do about a transfer.
type Action uint8

const (
	// NoAction requires nothing.
	NoAction Action = iota
	// Start starts Raft's transfer to Output.Target, and pauses proposals.
	Start
	// Abort ends that transfer, and resumes proposals.
	Abort
	// Force asks Output.Target to campaign. It repeats with each heartbeat, since the request can be lost with them.
	Force
)

// Output is what the leader must do after an Event.
type Output struct {
	Action Action
	Target membership.ReplicaID
	// ElectionTicks is how long the election after Force may take.
	ElectionTicks int64
	// Probes are the candidates that must start a probe, and LinkChecks the voters that get a link check.
	Probes, LinkChecks []membership.ReplicaID
}

func (v *View) findVoter(id membership.ReplicaID) *Voter {
	for index := range v.Voters {
		if v.Voters[index].ID == id {
			return &v.Voters[index]
		}
	}
	return nil
}

func (v *View) hasQuorum(countsLeader bool, isCounted func(*Voter) bool) bool {
	return v.Configuration.HasQuorum(func(id membership.ReplicaID) bool {
		voter := v.findVoter(id)
		return id == v.Leader && countsLeader || voter != nil && isCounted(voter)
	})
}
