package history

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

// newUnmergedHarness has a compacted base and later segments in format 1.
func newUnmergedHarness(t *testing.T, filesystem vfs.FS) *harness {
	h := newHarness(t, 3, Config{FS: filesystem}, smallPolicy)
	h.pauseMerges(true)
	h.keyCount = 150
	h.writeSegments(24)
	h.expireBefore(40)
	h.requireCompaction()
	require.Zero(t, h.store.Stats().RunCount)
	h.pauseMerges(false)
	return h
}

func (h *harness) listRunKinds() (kinds []runKind) {
	for _, run := range h.store.view.Load().runs {
		kinds = append(kinds, run.Kind)
	}
	return slices.Compact(kinds)
}

func isWriteOperation(kind errorfs.OpKind) bool {
	return slices.Contains([]errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpRename, errorfs.OpRemove}, kind)
}

// checkSampledRoots is a quick checkRetainedRoots.
func (h *harness) checkSampledRoots() {
	for range 2 {
		index := 38 + h.random.IntN(len(h.roots)-38)
		h.checkDiff(index, len(h.roots)-1, DiffRequest{OldValues: true})
		h.checkDiff(-1, index, DiffRequest{})
	}
}

// The conversion, and then an expiry with a hold, pass through every kind of merge.
func TestCrashBeforeEachWriteOfTheMigration(t *testing.T) {
	t.Parallel()
	var hook operationHook
	memory := vfs.NewCrashableMem()
	h := newUnmergedHarness(t, hook.wrap(memory))
	h.holdRoots(45, 46)
	var images []*vfs.MemFS
	hook.set(func(operation errorfs.Op) error {
		if isWriteOperation(operation.Kind) {
			images = append(images, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(images) % 3), RNG: h.random}))
		}
		return nil
	})
	require.NoError(t, h.store.compact())
	require.Equal(t, []runKind{undoRun, baseRun, forwardRun}, h.listRunKinds())
	h.expireBefore(80)
	require.NoError(t, h.store.compact())
	require.Equal(t, uint64(2), h.store.view.Load().runs[0].RootCount)
	hook.set(nil)
	require.Greater(t, len(images), 100)
	for index, image := range images {
		h.restart(image)
		h.checkDiff(45, len(h.roots)-1, DiffRequest{OldValues: true})
		if index%8 == 0 {
			require.NoError(t, h.store.compact())
		}
		h.checkSampledRoots()
	}
}

func TestFailedMergeLeavesNoFileAndIsRepeated(t *testing.T) {
	t.Parallel()
	var hook operationHook
	memory := vfs.NewCrashableMem()
	h := newUnmergedHarness(t, hook.wrap(memory))
	// Each attempt fails one operation later than the previous one, until a merge succeeds.
	for failedIndex, hasFailed := 0, true; hasFailed; failedIndex++ {
		operationCount, previous := 0, h.environment.Stats()
		hook.set(func(operation errorfs.Op) error {
			if isWriteOperation(operation.Kind) && operation.Kind != errorfs.OpRemove {
				operationCount++
				if operationCount == failedIndex+1 {
					return syscall.ENOSPC
				}
			}
			return nil
		})
		hasWorked, err := h.store.runMaintenanceStep()
		hook.set(nil)
		if err == nil {
			failedIndex, hasFailed = -1, hasWorked
		} else {
			require.ErrorIs(t, err, syscall.ENOSPC)
			require.Equal(t, previous.MergeCount, h.environment.Stats().MergeCount)
		}
		require.NoError(t, h.store.deleteObsoleteFiles())
		names, err := memory.List(testDirectory)
		require.NoError(t, err)
		require.Len(t, names, len(h.store.view.Load().listFiles())+1, "the catalog is the only other file")
	}
	require.Equal(t, []runKind{undoRun, baseRun, forwardRun}, h.listRunKinds())
	h.checkRetainedRoots()
}

