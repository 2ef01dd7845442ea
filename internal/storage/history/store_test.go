package history

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

func TestBadRootsAreRefused(t *testing.T) {
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, smallPolicy)
	h.writeSegments(4)
	releaseMemtables(h.store)
	current := h.getLatest().Root
	for _, valid := range []wire.Root{h.roots[3].Root, current} {
		wrongEpoch, wrongGeneration, wrongHash := valid, valid, valid
		wrongEpoch.Epoch++
		wrongGeneration.Generation += 1000
		wrongHash.Hash[31]++
		for _, bad := range []wire.Root{wrongEpoch, wrongGeneration, wrongHash} {
			_, err := h.store.ReadDiffPage(DiffRequest{From: &bad, To: current})
			require.ErrorIs(t, err, ErrRootNotRetained)
			_, err = h.store.ReadDiffPage(DiffRequest{To: bad})
			require.ErrorIs(t, err, ErrRootNotRetained)
		}
		_, err := h.store.FindRoot(wrongHash.Hash, current.Position)
		require.ErrorIs(t, err, ErrRootNotRetained)
	}
	_, err := h.store.ReadDiffPage(DiffRequest{From: &current, To: h.roots[3].Root})
	require.ErrorIs(t, err, ErrReversedRoots)
	_, err = h.store.ReadDiffPage(DiffRequest{To: current, Prefixes: [][]byte{[]byte("a"), []byte("ab")}})
	require.ErrorContains(t, err, "not sorted and disjoint")
}

func TestPublishReportsDepths(t *testing.T) {
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, smallPolicy)
	h.put("deleted", "value")
	from := h.publish().Root
	_, err := h.store.Put([]byte("added"), []byte("value"), 5)
	require.NoError(t, err)
	_, err = h.store.Delete([]byte("deleted"), 3)
	require.NoError(t, err)
	_, err = h.store.Delete([]byte("absent"), 0)
	require.NoError(t, err)

	_, _, err = h.store.Publish(from.Position, 0)
	require.ErrorContains(t, err, "expected a position after")
	require.ErrorContains(t, <-h.startFlush(), "expected no unpublished writes")
	root, minimumDepth, err := h.store.Publish(wire.Position{Epoch: 9, Generation: 9}, 100)
	require.NoError(t, err)
	require.EqualValues(t, 3, minimumDepth)

	expected := wire.AppendChange(nil, wire.Change{Kind: wire.ChangeAdd, Depth: 5, Key: []byte("added"), Value: []byte("value")})
	expected = wire.AppendChange(expected, wire.Change{Kind: wire.ChangeDelete, Depth: 3, Key: []byte("deleted")})
	for range 2 {
		page, err := h.store.ReadDiffPage(DiffRequest{From: &from, To: root})
		require.NoError(t, err)
		require.Equal(t, expected, page.Changes)
		require.NoError(t, <-h.startFlush())
		releaseMemtables(h.store)
	}
}

func TestFingerprintCollisionIsAChange(t *testing.T) {
	values := map[uint16]string{}
	for index := 0; ; index++ {
		value := fmt.Sprintf("%08d", index)
		fingerprint := makeValueRef(tree.Value{Hash: tree.HashValue([]byte(value))}).fingerprint
		if first, found := values[fingerprint]; found {
			h := newHarness(t, 1, Config{FS: vfs.NewMem()}, smallPolicy)
			for _, next := range []string{first, value} {
				h.put("key", next)
				h.publish()
			}
			h.checkDiff(1, 2, DiffRequest{KeysOnly: true})
			return
		}
		values[fingerprint] = value
	}
}

func TestPageOfRevertedKeysIsBounded(t *testing.T) {
	t.Parallel()
	// On a slow machine a periodic checkpoint would let the diff compare trees, which have no reverted keys.
	limits := defaultPolicy
	limits.checkpointPeriod = time.Hour
	w := newWorkload(t, newTestEnvironment(t, Config{FS: vfs.NewMem()}, limits), testDirectory, maxUnchangedKeys+100)
	from := w.getRoot(0)
	w.loadKeys()
	for index := 1; index < w.keyCount; index++ {
		_, err := w.store.Delete(appendParcelKey(nil, index), 0)
		require.NoError(t, err)
	}
	w.publish()
	pageCount := 0
	changes, err := readDiff(w.store, DiffRequest{From: &from, To: w.getRoot(0)}, func(DiffPage) { pageCount++ })
	require.NoError(t, err)
	require.Len(t, changes, 1)
	require.Equal(t, 2, pageCount)
}

