package tree

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func (s *memoryStore) countWrittenBytes() int { return len(bytes.Join(s.encoded, nil)) }

// The stored trees are compared with the model too, because a wrong delta could change a locator,
// which no hash covers.
func TestScatteredEditsUnderEveryBudget(t *testing.T) {
	keys := generateSequentialKeys(3000)
	for _, targetBytes := range []int{0, 8 << 10, 32 << 10, 64 << 10, 128 << 10} {
		random, f := newRandom(uint64(targetBytes)), newFixture(t, nil)
		f.paths = map[string]Path{}
		for round := range 600 {
			var edits []Edit
			for index := random.IntN(300); index < len(keys); index += 1 + random.IntN(300) {
				edits = append(edits, Edit{Key: keys[index], Value: generateValue(random), Delete: random.IntN(600) < round})
			}
			f.applyEdits(edits)
			if f.evictNodes(targetBytes, f.store); round%10 == 0 {
				f.checkContents()
			}
			if round%70 == 0 {
				f.tree, f.paths = Open(f.flushTree(), f.store), map[string]Path{}
				f.checkContents()
			}
		}
	}
}

func TestEvictKeepsModifiedLeavesAsPendingDeltas(t *testing.T) {
	keys := generateSequentialKeys(15000)
	f := newFixture(t, keys)
	loadedBytes, estimate := f.tree.MemoryBytes(), f.tree.DirtyBytes()
	f.evictNodes(0, nil)
	require.Equal(t, loadedBytes, f.tree.MemoryBytes(), "a new leaf has no delta")
	f.flushTree()
	fullBytes := f.store.countWrittenBytes()
	require.InEpsilon(t, fullBytes, estimate, 0.2)

	for index := 0; index < len(keys); index += 45 {
		f.applyEdits([]Edit{{Key: keys[index], Delete: true}, {Key: append(slices.Clone(keys[index+7]), 0)}, {Key: keys[index+14]}})
	}
	f.evictNodes(loadedBytes/4, f.store)
	require.NotZero(t, f.tree.pendingDeltaBytes)
	require.Less(t, f.store.countWrittenBytes()-fullBytes, fullBytes/50)
	f.checkContents()

	readCount := f.store.readCount
	f.flushTree()
	require.Equal(t, readCount, f.store.readCount, "Flush must not read the bases of pending deltas")
	require.Less(t, f.store.countWrittenBytes()-fullBytes, fullBytes/4)
	f.evictNodes(0, nil)
	require.Zero(t, f.tree.MemoryBytes())
	f.checkContents()
}

func TestEvictedLeafTakesOneRead(t *testing.T) {
	keys := generateSequentialKeys(15000)
	random, f := newRandom(1), newFixture(t, keys)
	f.flushTree()
	targetBytes := f.tree.MemoryBytes() / 6
	for round := range 3000 {
		key := keys[random.IntN(len(keys))]
		readCount := f.store.readCount
		f.applyEdits([]Edit{{Key: key, Value: generateValue(random)}})
		require.LessOrEqual(t, f.store.readCount-readCount, 1, "round %d", round)
		if f.evictNodes(targetBytes, f.store); round%200 == 0 {
			f.flushTree()
		}
	}
	require.NotZero(t, f.tree.pendingDeltaBytes)
	f.checkContents()
}

// The leaves are evicted between the lookups and Apply, which loads them one stage at a time.
func TestPathsSurviveEviction(t *testing.T) {
	keys := generateSequentialKeys(4000)
	random, f := newRandom(1), newFixture(t, nil)
	for range 150 {
		edits := generateEdits(random, keys, 1000, 0.4)
		for index := range edits {
			lookups := []Lookup{{Key: edits[index].Key}}
			require.NoError(t, f.tree.GetBatch(lookups))
			edits[index].Path = lookups[0].Path
		}
		require.True(t, slices.IsSortedFunc(edits, func(first, second Edit) int { return cmp.Compare(first.Path.Rank(), second.Path.Rank()) }))
		f.evictNodes(f.tree.MemoryBytes()>>random.IntN(6), f.store)
		f.applyEdits(edits)
		f.checkContents()
	}
}

func TestArenaShrinksWithTheTree(t *testing.T) {
	keys := generateSequentialKeys(40000)
	f := newFixture(t, keys)
	f.flushTree()
	for targetBytes := f.tree.MemoryBytes(); targetBytes > 0; targetBytes = targetBytes/3*2 - 1000 {
		f.applyEdits(generateEdits(newRandom(uint64(targetBytes)), keys, 200, 0.2))
		f.evictNodes(targetBytes, f.store)
		require.LessOrEqual(t, f.tree.arena.ReservedBytes(), targetBytes/4*5+300<<10)
	}
	f.checkContents()
}

func TestEvictSparesLeavesInUse(t *testing.T) {
	keys := generateSequentialKeys(15000)
	random, f := newRandom(1), newFixture(t, keys)
	f.flushTree()
	targetBytes := f.tree.MemoryBytes() / 5
	f.evictNodes(targetBytes, nil)
	for round := range 400 {
		readCount := f.store.readCount
		for index := 0; index < len(keys); index += 1000 {
			_, _, err := f.tree.Get(keys[index])
			require.NoError(t, err)
		}
		require.True(t, round == 0 || f.store.readCount == readCount, "round %d: a leaf in use was evicted", round)
		f.applyEdits(generatePuts(random, keys[random.IntN(len(keys)-50):][:50]))
		f.evictNodes(targetBytes, f.store)
	}
}

func TestEvictWithoutStorageDoesNothing(t *testing.T) {
	f := newFixture(t, nil)
	f.tree = New()
	f.applyEdits(generatePuts(newRandom(1), generateSequentialKeys(5000)))
	f.flushTree()
	f.evictNodes(0, nil)
	f.checkContents()
}

func TestWriteErrorInEvictMakesTreeUnusable(t *testing.T) {
	f := newFixture(t, generateSequentialKeys(1000))
	f.store.failWrites = true
	require.ErrorIs(t, f.tree.Evict(0, f.store), errInjected)
	requireUnusable(t, f.tree, f.store)
}

func TestTreeRejectsLeafWithWrongHash(t *testing.T) {
	f := newFixture(t, generateSequentialKeys(1000))
	root := f.flushTree()
	f.applyEdits([]Edit{{Key: formatKey(1), Value: Value{Hash: Hash{9}}}})
	f.evictNodes(0, nil)
	f.store.encoded[0][len(formatKey(0))+20] ^= 1 // within the first value hash
	for _, damaged := range []*Tree{f.tree, Open(root, f.store)} {
		_, _, err := damaged.Get(formatKey(2))
		require.ErrorIs(t, err, ErrCorruptNode)
		require.ErrorContains(t, err, "actual hash")
	}
}

// Two edits of a batch reach the same pending delta here. The race detector reports it if the trees
// share memory through their pooled editors and loaders.
func TestTreesShareNoRecycledLeaf(t *testing.T) {
	var group sync.WaitGroup
	for seed := range uint64(8) {
		keys := generateSequentialKeys(1000)
		random, f := newRandom(seed), newFixture(t, keys)
		f.flushTree()
		group.Go(func() {
			for range 500 {
				var edits []Edit
				for index := 0; index < len(keys); index += 100 {
					edits = append(edits, generatePuts(random, keys[index:index+2])...)
				}
				if err := errors.Join(f.tree.Apply(edits), f.tree.Evict(0, nil)); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	group.Wait()
}
