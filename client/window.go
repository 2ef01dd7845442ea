package client

import (
	"cmp"
	"math"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	minWindowBytes = 1 << 20
	// sparePageCount keeps a few unavailable shards from holding up the others.
	sparePageCount = 8
	// windowDuration is how long the requested pages take to handle. Up to this round-trip time, the
	// window does not limit the throughput.
	windowDuration = 150 * time.Millisecond
	// pageSizeWeight is the number of pages over which their size is averaged.
	pageSizeWeight = 4
)

// readWindow sizes a Follow's read-ahead by the rate at which it takes pages. Pages beyond that would
// only wait in socket buffers, ahead of doorbells and heartbeats.
type readWindow struct {
	// recentBytes is the sum of the pages' sizes, decayed exponentially until updatedAt.
	recentBytes float64
	updatedAt   time.Duration
	// meanPageBytes is a moving average, or 0 before the first page.
	meanPageBytes int
}

// recordPage counts a page that is handed to a handler.
func (w *readWindow) recordPage(now time.Duration, byteCount int) {
	w.recentBytes = w.recentBytes*math.Exp(float64(w.updatedAt-now)/float64(windowDuration)) + float64(byteCount)
	w.updatedAt = now
	w.meanPageBytes = max(1, w.getMeanPageBytes()+(byteCount-w.getMeanPageBytes())/pageSizeWeight)
}

func (w *readWindow) getMeanPageBytes() int { return cmp.Or(w.meanPageBytes, wire.FirstPageBytes) }

// getPageLimit returns how many pages may be requested or waiting. Each of handlerCount running
// handlers may keep the next page of its shard waiting.
func (w *readWindow) getPageLimit(handlerCount int) int {
	return max((minWindowBytes+int(w.recentBytes))/w.getMeanPageBytes(), handlerCount+sparePageCount)
}
