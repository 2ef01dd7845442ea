package client

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// BenchmarkPutAsync writes 250-byte values from one goroutine to a fake that only counts transactions.
// The fake runs in this process, so its receiving and parsing are included.
func BenchmarkPutAsync(b *testing.B) {
	for _, shardCount := range []int{1, 512} {
		b.Run(fmt.Sprint("shards=", shardCount), func(b *testing.B) {
			fake := startFakeCluster(b, shardCount)
			var reader wire.TransactionReader
			outcomes := make([]byte, batchBytes)
			fake.setWriteFault(func(_ *fakeNode, request *shardWrite, _ func() *writeAnswer) *writeAnswer {
				transactionCount := 0
				for reader.Reset(request.Transactions); reader.Next(); {
					transactionCount++
				}
				return &writeAnswer{CommandResult: wire.CommandResult{Outcomes: outcomes[:transactionCount]}}
			})
			client, ctx, value := fake.newClient(b, Config{}), context.Background(), make([]byte, 250)
			keys := make([][]byte, 1<<14)
			for index := range keys {
				keys[index] = fmt.Appendf(nil, "parcel/%012d", index)
			}
			b.ReportAllocs()
			b.ResetTimer()
			for index := range b.N {
				if err := client.PutAsync(ctx, keys[index%len(keys)], value, nil); err != nil {
					b.Fatal(err)
				}
			}
			require.NoError(b, client.Flush(ctx))
			fake.runLocked(func() { b.ReportMetric(float64(b.N)/float64(fake.messageCount), "writes/message") })
		})
	}
}

// BenchmarkFrame applies a frame of 512 doorbells and collects them for one Watch. With 3,000 clients in turn, their state is not in the CPU cache.
func BenchmarkFrame(b *testing.B) {
	const shardCount = 512
	for _, clientCount := range []int{1, 3000} {
		b.Run(fmt.Sprint("clients=", clientCount), func(b *testing.B) {
			receivers := make([]func([]byte, []Doorbell) []Doorbell, clientCount)
			for index := range receivers {
				receivers[index] = newFrameReceiver(b, shardCount)
			}
			var frame []byte
			doorbells := make([]Doorbell, 0, shardCount)
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				if index%clientCount == 0 {
					frame = frame[:0]
					for shard := range uint32(shardCount) {
						frame = wire.AppendDoorbell(frame, &wire.Doorbell{Shard: shard, Root: wire.Root{Position: Position{Generation: uint64(index + 1)}}})
					}
				}
				if doorbells = receivers[index%clientCount](frame, doorbells[:0]); len(doorbells) != shardCount {
					b.Fatalf("expected %d doorbells, actual %d", shardCount, len(doorbells))
				}
			}
		})
	}
}

// newFrameReceiver returns a function that passes packed doorbells through a new hub to a Watch of all shards.
func newFrameReceiver(b *testing.B, shardCount uint32) func(frame []byte, buffer []Doorbell) []Doorbell {
	cluster := &cluster{shardCount: shardCount, lifetime: b.Context(), client: &Client{}}
	cluster.isMonitorArmed.Store(true)
	cluster.routing.Store(&routingTable{retentionMargin: time.Hour})
	hub := &cluster.hub
	hub.cluster = cluster
	subscription, newSet := hub.subscribe(nil, false, nil), func() shardSet { return newShardSet(shardCount) }
	for shard := range shardCount {
		subscription.shards.addShard(shard)
	}
	source := &relaySource{delivered: newSet(), stale: newSet(), confirmed: newSet(), behind: newSet(), stream: new(relayStream)}
	w := &watcher{cluster: cluster, roots: make([]wire.Root, shardCount), states: make([]rootState, shardCount)}
	return func(frame []byte, buffer []Doorbell) []Doorbell {
		source.stream.frame.doorbells = frame
		hub.applyFrame(hub.feed, source, source.stream)
		doorbells, _ := w.collectDoorbells(subscription, buffer)
		return doorbells
	}
}

func BenchmarkParseChanges(b *testing.B) {
	page := &rootdiffv1.PageReadResult{ChangeCount: 10_000}
	for range page.ChangeCount {
		page.Changes = wire.AppendChange(page.Changes, Change{Kind: ChangeAdd, Key: make([]byte, 17), Value: make([]byte, 16)})
	}
	var changes []Change
	for b.Loop() {
		changes, _ = new(diffReader).parseChanges(changes, page)
	}
}
