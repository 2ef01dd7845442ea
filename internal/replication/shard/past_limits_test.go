package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestTimeBeforeTheFirstWriteOfFormatVersion4IsRefused(t *testing.T) {
	runTimedTest(t, "upgrade", time.Hour, func(f *timedFixture) {
		beforeWrite := time.Now().Add(-time.Minute)
		f.formatVersion = wire.FormatVersion4
		f.propose(newCommand(2, 1, newPut("restored", "")))
		f.commitAfter(0)
		f.commitAfter(time.Second)
		require.Positive(f, f.replica.store.GetCurrentRoot().Generation)
		requireRefusal := func() {
			_, err := f.resolveTime(beforeWrite)
			require.ErrorIs(f, err, apierror.Resnapshot)
		}
		requireRefusal()
		time.Sleep(3 * time.Second)
		f.writeKey(0)
		time.Sleep(2 * time.Second)
		f.requireExactRoot(time.Now(), time.Millisecond)
		require.EqualValues(f, wire.LatestFormatVersion, f.replica.version)
		requireRefusal()
		f.restartReplica()
		requireRefusal()
	})
}

func TestExpiryStaysSuspendedUntilTheJumpIsSetBack(t *testing.T) {
	runTimedTest(t, "a year", time.Hour, func(f *timedFixture) {
		f.writeKey(0)
		addedAt := time.Now()
		for _, step := range []struct {
			skew        time.Duration
			isSuspended bool
		}{{8760 * time.Hour, true}, {8760*time.Hour - time.Minute, true}, {0, false}} {
			time.Sleep(2 * time.Second)
			f.earliestSkew, f.latestSkew = step.skew, step.skew
			f.writeKey(0)
			clock, err := f.replica.ReadExpiryClock(time.Time{})
			require.NoError(f, err)
			require.WithinDuration(f, time.Now().Add(step.skew), clock.Time, time.Second)
			require.Equal(f, step.isSuspended, clock.IsSuspended(addedAt), "skew %s", step.skew)
		}
	})
}

func TestSlowCommitsKeepTheTimesOfTheRetentionPeriod(t *testing.T) {
	var violation error
	runTimedTest(t, "commits of a second", 24*time.Hour, func(f *timedFixture) {
		f.writeKey(0)
		time.Sleep(2 * time.Second)
		start := time.Now()
		for range maxTimeMarkCount + 100 {
			f.writeKey(time.Second)
			time.Sleep(time.Second)
			f.commitEntries(time.Now())
		}
		_, violation = f.resolveTime(start)
	})
	knownbug.ExpectFailure(t, "time-marks-1", violation)
}
