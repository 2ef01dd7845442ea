package recovery

import (
	"math/rand/v2"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/invariants"
)

const (
	// pollAllTicks is the interval between polls of the nodes that have answered. They may go on to remove a replica that never will.
	pollAllTicks = 4
	// repollTicks is the time without a leader after which a replica that is catching up polls again. It covers several elections.
	repollTicks = 15 * pollAllTicks
	// WallClockTermMs converts the wall clock to a term, which fits the 40 bits of a doorbell's epoch for 3,000 years.
	WallClockTermMs = 100
)

// Machine is the recovery state of one replica. It is not safe for concurrent use.
type Machine[ID ~uint64] struct {
	id     ID
	random *rand.Rand
	record Record[ID]
	// round is non-nil in the states Polling, Confirmed and Repolling.
	round *round[ID]
}

// round is one attempt to get the answers of step 2.
type round[ID ~uint64] struct {
	nonce       uint64
	tickCount   int64
	highestTerm uint64
	answers     map[ID]Answer[ID]
}

// NewMachine continues from the stored record of replica id.
func NewMachine[ID ~uint64](id ID, record Record[ID], random *rand.Rand) *Machine[ID] {
	m := &Machine[ID]{id: id, random: random, record: record}
	if record.State == Polling {
		m.startRound(Polling)
	}
	return m
}

// Step is the transition function. Nothing else changes the machine.
func (m *Machine[ID]) Step(event Event, view View[ID]) (output Output[ID]) {
	previous := m.record
	switch event := event.(type) {
	case Rollback:
		m.restart(&output)
	case Notice[ID]:
		m.handleNotice(event, &output)
	case Removal[ID]:
		m.record.removePeerNumber(event.ID)
		output.MustSaveRecord = len(m.record.PeerNumbers) != len(previous.PeerNumbers)
	case Tick:
		m.handleTick(event, view, &output)
	case Answer[ID]:
		m.handleAnswer(event, view, &output)
	case Confirmation:
		m.handleConfirmation(event, view, &output)
	case Append:
	}
	if m.IsCatchingUp() && !view.LastEntry.IsBehind(m.record.RequiredEntry) {
		m.finishRecovery(&output)
	}
	if invariants.Enabled {
		m.checkTransition(previous, event, view, output)
	}
	return output
}

func (m *Machine[ID]) restart(output *Output[ID]) {
	m.record.MarkUnproven(m.random)
	m.startRound(Polling)
	output.MustLeaveRaft, output.MustSaveRecord = true, true
}

func (m *Machine[ID]) startRound(state State) {
	m.record.State, m.round = state, &round[ID]{nonce: m.random.Uint64() | 1, answers: map[ID]Answer[ID]{}}
}

func (m *Machine[ID]) handleNotice(notice Notice[ID], output *Output[ID]) {
	switch {
	case notice.Number <= m.GetNumber(notice.ID):
	case notice.ID == m.id:
		m.record.Number = notice.Number
		m.restart(output)
	default:
		m.record.removePeerNumber(notice.ID)
		m.record.PeerNumbers, output.MustSaveRecord = append(m.record.PeerNumbers, notice), true
	}
}

// handleTick repeats the missing polls at every tick. Replicas that restart together must finish together, or the
// last one's term deposes the first leader.
func (m *Machine[ID]) handleTick(tick Tick, view View[ID], output *Output[ID]) {
	if m.record.State == CatchingUp && tick.SilentTicks > 0 && tick.SilentTicks%repollTicks == 0 {
		m.startRound(Repolling)
	}
	if m.round == nil || m.finishRoundIfAnswered(view, output) {
		return
	}
	output.Polls, output.MustPollAllNodes = m.ListMissingAnswers(view), m.round.tickCount%pollAllTicks == 0
	m.round.tickCount++
}

func (m *Machine[ID]) handleAnswer(answer Answer[ID], view View[ID], output *Output[ID]) {
	if m.round == nil || answer.Nonce != m.round.nonce {
		return
	}
	m.round.highestTerm = max(m.round.highestTerm, answer.Term)
	if answer.IsAddressee {
		m.round.answers[answer.From] = answer
	}
	m.finishRoundIfAnswered(view, output)
}

func (m *Machine[ID]) handleConfirmation(confirmation Confirmation, view View[ID], output *Output[ID]) {
	switch m.record.State {
	case Polling, Confirmed:
		m.record.State = Confirmed
		// No peer knows the terms that a sole voter has forgotten. Terms rise more slowly than the wall clock.
		if view.CanContinueAlone {
			m.round.highestTerm = max(m.round.highestTerm, uint64(max(confirmation.WallTime.UnixMilli(), 0))/WallClockTermMs)
		}
		m.finishRoundIfAnswered(view, output)
	case CatchingUp, Repolling:
		m.finishRecovery(output)
	case Proven:
	}
}

// hasEnoughAnswers lets a confirmed replica wait for one voter, which it needs for a quorum anyway. That voter logs its
// number, so a later recovery from an older copy of the disk gets a higher one.
func (m *Machine[ID]) hasEnoughAnswers(view View[ID]) bool {
	switch {
	case view.CanContinueAlone:
		return m.record.State == Confirmed
	case m.record.State == Confirmed:
		return slices.ContainsFunc(view.Configuration.Voters, m.round.hasAnswer)
	}
	return len(m.ListMissingAnswers(view)) == 0
}

