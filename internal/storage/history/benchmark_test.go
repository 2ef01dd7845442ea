package history

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/node/goheap"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const writesPerRoot = 30

// workload writes parcel records to a store as a shard would.
type workload struct {
	t              testing.TB
	store          *Store
	random         *rand.Rand
	keyCount       int
	isUniform      bool
	incompressible bool
	roots          []wire.Root
	key, value     []byte
	longestPublish time.Duration
}

func newWorkload(t testing.TB, environment *Environment, directory string, keyCount int) *workload {
	store, _, err := environment.Open(directory)
	require.NoError(t, err)
	return &workload{t: t, store: store, random: rand.New(rand.NewPCG(1, 2)), keyCount: keyCount, roots: []wire.Root{store.GetCurrentRoot()}}
}

func newTestEnvironment(t testing.TB, config Config, limits policy) *Environment {
	environment := newEnvironment(config, limits)
	t.Cleanup(func() { require.NoError(t, environment.Close()) })
	return environment
}

func scatterIndex(index int) uint64 { return uint64(index) * 0x9e3779b97f4a7c15 }

func appendParcelKey(buffer []byte, index int) []byte {
	buffer = append(buffer, "parcels/"...)
	for scattered, shift := scatterIndex(index), 60; shift >= 0; shift -= 4 {
		buffer = append(buffer, "0123456789abcdef"[scattered>>shift&15])
	}
	return buffer
}

const jsonTemplate = `{"id":"FW############","status":"in_transit","depot":"DEP-####","weight_g":#####,"origin":"NL-####","destination":"DE-#####",` +
	`"updated_at":"2027-01-07T##:##:##.###Z","carrier":"fourwinds","route":["HUB-###","HUB-###"],"customs":{"cleared":false,"code":"######"}}`

// appendValue appends a new value of 250 bytes.
func (w *workload) appendValue(buffer []byte) []byte {
	buffer = append(buffer, jsonTemplate[:250]...)
	var bits uint64
	for index, value := 0, buffer[len(buffer)-250:]; index < len(value); index++ {
		if index%8 == 0 {
			bits = w.random.Uint64()
		}
		if w.incompressible {
			value[index] = byte(bits)
		} else if value[index] == '#' {
			value[index] = '0' + byte(bits)%10
		}
		bits >>= 8
	}
	return buffer
}

func (w *workload) put(keyIndex int) {
	w.key, w.value = appendParcelKey(w.key[:0], keyIndex), w.appendValue(w.value[:0])
	if _, err := w.store.Put(w.key, w.value, 0); err != nil {
		w.t.Fatal(err)
	}
}

// drawKeyIndex approximates a Zipf distribution with exponent 0.99, unless isUniform.
func (w *workload) drawKeyIndex() int {
	if w.isUniform {
		return w.random.IntN(w.keyCount)
	}
	return min(int(math.Pow(1+w.random.Float64()*(math.Pow(2*float64(w.keyCount), 0.01)-1), 100)/2), w.keyCount-1)
}

func (w *workload) publish() {
	w.publishWithoutFlush()
	w.flushIfDue()
}

func (w *workload) publishWithoutFlush() {
	generation := w.getRoot(0).Generation + 1
	start := time.Now()
	defer func() { w.longestPublish = max(w.longestPublish, time.Since(start)) }()
	root, _, err := w.store.Publish(wire.Position{Epoch: 1, Generation: generation}, 25*generation)
	if err != nil {
		w.t.Fatal(err)
	}
	w.roots = append(w.roots, root)
}

func (w *workload) flushIfDue() {
	if w.store.ShouldFlush() {
		w.store.Flush(nil, func(err error) {
			if err != nil {
				w.t.Error(err)
			}
		})
	}
}

// getRoot returns the root that was current age publishes ago.
func (w *workload) getRoot(age int) wire.Root { return w.roots[len(w.roots)-1-age] }

// loadKeys writes every key once, in key order.
func (w *workload) loadKeys() {
	indexes := make([]int32, w.keyCount)
	for index := range indexes {
		indexes[index] = int32(index)
	}
	slices.SortFunc(indexes, func(a, b int32) int { return cmp.Compare(scatterIndex(int(a)), scatterIndex(int(b))) })
	for count, index := range indexes {
		if w.put(int(index)); count%2000 == 1999 {
			w.publish()
		}
	}
	w.publish()
}

func (w *workload) write(count int) {
	for index := range count {
		if w.put(w.drawKeyIndex()); index%writesPerRoot == writesPerRoot-1 || index == count-1 {
			w.publish()
		}
	}
}

func (w *workload) flush() {
	done := make(chan error)
	w.store.Flush(nil, func(err error) { done <- err })
	require.NoError(w.t, <-done)
	releaseMemtables(w.store)
}

