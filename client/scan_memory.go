package client

import (
	"bytes"
	"sync"

	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A page has at least one record, so it can exceed its shard's share of a scan's buffer by a whole value. The scan
// keeps such a page only within its scanExcess. Otherwise it keeps the key, which the merge needs, and reads the
// value again when that key is next.

// scanExcess counts the bytes by which the pages of a scan exceed their shares.
type scanExcess struct {
	mutex     sync.Mutex // Guards the fields below.
	usedBytes int
	// readAheadCount is the number of the scan's reservations of Config.ReadAheadBytes. One more is always available.
	readAheadCount int
}

func (s *scanState) reserveExcess(client *Client, byteCount int) bool {
	e := &s.excess
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.usedBytes+byteCount > (1+e.readAheadCount)*wire.MaxPageBytes {
		if client.reserveReadAhead(s.ctx, e.readAheadCount) == nil {
			return false
		}
		e.readAheadCount++
	}
	e.usedBytes += byteCount
	return true
}

func (s *scanState) releaseExcess(byteCount int) {
	s.excess.mutex.Lock()
	defer s.excess.mutex.Unlock()
	s.excess.usedBytes -= byteCount
}

// scanPage is the request for one page. Its fields are valid once call is done.
type scanPage struct {
	call        *readCall
	excessBytes int
	// lacksValue is true if the page's only record has lost its value.
	lacksValue bool
}

// newScanPage returns a call whose page is reduced to shareBytes as it arrives, unless the scan has memory for the rest.
func (s *shardScanner) newScanPage(shareBytes int) *scanPage {
	call := s.reader.cluster.newRead(s.ctx, s.reader.shard, pagesField)
	pending := &scanPage{call: call}
	call.done = make(chan struct{})
	call.onDone = func() {
		defer close(call.done)
		page, isPage := call.result.(*rootdiffv1.PageReadResult)
		if !isPage {
			return
		}
		var record Change
		changes, excessBytes := wire.NewChangeReader(page.Changes), len(page.Changes)-shareBytes
		isOversized := excessBytes > 0 && changes.Next(&record) && changes.Len() == 0 && len(record.Value) > 0
		if isOversized && !s.reserveExcess(call.cluster.client, excessBytes) {
			record.Value, pending.lacksValue = nil, true
			keyOnly := wire.AppendChange(nil, record)
			page = call.releaseChanges(page)
			page.Changes, call.result = keyOnly, page
			return
		}
		if isOversized {
			pending.excessBytes = excessBytes
		}
		if call.buffer == nil {
			// The page would keep its whole message in memory, which has the pages of other shards.
			call.result = proto.CloneOf(page)
		}
	}
	return pending
}

// readMissingValue completes s.change from the root at which its page was read.
func (s *shardScanner) readMissingValue() error {
	cluster, key := s.reader.cluster, s.change.Key
	// The first record with a key as its prefix is that key's own.
	reader := diffReader{cluster: cluster, selection: &diffSelection{cursorFilter: cursorFilter{prefixes: [][]byte{key}}}, shard: s.reader.shard, toKind: rootExact, to: s.root}
	for {
		call := reader.startPage(cluster.newRead(s.ctx, reader.shard, pagesField), wire.FirstPageBytes, 1)
		page, err := cluster.client.waitForPage(s.ctx, call)
		if err != nil {
			return err
		}
		var record Change
		changes := wire.NewChangeReader(page.Changes)
		if changes.Next(&record) && bytes.Equal(record.Key, key) {
			s.change.Value = record.Value
			if s.options.ReuseBytes {
				s.buffer = call.buffer
			}
			return nil
		}
		if page.Done || len(page.Changes) > 0 {
			return reader.newMalformedPageError("it lacks a key that an earlier page of the same root had")
		}
		_, err = reader.consumePage(page)
		if err != nil {
			return err
		}
	}
}
