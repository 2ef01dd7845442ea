package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func findKeyInShard(shard, shardCount uint32) []byte {
	for index := 0; ; index++ {
		key := fmt.Append(nil, index)
		if keyspace.LocateKey(key, shardCount) == shard {
			return key
		}
	}
}

func TestCallbackWritesWhileAcknowledgedWritesFillTheBuffer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		fake.setWriteFault(func(*fakeNode, *shardWrite, func() *writeAnswer) *writeAnswer {
			return &writeAnswer{CommandResult: wire.CommandResult{Outcomes: []byte{wire.OutcomeChanged}}}
		})
		client, value := fake.newClient(t, Config{}), make([]byte, wire.MaxValueBytes)
		isFull, result := make(chan struct{}), make(chan error, 1)
		require.NoError(t, client.PutAsync(t.Context(), testKey, value, func(WriteResult, error) {
			<-isFull
			result <- client.PutAsync(t.Context(), testKey, value, nil)
		}))
		for range maxBufferedBytes / len(value) {
			require.NoError(t, client.PutAsync(t.Context(), testKey, value, nil))
		}
		if barrier := client.cluster.Load().getWriter(0, false).addBarrier(); barrier != nil {
			receive(t, barrier)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		assert.ErrorIs(t, client.PutAsync(ctx, testKey, value, nil), context.DeadlineExceeded, "slow callbacks must limit the producer")
		close(isFull)
		require.NoError(t, <-result)
	})
}

func TestUnavailableShardsLeaveBufferRoomForOthers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client := startFakeCluster(t, 32).newClient(t, Config{})
		// The charges stand for the queues of unavailable shards.
		client.bufferedBytes.Add(maxBufferedBytes)
		putValue(t, client, "large", string(make([]byte, wire.MaxValueBytes)))
		client.bufferedBytes.Add(maxBufferedBytes)
		putValue(t, client, "small", "value")
	})
}

func TestUnansweredReconciliationsDoNotStarveOtherShards(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const availableShard = 7
		fake := startFakeCluster(t, availableShard+1)
		fake.runLocked(func() {
			fake.modifyPage = func(_ *fakeNode, request *rootdiffv1.PageRead, page *rootdiffv1.PageReadResult) {
				if request.Shard != availableShard {
					page.Id = 0
				} else if request.HashRatio > 0 {
					page.Changes, page.ChangeCount = wire.AppendChange(nil, wire.Change{Kind: wire.ChangeAdd, Value: make([]byte, wire.RangeHashBytes)}), 1
				}
			}
		})
		consumer := newTestConsumer()
		result, _ := consumer.start(t, fake.newClient(t, Config{}), FollowOptions{ReadCopy: func(context.Context, uint32, KeyRange) iter.Seq2[Record, error] {
			return func(func(Record, error) bool) {}
		}})
		consumer.waitUntil(t, result, func() bool { return consumer.caughtUp[availableShard] })
	})
}

func TestShardsContinueWhileAReloadWaitsForASlowHandler(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const shardCount = 4
		client, consumer := startFakeCluster(t, shardCount).newClient(t, Config{}), newTestConsumer()
		started, errs := make(chan chan struct{}, 2), make(chan error, 1)
		var hasFailed atomic.Bool
		var deliveredValues sync.Map
		options := FollowOptions{Concurrency: shardCount, LoadCursors: consumer.loadCursors, OnError: func(err error) { errs <- err }}
		runInBackground(t, func(ctx context.Context) error {
			return client.FollowChanges(ctx, options, func(ctx context.Context, _ uint32, change *Change) error {
				switch value := string(change.Value); {
				case value == "slow":
					release := make(chan struct{})
					started <- release
					select {
					case <-release:
					case <-ctx.Done():
					}
				case value == "failing" && !hasFailed.Swap(true):
					return errors.New("injected")
				}
				deliveredValues.Store(string(change.Value), true)
				return nil
			}, consumer.applyBatch)
		})
		writeShard := func(shard uint32, value string) (isDelivered func() bool) {
			putValue(t, client, string(findKeyInShard(shard, shardCount)), value)
			return func() bool { _, found := deliveredValues.Load(value); return found }
		}
		writeShard(0, "slow")
		releaseFirst := receive(t, started)
		isRetried := writeShard(1, "failing")
		require.Error(t, receive(t, errs))
		time.Sleep(3 * initialReloadDelay)
		waitUntil(t, "shard 2 continues", writeShard(2, "first"))

		writeShard(3, "slow")
		releaseSecond := receive(t, started)
		close(releaseFirst)
		time.Sleep(initialReloadDelay)
		isDelivered := writeShard(2, "second")
		time.Sleep(3 * initialReloadDelay)
		var violation error
		if !isDelivered() {
			violation = errors.New("shard 2 waits for a slow handler call that began after the reload was due")
		}
		knownbug.ExpectRace(t, "client-7", violation)
		close(releaseSecond)
		waitUntil(t, "shard 1 is retried", isRetried)
		waitUntil(t, "shard 2 continues", isDelivered)
	})
}
