package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestFlushPacerSpacesABurst(t *testing.T) {
	const budgetBytes = 512 << 20
	for _, test := range []struct {
		flushMiB, sealedMiB int64
		expected            time.Duration
	}{
		{0, 0, 0},
		{2, 20, 31 * time.Millisecond},
		{1, 100, 10 * time.Millisecond},
		{24, 24, maxFlushSpacing},
		{2, 129, 0},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			pacer, start := flushPacer{startSlot: make(chan struct{}, 1)}, time.Now()
			pacer.sealedBytes.Store(test.sealedMiB << 20)
			for range 11 {
				pacer.acquireStartSlot(test.flushMiB<<20, budgetBytes, nil)
			}
			closed := make(chan struct{})
			close(closed)
			pacer.acquireStartSlot(test.flushMiB<<20, budgetBytes, closed)
			require.Equal(t, 10*test.expected, time.Since(start), "%+v", test)
		})
	}
}
