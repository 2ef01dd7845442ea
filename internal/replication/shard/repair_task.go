package shard

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/historysync"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

const (
	// A repair replays up to the replica's latest flush, in rounds, since flushes continue. The log is not truncated
	// during the last round, so that follows a round of at most maxShortRound, or one that shows no further gain.
	maxShortRound = 2 * time.Second
	// stepTimeout bounds the wait for a flush, and that for a transfer of leadership.
	stepTimeout      = 5 * time.Second
	stepPollInterval = 10 * time.Millisecond
)

// repairTask builds the directory with repairSuffix, and installs it. Each attempt continues the previous one.
type repairTask struct {
	manager *Manager
	shard   uint32
	group   *multiraft.Group

	// permitCount is how many of the node's maxConcurrentRepairs an attempt takes.
	permitCount int64
	builder     *historysync.Builder // nil between attempts
}

func (t *repairTask) getPath() string { return t.manager.getPath(t.shard, repairSuffix) }

func (t *repairTask) closeBuilder() (err error) {
	if t.builder != nil {
		err = t.builder.Close()
	}
	t.builder = nil
	return err
}

// run makes one attempt.
func (t *repairTask) run(ctx context.Context, permits *semaphore.Weighted) (err error) {
	if err := fsync.CreateDirectory(t.manager.config.FS, t.getPath()); err != nil {
		return err
	}
	if err := permits.Acquire(ctx, t.permitCount); err != nil {
		return err
	}
	defer permits.Release(t.permitCount)
	defer func() { err = errors.Join(err, t.closeBuilder()) }()
	// Each round continues from the root at which the previous one ended, however long that took.
	if replica := t.manager.GetReplica(t.shard); replica != nil {
		defer replica.store.PinHistory()()
	}
	if err := t.copyFilesIfPartial(ctx); err != nil {
		return err
	}
	t.waitForFlush(ctx)
	for isLast, previousDuration := false, time.Duration(math.MaxInt64); ; {
		startedAt := time.Now()
		if err := t.runRound(ctx, isLast); err != nil || isLast {
			return err
		}
		duration := time.Since(startedAt)
		isLast, previousDuration = duration <= maxShortRound || duration > previousDuration/4*3, duration
	}
}

// copyFilesIfPartial starts the replacement from a peer's files. Without an intact peer it leaves it to the replay.
func (t *repairTask) copyFilesIfPartial(ctx context.Context) error {
	m, replica := t.manager, t.manager.GetReplica(t.shard)
	names, err := m.config.FS.List(t.getPath())
	if err != nil || len(names) > 0 || replica == nil || replica.partialSince == 0 {
		return err
	}
	// The peer that supplied the state still has most of those files.
	if !m.hasDirectory(t.shard, copySuffix) && replica.store.GetDamage() == nil {
		source := replica.openSource()
		err := m.linkStore(t.shard, source, 0, copySuffix)
		source.Close()
		if err != nil {
			return err
		}
	}
	fetcher := m.newFetcher(t.shard, listMemberNodes(t.group))
	defer fetcher.Close()
	// Replicas that do not vote yet need the network first.
	waitForRestores := func(ctx context.Context) {
		for m.repairs.restoreCount.Load() > 0 && ctx.Err() == nil {
			wait.Sleep(ctx, repairPollInterval)
		}
	}
	waitForRestores(ctx)
	pace := m.newPacer()
	fetcher.Pace = func(ctx context.Context, byteCount int) error {
		waitForRestores(ctx)
		return pace(ctx, byteCount)
	}
	err = fetcher.CopyFiles(ctx, m.config.History, m.getPath(t.shard, copySuffix))
	if errors.Is(err, historysync.ErrNoIntactPeer) {
		return nil
	} else if err != nil {
		return err
	}
	if err := errors.Join(fsync.SyncDirectory(m.config.FS, m.getPath(t.shard, copySuffix)), m.removeDirectory(t.shard, repairSuffix)); err != nil {
		return err
	}
	return m.renameDurably(m.getPath(t.shard, copySuffix), t.getPath())
}

// waitForFlush makes the last flush recent, since the other replicas may no longer have the root of an old one.
func (t *repairTask) waitForFlush(ctx context.Context) {
	replica, index := t.manager.GetReplica(t.shard), t.group.GetStatus().AppliedIndex
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	t.group.RequestFlush()
	for replica != nil && replica.durableIndex.Load() < index && ctx.Err() == nil {
		wait.Sleep(ctx, stepPollInterval)
	}
}

