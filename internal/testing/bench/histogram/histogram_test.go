package histogram

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergedQuantilesBoundExactOnesFromAbove(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var merged, other Histogram
	var samples []int64
	for index := range 100_000 {
		sample := int64(math.Exp(random.Float64() * 20))
		samples = append(samples, sample)
		[]*Histogram{&merged, &other}[index%2].Record(sample, 1)
	}
	merged.Merge(&other)
	slices.Sort(samples)
	for _, quantile := range []float64{0.01, 0.25, 0.5, 0.99, 0.999, 1} {
		exactMs := float64(samples[int(math.Ceil(quantile*float64(len(samples))))-1]) / 1000
		require.GreaterOrEqual(t, merged.GetQuantileMs(quantile), exactMs)
		require.LessOrEqual(t, merged.GetQuantileMs(quantile), exactMs*1.016)
	}
}
