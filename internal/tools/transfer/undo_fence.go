package transfer

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strconv"
	"sync"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// writeRound names the idempotency keys of writes that are sent together. A run starts a shard's next round only after
// every write of the last one was answered, so only each shard's last round can apply after the run has ended.
type writeRound struct {
	ID                 string         `json:"round_id"`
	WriteCountsByShard map[uint32]int `json:"write_counts"`
}

// getOption returns the option for the write with index in its shard. It is empty if r is nil.
func (r *writeRound) getOption(index int) client.WriteOption {
	if r == nil {
		return client.WriteOption{}
	}
	return client.WithIdempotencyKey(r.ID + strconv.Itoa(index))
}

// addRound records a round, which must be synced before its first write. It returns nil if the writes get no idempotency keys.
func (w *UndoWriter) addRound(writeCountsByShard map[uint32]int) *writeRound {
	if w == nil || !w.hasIdempotencyKeys {
		return nil
	}
	round := &writeRound{rand.Text(), writeCountsByShard}
	line, _ := json.Marshal(round) // Strings and integers always encode.
	w.addLine(line)
	return round
}

func countItemsByShard[Item any](itemsByShard [][]Item) map[uint32]int {
	counts := map[uint32]int{}
	for shard, items := range itemsByShard {
		if len(items) > 0 {
			counts[uint32(shard)] = len(items)
		}
	}
	return counts
}

// NeedsFence reports whether an interrupted run may have writes in flight that FenceWrites can stop.
func (f *UndoFile) NeedsFence() bool {
	return slices.ContainsFunc(f.Runs, func(run *UndoRun) bool { return len(run.lastRounds) > 0 })
}

// FenceWrites makes the shards refuse the writes that interrupted runs may still have in flight, by using their
// idempotency keys for writes without an effect. It covers the shards that can hold a key with one of prefixes.
// It writes nothing unless the diffs to endRoots, which NewUndo must have accepted, are readable.
func (f *UndoFile) FenceWrites(ctx context.Context, store *client.Client, endRoots []ShardCursor, prefixes [][]byte) error {
	if err := checkContinuation(ctx, store, f.Runs[0], &UndoRun{ReadablePrefixes: prefixes, Shards: endRoots}); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var pending sync.WaitGroup
	onWritten := func(_ client.WriteResult, err error) {
		defer pending.Done()
		if err != nil && !errors.Is(err, client.ErrInvalidArgument) { // Otherwise the idempotency key is already used.
			cancel(err)
		}
	}
	for shard, key := range findShardKeys(prefixes, len(f.Runs[0].Shards)) {
		for _, run := range f.Runs {
			round := run.lastRounds[shard]
			for index := 0; round != nil && index < round.WriteCountsByShard[shard] && ctx.Err() == nil; index++ {
				pending.Add(1)
				if err := store.BatchAsync(ctx, []client.Operation{{Kind: client.OperationCheck, Key: key}}, onWritten, round.getOption(index)); err != nil {
					cancel(err)
					pending.Done()
				}
			}
		}
	}
	pending.Wait()
	return context.Cause(ctx)
}

// KeepChangesSince makes an undo of file, whose diffs end after FenceWrites, skip each key that has changed since the
// earlier startRoots, unless a write in flight can have caused that.
func (r *Rewrite) KeepChangesSince(file *UndoFile, startRoots []ShardCursor) {
	findOverrides := r.findOverrides
	r.findOverrides = func(ctx context.Context, diff client.DiffOptions) (map[string]override, error) {
		overrides, err := findOverrides(ctx, diff)
		if err != nil {
			return nil, err
		}
		diff.From, diff.RevertedKeys = findShardCursor(startRoots, diff.Shard), true
		rewrittenKeys, err := findRewrittenKeys(ctx, r.store, file, diff)
		if err != nil {
			return nil, err
		}
		return overrides, visitDiffSteps(ctx, r.store, diff, []savedCursor{{cursor: diff.To}}, func(change *client.Change, _ uint32) {
			if rewrittenKeys[string(change.Key)] || file.isAcknowledgedWrite(change) {
				overrides[string(change.Key)] = override{}
			}
		})
	}
}

// isAcknowledgedWrite reports whether the command's last write of the state in change is known to have applied.
func (f *UndoFile) isAcknowledgedWrite(change *client.Change) bool {
	headerCount, isFound := f.findLastWrite(change, math.MaxUint32)
	return isFound && (f.hasOutcomeAfter(change.Key, recordCreated, headerCount) || f.hasOutcomeAfter(change.Key, recordReplaced, headerCount))
}

// findShardKeys returns a key with one of prefixes for each shard that has such keys. A prefix with a tag has only one shard.
func findShardKeys(prefixes [][]byte, shardCount int) map[uint32][]byte {
	const candidatesPerShard = 40 // A shard is missed with a probability of e^-40.
	if len(prefixes) == 0 {
		prefixes = [][]byte{[]byte("0")}
	}
	keys := map[uint32][]byte{}
	for _, prefix := range prefixes {
		key := prefix
		for suffix := 0; suffix < candidatesPerShard*shardCount && len(keys) < shardCount && len(key) <= wire.MaxKeyBytes; suffix++ {
			keys[keyspace.LocateKey(key, uint32(shardCount))] = key
			key = strconv.AppendInt(slices.Clip(prefix), int64(suffix), 10)
		}
	}
	return keys
}
