package client

import "time"

const (
	// maxFrameDelay is the queueing delay beyond which a frame is late. A stream whose frames have been late for
	// maxLateTicks is replaced, which discards the queued frames.
	maxFrameDelay = time.Second
	maxLateTicks  = 5
	// clockDriftDivisor bounds the difference between the rates of two monotonic clocks to 0.1%.
	clockDriftDivisor = 1000
)

// relayClock converts the clock in a relay's frames to local time. It takes the fastest frame to have had no delay.
type relayClock struct {
	// builtAt is when the last frame was built, and delay how long it then took to arrive.
	builtAt time.Time
	delay   time.Duration
	// reading is the relay's clock in the last frame, or 0 if its release sends none.
	reading time.Duration
}

func (c *relayClock) recordFrame(reading time.Duration, now time.Time) {
	elapsed := reading - c.reading
	builtAt := c.builtAt.Add(elapsed + elapsed/clockDriftDivisor)
	if c.reading == 0 || builtAt.After(now) {
		builtAt = now
	}
	c.delay = now.Sub(builtAt)
	// builtAt derives from now so that its wall-clock reading follows steps of that clock.
	c.builtAt, c.reading = now.Add(-c.delay), reading
}

// isConfirmationExpired reports whether a frame from builtAt is too old to confirm a shard.
func isConfirmationExpired(builtAt, now time.Time) bool {
	return getConfirmationAge(builtAt, now) > staleLag
}

// getConfirmationAge also compares the wall clock, because the monotonic one stops while the machine is suspended.
func getConfirmationAge(builtAt, now time.Time) time.Duration {
	return max(now.Sub(builtAt), now.Round(0).Sub(builtAt))
}
