//go:build simulation

package simulation

import (
	"errors"
	"path"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/simulation/disk"
)

// No node is lost, and the shard's files are destroyed on all three.
func TestRecoverEmptiesAShardWhoseReplicasAreAllDamaged(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		l := newSingleShardLoss(t, Config{NodeCount: 3, ShardCount: 1})
		l.lost, l.survivors, l.request = nil, []int{0, 1, 2}, &rootdiffv1.RecoverRequest{EmptiesLostShards: true}
		l.putLargeValues()
		require.Empty(t, l.requireRecovery().Groups, "the shard is intact")
		for _, index := range l.survivors {
			require.NoError(t, l.cluster.Terminate(index))
		}
		for _, index := range l.survivors {
			filesystem, directory := l.cluster.getNode(index).disk, disk.DataDirectory+"/shards/0000"
			names, err := filesystem.List(directory)
			require.NoError(t, err)
			for _, name := range names {
				if file, err := filesystem.Create(path.Join(directory, name), vfs.WriteCategoryUnspecified); err == nil { // It may be a directory.
					require.NoError(t, errors.Join(file.Sync(), file.Close()))
				}
			}
			require.NoError(t, l.cluster.Restart(index))
		}
		time.Sleep(10 * time.Second)
		groups := l.requireRecovery().Groups
		require.Len(t, groups, 1)
		require.Equal(t, rootdiffv1.RecoveryAction_RECOVERY_ACTION_EMPTY, groups[0].Action)
		l.putKey("a", "1")
		l.cluster.WaitUntilHealthy()
		l.requireDiff("", map[string]string{"a": "1"})
	})
}
