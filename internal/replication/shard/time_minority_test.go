package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// medianFixture is a timedFixture with any number of possible medians.
type medianFixture struct {
	*timedFixture
	// skews has the two bounds of each median, which are added to the right time.
	skews [][2]time.Duration
}

func (f medianFixture) AppendMedianTimes(times []multiraft.TimeRange, now time.Time) []multiraft.TimeRange {
	for _, skew := range f.skews {
		times = append(times, multiraft.TimeRange{Earliest: now.Add(skew[0]), Latest: now.Add(skew[1])})
	}
	return times
}

func TestTimeAdvancesOnlyToARightClock(t *testing.T) {
	behind, right, ahead := [2]time.Duration{-time.Minute, -time.Minute}, [2]time.Duration{}, [2]time.Duration{50 * time.Minute, 50 * time.Minute}
	delayed := [2]time.Duration{-8 * time.Second, 0}
	for name, test := range map[string]struct {
		skews    [][2]time.Duration
		downtime time.Duration
	}{
		"one behind and one ahead":      {[][2]time.Duration{behind, right, ahead}, 3 * time.Second},
		"two behind":                    {[][2]time.Duration{behind, behind, right}, 3 * time.Second},
		"delayed reply":                 {[][2]time.Duration{delayed, ahead}, 0},
		"delayed reply, slightly ahead": {[][2]time.Duration{delayed, {3 * time.Second, 3 * time.Second}}, 0},
	} {
		runTimedTest(t, name, time.Hour, func(f *timedFixture) {
			f.writeKey(0)
			f.replica.group = medianFixture{f, test.skews}
			f.changeLeader(test.downtime)
			for range 10 {
				f.writeKey(0)
				require.WithinDuration(f, time.Now(), time.UnixMilli(int64(f.replica.timeline.getTimeMs(f.replica.clockMs))), maxTimeLag)
				time.Sleep(700 * time.Millisecond)
			}
		})
	}
}

// The shard's time cannot tell a right clock beside one that is behind from a wrong clock beside one that was corrected.
func TestExpiryTimeNeedsTheClocksOfAQuorum(t *testing.T) {
	runTimedTest(t, "corrected clock", time.Hour, func(f *timedFixture) {
		f.earliestSkew, f.latestSkew = 10*time.Second, 10*time.Second
		f.writeKey(0)
		f.earliestSkew, f.latestSkew = 0, 50*time.Minute
		time.Sleep(time.Second)
		f.writeKey(0)
		clock, err := f.replica.ReadExpiryClock(time.Time{})
		require.NoError(f, err)
		require.WithinDuration(f, time.Now(), clock.Time, time.Millisecond)
	})
}
