package client

import (
	"sync"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// targetBulkDelay is the queueing delay that bulk pages may cause on their way from a node to this process.
	targetBulkDelay = 15 * time.Millisecond
	// Below emptyLinkDelay the limit grows by at least emptyLinkGain per round trip. It would otherwise take a minute to fill the
	// link from a node with a long queue, and the pauses of nodes would keep it at its minimum.
	emptyLinkDelay = targetBulkDelay * 2 / 3
	emptyLinkGain  = 0.25
	// minTransitLifetime keeps a lasting rise of the round trip, as after a route change, from counting as queueing forever.
	minTransitLifetime = time.Minute
)

// bulkWindow is the congestion control of a client's long diffs, snapshots and scans.
//
// TCP does not suffice. Each connection keeps a few segments in flight, and the returning consumers of one machine
// have thousands, so its link queues for seconds. The acknowledgements of writes wait in the same queue, streams
// count as silent, and their pages are requested again. So the window spans all nodes, and follows the delay
// instead of loss, which makes it yield to other traffic. A node's own queue is left out: the node shares its
// workers fairly, and needs that queue to do so.
//
// Sizes are those of the requests, before compression. The zero value is ready for use.
type bulkWindow struct {
	// growthBytes is the limit less its initial value.
	growthBytes, inFlightBytes int
}

func (w *bulkWindow) getLimitBytes() int { return wire.FullPageBytes + w.growthBytes }

func (w *bulkWindow) hasRoom() bool { return w.inFlightBytes < w.getLimitBytes() }

// getRangePageBytes returns the size of a page of a key range. Smaller pages let the bytes in flight fall below
// one range. The next range still begins at the same key for every client, so that they share pages again.
func (w *bulkWindow) getRangePageBytes() uint32 {
	if w.getLimitBytes() < wire.FullPageBytes {
		return uint32(w.getLimitBytes())
	}
	return wire.MaxPageBytes
}

// recordPage adjusts the limit to a page of byteCount that is still counted as in flight. It took latency, of
// which delay was queueing. Over one round trip the limit scales by what would bring the delay to its target, from a
// half to double, plus one smallest page, through which competing clients converge on equal shares.
func (w *bulkWindow) recordPage(byteCount int, latency, delay time.Duration) {
	limitBytes := w.getLimitBytes()
	minGain := -0.5
	if delay < emptyLinkDelay {
		minGain = emptyLinkGain
	}
	gain := min(max(float64(targetBulkDelay-delay)/float64(latency), minGain), 1) + wire.FirstPageBytes/float64(limitBytes)
	if delay > targetBulkDelay || 2*w.inFlightBytes >= limitBytes {
		w.growthBytes = max(limitBytes+int(gain*float64(min(byteCount, limitBytes))), wire.FirstPageBytes) - wire.FullPageBytes
	}
}

// bulkQueue holds the bulk page requests of a cluster until its bulkWindow has room, in FIFO order.
type bulkQueue struct {
	mutex           sync.Mutex
	window          bulkWindow
	waiting         []*readCall
	schedulingDelay schedulingDelay
}

// bulkState is the part of a readCall that passes through a bulkQueue. Only its first attempt counts.
type bulkState struct {
	// windowBytes is 0 for a call that is not bulk.
	windowBytes int
	// admitted, unless nil, is closed when the call leaves the queue.
	admitted chan struct{}
	// expiry is not nil while the call counts as in flight. bulkQueue.mutex guards it.
	expiry *time.Timer
	sentAt time.Duration
	// priorSchedulingDelay is the sum of the bulkQueue at sentAt.
	priorSchedulingDelay time.Duration
}

// copyWindow returns the current state of the window.
func (q *bulkQueue) copyWindow() *bulkWindow {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return new(q.window)
}

// submitCall sends call now, or once the window has room.
func (q *bulkQueue) submitCall(call *readCall) {
	q.mutex.Lock()
	if !q.window.hasRoom() {
		call.admitted, q.waiting = make(chan struct{}), append(q.waiting, call)
		q.mutex.Unlock()
		return
	}
	q.admitCall(call)
	q.mutex.Unlock()
	call.sendAttempt()
}

// admitCall requires the mutex. As with writes, a stuck shard must not close the window for the others.
func (q *bulkQueue) admitCall(call *readCall) {
	q.window.inFlightBytes += call.windowBytes
	call.expiry = time.AfterFunc(2*writeAgePeriod, func() { q.finishCall(call, 0, 0) })
	q.scheduleProbe()
}

// finishCall ends the attempt of call. A latency of 0 leaves the limit alone. The part of delay that this process has caused does not count.
func (q *bulkQueue) finishCall(call *readCall, latency, delay time.Duration) {
	var admitted []*readCall
	q.mutex.Lock()
	if latency > 0 {
		delay -= q.schedulingDelay.getTotal(call.sentAt+latency) - call.priorSchedulingDelay
		q.window.recordPage(call.windowBytes, latency, max(delay, 0))
	}
	if call.expiry != nil {
		call.expiry.Stop()
		call.expiry = nil
		q.window.inFlightBytes -= call.windowBytes
	}
	for len(q.waiting) > 0 && q.window.hasRoom() {
		next := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		close(next.admitted)
		if next.ctx.Err() == nil {
			q.admitCall(next)
			admitted = append(admitted, next)
		}
	}
	q.mutex.Unlock()
	for _, next := range admitted {
		next.sendAttempt()
	}
}

// recordTransit ends an attempt of r, whose response is page or nil. The time that was not spent inside the node is transit, and
// its excess over the shortest transit to that node is queueing.
func (r *readCall) recordTransit(page *rootdiffv1.PageReadResult) {
	var latency, delay time.Duration
	// A probe does not pass through sendAttempt, and has no node.
	if attempted := r.node; attempted != nil {
		r.node = nil
		attempted.pageCount.Add(-1)
		if page.GetBulkServiceUs() > 0 {
			latency = getMonotonicTime() - r.sentAt
			delay = attempted.observeTransit(r.sentAt, latency, latency-time.Duration(page.BulkServiceUs)*time.Microsecond)
			attempted.pageLatency.recordPage(r.sentAt+latency, latency)
		}
	}
	if r.windowBytes > 0 {
		r.cluster.bulkQueue.finishCall(r, latency, delay)
	}
}

// observeTransit returns the excess of transit over the shortest since the last pause of minTransitLifetime between
// two pages. A minimum that expired during a catch-up would rise with the queue that the catch-up causes.
func (n *node) observeTransit(sentAt, latency, transit time.Duration) time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if sentAt >= n.minTransitExpiresAt || transit < n.minTransit {
		n.minTransit = transit
	}
	n.minTransitExpiresAt = sentAt + latency + minTransitLifetime
	return transit - n.minTransit
}
