package goheap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGrowthFollowsTheLiveHeapWithinBounds(t *testing.T) {
	require.Equal(t, maxGrowthPercent, computeGrowthPercent(0, 0, 64<<30, growthBytes))
	require.Equal(t, maxGrowthPercent, computeGrowthPercent(100<<20, 0, 64<<30, growthBytes))
	require.Equal(t, 50, computeGrowthPercent(2*growthBytes, 0, 64<<30, growthBytes))
	require.Equal(t, largeHeapGrowthPercent, computeGrowthPercent(30<<30, 0, 64<<30, growthBytes))
	require.Equal(t, minGrowthPercent, computeGrowthPercent(70<<30, 0, 64<<30, growthBytes))
}

func TestGrowthStaysBelowTheLimit(t *testing.T) {
	require.Equal(t, 300, computeGrowthPercent(100<<20, 0, 500<<20, growthBytes))
	require.Equal(t, 150, computeGrowthPercent(100<<20, 200<<20, 500<<20, growthBytes))
	// Fragmentation alone does not shorten the cycles.
	require.Equal(t, 50, computeGrowthPercent(2*growthBytes, 2<<30, 64<<30, growthBytes))
}

func TestGrowthRisesWithTheUptime(t *testing.T) {
	const liveBytes = 200 << 20
	require.Equal(t, 100, computeGrowthPercent(liveBytes, 0, 64<<30, computeBaseGrowthBytes(liveBytes, 0, 8)))
	require.EqualValues(t, 512<<20, computeBaseGrowthBytes(liveBytes, 4*time.Second, 8))
	require.EqualValues(t, growthBytes, computeBaseGrowthBytes(liveBytes, 10*365*24*time.Hour, 256))
	require.EqualValues(t, growthBytes, computeBaseGrowthBytes(2*growthBytes, 0, 8))
}
