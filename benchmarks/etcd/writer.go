package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
)

const (
	maxTransactionBytes = 4 << 20
	// maxQueuedTransactions bounds a lane. Beyond it a write blocks, which shows as generator lag.
	maxQueuedTransactions = 256
	requestTimeout        = time.Minute
	// attemptTimeout is etcd's own request timeout with the default election timeout.
	attemptTimeout = 7 * time.Second
	// leaderCheckDelay is how long a transaction is in flight before its sender looks for a new leader.
	leaderCheckDelay = 500 * time.Millisecond
)

var laneSeed = maphash.MakeSeed()

// write is an atomic write of one or more keys. With conditions, it has one.
type write struct {
	operations []clientv3.Op
	conditions []clientv3.Cmp
	done       func(client.WriteResult, error)
}

// transaction is a batch of writes. etcd refuses two writes to one key in a transaction, so a put
// replaces an earlier put of its key, and the conditions of both, and both are acknowledged.
type transaction struct {
	createdAt  time.Time
	operations []clientv3.Op
	indexByKey map[string]int
	byteCount  int
	callbacks  []func(client.WriteResult, error)
}

// lane sends the writes to a subset of one cluster's keys, one transaction at a time, which keeps
// each key's writes in order.
type lane struct {
	wake chan struct{}
	// pendingCount counts the transactions that are queued or in progress.
	pendingCount atomic.Int32
	isFlushing   atomic.Bool

	mutex sync.Mutex
	// queue's last transaction is still being filled.
	queue []*transaction
	// lastOperationCount is that of the last transaction taken, and sizes the next.
	lastOperationCount int
}

func (c *connection) PutAsync(ctx context.Context, key, value []byte, done func(client.WriteResult, error), _ ...client.WriteOption) error {
	return c.addWrite(ctx, write{operations: []clientv3.Op{clientv3.OpPut(string(key), string(value))}, done: done})
}

func (c *connection) DeleteAsync(ctx context.Context, key []byte, done func(client.WriteResult, error), _ ...client.WriteOption) error {
	return c.addWrite(ctx, write{operations: []clientv3.Op{clientv3.OpDelete(string(key))}, done: done})
}

// SwapAsync does not report a failed condition, which the check of the final copies finds.
func (c *connection) SwapAsync(ctx context.Context, key, previousValue, value []byte, done func(client.WriteResult, error)) error {
	condition := clientv3.Compare(clientv3.Value(string(key)), "=", string(previousValue))
	return c.addWrite(ctx, write{[]clientv3.Op{clientv3.OpPut(string(key), string(value))}, []clientv3.Cmp{condition}, done})
}

func (c *connection) BatchAsync(ctx context.Context, operations []client.Operation, done func(client.WriteResult, error), _ ...client.WriteOption) error {
	if c.store.config.laneCount > 1 {
		return errors.New("an atomic batch needs --lanes 1, since its keys would be in several lanes")
	}
	batch := write{done: done}
	for _, operation := range operations {
		batch.operations = append(batch.operations, clientv3.OpPut(string(operation.Key), string(operation.Value)))
	}
	return c.addWrite(ctx, batch)
}

// Get is a linearizable read from the member that led when the connection last wrote to the key's cluster.
func (c *connection) Get(ctx context.Context, key []byte) (record client.Record, err error) {
	cluster := int(keyspace.LocateKey(key, uint32(len(c.store.clusters))))
	var response *clientv3.GetResponse
	if err := retry(ctx, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		etcd, err := c.connectToLeader(cmp.Or(c.leaders[cluster].Load(), c.store.clusters[cluster][0]))
		if err == nil {
			response, err = etcd.Get(ctx, string(key))
		}
		return err
	}); err != nil {
		return record, err
	}
	if len(response.Kvs) == 0 {
		return record, client.ErrNotFound
	}
	return client.Record{Key: key, Value: response.Kvs[0].Value}, nil
}

func (c *connection) startSenders() {
	laneCount := c.store.config.laneCount
	c.lanes = make([]lane, len(c.store.clusters)*laneCount)
	for index := range c.lanes {
		c.lanes[index].wake = make(chan struct{}, 1)
		c.senders.Go(func() { c.runSender(&c.lanes[index], index/laneCount) })
	}
}

