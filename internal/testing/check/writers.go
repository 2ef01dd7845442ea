package check

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	// smallKeyCount keys per shard give a tree of three levels.
	smallKeyCount = 800
	// The large values of a shard add up to several diff pages.
	largeKeyCount          = 64
	defaultLargeValueBytes = 48 << 10
	// largeWriteRate is per shard and second.
	largeWriteRate = 6
	registerCount  = 3
	// maxPipelineDepth bounds a pipelined writer's writes in flight.
	maxPipelineDepth = 512
)

// getPipelinedPrefix returns the prefix of the pipelined writers' keys.
func (r *run) getPipelinedPrefix() string { return r.keyPrefix + "p/" }

func (r *run) formatPipelinedKey(shard uint32, class string, index int) string {
	return fmt.Sprintf("%s%s/%03d%s", r.getPipelinedPrefix(), class, index, r.tags[shard])
}

// request is a Write under construction, with its form for the client.
type request struct {
	*Write
	operations []client.Operation
}

// addOperation appends a put, or a delete if value is nil, and returns the value's hash.
func (q *request) addOperation(operation Operation, value []byte) Hash {
	converted := client.Operation{Kind: client.OperationDelete, Key: []byte(operation.Key)}
	if operation.IsCheck {
		converted.Kind = client.OperationCheck
	} else if value != nil {
		converted.Kind, converted.Value, operation.Value = client.OperationPut, value, hashValue(value)
	}
	switch {
	case operation.IfPresent:
		converted.Condition = client.ConditionPresent
	case operation.IfValue == nil:
	case *operation.IfValue == Hash{}:
		converted.Condition = client.ConditionAbsent
	default:
		converted.Condition, converted.ValueHash = client.ConditionValueHash, tree.Hash(*operation.IfValue)
	}
	q.Operations, q.operations = append(q.Operations, operation), append(q.operations, converted)
	return operation.Value
}

// newValue returns a value that no other write has.
func (r *run) newValue(random *rand.Rand, paddingBytes int) []byte {
	value := fmt.Appendf(make([]byte, 0, paddingBytes+24), "%d:", r.valueCount.Add(1))
	for range paddingBytes / 8 {
		value = fmt.Appendf(value, "%08x", random.Uint32())
	}
	return value
}

// beginWrite returns false during a pause. Otherwise the caller must send the write and call endWrite.
func (r *run) beginWrite(write *Write) bool {
	r.inFlightCount.Add(1)
	if r.isPaused.Load() {
		r.inFlightCount.Add(-1)
		return false
	}
	r.recordCall(write)
	return true
}

// beginDependentWrite is beginWrite for a write that another one in flight waits for, also during a pause.
func (r *run) beginDependentWrite(write *Write) {
	r.inFlightCount.Add(1)
	r.recordCall(write)
}

func (r *run) recordCall(write *Write) {
	r.record(func(h *History) {
		write.ID, write.Call, write.Outcome = len(h.Writes), r.getTime(), OutcomeUnknown
		h.Writes = append(h.Writes, write)
	})
}

func classifyResult(result client.WriteResult, err error) Outcome {
	_, hasCode := errors.AsType[client.Code](err)
	switch {
	case err == nil && result.Changed:
		return OutcomeChanged
	case err == nil:
		return OutcomeUnchanged
	case errors.Is(err, client.ErrConditionFailed):
		return OutcomeConditionFailed
	case hasCode && !errors.Is(err, client.ErrOutcomeUnknown):
		return OutcomeRefused
	}
	return OutcomeUnknown
}

func (r *run) endWrite(write *Write, result client.WriteResult, err error) {
	r.record(func(*History) {
		write.Return, write.Outcome = r.getTime(), classifyResult(result, err)
		if write.Outcome == OutcomeRefused || write.Outcome == OutcomeUnknown {
			write.Error = err.Error()
		} else if err == nil {
			write.Position = Position(result.Position)
			r.acknowledged[write.Shard] = slices.MaxFunc([]Position{r.acknowledged[write.Shard], write.Position}, Position.compare)
		}
	})
	r.inFlightCount.Add(-1)
}

// pipelinedWriter generates the writes of one shard without waiting for their results.
type pipelinedWriter struct {
	*run
	random *rand.Rand
	shard  uint32
	// chainValue is what the chain key holds if every earlier write applies once and in order.
	chainValue Hash
	writeCount int
}

func (w *pipelinedWriter) formatKey(class string, index int) string {
	return w.formatPipelinedKey(w.shard, class, index)
}

