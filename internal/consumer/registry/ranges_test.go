package registry

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

func TestMergedRangesCoverEveryRoot(t *testing.T) {
	const shardCount, generationCount = 2, 40
	random := rand.New(rand.NewPCG(1, 2))
	hasRoot := func(ranges []*peerpb.HeldRange, shard uint32, generation uint64) bool {
		return slices.ContainsFunc(ranges, func(held *peerpb.HeldRange) bool {
			return held.Shard == shard && held.FromGeneration <= generation && generation <= held.ToGeneration
		})
	}
	hasAllRoots := func(outer, inner []*peerpb.HeldRange) bool {
		for index := range uint64(shardCount * generationCount) {
			if shard, generation := uint32(index%shardCount), index/shardCount; hasRoot(inner, shard, generation) && !hasRoot(outer, shard, generation) {
				return false
			}
		}
		return true
	}
	drawMergedRanges := func(count int) []*peerpb.HeldRange {
		var ranges, copies []*peerpb.HeldRange
		for range count {
			from := random.Uint64N(generationCount)
			ranges = append(ranges, &peerpb.HeldRange{Shard: random.Uint32N(shardCount), FromGeneration: from, ToGeneration: from + random.Uint64N(4)})
			copies = append(copies, proto.CloneOf(ranges[len(ranges)-1]))
		}
		merged := mergeRanges(copies)
		require.LessOrEqual(t, len(merged), shardCount*maxRangesPerShard)
		require.True(t, hasAllRoots(merged, ranges))
		require.True(t, count > maxRangesPerShard || hasAllRoots(ranges, merged))
		require.True(t, coversRanges(merged, merged))
		return merged
	}
	coveredCount := 0
	for range 3000 {
		if outer, inner := drawMergedRanges(random.IntN(30)), drawMergedRanges(1+random.IntN(2)); coversRanges(outer, inner) {
			require.True(t, hasAllRoots(outer, inner))
			coveredCount++
		}
	}
	require.Greater(t, coveredCount, 100)
}