// sumPages reads a whole diff and adds up the counters of its pages.
func (w *workload) sumPages(request DiffRequest) (total DiffPage) {
	for !total.Done {
		page, err := w.store.ReadDiffPage(request)
		if err != nil {
			w.t.Fatal(err)
		}
		total.ChangeCount, total.NodesRead = total.ChangeCount+page.ChangeCount, total.NodesRead+page.NodesRead
		total.ChangeEntriesRead, total.BytesRead = total.ChangeEntriesRead+page.ChangeEntriesRead, total.BytesRead+page.BytesRead
		total.Done, request.AfterKey = page.Done, page.LastKey
	}
	return total
}

func BenchmarkLiveDiff(b *testing.B) {
	w := newWorkload(b, newTestEnvironment(b, Config{}, defaultPolicy), b.TempDir(), 10_000)
	w.loadKeys()
	w.flush()
	w.write(400 * writesPerRoot)
	for _, rootCount := range []int{4, 40} {
		for _, variant := range []struct {
			name    string
			request DiffRequest
		}{{"prefix", DiffRequest{Prefixes: [][]byte{[]byte("parcels/ab")}}}, {"all", DiffRequest{}}, {"old-values", DiffRequest{OldValues: true}}} {
			b.Run(fmt.Sprintf("roots=%d/%s", rootCount, variant.name), func(b *testing.B) {
				var count, changeCount int
				for b.Loop() {
					variant.request.From, variant.request.To = &w.roots[len(w.roots)-1-count%100-rootCount], w.getRoot(count%100)
					count, changeCount = count+1, changeCount+w.sumPages(variant.request).ChangeCount
				}
				b.ReportMetric(float64(changeCount)/float64(count), "changes/op")
			})
		}
	}
	b.Run("scan-10-keys", func(b *testing.B) {
		for b.Loop() {
			_, err := w.store.ReadDiffPage(DiffRequest{To: w.getRoot(0), Prefixes: [][]byte{[]byte("parcels/ab")}, MaxChanges: 10})
			require.NoError(b, err)
		}
	})
}

// BenchmarkLongDiff reads a diff over many checkpoints in pages of 1 MiB, and then times a restart.
// The memory budget is that of a node limited to 448 MiB.
func BenchmarkLongDiff(b *testing.B) {
	goheap.AdviseHugePages(1 << 30)
	for _, variant := range []struct {
		name                      string
		keyCount, writeCount      int
		isUniform, incompressible bool
	}{
		{"catch-up", 200_000, 2_000_000, true, false},
		{"offline-hour-zipf", 3_900_000, 2_100_000, false, true},
		{"offline-hour-uniform", 3_900_000, 2_100_000, true, true},
	} {
		b.Run(variant.name, func(b *testing.B) {
			environment, directory := newTestEnvironment(b, Config{MemoryBytes: 232 << 20}, defaultPolicy), b.TempDir()
			w := newWorkload(b, environment, directory, variant.keyCount)
			w.isUniform, w.incompressible = variant.isUniform, variant.incompressible
			w.loadKeys()
			w.flush()
			from, diskBytes := w.getRoot(0), w.store.Stats().DiskBytes
			w.longestPublish = 0
			start := time.Now()
			w.write(variant.writeCount)
			writeSeconds := time.Since(start).Seconds()
			w.flush()
			var total DiffPage
			for b.Loop() {
				environment.cache.InvalidateAll()
				total = w.sumPages(DiffRequest{From: &from, To: w.getRoot(0)})
			}
			b.ReportMetric(float64(total.ChangeCount), "changes")
			b.ReportMetric(writeSeconds*1e6/float64(variant.writeCount), "µs/write")
			b.ReportMetric(w.longestPublish.Seconds()*1e3, "stall-ms")
			b.ReportMetric(float64(total.NodesRead), "nodes")
			b.ReportMetric(float64(total.BytesRead)/1e6, "read-MB")
			b.ReportMetric(float64(w.store.Stats().DiskBytes-diskBytes)/float64(variant.writeCount), "disk-B/write")

			require.NoError(b, w.store.Close())
			start = time.Now()
			newWorkload(b, environment, directory, 0)
			b.ReportMetric(time.Since(start).Seconds(), "restart-s")
		})
	}
}

// BenchmarkGet reads random keys of a store whose values are nearly all merged.
func BenchmarkGet(b *testing.B) {
	w := newWorkload(b, newTestEnvironment(b, Config{}, defaultPolicy), b.TempDir(), 1_000_000)
	w.isUniform = true
	w.loadKeys()
	w.write(500_000)
	w.flush()
	time.Sleep(4 * time.Second) // for the merges
	for b.Loop() {
		w.key = appendParcelKey(w.key[:0], w.drawKeyIndex())
		if _, _, found, err := w.store.Get(w.key); !found {
			b.Fatal(err)
		}
	}
}
