package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

type consumerClass uint8

const (
	// classDoorbell consumers only receive doorbells.
	classDoorbell consumerClass = iota
	classDisplay
	// classHTTPDisplay consumers follow over HTTP, and do not watch.
	classHTTPDisplay
	classIndexer
	classBilling
	classCustoms
	classWriteBack
	// classSink consumers apply changes at the rate of a database, and do not watch.
	classSink
	// classStalled consumers are checked like the others, but their latency is not measured.
	classStalled
	classCount
)

var classNames = [classCount]string{"subscriber", "display", "HTTP display", "indexer", "billing", "customs", "write-back", "sink", "stalled"}

const (
	// doorbellObserverBudget bounds the pairs of a consumer and a shard whose doorbell latency is
	// measured. With 3,000 consumers, each samples 8 shards and each of 512 shards has about 47 samplers.
	doorbellObserverBudget  = 24_000
	writeBackDetail         = "write_back_count"
	receiptInterval         = 100
	convergencePollInterval = 2 * time.Millisecond
	// maxStartingSpreadCount bounds the consumers that read their first snapshots at once, if each has one of every shard.
	maxStartingSpreadCount = 500
)

// consumerSpec describes a consumer.
type consumerSpec struct {
	class consumerClass
	// watches adds a subscription to the doorbells of every shard that has keys.
	watches bool
	// table is the copy of the keys of group on shards. real-size needs none.
	table  *fingerprintTable
	group  dataset.Group
	shards []uint32
}

// consumer is one downstream system, with its own connection. It keeps its state while offline.
type consumer struct {
	run         *run
	class       consumerClass
	name        string
	watcher     *watcher   // May be nil.
	follower    *follower  // May be nil.
	gate        *stallGate // Set for classStalled.
	updateCount atomic.Uint64
	// consumerGroup is empty unless the store assigns the follower its shards.
	consumerGroup string
	// disconnect is set while the consumer is online.
	disconnect func()
}

// addConsumer creates an offline consumer.
func (r *run) addConsumer(spec consumerSpec) *consumer {
	index := len(r.consumers)
	c := &consumer{run: r, class: spec.class, name: fmt.Sprintf("%s %d", classNames[spec.class], index)}
	r.consumers = append(r.consumers, c)
	isMeasured := spec.class != classStalled
	if !isMeasured {
		c.gate = &stallGate{}
	}
	if spec.watches && r.info.HasDoorbells {
		c.watcher = &watcher{run: r, name: c.name, arrivals: r.recorder.addArrivalQueue(), states: make([]doorbellState, r.info.ShardCount), isMeasured: isMeasured}
		sampleCount := min(max(doorbellObserverBudget/r.options.ConsumerCount, 1), len(r.ownedShards))
		for sample := 0; sample < sampleCount && isMeasured; sample++ {
			shard := r.ownedShards[(index*sampleCount+sample)%len(r.ownedShards)]
			c.watcher.states[shard].observer = r.recorder.addObserver(classDoorbell, dataset.AllKeys, shard)
		}
	}
	if len(spec.shards) > 0 {
		c.follower = &follower{
			run: r, index: index, name: c.name, group: spec.group, shards: spec.shards, oldValues: spec.class == classBilling,
			arrivals: r.recorder.addArrivalQueue(), table: spec.table, copies: map[uint32]*shardCopy{},
		}
		for _, shard := range spec.shards {
			state := &shardCopy{}
			if isMeasured && r.isOwnedShard(shard) {
				state.observer = r.recorder.addObserver(spec.class, spec.group, shard)
			}
			c.follower.copies[shard] = state
		}
	}
	return c
}

// connect brings the consumer online with a new connection, resuming from its cursors.
func (c *consumer) connect(ctx context.Context) error {
	r := c.run
	ctx, cancel := context.WithCancel(ctx)
	options := ConnectOptions{Group: c.consumerGroup, UsesHTTP: c.class == classHTTPDisplay, PrefersZone: r.options.ZoneCount > 0, OnStreamEnd: func(byServer bool) {
		if c.gate != nil || ctx.Err() != nil {
			return
		}
		if byServer {
			r.disconnectCount.Add(1)
		} else {
			r.resubscribeCount.Add(1)
		}
	}}
	if c.gate != nil {
		options.Dial = c.gate.dialSocket
	}
	connection, err := r.store.Connect(options)
	if err != nil {
		cancel()
		return err
	}
	var subscriptions sync.WaitGroup
	subscribe := func(receive func() error) {
		subscriptions.Go(func() {
			if err := receive(); ctx.Err() == nil {
				r.abort(fmt.Errorf("the subscription of %s ended: %w", c.name, err))
			}
		})
	}
	if c.watcher != nil {
		c.watcher.resetSubscription()
		subscribe(func() error { return c.watcher.watchDoorbells(ctx, connection) })
	}
	if c.follower != nil {
		var afterBatch func(context.Context, *client.Batch)
		if c.class == classWriteBack {
			afterBatch = func(ctx context.Context, batch *client.Batch) { c.writeBack(ctx, connection, batch) }
		} else if c.class == classBilling && r.definition.hasReceipts {
			afterBatch = func(ctx context.Context, batch *client.Batch) { c.writeReceipts(ctx, connection, batch) }
		}
		subscribe(func() error { return c.follower.followChanges(ctx, connection, afterBatch) })
	}
	c.disconnect = func() {
		c.disconnect = nil
		cancel()
		subscriptions.Wait()
		_ = connection.Close()
	}
	return nil
}

