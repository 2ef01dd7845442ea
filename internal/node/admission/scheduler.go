package admission

import (
	"cmp"
	"container/heap"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

const (
	// An overloaded node leaves bulk work minBulkShare of its cores, and at least minBulkCores. Reservations raise that to
	// at most maxReservedShare.
	minBulkCores                   = 0.5
	minBulkShare, maxReservedShare = 1.0 / 8, 1.0 / 2
	// A node that restarts in a busy cluster has its own backlog, of replays, writes and cold trees, just when all consumers are behind.
	// So its floor starts at minRestartFloorFactor of the usual one, and rises with its uptime until restartRampDuration. Idle cores
	// end most storms before that.
	minRestartFloorFactor = 1.0 / 4
	restartRampDuration   = time.Minute
	// maxYieldFactor is how many times its duration a step of background work sleeps at most.
	maxYieldFactor = 3
)

// Flow is one consumer's share of the workers of one priority. The zero value is ready for use.
type Flow struct {
	// finishTime is the virtual time after the flow's submitted tasks, and lastCost the cost of its latest task.
	// Scheduler.mutex guards both.
	finishTime, lastCost time.Duration
}

// Task does a few milliseconds of work, and never waits for a client. It returns the CPU time that it causes
// on other goroutines, such as for sending.
type Task func() (deferredCost time.Duration)

type ticket struct {
	task      Task
	flow      *Flow
	startTime time.Duration
}

type ticketHeap []ticket

func (h ticketHeap) Len() int           { return len(h) }
func (h ticketHeap) Less(i, j int) bool { return h[i].startTime < h[j].startTime }
func (h ticketHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *ticketHeap) Push(value any)    { *h = append(*h, value.(ticket)) }

func (h *ticketHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h = ticket{}, (*h)[:lastIndex]
	return last
}

// pool is a start-time fair queue, whose workers exist only while it has tasks.
type pool struct {
	tickets     ticketHeap
	workerCount int
	// virtualTime is that of the latest task. An idle flow restarts here, so it saves no credit.
	virtualTime time.Duration
}

// Scheduler runs the work that a node does for its consumers, in any protocol, and serves the Flow that has used
// the least time. Each Priority has its own workers: with strict priority in one pool, a busy node would never
// finish a catch-up. The Bulk workers get the most of three: a floor, a share that falls as the Controller's delay rises,
// and the cores that other work leaves idle. It is safe for concurrent use.
type Scheduler struct {
	lifetime    context.Context
	controller  *Controller
	coreCount   int
	reservation atomic.Pointer[reservation]
	spareCores  spareCoreMeter
	// restartedAt is nil on a new node.
	restartedAt atomic.Pointer[time.Time]

	mutex sync.Mutex // Guards pools. It is never held during a task.
	pools [priorityCount]pool
}

// NewScheduler returns an idle Scheduler for a node with coreCount cores. controller and readTimes may be nil. Once
// lifetime ends, the remaining tasks run without pauses.
func NewScheduler(lifetime context.Context, controller *Controller, coreCount int, readTimes func() (CPUTimes, error)) *Scheduler {
	return &Scheduler{lifetime: lifetime, controller: controller, coreCount: coreCount, spareCores: spareCoreMeter{readTimes: readTimes, coreCount: float64(coreCount)}}
}

// GetCoreLimit returns how many cores the tasks of priority may use now.
func (s *Scheduler) GetCoreLimit(priority Priority) float64 {
	if priority == Interactive {
		return float64(max(2, s.coreCount/2))
	}
	// Even an idle node keeps processors for the write path, whose goroutines would otherwise wait behind whole tasks.
	now, ceiling := time.Now(), float64(max(2, s.coreCount*3/4))
	return max(ceiling*s.controller.getBulkShare(now), min(s.spareCores.estimate.Load().getCores(now), ceiling), s.getBulkFloor(now))
}

func (s *Scheduler) getBulkFloor(now time.Time) float64 {
	coreCount := float64(s.coreCount)
	floor := max(min(minBulkShare*coreCount+s.reservation.Load().getCores(now), maxReservedShare*coreCount), minBulkCores)
	if restartedAt := s.restartedAt.Load(); restartedAt != nil && s.controller.getBusyShardRate() > 0 {
		floor *= min(max(float64(now.Sub(*restartedAt))/float64(restartRampDuration), minRestartFloorFactor), 1)
	}
	return floor
}

// RecordRestart tells s that its node has started with the shards of an earlier process.
func (s *Scheduler) RecordRestart(now time.Time) { s.restartedAt.Store(&now) }

type reservation struct {
	cores     float64
	expiresAt time.Time
}

// getCores returns 0 if r is nil or has expired.
func (r *reservation) getCores(now time.Time) float64 {
	if r == nil || !now.Before(r.expiresAt) {
		return 0
	}
	return r.cores
}

// ReserveBulkCores raises the least share of Bulk work by cores for the next signalLifetime. It replaces the previous reservation.
func (s *Scheduler) ReserveBulkCores(cores float64) {
	s.reservation.Store(&reservation{cores, time.Now().Add(signalLifetime)})
}

// Submit queues task. A flow's tasks start in the order of their submission.
func (s *Scheduler) Submit(priority Priority, flow *Flow, task Task) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p := &s.pools[priority]
	startTime := max(flow.finishTime, p.virtualTime)
	flow.finishTime = startTime + cmp.Or(flow.lastCost, time.Millisecond)
	heap.Push(&p.tickets, ticket{task, flow, startTime})
	s.startWorker(priority)
}

