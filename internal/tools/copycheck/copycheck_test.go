package copycheck

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/recordfile"
)

func TestSnapshotOfAnEarlierVersionWinsOnlyAfterARollback(t *testing.T) {
	formatCursor := func(clusterID byte, generation uint64) client.Cursor {
		return (&client.CursorInfo{ClusterID: client.ClusterID{clusterID}, Position: client.Position{Epoch: 1, Generation: generation}}).GetCursor()
	}
	formatSnapshot := func(key string, generation uint64, previous client.Cursor) string {
		return fmt.Sprintf(`{"shard":0,"kind":"add","key":%q,"value":"1","version":%d}
{"shard":0,"previous_cursor":%q,"cursor":%q,"snapshot_begin":true,"version":%[2]d}
`, key, generation, previous, formatCursor(1, generation))
	}
	computeStates := func(text string) []ShardState {
		copied := New(1, []uint32{0})
		require.NoError(t, copied.Load(t.Context(), strings.NewReader(text), recordfile.Options{}))
		states, err := copied.ComputeStates([]uint32{0}, nil)
		require.NoError(t, err)
		return states
	}
	later, rollback := formatSnapshot("later", 9, ""), formatSnapshot("earlier", 5, formatCursor(1, 9))
	require.Equal(t, computeStates(formatSnapshot("earlier", 5, "")), computeStates(later+rollback))
	for _, previous := range []client.Cursor{"", formatCursor(1, 2), formatCursor(2, 9)} {
		require.Equal(t, computeStates(later), computeStates(later+formatSnapshot("earlier", 5, previous)), "previous cursor %q", previous)
	}
}
