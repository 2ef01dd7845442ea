package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestLogScrubPassDoesNotFollowAGrowingLog(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		listVerifiedFiles := func(lastNumber uint64) (numbers []uint64) {
			require.True(t, verifyLogFiles(t.Context(), 5, time.Second, func(minNumber uint64) uint64 {
				if minNumber > lastNumber {
					return 0
				}
				numbers = append(numbers, minNumber)
				return minNumber
			}))
			return numbers
		}
		require.Equal(t, []uint64{1, 2, 3}, listVerifiedFiles(3))
		require.Equal(t, []uint64{1, 2, 3, 4, 5}, listVerifiedFiles(1000))
	})
}
