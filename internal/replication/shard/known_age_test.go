package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

const (
	slowCommitDelay = 300 * time.Millisecond
	// ageToleranceMs allows for the real time that a test takes.
	ageToleranceMs = 600_000
)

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
	require.GreaterOrEqual(t, f.replica.GetAgeMs(stampMs), uint64(slowCommitDelay.Milliseconds()))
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

// delayCommit commits a write delay after its proposal, in the fixture's time, and then another write.
func (f *fixture) delayCommit(session byte, delay time.Duration) {
	f.propose(newCommand(session, 1, newPut("k", "slow")))
	slow, _ := f.replica.TakeProposal(f.now)
	f.now = f.now.Add(delay)
	f.propose(newCommand(session, 2, newPut("k", "next")))
	next, _ := f.replica.TakeProposal(f.now)
	f.applyProposal(slow)
	f.applyProposal(next)
}

func (f *fixture) restartAfterFlush() {
	f.flush()
	require.NoError(f, f.replica.Close())
	f.openAsLeader()
}

func TestCursorAgeIncludesSlowCommitsBeforeARestart(t *testing.T) {
	f := newFixture(t)
	var stampsMs []uint64
	for session := range byte(3) {
		f.delayCommit(session, time.Hour)
		stampsMs = append(stampsMs, f.replica.clockMs)
	}
	f.restartAfterFlush()
	for index, expected := range []time.Duration{2 * time.Hour, time.Hour, 0} {
		require.InDelta(t, expected.Milliseconds(), f.replica.GetAgeMs(stampsMs[index]), ageToleranceMs)
	}
}

func TestCursorAgeIncludesTimeWithoutALeaderBeforeARestart(t *testing.T) {
	f := newFixture(t)
	f.execute(newCommand(1, 1, newPut("k", "first")))
	stampMs := f.replica.clockMs
	f.propose(newCommand(2, 1, newPut("k", "late")))
	late, _ := f.replica.TakeProposal(f.now)
	f.replica.SetLeader(false)
	// The next leader commits that entry an hour later.
	f.replica.stampedAt = f.replica.stampedAt.Add(-time.Hour)
	f.applyProposal(late)
	f.applyProposal(multiraft.Proposal{})
	f.replica.SetLeader(true)
	f.now = time.Now()
	f.execute(newCommand(1, 2, newPut("k", "second")))
	f.restartAfterFlush()
	require.InDelta(t, time.Hour.Milliseconds(), f.replica.GetAgeMs(stampMs), ageToleranceMs)
	require.InDelta(t, 0, f.replica.GetAgeMs(f.replica.clockMs), ageToleranceMs)
}

func TestFormatVersion2RecordsNoClockPause(t *testing.T) {
	f := newFixtureOfVersion(t, wire.FormatVersion2)
	f.delayCommit(1, time.Hour)
	require.Empty(t, f.replica.clockPauses)
}

func TestClockPausesAreBoundedAndNeverOverstateAnAge(t *testing.T) {
	const pauseCount, intervalMs, pauseMs = 3 * maxClockPauseCount, 60, 500
	var pauses clockPauses
	for index := range uint64(pauseCount) {
		pauses = pauses.addPause((index+1)*intervalMs, pauseMs)
	}
	require.Len(t, pauses, maxClockPauseCount)
	require.EqualValues(t, pauseCount*pauseMs, pauses.sumAfter(0))
	for index := range uint64(pauseCount + 1) {
		require.LessOrEqual(t, pauses.sumAfter(index*intervalMs), (pauseCount-index)*pauseMs)
	}
}

func TestCursorAgeIncludesAnOutageOfEveryReplica(t *testing.T) {
	const outageDuration = 300 * time.Millisecond
	f := newFixture(t)
	f.execute(newCommand(1, 1, newPut("k", "first")))
	f.flush()
	require.NoError(t, f.replica.Close())
	time.Sleep(outageDuration)
	f.openAsLeader()
	var violation error
	if age := time.Duration(f.replica.GetAgeMs(f.replica.clockMs)) * time.Millisecond; age < outageDuration {
		violation = fmt.Errorf("expected an age of at least %s, actual %s", outageDuration, age)
	}
	// A slow restart adds to the age.
	knownbug.ExpectRace(t, "K6", violation)
}