// writeBack writes to the batch's shard from inside the handler and waits for the result. The store
// may refuse it, to end the loop or to shed load.
func (c *consumer) writeBack(ctx context.Context, connection Connection, batch *client.Batch) {
	if len(batch.Changes) == 0 {
		return
	}
	key := fmt.Appendf(nil, "%swrite-back/%s.", c.run.data.Tag, c.name)
	done := make(chan error, 1)
	err := connection.PutAsync(ctx, key, []byte(batch.Cursor), func(_ client.WriteResult, err error) { done <- err })
	if err != nil {
		return
	}
	select {
	case err = <-done:
		if err == nil {
			c.run.writeBackCount.Add(1)
		}
	case <-ctx.Done():
	}
}

// writeReceipts writes a receipt for one in receiptInterval of the batch's updates, without waiting.
func (c *consumer) writeReceipts(ctx context.Context, connection Connection, batch *client.Batch) {
	r := c.run
	done := func(_ client.WriteResult, err error) {
		if err == nil {
			r.writeBackCount.Add(1)
		} else if ctx.Err() == nil && !r.isOverloaded.Load() {
			r.failedWrites.report("receipt of %s: %v", c.name, err)
		}
	}
	for index := range batch.Changes {
		change := &batch.Changes[index]
		if change.Kind != client.ChangeUpdate || c.updateCount.Add(1)%receiptInterval != 0 {
			continue
		}
		if _, ok := r.data.ParseKey(change.Key); !ok {
			continue
		}
		// The final dot keeps the receipt out of the dataset, so that it is neither checked nor billed.
		key := fmt.Appendf(nil, "receipt/%s.", change.Key)
		if err := connection.PutAsync(ctx, key, []byte(batch.Cursor), done); err != nil {
			done(client.WriteResult{}, err)
		}
	}
}

// stopMeasuring leaves the consumer's latencies out from now on.
func (c *consumer) stopMeasuring() {
	if c.follower != nil {
		for _, state := range c.follower.copies {
			c.run.recorder.removeObserver(state.observer)
		}
	}
	if c.watcher != nil {
		for shard := range c.watcher.states {
			c.run.recorder.removeObserver(c.watcher.states[shard].observer)
		}
		c.watcher.mutex.Lock()
		defer c.watcher.mutex.Unlock()
		c.watcher.isMeasured = false
	}
}

func connectConsumers(ctx context.Context, consumers []*consumer) error {
	for _, c := range consumers {
		if err := c.connect(ctx); err != nil {
			return err
		}
	}
	return nil
}

func disconnectConsumers(consumers []*consumer) {
	var closers sync.WaitGroup
	for _, c := range consumers {
		if c.disconnect != nil {
			closers.Go(c.disconnect)
		}
	}
	closers.Wait()
}

// lagCheck returns a shard on which a consumer is before generations.
type lagCheck func(c *consumer, generations []uint64) (shard uint32, found bool)

func findLaggingDoorbell(c *consumer, generations []uint64) (uint32, bool) {
	if c.watcher == nil {
		return 0, false
	}
	return c.watcher.findLaggingShard(generations)
}

func findLaggingCopy(c *consumer, generations []uint64) (uint32, bool) {
	if c.follower == nil {
		return 0, false
	}
	return c.follower.findLaggingShard(generations)
}

// waitForConsumers waits until no consumer lags behind generations.
func (r *run) waitForConsumers(ctx context.Context, consumers []*consumer, generations []uint64, findLag lagCheck) error {
	timeout := r.options.ConvergenceTimeout
	deadline := time.Now().Add(timeout)
	for _, c := range consumers {
		for shard, lags := findLag(c, generations); lags; shard, lags = findLag(c, generations) {
			if time.Now().After(deadline) {
				return fmt.Errorf("%s still lacks an acknowledged write to shard %d (at generation %d) after %s", c.name, shard, generations[shard], timeout)
			}
			if err := wait.SleepOrError(ctx, convergencePollInterval); err != nil {
				return err
			}
		}
	}
	return nil
}

// synchronizeConsumers waits until the consumers have doorbells and changes for every write acknowledged so far.
func (r *run) synchronizeConsumers(ctx context.Context, consumers []*consumer) error {
	generations := r.recorder.getLastGenerations()
	if err := r.waitForConsumers(ctx, consumers, generations, findLaggingDoorbell); err != nil {
		return fmt.Errorf("doorbells: %w", err)
	}
	if err := r.waitForConsumers(ctx, consumers, generations, findLaggingCopy); err != nil {
		return fmt.Errorf("diffs: %w", err)
	}
	return nil
}

// startConsumers connects new consumers and waits for their snapshots.
func (r *run) startConsumers(ctx context.Context, consumers []*consumer) error {
	r.setStage("starting %d consumers", len(consumers))
	batchSize := max(len(consumers), 1)
	if r.options.SpreadDisplays {
		batchSize = max(maxStartingSpreadCount/r.options.WorkerCount, 1)
	}
	generations := r.recorder.getLastGenerations()
	for batch := range slices.Chunk(consumers, batchSize) {
		if err := connectConsumers(ctx, batch); err != nil {
			return err
		}
		if err := r.waitForConsumers(ctx, batch, generations, findLaggingCopy); err != nil {
			return fmt.Errorf("snapshots: %w", err)
		}
	}
	return r.synchronizeConsumers(ctx, consumers)
}
