package history

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func shrinkSeedLimits(t *testing.T) {
	partBytes, fileBytes := maxSeedPartBytes, maxTreeFileBytes
	maxSeedPartBytes, maxTreeFileBytes = 8<<10, 4<<10
	t.Cleanup(func() { maxSeedPartBytes, maxTreeFileBytes = partBytes, fileBytes })
}

// continueOnCopy restarts on a store that has the roots from firstIndex on, and checks them through merges and expiry.
func (h *harness) continueOnCopy(filesystem vfs.FS, firstIndex int) {
	checkRoots := func() {
		for index := range h.roots {
			if index >= firstIndex {
				h.checkDiff(index, len(h.roots)-1, DiffRequest{OldValues: true})
				h.checkDiff(-1, index, DiffRequest{})
				continue
			}
			_, err := h.store.ReadDiffPage(DiffRequest{From: &h.roots[index].Root, To: h.getLatest().Root})
			require.ErrorIs(h.t, err, ErrRootNotRetained)
		}
	}
	h.restart(filesystem)
	require.EqualValues(h.t, len(h.contents), h.store.Stats().KeyCount)
	h.writeSegments(2)
	checkRoots()
	h.writeSegments(20)
	require.NoError(h.t, h.store.compact())
	h.restart(filesystem)
	checkRoots()
	h.expireBefore(len(h.roots) - 3)
	require.NoError(h.t, h.store.compact())
	h.checkRetainedRoots()
}

func TestSeedContinuesAfterCloseAndCrash(t *testing.T) {
	shrinkSeedLimits(t)
	for randomSeed := range uint64(6) {
		h := newHarness(t, randomSeed, Config{FS: vfs.NewMem()}, smallPolicy)
		h.writeSegments(20)
		root, filesystem := h.getLatest().Root, vfs.NewCrashableMem()
		attemptCount, maxRunCount := 0, 0
		for isDone := false; !isDone; attemptCount++ {
			environment := NewEnvironment(Config{FS: filesystem})
			_, found, err := environment.FindSeed(testDirectory)
			require.NoError(t, err)
			require.Equal(t, attemptCount > 0, found)
			seed, err := environment.OpenSeed(t.Context(), testDirectory, root)
			require.NoError(t, err)
			for pageCount := 0; pageCount < 5 && !isDone; pageCount++ {
				page, err := h.store.ReadDiffPage(DiffRequest{To: root, AfterKey: seed.GetLastKey(), MaxBytes: 2 << 10})
				require.NoError(t, err)
				require.NoError(t, seed.AddRecords(page.Changes))
				isDone = page.Done
			}
			if isDone {
				require.NoError(t, seed.Finish(fmt.Append(nil, len(h.roots))))
			}
			crashed := filesystem.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, seed.Close())
			require.NoError(t, environment.Close())
			filesystem = filesystem.CrashClone(vfs.CrashCloneCfg{})
			if h.random.IntN(2) == 0 {
				filesystem = crashed
			}
			maxRunCount = int(seed.end.Number)
		}
		require.Greater(t, attemptCount, 1)
		require.Greater(t, maxRunCount, 2)
		h.continueOnCopy(filesystem, len(h.roots)-1)
	}
}

func TestSeedWithOtherRecordsIsRefused(t *testing.T) {
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, smallPolicy)
	h.writeSegments(2)
	_, _, err := h.environment.FindSeed("/seed")
	require.NoError(t, err)
	seed, err := h.environment.OpenSeed(t.Context(), "/seed", h.roots[1].Root)
	require.NoError(t, err)
	page, err := h.store.ReadDiffPage(DiffRequest{To: h.getLatest().Root})
	require.NoError(t, err)
	require.NoError(t, seed.AddRecords(page.Changes))
	require.ErrorIs(t, seed.Finish(nil), ErrCorrupt)
	require.NoError(t, seed.Close())
}

func TestRunsAloneYieldAStoreWithAllHistory(t *testing.T) {
	shrinkSeedLimits(t)
	memory, copied := vfs.NewMem(), vfs.NewMem()
	h := newUnmergedHarness(t, memory)
	h.writeSegments(30)
	require.NoError(t, h.store.compact())
	frozen := h.store.Freeze()
	require.NoError(t, copied.MkdirAll(testDirectory, 0o700))
	for _, file := range frozen.ListRunFiles() {
		require.NoError(t, vfs.CopyAcrossFS(memory, memory.PathJoin(testDirectory, file.Name), copied, copied.PathJoin(testDirectory, file.Name)))
	}
	runs := frozen.store.view.Load().runs
	frozen.Close()
	for h.durableCount = 1; h.roots[h.durableCount-1].Root != runs[len(runs)-1].End.Root; {
		h.durableCount++
	}
	environment := NewEnvironment(Config{FS: copied})
	for range 2 {
		require.NoError(t, environment.RebuildTree(t.Context(), testDirectory, fmt.Append(nil, h.durableCount)))
	}
	require.NoError(t, environment.Close())
	h.continueOnCopy(copied, 0)
}

// No replica could supply the change sets after such a root, so a copy of the runs would never be completed.
func TestRunsThatEndAtAStepAreNotOfferedAlone(t *testing.T) {
	h := newUnmergedHarness(t, vfs.NewMem())
	position := h.getLatest().Position
	for range 10 {
		h.writeRandomKeys(20)
		position.Generation++
		_, _, err := h.store.PublishAfterStep(position, 0)
		require.NoError(t, err)
		h.flush()
	}
	require.NoError(t, h.store.compact())
	frozen := h.store.Freeze()
	defer frozen.Close()
	runs := frozen.store.view.Load().runs
	end := runs[len(runs)-1].End.Root
	roots, err := frozen.ListRoots(end.Position, 1)
	require.NoError(t, err)
	require.NotEqual(t, end, roots[0].Root)
	require.Empty(t, frozen.ListRunFiles())
}
