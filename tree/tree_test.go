package tree

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScenarioOrderDependentRoot(t *testing.T) {
	for name, testCase := range map[string]struct {
		keys               [][]byte
		maxEdits, rounds   int
		minimumRootLevel   uint8
		editsBetweenChecks int
	}{
		"small":      {generateSequentialKeys(60), 4, 1500, 1, 1},
		"binary":     {generateBinaryKeys(600), 40, 200, 1, 2},
		"large":      {generateSequentialKeys(12000), 3000, 40, 3, 10},
		"long keys":  {generateLongKeys(300), 60, 30, 1, 5},
		"max fanout": {generateCraftedKeys(800), 6, 200, 1, 2},
	} {
		t.Run(name, func(t *testing.T) {
			random, f := newRandom(7), newFixture(t, nil)
			f.paths = map[string]Path{}
			runRounds := func(deleteProbability float64) {
				for range testCase.rounds {
					edits := generateEdits(random, testCase.keys, testCase.maxEdits, deleteProbability)
					f.applyEdits(edits)
					switch random.IntN(12) {
					case 0:
						f.tree, f.paths = Open(f.flushTree(), f.store), map[string]Path{}
					case 1, 2:
						f.flushTree()
					case 3:
						f.evictNodes(0, nil)
					case 4, 6:
						f.evictNodes(f.tree.MemoryBytes()>>random.IntN(8), f.store)
					case 7:
						f.evictNodes(f.tree.MemoryBytes()/2, nil)
					case 5:
						_, err := f.tree.FlushPart(f.store, testCase.keys[random.IntN(len(testCase.keys))], random.IntN(100_000))
						require.NoError(t, err)
						f.evictNodes(0, nil)
					}
					key := testCase.keys[random.IntN(len(testCase.keys))]
					value, found, err := f.tree.Get(key)
					require.NoError(t, err)
					expectedValue, expectedFound := f.expected[string(key)]
					require.Equal(t, expectedFound, found)
					require.Equal(t, expectedValue, value)
					if random.IntN(testCase.editsBetweenChecks) == 0 {
						f.checkContents()
					}
				}
			}
			runRounds(0.2)
			f.applyEdits(generatePuts(random, testCase.keys))
			f.checkContents()
			require.GreaterOrEqual(t, f.getRootLevel(), testCase.minimumRootLevel)
			runRounds(0.3)
			runRounds(0.98)
			for len(f.expected) > 0 {
				keys := f.expected.getSortedKeys()
				var edits []Edit
				for _, key := range keys[random.IntN(2)*len(keys)/2:][:(len(keys)+1)/2] {
					edits = append(edits, Edit{Key: []byte(key), Delete: true})
				}
				f.tree, f.paths = Open(f.flushTree(), f.store), nil
				f.applyEdits(edits)
				f.checkContents()
			}
			require.Equal(t, Ref{Hash: EmptyRoot()}, f.flushTree())
		})
	}
}

// Deleting all keys outside an interval can leave an unmodified, unloaded node as the new root.
func TestRootCollapsesToStoredSubtree(t *testing.T) {
	keys := generateSequentialKeys(100)
	source := newFixture(t, keys)
	root := source.flushTree()
	for start := range len(keys) {
		for _, end := range []int{start, start + 8, start + 13, start + 17, len(keys)} {
			f := &fixture{TB: t, tree: Open(root, source.store), store: source.store, expected: maps.Clone(source.expected)}
			var edits []Edit
			for _, key := range slices.Concat(keys[:start], keys[min(end, len(keys)):]) {
				edits = append(edits, Edit{Key: key, Delete: true})
			}
			f.applyEdits(edits)
			f.tree = Open(f.flushTree(), f.store)
			f.checkContents()
		}
	}
}

func TestEqualHashWithNewLocatorIsStored(t *testing.T) {
	f := newFixture(t, generateSequentialKeys(1000))
	before := f.flushTree()
	value := f.expected[string(formatKey(500))]
	f.applyEdits([]Edit{{Key: formatKey(500), Value: value}, {Key: formatKey(5000), Delete: true}})
	require.Equal(t, before, f.flushTree(), "edits without an effect must not write nodes")

	value.Locator++
	f.applyEdits([]Edit{{Key: formatKey(500), Value: value}})
	after := f.flushTree()
	require.Equal(t, before.Hash, after.Hash)
	require.NotEqual(t, before.Locator, after.Locator)
	f.tree = Open(after, f.store)
	f.checkContents()
}

func TestInvalidEditsLeaveTreeUnchanged(t *testing.T) {
	f := newFixture(t, generateSequentialKeys(100))
	require.ErrorContains(t, f.tree.Apply([]Edit{{Key: []byte("b")}, {Key: []byte("a")}}), "edit 1: keys out of order")
	require.ErrorContains(t, f.tree.Apply([]Edit{{Key: []byte("a")}, {Key: []byte("a")}}), "edit 1: keys out of order")
	require.ErrorContains(t, f.tree.Apply([]Edit{{}, {Key: make([]byte, MaxKeyBytes+1)}}), "edit 1: key too long")
	f.checkContents()

	f.applyEdits([]Edit{{}, {Key: make([]byte, MaxKeyBytes)}})
	f.tree = Open(f.flushTree(), f.store)
	f.checkContents()

	var builder Builder
	require.NoError(t, builder.Add(nil, Hash{}))
	require.ErrorContains(t, builder.Add(nil, Hash{}), "keys out of order")
}

