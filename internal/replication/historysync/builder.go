package historysync

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// ErrRootMismatch means that the versions from the sources do not produce their root. The store must be discarded.
var ErrRootMismatch = errors.New("the replayed contents have another root")

// Builder is the writer of a store that is not in service yet. What it has flushed survives a restart.
type Builder struct {
	// OmitsHistory is history.Seed.OmitsHistory for the root of StartAt.
	OmitsHistory bool
	// OnReplay, unless it is nil, is called after each span that leaves no write staged. Its arguments are the size of
	// the keys and values that the builder has replayed, and the size of the records at the store's root.
	OnReplay func(replayedBytes, stateBytes uint64)

	environment *history.Environment
	directory   string
	// store is nil from StartAt until the directory has the records of seedRoot.
	store    *history.Store
	seedRoot wire.Root
	// stepOrigin is non-nil while the store holds only the first keys of the change set after that root. Each of
	// them has its last version, so a replay of the whole change set may follow.
	stepOrigin *wire.Root
	// isResumable is false before StartAt, and while the store holds writes that no source can continue from.
	isResumable  bool
	hasUnflushed bool
	// replayedBytes counts only the last version of a key in each change set.
	replayedBytes uint64
}

// encodeProgress returns the state of a flush before Finish. No shard state begins with a zero byte.
func encodeProgress(stepOrigin *wire.Root) []byte {
	if stepOrigin == nil {
		return []byte{0}
	}
	return append(wire.AppendUvarints([]byte{0}, stepOrigin.Epoch, stepOrigin.Generation), stepOrigin.Hash[:]...)
}

// OpenBuilder opens or creates the store in directory, which may also be a copy of a replica's.
func OpenBuilder(environment *history.Environment, directory string) (*Builder, error) {
	return openBuilder(environment, directory, environment.Open)
}

// OpenLinkedBuilder is OpenBuilder for a directory that may consist of links to a replica's files.
func OpenLinkedBuilder(environment *history.Environment, directory string) (*Builder, error) {
	return openBuilder(environment, directory, environment.OpenLinked)
}

type storeOpener func(directory string) (store *history.Store, state []byte, err error)

func openBuilder(environment *history.Environment, directory string, open storeOpener) (_ *Builder, err error) {
	b := &Builder{environment: environment, directory: directory}
	b.seedRoot, b.isResumable, err = environment.FindSeed(directory)
	if err == nil && !b.isResumable {
		err = b.openStore(open)
	}
	if err != nil {
		return nil, err
	}
	return b, nil
}

func (b *Builder) openStore(open storeOpener) error {
	store, state, err := open(b.directory)
	if err != nil {
		return err
	}
	b.store, b.isResumable = store, state != nil
	if len(state) > 1 && state[0] == 0 {
		decoder := wire.NewDecoder(state[1:])
		b.stepOrigin = &wire.Root{Position: wire.Position{Epoch: decoder.ReadUvarint(), Generation: decoder.ReadUvarint()}}
		copy(b.stepOrigin.Hash[:], decoder.ReadFixed(tree.HashSize))
		b.isResumable = decoder.Err() == nil
	}
	return nil
}

// GetRoot returns the root from which Advance would replay. Without one, the store must be empty and needs StartAt.
func (b *Builder) GetRoot() (root wire.Root, found bool) {
	switch {
	case b.store == nil:
		return b.seedRoot, b.isResumable
	case b.stepOrigin != nil:
		return *b.stepOrigin, b.isResumable
	}
	return b.store.GetCurrentRoot(), b.isResumable
}