// TestLongDiffWorkFollowsChangedKeys changes the same 200 keys in shards of different sizes, with
// different numbers of writes, none of them merged.
func TestLongDiffWorkFollowsChangedKeys(t *testing.T) {
	t.Parallel()
	limits := defaultPolicy
	limits.maxMemtableRoots, limits.maxIntervalSegments, limits.maintenanceInterval = 1<<20, 2, time.Hour
	measure := func(keyCount, segmentCount int) DiffPage {
		w := newWorkload(t, newTestEnvironment(t, Config{FS: vfs.NewMem()}, limits), testDirectory, keyCount)
		w.loadKeys()
		w.flush()
		w.flush()
		w.keyCount, w.isUniform = 200, true
		w.write(writesPerRoot)
		from := w.getRoot(0)
		for range segmentCount {
			w.write(1500)
			w.flush()
		}
		w.write(writesPerRoot)
		total := w.sumPages(DiffRequest{From: &from, To: w.getRoot(0), OldValues: true})
		require.Equal(t, 200, total.ChangeCount)
		t.Logf("%d keys, %d segments: %+v", keyCount, segmentCount, total)

		page, err := w.store.ReadDiffPage(DiffRequest{From: &from, To: w.getRoot(0), AfterKey: []byte("parcels/8"), MaxChanges: 5})
		require.NoError(t, err)
		require.Less(t, page.NodesRead, total.NodesRead/8)
		require.Less(t, page.ChangeEntriesRead, total.ChangeEntriesRead/3)
		return total
	}
	baseline, moreWrites, moreKeys := measure(5000, 18), measure(5000, 90), measure(50_000, 18)
	require.LessOrEqual(t, moreWrites.NodesRead, baseline.NodesRead*11/10)
	require.LessOrEqual(t, moreWrites.ChangeEntriesRead, baseline.ChangeEntriesRead*11/10)
	require.LessOrEqual(t, moreWrites.BytesRead, baseline.BytesRead*12/10)
	// Ten times the keys add less than one tree level, and separate keys that shared a leaf.
	require.LessOrEqual(t, moreKeys.NodesRead, 2*200*2)
	require.LessOrEqual(t, moreKeys.BytesRead, baseline.BytesRead*3)
}

// The from root is near the end of a segment, whose index mostly holds earlier changes.
func TestPageDoesNotSearchAheadInChangeIndex(t *testing.T) {
	const keyCount = 5000
	limits := defaultPolicy
	limits.checkpointRatio = 1 << 20
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, limits)
	writeKeys := func(first, end, step int, value string) modelRoot {
		for index := first; index < end; index += step {
			h.put(fmt.Sprintf("key/%05d", index), value)
		}
		return h.publish()
	}
	writeKeys(0, keyCount, 1, "first")
	from, fromIndex := h.store.GetCurrentRoot(), len(h.roots)-1
	writeKeys(keyCount-1, keyCount, 1, "second")
	h.flush()
	writeKeys(0, keyCount, 2, "third")
	h.flush()
	releaseMemtables(h.store)

	page, err := h.store.ReadDiffPage(DiffRequest{From: &from, To: h.store.GetCurrentRoot(), MaxChanges: 10})
	require.NoError(t, err)
	require.Equal(t, 10, page.ChangeCount)
	require.Less(t, page.ChangeEntriesRead, 4*maxSkippedEntries)
	for toIndex := fromIndex; toIndex < len(h.roots); toIndex++ {
		h.checkDiff(fromIndex, toIndex, DiffRequest{OldValues: true})
		h.checkDiff(fromIndex, toIndex, DiffRequest{MaxChanges: 7, Prefixes: [][]byte{[]byte("key/00"), []byte("key/049")}})
	}
}

func TestDiffBetweenCheckpointsReadsNoChangeSets(t *testing.T) {
	limits := defaultPolicy
	limits.maxIntervalSegments = 1
	w := newWorkload(t, newTestEnvironment(t, Config{FS: vfs.NewMem()}, limits), testDirectory, 10_000)
	w.isUniform = true
	w.loadKeys()
	w.flush()
	from := w.getRoot(0)
	for range 3 {
		w.write(300)
		w.flush()
	}
	request := DiffRequest{From: &from, To: w.getRoot(0), KeysOnly: true}
	total := w.sumPages(request)
	require.NotZero(t, total.NodesRead)
	require.Equal(t, total.ChangeCount, total.ChangeEntriesRead, "each change must come from the tree diff alone")
}

// The values vary in size by region.
func TestLargePagesAreExact(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, smallPolicy)
	h.keyCount = 6000
	for range 7 {
		h.writeRandomKeys(1500)
		for index := range 300 {
			h.put(fmt.Sprint("container/2", index), strings.Repeat("y", 500+h.random.IntN(100)))
		}
		h.publish()
		h.flush()
	}
	for range 60 {
		request := drawRequest(h.random)
		request.MaxBytes, request.MaxChanges = 10_000<<h.random.IntN(6), []int{0, 0, 300}[h.random.IntN(3)]
		h.checkDiff(h.random.IntN(4)-1, 6+h.random.IntN(2), request)
	}
}

