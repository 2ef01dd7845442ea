package goheap

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLimitFollowsTheLiveHeapWithinBounds(t *testing.T) {
	require.EqualValues(t, baseLimitBytes, computeLimit(100<<20, 64<<30))
	require.EqualValues(t, 24_000_000_000, computeLimit(10_000_000_000, 64<<30))
	require.EqualValues(t, 64<<30, computeLimit(40<<30, 64<<30))
	require.EqualValues(t, 512<<20, computeLimit(100<<20, 512<<20))
}
