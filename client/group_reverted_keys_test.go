package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// last2-1: a recovered shard refuses a request for reverted keys.
func TestCaughtUpMemberAsksForNoRevertedKeysInALongDiff(t *testing.T) {
	const keyCount = 3 * fakePageChanges
	runVirtualCluster(t, 1, func(t *testing.T, fake *fakeCluster) {
		coordinator, log := &scriptedCoordinator{leaseIDs: map[uint32]uint64{0: 1}}, new(valueLog)
		client, options := coordinator.newClient(t, fake), FollowOptions{Group: "dock", StoreCursors: true, OnError: func(error) {}}
		runInBackground(t, func(ctx context.Context) error { return client.Follow(ctx, options, log.recordBatch) })
		time.Sleep(time.Second)
		revertedKeysPageCount := 0
		fake.runLocked(func() {
			fake.pageFault = func(_ *fakeNode, request *rootdiffv1.PageRead) *Error {
				if request.IncludesRevertedKeys {
					revertedKeysPageCount++
				}
				return nil
			}
		})
		coordinator.setUnreachable(true)
		time.Sleep(wire.GroupLeaseDuration + time.Second)
		putKeys(t, client, "key", keyCount, "value")
		time.Sleep(time.Second)
		log.requireState(t, nil, nil)
		coordinator.setUnreachable(false)
		time.Sleep(wire.GroupLeaseDuration)
		log.mutex.Lock()
		defer log.mutex.Unlock()
		require.Len(t, log.values, keyCount)
		fake.runLocked(func() { require.Zero(t, revertedKeysPageCount) })
	})
}
