package shard

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/historysync"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/internal/storage/idempotency"
)

// A snapshot holds only the shard state and the idempotency keys, and names the root. The
// receiver fetches the contents from all replicas, because only it knows what it has already:
//
//   - A returning replica replays the change sets that it has missed, onto links to its own files.
//   - A new replica loads the records at the root, and votes. Its history is then partial, until a repair has copied a
//     peer's runs. If the files that hold the state are small, it copies those at once instead.

const (
	referenceMagic = "RDHR"
	// partialMarkerPrefix and a generation name an empty file in a directory whose history starts at that generation.
	partialMarkerPrefix = "partial-since-"
)

// maxCopiedStateBytes is about 4 s of a slow link. Files need no second pass if they hold all history, but they are
// five times the size of the compressed records and come from one peer: eight shards of 1.8 GB took 117 s as files
// and 49 s as records, over links of 60 to 190 MB/s.
var maxCopiedStateBytes = failpoint.SelectLimit[int64](256<<20, 2<<20)

// snapshotReference precedes the node IDs and the shard state. Its fields are exported for encoding/binary.
type snapshotReference struct {
	Magic                 [len(referenceMagic)]byte
	Root                  wire.Root
	NodeCount, StateBytes uint32
}

// WriteSnapshot implements multiraft.StateMachine.
func (r *Replica) WriteSnapshot(output io.Writer) (index uint64, err error) {
	defer r.keys.Pin()()
	data, err := r.writeReference(output, listMemberNodes(r.group))
	if err != nil {
		r.ReportReadError(err)
		return 0, fmt.Errorf("shard %d: %w", r.shard, err)
	}
	exported, err := decodeState(data)
	if err == nil {
		err = r.keys.Export(output, exported.keys)
	}
	return exported.appliedIndex, classifyError(r.shard, err)
}

func (r *Replica) writeReference(output io.Writer, nodeIDs []uint32) (state []byte, err error) {
	frozen := r.store.Freeze()
	defer frozen.Close()
	root, state, err := frozen.ReadDurableState()
	if err != nil {
		return nil, err
	}
	reference := snapshotReference{[4]byte([]byte(referenceMagic)), root, uint32(len(nodeIDs)), uint32(len(state))}
	for _, part := range []any{reference, nodeIDs, state} {
		if err := binary.Write(output, binary.LittleEndian, part); err != nil {
			return nil, err
		}
	}
	return state, nil
}

// Restore implements multiraft.MachineFactory.
func (m *Manager) Restore(ctx context.Context, shard multiraft.GroupID, snapshot io.Reader) error {
	slot := m.getSlot(shard)
	slot.beginRestore()
	defer slot.endRestore()
	if err := errors.Join(m.discardPreloadedStore(shard), m.markIfDiverged(shard)); err != nil {
		return err
	}
	m.repairs.restoreCount.Add(1)
	defer m.repairs.restoreCount.Add(-1)
	if err := errors.Join(m.restoreReference(ctx, shard, bufio.NewReader(snapshot)), m.config.FS.RemoveAll(m.getPath(shard, temporarySuffix))); err != nil {
		return fmt.Errorf("shard %d: restore snapshot: %w", shard, err)
	}
	return nil
}

func (m *Manager) restoreReference(ctx context.Context, shard uint32, input io.Reader) error {
	var reference snapshotReference
	if err := binary.Read(input, binary.LittleEndian, &reference); err != nil {
		return err
	}
	if string(reference.Magic[:]) != referenceMagic {
		return fmt.Errorf("expected magic %q, actual %q", referenceMagic, reference.Magic)
	}
	if reference.NodeCount > multiraft.MaxNodeID {
		return fmt.Errorf("expected at most %d nodes, actual %d", multiraft.MaxNodeID, reference.NodeCount)
	}
	nodeIDs := make([]uint32, reference.NodeCount)
	var state bytes.Buffer
	if err := binary.Read(input, binary.LittleEndian, nodeIDs); err != nil {
		return err
	}
	if _, err := io.CopyN(&state, input, int64(reference.StateBytes)); err != nil {
		return err
	}
	// Once the input is read, the transfer no longer depends on the sender.
	keysPath := m.getPath(shard, temporarySuffix)
	if err := fsync.CreateDirectory(m.config.FS, keysPath); err != nil {
		return err
	}
	if err := idempotency.Import(m.config.FS, keysPath, input); err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, input); err != nil {
		return err
	}
	task := &fetchTask{manager: m, shard: shard, reference: reference, state: state.Bytes(), fetcher: m.newFetcher(shard, nodeIDs)}
	defer task.fetcher.Close()
	task.isRebuild = m.getSlot(shard).getStatus().IsDamaged
	if task.isRebuild {
		if err := task.verifyUnflushedChanges(ctx, m.getSlot(shard).getGroup()); err != nil {
			return err
		}
		task.fetcher.Pace = task.releaseDamagedStoreIfDiskLow
	} else if source, err := m.openClosedSource(m.getPath(shard, "")); err == nil {
		if len(source.ListFiles()) > 0 {
			task.isReturning, task.ownStateBytes = true, source.EstimateStateBytes()
		}
		source.Close()
	}
	if err := task.run(ctx); err != nil {
		return err
	}
	if err := linkSubdirectories(m.config.FS, keysPath, task.getPath()); err != nil {
		return err
	}
	if task.isRebuild {
		if err := m.removeDirectory(shard, repairSuffix); err != nil {
			return err
		}
	}
	return m.installDirectory(shard, fetchSuffix)
}

