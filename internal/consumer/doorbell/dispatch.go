package doorbell

import (
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
)

const (
	// minTickCost and checkCost pace ticks that send few frames.
	minTickCost = 2 * time.Millisecond
	checkCost   = 5 * time.Microsecond
	// minFrameCost lengthens the tick of a relay whose frames would otherwise take more than about half a core.
	minFrameCost = 40 * time.Microsecond
	// dispatchBurst is the pacing credit that an idle relay accumulates.
	dispatchBurst = 20 * time.Millisecond
	// cohortSize bounds how many frames one goroutine sends. Each cohort gets the roots that are
	// current at its turn in the tick. Larger cohorts save CPU, but their bursts delay writes.
	cohortSize = 128
	// heartbeatInterval is the longest gap between two frames of a subscriber.
	heartbeatInterval = 240 * time.Millisecond
	// pollInterval is the tick of a relay on which no root advances.
	pollInterval = 100 * time.Millisecond
)

type cohort struct {
	subscribers []*subscriber
	visitedAt   time.Time
}

// getTickInterval returns the tick when every subscriber gets a frame. The caller holds r.mutex.
func (r *Relay) getTickInterval() time.Duration {
	crowdInterval := min(time.Duration(r.stats.SubscriberCount)*minFrameCost, admission.FrameCadence.Overloaded)
	return max(r.config.Admission.GetInterval(time.Now(), admission.FrameCadence, r.stats.SubscriberCount), crowdInterval)
}

// schedulePlan makes the dispatcher plan the feeds at its next step. The caller holds r.mutex.
func (r *Relay) schedulePlan() {
	r.plannedAt = time.Time{}
	wait.Notify(r.wake)
}

// runDispatcher ticks until the relay closes. Without subscribers and feeds it has no timer.
func (r *Relay) runDispatcher() {
	poll := time.NewTimer(pollInterval)
	poll.Stop()
	defer poll.Stop()
	var pacer wait.Pacer
	for {
		select {
		case <-r.ctx.Done():
			return
		case <-r.wake:
		case <-poll.C:
		}
		poll.Reset(wait.GetGridDelay(pollInterval))
		var tickCost time.Duration
		for index := 0; ; index++ {
			cost, hasCohort := r.runStep(index)
			if !hasCohort {
				break
			}
			wait.Sleep(r.ctx, pacer.AddCost(time.Now(), cost, dispatchBurst))
			tickCost += cost
		}
		wait.Sleep(r.ctx, pacer.AddCost(time.Now(), max(0, minTickCost-tickCost), dispatchBurst))

		r.mutex.Lock()
		r.cohorts = slices.DeleteFunc(r.cohorts, func(c *cohort) bool { return len(c.subscribers) == 0 })
		if len(r.cohorts) == 0 && len(r.feeds) == 0 {
			poll.Stop()
		}
		r.mutex.Unlock()
	}
}

// runStep plans the feeds if that is due, visits one cohort, and returns the visit's share of the tick.
func (r *Relay) runStep(cohortIndex int) (cost time.Duration, hasCohort bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	r.table.retention = r.config.GetRetention()
	if now.Sub(r.plannedAt) >= planInterval {
		r.plannedAt = now
		r.planFeeds(now)
	}
	if cohortIndex >= len(r.cohorts) {
		return 0, false
	}
	c := r.cohorts[cohortIndex]
	// The cap keeps a pause of this process from counting against a subscriber.
	elapsed := min(now.Sub(c.visitedAt), heartbeatInterval)
	c.visitedAt = now
	r.visit++
	frameCost := r.getTickInterval() / time.Duration(max(1, r.stats.SubscriberCount))
	var deliveries []delivery
	for _, s := range c.subscribers {
		if frame := r.visitSubscriber(s, now, elapsed); frame != nil {
			deliveries = append(slices.Grow(deliveries, len(c.subscribers)-len(deliveries)), delivery{s, frame})
			cost += frameCost
		} else {
			cost += min(checkCost, frameCost)
		}
	}
	if len(deliveries) > 0 {
		go sendFrames(deliveries)
	}
	return cost, true
}

// visitSubscriber returns the frame to send to s, or nil. elapsed is the time since the previous visit.
func (r *Relay) visitSubscriber(s *subscriber, now time.Time, elapsed time.Duration) *frame {
	if count := s.unservedVisits.Load(); count > 0 && s.unservedVisits.CompareAndSwap(count, count+1) {
		wasInTime := s.blockedDuration < SlowSubscriberTimeout
		s.blockedDuration += elapsed
		if wasInTime && s.blockedDuration >= SlowSubscriberTimeout {
			r.stats.SlowSubscriberDisconnects++
			s.disconnect(ErrSlowSubscriber)
		}
		return nil
	}
	// The next visit can be a full tick away, however short the last tick was.
	isHeartbeatDue := now.Sub(s.sentAt) >= heartbeatInterval-max(elapsed, pollInterval, r.getTickInterval())
	if !isHeartbeatDue && s.version == r.table.version && len(s.withheldVersions) == 0 {
		return nil
	}
	frame := r.getFrame(s, now)
	if !isHeartbeatDue && !frame.hasDoorbells {
		return nil
	}
	s.sentAt, s.blockedDuration = now, 0
	s.unservedVisits.Store(1)
	r.stats.FramesSent++
	r.stats.BytesSent += uint64(len(frame.encoded))
	return frame
}
