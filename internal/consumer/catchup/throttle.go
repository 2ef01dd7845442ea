package catchup

import "time"

const (
	throttleInterval = 50 * time.Millisecond
	// maxLatencyIncrease is how far commit latency may exceed its baseline before bulk work is halved.
	maxLatencyIncrease = 15 * time.Millisecond
	// baselineLifetime is the idle time after which the baseline is measured anew.
	baselineLifetime = 5 * time.Second
	// minThrottleSleep is the shortest sleep of a throttled worker. Timers are up to 1 ms late, so a
	// sleep per page would limit it to about 1,000 pages a second.
	minThrottleSleep = 2 * time.Millisecond
)

// sleepIfDue sleeps for pendingDelay if that is long enough, and returns the remainder. After
// oversleeping it is negative, by at most minThrottleSleep.
func sleepIfDue(pendingDelay time.Duration) time.Duration {
	if pendingDelay < minThrottleSleep {
		return pendingDelay
	}
	start := time.Now()
	time.Sleep(pendingDelay)
	return max(pendingDelay-time.Since(start), -minThrottleSleep)
}

// throttle sets the bulk worker limit by additive increase and multiplicative decrease. The baseline
// is the lowest commit latency since bulk work began, so a slow disk or network is not taken for load.
// One worker always remains, so catch-up cannot starve.
type throttle struct {
	maxWorkers int
	baseline   time.Duration
	adjustedAt time.Time
}

func (t *throttle) adjustLimit(limit int, now time.Time, getCommitLatency func() time.Duration) int {
	elapsed := now.Sub(t.adjustedAt)
	if elapsed < throttleInterval {
		return limit
	}
	t.adjustedAt = now
	latency := getCommitLatency()
	if elapsed > baselineLifetime {
		t.baseline = latency
		return t.maxWorkers
	}
	t.baseline = min(t.baseline, latency)
	if latency > t.baseline+maxLatencyIncrease {
		return max(1, limit/2)
	}
	return min(limit+1, t.maxWorkers)
}