// addSmallOperation writes a unique value, one of a few that recur, or a delete.
func (w *pipelinedWriter) addSmallOperation(q *request, index int) {
	var value []byte
	switch choice := w.random.IntN(10); {
	case choice < 5:
		value = w.newValue(w.random, w.random.IntN(200))
	case choice < 8:
		value = []byte("aa"[:w.random.IntN(3)])
	}
	q.addOperation(Operation{Key: w.formatKey("small", index)}, value)
}

func (w *pipelinedWriter) buildRequest() (q *request, chainValue Hash) {
	q, chainValue = &request{Write: &Write{Shard: w.shard, IsPipelined: true}}, w.chainValue
	// Half of the writes go to a few hot keys, which therefore often revert between two roots.
	index := w.random.IntN([]int{16, smallKeyCount}[w.random.IntN(2)])
	switch choice := w.random.IntN(100); {
	case w.writeCount < largeKeyCount:
		q.addOperation(Operation{Key: w.formatKey("large", w.writeCount)}, w.newValue(w.random, w.LargeValueBytes))
	case w.random.IntN(w.WriteRate) < largeWriteRate*len(w.shards):
		q.addOperation(Operation{Key: w.formatKey("large", w.random.IntN(largeKeyCount))}, w.newValue(w.random, w.LargeValueBytes))
	case choice < 2: // This write repairs a chain that a refusal broke.
		chainValue = q.addOperation(Operation{Key: w.formatKey("chain", 0)}, w.newValue(w.random, 0))
	case choice < 40:
		expected := w.chainValue
		chainValue = q.addOperation(Operation{Key: w.formatKey("chain", 0), IfValue: &expected}, w.newValue(w.random, 0))
		w.addSmallOperation(q, index)
	case choice < 45:
		for offset := range 2 + w.random.IntN(6) {
			w.addSmallOperation(q, (index+offset)%smallKeyCount)
		}
	default:
		w.addSmallOperation(q, index)
	}
	return q, chainValue
}

func (r *run) runPipelinedWriter(ctx context.Context, shard uint32) {
	w := &pipelinedWriter{run: r, random: r.newRandom("pipelined writer", int(shard)), shard: shard}
	store := r.writers[int(shard)%clientCount]
	slots := make(chan struct{}, maxPipelineDepth)
	// The callbacks of the writes that Close fails run after it returns, and must end before the validation.
	defer func() {
		for range cap(slots) {
			slots <- struct{}{}
		}
	}()
	interval := time.Second * time.Duration(len(r.shards)) / time.Duration(r.WriteRate)
	for burst := 0; wait.Sleep(ctx, r.scaleInterval(time.Duration(burst)*interval)); {
		burst = 1 + w.random.IntN(max(8, int(10*time.Millisecond/interval)))
		for range min(burst, cap(slots)-len(slots)) {
			q, chainValue := w.buildRequest()
			if !r.beginWrite(q.Write) {
				break
			}
			w.chainValue = chainValue
			w.writeCount++
			slots <- struct{}{}
			done := func(result client.WriteResult, err error) {
				r.endWrite(q.Write, result, err)
				<-slots
			}
			var err error
			switch operation := q.operations[0]; {
			case len(q.operations) > 1:
				err = store.BatchAsync(ctx, q.operations, done)
			case operation.Kind == client.OperationPut:
				err = store.PutAsync(ctx, operation.Key, operation.Value, done)
			default:
				err = store.DeleteAsync(ctx, operation.Key, done)
			}
			if err != nil {
				done(client.WriteResult{}, err)
			}
		}
	}
}

// registerClient reads and writes a shard's contended keys, one request at a time.
type registerClient struct {
	*run
	random *rand.Rand
	// store reads, and writer writes. They are one client if that has both rights.
	store, writer *client.Client
	shard         uint32
	// seenValues holds the last value that this client read or wrote, for its conditions.
	seenValues map[string]Hash
	// staleReceipts lists the receipts of acknowledged writes, which the next batch deletes.
	staleReceipts []string
}

func (c *registerClient) formatKey(index int) string {
	return fmt.Sprintf("%sregister/%d%s", c.keyPrefix, index, c.tags[c.shard])
}

// readKey returns false if the read failed.
func (c *registerClient) readKey(ctx context.Context, key string) (Read, bool) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	read := Read{Shard: c.shard, Key: key, Call: c.getTime()}
	record, err := c.store.Get(ctx, []byte(key))
	read.Return = c.getTime()
	if err == nil {
		read.Value = hashValue(record.Value)
	} else if !errors.Is(err, client.ErrNotFound) {
		return read, false
	}
	c.record(func(h *History) { h.Reads = append(h.Reads, read) })
	return read, true
}

