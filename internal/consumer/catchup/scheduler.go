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

// schedule asks for a turn for each queue of c that could use one. The caller holds s.mutex, as for the
// functions below.
func (s *Service) schedule(c *Consumer) {
	for index := range c.queues {
		queue := &c.queues[index]
		if len(queue.tasks) == 0 || queue.isScheduled || !c.hasWindow() {
			continue
		}
		queue.isScheduled = true
		s.submitTurn(class(index), &queue.flow, func() (read func() int) {
			queue.isScheduled = false
			if len(queue.tasks) == 0 || !c.hasWindow() {
				return nil
			}
			t := queue.tasks[0]
			queue.tasks[0], queue.tasks = nil, queue.tasks[1:]
			s.stats.QueuedRequestCount--
			s.startRunning(t)
			s.schedule(c)
			return func() int { return s.runTask(t) }
		})
	}
}

// submitTurn has the scheduler call selectRead under s.mutex, and then the read that it returns, if any, without
// the mutex. read returns the number of bytes that it delivered.
func (s *Service) submitTurn(class class, flow *admission.Flow, selectRead func() (read func() int)) {
	s.config.Scheduler.Submit(class, flow, func() time.Duration {
		var read func() int
		s.mutex.Lock()
		if !s.isClosed {
			read = selectRead()
			s.turns.Add(1)
			defer s.turns.Done()
		}
		s.mutex.Unlock()
		if read == nil {
			return 0
		}
		return time.Duration(read()) * sendCostPerByte
	})
}

// getCommittedBytes returns what counts against Config.MaxUndeliveredBytes.
func (s *Service) getCommittedBytes() int64 { return s.stats.UndeliveredBytes + s.reservedBytes }

func (s *Service) startRunning(t *task) {
	t.isRunning = true
	t.consumer.runningCount++
	if s.getCommittedBytes() > s.config.MaxUndeliveredBytes {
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

// scheduleReadahead reads a page before it is requested, unless requested ones wait.
func (s *Service) scheduleReadahead(query pageQuery) {
	if s.config.Scheduler.HasBacklog(bulk) {
		return
	}
	s.submitTurn(bulk, &s.readaheadFlow, func() func() int {
		if s.config.Scheduler.HasBacklog(bulk) {
			return nil
		}
		return func() int { return s.readPage(&query, nil) }
	})
}
