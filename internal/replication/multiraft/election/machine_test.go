package election

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/timing"
)

type testReplica struct {
	*Machine
	tick                                int64
	leader                              uint64
	isNodeHeard, isImpaired, isDiskSlow bool
}

func (r *testReplica) GetTick() int64          { return r.tick }
func (r *testReplica) GetLeader() uint64       { return r.leader }
func (r *testReplica) GetRank(uint64) int64    { return 0 }
func (r *testReplica) GetVoterCount() int64    { return 3 }
func (r *testReplica) IsLeaderNodeHeard() bool { return r.isNodeHeard }
func (r *testReplica) IsImpaired() bool        { return r.isImpaired }
func (r *testReplica) IsDiskSlow() bool        { return r.isDiskSlow }
func (r *testReplica) IsDiskStalled() bool     { return false }
func (r *testReplica) CanServeAtOnce() bool    { return !r.isImpaired }

func newFollower() *testReplica {
	r := &testReplica{Machine: NewMachine(rand.New(rand.NewPCG(1, 1))), leader: 7}
	r.Step(Start{}, r)
	r.Step(LeaderChange{Leader: r.leader, IsNewTerm: true}, r)
	return r
}

func (r *testReplica) countTicksUntilCampaign() int64 {
	for tickCount := int64(1); ; tickCount++ {
		r.tick++
		r.Step(Tick{}, r)
		if r.Step(TimerTick{}, r) == StartCampaign {
			return tickCount
		}
	}
}

func TestCampaignDelay(t *testing.T) {
	const lastRankTicks = timing.ElectionTimeoutTicks + 2*timing.RankDelayTicks
	for name, test := range map[string]struct {
		prepare  func(*testReplica)
		expected int64
	}{
		"silent leader":      {func(*testReplica) {}, timing.ElectionTimeoutTicks},
		"busy leader":        {func(r *testReplica) { r.isNodeHeard = true }, timing.BusyLeaderTimeoutTicks},
		"slow disk":          {func(r *testReplica) { r.isDiskSlow = true }, lastRankTicks},
		"impaired":           {func(r *testReplica) { r.isImpaired = true }, timing.ElectionTimeoutTicks + timing.ImpairedDelayTicks},
		"impaired, only log": {func(r *testReplica) { r.isImpaired = true; r.Step(ShorterLog{}, r) }, lastRankTicks},
		"forced transfer":    {func(r *testReplica) { r.Step(ForcedTransfer{true, timing.ProgressTicks}, r) }, timing.ProgressTicks},
	} {
		r := newFollower()
		test.prepare(r)
		require.Equal(t, test.expected, r.countTicksUntilCampaign(), name)
	}
}

func TestPreVoteIsAbandonedOnlyUntilTheNextCampaign(t *testing.T) {
	r := newFollower()
	for _, step := range []struct {
		event    Event
		expected State
	}{
		{PreferredPreVote{}, LeaderKnown}, {LeaderChange{}, Waiting}, {Campaign{}, Waiting}, {Campaign{IsElectable: true}, Campaigning},
		{PreferredPreVote{}, PreVoteAbandoned}, {Campaign{IsElectable: true}, Campaigning}, {LeaderChange{Leader: 8}, LeaderKnown},
	} {
		r.Step(step.event, r)
		require.Equal(t, step.expected, r.GetState(), "after %#v", step.event)
	}
}

func TestLateMessageOfATerminatedLeaderGivesNoLease(t *testing.T) {
	r := newFollower()
	require.Equal(t, ForgetLeader, r.Step(LeaderTermination{}, r))
	r.Step(LeaderMessage{}, r)
	require.True(t, r.HasLeaseExpired(r))
	require.Equal(t, ForgetLeader, r.Step(TimerTick{}, r))
	require.Equal(t, StartCampaign, r.Step(LeaseEnd{}, r))
}
