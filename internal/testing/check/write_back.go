package check

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

const maxWriteBackDepth = 32

var errChainEnded = errors.New("the chain of write-backs has ended")

// runWriteBackLoop runs, one after the other, consumers that answer each change of a key by writing that key.
func (r *run) runWriteBackLoop(ctx context.Context) {
	random := r.newRandom("write-back loop", 0)
	for wait.Sleep(ctx, r.scaleInterval(drawDuration(random, 0, 500*time.Millisecond))) {
		if r.isPaused.Load() {
			continue
		}
		chain := WriteBackChain{Shard: uint32(random.IntN(len(r.shards))), Start: r.getTime()}
		store, key := r.clients[random.IntN(clientCount)], r.keyPrefix+"loop"+r.tags[chain.Shard]
		var lastValue Hash
		writeKey := func(ctx context.Context) error {
			q := &request{Write: &Write{Shard: chain.Shard}}
			lastValue = q.addOperation(Operation{Key: key}, r.newValue(random, 0))
			for !r.beginWrite(q.Write) {
				if !wait.Sleep(ctx, pollInterval) {
					return ctx.Err()
				}
			}
			result, err := sendOperations(ctx, store, q.operations)
			r.endWrite(q.Write, result, err)
			return err
		}
		options := client.FollowOptions{Shards: []uint32{chain.Shard}, Prefixes: [][]byte{[]byte(key)}, OnError: func(error) {}}
		err := store.FollowChanges(ctx, options, func(ctx context.Context, _ uint32, change *client.Change) error {
			if hashValue(change.Value) != lastValue {
				return nil
			}
			if err := writeKey(ctx); err != nil {
				return err
			}
			chain.Length++
			if chain.Length > maxWriteBackDepth {
				return errChainEnded
			}
			return nil
		}, func(_ context.Context, batch *client.Batch) error {
			if batch.SnapshotEnd {
				return writeKey(ctx) // The run's context gives this first write depth 0.
			}
			return nil
		})
		// Any other error, such as a shed write-back or an expired cursor, ends the chain without a result.
		if errors.Is(err, client.ErrWriteLoop) || errors.Is(err, errChainEnded) {
			chain.End = r.getTime()
			r.record(func(h *History) { h.WriteBackChains = append(h.WriteBackChains, chain) })
		}
	}
}

func validateWriteBacks(m *model, verdict *Verdict) {
	for _, chain := range m.WriteBackChains {
		verdict.CheckedCount++
		if chain.Length != maxWriteBackDepth {
			verdict.addViolation("shard %d, %s to %s: expected write_loop after %d write-backs, actual %d acknowledged", chain.Shard, chain.Start, chain.End, maxWriteBackDepth, chain.Length)
		}
	}
	verdict.Summary = fmt.Sprintf("%d chains of write-backs", verdict.CheckedCount)
}
