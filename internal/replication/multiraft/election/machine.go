package election

import (
	"math/rand/v2"

	"github.com/fourwinds-freight/rootdiff/internal/base/invariants"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/timing"
)

// maxVoteDoublings bounds the doublings of timing.VoteTimeoutTicks, one for each term that ends without a leader.
// They let an election outlast a slow fsync.
const maxVoteDoublings = 3

// State is the replica's part in the current election.
//
//	Waiting ─► Bootstrapping ─► Waiting ─► Campaigning ◄─► PreVoteAbandoned
//	any ─► LeaderKnown ─► Waiting or Campaigning
type State uint8

const (
	// Waiting knows no leader, and has not campaigned since it knew one.
	Waiting State = iota
	// Bootstrapping lasts from Bootstrap until Start.
	Bootstrapping
	// Campaigning has sent pre-votes since it last knew a leader.
	Campaigning
	// PreVoteAbandoned ignores the grants of its pre-votes until its next campaign.
	PreVoteAbandoned
	// LeaderKnown is a follower with a leader, or the leader.
	LeaderKnown
)

// Machine is the election state of one replica. It is not safe for concurrent use.
type Machine struct {
	random *rand.Rand
	state  State
	// silentTicks counts from the latest message of a leader.
	silentTicks int64
	// A campaign is due when elapsedTicks reaches timeoutTicks, but not before earliestCampaignTick.
	elapsedTicks, timeoutTicks, earliestCampaignTick int64
	// lastLeader is the latest known leader, which does not count for the rank.
	lastLeader          uint64
	leaderlessTermCount int
	// The last messages of terminatedLeader may arrive until terminatedUntilTick.
	terminatedLeader    uint64
	terminatedUntilTick int64
	// mayBeOnlyElectable is true from ShorterLog until the next leader is known.
	mayBeOnlyElectable bool
}

// NewMachine returns a machine in the state Waiting.
func NewMachine(random *rand.Rand) *Machine { return &Machine{random: random} }

// GetState returns the current state.
func (m *Machine) GetState() State { return m.state }

// GetSilentTicks returns the ticks since the latest message of a leader.
func (m *Machine) GetSilentTicks() int64 { return m.silentTicks }

// IsLeaderTerminated reports whether Raft follows a leader because of the last messages of a process that has ended.
func (m *Machine) IsLeaderTerminated(view View) bool {
	return view.GetTick() < m.terminatedUntilTick && view.GetLeader() == m.terminatedLeader
}

// HasLeaseExpired reports whether a follower may vote for another candidate than its leader.
func (m *Machine) HasLeaseExpired(view View) bool {
	return m.silentTicks >= timing.LeaseTicks || m.IsLeaderTerminated(view)
}

// Step is the transition function. Nothing else changes the machine.
func (m *Machine) Step(event Event, view View) Action {
	previous := m.state
	action := m.handleEvent(event, view)
	if invariants.Enabled {
		invariants.Assertf(m.state != PreVoteAbandoned || previous == Campaigning || previous == PreVoteAbandoned,
			"state %d abandons a pre-vote at %T", previous, event)
		invariants.Assertf(m.state != Bootstrapping || previous == Waiting && event == Bootstrap{} || previous == Bootstrapping,
			"state %d bootstraps at %T", previous, event)
		invariants.Assertf(m.state != LeaderKnown || m.leaderlessTermCount == 0, "%d leaderless terms beside a leader", m.leaderlessTermCount)
	}
	return action
}

