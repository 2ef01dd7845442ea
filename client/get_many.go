package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// GetEach starts burstReadCount reads at once, whenever at most that many are unanswered.
const burstReadCount = 512

// OptionalRecord is a Record, or only the key of an absent one.
type OptionalRecord struct {
	Record
	Found bool
}

// GetMany reads keys on any shards, and returns their records in the same order. Each read is linearizable, but they share no
// instant. Config.Timeout or the deadline of ctx applies to the whole call.
func (c *Client) GetMany(ctx context.Context, keys [][]byte) ([]OptionalRecord, error) {
	records := make([]OptionalRecord, len(keys))
	err := c.GetEach(ctx, keys, func(index int, record OptionalRecord) error {
		records[index] = record
		return nil
	})
	if err != nil {
		return nil, err
	}
	return records, nil
}

// GetEach is GetMany for results that may not fit in memory. It calls handle with the record of each keys[index], in any order
// and on the calling goroutine, and returns the first error of handle. handle owns the record.
func (c *Client) GetEach(ctx context.Context, keys [][]byte, handle func(index int, record OptionalRecord) error) error {
	for index, key := range keys {
		if err := wire.ValidateKey(key); err != nil {
			return fmt.Errorf("key %d: %w", index, err)
		}
	}
	ctx, cancelTimeout := c.withTimeout(ctx)
	defer cancelTimeout()
	ctx, cancel := context.WithCancel(ctx) // It ends the retries after a failure.
	defer cancel()
	cluster, err := c.getCluster(ctx)
	if err != nil {
		return err
	}
	// The reads of a shard that arrive together share a confirmation of its leader, and those of a node share messages.
	type keyLocation struct {
		index int
		shard uint32
	}
	unread := make([]keyLocation, len(keys))
	for index, key := range keys {
		unread[index] = keyLocation{index, keyspace.LocateKey(key, cluster.shardCount)}
	}
	slices.SortFunc(unread, func(first, second keyLocation) int { return cmp.Compare(first.shard, second.shard) })
	finished, pending := make(chan *pendingKeyRead, min(len(keys), 2*burstReadCount)), map[*pendingKeyRead]bool{}
	for range keys {
		if len(pending) <= burstReadCount && len(unread) > 0 {
			burst := make([]pendingKeyRead, min(len(unread), burstReadCount))
			for position := range burst {
				r, location := &burst[position], unread[position]
				// The key is copied because the request may outlive this call.
				r.index, r.request.Id, r.request.Key = location.index, cluster.lastRequestID.Add(1), bytes.Clone(keys[location.index])
				r.call = readCall{cluster: cluster, ctx: ctx, id: r.request.Id, shard: location.shard, field: readsField, onDone: func() { finished <- r }}
				pending[r] = true
			}
			for position := range burst {
				burst[position].call.start(&burst[position].request)
			}
			unread = unread[len(burst):]
		}
		var r *pendingKeyRead
		select {
		case r = <-finished:
		case <-ctx.Done():
			oldest := slices.MinFunc(slices.Collect(maps.Keys(pending)), func(first, second *pendingKeyRead) int { return cmp.Compare(first.request.Id, second.request.Id) })
			return oldest.call.newTimeoutError(ctx.Err())
		}
		result, err := getReadResult[*rootdiffv1.KeyReadResult](&r.call)
		if err != nil {
			return err
		}
		record := OptionalRecord{newRecord(r.request.Key, result), result.Found}
		copy(record.ValueHash[:], result.ValueHash)
		delete(pending, r)
		r.call.result, r.call.buffer = nil, nil // The burst lives as long as its slowest read.
		if err := handle(r.index, record); err != nil {
			return err
		}
	}
	return nil
}

type pendingKeyRead struct {
	call    readCall
	request rootdiffv1.KeyRead
	index   int
}
