package group

import (
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// A group's cursors reach every member, whose token may be limited to the group's prefixes.
func TestCursorWithKeyOutsideThePrefixesIsNotStored(t *testing.T) {
	// It is from an unfiltered snapshot that has reached the key "b/secret".
	const cursor = "r1-AwAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAACGIvc2VjcmV0IfoxrQ"
	topology := &rootdiffv1.Topology{ClusterId: make([]byte, 16), ShardCount: 1}
	for prefix, expectedCount := range map[string]int{"a/": 0, "b/": 1} {
		valid, err := ValidateHeartbeat(&rootdiffv1.GroupHeartbeat{Group: "g", Member: "m", Prefixes: [][]byte{[]byte(prefix)}, Cursors: []string{cursor}}, topology)
		require.NoError(t, err)
		require.Len(t, valid.Cursors, expectedCount, "prefix %q", prefix)
	}
}