func TestDamagedOrMissingRunIsDetected(t *testing.T) {
	t.Parallel()
	memory := vfs.NewCrashableMem()
	h := newUnmergedHarness(t, memory)
	require.NoError(t, h.store.compact())
	current := h.store.view.Load()
	for _, run := range current.runs {
		damaged := memory.CrashClone(vfs.CrashCloneCfg{})
		environment := newTestEnvironment(t, Config{FS: damaged}, smallPolicy)
		data, err := damaged.UnsafeGetFileDataBuffer(run.GetPath())
		require.NoError(t, err)
		for offset := 0; offset < len(data); offset += 1 + len(data)/10 {
			data[offset] ^= 1
			frozen, err := environment.OpenFrozen(testDirectory)
			if err == nil {
				request := DiffRequest{From: &h.roots[42].Root, To: h.getLatest().Root, OldValues: true}
				actual, diffErr := readDiff(frozen.store, request, nil)
				if diffErr == nil {
					require.Equal(t, computeDiff(h.roots[42].contents, h.contents, request), actual)
				} else {
					require.ErrorIs(t, diffErr, ErrCorrupt)
				}
				err = frozen.CopyFile(new(strings.Builder), FileInfo{Name: run.getFileName(), Bytes: run.fileBytes})
				frozen.Close()
			}
			require.ErrorIs(t, err, ErrCorrupt, "%s, offset %d", run.GetPath(), offset)
			data[offset] ^= 1
		}
		// The segments of the newest runs may still exist, and are then merged again.
		if run.FirstNumber <= current.baseNumber {
			_, err = environment.loadDirectory(testDirectory, nil) // The clone may still have the run's inputs.
			require.NoError(t, err)
			require.NoError(t, damaged.Remove(run.GetPath()))
			_, _, err = environment.Open(testDirectory)
			require.ErrorIs(t, err, ErrCorrupt, run.GetPath())
		}
	}
}

// newMergingWorkload has thresholds for a shard of a few thousand keys.
func newMergingWorkload(t *testing.T, filesystem vfs.FS, keyCount int) *workload {
	limits := defaultPolicy
	limits.maintenanceInterval, limits.maxMemtableRoots, limits.minBaseMergeBytes, limits.segmentBatchFiles = time.Hour, 1<<20, 256<<10, 2
	w := newWorkload(t, newTestEnvironment(t, Config{FS: filesystem}, limits), testDirectory, keyCount)
	w.isUniform = true
	w.loadKeys()
	return w
}

func (w *workload) writeAndMerge(segmentCount, writeCount int) {
	for range segmentCount {
		w.write(writeCount)
		w.flush()
		require.NoError(w.t, w.store.compact())
	}
	releaseMemtables(w.store)
}

func TestMergedDiffReadsEachBlockAboutOnce(t *testing.T) {
	t.Parallel()
	w := newMergingWorkload(t, vfs.NewMem(), 20_000)
	w.writeAndMerge(60, 900)
	from := w.getRoot(1500)
	for _, origin := range []*wire.Root{nil, &from} {
		total := w.sumPages(DiffRequest{From: origin, To: w.getRoot(0)})
		require.Zero(t, total.NodesRead)
		require.Less(t, total.BytesRead, 600*total.ChangeCount, "a block for each value would be 2,000 bytes")
	}
	page, err := w.store.ReadDiffPage(DiffRequest{From: &from, To: w.getRoot(0), Prefixes: [][]byte{[]byte("parcels/7f")}})
	require.NoError(t, err)
	require.Less(t, page.ChangeEntriesRead, 10*page.ChangeCount)
}