func TestApplyDoesNotRetainEdits(t *testing.T) {
	f := newFixture(t, nil)
	edits := generatePuts(newRandom(1), generateSequentialKeys(500))
	f.applyEdits(edits)
	for index := range edits {
		clear(edits[index].Key)
		edits[index].Value = Value{}
	}
	f.checkContents()
}

func TestReadErrorInApplyDiscardsTree(t *testing.T) {
	keys := generateSequentialKeys(3000)
	f := newFixture(t, keys)
	root := f.flushTree()
	var edits []Edit
	for index := 0; index < len(keys); index += 97 {
		edits = append(edits, Edit{Key: keys[index], Delete: index%2 == 0})
	}
	f.store.readCount = 0
	require.NoError(t, Open(root, f.store).Apply(edits))
	for readIndex := range f.store.readCount {
		f.store.readCount, f.store.failingRead = 0, readIndex+1
		failed := Open(root, f.store)
		require.ErrorIs(t, failed.Apply(edits), errInjected)
		requireUnusable(t, failed, f.store)
	}
	f.store.failingRead, f.tree = 0, Open(root, f.store)
	f.checkContents()
}

func TestWriteErrorInFlushDiscardsTree(t *testing.T) {
	f := newFixture(t, generateSequentialKeys(100))
	f.store.failWrites = true
	_, err := f.tree.Flush(f.store)
	require.ErrorIs(t, err, errInjected)
	f.store.failWrites = false
	requireUnusable(t, f.tree, f.store)
}

func requireUnusable(t *testing.T, failed *Tree, writer NodeWriter) {
	require.Equal(t, Hash{}, failed.Root())
	_, _, getError := failed.Get(nil)
	_, proveError := failed.Prove(nil)
	_, flushError := failed.Flush(writer)
	for _, err := range []error{getError, proveError, flushError, failed.Apply(nil), failed.Scan(Range{}, nil)} {
		require.ErrorIs(t, err, errInjected)
	}
}

func TestReadErrorInQueryKeepsTreeUsable(t *testing.T) {
	f := newFixture(t, generateSequentialKeys(1000))
	root := f.flushTree()
	for _, query := range []func() error{
		func() error { _, _, err := f.tree.Get(formatKey(1)); return err },
		func() error { _, err := f.tree.Prove(formatKey(1)); return err },
		func() error { return f.tree.Scan(Range{}, func([]byte, Value) bool { return true }) },
		func() error { return Walk(f.store, root, Visitor{}) },
	} {
		f.evictNodes(0, nil)
		f.store.failingRead = f.store.readCount + 2
		require.ErrorIs(t, query(), errInjected)
		f.checkContents()
	}
}

func TestScanRange(t *testing.T) {
	keys := generateBinaryKeys(1000)
	random, f := newRandom(1), newFixture(t, keys)
	for range 100 {
		start, limit := random.IntN(len(keys)-1), 1+random.IntN(200)
		end := start + 1 + random.IntN(len(keys)-1-start)
		var actual [][]byte
		require.NoError(t, f.tree.Scan(Range{keys[start], keys[end]}, func(key []byte, _ Value) bool {
			actual = append(actual, key)
			return len(actual) < limit
		}))
		require.Equal(t, keys[start:min(end, start+limit)], actual)
	}
}

func TestWalkVisitsReachableNodesAndValues(t *testing.T) {
	f := newFixture(t, generateSequentialKeys(3000))
	visited, values := map[Locator]bool{}, model{}
	visitor := Visitor{
		Node: func(ref Ref) (bool, error) {
			isNew := !visited[ref.Locator]
			visited[ref.Locator] = true
			return isNew, nil
		},
		Value: func(key []byte, value Value) error {
			values[string(key)] = value
			return nil
		},
	}
	require.NoError(t, Walk(f.store, Ref{}, visitor))
	require.NoError(t, Walk(f.store, f.flushTree(), visitor))
	require.Equal(t, f.expected, values)

	clear(values)
	f.applyEdits([]Edit{{Key: formatKey(7), Value: Value{Hash: Hash{9}}}})
	root := f.flushTree()
	require.NoError(t, Walk(f.store, root, visitor))
	require.Len(t, visited, len(f.store.encoded))
	require.LessOrEqual(t, len(values), maxFanout, "the second walk must skip the shared subtrees")

	failure := fmt.Errorf("visitor failed")
	require.ErrorIs(t, Walk(f.store, root, Visitor{Value: func([]byte, Value) error { return failure }}), failure)
}
