package goheap

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLimitFollowsTheLiveHeapWithinBounds(t *testing.T) {
	require.EqualValues(t, 100<<20+headroomBytes, computeLimit(100<<20, 0, 64<<30))
	require.EqualValues(t, 5_000_000_000+headroomBytes, computeLimit(5_000_000_000, 0, 64<<30))
	require.EqualValues(t, 36_000_000_000, computeLimit(30_000_000_000, 0, 64<<30))
	require.EqualValues(t, 64<<30, computeLimit(60<<30, 0, 64<<30))
	require.EqualValues(t, 512<<20, computeLimit(100<<20, 0, 512<<20))
}

func TestFragmentationLeavesHalfOfTheHeadroom(t *testing.T) {
	require.EqualValues(t, 2<<30+headroomBytes, computeLimit(2<<30, headroomBytes/2, 64<<30))
	require.EqualValues(t, 4<<30+headroomBytes/2, computeLimit(2<<30, 2<<30, 64<<30))
	require.EqualValues(t, 4<<30, computeLimit(2<<30, 2<<30, 4<<30))
}