// IsSnapshotFile reports whether the file at name, relative to Config.Directory, belongs to a snapshot that is being received.
func IsSnapshotFile(name string) bool {
	directory, _, _ := strings.Cut(name, "/")
	return strings.HasSuffix(directory, fetchSuffix) || strings.HasSuffix(directory, temporarySuffix)
}

// fetchTask builds the directory with fetchSuffix.
type fetchTask struct {
	manager   *Manager
	shard     uint32
	reference snapshotReference
	state     []byte
	fetcher   *historysync.Fetcher
	// isRebuild is true if the replica's own files are damaged or diverged.
	isRebuild bool
	// isReturning is true if the replica has intact files. ownStateBytes is then the size of their records.
	isReturning   bool
	ownStateBytes uint64
	// copiedBytes is the size of the peer's files that the current attempt has copied.
	copiedBytes uint64
}

func (t *fetchTask) getPath() string { return t.manager.getPath(t.shard, fetchSuffix) }

// errNoStart means that the directory holds nothing to continue from.
var errNoStart = errors.New("the directory has no usable root")

var errReplayAbandoned = errors.New("the disk has no space for the replica's history and the change sets that it has missed")

// fetchStart is one starting point of a fetchTask.
type fetchStart struct {
	prepare func(context.Context) (*historysync.Builder, error)
	// mayAddHistory makes a lack of space end the attempt. Nothing expires during a fetch, so waiting would free none.
	mayAddHistory bool
	// runsAlone excludes the attempts of the node's other returning replicas. Such an attempt follows only a lack of space.
	runsAlone bool
}

// allFetchPermits is the size of Manager.fetchPermits. An attempt takes one, or all if it runs alone.
const allFetchPermits = math.MaxInt32

// listStarts returns the starting points in order of cost: an interrupted transfer, the replica's own files, a peer's files, and nothing.
func (t *fetchTask) listStarts() []fetchStart {
	starts := []fetchStart{
		{prepare: t.resumeTransfer, mayAddHistory: !t.isRebuild},
		{prepare: t.linkOwnFiles, mayAddHistory: true},
		{prepare: t.copyPeerFiles, mayAddHistory: !t.isRebuild},
		{prepare: t.startEmpty},
	}
	if t.isReturning {
		// States that fill the disk together would wait for each other, and only a finished one frees the replica's old files.
		starts = append(starts, fetchStart{prepare: t.startEmpty, runsAlone: true})
	}
	return starts
}

// run tries the starting points in order.
func (t *fetchTask) run(ctx context.Context) (err error) {
	for _, start := range t.listStarts() {
		if start.runsAlone && !errors.Is(err, errReplayAbandoned) {
			break
		}
		err = t.fetchFrom(ctx, start)
		// An unreachable replica may have the missing part, but the one that answered proves that there is another way.
		isDeadEnd := errors.Is(err, errNoStart) || errors.Is(err, errReplayAbandoned) || errors.Is(err, history.ErrCorrupt) || errors.Is(err, historysync.ErrRootMismatch) ||
			errors.Is(err, historysync.ErrUnreadable) && len(t.fetcher.Peers) > 0
		if !isDeadEnd {
			return err
		}
		if !errors.Is(err, errNoStart) {
			t.manager.repairs.config.Logger.Warn("fetching the state of a snapshot failed", "shard", t.shard, "error", err)
		}
		if err := t.manager.removeDirectory(t.shard, fetchSuffix); err != nil {
			return err
		}
	}
	return err
}

