package tree

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const benchmarkBatchEdits = 30

// appendScatteredKey appends a 24-byte key whose order is unrelated to number.
func appendScatteredKey(buffer []byte, number int) []byte {
	var scattered [8]byte
	binary.BigEndian.PutUint64(scattered[:], uint64(number)*0x9e3779b97f4a7c15)
	return hex.AppendEncode(append(buffer, "parcels/"...), scattered[:])
}

func compareEdits(first, second Edit) int { return bytes.Compare(first.Key, second.Key) }

func generateScatteredPuts(keyCount int) []Edit {
	random, edits := newRandom(1), make([]Edit, keyCount)
	for number := range edits {
		edits[number] = Edit{Key: appendScatteredKey(nil, number), Value: Value{Locator: Locator(random.Uint32()), Size: 250}}
	}
	slices.SortFunc(edits, compareEdits)
	return edits
}

// BenchmarkWrite reports the time per write of Get, Apply in batches of 30 and Root, on a random
// tree. The time includes key generation and sorting.
func BenchmarkWrite(b *testing.B) {
	for _, workload := range []struct {
		name                         string
		treeCount, keyCount          int
		insertPercent, deletePercent int
		hasBudget                    bool
	}{
		{"1x10k/mixed", 1, 10_000, 6, 6, false},
		{"300x10k/updates", 300, 10_000, 0, 0, false},
		{"300x10k/mixed", 300, 10_000, 8, 4, false},
		{"1x4M/mixed", 1, 4_000_000, 8, 4, false},
		{"1x4M/mixed/32MiB", 1, 4_000_000, 8, 4, true},
	} {
		b.Run(workload.name, func(b *testing.B) {
			store, puts := &memoryStore{}, generateScatteredPuts(workload.keyCount)
			trees := make([]*Tree, workload.treeCount)
			firstKeys, endKeys := make([]int, len(trees)), slices.Repeat([]int{workload.keyCount}, len(trees))
			for index := range trees {
				trees[index] = Open(Ref{}, store)
				require.NoError(b, trees[index].Apply(puts))
			}
			enforceBudget := func(tree *Tree) {
				if workload.hasBudget && tree.MemoryBytes() > 32<<20 {
					require.NoError(b, tree.Evict(31<<20, store))
				}
			}
			bytesPerKey := float64(trees[0].MemoryBytes()) / float64(workload.keyCount)
			enforceBudget(trees[0])
			random, treeIndex := newRandom(2), 0
			keys, edits := make([]byte, 0, 24*benchmarkBatchEdits), make([]Edit, 0, benchmarkBatchEdits)
			b.ReportAllocs()
			for b.Loop() {
				number, edit := firstKeys[treeIndex]+random.IntN(endKeys[treeIndex]-firstKeys[treeIndex]), Edit{}
				switch percent := random.IntN(100); {
				case percent < workload.insertPercent:
					number = endKeys[treeIndex]
					endKeys[treeIndex]++
				case percent < workload.insertPercent+workload.deletePercent:
					number, edit.Delete = firstKeys[treeIndex], true
					firstKeys[treeIndex]++
				}
				keys = appendScatteredKey(keys, number)
				edit.Key, edit.Value = keys[len(keys)-24:], Value{Locator: Locator(random.Uint32()), Size: 250}
				binary.LittleEndian.PutUint64(edit.Value.Hash[:], random.Uint64())
				if _, _, err := trees[treeIndex].Get(edit.Key); err != nil {
					b.Fatal(err)
				}
				edits = append(edits, edit)
				if len(edits) < benchmarkBatchEdits {
					continue
				}
				slices.SortFunc(edits, compareEdits)
				edits = slices.CompactFunc(edits, func(first, second Edit) bool { return bytes.Equal(first.Key, second.Key) })
				if err := trees[treeIndex].Apply(edits); err != nil {
					b.Fatal(err)
				}
				trees[treeIndex].Root()
				enforceBudget(trees[treeIndex])
				keys, edits, treeIndex = keys[:0], edits[:0], random.IntN(len(trees))
			}
			b.ReportMetric(bytesPerKey, "memory-B/key")
		})
	}
}

// BenchmarkStored measures operations on a flushed tree of 200,000 keys without a node cache.
func BenchmarkStored(b *testing.B) {
	const keyCount = 200_000
	f, puts := newFixture(b, nil), generateScatteredPuts(keyCount)
	f.store.decoded = nil
	f.applyEdits(puts)
	from, encodedNodes := f.flushTree(), f.store.encoded
	b.Run("decode", func(b *testing.B) {
		var records RecordReader = recordList(encodedNodes)
		for index := 0; b.Loop(); index++ {
			if _, err := DecodeNode(records, Locator(1+index%len(encodedNodes))); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(len(bytes.Join(encodedNodes, nil)))/keyCount, "stored-B/key")
	})
	for _, workload := range []struct {
		name   string
		stride int
	}{{"diff/sparse", 1000}, {"diff/all", 1}} {
		for index := 0; index < keyCount; index += workload.stride {
			f.applyEdits([]Edit{{Key: puts[index].Key, Value: Value{Hash: Hash{1}}}})
		}
		to := f.flushTree()
		b.Run(workload.name, func(b *testing.B) {
			changeCount := 0
			for b.Loop() {
				for diff := NewDiff(f.store, from, to, Range{}); diff.Next(); {
					changeCount++
				}
			}
			require.Equal(b, b.N*keyCount/workload.stride, changeCount)
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(changeCount), "ns/change")
		})
	}
}
