package catchup

import (
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// maxConsumerBytes bounds a consumer's unanswered requests, and also its undelivered bytes plus wire.RangeBytes per
	// read in progress. While the node is short of memory, a consumer has one page of smallPageBytes at a time.
	maxConsumerBytes = 8 << 20
	smallPageBytes   = 32 << 10
	// maxInlineDuration bounds how long one Submit reads pages itself, since the caller's stream also
	// carries writes.
	maxInlineDuration = 2 * time.Millisecond
)

// Consumer is one stream of requests. Its methods are safe for concurrent use.
type Consumer struct {
	// CheckCancellation, which may be set before the first Submit, returns an error that answers a queued request instead of its page.
	CheckCancellation func(id uint64) error

	service *Service
	deliver func(id uint64, result Result)

	// The remaining fields are guarded by Service.mutex.
	isClosed         bool
	pendingBytes     int
	undeliveredBytes int
	runningCount     int
	queues           [classCount]queue
}

// OpenConsumer registers a stream. deliver must not block. It runs on any goroutine, also inside
// Submit, and may still run during or just after Close.
func (s *Service) OpenConsumer(deliver func(id uint64, result Result)) *Consumer {
	c := &Consumer{service: s, deliver: deliver}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stats.ConsumerCount++
	return c
}

// Submit answers each of requests once, in any order. They must be authorized and not modified later.
func (c *Consumer) Submit(requests []*rootdiffv1.PageRead) {
	start := time.Now()
	for _, request := range requests {
		t := &task{consumer: c, request: request, weightBytes: request.SizeVT() + admission.MessageOverheadBytes, receivedAt: start}
		err := c.admit(t)
		if err == nil {
			err = t.parseRequest()
		}
		switch {
		case err != nil:
			t.fail(err)
		case !t.hasTarget():
			t.awaitTarget()
		case request.IsStandbyOnly:
			t.enqueue()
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
	if c.pendingBytes > maxConsumerBytes {
		c.service.stats.OverloadedCount++
		return apierror.New(apierror.Overloaded, "the stream's unanswered page requests take %d bytes, limit is %d", c.pendingBytes, maxConsumerBytes)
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
	if !c.isClosed {
		c.undeliveredBytes -= byteCount
		s.stats.UndeliveredBytes -= int64(byteCount)
		s.schedule(c)
	}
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
	window := maxConsumerBytes
	if c.service.isShortOfMemory() {
		window = smallPageBytes
	}
	return c.undeliveredBytes+c.runningCount*wire.RangeBytes < window
}
