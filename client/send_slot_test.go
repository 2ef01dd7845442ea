package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStreamSendsOncePerSlot(t *testing.T) {
	const ms = time.Millisecond
	require.Equal(t, 7*ms, sendSlot{}.getNextAfter(7*ms))
	for sentAt, expected := range map[time.Duration]time.Duration{60 * ms: 75 * ms, 94 * ms: 115 * ms, 95 * ms: 115 * ms, 96 * ms: 115 * ms, 1010 * ms: 1015 * ms} {
		require.Equal(t, expected, sendSlot{at: 95 * ms, period: 20 * ms}.getNextAfter(sentAt), "sent at %s", sentAt)
	}
}
