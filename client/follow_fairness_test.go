package client

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// publishValues gives keyCount keys of shard a new value of valueBytes, in one root and without a client.
func (f *fakeCluster) publishValues(shard uint32, keyCount, valueBytes int) {
	f.runLocked(func() {
		next := f.shards[shard].getCurrent()
		generation := next.root.Generation + 1
		value := fmt.Sprint(generation, strings.Repeat("x", valueBytes))
		next.contents = maps.Clone(next.contents)
		for index := range keyCount {
			next.contents[fmt.Sprint("key", index)] = fakeValue{value: value}
		}
		next.root = wire.Root{Position: Position{Epoch: 1, Generation: generation}, Hash: tree.HashValue(fmt.Append(nil, generation))}
		f.shards[shard].versions = append(f.shards[shard].versions, next)
	})
}

// follow-1
func TestPagedShardsGetAsManyBatchesAsPushedOnes(t *testing.T) {
	const (
		pushedCount, roundCount = 32, 6
		handlerDuration         = 40 * time.Millisecond
	)
	for name, test := range map[string]struct{ pagedCount, pushedValueBytes, pagedValueBytes int }{
		"pushes fill the buffer":  {pagedCount: 2, pushedValueBytes: followBufferBytes / pushedCount * 3 / 4},
		"pages exceed the window": {pagedCount: 32, pagedValueBytes: wire.FirstPageBytes},
	} {
		t.Run(name, func(t *testing.T) {
			shardCount := pushedCount + test.pagedCount
			runVirtualCluster(t, shardCount, func(t *testing.T, fake *fakeCluster) {
				fake.runLocked(func() { fake.pushes.isEnabled = true })
				client, roundDuration := fake.newClient(t, Config{}), time.Duration(shardCount)*handlerDuration
				var mutex sync.Mutex
				batchCounts := make([]int, shardCount)
				runInBackground(t, func(ctx context.Context) error {
					return client.Follow(ctx, FollowOptions{ReuseBytes: true}, func(_ context.Context, batch *Batch) error {
						if len(batch.Changes) == 0 {
							return nil
						}
						if time.Sleep(handlerDuration); batch.Shard < pushedCount { // The shard is behind again at once.
							fake.publishValues(batch.Shard, 1, test.pushedValueBytes)
						}
						mutex.Lock()
						defer mutex.Unlock()
						batchCounts[batch.Shard]++
						return nil
					})
				})
				time.Sleep(time.Second)
				for shard := range uint32(pushedCount) {
					fake.publishValues(shard, 1, test.pushedValueBytes)
				}
				time.Sleep(2 * pushedCount * handlerDuration)
				for shard := pushedCount; shard < shardCount; shard++ {
					fake.publishValues(uint32(shard), 2*roundCount*fakePageChanges, test.pagedValueBytes)
				}
				mutex.Lock()
				clear(batchCounts)
				mutex.Unlock()
				time.Sleep(roundCount * roundDuration)
				mutex.Lock()
				defer mutex.Unlock()
				for shard, batchCount := range batchCounts {
					require.InDelta(t, roundCount, batchCount, 2, "batches of shard %d; all counts: %v", shard, batchCounts)
				}
			})
		})
	}
}

// fleet-6
func TestBlockedHandlersLeaveTheBufferToOtherShards(t *testing.T) {
	const blockedCount = followBufferBytes / wire.MaxValueBytes
	for _, isPushed := range []bool{false, true} {
		runVirtualCluster(t, blockedCount+1, func(t *testing.T, fake *fakeCluster) {
			fake.runLocked(func() { fake.pushes.isEnabled = isPushed })
			client, delivered := fake.newClient(t, Config{}), make(chan struct{}, 1)
			runInBackground(t, func(ctx context.Context) error {
				return client.Follow(ctx, FollowOptions{Concurrency: blockedCount + 1}, func(ctx context.Context, batch *Batch) error {
					if len(batch.Changes) > 0 && batch.Shard == blockedCount {
						wait.Notify(delivered)
					} else if len(batch.Changes) > 0 {
						<-ctx.Done()
					}
					return nil
				})
			})
			for _, valueBytes := range []int{1, wire.MaxValueBytes} {
				time.Sleep(time.Second)
				for shard := range uint32(blockedCount) {
					fake.publishValues(shard, 1, valueBytes)
				}
			}
			time.Sleep(time.Second)
			fake.publishValues(blockedCount, 2*fakePageChanges, 1)
			receive(t, delivered)
		})
	}
}
