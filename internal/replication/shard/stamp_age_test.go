package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

const slowCommitDelay = 300 * time.Millisecond

// commitSlowly returns a replica, and a stamp after which its shard clock has stood still for slowCommitDelay.
func commitSlowly(t *testing.T) (f *fixture, stampMs uint64) {
	f = newFixture(t)
	f.execute(newCommand(1, 1, newPut("k", "first")))
	stampMs = f.replica.clockMs
	time.Sleep(slowCommitDelay + 2*clockLossStep)
	f.execute(newCommand(1, 2, newPut("k", "second")))
	return f, stampMs
}

func TestCursorAgeIncludesSlowCommits(t *testing.T) {
	f, stampMs := commitSlowly(t)
	ageMs, _ := f.replica.GetAgeMs(stampMs)
	require.GreaterOrEqual(t, ageMs, uint64(slowCommitDelay.Milliseconds()))
}

func TestClockLossesDateEachStamp(t *testing.T) {
	var losses clockLosses
	now, stampedAt := time.Now(), map[uint64]time.Time{}
	for clockMs := uint64(1000); clockMs < 100_000; clockMs += 10 {
		now = now.Add(10 * time.Millisecond)
		if clockMs%7000 == 0 {
			now = now.Add(5 * time.Second)
		}
		losses, stampedAt[clockMs] = losses.addSample(clockMs, now), now
	}
	require.Less(t, len(losses), 20)
	for clockMs, expected := range stampedAt {
		require.WithinRange(t, now.Add(-losses.getAge(clockMs, now)), expected, expected.Add(2*clockLossStep))
	}
}

func TestAgeOfAStampFromBeforeARestartIsUnknown(t *testing.T) {
	f, stampMs := commitSlowly(t)
	f.flush()
	require.NoError(t, f.replica.Close())
	f.openAsLeader()
	_, isKnown := f.replica.GetAgeMs(stampMs)
	require.False(t, isKnown, "the replica cannot know of the slow commit")
	f.now = f.now.Add(time.Second)
	f.execute(newCommand(1, 3, newPut("k", "third")))
	_, isKnown = f.replica.GetAgeMs(f.replica.clockMs)
	require.True(t, isKnown)
}

func TestCursorAgeExcludesTheDelayOfTheCommitThatSupersedesIt(t *testing.T) {
	f := newFixture(t)
	f.now = f.now.Add(time.Minute)
	var proposals []multiraft.Proposal
	for sequence := range uint64(3) {
		f.propose(newCommand(1, sequence+1, newPut("k", fmt.Sprint(sequence))))
		proposal, _ := f.replica.TakeProposal(f.now)
		proposals, f.now = append(proposals, proposal), f.now.Add(time.Hour)
	}
	f.applyProposal(proposals[0])
	stampMs := f.replica.clockMs
	f.applyProposal(proposals[1])
	f.applyProposal(proposals[2])
	ageMs, _ := f.replica.GetAgeMs(stampMs)
	require.Less(t, time.Duration(ageMs)*time.Millisecond, 10*time.Minute)
}
