package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

type stopError struct{ error }

func (e stopError) Unwrap() error { return e.error }

// StopFollow wraps the error of a handler or of LoadCursors so that Follow returns err, which may be nil,
// instead of retrying.
func StopFollow(err error) error { return stopError{cmp.Or(err, errStopped)} }

var errStopped = errors.New("follow was stopped")

// Follow delivers each selected shard as a snapshot, or from its stored cursor, and then as diffs, until
// ctx ends. The batches of a shard arrive in order, one call at a time, and an empty batch still advances
// the cursor. While no key of Prefixes is written on a shard, it may get no batch for minutes. Writes made with the handler's context are write-backs.
//
// After a handler error, Follow waits, reloads the cursors and continues from them; see LoadCursors and
// StopFollow. It returns a handler's ErrWriteLoop at once, and retries unavailable shards indefinitely.
// It fails with ErrResnapshotRequired if a cursor is expired, unknown or foreign, unless AllowResnapshot
// or ReadCopy is set. No handler runs after Follow returns. If a handler fails while Follow ends for another
// cause, the result wraps both errors, or OnError receives one that would have been retried.
func (c *Client) Follow(ctx context.Context, options FollowOptions, handler func(context.Context, *Batch) error) error {
	selection, err := newDiffSelection(options.Prefixes, options.KeysOnly, options.OldValues)
	if err := cmp.Or(err, selection.setFormerPrefixes(options.FormerPrefixes)); err != nil {
		return err
	}
	selection.isStandbyOnly = options.StandbyOnly
	options.ConsumerName = cmp.Or(options.ConsumerName, c.config.ConsumerName)
	err = cmp.Or(options.validate(), options.validateGroup(), wire.ValidateConsumerName("consumer name", options.ConsumerName))
	if err != nil {
		return err
	}
	if options.OnError == nil {
		options.OnError = func(err error) { slog.WarnContext(ctx, "rootdiff follow is retrying", "error", err) }
	}
	options.AllowResnapshot = options.AllowResnapshot || options.ReadCopy != nil
	hadTopology := c.cluster.Load() != nil
	cluster, err := c.getCluster(ctx)
	if err != nil {
		return err
	}
	cluster.updateVersionBase(ctx, options.FencedSink && hadTopology)
	if options.LoadCursors != nil {
		checker := &cursorChecker{cluster: cluster, options: options, selection: selection, handler: handler, replacedCursors: map[Cursor]bool{}}
		options.LoadCursors = checker.loadCursors
	}
	if options.Group != "" {
		err = cluster.followGroup(ctx, &options, selection, handler)
	} else {
		err = cluster.followSelection(ctx, &options, selection, handler)
	}
	if stop, isStop := errors.AsType[stopError](err); isStop {
		err = stop.error
	}
	if errors.Is(err, errStopped) {
		return nil
	}
	return err
}

// followSelection follows fixed shards from the stored cursors.
func (c *cluster) followSelection(ctx context.Context, options *FollowOptions, selection *diffSelection, handler func(context.Context, *Batch) error) (err error) {
	var cursors map[uint32]Cursor
	if options.LoadCursors != nil {
		cursors, err = options.LoadCursors(ctx)
		if err != nil {
			return fmt.Errorf("load cursors: %w", err)
		}
	}
	partition := options.Partition
	shards, err := wire.ShardSelection{Shards: options.Shards, PartitionIndex: partition.Index, PartitionCount: partition.Count,
		Prefixes: selection.prefixes}.ListShards(c.shardCount)
	if err != nil {
		return err
	}
	f := newFollower(ctx, c, options, selection, handler)
	defer f.stop()
	if err := f.setShards(shards, cursors); err != nil {
		return err
	}
	if options.ConsumerName != "" {
		var reporter sync.WaitGroup
		defer reporter.Wait()
		reporter.Go(func() { f.runReporter(selection) })
	}
	return f.runWorkers()
}

// FollowChanges is Follow with a handler per change, whose context carries that change's depth. commit,
// which may be nil, is called after the changes of each batch, to store its cursor. After a failure it
// delivers the net diff from the stored cursor, which omits a handled key that has changed back, so effects
// should become durable only in commit. A consumer that needs SnapshotBegin before the changes should use Follow.
func (c *Client) FollowChanges(ctx context.Context, options FollowOptions, handler func(ctx context.Context, shard uint32, change *Change) error, commit func(context.Context, *Batch) error) error {
	return c.Follow(ctx, options, func(ctx context.Context, batch *Batch) error {
		contexts := causeContexts{parent: ctx, last: ctx, lastDepth: batch.Depth}
		for index := range batch.Changes {
			change := &batch.Changes[index]
			if err := handler(contexts.getContext(change.Depth), batch.Shard, change); err != nil {
				return err
			}
		}
		if commit == nil {
			return nil
		}
		return commit(ctx, batch)
	})
}

func (o *FollowOptions) validate() error {
	switch {
	case o.Concurrency < 0:
		return apierror.New(apierror.InvalidArgument, "concurrency is %d: expected 0 or more", o.Concurrency)
	case o.ReadCopy != nil && o.KeysOnly:
		return apierror.New(apierror.InvalidArgument, "both ReadCopy and KeysOnly are set: a reconciliation compares values")
	case o.Partition == Partition{}:
		return nil
	case o.Partition.Index >= o.Partition.Count:
		return apierror.New(apierror.InvalidArgument, "partition index is %d: expected less than the partition count %d", o.Partition.Index, o.Partition.Count)
	case len(o.Shards) > 0:
		return apierror.New(apierror.InvalidArgument, "both shards and a partition are set: expected at most one")
	}
	return nil
}
