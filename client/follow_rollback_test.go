package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// The doorbells never go back, because the relay has never sent the root that the shard loses.
func TestFollowDetectsTheLossOfARootThatRangNoDoorbell(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		client := fake.newClient(t, Config{})
		putValue(t, client, "parcel", "in the image")
		var imageVersionCount int
		fake.runLocked(func() {
			imageVersionCount = len(fake.shards[0].versions)
			doorbells := wire.AppendDoorbell(nil, &wire.Doorbell{Root: fake.shards[0].getCurrent().root})
			fake.modifyFrame = func(_ *fakeNode, frame *rootdiffv1.Frame) { frame.Doorbells = doorbells }
		})
		putValue(t, client, "parcel", "lost")
		result, _ := runInBackground(t, func(ctx context.Context) error {
			return client.Follow(ctx, FollowOptions{}, func(context.Context, *Batch) error {
				fake.runLocked(func() { fake.shards[0].versions = fake.shards[0].versions[:imageVersionCount] })
				return nil
			})
		})
		require.ErrorIs(t, receive(t, result), ErrResnapshotRequired)
	})
}
