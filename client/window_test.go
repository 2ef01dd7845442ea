package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestWindowFollowsTheRateAndSizeOfPages(t *testing.T) {
	for _, test := range []struct {
		name               string
		pageBytes          int
		interval           time.Duration
		handlerCount       int
		minLimit, maxLimit int
	}{
		{"slow consumer", wire.FirstPageBytes, time.Second, 0, 16, 17},
		{"fast consumer", wire.FirstPageBytes, time.Millisecond, 0, 160, 170},
		{"small pages", 200, time.Second, 0, 5000, 5300},
		{"empty pages", 0, time.Second, 0, 100_000, minWindowBytes},
		{"large pages and blocked handlers", wire.FullPageBytes, time.Second, 32, 40, 40},
	} {
		var window readWindow
		for index := range 2000 {
			window.recordPage(time.Duration(index)*test.interval, test.pageBytes)
		}
		limit := window.getPageLimit(test.handlerCount)
		require.GreaterOrEqual(t, limit, test.minLimit, test.name)
		require.LessOrEqual(t, limit, test.maxLimit, test.name)
	}
}
