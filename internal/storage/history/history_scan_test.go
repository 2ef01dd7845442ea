package history

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// stageEqualVersion gives a random key, which may be absent, a version of its current state.
func (h *harness) stageEqualVersion() {
	key := h.drawKey()
	value, exists := h.contents[key]
	writes := []Write{{Key: []byte(key), Value: []byte(value), IsDelete: !exists}}
	require.NoError(h.t, h.store.Prepare(writes))
	require.False(h.t, h.store.StageVersion(&writes[0], 0))
	h.recordChange(key, true)
}

// scannedKey is what checkScan reads of one key.
type scannedKey struct {
	generations []uint64
	// change is one of the key's states, and isEqualToLast compares it with the last.
	change        testChange
	isEqualToLast bool
}

// checkScan compares every version between two retained roots with the model. Every other call merges some versions.
func (h *harness) checkScan(fromIndex, toIndex int, diff DiffRequest) {
	request := ScanRequest{From: h.roots[fromIndex].Position, To: diff.To, EndKey: diff.EndKey, Prefixes: diff.Prefixes, KeysOnly: diff.KeysOnly,
		MaxBytes: 3000, MaxChanges: 40, IsSameChange: func(earlier, later uint64) bool { return toIndex%2 == 0 && earlier/8 == later/8 }}
	selectState := func(stateCount int) int { return fromIndex % stateCount }
	actual := map[string]scannedKey{}
	for isDone := false; !isDone; {
		page, err := h.store.ScanHistories(request, func(scan *Scan) {
			for scan.Next() {
				generations := scan.GetGenerations()
				index := selectState(len(generations))
				actual[string(scan.GetKey())] = scannedKey{generations: slices.Clone(generations[1:]), isEqualToLast: scan.AreEqual(index, len(generations)-1)}
				scan.AddChange(index)
			}
		})
		if fromIndex < len(h.roots)-1 && h.roots[fromIndex+1].clockMs < h.horizonMs {
			require.ErrorIs(h.t, err, ErrRootNotRetained, "root %d is only held", fromIndex)
			return
		}
		require.NoError(h.t, err)
		for _, change := range decodeChanges(nil, page.Changes) {
			scanned := actual[change.key]
			require.Zero(h.t, scanned.change, "key %q is in two pages", change.key)
			scanned.change = change
			actual[change.key] = scanned
		}
		request.AfterKey, isDone = page.LastKey, len(page.LastKey) == 0
	}

	rootsByKey := map[string][]modelRoot{}
	for _, root := range h.roots[fromIndex+1 : toIndex+1] {
		for _, key := range root.changedKeys {
			roots := rootsByKey[key]
			if len(roots) > 0 && request.IsSameChange(roots[len(roots)-1].Generation, root.Generation) {
				roots = roots[:len(roots)-1]
			}
			if keyspace.MatchesKey(diff.Prefixes, []byte(key)) && (len(diff.EndKey) == 0 || key <= string(diff.EndKey)) {
				rootsByKey[key] = append(roots, root)
			}
		}
	}
	require.Equal(h.t, slices.Sorted(maps.Keys(rootsByKey)), slices.Sorted(maps.Keys(actual)), "from root %d to root %d", fromIndex, toIndex)
	for key, roots := range rootsByKey {
		expected := scannedKey{change: testChange{kind: wire.ChangeDelete, key: key}}
		for _, root := range roots {
			expected.generations = append(expected.generations, root.Generation)
		}
		value, exists := slices.Concat(h.roots[fromIndex:fromIndex+1], roots)[selectState(len(roots)+1)].contents[key]
		lastValue, existsLast := h.roots[toIndex].contents[key]
		expected.isEqualToLast = exists == existsLast && value == lastValue
		if exists {
			expected.change.kind = wire.ChangeUpdate
		}
		if !diff.KeysOnly {
			expected.change.value = value
		}
		scanned := actual[key]
		if scanned.change != expected.change || scanned.isEqualToLast != expected.isEqualToLast || !slices.Equal(scanned.generations, expected.generations) {
			require.Equal(h.t, expected, scanned, "from root %d to root %d", fromIndex, toIndex)
		}
	}
}

func TestChangeWithoutNetEffectLeavesAVersionAndNoDiff(t *testing.T) {
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, smallPolicy)
	h.put("recreated", "value")
	first := h.publish()
	h.delete("recreated")
	h.put("recreated", "value")
	h.put("transient", "value")
	h.delete("transient")
	require.Equal(t, first.Hash, h.publish().Hash)
	require.Equal(t, []string{"recreated", "transient"}, h.getLatest().changedKeys)
	h.checkScan(1, 2, DiffRequest{To: h.getLatest().Root})
	h.checkDiff(0, 2, DiffRequest{})
	h.checkDiff(1, 2, DiffRequest{})
}

func TestScanThatSelectsNothingEndsAfterBoundedWork(t *testing.T) {
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, defaultPolicy)
	for index := range maxUnchangedKeys + 1 {
		h.put(fmt.Sprintf("%06d", index), "")
	}
	request := ScanRequest{To: h.publish().Root, MaxBytes: math.MaxInt, MaxChanges: math.MaxInt}
	var keyCounts []int
	for isDone := false; !isDone; {
		keyCount := 0
		page, err := h.store.ScanHistories(request, func(scan *Scan) {
			for scan.Next() {
				keyCount++
			}
		})
		require.NoError(t, err)
		keyCounts, request.AfterKey, isDone = append(keyCounts, keyCount), page.LastKey, len(page.LastKey) == 0
	}
	require.Equal(t, []int{maxUnchangedKeys, 1}, keyCounts)
}
