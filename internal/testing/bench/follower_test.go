package bench

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

// BenchmarkApplyBatch checks one shard's changes against copies that are not in the CPU's caches, as in catch-up.
func BenchmarkApplyBatch(b *testing.B) {
	const shardCount, recordCount, followerCount = 512, 200_000, 300
	r := &run{plan: plan{definition: &catchUpWorkload, data: dataset.New(dataset.Config{ShardCount: shardCount, DepotCount: 1})}}
	batches := make([]client.Batch, shardCount)
	for number := range uint32(recordCount) {
		batch := &batches[r.data.LocateNumber(number)]
		batch.Changes = append(batch.Changes, client.Change{Kind: client.ChangeAdd, Key: r.data.AppendKey(nil, number), Value: r.data.AppendValue(nil, number, 1)})
	}
	followers := make([]*follower, followerCount)
	for index := range followers {
		followers[index] = &follower{run: r, table: &fingerprintTable{stride: 1}, copies: map[uint32]*shardCopy{0: {}}}
		for shard := range batches {
			require.NoError(b, followers[index].applyBatch(&batches[shard]))
		}
	}
	for shard := range batches {
		changes := batches[shard].Changes
		slices.SortFunc(changes, func(a, b client.Change) int { return bytes.Compare(a.Key, b.Key) })
		for index := range changes {
			changes[index].Kind = client.ChangeUpdate
		}
	}
	changeCount := 0
	for index := 0; b.Loop(); index++ {
		batch := &batches[index/followerCount%shardCount]
		_ = followers[index%followerCount].applyBatch(batch)
		changeCount += len(batch.Changes)
	}
	require.Empty(b, r.violations.listExamples())
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(changeCount), "ns/change")
}