// Checkpoints span several publishes and flushes here, while nodes are unloaded and history expires.
func TestLargeCheckpointsProceedInSteps(t *testing.T) {
	t.Parallel()
	limits := smallPolicy
	limits.checkpointStepBytes, limits.maxIntervalSegments = 8<<10, 2
	filesystem := vfs.NewMem()
	h := newHarness(t, 1, Config{FS: filesystem, TreeBytes: 256 << 10}, limits)
	h.keyCount = 6000
	h.writeRandomKeys(6000)
	var stepCount int
	var compactionCount uint64
	for round := range 150 {
		h.writeRandomKeys([]int{1, 2, 3, 1, 1, 2, 1, 400}[round%8])
		h.publish()
		if progress := h.store.interval.checkpoint; progress.isStarted && !progress.isFinished {
			stepCount++
		}
		if h.store.ShouldFlush() || round%5 == 0 {
			h.flush()
		}
		if round%35 == 0 {
			h.expireBefore(max(round-10, 0))
			require.NoError(t, h.store.compact())
			compactionCount += h.environment.Stats().CompactionCount
			h.restart(filesystem)
		}
		if round%10 == 0 {
			h.checkDiff(max(round-9, 0), round+1, DiffRequest{OldValues: true})
		}
	}
	require.Greater(t, stepCount, 20)
	require.NotZero(t, compactionCount)
	h.checkDiff(-1, len(h.roots)-1, DiffRequest{})
}

func TestScanAndLiveDiffReadLittle(t *testing.T) {
	t.Parallel()
	limits := defaultPolicy
	limits.maintenanceInterval = time.Hour
	w := newWorkload(t, newTestEnvironment(t, Config{FS: vfs.NewMem()}, limits), testDirectory, 10_000)
	w.loadKeys()
	w.flush()
	w.write(1000 * writesPerRoot)
	page, err := w.store.ReadDiffPage(DiffRequest{To: w.getRoot(0), Prefixes: [][]byte{[]byte("parcels/7")}, MaxChanges: 10})
	require.NoError(t, err)
	require.Equal(t, 10, page.ChangeCount)
	require.Less(t, page.ChangeEntriesRead, 100)
	require.Less(t, page.NodesRead, 10)

	// A live diff across one flush still comes from memory. The 40 roots span less than half of
	// minMemtableAgeMs, so the workload starts no flush of its own among them.
	w.flush()
	w.write(40 * writesPerRoot)
	require.Len(t, w.store.active.sets, 40)
	from := w.getRoot(20)
	done := make(chan error)
	w.store.Flush(nil, func(err error) { done <- err })
	require.NoError(t, <-done)
	w.write(writesPerRoot)
	total := w.sumPages(DiffRequest{From: &from, To: w.getRoot(0)})
	require.NotZero(t, total.ChangeCount)
	require.Zero(t, total.BytesRead+total.NodesRead)
}

func TestDiskUseLevelsOff(t *testing.T) {
	t.Parallel()
	limits := defaultPolicy
	limits.maxMemtableRoots, limits.maintenanceInterval = 1<<20, time.Hour
	w := newWorkload(t, newTestEnvironment(t, Config{FS: vfs.NewMem()}, limits), testDirectory, 1000)
	w.incompressible = true
	w.loadKeys()
	var maxDiskBytes, maxFileCount [2]int64
	for round := range 200 {
		w.write(20 * writesPerRoot)
		w.flush()
		w.store.SetHorizon(25 * w.getRoot(20).Generation)
		require.NoError(t, w.store.compact())
		half, stats := round/100, w.store.Stats()
		maxDiskBytes[half], maxFileCount[half] = max(maxDiskBytes[half], stats.DiskBytes), max(maxFileCount[half], int64(stats.SegmentCount))
	}
	t.Logf("maximum disk bytes %v, files %v", maxDiskBytes, maxFileCount)
	require.Less(t, maxDiskBytes[1], maxDiskBytes[0]*12/10)
	require.Less(t, maxDiskBytes[1], int64(8*300*w.keyCount))
	require.Less(t, maxFileCount[1], int64(20))

	// An idle store whose keys are all deleted returns its space without further writes.
	for index := range w.keyCount {
		_, err := w.store.Delete(appendParcelKey(nil, index), 0)
		require.NoError(t, err)
	}
	w.publish()
	require.True(t, w.store.HasSupersededRoots())
	w.store.SetHorizon(25*w.getRoot(0).Generation + 1)
	require.False(t, w.store.HasSupersededRoots())
	require.True(t, w.store.ShouldFlush())
	w.flush()
	require.False(t, w.store.ShouldFlush())
	require.NoError(t, w.store.compact())
	names, err := w.store.environment.config.FS.List(testDirectory)
	require.NoError(t, err)
	require.Len(t, names, 4, "a segment, an empty undo run, an empty base run and the catalog")
	require.Contains(t, names, catalogFileName)
	require.Less(t, w.store.Stats().DiskBytes, int64(1000))
}

