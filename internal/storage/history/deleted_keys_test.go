package history

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestSnapshotAfterAMassDeleteCostsTheLiveKeys(t *testing.T) {
	const keyCount = 30_000
	for name, isDeleted := range map[string]func(rank int) bool{
		"leading": func(rank int) bool { return rank < keyCount-300 },
		"sparse":  func(rank int) bool { return rank%100 != 0 },
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			w := newMergingWorkload(t, vfs.NewMem(), keyCount)
			w.writeAndMerge(4, 1)
			keys := make([][]byte, keyCount)
			for index := range keys {
				keys[index] = appendParcelKey(nil, index)
			}
			slices.SortFunc(keys, bytes.Compare)
			for rank, key := range keys {
				if isDeleted(rank) {
					_, err := w.store.Delete(key, 0)
					require.NoError(t, err)
				}
			}
			w.publish()
			readSnapshot := func() DiffPage {
				total := w.sumPages(DiffRequest{To: w.getRoot(0)})
				require.Equal(t, 300, total.ChangeCount, name)
				return total
			}
			readSnapshot()

			time.Sleep(defaultPolicy.checkpointPeriod)
			for w.store.HasPendingCheckpoint() {
				require.NoError(t, w.store.AdvanceCheckpoint())
				if w.store.ShouldFlush() {
					w.flush()
				}
			}
			require.NotZero(t, w.store.Stats().RunCount)
			require.Less(t, readSnapshot().ChangeEntriesRead, 2000, name)
		})
	}
}
