package group

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A group's cursors reach every member, whose token may be limited to the group's prefixes.
func TestCursorWithKeyOutsideThePrefixesIsNotStored(t *testing.T) {
	// It is from an unfiltered snapshot that has reached the key "b/secret".
	const cursor = "r1-AwAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAACGIvc2VjcmV0IfoxrQ"
	topology := &rootdiffv1.Topology{ClusterId: make([]byte, 16), ShardCount: 1}
	for prefix, expectedCount := range map[string]int{"a/": 0, "b/": 1} {
		valid, err := ValidateHeartbeat(&rootdiffv1.GroupHeartbeat{Group: "g", Member: "m", Prefixes: [][]byte{[]byte(prefix)}, Cursors: []string{cursor}},
			topology)
		require.NoError(t, err)
		require.Len(t, valid.Cursors, expectedCount, "prefix %q", prefix)
	}
}

func TestConfirmationMayHaveManyCursorsOfOneShard(t *testing.T) {
	topology := &rootdiffv1.Topology{ClusterId: make([]byte, 16), ShardCount: 1}
	receipt := buildReceipt(&rootdiffv1.ShardLease{Id: 1}, 1, 1)
	confirmation := &rootdiffv1.GroupHeartbeat{Group: "archive", IsConfirmation: true, Cursors: slices.Repeat([]string{receipt}, 4<<20/len(receipt))}
	valid, err := ValidateHeartbeat(confirmation, topology)
	require.NoError(t, err)
	require.Equal(t, len(confirmation.Cursors), len(valid.Cursors))
	confirmation.Cursors = append(confirmation.Cursors, receipt)
	_, err = ValidateHeartbeat(confirmation, topology)
	require.ErrorIs(t, err, apierror.TooLarge)
}

func TestPrefixLimitOfAGroupOn512Shards(t *testing.T) {
	validatePrefixes := func(prefixCount, prefixBytes int) error {
		heartbeat := &rootdiffv1.GroupHeartbeat{Group: "customs", Member: "a"}
		for index := range prefixCount {
			heartbeat.Prefixes = append(heartbeat.Prefixes, fmt.Appendf(nil, "%0*d", prefixBytes, index))
		}
		_, err := ValidateHeartbeat(heartbeat, &rootdiffv1.Topology{ShardCount: 512})
		return err
	}
	require.NoError(t, validatePrefixes(256, 18))
	require.NoError(t, validatePrefixes(1, wire.MaxKeyBytes))
	require.ErrorIs(t, validatePrefixes(256, 19), apierror.TooLarge)
}