func TestMaintenanceReleasesMemoryAndDisk(t *testing.T) {
	limits := smallPolicy
	limits.maintenanceInterval, limits.durableMemtableLifetime = time.Millisecond, time.Millisecond
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, limits)
	h.writeSegments(30)
	diskBytes := h.store.Stats().DiskBytes
	h.expireBefore(len(h.roots) - 5)
	require.Eventually(t, func() bool {
		stats := h.store.Stats()
		return stats.MemoryBytes == 0 && stats.DiskBytes < diskBytes/2
	}, time.Minute, time.Millisecond)
	h.checkRetainedRoots()
}

func TestMemoryStaysNearBudgets(t *testing.T) {
	t.Parallel()
	checkMemoryBudgets(t, vfs.NewMem())
}

func TestMemoryStaysNearBudgetsOnSlowDisk(t *testing.T) {
	t.Parallel()
	checkMemoryBudgets(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	})))
}

func checkMemoryBudgets(t *testing.T, filesystem vfs.FS) {
	config := Config{FS: filesystem, TreeBytes: 256 << 10, UnflushedBytes: 256 << 10, CacheBytes: 64 << 10, MaxOpenFiles: 5}
	environment := newTestEnvironment(t, config, defaultPolicy)
	var workloads []*workload
	for index := range 4 {
		workloads = append(workloads, newWorkload(t, environment, fmt.Sprint("/data/", index), 1<<30))
		workloads[index].isUniform = true
	}
	for round := range 800 {
		workloads[round%len(workloads)].write(writesPerRoot)
		require.Less(t, environment.treeBytes.Load(), 5*config.TreeBytes)
		require.Less(t, environment.unflushedBytes.Load(), 8*config.UnflushedBytes)
	}
	for _, w := range workloads {
		require.Equal(t, int(w.store.Stats().KeyCount), w.sumPages(DiffRequest{To: w.getRoot(0), KeysOnly: true}).ChangeCount)
	}
	require.LessOrEqual(t, environment.Stats().OpenFileCount, config.MaxOpenFiles)
}

func TestReadersDoNotBlockWriterDuringIO(t *testing.T) {
	var hook operationHook
	h := newHarness(t, 1, Config{FS: hook.wrap(vfs.NewMem())}, smallPolicy)
	for index := range 2000 {
		h.put(fmt.Sprint("key/", index), "value")
	}
	h.publish()
	for range smallPolicy.maxIntervalSegments {
		h.flush()
	}
	h.restart(h.config.FS)
	h.put("key/0", "loads the first leaf")
	root := h.publish().Root

	blocked, resume, results := make(chan struct{}), make(chan struct{}), make(chan error)
	hook.set(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			select {
			case blocked <- struct{}{}:
				<-resume
			case <-resume:
			}
		}
		return nil
	})
	go func() {
		_, _, _, err := h.store.Get([]byte("key/999"))
		results <- err
	}()
	<-blocked
	go func() {
		_, err := h.store.ReadDiffPage(DiffRequest{To: root})
		results <- err
	}()
	<-blocked
	h.put("key/0", "written while both readers wait for the disk")
	h.publish()
	close(resume)
	require.NoError(t, <-results)
	require.NoError(t, <-results)
}

func TestOverlappingFlushesCompleteInOrder(t *testing.T) {
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, smallPolicy)
	var completed []int
	for index := range 10 {
		h.writeRandomKeys(10)
		h.publish()
		h.store.Flush(fmt.Append(nil, len(h.roots)), func(err error) {
			if err == nil {
				completed = append(completed, index)
			}
		})
	}
	closed := h.store
	h.durableCount = len(h.roots)
	h.restart(h.config.FS)
	require.Equal(t, []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, completed)
	h.checkRetainedRoots()

	_, err := closed.Put([]byte("key"), nil, 0)
	require.ErrorIs(t, err, ErrClosed)
	_, err = closed.ReadDiffPage(DiffRequest{To: h.getLatest().Root})
	require.ErrorIs(t, err, ErrClosed)
	_, err = copyFiles(closed, vfs.NewMem())
	require.ErrorIs(t, err, ErrClosed)
}
