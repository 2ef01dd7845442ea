package tree

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func computeExpectedChanges(from, to model, keyRange Range) (changes []Change) {
	union := maps.Clone(from)
	maps.Copy(union, to)
	for _, key := range union.getSortedKeys() {
		change := Change{Key: []byte(key)}
		change.Before, change.HasBefore = from[key]
		change.After, change.HasAfter = to[key]
		inRange := key >= string(keyRange.Start) && (len(keyRange.End) == 0 || key < string(keyRange.End))
		if inRange && (change.HasBefore != change.HasAfter || change.Before.Hash != change.After.Hash) {
			changes = append(changes, change)
		}
	}
	return changes
}

func collectChanges(diff *Diff) (changes []Change) {
	for diff.Next() {
		change := *diff.Change()
		change.Key = bytes.Clone(change.Key)
		changes = append(changes, change)
	}
	return changes
}

func TestDiffEqualsBruteForce(t *testing.T) {
	for name, keys := range map[string][][]byte{"binary": generateBinaryKeys(1000), "max fanout": generateCraftedKeys(600)} {
		t.Run(name, func(t *testing.T) {
			random, f := newRandom(3), newFixture(t, nil)
			roots, models := []Ref{{}, f.flushTree()}, []model{{}, {}}
			for _, deleteProbability := range []float64{0, 0.3, 1} {
				for range 25 {
					f.applyEdits(generateEdits(random, keys, 1+len(keys)>>random.IntN(8), deleteProbability))
					roots, models = append(roots, f.flushTree()), append(models, maps.Clone(f.expected))
				}
			}
			for range 150 {
				from := random.IntN(len(roots))
				to := (from + random.IntN(1+len(roots)>>random.IntN(6))) % len(roots)
				diff := NewDiff(f.store, roots[from], roots[to], Range{})
				require.Equal(t, computeExpectedChanges(models[from], models[to], Range{}), collectChanges(diff))
				require.NoError(t, diff.Err())

				// Consecutive ranges on one iterator, in the other direction. Some are not consumed.
				diff = NewDiff(f.store, roots[to], roots[from], Range{})
				for start := random.IntN(200); start < len(keys)-1; {
					end := min(start+1+random.IntN(200), len(keys)-1)
					keyRange := Range{keys[start], keys[end]}
					diff.SetRange(keyRange)
					if random.IntN(4) == 0 {
						diff.Next()
					} else {
						require.Equal(t, computeExpectedChanges(models[to], models[from], keyRange), collectChanges(diff))
					}
					start = end + random.IntN(2)*random.IntN(200)
				}
				require.NoError(t, diff.Err())
			}
		})
	}
}

func TestDiffWorkFollowsChangedKeys(t *testing.T) {
	keys := generateSequentialKeys(50000)
	random, f := newRandom(1), newFixture(t, keys)
	from, height := f.flushTree(), int(f.getRootLevel())+1
	countReads := func(from, to Ref, keyRange Range, expectedChanges int) int {
		diff, initialReads := NewDiff(f.store, from, to, keyRange), f.store.readCount
		require.Len(t, collectChanges(diff), expectedChanges)
		require.Equal(t, f.store.readCount-initialReads, diff.NodesRead())
		return diff.NodesRead()
	}
	require.Zero(t, countReads(from, from, Range{}, 0))
	require.LessOrEqual(t, countReads(Ref{}, from, Range{keys[30000], keys[30001]}, 1), 2*height)

	for _, changeCount := range []int{1, 10, 100} {
		var edits []Edit
		for index := range changeCount {
			key := keys[index*len(keys)/changeCount+changeCount]
			edits = append(edits, []Edit{
				{Key: key, Value: Value{Hash: Hash{9}}}, {Key: key, Delete: true}, {Key: slices.Concat(key, []byte{0})},
			}[random.IntN(3)])
		}
		f.tree = Open(from, f.store)
		f.applyEdits(edits)
		to := f.flushTree()
		require.LessOrEqual(t, countReads(from, to, Range{}, changeCount), 3*height*changeCount)
		require.LessOrEqual(t, countReads(from, to, Range{Start: edits[changeCount-1].Key}, 1), 5*height)
		require.LessOrEqual(t, countReads(from, to, Range{End: edits[0].Key}, 0), 3*height)
	}
}

func TestScenarioUnreadableNode(t *testing.T) {
	keys := generateSequentialKeys(2000)
	f := newFixture(t, keys)
	from := f.flushTree()
	for index := 0; index < len(keys); index += 61 {
		f.applyEdits([]Edit{{Key: keys[index], Delete: true}})
	}
	to := f.flushTree()
	previousReadCount := f.store.readCount
	expected := collectChanges(NewDiff(f.store, from, to, Range{}))
	for readIndex := range f.store.readCount - previousReadCount {
		f.store.failingRead = f.store.readCount + readIndex + 1
		diff := NewDiff(f.store, from, to, Range{})
		actual := collectChanges(diff)
		require.ErrorIs(t, diff.Err(), errInjected)
		require.Equal(t, expected[:len(actual)], append([]Change{}, actual...))
		diff.SetRange(Range{Start: keys[1000]})
		require.False(t, diff.Next())
	}
}

// cachedReader returns shared nodes without verifying them.
type cachedReader struct {
	nodes map[Locator]*Node
	recordList
}

func (r cachedReader) ReadNode(ref Ref) (*Node, error) { return r.nodes[ref.Locator], nil }

func TestNodeAtWrongLocatorIsDetected(t *testing.T) {
	f := newFixture(t, generateSequentialKeys(100))
	root := f.flushTree()
	require.NoError(t, Walk(f.store, root, Visitor{}))
	reader := cachedReader{f.store.decoded, f.store.encoded}
	reader.nodes[1], reader.recordList[0] = reader.nodes[2], reader.recordList[1]
	diff := NewDiff(reader, Ref{}, root, Range{})
	require.Empty(t, collectChanges(diff))
	require.ErrorIs(t, diff.Err(), ErrCorruptNode)
	_, _, err := Open(root, f.store).Get(formatKey(0))
	require.ErrorIs(t, err, ErrCorruptNode)
}

func TestDiffRunsConcurrentlyWithLiveTree(t *testing.T) {
	keys := generateSequentialKeys(2000)
	f := newFixture(t, keys)
	root := f.flushTree()
	require.NoError(t, Walk(f.store, root, Visitor{}))
	reader, expected := cachedReader{f.store.decoded, f.store.encoded}, computeExpectedChanges(model{}, f.expected, Range{})

	var concurrent []Change
	var group sync.WaitGroup
	group.Go(func() { concurrent = collectChanges(NewDiff(reader, Ref{}, root, Range{})) })
	f.tree = Open(root, f.store)
	random := newRandom(1)
	for range 100 {
		f.applyEdits(generateEdits(random, keys, 100, 0.2))
	}
	f.checkContents()
	group.Wait()
	require.Equal(t, expected, concurrent)
	require.Equal(t, expected, collectChanges(NewDiff(reader, Ref{}, root, Range{})))
}
