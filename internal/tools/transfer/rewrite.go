package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const rewriteShardConcurrency = 16

// Rewrite derives one write from each selected change of some diffs. The diffs have fixed ends, so Visit
// and Apply see the same changes.
type Rewrite struct {
	store        *client.Client
	diffs        []client.DiffOptions
	getOperation func(*client.Change) (_ client.Operation, isSelected bool)
	// findOverrides, if set, returns writes by key that take the place of those derived from a diff.
	findOverrides func(context.Context, client.DiffOptions) (map[string]override, error)
	isUndo        bool
}

type override struct {
	// operation is nil for no write.
	operation *client.Operation
	// isUnrestorable is true if the import overwrote a state that no saved root holds.
	isUnrestorable bool
	// isRewritten is true if the key has returned to the command's write after an earlier undo. The key is skipped, and
	// counts as such if it needed a write: operation, or else the one for its change in the diff.
	isRewritten bool
}

// NewPrefixDeletion deletes the keys that have prefix at roots, unless they have changed since: an undo could not restore such a change.
func NewPrefixDeletion(store *client.Client, roots []ShardCursor, prefix []byte) *Rewrite {
	rewrite := &Rewrite{store: store, getOperation: func(change *client.Change) (client.Operation, bool) {
		return client.Operation{Kind: client.OperationDelete, Key: change.Key, Condition: client.ConditionValueHash, ValueHash: tree.HashValue(change.Value)}, true
	}}
	for _, root := range roots {
		rewrite.diffs = append(rewrite.diffs, client.DiffOptions{Shard: root.Shard, To: root.Cursor, Prefixes: [][]byte{prefix}})
	}
	return rewrite
}

// operationVisitor receives the writes of one page. Their bytes are valid until it returns.
type operationVisitor = func(context.Context, []client.Operation) error

// Visit calls visit, concurrently, with the writes that Apply would make. Their bytes are valid until it returns.
func (r *Rewrite) Visit(ctx context.Context, visit operationVisitor) error {
	return r.visitShards(ctx, func(client.DiffOptions) operationVisitor { return visit }, func([]byte, override) {})
}

// visitShards gives each result of newVisitor the writes of one shard in key order.
func (r *Rewrite) visitShards(ctx context.Context, newVisitor func(client.DiffOptions) operationVisitor, onExcluded func(key []byte, reason override)) error {
	group, ctx := errgroup.WithContext(rpc.WithClusterPin(ctx)) // Queued writes must not move to a cluster that lacks the diffs' roots.
	group.SetLimit(rewriteShardConcurrency)
	for _, options := range r.diffs {
		options.ReuseBytes = true
		group.Go(func() error { return r.visitShard(ctx, options, newVisitor, onExcluded) })
	}
	return group.Wait()
}

func (r *Rewrite) visitShard(ctx context.Context, options client.DiffOptions, newVisitor func(client.DiffOptions) operationVisitor, onExcluded func(key []byte, reason override)) (err error) {
	var overrides map[string]override
	if r.findOverrides != nil {
		overrides, err = r.findOverrides(ctx, options)
		if err != nil {
			return err
		}
	}
	var operations []client.Operation
	for key, override := range overrides {
		if override.isUnrestorable || override.isRewritten && override.operation != nil {
			onExcluded([]byte(key), override)
		} else if override.operation != nil {
			operations = append(operations, *override.operation)
		}
	}
	slices.SortFunc(operations, func(left, right client.Operation) int { return bytes.Compare(left.Key, right.Key) })
	if err := newVisitor(options)(ctx, operations); err != nil {
		return err
	}
	visit := newVisitor(options)
	return r.store.Diff(ctx, options, func(page client.Page) error {
		operations = operations[:0]
		for index := range page.Changes {
			operation, isSelected := r.getOperation(&page.Changes[index])
			override, isOverridden := overrides[string(operation.Key)]
			if isSelected && !isOverridden {
				operations = append(operations, operation)
			} else if override.isRewritten && override.operation == nil {
				onExcluded(operation.Key, override)
			}
		}
		return visit(ctx, operations)
	})
}

// RewriteOptions configures Rewrite.Apply.
type RewriteOptions struct {
	RecordsPerSecond uint
	Undo             *UndoWriter
	// A key that has changed since StartRoots is skipped.
	StartRoots []ShardCursor
	// OnProgress is called concurrently with the number of writes that have just ended.
	OnProgress func(writeCount int)
	// OnUnrestorable is called concurrently with each key that an undo leaves alone because the import overwrote
	// a state that no saved root holds.
	OnUnrestorable func(key []byte)
	// OnRewritten is called concurrently for each key that an undo skips because of its UndoLog.
	OnRewritten func()
	// BeforeWrite, if set, is called concurrently before each round of writes. An error ends Apply.
	BeforeWrite func() error
	// OnChanged, if set, is called concurrently with the keys whose changes were just acknowledged.
	OnChanged func(keys [][]byte)
}

