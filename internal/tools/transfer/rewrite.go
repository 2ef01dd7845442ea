package transfer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const rewriteShardConcurrency = 16

// Rewrite derives one write from each selected change of some diffs. The diffs have fixed ends, so Visit
// and Apply see the same changes.
type Rewrite struct {
	store *client.Client
	diffs []client.DiffOptions
	// isSelected is nil for all changes.
	isSelected   func(*client.Change) bool
	getOperation func(*client.Change) client.Operation
}

// NewPrefixDeletion deletes the keys that have prefix at roots, unless they have changed since: an undo could not restore such a change.
func NewPrefixDeletion(store *client.Client, roots []ShardCursor, prefix []byte) *Rewrite {
	rewrite := &Rewrite{store: store, getOperation: func(change *client.Change) client.Operation {
		return client.Operation{Kind: client.OperationDelete, Key: change.Key, Condition: client.ConditionValueHash, ValueHash: tree.HashValue(change.Value)}
	}}
	for _, root := range roots {
		rewrite.diffs = append(rewrite.diffs, client.DiffOptions{Shard: root.Shard, To: root.Cursor, Prefixes: [][]byte{prefix}})
	}
	return rewrite
}

// NewUndo reverts the changes under prefixes from the roots of file to endRoots; if file has fingerprints,
// only those among them. Each write is conditional on the key's state at endRoots.
func NewUndo(store *client.Client, file *UndoFile, endRoots []ShardCursor, prefixes [][]byte) (*Rewrite, error) {
	if !slices.EqualFunc(file.Shards, endRoots, func(start, end ShardCursor) bool { return start.Shard == end.Shard }) {
		return nil, apierror.New(apierror.InvalidArgument, "the earlier roots list %d shards and the later ones %d, expected the same shards in the same order", len(file.Shards), len(endRoots))
	}
	rewrite := &Rewrite{store: store, getOperation: invertChange}
	if file.HasFingerprints() {
		rewrite.isSelected = file.containsWrite
	}
	for index, start := range file.Shards {
		rewrite.diffs = append(rewrite.diffs, client.DiffOptions{Shard: start.Shard, From: start.Cursor, To: endRoots[index].Cursor, Prefixes: prefixes, OldValues: true})
	}
	return rewrite, nil
}

func invertChange(change *client.Change) client.Operation {
	operation := client.Operation{Kind: client.OperationPut, Key: change.Key, Value: change.OldValue, Condition: client.ConditionAbsent}
	if change.Kind != client.ChangeDelete {
		operation.Condition, operation.ValueHash = client.ConditionValueHash, tree.HashValue(change.Value)
	}
	if change.Kind == client.ChangeAdd {
		operation.Kind, operation.Value = client.OperationDelete, nil
	}
	return operation
}

// Visit calls visit, concurrently, with the writes that Apply would make. Their bytes are valid until it returns.
func (r *Rewrite) Visit(ctx context.Context, visit func(context.Context, []client.Operation) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(rewriteShardConcurrency)
	for _, options := range r.diffs {
		options.ReuseBytes = true
		group.Go(func() error {
			var operations []client.Operation
			return r.store.Diff(ctx, options, func(page client.Page) error {
				operations = operations[:0]
				for index := range page.Changes {
					if change := &page.Changes[index]; r.isSelected == nil || r.isSelected(change) {
						operations = append(operations, r.getOperation(change))
					}
				}
				return visit(ctx, operations)
			})
		})
	}
	return group.Wait()
}

// RewriteOptions configures Rewrite.Apply.
type RewriteOptions struct {
	RecordsPerSecond uint
	Undo             *UndoWriter
	// OnProgress is called concurrently with the number of writes that were just sent.
	OnProgress func(writeCount int)
}

// RewriteResult counts acknowledged writes.
type RewriteResult struct {
	ChangedCount int64 `json:"changed_count"`
	// SkippedCount counts the keys that another writer changed first.
	SkippedCount int64 `json:"skipped_count"`
}

// Apply makes the writes. After an error, those that the result does not count may or may not have applied.
func (r *Rewrite) Apply(ctx context.Context, options RewriteOptions) (RewriteResult, error) {
	writeContext, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var changedCount, skippedCount atomic.Int64
	done := func(result client.WriteResult, err error) {
		switch {
		case err != nil && !errors.Is(err, client.ErrConditionFailed):
			fail(err)
		case err == nil && result.Changed:
			changedCount.Add(1)
		default:
			skippedCount.Add(1)
		}
	}
	limiter := newLimiter(options.RecordsPerSecond)
	err := r.Visit(writeContext, func(ctx context.Context, operations []client.Operation) error {
		err := options.Undo.recordWrites(len(operations), func(index int) fingerprint {
			return computeFingerprint(operations[index].Key, operations[index].Value, operations[index].Kind == client.OperationDelete)
		})
		if err != nil {
			return err
		}
		for chunk := range slices.Chunk(operations, limiter.Burst()) {
			if err := limiter.WaitN(ctx, len(chunk)); err != nil {
				return err
			}
			for index := range chunk {
				if err := r.store.BatchAsync(ctx, chunk[index:index+1], done); err != nil {
					return err
				}
			}
			options.OnProgress(len(chunk))
		}
		return nil
	})
	flushErr := r.store.Flush(context.WithoutCancel(ctx))
	return RewriteResult{changedCount.Load(), skippedCount.Load()}, cmp.Or(context.Cause(writeContext), err, flushErr)
}