// The same 200 keys change throughout, so each run has an entry for each.
func TestMergedDiffWorkGrowsWithTheLogarithmOfTheWrites(t *testing.T) {
	t.Parallel()
	w := newMergingWorkload(t, vfs.NewMem(), 200)
	from := w.getRoot(0)
	for _, segmentCount := range []int{25, 375} {
		w.writeAndMerge(segmentCount, 600)
		total := w.sumPages(DiffRequest{From: &from, To: w.getRoot(0), OldValues: true})
		require.Equal(t, 200, total.ChangeCount)
		require.Less(t, total.ChangeEntriesRead, 40*total.ChangeCount, "after %d roots", len(w.roots))
	}
}

func TestHoldCostsAboutOneCopyOfTheChangedValues(t *testing.T) {
	t.Parallel()
	const keyCount = 2000
	w := newMergingWorkload(t, vfs.NewMem(), keyCount)
	w.incompressible = true
	w.writeAndMerge(10, 900)
	held := w.getRoot(0)
	hold := Hold{FromGeneration: held.Generation, ToGeneration: held.Generation + 3}
	w.store.SetHolds([]Hold{hold})
	for range 10 {
		w.store.SetHorizon(25 * w.getRoot(200).Generation)
		w.writeAndMerge(10, 900)
	}
	require.Equal(t, keyCount, w.sumPages(DiffRequest{From: &held, To: w.getRoot(0)}).ChangeCount)
	require.InDelta(t, 300*keyCount, w.store.GetHeldBytes(hold), 100*keyCount)

	diskBytes := w.store.Stats().DiskBytes
	w.store.SetHolds(nil)
	require.NoError(t, w.store.compact())
	require.Less(t, w.store.Stats().DiskBytes, diskBytes-200*keyCount)
	_, err := w.store.ReadDiffPage(DiffRequest{From: &held, To: w.getRoot(0)})
	require.ErrorIs(t, err, ErrRootNotRetained)
}

// fullDisk reports a fixed amount of free space.
type fullDisk struct {
	vfs.FS
	availableBytes *atomic.Uint64
}

func (d fullDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.availableBytes.Load(), TotalBytes: 1 << 30}, nil
}

func TestExpiryOfUndoRunsNeedsNoSpaceAndReadsNothing(t *testing.T) {
	t.Parallel()
	disk := fullDisk{vfs.NewMem(), new(atomic.Uint64)}
	disk.availableBytes.Store(1 << 30)
	w := newMergingWorkload(t, disk, 2000)
	w.writeAndMerge(60, 900)
	disk.availableBytes.Store(0)
	mergeCount := w.store.environment.Stats().MergeCount
	w.writeAndMerge(4, 900)
	require.Equal(t, mergeCount, w.store.environment.Stats().MergeCount)

	diskBytes, previous := w.store.Stats().DiskBytes, w.store.environment.Stats()
	w.store.SetHorizon(25 * w.getRoot(0).Generation)
	hasWorked, err := w.store.runMaintenanceStep()
	require.NoError(t, err)
	require.True(t, hasWorked)
	require.Equal(t, previous.BytesRead, w.store.environment.Stats().BytesRead)
	require.Less(t, w.store.environment.Stats().BytesWritten-previous.BytesWritten, uint64(1000))
	require.Less(t, w.store.Stats().DiskBytes, diskBytes*2/3)
}

func TestDepthsSurviveMerges(t *testing.T) {
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, smallPolicy)
	h.put("depth/deleted", "value")
	from := h.publish().Root
	var roots []wire.Root
	for depth := range uint8(12) {
		_, err := h.store.Put([]byte("depth/updated"), fmt.Append(nil, depth), depth)
		require.NoError(t, err)
		_, err = h.store.Delete([]byte("depth/deleted"), 30)
		require.NoError(t, err)
		roots = append(roots, h.publish().Root)
		h.writeSegments(2)
		require.NoError(t, h.store.compact())
	}
	require.Equal(t, []runKind{undoRun, baseRun, forwardRun}, h.listRunKinds())
	for depth, root := range roots {
		added := wire.AppendChange(nil, wire.Change{Kind: wire.ChangeAdd, Depth: uint8(depth), Key: []byte("depth/updated"), Value: fmt.Append(nil, depth)})
		deleted := wire.AppendChange(nil, wire.Change{Kind: wire.ChangeDelete, Depth: 30, Key: []byte("depth/deleted")})
		for origin, expected := range map[*wire.Root][]byte{nil: added, &from: append(deleted, added...)} {
			page, err := h.store.ReadDiffPage(DiffRequest{From: origin, To: root, Prefixes: [][]byte{[]byte("depth/")}})
			require.NoError(t, err)
			require.Equal(t, expected, page.Changes, "root %d", depth)
		}
	}
}

