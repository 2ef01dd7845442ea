package transfer

import (
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/membership"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/timing"
)

// probeRound holds the probes since the leader last had no candidate.
type probeRound struct {
	startTick int64
	// nextProbeTicks has a key for each candidate, and expiryTicks for each candidate and voter that have exchanged a probe.
	nextProbeTicks map[membership.ReplicaID]int64
	expiryTicks    map[[2]membership.ReplicaID]int64
}

func newProbeRound(tick int64) *probeRound {
	return &probeRound{startTick: tick, nextProbeTicks: map[membership.ReplicaID]int64{}, expiryTicks: map[[2]membership.ReplicaID]int64{}}
}

func (r *probeRound) listDueProbes(candidates []*Voter, tick int64) (due []membership.ReplicaID) {
	for _, candidate := range candidates {
		if tick >= r.nextProbeTicks[candidate.ID] {
			r.nextProbeTicks[candidate.ID], due = tick+timing.ProbeRetryTicks, append(due, candidate.ID)
		}
	}
	return due
}

func (r *probeRound) addResult(result ProbeResult, tick int64) {
	if result.RequestTick >= r.startTick {
		r.expiryTicks[[2]membership.ReplicaID{result.Candidate, result.Voter}] = tick + timing.ProgressTicks
	}
}

// isEligible reports whether candidate has exchanged a probe with a quorum that would vote for it.
func (r *probeRound) isEligible(candidate *Voter, isForced bool, view *View) bool {
	hasAnswered := func(id membership.ReplicaID) bool {
		return view.Tick < r.expiryTicks[[2]membership.ReplicaID{candidate.ID, id}]
	}
	// Any result shows the candidate's own sync.
	hasSynced := slices.ContainsFunc(view.Configuration.Members, hasAnswered)
	return view.hasQuorum(!isForced && hasAnswered(view.Leader), func(voter *Voter) bool {
		return voter == candidate && hasSynced || hasAnswered(voter.ID) && (!isForced || canVoteFor(voter, candidate, view))
	})
}

// linkMonitor finds the voters that answer heartbeats but no link checks.
type linkMonitor struct{ unanswered []linkCheck }

type linkCheck struct {
	voter membership.ReplicaID
	// timeoutTick follows the first attempt by timing.LinkTimeoutTicks.
	timeoutTick, retryTick int64
}

// update returns the voters that are due for a link check. A check ends without a result if its voter is down or its network is busy.
func (m *linkMonitor) update(isDue bool, view *View) (due []membership.ReplicaID) {
	m.unanswered = slices.DeleteFunc(m.unanswered, func(check linkCheck) bool {
		voter := view.findVoter(check.voter)
		return voter == nil || !voter.IsLive || view.Network.IsDelivering(voter.ID)
	})
	for _, voter := range view.Voters {
		if isDue && voter.IsLive && !slices.ContainsFunc(m.unanswered, func(check linkCheck) bool { return check.voter == voter.ID }) {
			m.unanswered = append(m.unanswered, linkCheck{voter: voter.ID, timeoutTick: view.Tick + timing.LinkTimeoutTicks})
		}
	}
	for index := range m.unanswered {
		if check := &m.unanswered[index]; view.Tick >= check.retryTick {
			check.retryTick, due = view.Tick+timing.ProbeRetryTicks, append(due, check.voter)
		}
	}
	return due
}

func (m *linkMonitor) addReply(voter membership.ReplicaID) {
	m.unanswered = slices.DeleteFunc(m.unanswered, func(check linkCheck) bool { return check.voter == voter })
}

// hasQuorum is false if every quorum has a voter whose link check has timed out.
func (m *linkMonitor) hasQuorum(view *View) bool {
	return len(m.unanswered) == 0 || view.hasQuorum(true, func(voter *Voter) bool {
		return !slices.ContainsFunc(m.unanswered, func(check linkCheck) bool { return check.voter == voter.ID && view.Tick >= check.timeoutTick })
	})
}
