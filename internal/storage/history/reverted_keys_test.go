package history

import (
	"maps"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// checkRevertedKeys requires that a diff with IncludesRevertedKeys has the target's state of each key that differs at a
// retained root in between or has a version after an unexpired one, and no key without a version.
func (h *harness) checkRevertedKeys(fromIndex, toIndex int, request DiffRequest) {
	from, to := h.roots[fromIndex].contents, h.roots[toIndex].contents
	request.IncludesRevertedKeys = true
	actual, err := readDiff(h.store, request, nil)
	require.NoError(h.t, err)
	// isRequired has the keys with a version, and is true for those that the diff must have.
	isRequired := map[string]bool{}
	for index := fromIndex; index < toIndex; index++ {
		contents, isRetained := h.roots[index].contents, h.isRetained(index)
		for _, key := range h.roots[index+1].changedKeys {
			isRequired[key] = isRequired[key] || h.roots[index+1].clockMs >= h.horizonMs
		}
		for _, keys := range []map[string]string{contents, to} {
			for key := range keys {
				value, existed := contents[key]
				if target, exists := to[key]; existed != exists || value != target {
					isRequired[key] = isRequired[key] || isRetained
				}
			}
		}
	}
	for _, delivered := range actual {
		_, isChanged := isRequired[delivered.key]
		require.True(h.t, isChanged, "key %q has no version", delivered.key)
		isRequired[delivered.key] = true
	}
	// The expected changes are those from a state in which each of these keys has a value that no root has.
	stale := maps.Clone(to)
	for key := range isRequired {
		if isRequired[key] {
			stale[key] = "stale"
		}
	}
	expected := computeDiff(stale, to, request)
	for index := range expected {
		change := &expected[index]
		oldValue, existed := from[change.key]
		if change.oldValue != "" {
			change.oldValue = oldValue
		}
		if !existed && change.kind == wire.ChangeUpdate {
			change.kind = wire.ChangeAdd
		}
	}
	require.Equal(h.t, expected, actual, "diff from root %d to root %d", fromIndex, toIndex)
}
