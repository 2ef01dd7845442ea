package shard

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

// timedFixture is an expiryFixture whose group has clocks. Its writes set the key "k" to their number.
type timedFixture struct {
	*expiryFixture
	// earliestSkew and latestSkew are added to the right time.
	earliestSkew, latestSkew time.Duration
	// proposedAt has the time of each write, and answers the first root that each second got.
	proposedAt []time.Time
	answers    map[int64]wire.Root
}

func (f *timedFixture) AppendMedianTimes(times []multiraft.TimeRange, now time.Time) []multiraft.TimeRange {
	earliest, latest := now.Add(f.earliestSkew), now.Add(f.latestSkew)
	return append(times, multiraft.TimeRange{Earliest: earliest, Latest: earliest}, multiraft.TimeRange{Earliest: latest, Latest: latest})
}

func runTimedTest(t *testing.T, name string, retention time.Duration, test func(*timedFixture)) {
	t.Run(name, func(t *testing.T) {
		virtualtime.RunTest(t, func(t *testing.T) {
			f := &timedFixture{expiryFixture: &expiryFixture{fixture: newFixture(t)}, answers: map[int64]wire.Root{}}
			f.manager.config.GetRetention = newConfirmedRetention(retention)
			f.replica.group = f
			f.changeLeader(0)
			test(f)
		})
	})
}

// proposeEntries takes every entry that is due.
func (f *timedFixture) proposeEntries(commitLatency time.Duration) {
	for proposal, _ := f.replica.TakeProposal(time.Now()); proposal.Data != nil; proposal, _ = f.replica.TakeProposal(time.Now()) {
		f.pending = append(f.pending, pendingEntry{proposal, time.Now().Add(commitLatency)})
	}
	f.commitEntries(time.Now())
}

func (f *timedFixture) writeKey(commitLatency time.Duration) {
	f.writeCount++
	command := newCommand(1, f.writeCount, newPut("k", fmt.Sprint(f.writeCount)))
	command.AcknowledgedSequence = f.writeCount - 1
	if f.propose(command).refusal != nil {
		f.writeCount--
	} else {
		f.proposedAt = append(f.proposedAt, time.Now())
	}
	f.proposeEntries(commitLatency)
}

func (f *timedFixture) resolveTime(at time.Time) (root wire.Root, err error) {
	f.commitEntries(time.Now().Add(time.Hour))
	ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
	go func() {
		root, err = f.replica.ResolveTime(ctx, at.Unix())
		cancel()
	}()
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		f.proposeEntries(0)
	}
	return root, err
}

// requireExactRoot allows a write within maxError of the start of at's second to be on either side of it.
func (f *timedFixture) requireExactRoot(at time.Time, maxError time.Duration) {
	at = at.Truncate(time.Second)
	root, err := f.resolveTime(at)
	require.NoError(f, err)
	if first, isAnswered := f.answers[at.Unix()]; isAnswered {
		require.Equal(f, first, root, "the answer for %s has changed", at)
	}
	f.answers[at.Unix()] = root
	value, found, err := f.replica.GetAt(f.Context(), []byte("k"), root)
	require.NoError(f, err)
	writeCount := 0
	if found {
		_, err = fmt.Sscan(string(value), &writeCount)
		require.NoError(f, err)
		require.Less(f, f.proposedAt[writeCount-1].Sub(at), maxError, "the root at %s has a later write", at)
	}
	if writeCount < len(f.proposedAt) {
		require.LessOrEqual(f, at.Sub(f.proposedAt[writeCount]), maxError, "the root at %s lacks an earlier write", at)
	}
}

func (f *timedFixture) restartReplica() {
	f.changeLeader(0)
	f.flush()
	require.NoError(f, f.replica.Close())
	f.openAsLeader()
	f.replica.group = f
	f.changeLeader(0)
}

func (f *timedFixture) runRandomStep(random *rand.Rand) {
	drawDuration := func(limit time.Duration) time.Duration {
		return time.Duration(random.Int64N(int64(limit))) >> random.IntN(6)
	}
	commitLatency := drawDuration(2 * time.Second)
	for range random.IntN(60) {
		time.Sleep(drawDuration(100 * time.Millisecond))
		f.writeKey(commitLatency)
	}
	switch random.IntN(8) {
	case 0, 1:
		f.changeLeader(drawDuration(5 * time.Second))
	case 2:
		time.Sleep(drawDuration(20 * time.Second))
	case 3:
		f.restartReplica()
	}
}