// StartAt makes root the first of an empty store. Advance loads its contents.
func (b *Builder) StartAt(root wire.Root) {
	b.isResumable = true
	if root.Position != (wire.Position{}) {
		_ = b.store.Close() // It has no file.
		b.store, b.seedRoot = nil, root
	}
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

func (b *Builder) finishSeed(ctx context.Context, fetcher *Fetcher) error {
	seed, err := b.environment.OpenSeed(ctx, b.directory, b.seedRoot)
	if err != nil {
		return err
	}
	seed.OmitsHistory = b.OmitsHistory
	afterKey := seed.GetLastKey()
	err = runPipeline(ctx, func(ctx context.Context, emit func([]byte) error) error {
		return fetcher.fetchRecords(ctx, b.seedRoot, afterKey, emit)
	}, seed.AddRecords)
	if err == nil {
		err = seed.Finish(encodeProgress(nil))
	}
	if err := errors.Join(err, seed.Close()); err != nil {
		return err
	}
	return b.openStore(b.environment.Open)
}

// Advance replays the change sets from the store's root to target.
func (b *Builder) Advance(ctx context.Context, fetcher *Fetcher, target wire.Root) error {
	from, _ := b.GetRoot()
	if from.Compare(target.Position) > 0 {
		return fmt.Errorf("expected a target at or after %s, actual %s", from.Position, target.Position)
	}
	if b.store == nil {
		if err := b.finishSeed(ctx, fetcher); err != nil {
			return err
		}
	}
	fetch := func(ctx context.Context, emit func(*span) error) error {
		return fetcher.fetchSpans(ctx, from, target, emit)
	}
	return runPipeline(ctx, fetch, func(next *span) error {
		err := b.applySpan(next)
		if err == nil && b.isResumable && b.OnReplay != nil {
			b.OnReplay(b.replayedBytes, b.store.EstimateStateBytes())
		}
		return err
	})
}

func (b *Builder) applySpan(next *span) error {
	for index, set := range next.changes {
		if err := b.stageChanges(set); err != nil {
			return err
		}
		if next.isIncomplete {
			return b.publishStep(next.roots[0], next.roots[1].Root)
		}
		if err := b.publishRoot(next.roots[index+1].Root, next.roots[index].SupersededMs); err != nil {
			return err
		}
	}
	return nil
}

func (b *Builder) stageChanges(set changeSet) error {
	b.isResumable = false
	if err := b.store.Prepare(set.writes); err != nil {
		return err
	}
	for index := range set.writes {
		write := &set.writes[index]
		if index+1 == len(set.writes) || !bytes.Equal(write.Key, set.writes[index+1].Key) {
			b.replayedBytes += uint64(len(write.Key) + len(write.Value))
		}
		b.store.StageVersion(write, set.depths[index])
	}
	return nil
}

func (b *Builder) publishPosition(position wire.Position, clockMs uint64) (root wire.Root, err error) {
	if b.stepOrigin == nil {
		root, _, err = b.store.Publish(position, clockMs)
		return root, err
	}
	// An earlier attempt may have skipped position as expired.
	if current := b.store.GetCurrentRoot(); position.Generation <= current.Generation {
		return root, fmt.Errorf("%w: expected a position after the step %s, actual %s", ErrRootMismatch, current.Position, position)
	}
	root, _, err = b.store.PublishAfterStep(position, clockMs)
	return root, err
}

// publishStep moves the staged part of the change set between two roots to the store, which can flush it. A step is
// larger than a log entry, so the generations between the roots rarely run out. The writes then stay staged.
func (b *Builder) publishStep(from history.RootRecord, to wire.Root) error {
	position := wire.Position{Epoch: max(from.Epoch, 1), Generation: b.store.GetCurrentRoot().Generation + 1}
	if position.Generation >= to.Generation {
		return nil
	}
	if _, err := b.publishPosition(position, from.SupersededMs); err != nil {
		return err
	}
	b.stepOrigin = &from.Root
	b.markResumable()
	return nil
}

func (b *Builder) publishRoot(expected wire.Root, clockMs uint64) error {
	actual, err := b.publishPosition(expected.Position, clockMs)
	if err != nil {
		return err
	}
	if actual != expected {
		return fmt.Errorf("%w: expected %s, actual %s", ErrRootMismatch, expected, actual)
	}
	b.stepOrigin = nil
	b.markResumable()
	return nil
}

// markResumable ignores the result of a flush, because the next repeats a failed one, and Finish reports that.
func (b *Builder) markResumable() {
	b.isResumable, b.hasUnflushed = true, true
	if b.store.ShouldFlush() {
		b.store.Flush(encodeProgress(b.stepOrigin), func(error) {})
	}
}

func (b *Builder) flush(state []byte) error {
	done := make(chan error, 1)
	b.store.Flush(state, func(err error) { done <- err })
	b.hasUnflushed = false
	return <-done
}

// Finish makes the store durable with state, the shard state that belongs to its root.
func (b *Builder) Finish(state []byte) error {
	if b.stepOrigin != nil {
		return fmt.Errorf("%w: the store holds a part of the change set after %s", ErrRootMismatch, b.stepOrigin.Position)
	}
	return errors.Join(b.flush(state), b.store.GetDamage())
}

// MeasureFiles returns the size of a finished store's files, and an upper bound for those of its state without history.
func (b *Builder) MeasureFiles(ctx context.Context) (fileBytes, maxSeedBytes uint64, err error) {
	frozen := b.store.Freeze()
	defer frozen.Close()
	maxSeedBytes, err = frozen.ComputeMaxSeedBytes(ctx)
	return frozen.SumFileBytes(), maxSeedBytes, err
}

// Close saves the progress, and closes the store. It may be called again.
func (b *Builder) Close() (err error) {
	if b.store == nil {
		return nil
	}
	if b.isResumable && b.hasUnflushed {
		err = b.flush(encodeProgress(b.stepOrigin))
	}
	return errors.Join(err, b.store.Close())
}
