package history

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// checkLiveDiff selects a random detail of each key between two unexpired roots, alone and beside older and later origins.
func (h *harness) checkLiveDiff(fromIndex, toIndex int, prefixes [][]byte) {
	var diff LiveDiff
	request := LiveDiffRequest{From: h.roots[fromIndex].Root, To: h.roots[toIndex].Root, Prefixes: prefixes, MaxVersionCount: math.MaxInt, Select: func(changes []LiveChange) {
		for index := range changes {
			changes[index].Detail = Detail(len(changes[index].Key)+fromIndex+index) % (DetailOldValue + 1)
		}
	}}
	require.NoError(h.t, h.store.ReadLiveDiff(request, &diff))
	h.checkLiveChanges(fromIndex, toIndex, prefixes, diff.Changes)

	indexes, ends := []int{(fromIndex + toIndex) / 2, fromIndex, toIndex}, []int{0}
	for _, index := range indexes {
		request.Origins = append(request.Origins, LiveOrigin{Root: h.roots[index].Root})
	}
	request.Origins = append(request.Origins, LiveOrigin{Root: wire.Root{Position: request.From.Position, Hash: tree.Hash{1}}})
	request.Pick = func(written []LiveChange) (picks []LivePick) {
		ends = ends[:1]
		for _, origin := range request.Origins[:len(indexes)] {
			for index := range written {
				if written[index].Generation > origin.Root.Generation {
					picks = append(picks, LivePick{index, origin.Root.Generation})
				}
			}
			ends = append(ends, len(picks))
		}
		return picks
	}
	require.NoError(h.t, h.store.ReadLiveDiff(request, &diff))
	require.ErrorIs(h.t, request.Origins[len(indexes)].Err, ErrRootNotRetained)
	for originIndex, index := range indexes {
		require.NoError(h.t, request.Origins[originIndex].Err)
		h.checkLiveChanges(index, toIndex, prefixes, diff.Changes[ends[originIndex]:ends[originIndex+1]])
	}
}

// checkLiveChanges requires that the keys of changes are those that have a version.
func (h *harness) checkLiveChanges(fromIndex, toIndex int, prefixes [][]byte, changes []LiveChange) {
	from, to := h.roots[fromIndex], h.roots[toIndex]
	var expectedKeys, actualKeys []string
	for _, root := range h.roots[fromIndex+1 : toIndex+1] {
		expectedKeys = append(expectedKeys, root.changedKeys...)
	}
	slices.Sort(expectedKeys)
	expectedKeys = slices.DeleteFunc(slices.Compact(expectedKeys), func(key string) bool { return !keyspace.MatchesKey(prefixes, []byte(key)) })
	for _, change := range changes {
		key := string(change.Key)
		actualKeys = append(actualKeys, key)
		before, existed := from.contents[key]
		after, exists := to.contents[key]
		var expectedKind wire.ChangeKind
		switch {
		case change.Detail == DetailNone || existed == exists && before == after:
		case !exists:
			expectedKind = wire.ChangeDelete
		case !existed:
			expectedKind = wire.ChangeAdd
		default:
			expectedKind = wire.ChangeUpdate
		}
		require.Equal(h.t, []int{len(before), len(after)}, []int{int(change.OldValueBytes), int(change.ValueBytes)})
		for fingerprint, value := range map[*uint16]string{&change.OldFingerprint: before, &change.Fingerprint: after} {
			if value != "" {
				require.Equal(h.t, makeValueRef(tree.Value{Hash: tree.HashValue([]byte(value))}).fingerprint, *fingerprint)
			}
		}
		if expectedKind == 0 || change.Detail < DetailOldValue {
			before = ""
		}
		if expectedKind == 0 || change.Detail < DetailValue {
			after = ""
		}
		require.Equal(h.t, []any{expectedKind, before, after}, []any{change.Kind, string(change.OldValue), string(change.Value)}, "key %q", key)
	}
	require.True(h.t, slices.Equal(expectedKeys, actualKeys), "diff from root %d to root %d: expected keys %q, actual %q", fromIndex, toIndex, expectedKeys, actualKeys)
}

func TestLiveDiffRefusesOldAndLongDiffs(t *testing.T) {
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, defaultPolicy)
	for range 3 {
		h.writeRandomKeys(20)
		h.publish()
	}
	from, supersededMs := h.roots[len(h.roots)-3].Root, h.roots[len(h.roots)-2].clockMs
	for request, expected := range map[*LiveDiffRequest]error{
		{MinSupersededMs: supersededMs, MaxVersionCount: 40}:     nil,
		{MinSupersededMs: supersededMs + 1, MaxVersionCount: 40}: ErrLongDiff,
		{MinSupersededMs: supersededMs, MaxVersionCount: 1}:      ErrLongDiff,
	} {
		request.From, request.To, request.Select = from, h.getLatest().Root, func([]LiveChange) {}
		require.ErrorIs(t, h.store.ReadLiveDiff(*request, new(LiveDiff)), expected)
		request.Origins, request.Pick = []LiveOrigin{{Root: from}}, func([]LiveChange) []LivePick { return nil }
		err := h.store.ReadLiveDiff(*request, new(LiveDiff))
		require.ErrorIs(t, errors.Join(err, request.Origins[0].Err), expected)
	}
}
