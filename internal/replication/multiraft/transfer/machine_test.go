package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/membership"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/timing"
)

// testLeader is replica 1 of three.
type testLeader struct {
	Machine
	view View
	// canAnswer reports whether a probe between candidate and voter succeeds.
	canAnswer func(candidate, voter membership.ReplicaID) bool
}

func (*testLeader) IsDelivering(membership.ReplicaID) bool { return false }

func newTestLeader() *testLeader {
	ids := []membership.ReplicaID{1, 2, 3}
	l := &testLeader{canAnswer: func(_, _ membership.ReplicaID) bool { return true }}
	l.view = View{Configuration: &membership.Configuration{Members: ids, Voters: ids}, Leader: 1, CanAppend: true, Network: l}
	for rank, id := range ids[1:] {
		l.view.Voters = append(l.view.Voters, Voter{ID: id, Rank: rank + 1, IsLive: true, CanAppend: true, IsCaughtUp: true})
	}
	return l
}

// runUntilAction returns the first Output with an action within tickCount.
func (l *testLeader) runUntilAction(tickCount int64) Output {
	for end := l.view.Tick + tickCount; l.view.Tick < end; {
		l.view.Tick += timing.HeartbeatTicks
		for events := []Event{Heartbeat{IsLinkCheckDue: l.view.Tick%timing.LinkCheckTicks == 0}}; len(events) > 0; events = events[1:] {
			output := l.Step(events[0], &l.view)
			if output.Action != NoAction {
				return output
			}
			for _, voter := range output.LinkChecks {
				if l.canAnswer(1, voter) {
					events = append(events, LinkReply{voter})
				}
			}
			for _, candidate := range output.Probes {
				for _, voter := range l.view.Configuration.Voters {
					if voter != candidate && l.canAnswer(candidate, voter) {
						events = append(events, ProbeResult{candidate, voter, l.view.Tick})
					}
				}
			}
		}
	}
	return Output{}
}

func TestLeadershipGoesToTheLeastImpairedVoterThatIsBetter(t *testing.T) {
	for own := range Damaged + 1 {
		for second := range Damaged + 1 {
			for third := range Damaged + 1 {
				l := newTestLeader()
				l.view.Impairment, l.view.Voters[0].Impairment, l.view.Voters[1].Impairment = own, second, third
				var expected membership.ReplicaID
				switch {
				case min(second, third) >= own:
				case second <= third:
					expected = 2
				default:
					expected = 3
				}
				require.Equal(t, expected, l.runUntilAction(timing.TransferRetryTicks).Target, "impairments %d, %d, %d", own, second, third)
			}
		}
	}
}

func TestStallingPreferredVoterSucceedsOnlyIfAllHaveStalled(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*View)
		expected membership.ReplicaID
	}{
		"all have stalled":      {func(*View) {}, 2},
		"the leader has not":    {func(v *View) { v.HasStalled = false }, 0},
		"another voter has not": {func(v *View) { v.Voters[1].Impairment = Unimpaired }, 0},
		"commit failure":        {func(v *View) { v.Voters[0].HasCommitFailure = true }, 0},
		"unhealthy":             {func(v *View) { v.Voters[0].Impairment = Avoiding }, 0},
	} {
		l := newTestLeader()
		l.view.HasStalled, l.view.Voters[0].IsPreferred, l.view.Voters[0].Impairment, l.view.Voters[1].Impairment = true, true, Stalling, Stalling
		test.change(&l.view)
		require.Equal(t, test.expected, l.runUntilAction(timing.TransferRetryTicks).Target, name)
	}
}

func TestCandidateThatFailsItsProbeIsSkipped(t *testing.T) {
	l := newTestLeader()
	l.view.Impairment, l.canAnswer = Avoiding, func(candidate, voter membership.ReplicaID) bool { return candidate != 2 && voter != 2 }
	require.EqualValues(t, 3, l.runUntilAction(timing.LeaseTicks).Target)
	require.Equal(t, Abort, l.runUntilAction(timing.TransferTimeoutTicks).Action)
}

func TestProbeFromBeforeTheCauseDoesNotCount(t *testing.T) {
	l := newTestLeader()
	l.view.Tick, l.view.Impairment = 10, Avoiding
	l.Step(Heartbeat{}, &l.view)
	require.Equal(t, NoAction, l.Step(ProbeResult{2, 3, 9}, &l.view).Action)
	require.Equal(t, Start, l.Step(ProbeResult{2, 3, 10}, &l.view).Action)
}

func TestRequestStopsBeingPendingIfNoProbeSucceeds(t *testing.T) {
	l := newTestLeader()
	l.canAnswer = func(_, _ membership.ReplicaID) bool { return false }
	for l.Step(Request{}, &l.view); l.IsPending(l.view.Tick); l.Step(Request{}, &l.view) {
		require.Less(t, l.view.Tick, int64(timing.ProbeTimeoutTicks))
		require.Equal(t, NoAction, l.runUntilAction(1).Action)
	}
	require.EqualValues(t, timing.ProbeTimeoutTicks, l.view.Tick)
	require.False(t, l.CanRetry(l.view.Tick))
}

func TestForcedTransferNeedsAQuorumWithoutTheLeader(t *testing.T) {
	l := newTestLeader()
	l.view.LastIndex, l.canAnswer = 1, func(candidate, voter membership.ReplicaID) bool { return candidate == 1 || voter == 1 }
	require.Equal(t, NoAction, l.runUntilAction(timing.SlowCommitTicks).Action)
	l.canAnswer = func(_, _ membership.ReplicaID) bool { return true }
	require.Equal(t, Force, l.runUntilAction(timing.ProbeRetryTicks).Action)
}

func TestVotersWithCommitFailuresSucceedOnlyALeaderThatFailsItsLinkChecks(t *testing.T) {
	l := newTestLeader()
	l.view.LastIndex, l.view.Voters[0].HasCommitFailure, l.view.Voters[1].HasCommitFailure = 1, true, true
	require.Equal(t, NoAction, l.runUntilAction(timing.SlowCommitTicks).Action)
	l.canAnswer = func(candidate, voter membership.ReplicaID) bool { return candidate != 1 && voter != 1 }
	require.Equal(t, Force, l.runUntilAction(timing.LinkCheckTicks+timing.LinkTimeoutTicks).Action)
}
