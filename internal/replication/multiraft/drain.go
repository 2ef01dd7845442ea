package multiraft

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

const (
	// drainDuration is how long a node avoids leadership after TransferLeaderships.
	drainDuration     = 30 * time.Second
	drainPollInterval = 10 * time.Millisecond
)

// TransferLeaderships hands every leadership to a caught-up voter on another node,
// and makes this node avoid leadership for 30 s. It returns an error if ctx ends
// first, or if a group with other voters has none that can take over.
func (h *Host) TransferLeaderships(ctx context.Context) error {
	return h.AvoidLeadership(ctx, drainDuration)
}

// AvoidLeadership is TransferLeaderships with another duration. It does not shorten that of an earlier call.
func (h *Host) AvoidLeadership(ctx context.Context, duration time.Duration) error {
	for until := int64(h.getTimestamp()) + int64(duration); ; {
		if previous := h.drainUntil.Load(); previous >= until || h.drainUntil.CompareAndSwap(previous, until) {
			break
		}
	}
	for {
		var transferringCount, remainingCount atomic.Int32
		counted := make(chan struct{})
		counting := newCountdown(func() { close(counted) })
		for _, w := range h.workers {
			done := counting.add()
			w.post(func() {
				w.visitReplicas(func(r *replica) {
					if r.leadership != nil && !r.configuration.IsSoleVoter(r.id) {
						remainingCount.Add(1)
						if r.requestTransfer() {
							transferringCount.Add(1)
						}
					}
				})
				done()
			})
		}
		counting.finish()
		if err := h.waitFor(counted); err != nil || remainingCount.Load() == 0 {
			return err
		}
		if transferringCount.Load() == 0 {
			return fmt.Errorf("%d groups have no voter that can take over leadership", remainingCount.Load())
		}
		if !wait.Sleep(ctx, drainPollInterval) {
			return fmt.Errorf("still the leader of %d groups: %w", remainingCount.Load(), ctx.Err())
		}
	}
}
