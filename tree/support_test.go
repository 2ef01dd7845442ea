package tree

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var errInjected = errors.New("injected storage failure")

// memoryStore verifies each node that it reads and shares decoded nodes, like a caching store.
type memoryStore struct {
	encoded     [][]byte
	decoded     map[Locator]*Node
	readCount   int
	failingRead int // the value of readCount at which ReadNode fails; 0 for never
	failWrites  bool
}

func newMemoryStore() *memoryStore { return &memoryStore{decoded: map[Locator]*Node{}} }

func (s *memoryStore) WriteNode(encoded []byte) (Locator, error) {
	if s.failWrites {
		return 0, errInjected
	}
	s.encoded = append(s.encoded, bytes.Clone(encoded))
	return Locator(len(s.encoded)), nil
}

func (s *memoryStore) ReadRecord(locator Locator) ([]byte, error) {
	s.readCount++
	if s.readCount == s.failingRead {
		return nil, errInjected
	}
	return recordList(s.encoded).ReadRecord(locator)
}

// ReadRecords uses two ranges, and repeats the first.
func (s *memoryStore) ReadRecords(nodeCount int, read func(RecordReader, int, int) error) error {
	if nodeCount > 1 {
		if err := cmp.Or(read(s, 0, nodeCount/2), read(s, 0, nodeCount/2)); err != nil {
			return err
		}
	}
	return read(s, nodeCount/2, nodeCount)
}

// recordList has the locators from 1.
type recordList [][]byte

func (l recordList) ReadRecord(locator Locator) ([]byte, error) {
	if locator == 0 || locator > Locator(len(l)) {
		return nil, fmt.Errorf("%w: no record at locator %d", ErrCorruptNode, locator)
	}
	return l[locator-1], nil
}

func (s *memoryStore) ReadNode(ref Ref) (node *Node, err error) {
	s.readCount++
	if s.readCount == s.failingRead {
		return nil, errInjected
	}
	node = s.decoded[ref.Locator]
	if node == nil {
		node, err = DecodeNode(recordList(s.encoded), ref.Locator)
		if err != nil {
			return nil, err
		}
		if s.decoded != nil {
			s.decoded[ref.Locator] = node
		}
	}
	if node.Hash() != ref.Hash {
		return nil, fmt.Errorf("locator %d: expected hash %s, actual %s", ref.Locator, ref.Hash, node.Hash())
	}
	return node, nil
}

// model is the expected contents of a tree.
type model map[string]Value

func (m model) getSortedKeys() []string { return slices.Sorted(maps.Keys(m)) }

func (m model) applyEdits(edits []Edit) {
	for _, edit := range edits {
		if edit.Delete {
			delete(m, string(edit.Key))
		} else {
			m[string(edit.Key)] = edit.Value
		}
	}
}

// computeSpecifiedRoot follows docs/tree-format.md literally and shares no code with the package.
func (m model) computeSpecifiedRoot() Hash {
	keys := m.getSortedKeys()
	var hashes []Hash
	for _, key := range keys {
		hashes = append(hashes, m[key].Hash)
	}
	for level := byte(0); ; level++ {
		var priorities []uint32
		for _, key := range keys {
			sum := sha256.Sum256(append([]byte{2, level}, key...))
			priorities = append(priorities, binary.BigEndian.Uint32(sum[:]))
		}
		var parentKeys []string
		var parentHashes []Hash
		start := 0
		for index := range keys {
			isMinimum := index-start >= 7 && index+7 < len(keys)
			for other := index - 7; isMinimum && other <= index+7; other++ {
				isMinimum = other == index || priorities[index] < priorities[other]
			}
			if isMinimum || index-start == 63 || index == len(keys)-1 {
				parentKeys = append(parentKeys, keys[index])
				parentHashes = append(parentHashes, computeSpecifiedNodeHash(level, keys[start:index+1], hashes[start:index+1]))
				start = index + 1
			}
		}
		switch len(parentKeys) {
		case 0:
			return computeSpecifiedNodeHash(0, nil, nil)
		case 1:
			return parentHashes[0]
		}
		keys, hashes = parentKeys, parentHashes
	}
}

func computeSpecifiedNodeHash(level byte, keys []string, hashes []Hash) Hash {
	keysInput := []byte{3}
	for _, key := range keys {
		keysInput = append(binary.BigEndian.AppendUint16(keysInput, uint16(len(key))), key...)
	}
	keysHash := sha256.Sum256(keysInput)
	input := append([]byte{1, level, byte(len(keys))}, keysHash[:]...)
	for _, hash := range hashes {
		input = append(input, hash[:]...)
	}
	return sha256.Sum256(input)
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

// generateValue uses few distinct hashes, so that equal hashes with different locators are frequent.
func generateValue(random *rand.Rand) Value {
	return Value{
		Hash:    Hash{byte(random.IntN(4))},
		Locator: Locator(random.Uint64() >> random.IntN(65)),
		Size:    random.Uint32() >> random.IntN(33),
		Depth:   uint8(random.IntN(2) * random.IntN(256)),
	}
}

func formatKey(number int) []byte { return fmt.Appendf(nil, "parcels/%08d", number) }

func generateSequentialKeys(count int) (keys [][]byte) {
	for number := range count {
		keys = append(keys, formatKey(number))
	}
	return keys
}

// generateBinaryKeys includes the empty key, zero bytes and keys that are prefixes of other keys.
func generateBinaryKeys(count int) [][]byte {
	random, unique := newRandom(1), map[string]bool{}
	for len(unique) < count {
		key := make([]byte, random.IntN(12))
		for index := range key {
			key[index] = []byte{0, 1, 0xff}[random.IntN(3)]
		}
		unique[string(key)] = true
	}
	var keys [][]byte
	for _, key := range slices.Sorted(maps.Keys(unique)) {
		keys = append(keys, []byte(key))
	}
	return keys
}

func generateLongKeys(count int) (keys [][]byte) {
	for number := range count {
		keys = append(keys, fmt.Appendf(nil, "%03d%s%06d", number/40, strings.Repeat("x", 4087), number))
	}
	return keys
}

// generateCraftedKeys returns long runs of ascending priorities, whose leaves end at maxFanout.
func generateCraftedKeys(count int) (keys [][]byte) {
	const runLength = 200
	for number := range count {
		for nonce := uint32(0); ; nonce++ {
			key := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(number)), nonce)
			if int(uint64(computePriority(0, key))*runLength>>32) == number%runLength {
				keys = append(keys, key)
				break
			}
		}
	}
	return keys
}

