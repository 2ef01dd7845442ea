package history

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/base/symbolcode"
	"github.com/fourwinds-freight/rootdiff/tree"
)

var propertySeedCount = flag.Int("property.seeds", 13, "number of seeds of TestEveryDiffEqualsModel")

// TestEveryDiffEqualsModel runs random histories with flushes, checkpoints, crashes, expiry,
// merges, holds, compaction and transfers, and compares every read with a brute-force model. A third of
// the stores start in format 2, a third migrate to it, and a third stay in format 1. From seed 9 on, the values suit a
// symbol table, and change in kind halfway.
func TestEveryDiffEqualsModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*propertySeedCount) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			config := Config{FS: vfs.NewCrashableMem(), JitterSeed: seed << 32}
			if seed%2 == 1 {
				// Evictions write internal nodes at the first budget, and keep pending deltas at the last.
				config.CacheBytes, config.TreeBytes, config.MaxOpenFiles = 16<<10, []int64{2 << 10, 8 << 10, 20 << 10}[seed/2%3], 2
			}
			limits := smallPolicy
			if seed%3 == 2 {
				limits.checkpointStepBytes = 1 << 10
			}
			migrationStep := []int{0, 250, 500}[seed/3%3]
			h := newHarness(t, seed, config, limits)
			h.pauseMerges(true)
			var compactionCount, mergeCount uint64
			tables := map[*symbolcode.Table]bool{}
			for step := range 500 {
				if seed >= 9 {
					h.valueFormat = []string{`{"id":%d,"weight_g":%d,"depot":%d,"charge":%d}`, "SCAN %X AT %X BY %X FOR %X"}[step/250]
					tables[h.store.symbolTable.table] = true
				}
				if step == migrationStep {
					h.pauseMerges(false)
				}
				previous, environment := h.environment.Stats(), h.environment
				h.runRandomStep()
				compactionCount += environment.Stats().CompactionCount - previous.CompactionCount
				mergeCount += environment.Stats().MergeCount - previous.MergeCount
				h.checkRandomReads()
			}
			h.checkRetainedRoots()
			require.NotZero(t, compactionCount)
			require.Equal(t, seed >= 9, len(tables) > 2)
			require.Equal(t, migrationStep < 500, mergeCount > 0)
		})
	}
}

func (h *harness) runRandomStep() {
	switch choice := h.random.IntN(100); {
	case choice < 58:
		h.writeRandomKeys(h.random.IntN(40))
		h.stageEqualVersion()
		h.checkGet(h.drawKey())
		if h.publish(); h.store.ShouldFlush() {
			h.flush()
		}
	case choice < 61:
		h.revertTo(h.roots[h.random.IntN(len(h.roots))])
	case choice < 78:
		h.flush()
	case choice < 80:
		h.changeHolds()
	case choice < 85:
		releaseMemtables(h.store)
	case choice < 94:
		h.expireBefore(max(0, len(h.roots)-1-h.random.IntN(120)))
		require.NoError(h.t, h.store.compact())
	case choice < 98:
		h.crashDuringBackgroundWork()
	default:
		h.transfer()
	}
}

// changeHolds releases the oldest hold, or holds some of the last durable roots.
func (h *harness) changeHolds() {
	firstIndex := max(0, h.durableCount-1-h.random.IntN(4))
	if len(h.holds) > h.random.IntN(3) {
		h.holds = h.holds[1:]
		h.store.SetHolds(h.holds)
	} else if !h.areMergesPaused && firstIndex < len(h.roots)-1 && h.roots[firstIndex+1].clockMs >= h.horizonMs {
		h.holdRoots(firstIndex, firstIndex+h.random.IntN(h.durableCount-firstIndex))
	}
}

func (h *harness) revertTo(target modelRoot) {
	h.setContents(target.contents)
	require.Equal(h.t, target.Hash, h.publish().Hash)
}

func (h *harness) setContents(contents map[string]string) {
	for _, key := range slices.Sorted(maps.Keys(h.contents)) {
		h.delete(key)
	}
	for _, key := range slices.Sorted(maps.Keys(contents)) {
		h.put(key, contents[key])
	}
}

func (h *harness) crashDuringBackgroundWork() {
	done := make(chan error, 1)
	go func() { done <- h.store.compact() }()
	flushed := h.startFlush()
	crashed := h.config.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	require.NoError(h.t, <-flushed)
	require.NoError(h.t, <-done)
	h.restart(crashed)
}