func (c *registerClient) addRandomOperation(q *request, index int, mayOnlyCheck bool) {
	operation := Operation{Key: c.formatKey(index)}
	switch seen := c.seenValues[operation.Key]; c.random.IntN(8) {
	case 0, 1:
		operation.IfValue, operation.IsCheck = &seen, mayOnlyCheck && c.random.IntN(2) == 0
	case 2:
		operation.IfPresent = true
	}
	var value []byte
	if c.random.IntN(5) > 0 {
		value = c.newValue(c.random, 0)
	}
	q.addOperation(operation, value)
}

// sendOperations issues a batch, or a single operation through Put or Delete.
func sendOperations(ctx context.Context, store *client.Client, operations []client.Operation, options ...client.WriteOption) (client.WriteResult, error) {
	if len(operations) > 1 {
		return store.Batch(ctx, operations, options...)
	}
	operation := operations[0]
	options = append(options, map[client.ConditionKind]client.WriteOption{
		client.ConditionAbsent: client.IfAbsent(), client.ConditionPresent: client.IfPresent(), client.ConditionValueHash: client.IfValueHash(operation.ValueHash),
	}[operation.Condition])
	if operation.Kind == client.OperationPut {
		return store.Put(ctx, operation.Key, operation.Value, options...)
	}
	return store.Delete(ctx, operation.Key, options...)
}

// send issues the write. It returns false during a pause.
func (c *registerClient) send(ctx context.Context, q *request, timeout time.Duration) bool {
	if !c.beginWrite(q.Write) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	result, err := sendOperations(ctx, c.writer, q.operations)
	c.endWrite(q.Write, result, err)
	if err == nil {
		applyWrite(c.seenValues, q.Write)
	}
	return true
}

// writeBatch sends a batch with a receipt and, often, a timeout that leaves its outcome unknown.
func (c *registerClient) writeBatch(ctx context.Context) {
	q := &request{Write: &Write{Shard: c.shard, Receipt: fmt.Sprintf("%sreceipt/%d%s", c.keyPrefix, c.valueCount.Add(1), c.tags[c.shard])}}
	for _, index := range c.random.Perm(registerCount)[:1+c.random.IntN(registerCount)] {
		c.addRandomOperation(q, index, c.writer == c.store)
	}
	q.addOperation(Operation{Key: q.Receipt}, []byte("applied"))
	for _, key := range c.staleReceipts {
		q.addOperation(Operation{Key: key}, nil)
	}
	timeout := drawDuration(c.random, 100*time.Millisecond, 2*time.Second)
	if c.random.IntN(30) == 0 {
		timeout = drawDuration(c.random, 0, 2*time.Millisecond)
	}
	if !c.send(ctx, q, timeout) {
		return
	}
	switch q.Outcome {
	case OutcomeChanged:
		c.staleReceipts = []string{q.Receipt}
	case OutcomeUnknown:
		later := &request{Write: &Write{Shard: c.shard}}
		c.addRandomOperation(later, c.random.IntN(registerCount), false)
		isSuperseded := c.send(ctx, later, writeTimeout) && later.isAcknowledged()
		// Waiting for the shard bounds the number of unknown writes that can apply between two roots.
		for wait.Sleep(ctx, pollInterval) {
			if read, ok := c.readKey(ctx, q.Receipt); ok {
				if read.Value != (Hash{}) {
					c.record(func(*History) { q.ReceiptReadAt = read.Return })
				} else if isSuperseded {
					c.record(func(*History) { q.ReceiptMissedAt = read.Return })
				}
				return
			}
		}
	}
}

func (r *run) runRegisterClient(ctx context.Context, shard uint32, index int) {
	c := &registerClient{run: r, random: r.newRandom("register client", int(shard)*clientCount+index), store: r.clients[index], writer: r.writers[index], shard: shard, seenValues: map[string]Hash{}}
	for wait.Sleep(ctx, r.scaleInterval(drawDuration(c.random, 0, 200*time.Millisecond))) {
		// Requests come in bursts, so that those of different clients overlap.
		for count := c.random.IntN(12); count > 0 && !r.isPaused.Load() && ctx.Err() == nil; count-- {
			switch choice := c.random.IntN(10); {
			case choice < 5:
				if read, ok := c.readKey(ctx, c.formatKey(c.random.IntN(registerCount))); ok {
					c.seenValues[read.Key] = read.Value
				}
			case choice < 7:
				q := &request{Write: &Write{Shard: shard}}
				c.addRandomOperation(q, c.random.IntN(registerCount), false)
				c.send(ctx, q, writeTimeout)
			default:
				c.writeBatch(ctx)
			}
		}
	}
}
