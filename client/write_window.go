package client

import (
	"math"
	"time"
)

const (
	// targetWriteDelay is how long a stream lets a node take for its writes. It is not relative to the lowest
	// latency, because a client that starts during an overload would take the standing queue for distance, and
	// would displace the others.
	targetWriteDelay = 150 * time.Millisecond
	// A node that is short of CPU answers later than that without a standing queue. Holding writes back would then
	// leave it idle, and delay the busiest client by seconds. So the target is a sixth of the writes' timeout, up to
	// maxTargetWriteDelay, except for a stream with over messageBytes in flight, which is itself the cause of a queue.
	maxTargetWriteDelay = 400 * time.Millisecond
	// minWriteWindowBytes is the additive term, through which competing clients converge on equal shares. Each
	// client adds that much to the node's queue, whatever the latency.
	minWriteWindowBytes = 16 << 10
	// A write stops counting one to two writeAgePeriods after it was sent, so that a stuck shard does not close
	// the window for the node's other shards.
	writeAgePeriod = 500 * time.Millisecond
	// latencyWeight is the number of answers over which their latency is averaged.
	latencyWeight = 32
)

// writeWindow is the flow control of one stream's writes. It keeps as many bytes in flight as the node has
// answered within the network round trip plus a target delay, so it doubles with each round trip until writes queue.
//
// Under overload the excess therefore waits in the client. There it costs the node nothing, forms larger batches,
// and can fail with a certain ErrOverloaded instead of ErrOutcomeUnknown. Times are those of getMonotonicTime.
type writeWindow struct {
	roundTripTime time.Duration
	// timeout is that of the last batch that was sent.
	timeout time.Duration
	// answeredBytes is decayed exponentially until answeredAt.
	answeredBytes float64
	answeredAt    time.Duration
	// latency is a moving average over the answers.
	latency time.Duration
	// inFlight holds the unanswered bytes of the last two writeAgePeriods.
	inFlight [2]struct {
		period    time.Duration
		byteCount int
	}
	// congestedUntil is in the future if the window was recently full, or the node has recently refused a write as overloaded.
	congestedUntil time.Duration
	// refusedTimeout is that of the writes that the client has refused for lateness, most recently at refusedAt.
	refusedTimeout, refusedAt time.Duration
}

func (w *writeWindow) recordSend(now time.Duration, byteCount int) {
	period := now / writeAgePeriod
	slot := &w.inFlight[period%2]
	if slot.period != period {
		slot.period, slot.byteCount = period, 0
	}
	slot.byteCount += byteCount
}

// recordAnswer ends a recordSend. A refusal says nothing about the node's latency or throughput.
func (w *writeWindow) recordAnswer(now, sentAt time.Duration, byteCount int, isRefused bool) {
	period := sentAt / writeAgePeriod
	if slot := &w.inFlight[period%2]; slot.period == period {
		slot.byteCount -= byteCount
	}
	if !isRefused {
		w.latency += (min(now-sentAt, 2*writeAgePeriod) - w.latency) / latencyWeight
		// Answers come in bursts at the node's full rate, so without the discount for lateness every client
		// would size its window for the whole node.
		discount := float64(w.getTargetLatency()) / float64(max(now-sentAt, w.getTargetLatency()))
		w.answeredBytes, w.answeredAt = w.getAnsweredBytes(now)+discount*float64(byteCount), now
	}
}

// recordOverload follows an answer with overloaded. That frees the window, although the shard's writes queue in the client.
func (w *writeWindow) recordOverload(now time.Duration) {
	w.congestedUntil = now + writeAgePeriod
}

// recordLateRefusal takes the result of refuseLateWrites. Writes with a much shorter timeout neither replace nor prolong a longer one.
func (w *writeWindow) recordLateRefusal(now, timeout time.Duration) {
	if timeout > w.getRefusedTimeout(now)/2 {
		w.refusedTimeout, w.refusedAt = timeout, now
	}
}

func (w *writeWindow) getRefusedTimeout(now time.Duration) time.Duration {
	if now > w.refusedAt+writeAgePeriod {
		return 0
	}
	return w.refusedTimeout
}

func (w *writeWindow) getTargetLatency() time.Duration {
	if w.answeredBytes > messageBytes {
		return w.roundTripTime + targetWriteDelay
	}
	return w.roundTripTime + min(max(w.timeout/6, targetWriteDelay), maxTargetWriteDelay)
}

func (w *writeWindow) getAnsweredBytes(now time.Duration) float64 {
	if now <= w.answeredAt {
		return w.answeredBytes
	}
	return w.answeredBytes * math.Exp(float64(w.answeredAt-now)/float64(w.getTargetLatency()))
}

func (w *writeWindow) getSizeBytes(now time.Duration) int {
	return minWriteWindowBytes + int(w.getAnsweredBytes(now))
}

// getRoomBytes returns how many more bytes may be in flight. It is negative if the window is overfull.
func (w *writeWindow) getRoomBytes(now time.Duration) int {
	roomBytes := w.getSizeBytes(now)
	for _, slot := range w.inFlight {
		if slot.period >= now/writeAgePeriod-1 {
			roomBytes -= slot.byteCount
		}
	}
	return roomBytes
}

// admitSend reports whether another write may be sent.
func (w *writeWindow) admitSend(now time.Duration) bool {
	if w.getRoomBytes(now) > 0 {
		return true
	}
	w.congestedUntil = max(w.congestedUntil, now+targetWriteDelay)
	return false
}

// deadlineLimits says which unsent writes a stream refuses. The zero value refuses none.
type deadlineLimits struct {
	// A write with a deadline up to infeasible is refused at once, and one up to risky after a third of its timeout.
	infeasible, risky time.Duration
}

// getDeadlineLimits returns the zero value unless the node is congested or slow. Under congestion a deadline is safe if it leaves
// the time for which a write counts as in flight, beyond the target or twice the mean latency. That mean alone is no guide: it lags
// at the start of an overload, and the shards of one node differ.
//
// A queue that has to refuse writes sends each of the others at that margin, however long its timeout. A longer wait then saves
// no write, so the margin grows to two thirds of the refused writes' timeout until the refusals end.
func (w *writeWindow) getDeadlineLimits(now time.Duration) deadlineLimits {
	switch margin := max(w.getTargetLatency(), 2*w.latency) + writeAgePeriod; {
	case now < w.congestedUntil:
		return deadlineLimits{infeasible: now + min(2*w.latency, w.getTargetLatency()+writeAgePeriod), risky: now + max(margin, w.getRefusedTimeout(now)/3*2)}
	case w.latency > w.getTargetLatency() && now < w.answeredAt+writeAgePeriod:
		return deadlineLimits{infeasible: now + w.latency}
	}
	return deadlineLimits{}
}
