package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDelayedReplyKeepsTheBoundsOfAClockThatHasNotJumped(t *testing.T) {
	var clock peerClock
	clock.addReading(1005, 0, 10)
	clock.addReading(1102, 100, 900)
	require.Equal(t, clockBounds{995, 1002}, clock.clockBounds)
	clock.addReading(1005, 1000, 1010)
	require.Equal(t, clockBounds{-5, 5}, clock.clockBounds)
}

func TestClockThatDiffersFromTheLeadersKeepsBothBounds(t *testing.T) {
	clock := peerClock{clockBounds: clockBounds{0, 2000}, isKnown: true}
	for ownOffset, expected := range map[int64]clockBounds{-9000: {0, 2000}, 7: {7, 7}, 9000: {0, 2000}} {
		require.Equal(t, expected, clockBounds{clock.getLowerBound(1, ownOffset), -clock.getLowerBound(-1, ownOffset)}, "ownOffset %d", ownOffset)
	}
}