// RewriteResult counts acknowledged writes.
type RewriteResult struct {
	ChangedCount int64 `json:"changed_count"`
	// SkippedCount counts the keys that another writer changed first.
	SkippedCount int64 `json:"skipped_count"`
	// MayHaveChanged is false if no write has changed a key, and none still can.
	MayHaveChanged bool `json:"-"`
}

// Apply makes the writes. After an error, those that the result does not count may or may not have applied.
func (r *Rewrite) Apply(ctx context.Context, options RewriteOptions) (RewriteResult, error) {
	topology, err := r.store.GetTopology(ctx)
	if err != nil {
		return RewriteResult{}, err
	}
	// An undo cannot wait for an upgrade, since its roots expire.
	tracksRevertedKeys := !r.isUndo || topology.FormatVersion >= wire.FormatVersion2
	writer := rewriteWriter{store: r.store, undo: options.Undo, beforeWrite: options.BeforeWrite, onChanged: options.OnChanged}
	limiter := newLimiter(options.RecordsPerSecond)
	err = r.visitShards(ctx, func(diff client.DiffOptions) operationVisitor {
		tracker := newChangeTracker(r.store, diff, options.StartRoots, tracksRevertedKeys)
		return func(ctx context.Context, operations []client.Operation) error {
			for chunk := range slices.Chunk(operations, limiter.Burst()) {
				if err := limiter.WaitN(ctx, len(chunk)); err != nil {
					return err
				}
				unchanged, err := tracker.removeChanged(ctx, chunk)
				if err != nil {
					return err
				}
				writer.skippedCount.Add(int64(len(chunk) - len(unchanged)))
				if err := writer.writeChunk(ctx, diff.Shard, unchanged); err != nil {
					return err
				}
				options.OnProgress(len(chunk))
			}
			return nil
		}
	}, func(key []byte, reason override) {
		if reason.isUnrestorable {
			options.OnUnrestorable(key)
			return
		}
		writer.skippedCount.Add(1)
		options.OnRewritten()
	})
	if err != nil {
		err = markPartialFailure(cmp.Or(context.Cause(ctx), err), writer.hasWritten.Load())
	}
	return RewriteResult{writer.changedCount.Load(), writer.skippedCount.Load(), writer.hasWritten.Load()}, err
}

// rewriteWriter sends and counts the writes of Apply. It is safe for concurrent use.
type rewriteWriter struct {
	store                      *client.Client
	undo                       *UndoWriter
	beforeWrite                func() error
	onChanged                  func(keys [][]byte)
	changedCount, skippedCount atomic.Int64
	hasWritten                 atomic.Bool
}

// writeChunk returns once each of operations has ended and its outcome is recorded.
func (w *rewriteWriter) writeChunk(ctx context.Context, shard uint32, operations []client.Operation) error {
	if len(operations) == 0 {
		return nil
	}
	if w.beforeWrite != nil {
		if err := w.beforeWrite(); err != nil {
			return err
		}
	}
	round, err := w.undo.startRound(ctx, w.store, map[uint32]int{shard: len(operations)}, func(_ uint32, index int) client.Operation { return operations[index] })
	if err != nil {
		return err
	}
	var pending sync.WaitGroup
	failures := make(chan error, 1)
	changedKeys := make([][]byte, len(operations))
	for index := range operations {
		onWritten := func(result client.WriteResult, err error) {
			defer pending.Done()
			if mayHaveChanged(result, err) {
				w.hasWritten.Store(true)
				outcome := recordReplaced
				if err != nil {
					outcome = recordUnknown
				}
				w.undo.addRecord(outcome, operations[index].Key, nil, false)
			} else {
				w.undo.addOperationRecord(recordNotApplied, &operations[index])
			}
			switch {
			case err != nil && !errors.Is(err, client.ErrConditionFailed):
				select {
				case failures <- err:
				default:
				}
			case result.Changed:
				w.changedCount.Add(1)
				changedKeys[index] = operations[index].Key
			default:
				w.skippedCount.Add(1)
			}
		}
		pending.Add(1)
		if err == nil {
			err = w.store.BatchAsync(ctx, operations[index:index+1], onWritten, round.getOption(index))
		}
		if err != nil {
			onWritten(client.WriteResult{}, err)
		}
	}
	pending.Wait()
	close(failures)
	changedKeys = slices.DeleteFunc(changedKeys, func(key []byte) bool { return key == nil })
	if w.onChanged != nil && len(changedKeys) > 0 {
		w.onChanged(changedKeys)
	}
	return cmp.Or(<-failures, w.undo.syncRecords())
}
