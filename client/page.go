package client

import (
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
	"github.com/fourwinds-freight/rootdiff/internal/base/symbolcode"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func newMalformedPageError(shard uint32, reason any) *Error {
	return apierror.New(apierror.Internal, "shard %d: malformed diff page: %v", shard, reason)
}

// decodingSlots has one element per page between its arrival and the point at which its call accounts for its size. A
// small message can hold many pages of 2 MiB, so a stream's receiver waits for a slot.
var decodingSlots = make(chan struct{}, runtime.GOMAXPROCS(0))

// finishPage decompresses page, applies the call's encoder and ends the call. It runs on a goroutine of its
// own, so the pages of a long diff are processed in parallel as they arrive. It releases an element of decodingSlots.
func (r *readCall) finishPage(page *rootdiffv1.PageReadResult) {
	hasSlot := true
	releaseSlot := func() {
		if hasSlot {
			<-decodingSlots
		}
		hasSlot = false
	}
	defer releaseSlot()
	if page.IsCompressed {
		changes, err := decompressChanges(page)
		if err != nil {
			r.finish(nil, newMalformedPageError(r.shard, err))
			return
		}
		page = r.releaseChanges(page)
		page.Changes, page.IsCompressed, page.IsBundle, r.buffer = changes, false, false, changes
	}
	if r.encoder != nil {
		releaseSlot() // The encoder is the caller's code, and may block.
		var err *Error
		r.encoded, err = r.encoder.encodePage(r.shard, page)
		if err != nil {
			r.finish(nil, err)
			return
		}
		page = r.releaseChanges(page)
	} else if r.decodesAhead && int(page.ChangeCount)*decodedChangeBytes <= len(page.Changes) {
		// The page is still in this processor's cache, and the handler's goroutine limits a long diff.
		changes := changesPool.Get().(*[]Change)
		var isValid bool
		if *changes, isValid = decodeChanges(*changes, page); isValid {
			r.changes = changes
		}
	}
	r.finish(page, nil)
}

// decompressChanges returns the packed changes of page in a buffer for recycle.RecycleBuffer.
func decompressChanges(page *rootdiffv1.PageReadResult) ([]byte, error) {
	contents, err := wire.DecompressChanges(page.Changes, recycle.TakeBuffer)
	if err != nil || !page.IsBundle {
		return contents, err
	}
	defer recycle.RecycleBuffer(contents)
	return symbolcode.DecodeBundle(contents, wire.MaxDecompressedBytes, recycle.TakeBuffer)
}

// releaseChanges recycles r.buffer, and returns a copy of page without its changes.
func (r *readCall) releaseChanges(page *rootdiffv1.PageReadResult) *rootdiffv1.PageReadResult {
	page.Changes = nil
	page = proto.CloneOf(page)
	recycle.RecycleBuffer(r.buffer)
	r.buffer = nil
	return page
}

// pageEncoder runs DiffOptions.Encode until it is closed.
type pageEncoder struct {
	// mutex is held for reading during a call of encode, which is nil once the encoder is closed.
	mutex  sync.RWMutex
	encode func([]Change) []byte
}

var changesPool = sync.Pool{New: func() any { return new([]Change) }}

func (e *pageEncoder) encodePage(shard uint32, page *rootdiffv1.PageReadResult) ([]byte, *Error) {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	if e.encode == nil {
		return nil, errClosed
	}
	changes := changesPool.Get().(*[]Change)
	defer changesPool.Put(changes)
	defer func() { clear(*changes) }()
	var isValid bool
	*changes, isValid = decodeChanges(*changes, page)
	if !isValid {
		return nil, newMalformedPageError(shard, "its changes are truncated")
	}
	return e.encode(*changes), nil
}

// close waits for the calls in progress.
func (e *pageEncoder) close() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.encode = nil
}

// decodedChangeBytes is the size of a Change. A prefetch has reserved memory for twice the usual size of its page.
const decodedChangeBytes = int(unsafe.Sizeof(Change{}))

// takeChanges is parseChanges for a page whose call may have decoded it. It takes ownership of spare and decoded.
func (r *diffReader) takeChanges(spare []Change, decoded *[]Change, page *rootdiffv1.PageReadResult) (changes []Change, _ error) {
	if decoded == nil {
		return r.parseChanges(spare, page)
	}
	changes, *decoded = *decoded, spare
	changesPool.Put(decoded)
	return changes, nil
}

// parseChanges is decodeChanges for a page that has waited.
func (r *diffReader) parseChanges(changes []Change, page *rootdiffv1.PageReadResult) ([]Change, error) {
	// The page is no longer in the CPU cache. These misses overlap, whereas those of decoding depend on each other.
	prefetch.ReadSlice(page.Changes)
	changes, isValid := decodeChanges(changes, page)
	if !isValid {
		return changes, r.newMalformedPageError("its changes are truncated")
	}
	return changes, nil
}

// decodeChanges decodes page in place into the capacity of changes. No two of the resulting byte slices
// overlap, even in their capacity.
func decodeChanges(changes []Change, page *rootdiffv1.PageReadResult) (_ []Change, isValid bool) {
	// A change takes several bytes, which bounds the allocation for a malformed count.
	count := int(min(page.ChangeCount, uint32(len(page.Changes))))
	changes = slices.Grow(changes[:0], count)[:count]
	reader := wire.NewChangeReader(page.Changes)
	parsedCount := 0
	for parsedCount < count && reader.Next(&changes[parsedCount]) {
		parsedCount++
	}
	return changes, parsedCount == int(page.ChangeCount) && !reader.Next(&Change{}) && reader.Err() == nil
}