func (m *Machine) handleEvent(event Event, view View) Action {
	switch event := event.(type) {
	case LeaderMessage:
		m.silentTicks, m.elapsedTicks = 0, 0
	case Tick:
		m.silentTicks++
	case TimerTick:
		return m.advanceTimer(view)
	case Bootstrap:
		m.state = Bootstrapping
	case Start:
		return m.handleStart(event, view)
	case LeaderChange:
		m.handleLeaderChange(event, view)
	case LeaderTermination:
		m.terminatedLeader, m.terminatedUntilTick = view.GetLeader(), view.GetTick()+timing.LeaseTicks
		return ForgetLeader
	case LeaseEnd:
		if m.setTimer(event.DelayTicks, view); m.timeoutTicks == 0 && view.CanServeAtOnce() {
			return StartCampaign
		}
	case Campaign:
		m.elapsedTicks, m.timeoutTicks = 0, timing.PreVoteRetryTicks+m.random.Int64N(timing.PreVoteRetryTicks)
		if event.IsElectable {
			m.state = Campaigning
		}
	case PreferredPreVote:
		if m.state == Campaigning {
			m.state = PreVoteAbandoned
		}
	case ShorterLog:
		m.mayBeOnlyElectable = true
		// Without the terminated leader, the other of three voters cannot win. Waiting for the delay of the rank would be in vain.
		hasLostLeader := m.state == Waiting && m.leaderlessTermCount == 0 && view.GetTick() < m.terminatedUntilTick
		if hasLostLeader && view.GetVoterCount() == 3 && view.CanServeAtOnce() {
			return StartCampaign
		}
	case RejectedPreVote:
		m.elapsedTicks, m.timeoutTicks = timing.ImpairedDelayTicks, 1
	case ForcedTransfer:
		if event.IsSender {
			m.earliestCampaignTick = view.GetTick() + event.ElectionTicks
		} else {
			m.setTimer(event.ElectionTicks, view)
		}
	}
	return NoAction
}

// setTimer schedules a campaign after baseTicks plus the delay of the replica's rank.
func (m *Machine) setTimer(baseTicks int64, view View) {
	m.elapsedTicks, m.timeoutTicks = 0, baseTicks
	if rank := view.GetRank(m.lastLeader); rank > 0 {
		m.timeoutTicks += rank*timing.RankDelayTicks + m.random.Int64N(2)
	}
}

func (m *Machine) handleStart(start Start, view View) Action {
	isBootstrapping := m.state == Bootstrapping
	m.state = Waiting
	switch {
	case start.IsSoleVoter, isBootstrapping && start.IsFirstVoter:
		return StartCampaign
	case isBootstrapping:
		m.setTimer(timing.BootstrapTimeoutTicks, view)
	default:
		// There may be no leader to wait for, and a pre-vote does not disturb one. Peers that
		// are still polling would drop it, and finish within a tick of this replica.
		m.setTimer(timing.HeartbeatTicks, view)
	}
	return NoAction
}

func (m *Machine) handleLeaderChange(change LeaderChange, view View) {
	if change.Leader != 0 {
		m.state, m.lastLeader, m.leaderlessTermCount, m.silentTicks, m.mayBeOnlyElectable = LeaderKnown, change.Leader, 0, 0, false
		m.setTimer(timing.ElectionTimeoutTicks, view)
		return
	}
	if m.state == LeaderKnown {
		m.state = Waiting
	}
	switch {
	case change.HasSteppedDown:
		m.elapsedTicks, m.timeoutTicks = 0, 1
	case change.IsNewTerm:
		timeout := int64(timing.VoteTimeoutTicks) << min(m.leaderlessTermCount, maxVoteDoublings)
		m.setTimer(timeout+m.random.Int64N(timeout/2), view)
		m.leaderlessTermCount++
	}
}

func (m *Machine) advanceTimer(view View) Action {
	if m.IsLeaderTerminated(view) {
		return ForgetLeader
	}
	m.elapsedTicks++
	isDue := m.elapsedTicks >= m.timeoutTicks && m.elapsedTicks >= m.timeoutTicks+m.getExtraDelay(view) && view.GetTick() >= m.earliestCampaignTick
	if isDue && !m.isLeaderAlive(view) && !view.IsDiskStalled() {
		return StartCampaign
	}
	return NoAction
}

// getExtraDelay returns the ticks for which the replica leaves the election to better candidates.
func (m *Machine) getExtraDelay(view View) int64 {
	lastRankTicks := (view.GetVoterCount() - 1) * timing.RankDelayTicks
	isFirstRound := (m.state == Waiting || m.state == LeaderKnown) && m.leaderlessTermCount == 0
	switch isImpaired := view.IsImpaired(); {
	case isImpaired && m.mayBeOnlyElectable:
		return min(lastRankTicks, timing.ImpairedDelayTicks)
	case isImpaired:
		return timing.ImpairedDelayTicks
	case view.IsDiskSlow() && isFirstRound: // All replicas may share the slow storage.
		return lastRankTicks
	}
	return 0
}

// isLeaderAlive reports whether the leader was heard within the lease, or its node is heard and the group's own messages are merely late.
func (m *Machine) isLeaderAlive(view View) bool {
	return view.GetLeader() != 0 && (m.silentTicks < timing.LeaseTicks || m.silentTicks < timing.BusyLeaderTimeoutTicks && view.IsLeaderNodeHeard())
}
