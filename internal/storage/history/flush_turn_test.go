package history

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestBurstOfFlushesRunsSeriallyUntilItIsUrgent(t *testing.T) {
	const flushCount, flushDuration = 10, 10 * time.Millisecond
	closed := make(chan struct{})
	close(closed)
	for name, test := range map[string]struct {
		flushBytes, sealedBytes int64
		yieldFactor, expected   time.Duration
	}{
		"small":       {1 << 10, 1 << 20, 3, flushDuration},
		"idle node":   {2 << 20, 20 << 20, 0, flushCount * flushDuration},
		"loaded node": {2 << 20, 20 << 20, 3, 4 * flushCount * flushDuration},
		"urgent":      {2 << 20, 129 << 20, 3, flushDuration},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			yield := func(_ context.Context, worked time.Duration) { time.Sleep(test.yieldFactor * worked) }
			e, start := &Environment{config: Config{UnflushedBytes: 512 << 20, Yield: yield}, flushTurn: make(chan struct{}, 1)}, time.Now()
			e.sealedBytes.Store(test.sealedBytes)
			var flushes sync.WaitGroup
			for range flushCount {
				flushes.Go(func() {
					defer e.awaitFlushTurn(test.flushBytes, nil)()
					time.Sleep(flushDuration)
				})
			}
			time.Sleep(time.Millisecond)
			e.awaitFlushTurn(test.flushBytes, closed)()
			require.Equal(t, time.Millisecond, time.Since(start), "a store that closes does not wait")
			flushes.Wait()
			require.Equal(t, test.expected, time.Since(start), name)
		})
	}
}
