package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// scanBufferBytes is divided among the shards of a scan. Each holds one page and prefetches another.
const scanBufferBytes = 16 << 20

const scanPrefetchBytes = 2 << 10

// maxLimitedPageChanges is the share of a limit above which a shard is read as if there were none, in parallel.
const maxLimitedPageChanges = 1 << 16

// Scan returns records in key order, or in its reverse. Each shard is read at one root that covers every write acknowledged
// before the iteration began. An error is the last element. The caller owns each record, but one that it
// retains keeps a whole page in memory.
func (c *Client) Scan(ctx context.Context, options ScanOptions) iter.Seq2[Record, error] {
	// The iteration may begin after the caller has reused these buffers.
	options.Prefix, options.AfterKey = bytes.Clone(options.Prefix), bytes.Clone(options.AfterKey)
	return func(yield func(Record, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if err := c.scan(ctx, options, yield); err != nil {
			yield(Record{}, err)
		}
	}
}

// newScanReaders returns a reader of all keys for each shard of a scan.
func (c *Client) newScanReaders(ctx context.Context, options *ScanOptions) ([]diffReader, error) {
	selection, err := newDiffSelection([][]byte{options.Prefix}, options.KeysOnly, false)
	if err != nil {
		return nil, err
	}
	if err := wire.CheckSize("AfterKey size in bytes", len(options.AfterKey), wire.MaxKeyBytes); err != nil {
		return nil, err
	}
	cluster, err := c.getCluster(ctx)
	if err != nil {
		return nil, err
	}
	shards, err := wire.ShardSelection{Prefixes: selection.prefixes}.ListShards(cluster.shardCount)
	if err != nil {
		return nil, err
	}
	var roots []ShardRoot
	if !options.At.IsZero() {
		if roots, err = cluster.resolveTime(ctx, options.At, shards); err != nil {
			return nil, err
		}
	}
	readers := make([]diffReader, len(shards))
	for index, shard := range shards {
		readers[index] = diffReader{cluster: cluster, selection: selection, shard: shard}
		if roots != nil {
			readers[index].toKind, readers[index].to = rootExact, wire.Root{Position: roots[index].Position, Hash: roots[index].Root}
		}
	}
	return readers, nil
}

func (c *Client) scan(ctx context.Context, options ScanOptions, yield func(Record, error) bool) error {
	readers, err := c.newScanReaders(ctx, &options)
	if err != nil {
		return err
	}
	// Twice a shard's expected share of the limit makes a second page rare.
	pageChanges := min(options.Limit, options.Limit/uint64(len(readers))*2+8)
	if pageChanges > maxLimitedPageChanges {
		pageChanges = 0
	}
	s := &scanState{ctx: ctx, options: &options, shardCount: len(readers), bufferBytes: rpc.GetScanBufferBytes(ctx, scanBufferBytes), pageChanges: uint32(pageChanges)}
	scanners := make([]shardScanner, len(readers))
	for index := range scanners {
		scanner := &scanners[index]
		scanner.scanState, scanner.reader = s, readers[index]
		if options.Reverse {
			scanner.reverse = &reverseReader{ranges: []pendingRange{{KeyRange: options.getKeyRange()}}}
		} else {
			scanner.reader.lastKey = options.AfterKey
		}
		scanner.startPage()
	}
	merger := make(scannerHeap, 0, len(scanners))
	for index := range scanners {
		found, err := scanners[index].readNext()
		if err != nil {
			return err
		}
		if found {
			merger = append(merger, scanners[index].newHeapEntry())
		}
	}
	// A sorted slice is a heap.
	slices.SortFunc(merger, func(first, second heapEntry) int { return first.scanner.compareKeys(second.scanner) })
	for recordCount := uint64(1); len(merger) > 0; recordCount++ {
		scanner := merger[0].scanner
		if scanner.lacksValue {
			err := scanner.readMissingValue()
			if err != nil {
				return err
			}
		}
		if !yield(Record{Key: scanner.change.Key, Value: scanner.change.Value}, nil) || recordCount == options.Limit {
			return nil
		}
		found, err := scanner.readNext()
		switch last := len(merger) - 1; {
		case err != nil:
			return err
		case !found:
			merger[:last].replaceFirst(merger[last])
			merger = merger[:last]
		case last > 0:
			merger.replaceFirst(scanner.newHeapEntry())
		}
	}
	return nil
}

// scanState is what the scanners of one scan share.
type scanState struct {
	ctx     context.Context
	options *ScanOptions
	// bufferBytes is the size of one page of every shard.
	shardCount, bufferBytes int
	pageChanges             uint32
	isLong                  bool
	excess                  scanExcess
}

// growBuffer enlarges the pages of a scan of many shards that has turned out to be long, with up to half of the
// client's free read-ahead memory. Each page costs its replica a seek in every run of the shard's history.
func (s *scanState) growBuffer(client *Client) {
	s.isLong = true
	for heldCount := 0; s.bufferBytes < s.shardCount*wire.FullPageBytes/2 && client.reserveReadAhead(s.ctx, heldCount) != nil; heldCount++ {
		s.bufferBytes += wire.MaxPageBytes / 2
	}
}

// shardScanner iterates over the snapshot of one shard.
type shardScanner struct {
	change  Change
	changes wire.ChangeReader
	// uncachedBytes is the end of the page that has not been prefetched into the CPU cache.
	uncachedBytes []byte
	*scanState
	reader    diffReader
	pageCount int
	// buffer holds changes, if it can be recycled.
	buffer []byte
	// root is the root of the page in changes. excessBytes and lacksValue are those of its scanPage.
	root        wire.Root
	excessBytes int
	lacksValue  bool
	// next is the request for the next page, or nil after the last.
	next *scanPage
	// reverse is nil in an ascending scan.
	reverse *reverseReader
}

func (s *shardScanner) startPage() {
	if failpoint.IsActive("scan_mixes_roots") {
		s.reader.toKind, s.pageChanges = rootUnset, 4
		time.Sleep(2 * time.Millisecond)
	}
	s.pageCount++
	if s.pageCount > 2 && !s.isLong {
		s.growBuffer(s.reader.cluster.client)
	}
	shareBytes, pageChanges := s.bufferBytes/s.shardCount, s.pageChanges
	if pageChanges == 0 && shareBytes < wire.RangeBytes {
		pageChanges = maxLimitedPageChanges // Without a limit, the snapshot could be split into pages of wire.RangeBytes.
	}
	if s.reverse != nil {
		s.startReversePage(shareBytes, pageChanges)
		return
	}
	s.next = s.newScanPage(shareBytes)
	s.reader.startPage(s.next.call, uint32(min(shareBytes, wire.FullPageBytes)), pageChanges)
}

// readNext sets s.change, or returns false at the end of the shard.
func (s *shardScanner) readNext() (bool, error) {
	// The pages of all shards exceed the CPU cache, so each is fetched a few records at a time.
	if s.changes.Len()-len(s.uncachedBytes) < scanPrefetchBytes/4 {
		byteCount := min(len(s.uncachedBytes), scanPrefetchBytes)
		prefetch.ReadSlice(s.uncachedBytes[:byteCount])
		s.uncachedBytes = s.uncachedBytes[byteCount:]
	}
	for !s.changes.Next(&s.change) {
		if err := s.changes.Err(); err != nil {
			return false, s.reader.newMalformedPageError(err)
		}
		s.releaseExcess(s.excessBytes)
		s.change, s.changes, s.uncachedBytes, s.excessBytes = Change{}, wire.ChangeReader{}, nil, 0
		if s.options.ReuseBytes {
			recycle.RecycleBuffer(s.buffer)
			s.buffer = nil
		}
		if s.next == nil {
			return false, nil
		}
		if err := s.takePage(); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (s *shardScanner) takePage() error {
	if s.reverse != nil {
		return s.takeReversePage()
	}
	page, err := s.reader.cluster.client.waitForPage(s.ctx, s.next.call)
	if err != nil {
		return err
	}
	s.root, err = s.reader.consumePage(page)
	if err != nil {
		return err
	}
	if s.options.ReuseBytes {
		s.buffer = s.next.call.buffer
	}
	s.excessBytes, s.lacksValue = s.next.excessBytes, s.next.lacksValue
	s.next, s.changes, s.uncachedBytes = nil, wire.NewChangeReader(page.Changes), page.Changes
	if !page.Done {
		s.startPage()
	}
	return nil
}

// heapEntry has the 16 bytes of a scanner's key that follow the scan's prefix, which decide most comparisons
// without a cache miss.
type heapEntry struct {
	high, low uint64
	scanner   *shardScanner
}

func (s *shardScanner) newHeapEntry() heapEntry {
	var head [16]byte
	copy(head[:], s.change.Key[min(len(s.options.Prefix), len(s.change.Key)):])
	high, low := binary.BigEndian.Uint64(head[:]), binary.BigEndian.Uint64(head[8:])
	if s.reverse != nil {
		high, low = ^high, ^low
	}
	return heapEntry{high, low, s}
}

// compareKeys orders the current keys of two scanners as the scan returns them.
func (s *shardScanner) compareKeys(other *shardScanner) int {
	if s.reverse != nil {
		s, other = other, s
	}
	return bytes.Compare(s.change.Key, other.change.Key)
}

func (e *heapEntry) isBefore(other *heapEntry) bool {
	if e.high != other.high {
		return e.high < other.high
	}
	if e.low != other.low {
		return e.low < other.low
	}
	return e.scanner.compareKeys(other.scanner) < 0
}

// scannerHeap is a binary heap of scanners by their current key.
type scannerHeap []heapEntry

// replaceFirst does nothing to an empty heap.
func (h scannerHeap) replaceFirst(entry heapEntry) {
	index := 0
	for child := 1; child < len(h); index, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].isBefore(&h[child]) {
			child++
		}
		if !h[child].isBefore(&entry) {
			break
		}
		h[index] = h[child]
	}
	if index < len(h) {
		h[index] = entry
	}
}
