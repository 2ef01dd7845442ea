package group

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestErrorOfACursorAgeIsProportionalToIt(t *testing.T) {
	const sampleCount = 2 * 24 * 3600
	startedAt := time.Unix(1e9, 0)
	var generations timeline
	for second := range sampleCount {
		generations.addSample(startedAt.Add(time.Duration(second)*time.Second), []uint64{uint64(second + 1)})
	}
	require.Len(t, generations, maxSampleCount)
	now := startedAt.Add(sampleCount * time.Second)
	for ageSeconds := 2; ageSeconds < sampleCount; ageSeconds++ {
		supersededAt, isExact := generations.findSupersededTime(0, uint64(sampleCount-ageSeconds+1))
		require.True(t, isExact)
		require.GreaterOrEqual(t, now.Sub(supersededAt).Seconds(), float64(ageSeconds))
		require.LessOrEqual(t, now.Sub(supersededAt).Seconds(), 1.05*float64(ageSeconds), "age of %d s", ageSeconds)
	}
}
