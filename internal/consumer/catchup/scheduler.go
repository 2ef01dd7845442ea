package catchup

import (
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
)

// class selects a task's queue.
type class = admission.Priority

const (
	live       = admission.Interactive
	bulk       = admission.Bulk
	classCount = 2
)

// sendCostPerByte estimates the CPU time that gRPC and the kernel spend on a result. A cached page costs little else.
const sendCostPerByte = time.Nanosecond

// catchUpCostPerChange is the CPU time that consumers who are behind get for each new change of the node, so that they gain on the writes at
// any load. A change takes about 2 µs to deliver, and each of three replicas serves a third, so this is twice the need of six full readers.
const catchUpCostPerChange = 8 * time.Microsecond

// queue holds one consumer's tasks of one class. It has at most one turn waiting in the node's scheduler, and
// picks the task only when that turn runs, because its window may have closed meanwhile.
type queue struct {
	flow        admission.Flow
	tasks       []*task
	isScheduled bool
}

// runOrEnqueue reads a live page on the caller's goroutine if the budgets allow it.
func (s *Service) runOrEnqueue(t *task) {
	s.mutex.Lock()
	isInline := t.class == live && float64(s.inlineCount) < s.config.Scheduler.GetCoreLimit(live) && t.consumer.hasWindow()
	if isInline {
		s.inlineCount++
		s.startRunning(t)
	}
	s.mutex.Unlock()
	if !isInline {
		s.enqueue(t)
		return
	}
	s.runTask(t)
	s.mutex.Lock()
	s.inlineCount--
	s.mutex.Unlock()
}

func (s *Service) enqueue(t *task) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c := t.consumer; !c.isClosed {
		c.queues[t.class].tasks = append(c.queues[t.class].tasks, t)
		s.stats.QueuedRequestCount++
		s.schedule(c)
	}
}

// takeTask starts the turn of a queue of c, and returns nil if that has no task that may run.
func (s *Service) takeTask(c *Consumer, queue *queue) *task {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue.isScheduled = false
	if s.isClosed || len(queue.tasks) == 0 || !c.hasWindow() {
		return nil
	}
	t := queue.tasks[0]
	queue.tasks[0], queue.tasks = nil, queue.tasks[1:]
	s.stats.QueuedRequestCount--
	s.turns.Add(1)
	s.startRunning(t)
	s.schedule(c)
	return t
}

// schedule asks for a turn for each queue of c that could use one. The caller holds s.mutex, as for the
// functions below.
func (s *Service) schedule(c *Consumer) {
	for index := range c.queues {
		queue := &c.queues[index]
		if len(queue.tasks) == 0 || queue.isScheduled || !c.hasWindow() {
			continue
		}
		queue.isScheduled = true
		s.config.Scheduler.Submit(class(index), &queue.flow, func() time.Duration {
			t := s.takeTask(c, queue)
			if t == nil {
				return 0
			}
			defer s.turns.Done()
			if c.CheckCancellation != nil {
				if err := c.CheckCancellation(t.request.Id); err != nil {
					t.fail(err)
					return 0
				}
			}
			return time.Duration(s.runTask(t)) * sendCostPerByte
		})
	}
}

// isShortOfMemory reports whether the unsent pages, and those being read, exceed Config.MaxUndeliveredBytes.
func (s *Service) isShortOfMemory() bool {
	return s.stats.UndeliveredBytes+s.reservedBytes > s.config.MaxUndeliveredBytes
}

func (s *Service) startRunning(t *task) {
	t.isRunning = true
	t.consumer.runningCount++
	if s.isShortOfMemory() {
		t.query.diff.MaxBytes = min(t.query.diff.MaxBytes, smallPageBytes)
	}
	s.reservedBytes += int64(t.query.diff.MaxBytes)
}

func (s *Service) stopRunning(t *task) {
	if t.isRunning {
		t.isRunning = false
		t.consumer.runningCount--
		s.reservedBytes -= int64(t.query.diff.MaxBytes)
		s.schedule(t.consumer)
	}
}
