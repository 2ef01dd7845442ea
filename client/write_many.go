package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// maxOperationOverheadBytes bounds what packing adds to an operation's key and value.
	maxOperationOverheadBytes = 48
	// fullBufferDelay is the time between two attempts of WriteMany on a full write buffer.
	fullBufferDelay = 5 * time.Millisecond
)

// Write is one atomic write of a WriteMany. The keys of its operations must be in one shard.
type Write struct {
	Operations []Operation
	// IdempotencyKey, unless empty, is as in WithIdempotencyKey.
	IdempotencyKey string
	// Depth, unless 0, is as in WithDepth.
	Depth uint8
}

// WriteOutcome is what Batch would return for a Write.
type WriteOutcome struct {
	WriteResult
	Err error
}

// WriteMany applies writes on any shards, and returns their outcomes in the same order. It is not atomic. The writes to one
// shard apply in order, and none applies without an earlier one that has failed temporarily or with ErrOutcomeUnknown, so
// repeating the failed writes keeps that order.
//
// Config.Timeout or the deadline of ctx applies to the whole call. A cancellation ends only the writes that are not yet
// queued. Like Flush, WriteMany waits for the callbacks of earlier writes, and must not be called from one.
func (c *Client) WriteMany(ctx context.Context, writes []Write) []WriteOutcome {
	call := writeManyCall{writes: writes, outcomes: make([]WriteOutcome, len(writes)), depth: GetDepth(ctx), deadline: c.getWriteDeadline(ctx, getMonotonicTime())}
	cluster, err := c.getCluster(ctx)
	if err != nil {
		for index := range call.outcomes {
			call.outcomes[index].Err = err
		}
		return call.outcomes
	}
	ready := call.groupWrites(cluster)
	call.finished = make(chan *shardWrites, len(ready))
	for inFlightCount := 0; len(ready) > 0 || inFlightCount > 0; {
		blocked := ready[:0]
		for _, group := range ready {
			isQueued, err := call.queueChunk(ctx, group)
			switch {
			case err != nil:
				call.failRemainder(group, err)
			case isQueued:
				inFlightCount++
			default:
				blocked = append(blocked, group)
			}
		}
		var retry <-chan time.Time
		if ready = blocked; len(ready) > 0 {
			retry = time.After(fullBufferDelay)
		} else if inFlightCount == 0 {
			break
		}
		select {
		case group := <-call.finished:
			if inFlightCount--; group.temporaryError != nil {
				call.failRemainder(group, group.newSkipError())
			} else if len(group.indexes) > 0 {
				ready = append(ready, group)
			}
		case <-retry:
		}
	}
	return call.outcomes
}

type writeManyCall struct {
	writes   []Write
	outcomes []WriteOutcome
	depth    uint8
	deadline time.Duration
	// finished receives a group when each write of its chunk has an outcome.
	finished chan *shardWrites
}

// shardWrites is the part of a WriteMany for one shard. It has one chunk in flight at a time. A chunk is in one batch, which
// the shard applies whole or not at all.
type shardWrites struct {
	writer *shardWriter
	// indexes are those of the writes that are not yet queued.
	indexes []int
	// While a chunk is in flight, the client's callback goroutine owns these.
	pendingCount   int
	temporaryError error
}

// groupWrites sets the outcomes of the invalid writes, and returns the others by shard.
func (c *writeManyCall) groupWrites(cluster *cluster) (groups []*shardWrites) {
	cluster.drainIntakes()
	groupsByShard := map[uint32]*shardWrites{}
	for index := range c.writes {
		write := &c.writes[index]
		depth := cmp.Or(write.Depth, c.depth)
		shard, err := wire.ValidateTransaction(depth, write.Operations, cluster.shardCount)
		if err == nil {
			err = wire.CheckSize("idempotency key size in bytes", len(write.IdempotencyKey), wire.MaxIdempotencyKeyBytes)
		}
		if err != nil {
			c.outcomes[index].Err = err
			continue
		}
		group := groupsByShard[shard]
		if group == nil {
			group = &shardWrites{writer: cluster.getWriter(shard, false), indexes: make([]int, 0, len(c.writes)/int(cluster.shardCount)+1)}
			if depth > 0 && !group.writer.hasAsynchronousWrites() {
				group.writer = cluster.getWriter(shard, true) // As in submit.
			}
			groupsByShard[shard], groups = group, append(groups, group)
		}
		group.indexes = append(group.indexes, index)
	}
	return groups
}

// queueChunk queues as many writes of group as fit a batch. It returns false and no error while the buffer is full.
func (c *writeManyCall) queueChunk(ctx context.Context, group *shardWrites) (bool, error) {
	w, now := group.writer, getMonotonicTime()
	if ctx.Err() != nil {
		return false, newTimeoutError(fmt.Sprintf("write to shard %d", w.shard), nil, ctx.Err())
	}
	chunkLength, chunkBytes := 0, 0
	for ; chunkLength < len(group.indexes) && chunkBytes < batchBytes; chunkLength++ {
		write := &c.writes[group.indexes[chunkLength]]
		chunkBytes += sumOperationBytes(write.Operations) + len(write.IdempotencyKey) + len(write.Operations)*maxOperationOverheadBytes
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := w.checkOpen(); err != nil {
		return false, err
	}
	if !w.hasBufferRoom(c.writes[group.indexes[0]].Operations, false) {
		if now < c.deadline {
			return false, nil
		}
		return false, fmt.Errorf("%w: %w", apierror.New(apierror.Overloaded, "shard %d: the client's write buffer is full", w.shard), context.DeadlineExceeded)
	}
	if last := len(w.queue) - 1; last >= 0 && len(w.queue[last].data)+chunkBytes >= w.queue[last].getSizeLimit(now) {
		w.queue[last].isClosed = true
	}
	chunk := group.indexes[:chunkLength]
	group.indexes, group.pendingCount = group.indexes[chunkLength:], chunkLength
	for _, index := range chunk {
		write := &c.writes[index]
		done := func(result WriteResult, err error) { c.recordOutcome(group, index, result, err) }
		w.enqueue(write.Operations, &WriteOption{depth: cmp.Or(write.Depth, c.depth), idempotencyKey: write.IdempotencyKey}, transaction{done: done, deadline: c.deadline}, now)
	}
	return true, nil
}

func (c *writeManyCall) recordOutcome(group *shardWrites, index int, result WriteResult, err error) {
	c.outcomes[index] = WriteOutcome{result, err}
	if err != nil {
		if code := apierror.Convert(err).Code; code != apierror.ConditionFailed && !isPermanent(code) {
			group.temporaryError = err
		}
	}
	if group.pendingCount--; group.pendingCount == 0 {
		c.finished <- group
	}
}

func (c *writeManyCall) failRemainder(group *shardWrites, err error) {
	for _, index := range group.indexes {
		c.outcomes[index] = WriteOutcome{WriteResult{Shard: group.writer.shard}, err}
	}
}

// newSkipError describes the writes that follow a temporary failure.
func (g *shardWrites) newSkipError() error {
	cause := apierror.Convert(g.temporaryError)
	code := cause.Code
	if code == apierror.OutcomeUnknown {
		code = apierror.Unavailable
	}
	return apierror.New(code, "the write was not sent, since an earlier one to its shard has failed: %s", cause.Message)
}
