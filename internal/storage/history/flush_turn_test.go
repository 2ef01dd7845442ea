package history

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestBurstOfFlushesStartsEvenlyAtARateThatFollowsTheBacklog(t *testing.T) {
	closed := make(chan struct{})
	close(closed)
	for name, test := range map[string]struct {
		flushBytes, sealedBytes int64
		expectedInterval        time.Duration
	}{
		"small":   {64 << 10, 1 << 20, time.Second >> 10},
		"backlog": {2 << 20, 50 << 20, 10 * time.Millisecond},
		"large":   {20 << 20, 50 << 20, maxFlushInterval},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			e, start := &Environment{flushTurn: make(chan struct{}, 1)}, time.Now()
			e.sealedBytes.Store(test.sealedBytes)
			var flushes sync.WaitGroup
			delays := make([]time.Duration, 10)
			for index := range delays {
				flushes.Go(func() {
					e.awaitFlushTurn(test.flushBytes, nil)
					delays[index] = time.Since(start)
				})
			}
			time.Sleep(time.Millisecond)
			e.awaitFlushTurn(test.flushBytes, closed)
			require.Equal(t, time.Millisecond, time.Since(start), "a store that closes does not wait")
			flushes.Wait()
			slices.Sort(delays)
			for index, delay := range delays {
				require.Equal(t, time.Duration(index)*test.expectedInterval, delay, name)
			}
		})
	}
}
