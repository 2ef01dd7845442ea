package catchup

import (
	"container/heap"
	"time"
)

// class selects a task's pool.
type class int

const (
	live class = iota
	bulk
	classCount
)

const (
	// initialTaskCost is charged for a consumer's first page, whose cost is not known yet.
	initialTaskCost = time.Millisecond
	// sendCostPerByte estimates the CPU time that gRPC and the kernel spend on a result. It counts
	// toward fairness and the throttle, since a cached page costs little else.
	sendCostPerByte = time.Nanosecond
)

// queue holds one consumer's tasks of one class.
type queue struct {
	consumer *Consumer
	tasks    []*task
	// virtualTime is the worker time that the queue has used. lastCost is that of its latest task.
	virtualTime, lastCost time.Duration
	isScheduled           bool
}

// queueHeap orders queues by virtual time.
type queueHeap []*queue

func (h queueHeap) Len() int           { return len(h) }
func (h queueHeap) Less(i, j int) bool { return h[i].virtualTime < h[j].virtualTime }
func (h queueHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *queueHeap) Push(value any)    { *h = append(*h, value.(*queue)) }
func (h *queueHeap) Pop() any {
	last := len(*h) - 1
	value := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return value
}

// pool is a start-time fair queue with workers that exist only while there is work.
type pool struct {
	class                    class
	workerCount, workerLimit int
	queues                   queueHeap
	// virtualTime is that of the latest task. An idle queue restarts here, so it saves no credit.
	virtualTime time.Duration
	// readaheads run only while no task is ready.
	readaheads []pageQuery
}

// runOrEnqueue reads a live page on the caller's goroutine if the budgets allow it.
func (s *Service) runOrEnqueue(t *task) {
	s.mutex.Lock()
	isInline := t.class == live && s.inlineCount < s.pools[live].workerLimit && t.consumer.hasWindow()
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

// schedule offers the queued tasks of c to the pools. The caller holds s.mutex, as for the functions
// below except runWorker.
func (s *Service) schedule(c *Consumer) {
	for class := range c.queues {
		queue, pool := &c.queues[class], &s.pools[class]
		if len(queue.tasks) > 0 && !queue.isScheduled && c.hasWindow() {
			queue.isScheduled, queue.virtualTime = true, max(queue.virtualTime, pool.virtualTime)
			heap.Push(&pool.queues, queue)
			s.startWorker(pool)
		}
	}
}

func (s *Service) startWorker(p *pool) {
	if p.workerCount < p.workerLimit && !s.isClosed {
		p.workerCount++
		s.workers.Go(func() { s.runWorker(p) })
	}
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

// takeTask starts the next task of the queue with the least virtual time. It returns nil if none is ready.
func (s *Service) takeTask(p *pool) (*task, *queue) {
	for len(p.queues) > 0 {
		queue := heap.Pop(&p.queues).(*queue)
		queue.isScheduled = false
		if len(queue.tasks) == 0 || !queue.consumer.hasWindow() {
			continue
		}
		t := queue.tasks[0]
		queue.tasks[0], queue.tasks = nil, queue.tasks[1:]
		s.stats.QueuedRequestCount--
		p.virtualTime = queue.virtualTime
		if queue.lastCost == 0 {
			queue.lastCost = initialTaskCost
		}
		queue.virtualTime += queue.lastCost
		s.startRunning(t)
		s.schedule(queue.consumer)
		return t, queue
	}
	return nil, nil
}

func (s *Service) scheduleReadahead(query pageQuery) {
	if p := &s.pools[bulk]; len(p.queues) == 0 && len(p.readaheads) < p.workerLimit {
		p.readaheads = append(p.readaheads, query)
		s.startWorker(p)
	}
}

func (s *Service) runWorker(p *pool) {
	// sendDelay is the send cost that a throttled worker has yet to sleep off.
	var sendDelay time.Duration
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for !s.isClosed {
		if p.class == bulk {
			p.workerLimit = s.throttle.adjustLimit(p.workerLimit, time.Now(), s.config.GetCommitLatency)
		}
		if p.workerCount > p.workerLimit {
			break
		}
		if t, queue := s.takeTask(p); t != nil {
			p.readaheads = nil // They would be late.
			if len(p.queues) > 0 {
				s.startWorker(p)
			}
			isThrottled := p.class == bulk && p.workerLimit < s.throttle.maxWorkers
			s.mutex.Unlock()
			start := time.Now()
			sendCost := time.Duration(s.runTask(t)) * sendCostPerByte
			cost := time.Since(start) + sendCost
			if isThrottled {
				sendDelay = sleepIfDue(sendDelay + sendCost)
			}
			s.mutex.Lock()
			queue.lastCost = cost
		} else if len(p.readaheads) > 0 {
			query := p.readaheads[0]
			p.readaheads = p.readaheads[1:]
			s.mutex.Unlock()
			s.readPage(&query, nil)
			s.mutex.Lock()
		} else {
			break
		}
	}
	p.workerCount--
}
