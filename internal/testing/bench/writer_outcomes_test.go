package bench

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutcomesAreSortedStablyByGeneration(t *testing.T) {
	var sorter outcomeSorter
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		outcomes, first, span := make([]outcome, random.IntN(40)), 1+random.Uint64N(2)<<52, 1+random.Uint64N(1<<random.IntN(12))
		for index := range outcomes {
			outcomes[index] = outcome{generation: (first + random.Uint64N(span)) * min(random.Uint64N(5), 1), endUs: int64(index)}
		}
		expected := slices.Clone(outcomes)
		slices.SortStableFunc(expected, func(a, b outcome) int { return cmp.Compare(a.generation, b.generation) })
		require.Equal(t, expected, sorter.sortByGeneration(outcomes))
	}
}
