package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func TestPageReportsTheRealAgeOfItsSource(t *testing.T) {
	runShard(t, Config{}, func(t *testing.T, s *testShard) {
		request := &rootdiffv1.PageRead{From: s.publishKeys(1, 1)}
		s.publishKeys(1, 1)
		require.True(t, s.openConsumer().readPage(request).IsFromAgeUnknown)
		s.ageMs = 60_000
		result := s.openConsumer().readPage(request)
		require.Equal(t, s.ageMs, result.FromAgeMs)
		require.False(t, result.IsFromAgeUnknown)
	})
}