func TestEachSecondHasOneExactRoot(t *testing.T) {
	const year = 365 * 24 * time.Hour
	// With a silent voter, the skews are those of a right and a wrong clock.
	for name, skews := range map[string][2]time.Duration{"right clocks": {}, "one ahead": {0, year}, "one behind": {-year, 0}} {
		runTimedTest(t, name, time.Hour, func(f *timedFixture) {
			random, startedAt := rand.New(rand.NewPCG(uint64(len(name)), 0)), time.Now()
			f.writeKey(0)
			f.earliestSkew, f.latestSkew = skews[0], skews[1]
			for range 150 {
				f.runRandomStep(random)
				f.requireExactRoot(time.Now(), maxTimeLag+2*time.Millisecond)
				f.requireExactRoot(startedAt.Add(time.Duration(random.Int64N(int64(time.Since(startedAt))+1))), maxTimeLag+2*time.Millisecond)
			}
			require.Zero(f, f.manager.GetTimeSetBackCount())
		})
	}
}

func TestAnswersOutlastClocksThatStepBySeconds(t *testing.T) {
	runTimedTest(t, "steps", time.Hour, func(f *timedFixture) {
		random, startedAt := rand.New(rand.NewPCG(1, 0)), time.Now()
		for range 150 {
			f.earliestSkew = time.Duration(random.Int64N(int64(4 * time.Second)))
			f.latestSkew = f.earliestSkew
			f.runRandomStep(random)
			f.requireExactRoot(time.Now(), 4*time.Second)
			f.requireExactRoot(startedAt.Add(time.Duration(random.Int64N(int64(time.Since(startedAt))+1))), 4*time.Second)
		}
		f.earliestSkew, f.latestSkew = 0, 0
		for range 500 { // The time loses its lead.
			time.Sleep(25 * time.Millisecond)
			f.writeKey(0)
		}
		f.requireExactRoot(time.Now(), maxTimeLag+2*time.Millisecond)
		require.Zero(f, f.manager.GetTimeSetBackCount())
	})
}

func TestTimeIsSetBackOnceAllClocksAre(t *testing.T) {
	runTimedTest(t, "a year", time.Hour, func(f *timedFixture) {
		f.writeKey(0)
		time.Sleep(2 * time.Second)
		before := time.Now()
		f.earliestSkew, f.latestSkew = 8760*time.Hour, 8760*time.Hour
		f.writeKey(0)
		time.Sleep(2 * time.Second)
		f.earliestSkew, f.latestSkew = 0, 0
		_, err := f.resolveTime(before)
		require.ErrorIs(f, err, apierror.Resnapshot)
		require.EqualValues(f, 1, f.manager.GetTimeSetBackCount())
		time.Sleep(2 * time.Second)
		f.requireExactRoot(time.Now(), time.Millisecond)
	})
}

func TestTimesOutsideTheRetentionAreRefused(t *testing.T) {
	runTimedTest(t, "idle", shortRetention, func(f *timedFixture) {
		f.manager.config.GetRetention = func() wire.RetentionPolicy {
			return wire.RetentionPolicy{Period: shortRetention, ConfirmedAt: time.Now()}
		}
		f.requireExactRoot(time.Now().Add(-shortRetention), 0) // The shard did not exist.
		f.writeKey(0)
		time.Sleep(time.Minute)
		f.requireExactRoot(time.Now().Add(-shortRetention), 0)
		_, err := f.resolveTime(time.Now().Add(-2 * shortRetention))
		require.ErrorIs(f, err, apierror.Resnapshot)
		_, err = f.resolveTime(time.Now().Add(3 * time.Second))
		require.ErrorIs(f, err, apierror.InvalidArgument)
	})
}

// The entry that ends a second has an old stamp. commitEntries fails the test if that shortens the retention.
func TestEndOfASecondExpiresNoRootEarly(t *testing.T) {
	runTimedTest(t, "pauses", shortRetention, func(f *timedFixture) {
		random := rand.New(rand.NewPCG(2, 0))
		for range 300 {
			f.runRandomStep(random)
		}
		require.Positive(f, f.expiredCount)
		require.Less(f, len(f.replica.timeline.marks), 50)
	})
}

func TestDroppedTimesLeaveTheLaterOnes(t *testing.T) {
	original := timeline{marks: []timeMark{{10, 1000}, {20, 5000}, {30, 9000}}}
	for firstStampMs := range uint64(40) {
		shortened := original
		shortened.dropTimesBefore(firstStampMs)
		for stampMs := uint64(10); stampMs < 50; stampMs++ {
			resolvedMs, isDated := shortened.getStampMs(original.getTimeMs(stampMs))
			require.Equal(t, stampMs >= firstStampMs, isDated)
			require.Equal(t, max(stampMs, firstStampMs), resolvedMs)
		}
	}
	require.Equal(t, []timeMark{{10, 1000}, {20, 5000}, {30, 9000}}, original.marks, "a copy stays valid")
}
