package historysync

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// ErrRootMismatch means that the versions from the sources do not produce their root. The store must be discarded.
var ErrRootMismatch = errors.New("the replayed contents have another root")

// resumableState is the state of a flush at a real root, before Finish. No shard state begins with a zero byte.
var resumableState = []byte{0}

// Builder is the writer of a store that is not in service yet. What it has flushed survives a restart.
type Builder struct {
	store *history.Store
	// isAtRealRoot is false before the end of Seed, and after a change set that was applied in part or wrongly.
	isAtRealRoot bool
	hasUnflushed bool
}

// OpenBuilder opens or creates the store in directory.
func OpenBuilder(environment *history.Environment, directory string) (*Builder, error) {
	store, state, err := environment.Open(directory)
	if err != nil {
		return nil, err
	}
	return &Builder{store: store, isAtRealRoot: state != nil && !isSeedRoot(store.GetCurrentRoot().Position)}, nil
}

// GetRoot returns the root from which Advance would continue. Without one, the store needs Seed, and must be empty for that.
func (b *Builder) GetRoot() (root wire.Root, found bool) {
	return b.store.GetCurrentRoot(), b.isAtRealRoot
}

// runPipeline overlaps the fetching of each part with the application of the previous one.
func runPipeline[Part any](ctx context.Context, fetch func(context.Context, func(Part) error) error, apply func(Part) error) error {
	group, ctx := errgroup.WithContext(ctx)
	parts := make(chan Part)
	group.Go(func() error {
		defer close(parts)
		return fetch(ctx, func(part Part) error {
			select {
			case parts <- part:
				return nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		})
	})
	group.Go(func() error {
		for part := range parts {
			if err := apply(part); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// Seed loads the contents of root into an empty store.
func (b *Builder) Seed(ctx context.Context, fetcher *Fetcher, root wire.Root) error {
	var set changeSet
	var seedPosition wire.Position
	fetch := func(ctx context.Context, emit func([]byte) error) error {
		if root.Position == (wire.Position{}) {
			return nil
		}
		return fetcher.fetchRecords(ctx, root, emit)
	}
	err := runPipeline(ctx, fetch, func(page []byte) error {
		set.writes, set.depths = set.writes[:0], set.depths[:0]
		reader := wire.NewChangeReader(page)
		for record := (wire.Change{}); reader.Next(&record); {
			set.writes, set.depths = append(set.writes, history.Write{Key: record.Key, Value: record.Value}), append(set.depths, record.Depth)
		}
		// Generations must ascend up to that of root. A page has no fewer records than a log entry, so they rarely run out.
		if err := errors.Join(reader.Err(), b.stageChanges(set)); err != nil || seedPosition.Generation+1 >= root.Generation {
			return err
		}
		seedPosition.Generation++
		_, _, err := b.store.Publish(seedPosition, 0)
		b.flushIfDue()
		return err
	})
	if err != nil {
		return err
	}
	return b.publishRoot(root, 0)
}

// Advance replays the change sets from the store's root to target.
func (b *Builder) Advance(ctx context.Context, fetcher *Fetcher, target wire.Root) error {
	from := b.store.GetCurrentRoot()
	if from.Compare(target.Position) > 0 {
		return fmt.Errorf("expected a target at or after %s, actual %s", from.Position, target.Position)
	}
	fetch := func(ctx context.Context, emit func(*span) error) error {
		return fetcher.fetchSpans(ctx, from, target, emit)
	}
	return runPipeline(ctx, fetch, func(next *span) error {
		for index, set := range next.changes {
			if err := b.stageChanges(set); err != nil {
				return err
			}
			if err := b.publishRoot(next.roots[index+1].Root, next.roots[index].SupersededMs); err != nil {
				return err
			}
		}
		return nil
	})
}

func (b *Builder) stageChanges(set changeSet) error {
	b.isAtRealRoot = false
	if err := b.store.Prepare(set.writes); err != nil {
		return err
	}
	for index := range set.writes {
		b.store.Stage(&set.writes[index], set.depths[index])
	}
	return nil
}

func (b *Builder) publishRoot(expected wire.Root, clockMs uint64) error {
	actual, _, err := b.store.Publish(expected.Position, clockMs)
	if err != nil {
		return err
	}
	if actual != expected {
		return fmt.Errorf("%w: expected %s, actual %s", ErrRootMismatch, expected, actual)
	}
	b.isAtRealRoot, b.hasUnflushed = true, true
	b.flushIfDue()
	return nil
}

// flushIfDue ignores the result, because the next flush repeats a failed one, and Finish reports that.
func (b *Builder) flushIfDue() {
	if b.store.ShouldFlush() {
		b.store.Flush(resumableState, func(error) {})
	}
}

func (b *Builder) flush(state []byte) error {
	done := make(chan error, 1)
	b.store.Flush(state, func(err error) { done <- err })
	b.hasUnflushed = false
	return <-done
}

// Finish makes the store durable with state, the shard state that belongs to its root.
func (b *Builder) Finish(state []byte) error { return errors.Join(b.flush(state), b.store.GetDamage()) }

// Close saves the progress, and closes the store. It may be called again.
func (b *Builder) Close() (err error) {
	if b.isAtRealRoot && b.hasUnflushed {
		err = b.flush(resumableState)
	}
	return errors.Join(err, b.store.Close())
}