func TestDamagedBaseDoesNotStopOtherMerges(t *testing.T) {
	memory := vfs.NewMem()
	h := newUnmergedHarness(t, memory)
	require.NoError(t, h.store.compact())
	current := h.store.view.Load()
	data, err := memory.UnsafeGetFileDataBuffer(current.runs[current.getBaseIndex()].GetPath())
	require.NoError(t, err)
	data[0] ^= 1
	h.writeSegments(20)
	require.ErrorIs(t, h.store.compact(), ErrCorrupt)
	require.NoError(t, h.store.compact())
	require.LessOrEqual(t, len(h.store.view.Load().getRetainedFiles()), smallPolicy.segmentBatchFiles)
}

func TestSlowlyWrittenLargeTreeGetsPeriodicCheckpoints(t *testing.T) {
	for minDirtyBytes, expectedChanges := range map[int]int{1 << 10: 0, 1 << 30: 2 * writesPerRoot} {
		virtualtime.RunTest(t, func(t *testing.T) {
			limits := defaultPolicy
			limits.minPeriodicDirtyBytes, limits.maxIntervalChanges, limits.maintenanceInterval = minDirtyBytes, 5000, time.Hour
			w := newWorkload(t, newTestEnvironment(t, Config{FS: vfs.NewMem()}, limits), testDirectory, 5000)
			w.isUniform = true
			w.loadKeys()
			w.flush()
			w.write(writesPerRoot)
			w.flush()
			require.NotZero(t, w.store.interval.changeCount)
			time.Sleep(limits.checkpointPeriod)
			w.write(writesPerRoot)
			w.flush()
			require.InDelta(t, expectedChanges, w.store.interval.changeCount, 3)
		})
	}
}

func TestStoreWithABacklogNeedsNoOrdinaryMergeSlot(t *testing.T) {
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, smallPolicy)
	h.writeSegments(2 * maxBacklogBatches * smallPolicy.segmentBatchFiles)
	slots := h.environment.compactionSlots
	for range cap(slots) {
		slots <- struct{}{}
	}
	done := make(chan error)
	go func() { done <- h.store.compact() }()
	require.Eventually(t, func() bool { return !h.store.hasMergeBacklog() }, time.Minute, time.Millisecond)
	<-slots
	require.NoError(t, <-done)
}

func TestDiffOfFewUnmergedChangesReadsNoTree(t *testing.T) {
	limits := defaultPolicy
	limits.maintenanceInterval, limits.maxIntervalSegments, limits.segmentBatchFiles = time.Hour, 1, 2
	w := newWorkload(t, newTestEnvironment(t, Config{FS: vfs.NewMem()}, limits), testDirectory, 2000)
	w.isUniform = true
	w.loadKeys()
	w.writeAndMerge(3, 300)
	from := w.getRoot(0)
	for segmentCount := 1; segmentCount <= 10; segmentCount++ {
		w.write(300)
		w.flush()
		nodeCount := w.sumPages(DiffRequest{From: &from, To: w.getRoot(0)}).NodesRead
		switch segmentCount {
		case 4:
			require.Zero(t, nodeCount)
		case 10:
			require.NotZero(t, nodeCount, "the changes outnumber the keys")
		}
	}
}