func (h *harness) transfer() {
	target := vfs.NewCrashableMem()
	state, err := copyFiles(h.store, target)
	require.NoError(h.t, err)
	if h.durableCount > 1 {
		require.Equal(h.t, fmt.Sprint(h.durableCount), string(state))
	}
	h.restart(target.CrashClone(vfs.CrashCloneCfg{}))
}

func (h *harness) checkGet(key string) {
	expected, exists := h.contents[key]
	value, valueHash, found, err := h.store.Get([]byte(key))
	require.NoError(h.t, err)
	require.Equal(h.t, exists, found)
	require.Equal(h.t, expected, string(value))
	lookupHash, found, err := h.store.Lookup([]byte(key))
	require.NoError(h.t, err)
	require.Equal(h.t, exists, found)
	if exists {
		require.Equal(h.t, tree.HashValue(value), valueHash)
		require.Equal(h.t, valueHash, lookupHash)
	}

	root, value, found, proof, err := h.store.GetWithProof([]byte(key))
	require.NoError(h.t, err)
	expected, exists = h.getLatest().contents[key]
	require.Equal(h.t, h.getLatest().Root, root)
	require.Equal(h.t, exists, found)
	require.Equal(h.t, expected, string(value))
	_, isProven, err := tree.VerifyProof(root.Hash, []byte(key), proof)
	require.NoError(h.t, err)
	require.Equal(h.t, exists, isProven)
}

func (h *harness) checkRandomReads() {
	h.checkGet(h.drawKey())
	// The range includes two expired roots, if there are any.
	oldestIndex := max(0, sort.Search(len(h.roots)-1, func(index int) bool { return h.roots[index+1].clockMs >= h.horizonMs })-2)
	fromIndex := oldestIndex + h.random.IntN(len(h.roots)-oldestIndex)
	if len(h.holds) > 0 && h.random.IntN(4) == 0 {
		hold := h.holds[h.random.IntN(len(h.holds))]
		fromIndex = slices.IndexFunc(h.roots, func(root modelRoot) bool { return root.Generation >= hold.FromGeneration })
		fromIndex = min(fromIndex+h.random.IntN(3), len(h.roots)-1)
	}
	toIndex := min(fromIndex+h.random.IntN(2*(len(h.roots)-fromIndex)), len(h.roots)-1)
	if h.random.IntN(6) == 0 {
		h.checkDiff(-1, toIndex, drawRequest(h.random))
	} else {
		h.checkDiff(fromIndex, toIndex, drawRequest(h.random))
	}
	if fromIndex == len(h.roots)-1 || h.roots[fromIndex+1].clockMs >= h.horizonMs {
		h.checkLiveDiff(fromIndex, toIndex, drawRequest(rand.New(rand.NewPCG(uint64(fromIndex), uint64(toIndex)))).Prefixes)
	}

	latestIndex := toIndex
	for latestIndex >= 0 && (h.roots[latestIndex].Hash != h.roots[fromIndex].Hash || !h.isRetained(latestIndex)) {
		latestIndex--
	}
	root, err := h.store.FindRoot(h.roots[fromIndex].Hash, h.roots[toIndex].Position)
	if latestIndex >= 0 {
		require.NoError(h.t, err)
		require.Equal(h.t, h.roots[latestIndex].Root, root)
	} else {
		require.ErrorIs(h.t, err, ErrRootNotRetained)
	}
	require.Equal(h.t, len(h.roots) > 1 && h.getLatest().clockMs >= h.horizonMs, h.store.HasSupersededRoots())
	require.EqualValues(h.t, len(h.contents), h.store.Stats().KeyCount)
}

// TestLongRangesInOneSegment covers merged blocks in memory, and many versions per key on disk.
func TestLongRangesInOneSegment(t *testing.T) {
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, defaultPolicy)
	h.keyCount = 200
	for range 700 {
		h.writeRandomKeys(h.random.IntN(4))
		h.publish()
	}
	for range 2 {
		for range 100 {
			toIndex := h.random.IntN(len(h.roots))
			h.checkDiff(h.random.IntN(toIndex+2)-1, toIndex, drawRequest(h.random))
		}
		h.flush()
		releaseMemtables(h.store)
	}
}
