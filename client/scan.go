package client

import (
	"bytes"
	"container/heap"
	"context"
	"iter"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// scanBufferBytes is divided among the shards of a scan. Each holds one page and prefetches another.
const scanBufferBytes = 16 << 20

// maxLimitedPageChanges is the share of a limit above which a shard is read as if there were none, in parallel.
const maxLimitedPageChanges = 1 << 16

// Scan returns records in key order. Each shard is read at one root that covers every write acknowledged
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

func (c *Client) scan(ctx context.Context, options ScanOptions, yield func(Record, error) bool) error {
	selection, err := newDiffSelection([][]byte{options.Prefix}, options.KeysOnly, false)
	if err != nil {
		return err
	}
	if err := wire.CheckSize("AfterKey size in bytes", len(options.AfterKey), wire.MaxKeyBytes); err != nil {
		return err
	}
	cluster, err := c.getCluster(ctx)
	if err != nil {
		return err
	}
	shards, err := wire.ShardSelection{Prefixes: selection.prefixes}.ListShards(cluster.shardCount)
	if err != nil {
		return err
	}
	pageBytes := uint32(wire.GetConstantPageBytes(scanBufferBytes / len(shards)))
	// Twice a shard's expected share of the limit makes a second page rare.
	pageChanges := min(options.Limit, options.Limit/uint64(len(shards))*2+8)
	if pageChanges > maxLimitedPageChanges {
		pageChanges = 0
	}
	scanners := make([]shardScanner, len(shards))
	for index, shard := range shards {
		scanners[index] = shardScanner{ctx: ctx, pageBytes: pageBytes, pageChanges: uint32(pageChanges), reusesBytes: options.ReuseBytes,
			reader: diffReader{cluster: cluster, selection: selection, shard: shard, lastKey: options.AfterKey}}
		scanners[index].startPage()
	}
	var merger scannerHeap
	for index := range scanners {
		if found, err := scanners[index].readNext(); err != nil {
			return err
		} else if found {
			heap.Push(&merger, &scanners[index])
		}
	}
	for recordCount := uint64(1); len(merger) > 0; recordCount++ {
		if change := &merger[0].change; !yield(Record{Key: change.Key, Value: change.Value}, nil) || recordCount == options.Limit {
			return nil
		}
		if found, err := merger[0].readNext(); err != nil {
			return err
		} else if found {
			heap.Fix(&merger, 0)
		} else {
			heap.Pop(&merger)
		}
	}
	return nil
}

// shardScanner iterates over the snapshot of one shard.
type shardScanner struct {
	ctx                    context.Context
	reader                 diffReader
	pageBytes, pageChanges uint32
	reusesBytes            bool
	// buffer holds changes, if it can be recycled.
	buffer []byte
	// call is the request for the next page, or nil after the last.
	call    *readCall
	changes wire.ChangeReader
	change  Change
}

func (s *shardScanner) startPage() {
	if failpoint.IsActive("scan_mixes_roots") {
		s.reader.toKind, s.pageChanges = rootUnset, 4
		time.Sleep(2 * time.Millisecond)
	}
	s.call = s.reader.startPage(s.reader.cluster.newRead(s.ctx, s.reader.shard, pagesField), s.pageBytes, s.pageChanges)
}

// readNext sets s.change, or returns false at the end of the shard.
func (s *shardScanner) readNext() (bool, error) {
	for !s.changes.Next(&s.change) {
		if err := s.changes.Err(); err != nil {
			return false, s.reader.newMalformedPageError(err)
		}
		if s.call == nil {
			return false, nil
		}
		page, err := s.reader.cluster.client.waitForPage(s.ctx, s.call)
		if err != nil {
			return false, err
		}
		if _, err := s.reader.advance(page); err != nil {
			return false, err
		}
		if s.reusesBytes {
			rpc.RecycleBuffer(s.buffer)
			s.buffer = s.call.buffer
		}
		prefetchBytes(page.Changes)
		s.call, s.changes = nil, wire.NewChangeReader(page.Changes)
		if !page.Done {
			s.startPage()
		}
	}
	return true, nil
}

// scannerHeap orders scanners by their current key.
type scannerHeap []*shardScanner

func (h scannerHeap) Len() int           { return len(h) }
func (h scannerHeap) Less(i, j int) bool { return bytes.Compare(h[i].change.Key, h[j].change.Key) < 0 }
func (h scannerHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *scannerHeap) Push(scanner any)  { *h = append(*h, scanner.(*shardScanner)) }

func (h *scannerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
