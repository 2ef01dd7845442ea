package recovery

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newPollingMachine returns replica 1 after a rollback, in term 5 with entries up to index 10.
func newPollingMachine(t *testing.T, voters ...uint64) (*Machine[uint64], View[uint64]) {
	m := NewMachine(1, Record[uint64]{}, rand.New(rand.NewPCG(1, 2)))
	view := View[uint64]{Term: 5, LastEntry: EntryID{5, 10}, Configuration: Configuration[uint64]{EntryID{1, 1}, voters}, CanContinueAlone: len(voters) == 1}
	require.Equal(t, Output[uint64]{MustLeaveRaft: true, MustSaveRecord: true}, m.Step(Rollback{}, view))
	require.False(t, m.CanVoteFor(EntryID{9, 99}))
	return m, view
}

func newAnswer(m *Machine[uint64], from uint64, lastEntry EntryID) Answer[uint64] {
	return Answer[uint64]{From: from, Nonce: m.GetNonce(), IsAddressee: true, Term: lastEntry.Term, LastEntry: lastEntry}
}

func TestRecoveryNeedsAllVotersAndThenTheirBestLog(t *testing.T) {
	m, view := newPollingMachine(t, 1, 2, 3)
	require.Equal(t, Output[uint64]{Polls: []uint64{2, 3}, MustPollAllNodes: true}, m.Step(Tick{}, view))
	first, stale, substitute := newAnswer(m, 2, EntryID{6, 12}), newAnswer(m, 3, EntryID{}), newAnswer(m, 3, EntryID{8, 50})
	first.PendingConfigurations = []Configuration[uint64]{{EntryID{6, 12}, []uint64{1, 2, 3, 4}}}
	stale.Nonce++
	substitute.IsAddressee = false
	for _, answer := range []Answer[uint64]{first, stale, substitute} {
		require.Zero(t, m.Step(answer, view))
	}
	require.Equal(t, Output[uint64]{Polls: []uint64{3, 4}}, m.Step(Tick{}, view))
	require.Zero(t, m.Step(newAnswer(m, 3, EntryID{5, 11}), view))
	require.Equal(t, Output[uint64]{Term: 9, MustSaveRecord: true}, m.Step(newAnswer(m, 4, EntryID{7, 20}), view))

	m = NewMachine(1, m.GetRecord(), m.random)
	require.False(t, m.IsProven())
	require.False(t, m.CanVoteFor(EntryID{6, 11}))
	require.True(t, m.CanVoteFor(EntryID{6, 12}), "replica 4 is no committed voter, so its log does not count")
	view.LastEntry = EntryID{6, 12}
	require.True(t, m.Step(Append{}, view).MustSaveRecord)
	require.True(t, m.IsProven())
}

func TestConfirmationWaitsForOneVoterAndHonoursItsLog(t *testing.T) {
	m, view := newPollingMachine(t, 1, 2, 3)
	for range 2 {
		require.Zero(t, m.Step(Confirmation{}, view))
	}
	require.Equal(t, Polling, m.GetRecord().State)
	require.Zero(t, m.Step(newAnswer(m, 7, EntryID{5, 10}), view), "replica 7 is no voter")
	require.EqualValues(t, 7, m.Step(newAnswer(m, 3, EntryID{6, 12}), view).Term)
	require.Equal(t, CatchingUp, m.GetState())
	m.Step(Confirmation{}, view)
	require.True(t, m.IsProven())
}

func TestSoleVoterWaitsForConfirmationAndTakesATermFromTheWallClock(t *testing.T) {
	m, view := newPollingMachine(t, 1)
	for ticks := range int64(1000) {
		m.Step(Tick{ticks}, view)
	}
	require.Equal(t, Polling, m.GetState())
	require.EqualValues(t, 1001, m.Step(Confirmation{time.Unix(100, 0)}, view).Term)
	require.True(t, m.IsProven())
}

func TestRepollingLowersTheRequiredEntryWithoutANewTerm(t *testing.T) {
	m, view := newPollingMachine(t, 1, 2)
	m.Step(newAnswer(m, 2, EntryID{5, 11}), view)
	require.Zero(t, m.Step(Tick{repollTicks - 1}, view))
	require.Equal(t, []uint64{2}, m.Step(Tick{repollTicks}, view).Polls)
	require.Equal(t, CatchingUp, m.GetRecord().State)
	require.Equal(t, Output[uint64]{MustSaveRecord: true}, m.Step(newAnswer(m, 2, EntryID{5, 10}), view))
	require.True(t, m.IsProven())
}

func TestNoticeOfALaterRunEndsAConfirmation(t *testing.T) {
	m, view := newPollingMachine(t, 1, 2, 3)
	m.Step(Confirmation{}, view)
	number, nonce := m.GetNumber(1), m.GetNonce()
	require.Zero(t, m.Step(Notice[uint64]{1, number}, view))
	require.True(t, m.Step(Notice[uint64]{1, 1 << 50}, view).MustLeaveRaft)
	require.Equal(t, Polling, m.GetState())
	require.Greater(t, m.GetNumber(1), uint64(1<<50))
	require.NotEqual(t, nonce, m.GetNonce())
}

func TestPeerNumberOnlyRisesUntilItsRemoval(t *testing.T) {
	m, view := newPollingMachine(t, 1, 2, 3)
	require.True(t, m.Step(Notice[uint64]{2, 7}, view).MustSaveRecord)
	stored := m.GetRecord()
	require.Zero(t, m.Step(Notice[uint64]{2, 6}, view))
	m.Step(Notice[uint64]{2, 8}, view)
	require.Equal(t, []Notice[uint64]{{2, 8}}, m.GetRecord().PeerNumbers)
	require.True(t, m.Step(Removal[uint64]{2}, view).MustSaveRecord)
	require.Zero(t, m.GetNumber(2))
	require.Equal(t, []Notice[uint64]{{2, 7}}, stored.PeerNumbers)
}
