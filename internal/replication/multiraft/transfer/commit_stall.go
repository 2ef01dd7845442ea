package transfer

import (
	"cmp"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/timing"
)

// commitMonitor holds the commit index that the leader had at tick, and for how many ticks it had it beside a possible successor.
type commitMonitor struct {
	index                uint64
	tick, stallTickCount int64
}

func (m *commitMonitor) update(view *View) {
	switch {
	case m.tick == 0 || view.CommitIndex != m.index || view.CommitIndex == view.LastIndex:
		m.stallTickCount = 0
	// Heartbeats can fill a large packet too. The followers are then live only intermittently, which must not restart the count.
	case findSuccessor(view) != nil:
		m.stallTickCount += view.Tick - m.tick
	}
	m.index, m.tick = view.CommitIndex, view.Tick
}

func (m *commitMonitor) isStalled(view *View) bool {
	if view.CommitIndex != m.index || m.stallTickCount < timing.ProgressTicks {
		return false
	}
	isEntryInTransit := func(voter Voter) bool {
		return voter.MatchIndex <= view.CommitIndex && view.Network.IsDelivering(voter.ID)
	}
	return m.stallTickCount >= timing.SlowCommitTicks || !slices.ContainsFunc(view.Voters, isEntryInTransit)
}

// hasKnownLog reports whether voter can vote, and MatchIndex describes its log. After a commit failure
// its log is longer, until it has an entry of this term.
func hasKnownLog(voter *Voter, view *View) bool {
	return voter.IsLive && !voter.IsRestoring && (!voter.HasCommitFailure || voter.MatchIndex >= view.FirstIndex)
}

func canVoteFor(voter, candidate *Voter, view *View) bool {
	return hasKnownLog(voter, view) && voter.MatchIndex <= candidate.MatchIndex
}

func canSucceed(voter *Voter, view *View) bool {
	return hasKnownLog(voter, view) && voter.Impairment != Damaged
}

func hasSuccessorWithoutCommitFailure(view *View) bool {
	return slices.ContainsFunc(view.Voters, func(voter Voter) bool { return canSucceed(&voter, view) && !voter.HasCommitFailure })
}

// findSuccessor returns the best of the voters with the longest log, if it can win without the leader's vote. It also
// returns nil if the next entry has reached a quorum, and waits only for the leader's disk.
func findSuccessor(view *View) (successor *Voter) {
	for index := range view.Voters {
		voter := &view.Voters[index]
		if canSucceed(voter, view) && (successor == nil || cmp.Or(cmp.Compare(successor.MatchIndex, voter.MatchIndex), compareSuccessors(voter, successor)) < 0) {
			successor = voter
		}
	}
	canWin := successor != nil && view.hasQuorum(false, func(voter *Voter) bool { return canVoteFor(voter, successor, view) })
	if !canWin || view.hasQuorum(true, func(voter *Voter) bool { return voter.MatchIndex > view.CommitIndex }) {
		return nil
	}
	return successor
}

// compareSuccessors sorts a voter with a commit failure last, whatever the other's impairment. It reverses the
// ranks of equally impaired voters, so that a series of failures ends at the one that placement prefers.
func compareSuccessors(a, b *Voter) int {
	if a.Impairment == b.Impairment && a.Impairment != Unimpaired {
		return cmp.Or(compareCommitFailures(a, b), cmp.Compare(b.Rank, a.Rank))
	}
	return cmp.Or(compareCommitFailures(a, b), compareVoters(a, b))
}