func (c *connection) addWrite(ctx context.Context, added write) error {
	key := added.operations[0].KeyBytes()
	c.startLanes.Do(c.startSenders)
	settings := c.store.config
	cluster := int(keyspace.LocateKey(key, uint32(len(c.store.clusters))))
	l := &c.lanes[cluster*settings.laneCount+int(maphash.Bytes(laneSeed, key)%uint64(settings.laneCount))]
	for l.pendingCount.Load() >= maxQueuedTransactions {
		if err := wait.SleepOrError(ctx, time.Millisecond); err != nil {
			return err
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.queue) > 0 && l.queue[len(l.queue)-1].addWrite(added, settings.batchSize) {
		return nil
	}
	next := &transaction{createdAt: time.Now(), operations: make([]clientv3.Op, 0, l.lastOperationCount), indexByKey: make(map[string]int, l.lastOperationCount)}
	next.addWrite(added, settings.batchSize)
	l.queue = append(l.queue, next)
	l.pendingCount.Add(1)
	wait.Notify(l.wake)
	return nil
}

// addWrite returns false if added needs a new transaction.
func (t *transaction) addWrite(added write, batchSize int) bool {
	if t.byteCount >= maxTransactionBytes || len(t.operations) > 0 && len(t.operations)+len(added.operations) > batchSize {
		return false
	}
	for _, operation := range added.operations {
		index, found := t.indexByKey[string(operation.KeyBytes())]
		switch {
		case found && operation.IsDelete():
			return false // Replacing an insert would leave the two writes without an event. A delete is never in a batch.
		case found:
			t.operations[index] = operation
		case len(added.conditions) > 0:
			t.indexByKey[string(operation.KeyBytes())] = len(t.operations)
			t.operations = append(t.operations, clientv3.OpTxn(added.conditions, added.operations, nil))
		default:
			t.indexByKey[string(operation.KeyBytes())], t.operations = len(t.operations), append(t.operations, operation)
		}
		t.byteCount += len(operation.KeyBytes()) + len(operation.ValueBytes())
	}
	t.callbacks = append(t.callbacks, added.done)
	return true
}

// takeTransaction returns the next transaction if it is full or has lingered, and otherwise the time to wait.
func (l *lane) takeTransaction(linger time.Duration) (*transaction, time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.queue) == 0 {
		return nil, time.Hour
	}
	next := l.queue[0]
	if remaining := linger - time.Since(next.createdAt); remaining > 0 && len(l.queue) == 1 && !l.isFlushing.Load() {
		return nil, remaining
	}
	l.queue[0], l.queue, l.lastOperationCount = nil, l.queue[1:], len(next.operations)
	return next, 0
}

func (c *connection) runSender(l *lane, cluster int) {
	var leader *member
	guard := fence{key: "fence/" + rand.Text()}
	for c.ctx.Err() == nil {
		next, delay := l.takeTransaction(c.store.config.linger)
		if next == nil {
			select {
			case <-l.wake:
			case <-time.After(delay):
			case <-c.ctx.Done():
			}
			continue
		}
		result := client.WriteResult{Shard: uint32(cluster), Changed: true}
		ctx, cancel := context.WithDeadline(c.ctx, next.createdAt.Add(requestTimeout))
		err := retry(ctx, func(ctx context.Context) (err error) {
			ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
			defer cancel()
			if leader == nil {
				leader, err = c.store.findLeader(ctx, cluster, nil)
				if err != nil {
					return err
				}
				c.leaders[cluster].Store(leader)
			}
			revision, err := c.commitTransaction(ctx, cluster, leader, &guard, next.operations)
			if err != nil {
				leader = nil
			}
			result.Position.Generation = uint64(revision)
			return err
		})
		cancel()
		for _, done := range next.callbacks {
			done(result, err)
		}
		l.pendingCount.Add(-1)
	}
}

// commitTransaction is canceled once another member leads, since a paused or isolated leader sends no error.
func (c *connection) commitTransaction(ctx context.Context, cluster int, leader *member, guard *fence, operations []clientv3.Op) (revision int64, err error) {
	etcd, err := c.connectToLeader(leader)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(leaderCheckDelay, func() {
		_, _ = c.store.findLeader(ctx, cluster, leader) // It fails only once ctx has ended.
		cancel()
	}).Stop()
	return guard.commitOperations(etcd.Txn(ctx), operations)
}

// Flush must not run concurrently with a write.
func (c *connection) Flush(ctx context.Context) error {
	for index := range c.lanes {
		c.lanes[index].isFlushing.Store(true)
		defer c.lanes[index].isFlushing.Store(false)
		wait.Notify(c.lanes[index].wake)
	}
	for index := range c.lanes {
		for c.lanes[index].pendingCount.Load() > 0 {
			if err := wait.SleepOrError(ctx, time.Millisecond); err != nil {
				return err
			}
		}
	}
	return nil
}
