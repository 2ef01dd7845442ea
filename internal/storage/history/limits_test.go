package history

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestPageOfRevertedLargeValuesIsBounded(t *testing.T) {
	const keyCount = maxComparedBytes/(2*wire.MaxValueBytes) + 2
	h, value := newHarness(t, 1, Config{FS: vfs.NewMem()}, smallPolicy), strings.Repeat("x", wire.MaxValueBytes)
	for _, value := range []string{value, "", value} {
		for index := range keyCount {
			h.put(fmt.Sprint("label/", index), value)
		}
		h.put("version", fmt.Sprint(len(h.roots)))
		h.publish()
	}
	request := DiffRequest{From: &h.roots[1].Root, To: h.getLatest().Root}
	page, err := h.store.ReadDiffPage(request)
	require.NoError(t, err)
	require.False(t, page.Done)
	request.AfterKey = page.LastKey
	page, err = h.store.ReadDiffPage(request)
	require.NoError(t, err)
	require.True(t, page.Done)
	require.Equal(t, []testChange{{kind: wire.ChangeUpdate, key: "version", value: "3"}}, decodeChanges(nil, page.Changes))
}

func TestFencesOfLongKeysAreAFractionOfTheKeys(t *testing.T) {
	for _, keyBytes := range []int{1024, wire.MaxKeyBytes} {
		const keyCount = 200
		h := newHarness(t, 1, Config{FS: vfs.NewMem()}, smallPolicy)
		for version := range 4 {
			for index := range keyCount {
				h.put(fmt.Sprintf("%-*d", keyBytes, index), fmt.Sprint(version))
			}
			h.publish()
			h.flush()
		}
		require.NoError(t, h.store.compact())
		runs := h.store.view.Load().runs
		require.NotEmpty(t, runs)
		for _, run := range runs {
			require.Less(t, int(run.FenceBytes), keyCount*keyBytes/10)
		}
		h.checkDiff(1, 4, DiffRequest{OldValues: true})
	}
}

func TestHoldFreesItsSpaceAtItsLimit(t *testing.T) {
	t.Parallel()
	w := newMergingWorkload(t, vfs.NewMem(), 2000)
	w.incompressible = true
	hold := Hold{FromGeneration: 1, ToGeneration: math.MaxUint64}
	w.store.SetHolds([]Hold{hold})
	w.writeAndMerge(40, 900)
	horizonMs := 25*w.getRoot(0).Generation + 1
	w.store.SetHorizon(horizonMs)
	require.NoError(t, w.store.compact())
	heldBytes := w.store.Stats().DiskBytes

	hold.HorizonMs = horizonMs
	w.store.SetHolds([]Hold{hold})
	require.NoError(t, w.store.compact())
	require.Less(t, w.store.Stats().DiskBytes, heldBytes/2)
}

func TestDeletedValuesAreFreedAfterARestart(t *testing.T) {
	memory, limits := vfs.NewMem(), defaultPolicy
	limits.maintenanceInterval = time.Hour
	h := newHarness(t, 1, Config{FS: memory}, limits)
	for index := range 2000 {
		h.put(fmt.Sprint("parcel/", index), "")
	}
	for index := range 4 {
		h.put(fmt.Sprint("label/", index), strings.Repeat("x", wire.MaxValueBytes))
	}
	h.publish()
	h.flush()
	for index := range 4 {
		h.delete(fmt.Sprint("label/", index))
	}
	h.publish()
	h.flush()
	files := h.store.view.Load().files
	require.Equal(t, []bool{true, false}, []bool{files[0].End.IsCheckpoint, files[1].End.IsCheckpoint})

	h.restart(memory)
	h.expireBefore(len(h.roots) - 1)
	require.True(t, h.store.ShouldFlush())
	h.flush()
	require.NoError(t, h.store.compact())
	require.Less(t, h.store.view.Load().files[0].PayloadBytes, uint64(wire.MaxValueBytes))
}

func TestScrubKeepsItsPeriodWhileStoresGrow(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const period = 4 * time.Second
		environment := newEnvironment(Config{FS: vfs.NewMem(), ScrubPeriod: period}, smallPolicy)
		defer func() { require.NoError(t, environment.Close()) }()
		var stores []*Store
		for index := range 8 {
			store, _, err := environment.Open(fmt.Sprint("/shards/", index))
			require.NoError(t, err)
			stores = append(stores, store)
		}
		addFiles := func() {
			for _, store := range stores {
				done := make(chan error)
				store.Flush(nil, func(err error) { done <- err })
				require.NoError(t, <-done)
			}
		}
		addFiles()
		// The first pass has just started.
		time.Sleep(period/2 + time.Millisecond)
		for range 30 {
			addFiles()
		}
		grownAt := time.Now()
		time.Sleep(period + period/20)
		require.True(t, environment.Stats().ScrubbedAsOf.After(grownAt))
	})
}

func TestStoreWithoutItsOnlyRunOffersItsSegments(t *testing.T) {
	memory, limits := vfs.NewMem(), smallPolicy
	limits.segmentBatchFiles, limits.maxMergedFiles = 4, 1
	h := newHarness(t, 1, Config{FS: memory}, limits)
	h.writeSegments(6)
	require.NoError(t, h.store.compact())
	current := h.store.view.Load()
	require.Len(t, current.runs, 1)
	require.NotZero(t, current.baseNumber)
	require.NoError(t, h.store.Close())
	require.NoError(t, memory.Remove(current.runs[0].GetPath()))

	frozen, err := h.environment.OpenFrozen(testDirectory)
	require.NoError(t, err)
	defer frozen.Close()
	roots := h.roots[len(h.roots)-4:]
	actual, err := scanVersions(frozen, roots[0].Root, h.getLatest().Root, 1000)
	require.NoError(t, err)
	require.Equal(t, computeVersions(roots), actual)
	_, err = scanVersions(frozen, h.roots[1].Root, h.roots[2].Root, 1000)
	require.ErrorIs(t, err, ErrCorrupt)
}
