package client

import (
	"bytes"
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// maxCountedShards bounds the shards that one Count reads at once.
const maxCountedShards = 64

// Count returns the number of records that Scan would. The replicas read the keys, but send none.
func (c *Client) Count(ctx context.Context, options ScanOptions) (uint64, error) {
	options.KeysOnly, options.AfterKey = true, bytes.Clone(options.AfterKey)
	readers, err := c.newScanReaders(ctx, &options)
	if err != nil {
		return 0, err
	}
	var recordCount atomic.Uint64
	isAtLimit := func() bool { return options.Limit > 0 && recordCount.Load() >= options.Limit }
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxCountedShards)
	for index := range readers {
		group.Go(func() error {
			for keys, isDone := options.getKeyRange(), false; !isDone && !isAtLimit() && !keys.IsEmpty(); {
				page, err := readers[index].readOutline(ctx, keys, wire.MaxPageBytes, 0, 0)
				if err != nil {
					return err
				}
				recordCount.Add(uint64(page.ChangeCount))
				keys.AfterKey, isDone = page.LastKey, page.Done
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	if isAtLimit() {
		return options.Limit, nil
	}
	return recordCount.Load(), nil
}

// getKeyRange returns the keys that AfterKey leaves.
func (o *ScanOptions) getKeyRange() KeyRange {
	if !o.Reverse || len(o.AfterKey) == 0 {
		return KeyRange{AfterKey: o.AfterKey}
	}
	// A range includes its end, which is thus the highest valid key before AfterKey.
	last := len(o.AfterKey) - 1
	endKey := bytes.Clone(o.AfterKey[:last])
	if o.AfterKey[last] > 0 {
		endKey = append(append(endKey, o.AfterKey[last]-1), bytes.Repeat([]byte{0xff}, wire.MaxKeyBytes-len(o.AfterKey))...)
	}
	if len(endKey) == 0 {
		return KeyRange{AfterKey: o.AfterKey, EndKey: o.AfterKey}
	}
	return KeyRange{EndKey: endKey}
}

// readOutline reads an outline of keys; see PageRead.is_outline. Later requests of r have the same target.
func (r *diffReader) readOutline(ctx context.Context, keys KeyRange, pageBytes, pageChanges, tailKeyCount uint32) (*rootdiffv1.PageReadResult, error) {
	call := r.cluster.newRead(ctx, r.shard, pagesField)
	request := r.newPageRequest(call, keys, pageBytes, pageChanges)
	request.IsOutline, request.TailKeyCount = true, tailKeyCount
	return r.waitForRangePage(ctx, call.start(request), keys)
}

// waitForRangePage returns the page of keys that call reads, and makes its root the target of r.
func (r *diffReader) waitForRangePage(ctx context.Context, call *readCall, keys KeyRange) (*rootdiffv1.PageReadResult, error) {
	page, err := r.cluster.client.waitForPage(ctx, call)
	if err != nil {
		return nil, err
	}
	if !page.Done && bytes.Compare(page.LastKey, keys.AfterKey) <= 0 {
		return nil, r.newMalformedPageError("last_key did not advance")
	}
	if r.toKind != rootExact {
		if r.to, err = wire.ParseRoot(page.To); err != nil {
			return nil, r.newMalformedPageError(err)
		}
		r.toKind = rootExact
	}
	return page, nil
}
