package goheap

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGrowthFollowsTheLiveHeapWithinBounds(t *testing.T) {
	require.Equal(t, maxGrowthPercent, computeGrowthPercent(0, 0, 64<<30))
	require.Equal(t, maxGrowthPercent, computeGrowthPercent(100<<20, 0, 64<<30))
	require.Equal(t, 50, computeGrowthPercent(2*growthBytes, 0, 64<<30))
	require.Equal(t, largeHeapGrowthPercent, computeGrowthPercent(30<<30, 0, 64<<30))
	require.Equal(t, minGrowthPercent, computeGrowthPercent(70<<30, 0, 64<<30))
}

func TestGrowthStaysBelowTheLimit(t *testing.T) {
	require.Equal(t, 300, computeGrowthPercent(100<<20, 0, 500<<20))
	require.Equal(t, 150, computeGrowthPercent(100<<20, 200<<20, 500<<20))
	// Fragmentation alone does not shorten the cycles.
	require.Equal(t, 50, computeGrowthPercent(2*growthBytes, 2<<30, 64<<30))
}