func (t *fetchTask) fetchFrom(ctx context.Context, start fetchStart) error {
	if t.isReturning {
		permitCount := int64(1)
		if start.runsAlone {
			permitCount = allFetchPermits
		}
		if err := t.manager.fetchPermits.Acquire(ctx, permitCount); err != nil {
			return err
		}
		defer t.manager.fetchPermits.Release(permitCount)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// A returning replica waits for space only while it runs alone.
	if start.mayAddHistory || t.isReturning && !start.runsAlone {
		slot := t.manager.getSlot(t.shard)
		slot.cancelReplay.Store(&cancel)
		defer slot.cancelReplay.Store(nil)
	}
	t.copiedBytes = 0
	builder, err := start.prepare(ctx)
	if err == nil {
		err = t.finishBuilder(ctx, builder)
	}
	if cause := context.Cause(ctx); errors.Is(cause, errReplayAbandoned) {
		// The open streams are about to be cancelled for the full disk. The next query opens new ones.
		t.fetcher.Close()
		return cmp.Or(t.manager.removeDirectory(t.shard, copySuffix), cause)
	}
	return err
}

// abandonReplayIfBelowReserve ends an attempt of a returning replica that has written attemptBytes. The history that a
// finished attempt has added stays on the disk, so it must leave the reserve to the log, to expiry and to the states of
// the other shards. The last attempt writes the target's state, which must therefore be smaller. For a replay,
// stateBytes is the state that it has reached: each further write adds at least as much to the replay as to the state.
func (t *fetchTask) abandonReplayIfBelowReserve(attemptBytes, stateBytes uint64) {
	m := t.manager
	if t.isReturning && attemptBytes > stateBytes && m.config.History.IsBelowDiskReserve(m.config.Directory) {
		m.AbandonReplay(t.shard, t.getPath())
	}
}

// abandonReplayIfStateFreesSpace ends an attempt that has reached the target with attemptBytes, if its disk is below the
// reserve and fetching the state lets the node delete the replica's old history. The state can exceed the attempt's files,
// which may lack the tree of the new keys. So its upper bound, which is known only at the target, must be smaller than
// those files, and fit in the space that their deletion frees plus this snapshot's share of the free space.
// After a short outage, with attemptBytes up to ownStateBytes, the replica keeps its history.
func (t *fetchTask) abandonReplayIfStateFreesSpace(ctx context.Context, builder *historysync.Builder, attemptBytes uint64) {
	m := t.manager
	if !t.isReturning || attemptBytes <= t.ownStateBytes || !m.config.History.IsBelowDiskReserve(m.config.Directory) {
		return
	}
	source, err := m.openClosedSource(m.getPath(t.shard, ""))
	if err != nil {
		return
	}
	defer source.Close()
	if !source.IsMostlyHistory() {
		return
	}
	fileBytes, maxSeedBytes, err := builder.MeasureFiles(ctx)
	if err != nil {
		return
	}
	shareBytes := m.config.History.MeasureAvailableBytes(m.config.Directory) / uint64(max(m.repairs.restoreCount.Load(), 1))
	// The replica's old files stay until the snapshot is installed.
	freedBytes := fileBytes - min(fileBytes, source.SumFileBytes())
	if maxSeedBytes < fileBytes && maxSeedBytes <= freedBytes+shareBytes {
		m.AbandonReplay(t.shard, t.getPath())
	}
}

// AbandonReplay is called when the file at path, which belongs to shard, lacks space. It reports whether that has ended
// the snapshot's attempt that writes the file, in favour of one that needs less.
func (m *Manager) AbandonReplay(shard uint32, path string) bool {
	cancel := m.getSlot(shard).cancelReplay.Load()
	if cancel == nil || !strings.HasPrefix(path, m.getPath(shard, fetchSuffix)) && !strings.HasPrefix(path, m.getPath(shard, copySuffix)) {
		return false
	}
	(*cancel)(errReplayAbandoned)
	return true
}

func (t *fetchTask) finishBuilder(ctx context.Context, builder *historysync.Builder) (err error) {
	defer func() { err = errors.Join(err, builder.Close()) }()
	if root, found := builder.GetRoot(); !found || root.Compare(t.reference.Root.Position) > 0 {
		return errNoStart
	}
	builder.OmitsHistory = true
	var attemptBytes uint64
	builder.OnReplay = func(replayedBytes, stateBytes uint64) {
		attemptBytes = t.copiedBytes + replayedBytes
		t.abandonReplayIfBelowReserve(attemptBytes, stateBytes)
	}
	if err := builder.Advance(ctx, t.fetcher, t.reference.Root); err != nil {
		return err
	}
	if err := builder.Finish(t.state); err != nil {
		return err
	}
	t.abandonReplayIfStateFreesSpace(ctx, builder, attemptBytes)
	return nil
}

func (t *fetchTask) resumeTransfer(context.Context) (*historysync.Builder, error) {
	if !t.manager.hasDirectory(t.shard, fetchSuffix) {
		return nil, errNoStart
	}
	if t.isReturning {
		return historysync.OpenLinkedBuilder(t.manager.config.History, t.getPath())
	}
	return historysync.OpenBuilder(t.manager.config.History, t.getPath())
}

// linkOwnFiles keeps the directory with repairSuffix, since any damage stays too.
func (t *fetchTask) linkOwnFiles(ctx context.Context) (*historysync.Builder, error) {
	m, livePath := t.manager, t.manager.getPath(t.shard, "")
	if t.isRebuild {
		return nil, errNoStart
	}
	source, err := m.openClosedSource(livePath)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	if root, _, err := source.ReadDurableState(); err != nil || root.Position == (wire.Position{}) {
		return nil, errors.Join(err, errNoStart)
	}
	if err := m.linkStore(t.shard, source, source.PartialSince, fetchSuffix); err != nil {
		return nil, err
	}
	return t.resumeTransfer(ctx)
}

// linkStore atomically creates the directory with suffix, with links to the replica's files. With only some of them
// it could pass as an older store.
func (m *Manager) linkStore(shard uint32, source *historysync.LocalSource, partialSince uint64, suffix string) error {
	var names []string
	for _, file := range source.ListFiles() {
		names = append(names, file.Name)
	}
	temporaryPath := m.getPath(shard, suffix+temporarySuffix)
	if err := m.config.FS.RemoveAll(temporaryPath); err != nil {
		return err
	}
	if err := linkFiles(m.config.FS, m.getPath(shard, ""), temporaryPath, names); err != nil {
		return err
	}
	if err := m.markPartial(temporaryPath, partialSince); err != nil {
		return err
	}
	return m.renameDurably(temporaryPath, m.getPath(shard, suffix))
}

func (t *fetchTask) copyPeerFiles(ctx context.Context) (*historysync.Builder, error) {
	m, copyPath := t.manager, t.manager.getPath(t.shard, copySuffix)
	if t.isReturning {
		// The files contain the peer's state, so they are never smaller than that, however much it has grown.
		t.fetcher.Pace = func(ctx context.Context, byteCount int) error {
			t.copiedBytes += uint64(byteCount)
			t.abandonReplayIfBelowReserve(t.copiedBytes, t.ownStateBytes)
			return context.Cause(ctx)
		}
		defer func() { t.fetcher.Pace = nil }()
	}
	partialSince, err := t.fetcher.CopyStateFiles(ctx, m.config.History, copyPath, t.reference.Root, maxCopiedStateBytes)
	if errors.Is(err, historysync.ErrStateTooLarge) || errors.Is(err, historysync.ErrNoIntactPeer) && len(t.fetcher.Peers) > 0 && ctx.Err() == nil {
		return nil, errNoStart
	} else if err != nil {
		return nil, err
	}
	if err := errors.Join(m.markPartial(copyPath, partialSince), m.removeDirectory(t.shard, repairSuffix)); err != nil {
		return nil, err
	}
	if err := m.renameDurably(copyPath, t.getPath()); err != nil {
		return nil, err
	}
	return t.resumeTransfer(ctx)
}

func (t *fetchTask) startEmpty(context.Context) (*historysync.Builder, error) {
	m := t.manager
	if err := errors.Join(m.resetDirectory(t.shard, fetchSuffix), m.removeDirectory(t.shard, repairSuffix)); err != nil {
		return nil, err
	}
	if err := m.markPartial(t.getPath(), t.reference.Root.Generation); err != nil {
		return nil, err
	}
	builder, err := historysync.OpenBuilder(m.config.History, t.getPath())
	if err == nil {
		builder.StartAt(t.reference.Root)
	}
	return builder, err
}

func getPartialMarkerName(generation uint64) string {
	return fmt.Sprint(partialMarkerPrefix, generation)
}

// markPartial makes directory durable, with a marker unless generation is 0.
func (m *Manager) markPartial(directory string, generation uint64) error {
	if generation == 0 {
		return fsync.SyncDirectory(m.config.FS, directory)
	}
	return m.createMarker(directory, getPartialMarkerName(generation))
}

// createMarker durably creates an empty file.
func (m *Manager) createMarker(directory, name string) error {
	file, err := m.config.FS.Create(m.config.FS.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), fsync.SyncDirectory(m.config.FS, directory))
}

// readPartialSince returns 0 if neither a marker nor the first run of the store in directory says that it is partial.
func (m *Manager) readPartialSince(directory string, frozen *history.Frozen) (generation uint64, err error) {
	names, err := m.config.FS.List(directory)
	for _, name := range names {
		if digits, found := strings.CutPrefix(name, partialMarkerPrefix); found {
			return strconv.ParseUint(digits, 10, 64)
		}
	}
	return frozen.GetPartialSince(), err
}
