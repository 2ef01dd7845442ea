package client

import (
	"context"
	"fmt"
	"testing"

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
				return &writeAnswer{Outcomes: outcomes[:transactionCount]}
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

// BenchmarkFrame applies a frame of 512 doorbells and collects them for one Watch.
func BenchmarkFrame(b *testing.B) {
	const shardCount = 512
	cluster := &cluster{shardCount: shardCount, lifetime: b.Context()}
	cluster.isMonitorArmed.Store(true)
	hub := &cluster.hub
	hub.cluster = cluster
	subscription, newSet := hub.subscribe(nil, false, nil), func() shardSet { return newShardSet(shardCount) }
	source := &relaySource{delivered: newSet(), stale: newSet(), confirmed: newSet(), behind: newSet(), stream: new(relayStream)}
	w := &watcher{cluster: cluster, roots: make([]wire.Root, shardCount), states: make([]rootState, shardCount)}
	var frames [256][]byte
	for generation := range frames {
		for shard := range uint32(shardCount) {
			frames[generation] = wire.AppendDoorbell(frames[generation], &wire.Doorbell{Shard: shard, Root: wire.Root{Position: Position{Generation: uint64(generation + 1)}}})
			subscription.shards.addShard(shard)
		}
	}
	doorbells := make([]Doorbell, 0, shardCount)
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		if index%len(frames) == 0 {
			clear(hub.roots)
			clear(w.roots)
		}
		source.stream.frame.doorbells = frames[index%len(frames)]
		hub.applyFrame(hub.feed, source, source.stream)
		doorbells, _ = w.collectDoorbells(subscription, doorbells[:0])
		if len(doorbells) != shardCount {
			b.Fatalf("expected %d doorbells, actual %d", shardCount, len(doorbells))
		}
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
