package catchup

import (
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

const (
	// maxPageBytes is the page size. smallPageBytes replaces it while the node is over its budget.
	maxPageBytes   = 1 << 20
	smallPageBytes = 32 << 10
	// windowBytes bounds a consumer's undelivered bytes plus maxPageBytes per read in progress. Once
	// half of the node's budget is used, smallPageBytes does, which admits one page at a time.
	windowBytes = 8 << 20
	// maxPendingBytes bounds a consumer's unanswered requests, each counted with taskOverheadBytes.
	maxPendingBytes   = 8 << 20
	taskOverheadBytes = 512
	// maxInlineDuration bounds how long one Submit reads pages itself, since the caller's stream also
	// carries writes.
	maxInlineDuration = 2 * time.Millisecond
)

// Consumer is one stream of requests. Its methods are safe for concurrent use.
type Consumer struct {
	service *Service
	deliver func(id uint64, result Result)

	// The remaining fields are guarded by Service.mutex.
	isClosed         bool
	pendingBytes     int
	undeliveredBytes int
	runningCount     int
	buffers          map[Result]*pageBuffer
	queues           [classCount]queue
}

// OpenConsumer registers a stream. deliver must not block. It runs on any goroutine, also inside
// Submit, and may still run during or just after Close.
func (s *Service) OpenConsumer(deliver func(id uint64, result Result)) *Consumer {
	c := &Consumer{service: s, deliver: deliver, buffers: map[Result]*pageBuffer{}}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stats.ConsumerCount++
	return c
}

// Submit answers each of requests once, in any order. They must be authorized and not modified later.
func (c *Consumer) Submit(requests []*rootdiffv1.PageRead) {
	start := time.Now()
	for _, request := range requests {
		t := &task{consumer: c, request: request, weightBytes: request.SizeVT() + taskOverheadBytes}
		err := c.admit(t)
		if err == nil {
			err = t.parseRequest()
		}
		switch {
		case err != nil:
			t.fail(err)
		case !t.hasTarget():
			t.awaitTarget()
		case time.Since(start) < maxInlineDuration:
			c.service.runOrEnqueue(t)
		default:
			c.service.enqueue(t)
		}
	}
}

// admit counts t as pending, also if it refuses t; task.finish undoes that.
func (c *Consumer) admit(t *task) error {
	c.service.mutex.Lock()
	defer c.service.mutex.Unlock()
	c.pendingBytes += t.weightBytes
	if c.pendingBytes > maxPendingBytes {
		c.service.stats.OverloadedCount++
		return apierror.New(apierror.Overloaded, "the stream's unanswered page requests take %d bytes, limit is %d", c.pendingBytes, maxPendingBytes)
	}
	return nil
}

// Release reports that results were sent.
func (c *Consumer) Release(results ...Result) {
	byteCount := 0
	for _, result := range results {
		byteCount += len(result.Changes)
	}
	if byteCount == 0 {
		return
	}
	s := c.service
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, result := range results {
		c.buffers[result].addReferences(-1)
		delete(c.buffers, result)
	}
	if !c.isClosed {
		c.undeliveredBytes -= byteCount
		s.stats.UndeliveredBytes -= int64(byteCount)
		s.schedule(c)
	}
}

// GetPendingBytes returns the memory that the consumer's unanswered requests take.
func (c *Consumer) GetPendingBytes() int {
	c.service.mutex.Lock()
	defer c.service.mutex.Unlock()
	if c.isClosed {
		return 0
	}
	return c.pendingBytes
}

// Close drops the consumer's queued requests and releases its bytes.
func (c *Consumer) Close() {
	s := c.service
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c.isClosed {
		return
	}
	c.isClosed = true
	s.stats.ConsumerCount--
	s.stats.UndeliveredBytes -= int64(c.undeliveredBytes)
	for class := range c.queues {
		s.stats.QueuedRequestCount -= len(c.queues[class].tasks)
		c.queues[class].tasks = nil
	}
}

// hasWindow reports whether c may start another page. If not, a Release or the end of one of its own
// reads will follow, so no consumer ever waits for another. The caller holds Service.mutex.
func (c *Consumer) hasWindow() bool {
	window := windowBytes
	if c.service.getCommittedBytes() > c.service.config.MaxUndeliveredBytes/2 {
		window = smallPageBytes
	}
	return c.undeliveredBytes+c.runningCount*maxPageBytes < window
}
