package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

var errDiffStopped = errors.New("the diff was stopped after its first page")

func newContinuationError(reason string) error {
	return apierror.New(apierror.InvalidArgument, "the file exists, and %s; pass another path", reason)
}

// findAppendOffset returns the offset in file at which run starts. An undo reverts all runs of a file from the
// roots of the first, so they must have the same input, and those roots must be retained.
func findAppendOffset(ctx context.Context, store *client.Client, file *os.File, run *UndoRun) (int64, error) {
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return 0, err
	}
	existing, err := ReadUndoFile(io.NewSectionReader(file, 0, info.Size()))
	if err != nil {
		return 0, fmt.Errorf("the file exists and cannot be continued: %w", err)
	}
	first := existing.Runs[0]
	firstRoot, _ := client.ParseCursor(first.Shards[0].Cursor) // A malformed cursor has no cluster ID.
	currentRoot, err := client.ParseCursor(run.Shards[0].Cursor)
	switch {
	case err != nil:
		return 0, err
	case first.IsStream || run.IsStream:
		return 0, newContinuationError("an import from a pipe needs its own undo file")
	case existing.isFinished || first.Command != run.Command || firstRoot.ClusterID != currentRoot.ClusterID || len(first.Shards) != len(run.Shards):
		return 0, newContinuationError("is not from an interrupted run of this command with this input on this cluster")
	}
	err = checkContinuation(ctx, store, first, run)
	if errors.Is(err, client.ErrResnapshotRequired) {
		return 0, newContinuationError("its starting roots are no longer retained")
	}
	return existing.validBytes, err
}

// checkContinuation calls checkShardContinuation for each shard. Both runs must list the same shards.
func checkContinuation(ctx context.Context, store *client.Client, first, run *UndoRun) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(rewriteShardConcurrency)
	for index, start := range first.Shards {
		diff := client.DiffOptions{Shard: start.Shard, From: start.Cursor, To: run.Shards[index].Cursor}
		group.Go(func() error { return checkShardContinuation(ctx, store, diff, run) })
	}
	return group.Wait()
}

// checkShardContinuation requires that diff.From is retained and, if run is a prefix deletion, that diff has only deletions there.
func checkShardContinuation(ctx context.Context, store *client.Client, diff client.DiffOptions, run *UndoRun) error {
	diff.Prefixes = slices.Concat(run.DeletedPrefixes, run.ReadablePrefixes)
	err := store.Diff(ctx, diff, func(page client.Page) error {
		if len(run.DeletedPrefixes) == 0 {
			return errDiffStopped
		}
		if slices.ContainsFunc(page.Changes, func(change client.Change) bool { return change.Kind != client.ChangeDelete }) {
			return newContinuationError("keys under --prefix have been written since its first run")
		}
		return nil
	})
	if errors.Is(err, errDiffStopped) {
		return nil
	}
	return err
}
