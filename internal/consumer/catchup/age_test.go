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
		s.ageMs = 60_000
		require.Equal(t, s.ageMs, s.openConsumer().readPage(request).FromAgeMs)
	})
}
