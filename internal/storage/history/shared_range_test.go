package history

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// newIndexedHarness returns a harness whose segments get neither a checkpoint nor a merge.
func newIndexedHarness(t testing.TB) *harness {
	limits := defaultPolicy
	limits.maintenanceInterval, limits.maxIntervalSegments, limits.checkpointRatio, limits.maxChangesPerKey = time.Hour, 1000, 1000, 1000
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, limits)
	h.pauseMerges(true)
	return h
}

func formatDockPrefix(depot int) []byte { return fmt.Appendf(nil, "docks/%05d/", depot) }

func TestSnapshotsOfAdjacentPrefixesShareTheirReads(t *testing.T) {
	const depotCount, segmentCount = 300, 6
	h := newIndexedHarness(t)
	for segmentIndex := range segmentCount + 1 {
		for range 18 {
			for range 20 {
				if key := fmt.Sprintf("%s%d", formatDockPrefix(h.random.IntN(depotCount)), h.random.IntN(3)); h.random.IntN(4) == 0 {
					h.delete(key)
				} else {
					h.put(key, h.drawValue())
				}
			}
			h.publish()
		}
		if segmentIndex < segmentCount {
			h.flush()
		}
	}
	releaseMemtables(h.store)
	entryCount := 0
	for depot := range depotCount {
		page, err := h.store.ReadDiffPage(DiffRequest{To: h.getLatest().Root, Prefixes: [][]byte{formatDockPrefix(depot)}})
		require.NoError(t, err)
		entryCount += page.ChangeEntriesRead
	}
	// Without sharing, a snapshot decodes half a group of each segment: over 150 entries.
	require.Less(t, entryCount, 30*depotCount)

	for depot := range depotCount + 1 {
		prefixes := [][]byte{formatDockPrefix(depot)}
		h.checkDiff(-1, len(h.roots)-1, DiffRequest{Prefixes: prefixes})
		h.checkDiff(-1, h.random.IntN(len(h.roots)), DiffRequest{Prefixes: append(prefixes, formatDockPrefix(depot+1+h.random.IntN(20))), MaxChanges: 1})
	}
	for _, prefix := range []string{"a", "docks/", "docks/001", "z", "\xff"} {
		h.checkDiff(-1, len(h.roots)-1, DiffRequest{Prefixes: [][]byte{[]byte(prefix)}})
	}
}

// The fences of the largest segment do not divide the keys of the others.
func TestSnapshotOfPrefixIgnoresOversizedSharedRange(t *testing.T) {
	const keysPerSegment = 4 * maxSharedRangeEntriesPerSegment
	h := newIndexedHarness(t)
	for segmentIndex := range 3 {
		for index := range keysPerSegment - segmentIndex*100 {
			h.put(string(formatDockPrefix(segmentIndex*keysPerSegment+index)), "in transit")
		}
		h.publish()
		h.flush()
	}
	h.publish()
	releaseMemtables(h.store)
	for depot := 0; depot < 3*keysPerSegment; depot += 37 {
		h.checkDiff(-1, len(h.roots)-1, DiffRequest{Prefixes: [][]byte{formatDockPrefix(depot)}})
	}
	for _, entry := range h.environment.cache.All() {
		if entry.merged != nil {
			require.LessOrEqual(t, len(entry.merged.entries), 3*maxSharedRangeEntriesPerSegment+1)
		}
	}
}

// BenchmarkSnapshotOfShortPrefix reads a shard of "bench peak --spread-displays --consumers 30000" after its load.
func BenchmarkSnapshotOfShortPrefix(b *testing.B) {
	const depotCount, segmentCount, setsPerSegment, writesPerSet = 28_000, 10, 60, 60
	h := newIndexedHarness(b)
	position := h.getLatest().Position
	for segmentIndex := range segmentCount + 1 {
		for range setsPerSegment {
			for index := range writesPerSet {
				key := fmt.Appendf(nil, "parcels/%d", h.random.Uint32())
				if index%5 == 0 {
					key = fmt.Append(formatDockPrefix(h.random.IntN(depotCount)), h.random.Uint32())
				}
				_, err := h.store.Put(key, []byte(strings.Repeat(fmt.Sprint(h.random.Uint64()), 12)), 0)
				require.NoError(b, err)
			}
			position.Generation++
			_, _, err := h.store.Publish(position, position.Generation)
			require.NoError(b, err)
		}
		if segmentIndex < segmentCount {
			h.flush()
		}
	}
	releaseMemtables(h.store)
	for _, isCached := range []bool{true, false} {
		b.Run(fmt.Sprint("cached=", isCached), func(b *testing.B) {
			for b.Loop() {
				if !isCached {
					h.environment.cache.InvalidateAll()
				}
				if _, err := h.store.ReadDiffPage(DiffRequest{To: h.store.GetCurrentRoot(), Prefixes: [][]byte{formatDockPrefix(h.random.IntN(depotCount))}}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
