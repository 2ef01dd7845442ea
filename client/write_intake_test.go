package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// Each goroutine chains its writes to one key by conditions, so a write that passes another fails.
func TestStagedAndDirectWritesKeepTheirOrderAcrossLeaderChanges(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake, ctx := startFakeCluster(t, 2), t.Context()
		client := fake.newClient(t, Config{})
		faults := rand.New(rand.NewPCG(1, 0))
		fake.setWriteFault(func(_ *fakeNode, _ *shardWrite, apply func() *writeAnswer) *writeAnswer {
			if faults.IntN(100) == 0 {
				fake.leaderID = fake.leaderID%fakeNodeCount + 1
			}
			return apply()
		})
		var writers sync.WaitGroup
		for seed := range uint64(4) {
			writers.Go(func() {
				key, random, condition := fmt.Append(nil, "key", seed), rand.New(rand.NewPCG(seed, 1)), IfAbsent()
				for index := range 1000 {
					value := []byte(strconv.Itoa(index))
					var err error
					switch random.IntN(20) {
					case 0:
						_, err = client.Put(ctx, key, value, condition)
					case 1:
						err = client.WriteMany(ctx, []Write{{Operations: []Operation{condition.newOperation(OperationPut, key, value)}}})[0].Err
					case 2:
						value = append(value, strings.Repeat(" ", maxStagedWriteBytes)...)
						fallthrough
					default:
						err = client.PutAsync(ctx, key, value, nil, condition)
					}
					assert.NoError(t, err, "write %d", index)
					condition = IfValueHash(tree.HashValue(value))
				}
			})
		}
		writers.Wait()
		require.NoError(t, client.Flush(ctx))
		require.Len(t, fake.getAppliedValues(), 4000)
	})
}

func TestStagedWriteEndsAlthoughItsSenderIsBlocked(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		client := fake.newClient(t, Config{})
		stageWrite := func(ctx context.Context) <-chan error {
			cluster, ended := client.cluster.Load(), make(chan error, 1)
			// This stream has no sender, but its node's monitor knows it.
			stream := &exchange{node: cluster.getNode(fakeNodeCount), lane: writeLane, cancel: func() {}}
			stream.node.mutex.Lock()
			stream.node.exchanges[writeLane] = stream
			stream.node.mutex.Unlock()
			cluster.getIntakeLink(0).Store(stream)
			require.NoError(t, client.PutAsync(ctx, testKey, nil, func(_ WriteResult, err error) { ended <- err }))
			return ended
		}
		putValue(t, client, "key", "a")
		fake.setWriteFault(refuseWrites(apierror.Overloaded))
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, <-stageWrite(ctx), context.DeadlineExceeded)

		ended := stageWrite(t.Context())
		client.cluster.Load().close(errClosed)
		require.Error(t, <-ended)
		require.ErrorIs(t, client.PutAsync(t.Context(), testKey, nil, nil), ErrUnavailable)
	})
}
