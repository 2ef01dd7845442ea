package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// abandonWrite leaves a write with an unknown outcome, and returns the function that lets it reach the shard.
func abandonWrite(t *testing.T, fake *fakeCluster, client *Client, options ...WriteOption) (applyLate func() *writeAnswer) {
	ctx, cancel := context.WithCancel(t.Context())
	fake.setWriteFault(func(_ *fakeNode, _ *shardWrite, apply func() *writeAnswer) *writeAnswer {
		applyLate = apply
		cancel()
		return newUncertainRefusal()
	})
	_, err := client.Put(ctx, testKey, []byte("abandoned"), options...)
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	writer := client.cluster.Load().getWriter(0, false)
	waitUntil(t, "the attempt has ended", func() bool {
		writer.mutex.Lock()
		defer writer.mutex.Unlock()
		return writer.inFlightCount+writer.sibling.inFlightCount == 0
	})
	fake.setWriteFault(nil)
	return applyLate
}

func TestNoWriteOvertakesARefusedFence(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for _, code := range []Code{apierror.PermissionDenied, apierror.Unauthenticated} {
			// The depths select the session of each write.
			for _, depths := range [][2]uint32{{0, 0}, {0, 1}, {1, 0}, {1, 1}} {
				fake := startFakeCluster(t, 1)
				client := fake.newClient(t, Config{})
				applyLate := abandonWrite(t, fake, client, WithDepth(depths[0]))
				fake.setWriteFault(func(*fakeNode, *shardWrite, func() *writeAnswer) *writeAnswer {
					fake.writeFault = nil
					return newRefusal(code)
				})
				_, err := client.Put(t.Context(), testKey, []byte("refused"), WithDepth(depths[1]))
				require.ErrorIs(t, err, code, "depths %v", depths)
				_, err = client.Put(t.Context(), testKey, []byte("later"), WithDepth(depths[1]))
				require.NoError(t, err)
				fake.runLocked(func() { applyLate() })
				require.Equal(t, []string{"later"}, fake.getAppliedValues(), "%s, depths %v", code, depths)
			}
		}
	})
}

func TestRefusedRetryIsFenced(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		client := fake.newClient(t, Config{})
		var applyLate func() *writeAnswer
		fake.setWriteFault(func(_ *fakeNode, _ *shardWrite, apply func() *writeAnswer) *writeAnswer {
			if applyLate == nil {
				applyLate = apply
				return newUncertainRefusal()
			}
			fake.writeFault = nil
			return newRefusal(apierror.Unauthenticated)
		})
		_, err := client.Put(t.Context(), testKey, []byte("refused"))
		require.ErrorIs(t, err, ErrOutcomeUnknown)
		putValue(t, client, "key", "later")
		fake.runLocked(func() { applyLate() })
		require.Equal(t, []string{"later"}, fake.getAppliedValues())
	})
}
