package transfer

import (
	"cmp"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/invariants"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/timing"
)

// State is the progress of a transfer. A successful one ends the term, and the Machine with it.
//
//	Idle ◄─► Probing ─► Transferring ─► Idle
//	         Probing ◄─► Forcing ─► Idle or Transferring
type State uint8

const (
	// Idle has no candidate.
	Idle State = iota
	// Probing has candidates, and waits for one to become eligible.
	Probing
	// Transferring waits for Raft's transfer.
	Transferring
	// Forcing asks an eligible candidate to campaign.
	Forcing
)

// Machine is the transfer state of one term as the leader. Its zero value is Idle. It is not safe for concurrent use.
type Machine struct {
	state State
	// round is nil while Idle or Transferring.
	round *probeRound
	// timeoutTick ends Transferring. Only an impaired leader starts a transfer before retryTick.
	timeoutTick, retryTick int64
	requestedUntilTick     int64
	// hasBeenUsable is true once the leader has been less impaired than Avoiding.
	hasBeenUsable bool
	commits       commitMonitor
	links         linkMonitor
}

// GetState returns the current state.
func (m *Machine) GetState() State { return m.state }

// IsPending reports whether a transfer is likely to follow: one is in progress, or its probes have not timed out.
func (m *Machine) IsPending(tick int64) bool {
	return m.state != Idle && (m.state != Probing || tick < m.round.startTick+timing.ProbeTimeoutTicks)
}

// HasLinks reports whether the leader's link checks succeed with a quorum.
func (m *Machine) HasLinks(view *View) bool { return m.links.hasQuorum(view) }

// CanRetry reports whether no transfer has failed within timing.TransferRetryTicks.
func (m *Machine) CanRetry(tick int64) bool { return tick >= m.retryTick }

// Step is the transition function. Nothing else changes the machine.
func (m *Machine) Step(event Event, view *View) (output Output) {
	previous := m.state
	m.hasBeenUsable = m.hasBeenUsable || view.Impairment < Avoiding
	switch event := event.(type) {
	case Heartbeat:
		m.commits.update(view)
		output.LinkChecks = m.links.update(event.IsLinkCheckDue, view)
	case Request:
		m.requestedUntilTick = view.Tick + timing.ProgressTicks
	case ProbeResult:
		if m.round != nil {
			m.round.addResult(event, view.Tick)
		}
	case LinkReply:
		m.links.addReply(event.Voter)
	}
	if m.state != Transferring {
		m.applyRule(view, &output)
	} else if view.Tick >= m.timeoutTick {
		m.state, output.Action = Idle, Abort
	}
	if invariants.Enabled {
		m.checkTransition(previous, view, output)
	}
	return output
}

func (m *Machine) applyRule(view *View, output *Output) {
	candidates, isForced := m.listCandidates(view)
	if len(candidates) == 0 {
		m.state, m.round = Idle, nil
		return
	}
	if m.round == nil {
		m.round = newProbeRound(view.Tick)
	}
	m.state, output.Probes = Probing, m.round.listDueProbes(candidates, view.Tick)
	index := slices.IndexFunc(candidates, func(candidate *Voter) bool { return m.round.isEligible(candidate, isForced, view) })
	switch age := view.Tick - m.round.startTick; {
	case index < 0 && age >= timing.ProbeTimeoutTicks:
		m.retryTick = view.Tick + timing.TransferRetryTicks
	case index < 0, index > 0 && age < timing.ReportDelayTicks: // A better candidate may still answer.
	case isForced:
		// An election waits for the same syncs as a probe, and each may queue behind another.
		m.state, output.Action, output.Target = Forcing, Force, candidates[index].ID
		output.ElectionTicks = min(max(3*age, timing.ProgressTicks), timing.SlowCommitTicks)
	default:
		m.state, m.round, m.timeoutTick, m.retryTick = Transferring, nil, view.Tick+timing.TransferTimeoutTicks, view.Tick+timing.TransferRetryTicks
		output.Action, output.Target, output.Probes = Start, candidates[index].ID, nil
	}
}

// listCandidates returns the voters that are better than the leader, the best first.
func (m *Machine) listCandidates(view *View) (candidates []*Voter, isForced bool) {
	hasLinks := m.links.hasQuorum(view)
	// Once every voter has had a commit failure, the fault is this leader's only if its link checks fail too.
	if m.commits.isStalled(view) && (!hasLinks || hasSuccessorWithoutCommitFailure(view)) {
		if successor := findSuccessor(view); successor != nil {
			return []*Voter{successor}, true
		}
	}
	impairment, isRequested := view.Impairment, view.Tick < m.requestedUntilTick
	if !hasLinks || isRequested {
		impairment = max(impairment, Avoiding)
	}
	// The election of this leader may have been the remedy for a voter's commit failure, which a probe need not reproduce.
	acceptsCommitFailure := m.hasBeenUsable || isRequested || impairment > Avoiding
	isStallShared := view.HasStalled && !slices.ContainsFunc(view.Voters, func(voter Voter) bool { return voter.Impairment == Unimpaired })
	for index := range view.Voters {
		voter := &view.Voters[index]
		isNoWorse := voter.Impairment == Unimpaired || voter.Impairment == Stalling && isStallShared && !voter.HasCommitFailure
		isBetter := voter.Impairment < impairment || isNoWorse && voter.IsPreferred && m.CanRetry(view.Tick)
		if isBetter && voter.IsCaughtUp && voter.CanAppend && (acceptsCommitFailure || !voter.HasCommitFailure) {
			candidates = append(candidates, voter)
		}
	}
	if len(candidates) == 0 || !view.hasQuorum(view.CanAppend, func(voter *Voter) bool { return voter.IsLive && voter.CanAppend }) {
		return nil, false
	}
	slices.SortStableFunc(candidates, compareVoters)
	return candidates, false
}

// compareVoters sorts the better leader first.
func compareVoters(a, b *Voter) int {
	return cmp.Or(cmp.Compare(a.Impairment, b.Impairment), compareCommitFailures(a, b), cmp.Compare(a.Rank, b.Rank))
}

func compareCommitFailures(a, b *Voter) int {
	switch {
	case a.HasCommitFailure == b.HasCommitFailure:
		return 0
	case a.HasCommitFailure:
		return 1
	}
	return -1
}

func (m *Machine) checkTransition(previous State, view *View, output Output) {
	invariants.Assertf((m.round != nil) == (m.state == Probing || m.state == Forcing), "state %d has the probe round %v", m.state, m.round)
	invariants.Assertf((output.Action == Start) == (previous != Transferring && m.state == Transferring), "action %d in state %d", output.Action, m.state)
	invariants.Assertf((output.Action == Abort) == (previous == Transferring && m.state != Transferring), "action %d in state %d", output.Action, m.state)
	if output.Target != 0 {
		target := view.findVoter(output.Target)
		invariants.Assertf(previous != Idle, "transfer to %d without a probe", output.Target)
		invariants.Assertf(target != nil && target.IsLive && target.Impairment != Damaged, "transfer to %d, which is %+v", output.Target, target)
	}
}
