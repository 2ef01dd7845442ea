package main

import (
	"context"
	_ "embed"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valkey-io/valkey-go"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
)

// maxQueuedWriteCount bounds a lane. Beyond it a write blocks, which shows as generator lag.
const maxQueuedWriteCount = 32 << 10

//go:embed write.lua
var writeScript string

// lane sends a connection's writes to one primary, one script at a time, which keeps each key's writes in order.
type lane struct {
	start sync.Once
	wake  chan struct{}
	// pendingCount counts the writes that are queued or in progress.
	pendingCount atomic.Int32

	mutex     sync.Mutex
	arguments []string
	callbacks []func(client.WriteResult, error)
}

// operation has the arguments of write.lua.
type operation struct{ key, value, expectedValue []byte }

func (c *connection) PutAsync(ctx context.Context, key, value []byte, done func(client.WriteResult, error), _ ...client.WriteOption) error {
	return c.addWrite(ctx, done, operation{key: key, value: value})
}

func (c *connection) DeleteAsync(ctx context.Context, key []byte, done func(client.WriteResult, error), _ ...client.WriteOption) error {
	return c.addWrite(ctx, done, operation{key: key})
}

// SwapAsync does not report a failed condition, which the check of the final copies finds.
func (c *connection) SwapAsync(ctx context.Context, key, previousValue, value []byte, done func(client.WriteResult, error)) error {
	return c.addWrite(ctx, done, operation{key, value, previousValue})
}

func (c *connection) BatchAsync(ctx context.Context, puts []client.Operation, done func(client.WriteResult, error), _ ...client.WriteOption) error {
	operations := make([]operation, len(puts))
	for index, put := range puts {
		operations[index] = operation{key: put.Key, value: put.Value}
	}
	return c.addWrite(ctx, done, operations...)
}

func (c *connection) addWrite(ctx context.Context, done func(client.WriteResult, error), operations ...operation) error {
	shard := keyspace.LocateKey(operations[0].key, uint32(len(c.lanes)))
	l := &c.lanes[shard]
	l.start.Do(func() {
		l.wake = make(chan struct{}, 1)
		c.senders.Go(func() { c.runSender(l, shard) })
	})
	if err := l.waitForPendingCount(ctx, maxQueuedWriteCount); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, added := range operations {
		key := string(added.key)
		l.arguments = append(l.arguments, getTopic(key), key, string(added.value), string(added.expectedValue))
	}
	l.callbacks = append(l.callbacks, done)
	l.pendingCount.Add(1)
	wait.Notify(l.wake)
	return nil
}

func (l *lane) waitForPendingCount(ctx context.Context, limit int32) (err error) {
	for err == nil && l.pendingCount.Load() > limit {
		err = wait.SleepOrError(ctx, time.Millisecond)
	}
	return err
}

func (c *connection) runSender(l *lane, shard uint32) {
	// WAITAOF covers the writes of its own connection.
	var primary valkey.DedicatedClient
	var scriptHash string
	server, connectErr := c.getPrimary(shard)
	if connectErr == nil {
		primary, _ = server.Dedicate()
		defer primary.Close()
		scriptHash, connectErr = primary.Do(c.ctx, primary.B().ScriptLoad().Script(writeScript).Build()).ToString()
	}
	for {
		select {
		case <-l.wake:
		case <-c.ctx.Done():
			return
		}
		l.mutex.Lock()
		arguments, callbacks, startedAt := l.arguments, l.callbacks, time.Now()
		l.arguments, l.callbacks = make([]string, 0, len(arguments)), make([]func(client.WriteResult, error), 0, len(callbacks))
		l.mutex.Unlock()
		result, err := client.WriteResult{Shard: shard, Changed: true}, connectErr
		if err == nil && len(callbacks) > 0 {
			result.Position.Generation, err = c.commitWrites(primary, scriptHash, arguments)
		}
		for _, done := range callbacks {
			done(result, err)
		}
		l.pendingCount.Add(-int32(len(callbacks)))
		wait.Sleep(c.ctx, c.store.config.linger-time.Since(startedAt))
	}
}

// commitWrites returns once the primary and one replica, which are a majority, have synced the writes.
func (c *connection) commitWrites(primary valkey.DedicatedClient, scriptHash string, arguments []string) (generation uint64, err error) {
	retentionUs := strconv.FormatInt(c.store.retention.Microseconds(), 10)
	results := primary.DoMulti(c.ctx, primary.B().Evalsha().Sha1(scriptHash).Numkeys(0).Arg(retentionUs).Arg(arguments...).Build(),
		primary.B().Waitaof().Numlocal(1).Numreplicas(1).Timeout(0).Build())
	if counts, err := results[1].AsIntSlice(); err != nil || counts[0] < 1 || counts[1] < 1 {
		return 0, fmt.Errorf("WAITAOF returned %v, expected the primary and a replica: %w", counts, err)
	}
	return results[0].AsUint64()
}

// Flush must not run concurrently with a write.
func (c *connection) Flush(ctx context.Context) (err error) {
	for index := 0; index < len(c.lanes) && err == nil; index++ {
		err = c.lanes[index].waitForPendingCount(ctx, 0)
	}
	return err
}
