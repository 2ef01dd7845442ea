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
	later, rollback := formatSnapshot("later", 9, ""), formatSnapshot("earlier", 5, formatCursor(1, 9))
	require.Equal(t, computeStates(t, formatSnapshot("earlier", 5, "")), computeStates(t, later+rollback))
	for _, previous := range []client.Cursor{"", formatCursor(1, 2), formatCursor(2, 9)} {
		require.Equal(t, computeStates(t, later), computeStates(t, later+formatSnapshot("earlier", 5, previous)), "previous cursor %q", previous)
	}
}

// A group's members continue their files after an upgrade, with other shards than before.
func TestFollowLinesWithoutAVersionPrecedeThoseWithOne(t *testing.T) {
	const (
		earlierRelease = `{"shard":0,"kind":"add","key":"dropped","value":"old"}
{"shard":0,"previous_cursor":"","cursor":"a","snapshot_begin":true}
{"shard":0,"kind":"add","key":"kept","value":"old"}
{"shard":0,"kind":"add","key":"updated","value":"old"}
{"shard":0,"kind":"add","key":"deleted","value":"old"}
{"shard":0,"previous_cursor":"a","cursor":"b","snapshot_begin":true}
`
		changes = `{"shard":0,"kind":"add","key":"added","value":"new","version":7}
{"shard":0,"kind":"delete","key":"deleted","version":7}
{"shard":0,"kind":"update","key":"updated","value":"new","version":7}
{"shard":0,"previous_cursor":"b","cursor":"c","snapshot_begin":%t,"version":7}
`
		changedRecords = `{"key":"added","value":"new"}
{"key":"updated","value":"new"}
`
	)
	for isSnapshot, records := range map[bool]string{true: changedRecords, false: changedRecords + `{"key":"kept","value":"old"}`} {
		expected, currentRelease := computeStates(t, records), fmt.Sprintf(changes, isSnapshot)
		require.Equal(t, expected, computeStates(t, earlierRelease+currentRelease), "snapshot: %t", isSnapshot)
		require.Equal(t, expected, computeStates(t, currentRelease+earlierRelease), "snapshot: %t", isSnapshot)
	}
}

func computeStates(t *testing.T, text string) []ShardState {
	copied := New(1, []uint32{0})
	require.NoError(t, copied.Load(t.Context(), strings.NewReader(text), recordfile.Options{}))
	states, err := copied.ComputeStates([]uint32{0}, nil)
	require.NoError(t, err)
	return states
}
