package transfer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/recordfile"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// formatBatch returns the output of follow for a batch that adds key, in a source of two shards. A previous generation of 0 makes it a snapshot.
func formatBatch(shard uint32, previous, generation uint64, key string, prefixes ...string) string {
	formatCursor := func(generation uint64) client.Cursor {
		if generation == 0 {
			return ""
		}
		info := client.CursorInfo{Shard: shard, Position: client.Position{Epoch: 1, Generation: generation}, Root: tree.Hash{byte(generation)}}
		for _, prefix := range prefixes {
			info.Prefixes = append(info.Prefixes, []byte(prefix))
		}
		info.SetFilter(info.Prefixes)
		return info.GetCursor()
	}
	return fmt.Sprintf(`{"shard":%d,"kind":"add","key":%q,"value":"1","version":%d}`+"\n"+
		`{"shard":%[1]d,"cursor":%[4]q,"previous_cursor":%q,"snapshot_begin":%t,"shard_count":2}`+"\n",
		shard, key, generation, formatCursor(generation), formatCursor(previous), previous == 0)
}

func TestChangesContinueEveryOverlappingFilter(t *testing.T) {
	longPrefix := strings.Repeat("a", 300)
	formatChanges := func(previous uint64, prefixes ...string) string {
		return formatBatch(0, previous, previous+1, "key", prefixes...)
	}
	for name, testCase := range map[string]struct {
		input  string
		hasGap bool
	}{
		"wider filter after a gap":    {formatChanges(1, "a") + formatChanges(3, "a", "b"), true},
		"narrower filter after a gap": {formatChanges(1) + formatChanges(3, "a"), true},
		"digest after a gap":          {formatChanges(1, "a") + formatChanges(3, longPrefix), true},
		"gap of a resumed prefix":     {formatChanges(1, "a", "b") + formatChanges(2, "a") + formatChanges(3, "a", "b"), true},
		"gap beside a disjoint one":   {formatChanges(1, "a") + formatChanges(3, "b") + formatChanges(4), true},
		"disjoint filters":            {formatChanges(1, "a") + formatChanges(3, "b") + formatChanges(4, "b"), false},
		"wider filter and back":       {formatChanges(1, "a") + formatChanges(2, "a", "b") + formatChanges(3, "a", "b") + formatChanges(4, "a"), false},
		"narrower filters in turn":    {formatChanges(1) + formatChanges(2, "a") + formatChanges(3, "ab") + formatChanges(4, "abc"), false},
		"consecutive digest":          {formatChanges(1) + formatChanges(2, longPrefix) + formatChanges(3, longPrefix), false},
	} {
		err := ReadWrites(t.Context(), nil, strings.NewReader(testCase.input), &ImportOptions{}, func([]recordfile.Entry) error { return nil })
		if testCase.hasGap {
			require.ErrorContains(t, err, "expected consecutive changes", name)
		} else {
			require.NoError(t, err, name)
		}
	}
}
