package client

import (
	"cmp"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// An idle client learns that its cluster was replaced only after it has queued a write. Synchronous writes are then repeated
// by their callers, and this file moves the asynchronous ones.

// unsentWrite is an asynchronous write that a closed cluster has not applied and never will. Its callback is still due.
type unsentWrite struct {
	transaction
	shard  uint32
	packed []byte
	// idempotencyKey is that of its batch; see shardWriter.enqueue.
	idempotencyKey string
}

func (t *transaction) isMovable() bool { return t.waiter == nil && !t.isPinned }

// takeMovableWrites removes them from batch, which has no sequence and is never recycled. It requires the mutex.
func (w *shardWriter) takeMovableWrites(batch *writeBatch) (unsent []unsentWrite) {
	for pending, packed := range batch.iterateLive {
		if pending.isMovable() {
			unsent = append(unsent, unsentWrite{pending, w.shard, packed, batch.idempotencyKey})
		}
	}
	for index := range batch.transactions {
		pending := &batch.transactions[index]
		pending.isAbandoned = pending.isAbandoned || pending.isMovable()
	}
	batch.liveCount, w.liveCount, w.asynchronousCount = batch.liveCount-len(unsent), w.liveCount-len(unsent), w.asynchronousCount-len(unsent)
	return unsent
}

// requeueWrites queues unsent on the current cluster in issue order, since that may divide the keys differently. It requires replacementMutex.
func (c *Client) requeueWrites(unsent []unsentWrite) {
	slices.SortFunc(unsent, func(first, second unsentWrite) int { return cmp.Compare(first.ordinal, second.ordinal) })
	for index, write := range unsent {
		err := c.cluster.Load().requeueWrite(write)
		if err != nil {
			c.failWrites(unsent[index:index+1], err)
		}
	}
}

// requeueWrite ignores the limits of the write buffer, which has already admitted write.
func (c *cluster) requeueWrite(write unsentWrite) error {
	var reader wire.TransactionReader
	reader.Reset(write.packed)
	reader.Next()
	option := WriteOption{depth: reader.Depth, condition: reader.Operations[0].Condition, idempotencyKey: cmp.Or(write.idempotencyKey, string(reader.IdempotencyKey))}
	shard, err := c.validateWrite(reader.Operations, &option)
	if err != nil {
		return err
	}
	writer := c.getWriter(shard, false)
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	err = writer.checkOpen()
	if err == nil {
		writer.enqueue(reader.Operations, &option, write.transaction)
	}
	return err
}

func (c *Client) failWrites(unsent []unsentWrite, err error) {
	for _, write := range unsent {
		c.completions.push(completion{done: write.done, result: batchResult{shard: write.shard}, err: err})
	}
}

// getSettledCluster returns the current cluster, or nil, once the writes of its predecessor have moved to it.
func (c *Client) getSettledCluster() *cluster {
	current := c.cluster.Load()
	if !c.isReplacing.Load() {
		return current
	}
	c.replacementMutex.Lock()
	defer c.replacementMutex.Unlock()
	return c.cluster.Load()
}
