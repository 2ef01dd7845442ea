package client

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// Put stores value under key. It returns once a majority of the shard's replicas has it durably.
func (c *Client) Put(ctx context.Context, key, value []byte, options ...WriteOption) (WriteResult, error) {
	option := mergeWriteOptions(ctx, options)
	return c.write(ctx, []Operation{option.newOperation(OperationPut, key, value)}, &option)
}

// Delete removes key. Deleting an absent key succeeds, with Changed false.
func (c *Client) Delete(ctx context.Context, key []byte, options ...WriteOption) (WriteResult, error) {
	option := mergeWriteOptions(ctx, options)
	return c.write(ctx, []Operation{option.newOperation(OperationDelete, key, nil)}, &option)
}

// Batch applies operations atomically if all their conditions hold. Their keys must be in one shard,
// which a common {tag} ensures.
func (c *Client) Batch(ctx context.Context, operations []Operation, options ...WriteOption) (WriteResult, error) {
	option := mergeWriteOptions(ctx, options)
	if option.condition != ConditionNone {
		return WriteResult{}, errBatchCondition
	}
	return c.write(ctx, operations, &option)
}

// PutAsync is Put without waiting. It copies its arguments and blocks only while the write buffer is
// full. One goroutine's writes to a shard apply in issue order. The deadline of ctx applies to the
// write, but cancelling ctx after the call has no effect.
//
// If PutAsync returns nil, done is called exactly once. The callbacks of a Client run one at a time,
// so they should not block. After a failover they can run in another order than the writes. If done is nil, Flush reports a failure.
func (c *Client) PutAsync(ctx context.Context, key, value []byte, done func(WriteResult, error), options ...WriteOption) error {
	option := mergeWriteOptions(ctx, options)
	return c.writeAsync(ctx, []Operation{option.newOperation(OperationPut, key, value)}, &option, done)
}

// DeleteAsync is Delete without waiting; see PutAsync.
func (c *Client) DeleteAsync(ctx context.Context, key []byte, done func(WriteResult, error), options ...WriteOption) error {
	option := mergeWriteOptions(ctx, options)
	return c.writeAsync(ctx, []Operation{option.newOperation(OperationDelete, key, nil)}, &option, done)
}

// BatchAsync is Batch without waiting; see PutAsync.
func (c *Client) BatchAsync(ctx context.Context, operations []Operation, done func(WriteResult, error), options ...WriteOption) error {
	option := mergeWriteOptions(ctx, options)
	if option.condition != ConditionNone {
		return errBatchCondition
	}
	return c.writeAsync(ctx, operations, &option, done)
}

func (c *Client) writeAsync(ctx context.Context, operations []Operation, option *WriteOption, done func(WriteResult, error)) error {
	_, err := c.submit(ctx, operations, option, transaction{done: done})
	return err
}

// Flush waits until every earlier write has ended and its callback has returned, so a callback must not
// call it. It returns nil only if every earlier write without a callback, by any goroutine, is saved: once one has
// failed, every Flush of this Client fails. A program that continues after a failed write passes callbacks.
func (c *Client) Flush(ctx context.Context) error {
	// Each write ends by its own deadline, so Config.Timeout is not applied.
	return c.flushWriters(ctx, func(*shardWriter) bool { return true })
}

func (c *Client) flushWriters(ctx context.Context, isSelected func(*shardWriter) bool) error {
	waitUntilClosed := func(done chan struct{}) error {
		select {
		case <-done:
			return nil
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", apierror.New(apierror.OutcomeUnknown, "flush ended with writes pending"), ctx.Err())
		}
	}
	if cluster := c.cluster.Load(); cluster != nil {
		for _, barrier := range cluster.addBarriers(isSelected) {
			if err := waitUntilClosed(barrier); err != nil {
				return err
			}
		}
	}
	drained := make(chan struct{})
	c.completions.push(completion{done: func(WriteResult, error) { close(drained) }})
	if err := waitUntilClosed(drained); err != nil {
		return err
	}
	return c.completions.getFlushError()
}

func (c *cluster) addBarriers(isSelected func(*shardWriter) bool) (barriers []chan struct{}) {
	c.drainIntakes()
	for writer := range c.iterateWriters {
		if !isSelected(writer) {
			continue
		}
		if barrier := writer.addBarrier(); barrier != nil {
			barriers = append(barriers, barrier)
		}
	}
	return barriers
}

var errBatchCondition = apierror.New(apierror.InvalidArgument, "a condition option does not apply to a batch: set Operation.Condition")

func (o *WriteOption) newOperation(kind OperationKind, key, value []byte) Operation {
	return Operation{Kind: kind, Condition: o.condition, Key: key, Value: value, ValueHash: o.valueHash}
}

func (o *WriteOption) appendTransaction(buffer []byte, operations []Operation) []byte {
	if o.idempotencyKey == "" {
		return wire.AppendTransaction(buffer, o.depth, operations)
	}
	return wire.AppendKeyedTransaction(buffer, o.depth, o.idempotencyKey, operations)
}

// writeWaiter receives the result of a synchronous write.
type writeWaiter struct {
	ready  chan struct{}
	result WriteResult
	err    error
	// batch holds the transaction until it ends. The shard writer's mutex guards it.
	batch *writeBatch
}

