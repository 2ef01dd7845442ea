package transfer

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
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
	return client.WithIdempotencyKey(r.getKey(index))
}

func (r *writeRound) getKey(index int) string { return r.ID + strconv.Itoa(index) }

// shardRound is one shard's part of a writeRound that was read from a file.
type shardRound struct {
	*writeRound
	// intents is in the order of the idempotency keys. It is empty if that order is unknown.
	intents []undoRecord
	// earlierCancellationCount counts the file's records of recordNotApplied before the round.
	earlierCancellationCount int
	// savedCursor is the shard's last saved root before the round.
	savedCursor client.Cursor
	// precedingKey is an idempotency key that the run used in the shard before the round.
	precedingKey string
}

// addRound makes round, whose intents are the last that f has read, the last one of its shards.
func (f *UndoFile) addRound(round *writeRound) {
	run, intents := f.Runs[len(f.Runs)-1], f.sortedIntents[f.assignedIntentCount:]
	f.assignedIntentCount = len(f.sortedIntents)
	for _, shard := range slices.Sorted(maps.Keys(round.WriteCountsByShard)) {
		last := &shardRound{writeRound: round, earlierCancellationCount: len(f.sortedNotApplied), savedCursor: findShardCursor(run.Shards, shard), precedingKey: run.StartKey}
		if cursors := f.laterCursors[shard]; len(cursors) > 0 {
			last.savedCursor = cursors[len(cursors)-1].cursor
		}
		if previous := run.lastRounds[shard]; previous != nil {
			last.precedingKey = previous.getKey(0)
		}
		if writeCount := round.WriteCountsByShard[shard]; run.StartKey != "" && writeCount > 0 && writeCount <= len(intents) {
			last.intents, intents = slices.Clone(intents[:writeCount]), intents[writeCount:]
		}
		run.lastRounds[shard] = last
	}
}

// startRound durably records the intents of a round, by shard and index, and then the round. It must precede the round's
// first write. The round is nil if the writes get no idempotency keys. Each count must be positive.
func (w *UndoWriter) startRound(ctx context.Context, store *client.Client, writeCountsByShard map[uint32]int, getOperation func(shard uint32, index int) client.Operation) (*writeRound, error) {
	if w == nil {
		return nil, nil
	}
	var records []byte
	checks := newKeyedWrites(store)
	for _, shard := range slices.Sorted(maps.Keys(writeCountsByShard)) {
		if _, isStarted := w.startedShards.LoadOrStore(shard, true); !isStarted && w.startKey != "" {
			checks.sendWrite(ctx, client.Operation{Kind: client.OperationCheck, Key: getOperation(shard, 0).Key}, client.WithIdempotencyKey(w.startKey), func(bool) {})
		}
		for index := range writeCountsByShard[shard] {
			operation := getOperation(shard, index)
			records = appendRecord(records, recordIntent, computeFingerprint(operation.Key, operation.Value, operation.Kind == client.OperationDelete))
		}
	}
	// A shard that refuses the check may still accept the writes, and they report any lasting refusal.
	if err := checks.waitForResults(); errors.Is(err, context.DeadlineExceeded) {
		return nil, convertCheckTimeout(err)
	}
	var round *writeRound
	if w.startKey != "" {
		round = &writeRound{rand.Text(), writeCountsByShard}
		line, _ := json.Marshal(round) // Strings and integers always encode.
		records = append(append(records, line...), '\n')
	}
	w.addBytes(records)
	return round, w.syncRecords()
}

// convertCheckTimeout turns the timeout of a write without an effect into unavailable, since outcome_unknown means that a key may have changed.
func convertCheckTimeout(err error) error {
	if errors.Is(err, client.ErrOutcomeUnknown) && errors.Is(err, context.DeadlineExceeded) {
		return apierror.New(apierror.Unavailable, "a write that changes no key timed out: %s", apierror.Convert(err).Message)
	}
	return err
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
// It adds the outcomes that the shards still have for those writes to f; see UndoLog.RecordOutcomes.
func (f *UndoFile) FenceWrites(ctx context.Context, store *client.Client, endRoots []ShardCursor, prefixes [][]byte) error {
	if err := checkContinuation(ctx, store, f.Runs[0], &UndoRun{ReadablePrefixes: prefixes, Shards: endRoots}); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(keyReadConcurrency)
	var mutex sync.Mutex
	shardCount := len(f.Runs[0].Shards)
	unprefixedKeys := findShardKeys(nil, shardCount)
	for shard, key := range findShardKeys(prefixes, shardCount) {
		for _, run := range f.Runs {
			round := run.lastRounds[shard]
			if round == nil {
				continue
			}
			group.Go(func() error {
				outcomes, err := f.fenceLastRound(ctx, store, run, shard, key, prefixes)
				if err != nil || len(outcomes) == 0 {
					return err
				}
				// An expired idempotency key gives the same answer as one whose write has not arrived.
				isRetained, err := round.isRetained(ctx, store, unprefixedKeys[shard])
				if isRetained {
					mutex.Lock()
					defer mutex.Unlock()
					f.recoveredOutcomes = append(f.recoveredOutcomes, outcomes...)
				}
				return err
			})
		}
	}
	err := group.Wait()
	f.addOutcomes(f.recoveredOutcomes)
	return convertCheckTimeout(err)
}

// fenceLastRound uses the idempotency keys of run's last round in shard for checks of checkedKey. The outcomes are valid only if none of them had expired.
func (f *UndoFile) fenceLastRound(ctx context.Context, store *client.Client, run *UndoRun, shard uint32, checkedKey []byte, prefixes [][]byte) ([]recoveredOutcome, error) {
	round, checks, isFenced := run.lastRounds[shard], newKeyedWrites(store), map[int]bool{}
	for index := range round.WriteCountsByShard[shard] {
		checks.sendWrite(ctx, client.Operation{Kind: client.OperationCheck, Key: checkedKey}, round.getOption(index), func(bool) { isFenced[index] = true })
	}
	if err := checks.waitForResults(); err != nil {
		return nil, err
	}
	outcomes, err := f.replayWrites(ctx, store, run, shard, prefixes, isFenced)
	for index, intent := range round.intents {
		if _, isPending := run.pendingWrites[intent.digest]; isPending && isFenced[index] {
			outcomes = append(outcomes, recoveredOutcome{RoundID: round.ID, Intent: intent.digest[:]})
		}
	}
	return outcomes, err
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
		rewrittenKeys, err := findRewrittenKeys(ctx, r.store, file, diff, math.MaxUint32)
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
