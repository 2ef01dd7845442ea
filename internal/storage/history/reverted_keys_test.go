package history

import (
	"maps"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// checkRevertedKeys requires that a diff with IncludesRevertedKeys has the target's state of each key that differs at a
// retained root in between, and no key that is the same at all roots.
func (h *harness) checkRevertedKeys(fromIndex, toIndex int, request DiffRequest) {
	from, to := h.roots[fromIndex].contents, h.roots[toIndex].contents
	request.IncludesRevertedKeys = true
	actual, err := readDiff(h.store, request, nil)
	require.NoError(h.t, err)
	// isRequired has the keys that differ at any root, and is true for those that do at a retained one.
	isRequired := map[string]bool{}
	for index := fromIndex; index < toIndex; index++ {
		contents, isRetained := h.roots[index].contents, h.isRetained(index)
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
		require.True(h.t, isChanged, "key %q is the same at all roots", delivered.key)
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
