package client

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestFollowThroughAnUnconfirmedNodeAsksOthersForTheVersionBase(t *testing.T) {
	const restoredBase = 1 << 40
	for name, testCase := range map[string]struct {
		hasLeader bool
		// silentCount is the number of the other nodes that do not answer.
		silentCount int
	}{"metadata leader": {true, 0}, "no leader": {false, 0}, "no leader and a silent node": {false, 1}, "cut off": {false, 2}} {
		t.Run(name, func(t *testing.T) {
			runVirtualCluster(t, 1, func(t *testing.T, f *fakeCluster) {
				f.runLocked(func() {
					f.nodes[0].isUnconfirmed = true
					for index, node := range f.nodes[1:] {
						node.versionBase, node.isUnconfirmed, node.isSilent = restoredBase, !testCase.hasLeader, index < testCase.silentCount
					}
				})
				client, err := New(Config{Endpoints: []string{f.nodes[0].address}, Dial: getFakeDialer()})
				require.NoError(t, err)
				defer client.Close()
				var version uint64
				var startDelay time.Duration
				startedAt := time.Now()
				err = client.Follow(t.Context(), FollowOptions{OnError: func(error) {}, LoadCursors: func(context.Context) (map[uint32]Cursor, error) {
					startDelay = time.Since(startedAt)
					return nil, nil
				}}, func(_ context.Context, batch *Batch) error {
					version = batch.Version
					return StopFollow(context.Canceled)
				})
				require.ErrorIs(t, err, context.Canceled)
				if testCase.silentCount < fakeNodeCount-1 {
					require.GreaterOrEqual(t, version, uint64(restoredBase))
					require.Less(t, startDelay, hedgeDelay)
				} else {
					require.Less(t, startDelay, 2*hedgeDelay)
					var violation error
					if version < restoredBase {
						violation = fmt.Errorf("version is %d, expected at least %d", version, uint64(restoredBase))
					}
					knownbug.ExpectFailure(t, "vbulk-7", violation)
				}
			})
		})
	}
}