var waiterPool = sync.Pool{New: func() any { return &writeWaiter{ready: make(chan struct{}, 1)} }}

func (w *writeWaiter) complete(result WriteResult, err error) {
	w.result, w.err, w.batch = result, err, nil
	w.ready <- struct{}{}
}

func (c *Client) write(ctx context.Context, operations []Operation, option *WriteOption) (WriteResult, error) {
	waiter := waiterPool.Get().(*writeWaiter)
	defer waiterPool.Put(waiter)
	writer, err := c.submit(ctx, operations, option, transaction{waiter: waiter})
	if err != nil {
		return WriteResult{}, err
	}
	select {
	case <-waiter.ready:
	case <-ctx.Done():
		writer.cancelWrite(waiter, ctx.Err())
		<-waiter.ready
	}
	return waiter.result, waiter.err
}

// getWriteDeadline returns a time of getMonotonicTime. It goes through the remaining duration, because a
// deadline without a monotonic reading cannot be compared with processStart after the wall clock has changed.
func (c *Client) getWriteDeadline(ctx context.Context, now time.Duration) time.Duration {
	timeout := c.config.Timeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = time.Until(deadline)
	}
	return now + min(timeout, math.MaxInt64-now)
}

// submit validates a transaction and appends it to its shard's queue.
func (c *Client) submit(ctx context.Context, operations []Operation, option *WriteOption, pending transaction) (*shardWriter, error) {
	if err := ctx.Err(); err != nil {
		return nil, newTimeoutError("write", nil, err)
	}
	if err := wire.CheckSize("idempotency key size in bytes", len(option.idempotencyKey), wire.MaxIdempotencyKeyBytes); err != nil {
		return nil, err
	}
	// A timeout includes the first contact with the cluster.
	now := getMonotonicTime()
	pending.deadline = c.getWriteDeadline(ctx, now)
	cluster, err := c.getCluster(ctx)
	if err != nil {
		return nil, err
	}
	shard, err := wire.ValidateTransaction(option.depth, operations, cluster.shardCount)
	if err != nil {
		return nil, err
	}
	writer, link := cluster.getWriter(shard, false), cluster.getIntakeLink(shard)
	if stream := link.Load(); stream != nil && stream.stageWrite(writer, link, operations, option, &pending, now) {
		return writer, nil
	}
	// An overloaded shard sheds write-backs, which would hold up the outside writes behind them. They
	// use a second session unless they have to stay behind an asynchronous write.
	if option.depth > 0 && pending.waiter != nil && !writer.hasAsynchronousWrites() {
		writer = cluster.getWriter(shard, true)
	}
	isFromCallback := false
	for attempt := 1; ; attempt++ {
		if isAccepted, err := writer.add(operations, option, pending, now, isFromCallback); isAccepted || err != nil {
			return writer, err
		}
		if attempt == 1 && isRunningCallback() {
			isFromCallback = true
			continue
		}
		cause := context.DeadlineExceeded
		if getMonotonicTime() < pending.deadline {
			if wait.Sleep(ctx, wait.GetBackoff(attempt, time.Millisecond, 20*time.Millisecond)) {
				now = getMonotonicTime()
				continue
			}
			cause = ctx.Err()
		}
		return nil, fmt.Errorf("%w: %w", apierror.New(apierror.Overloaded, "shard %d: the client's write buffer is full", shard), cause)
	}
}

const writerPageShardCount = 64

// writerPage holds the two sessions of each of some consecutive shards.
type writerPage struct {
	intakeLinks     [writerPageShardCount]intakeLink
	main, writeBack [writerPageShardCount]shardWriter
}

func (c *cluster) getWriterPage(shard uint32) *writerPage {
	slot := &c.writers[shard/writerPageShardCount]
	if slot.Load() == nil {
		slot.CompareAndSwap(nil, c.newWriterPage(shard-shard%writerPageShardCount))
	}
	return slot.Load()
}

func (c *cluster) getWriter(shard uint32, isForWriteBacks bool) *shardWriter {
	if isForWriteBacks {
		return &c.getWriterPage(shard).writeBack[shard%writerPageShardCount]
	}
	return &c.getWriterPage(shard).main[shard%writerPageShardCount]
}

func (c *cluster) getIntakeLink(shard uint32) *intakeLink {
	return &c.getWriterPage(shard).intakeLinks[shard%writerPageShardCount]
}

func (c *cluster) newWriterPage(firstShard uint32) *writerPage {
	page := new(writerPage)
	for index := range uint32(writerPageShardCount) {
		main, writeBack := &page.main[index], &page.writeBack[index]
		*main = shardWriter{cluster: c, shard: firstShard + index, mutex: &main.ownMutex, sibling: writeBack, queue: main.firstBatches[:0]}
		*writeBack = shardWriter{cluster: c, shard: firstShard + index, mutex: &main.ownMutex, sibling: main}
	}
	return page
}

func (c *cluster) iterateWriters(yield func(*shardWriter) bool) {
	for pageIndex := range c.writers {
		page := c.writers[pageIndex].Load()
		for index := 0; page != nil && index < writerPageShardCount && page.main[index].shard < c.shardCount; index++ {
			if !yield(&page.main[index]) || !yield(&page.writeBack[index]) {
				return
			}
		}
	}
}
