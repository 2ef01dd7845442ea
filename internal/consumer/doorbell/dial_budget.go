package doorbell

import (
	"context"
	"time"
)

// A relay that is cut off has a feed to nearly every node. If all their handshakes began at healing, they would
// time out together on a busy machine. A retry therefore occupies a slot until its first frame, or else for the
// retry interval. See journal/reconnection.md.
const (
	dialSlotCount          = 16
	substituteSlotDuration = 20 * time.Millisecond
	// substituteSlotDurationAfterFailure applies to a slot's first success after healing. The collectors answer
	// within it, which ends most substitute feeds before their handshake.
	substituteSlotDurationAfterFailure = 500 * time.Millisecond
)

// dialBudget is a semaphore whose slots have a minimum duration of use, according to the result of the previous use.
type dialBudget struct {
	freeSlots                                  chan time.Duration
	durationAfterSuccess, durationAfterFailure time.Duration
}

// dialSlot is one use of a slot. The zero value holds none.
type dialSlot struct {
	budget    *dialBudget
	releaseAt time.Time
}

func newDialBudget(durationAfterSuccess, durationAfterFailure time.Duration) *dialBudget {
	b := &dialBudget{make(chan time.Duration, dialSlotCount), durationAfterSuccess, durationAfterFailure}
	for range dialSlotCount {
		b.freeSlots <- durationAfterSuccess
	}
	return b
}

// selectDialBudget returns nil if the next retry of f needs no slot. The caller holds r.mutex.
func (r *Relay) selectDialBudget(f *feed) *dialBudget {
	switch {
	case f.isSubstitute:
		return r.substituteDials
	case !f.isCollected && len(r.feeds) > manyFeedCount:
		return r.replicaDials
	}
	return nil
}

// acquireSlot waits for a slot. It returns the zero value if ctx ends or interrupt is signalled first.
func (b *dialBudget) acquireSlot(ctx context.Context, interrupt signal) dialSlot {
	select {
	case duration := <-b.freeSlots:
		return dialSlot{b, time.Now().Add(duration)}
	case <-interrupt:
	case <-ctx.Done():
	}
	return dialSlot{}
}

// release frees the slot, if s holds one, at the end of its minimum duration. It does not block.
func (s *dialSlot) release(hasFailed bool) {
	budget := s.budget
	if budget == nil {
		return
	}
	nextDuration := budget.durationAfterSuccess
	if s.budget = nil; hasFailed {
		nextDuration = budget.durationAfterFailure
	}
	time.AfterFunc(time.Until(s.releaseAt), func() { budget.freeSlots <- nextDuration })
}