// runRound replays up to the replica's last flush. The last round also installs the result.
func (t *repairTask) runRound(ctx context.Context, isLast bool) error {
	replica := t.manager.GetReplica(t.shard)
	if replica != nil && isLast {
		defer replica.pinDurableState()()
	}
	source, err := t.manager.openLiveSource(t.shard)
	if err != nil {
		return err
	}
	defer source.Close()
	if t.manager.GetReplica(t.shard) != replica {
		return multiraft.ErrBusy
	}
	target, state, err := source.ReadDurableState()
	if err != nil {
		// An open replica has its state in memory, and stores it again before the next attempt.
		if replica != nil {
			replica.isDurableStateUnreadable.Store(true)
		}
		return err
	}
	fetcher := t.manager.newFetcher(t.shard, t.manager.getSlot(t.shard).addFormerMembers(listMemberNodes(t.group)))
	defer fetcher.Close()
	source.Fallbacks = t.manager.openRetiredSources(t.shard)
	fetcher.Local, fetcher.Pace = source, t.manager.newPacer()
	if t.builder == nil {
		if err := t.openBuilder(ctx, fetcher, target); err != nil {
			return err
		}
	}
	if err := t.builder.Advance(ctx, fetcher, target); err != nil || !isLast {
		return err
	}
	if err := errors.Join(t.builder.Finish(state), t.closeBuilder()); err != nil {
		return err
	}
	if err := t.manager.removeDirectory(t.shard, copySuffix); err != nil {
		return err
	}
	return t.installDirectory(ctx)
}

// openBuilder continues the previous attempt if that has reached a retained root, and else starts at the oldest.
func (t *repairTask) openBuilder(ctx context.Context, fetcher *historysync.Fetcher, target wire.Root) (err error) {
	first, err := t.manager.findFirstRoot(ctx, t.shard, fetcher)
	if err != nil {
		return err
	}
	if first.Compare(target.Position) > 0 {
		first = target
	}
	t.builder, err = historysync.OpenBuilder(t.manager.config.History, t.getPath())
	if err != nil {
		return err
	}
	if root, found := t.builder.GetRoot(); found {
		// A copy can be ahead of an open replica, which then flushes again before the next attempt.
		isAhead := root.Compare(target.Position) > 0
		// A copy from a diverged peer ends at a root that no other replica has. The local store can tell only within its own history.
		isUnusable := root.Compare(first.Position) < 0 || !isAhead && fetcher.Local.HasExpired(root) ||
			root.Generation < fetcher.Local.PartialSince && fetcher.IsRootUnknown(ctx, root, target)
		if isAhead && t.manager.GetReplica(t.shard) != nil || !isAhead && !isUnusable {
			return nil
		}
	}
	if err := errors.Join(t.closeBuilder(), t.manager.resetDirectory(t.shard, repairSuffix)); err != nil {
		return err
	}
	t.builder, err = historysync.OpenBuilder(t.manager.config.History, t.getPath())
	if err != nil {
		return err
	}
	t.builder.StartAt(first)
	return nil
}

func (t *repairTask) installDirectory(ctx context.Context) error {
	m := t.manager
	return t.replaceState(ctx, func() error {
		if err := linkSubdirectories(m.config.FS, m.getPath(t.shard, ""), t.getPath()); err != nil {
			return err
		}
		if err := m.installDirectory(t.shard, repairSuffix); err != nil {
			// The live directory may be incomplete until the next start finishes the installation.
			m.config.OnFatal(fmt.Errorf("shard %d: install the repaired directory: %w", t.shard, err))
			<-ctx.Done()
			return err
		}
		return nil
	})
}

// replaceState calls update while the machine is closed, and opens it again. It waits for a leader to hand over first.
func (t *repairTask) replaceState(ctx context.Context, update func() error) error {
	slot := t.manager.getSlot(t.shard)
	replace := func() error {
		// After the end of ctx the directory may have been deleted, or belong to another task.
		if err := ctx.Err(); err != nil {
			return err
		}
		slot.setState(t.group, true)
		defer slot.markUnused()
		return update()
	}
	for deadline := time.Now().Add(stepTimeout); ; wait.Sleep(ctx, stepPollInterval) {
		result := make(chan error, 1)
		t.group.ReplaceState(replace, func(err error) { result <- err })
		select {
		case err := <-result:
			if !errors.Is(err, multiraft.ErrBusy) || time.Now().After(deadline) {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// linkSubdirectories gives destination the files that the shard keeps beside its history. They are immutable.
func linkSubdirectories(filesystem vfs.FS, source, destination string) error {
	names, err := filesystem.List(source)
	if err != nil {
		return err
	}
	for _, name := range names {
		from, to := filesystem.PathJoin(source, name), filesystem.PathJoin(destination, name)
		if info, err := filesystem.Stat(from); err != nil || !info.IsDir() {
			continue
		}
		fileNames, err := filesystem.List(from)
		if err == nil {
			err = filesystem.RemoveAll(to)
		}
		if err == nil {
			err = linkFiles(filesystem, from, to, fileNames)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// linkFiles durably creates destination with links to files of source.
func linkFiles(filesystem vfs.FS, source, destination string, names []string) error {
	if err := fsync.CreateDirectory(filesystem, destination); err != nil {
		return err
	}
	for _, name := range names {
		if err := vfs.LinkOrCopy(filesystem, filesystem.PathJoin(source, name), filesystem.PathJoin(destination, name)); err != nil {
			return err
		}
	}
	return fsync.SyncDirectory(filesystem, destination)
}
