package server

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// pendingReads has the unanswered key, root and page reads of one stream. It charges them, and records those whose callers have
// left. It is safe for concurrent use.
type pendingReads struct {
	charge *admission.RequestCharge
	// cancelledCount counts the entries with isCancelled.
	cancelledCount atomic.Int32

	mutex   sync.Mutex // Guards the fields below.
	entries map[uint64]pendingEntry
	// isLarge is true once entries has exceeded maxIdleEntryCount.
	isLarge bool
}

// pendingEntry sums the reads with one ID. The Go client has one at a time.
type pendingEntry struct {
	readCount, byteCount int
	isCancelled          bool
}

// maxIdleEntryCount is the number of entries from which their map is not kept once it is empty.
const maxIdleEntryCount = 1024

// addRead charges a request that keeps byteCount bytes.
func (p *pendingReads) addRead(id uint64, byteCount int) {
	byteCount += admission.MessageOverheadBytes
	p.charge.AddBytes(byteCount)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.entries == nil {
		p.entries = map[uint64]pendingEntry{}
	}
	entry := p.entries[id]
	p.entries[id] = pendingEntry{entry.readCount + 1, entry.byteCount + byteCount, entry.isCancelled}
	p.isLarge = p.isLarge || len(p.entries) > maxIdleEntryCount
}

// removeRead reverses addRead. It must precede the response, after which the client may use id again.
func (p *pendingReads) removeRead(id uint64) {
	p.mutex.Lock()
	entry := p.entries[id]
	byteCount := entry.byteCount / max(entry.readCount, 1)
	if entry.readCount > 1 {
		p.entries[id] = pendingEntry{entry.readCount - 1, entry.byteCount - byteCount, entry.isCancelled}
	} else {
		delete(p.entries, id)
		if entry.isCancelled {
			p.cancelledCount.Add(-1)
		}
	}
	if p.isLarge && len(p.entries) == 0 {
		p.entries, p.isLarge = nil, false
	}
	p.mutex.Unlock()
	p.charge.AddBytes(-byteCount)
}

// cancelReads takes Requests.cancelled_ids, and ignores the reads that are answered.
func (p *pendingReads) cancelReads(packedIDs []byte) error {
	for len(packedIDs) > 0 {
		id, length := binary.Uvarint(packedIDs)
		if length <= 0 {
			return apierror.New(apierror.InvalidArgument, "cancelled_ids has a malformed varint")
		}
		packedIDs = packedIDs[length:]
		p.mutex.Lock()
		if entry, found := p.entries[id]; found && !entry.isCancelled {
			entry.isCancelled = true
			p.entries[id] = entry
			p.cancelledCount.Add(1)
		}
		p.mutex.Unlock()
	}
	return nil
}

// checkCancellation returns the answer to a read whose caller has left, and otherwise nil.
func (p *pendingReads) checkCancellation(id uint64) error {
	if p.cancelledCount.Load() == 0 {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.entries[id].isCancelled {
		return errReadCancelled
	}
	return nil
}

var errReadCancelled = apierror.New(apierror.Unavailable, "the client has cancelled the read")