// finishRoundIfAnswered is step 3. Only voters' logs count: every committed entry is in one of them, and the tail
// of a replica that cannot campaign might never reach a leader.
func (m *Machine[ID]) finishRoundIfAnswered(view View[ID], output *Output[ID]) bool {
	if !m.hasEnoughAnswers(view) {
		return false
	}
	required := view.Configuration.Entry
	for _, id := range view.Configuration.Voters {
		if entry := m.round.answers[id].LastEntry; required.IsBehind(entry) {
			required = entry
		}
	}
	if !m.CanJoinRaft() {
		output.Term = max(view.Term, m.round.highestTerm) + 1
	}
	m.record.State, m.record.RequiredEntry, m.round, output.MustSaveRecord = CatchingUp, required, nil, true
	return true
}

func (m *Machine[ID]) finishRecovery(output *Output[ID]) {
	m.record.State, m.record.RequiredEntry, m.round, output.MustSaveRecord = Proven, EntryID{}, nil, true
}

func (m *Machine[ID]) checkTransition(previous Record[ID], event Event, view View[ID], output Output[ID]) {
	next := m.GetRecord()
	assert := func(condition bool, expectation string) {
		invariants.Assertf(condition, "replica %d, from %+v to %+v by %T%+v with %+v: expected %s", m.id, previous, next, event, event, output, expectation)
	}
	_, isConfirmation := event.(Confirmation)
	wasPolling := previous.State.getStoredState() == Polling
	assert((m.round != nil) == (m.record.State != Proven && m.record.State != CatchingUp), "a round exactly while the replica polls")
	assert(next.Number >= previous.Number, "a recovery number that does not decrease")
	assert(output.MustSaveRecord || next.State == previous.State.getStoredState() && next.Number == previous.Number, "a write of the changed record")
	assert(wasPolling || m.CanJoinRaft() || output.MustLeaveRaft && next.Number > previous.Number, "a new recovery to stop Raft and raise the number")
	assert((wasPolling && m.CanJoinRaft()) == (output.Term > view.Term), "a new term exactly at the end of the polling")
	if previous.State == Polling && m.CanJoinRaft() {
		assert(isConfirmation || !view.CanContinueAlone, "a confirmation for a replica that can continue alone")
	}
	if !wasPolling && m.IsProven() {
		assert(isConfirmation || previous.State == Repolling || !view.LastEntry.IsBehind(previous.RequiredEntry), "the required entry in the log")
	}
}

func (r *round[ID]) hasAnswer(id ID) bool {
	_, found := r.answers[id]
	return found
}

// ListMissingAnswers returns the replicas that have not answered the current polls: the voters of the newest committed
// configuration, and of every later one in any answering log. A wiped replica never answers; the wait for it ends when
// the others remove it.
func (m *Machine[ID]) ListMissingAnswers(view View[ID]) []ID {
	if m.round == nil {
		return nil
	}
	pending := slices.Clone(view.PendingConfigurations)
	for _, answer := range m.round.answers {
		pending = append(pending, answer.PendingConfigurations...)
	}
	required := slices.Clone(view.Configuration.Voters)
	for _, configuration := range pending {
		if view.Configuration.Entry.IsBehind(configuration.Entry) {
			required = append(required, configuration.Voters...)
		}
	}
	slices.Sort(required)
	return slices.DeleteFunc(slices.Compact(required), func(id ID) bool { return id == m.id || m.round.hasAnswer(id) })
}

// GetState returns the current state.
func (m *Machine[ID]) GetState() State { return m.record.State }

// GetRecord returns what the replica stores.
func (m *Machine[ID]) GetRecord() Record[ID] {
	record := m.record
	record.State = record.State.getStoredState()
	return record
}

// GetNonce returns the nonce of the current polls, or 0 if there are none.
func (m *Machine[ID]) GetNonce() uint64 {
	if m.round == nil {
		return 0
	}
	return m.round.nonce
}

// GetNumber returns the highest known recovery number of a replica, which may be the machine's own.
func (m *Machine[ID]) GetNumber(id ID) uint64 {
	if id == m.id {
		return m.record.Number
	}
	for _, known := range m.record.PeerNumbers {
		if known.ID == id {
			return known.Number
		}
	}
	return 0
}

// IsProven reports whether the replica may campaign and serve.
func (m *Machine[ID]) IsProven() bool { return m.record.State == Proven }

// IsCatchingUp reports whether the replica is in step 4.
func (m *Machine[ID]) IsCatchingUp() bool {
	return m.record.State == CatchingUp || m.record.State == Repolling
}

// CanJoinRaft reports whether the replica may exchange Raft messages.
func (m *Machine[ID]) CanJoinRaft() bool { return m.IsProven() || m.IsCatchingUp() }

// CanVoteFor reports whether the replica may vote for a candidate whose log ends at lastEntry.
func (m *Machine[ID]) CanVoteFor(lastEntry EntryID) bool {
	return m.CanJoinRaft() && !lastEntry.IsBehind(m.record.RequiredEntry)
}