// generateEdits edits up to maxCount of the sorted keys, in one random interval.
func generateEdits(random *rand.Rand, keys [][]byte, maxCount int, deleteProbability float64) (edits []Edit) {
	count := 1 + random.IntN(maxCount)
	stride := 1 + random.IntN(2)*random.IntN(2*len(keys)/count+1)
	for index := max(random.IntN(len(keys)+count)-count, 0); index < len(keys) && len(edits) < count; index += 1 + random.IntN(stride) {
		edits = append(edits, Edit{Key: keys[index], Value: generateValue(random), Delete: random.Float64() < deleteProbability})
	}
	return edits
}

func generatePuts(random *rand.Rand, keys [][]byte) (edits []Edit) {
	for _, key := range keys {
		edits = append(edits, Edit{Key: key, Value: generateValue(random)})
	}
	return edits
}

// fixture is a tree with its store and expected contents.
type fixture struct {
	testing.TB
	tree     *Tree
	store    *memoryStore
	expected model
	paths    map[string]Path // from lookups in tree
}

func newFixture(t testing.TB, keys [][]byte) *fixture {
	store := newMemoryStore()
	f := &fixture{TB: t, tree: Open(Ref{}, store), store: store, expected: model{}}
	f.applyEdits(generatePuts(newRandom(0), keys))
	return f
}

// With f.paths, applyEdits gives a Path to a third of the edits, and another third the Path of an earlier lookup.
func (f *fixture) applyEdits(edits []Edit) {
	edits, lookups := slices.Clone(edits), make([]Lookup, len(edits))
	for index := range edits {
		lookups[index].Key = edits[index].Key
	}
	if f.paths != nil {
		require.NoError(f, f.tree.GetBatch(lookups))
		for index, lookup := range lookups {
			if expected, found := f.expected[string(lookup.Key)]; expected != lookup.Value || found != lookup.Found {
				f.Fatalf("key %q: expected %v, actual %v", lookup.Key, expected, lookup.Value)
			}
			edits[index].Path = []Path{{}, lookup.Path, f.paths[string(lookup.Key)]}[index%3]
			f.paths[string(lookup.Key)] = lookup.Path
		}
	}
	require.NoError(f, f.tree.Apply(edits))
	f.expected.applyEdits(edits)
}

func (f *fixture) flushTree() Ref {
	ref, err := f.tree.Flush(f.store)
	require.NoError(f, err)
	require.Equal(f, f.tree.Root(), ref.Hash)
	require.Zero(f, f.tree.DirtyBytes())
	return ref
}

func (f *fixture) checkContents() {
	require.Equal(f, f.expected.computeSpecifiedRoot(), f.tree.Root())
	var builder Builder
	actual := model{}
	require.NoError(f, f.tree.Scan(Range{}, func(key []byte, value Value) bool {
		actual[string(key)] = value
		return builder.Add(key, value.Hash) == nil
	}))
	require.True(f, maps.Equal(f.expected, actual), "Scan differs from the model")
	require.Equal(f, f.tree.Root(), builder.Finish())
	var expected Tree
	memoryBytes := f.countLoadedBytes(&expected, f.tree.getRootEntry())
	require.Equal(f, [4]int{memoryBytes, expected.internalBytes, expected.pendingDeltaBytes, expected.dirtyBytes},
		[4]int{f.tree.MemoryBytes(), f.tree.internalBytes, f.tree.pendingDeltaBytes, f.tree.DirtyBytes()})
}

// countLoadedBytes adds the subtree of parent's entry to counts, and returns its size.
func (f *fixture) countLoadedBytes(counts *Tree, parent step) (memoryBytes int) {
	node := f.tree.getChild(parent)
	if node == nil {
		return 0
	}
	if parent.hasPendingDelta() != node.isPendingDelta {
		f.Fatalf("entry %d on level %d: the delta mask differs from the child", parent.index, parent.node.level)
	}
	counts.countNode(node, +1)
	for index := range node.getChildren() {
		memoryBytes += f.countLoadedBytes(counts, step{node, index})
	}
	return memoryBytes + node.MemorySize()
}

func (f *fixture) getRootLevel() uint8 { return f.tree.getChild(f.tree.getRootEntry()).level }

func (f *fixture) evictNodes(targetBytes int, writer NodeWriter) {
	require.NoError(f, f.tree.Evict(targetBytes, writer))
	if writer != nil {
		require.LessOrEqual(f, f.tree.MemoryBytes(), targetBytes)
	}
}