// AwaitTurn admits Bulk work of about cost that the caller runs itself, because it ends in a write to a client.
func (s *Scheduler) AwaitTurn(ctx context.Context, flow *Flow, cost time.Duration) error {
	admitted := make(chan struct{})
	s.Submit(Bulk, flow, func() time.Duration {
		close(admitted)
		if ctx.Err() != nil {
			return 0
		}
		return cost
	})
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// HasBacklog reports whether tasks of priority wait for a worker.
func (s *Scheduler) HasBacklog(priority Priority) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.pools[priority].tickets) > 0
}

// Yield follows a step of background work, such as a merge or a scrub, that took worked. It sleeps while the
// node is loaded or consumers wait. Work whose backlog has become urgent should not call it.
func (s *Scheduler) Yield(ctx context.Context, worked time.Duration) {
	pressure := s.controller.getPressure(time.Now())
	if s.HasBacklog(Bulk) {
		pressure = 1
	}
	// A step that waited for a stalled disk used no core meanwhile.
	wait.Sleep(ctx, time.Duration(pressure*maxYieldFactor*float64(min(worked, samplePeriod))))
}

// startWorker requires s.mutex.
func (s *Scheduler) startWorker(priority Priority) {
	if p := &s.pools[priority]; len(p.tickets) > 0 && float64(p.workerCount) < s.GetCoreLimit(priority) {
		p.workerCount++
		go s.runWorker(priority)
	}
}

func (s *Scheduler) runWorker(priority Priority) {
	var pacer wait.Pacer
	p := &s.pools[priority]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(p.tickets) > 0 {
		coreLimit := s.GetCoreLimit(priority)
		workerLimit := math.Ceil(coreLimit)
		if float64(p.workerCount) > workerLimit {
			break
		}
		next := heap.Pop(&p.tickets).(ticket)
		p.virtualTime = next.startTime
		s.startWorker(priority)
		s.mutex.Unlock()
		startedAt := time.Now()
		deferredCost := next.task()
		elapsed := time.Since(startedAt)
		if priority == Bulk {
			now := startedAt.Add(elapsed)
			s.spareCores.recordTask(now, min(elapsed, samplePeriod)+deferredCost, s.controller.GetQueueingDelay(now), s.getBulkFloor(now))
			// The worker stays occupied for the deferred cost, and for the fraction of a core that it lacks.
			occupancy := time.Duration(float64(min(elapsed, samplePeriod)+deferredCost) * workerLimit / coreLimit)
			if delay := pacer.AddCost(time.Now(), max(occupancy-elapsed, 0), wait.TimerBurst); delay >= wait.TimerBurst {
				wait.Sleep(s.lifetime, delay)
			}
		}
		s.mutex.Lock()
		next.flow.lastCost = elapsed + deferredCost
	}
	p.workerCount--
}
