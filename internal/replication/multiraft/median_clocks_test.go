package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/membership"
)

func TestMedianClocksCoverEveryPositionOfTheUnknownClocks(t *testing.T) {
	three, five := []ReplicaID{1, 2, 3}, []ReplicaID{1, 2, 3, 4, 5}
	behind, right, ahead := clockBounds{-60, -50}, clockBounds{-8, 1}, clockBounds{3000, 3000}
	for name, test := range map[string]struct {
		voters, outgoingVoters []ReplicaID
		// clocks belong to the first replicas.
		clocks, expected []clockBounds
	}{
		"1 of 3":       {three, nil, []clockBounds{ahead}, nil},
		"2 of 3":       {three, nil, []clockBounds{ahead, right}, []clockBounds{right, ahead}},
		"3 of 3":       {three, nil, []clockBounds{ahead, right, behind}, []clockBounds{right}},
		"2 of 2":       {three[:2], nil, []clockBounds{right, behind}, []clockBounds{behind, right}},
		"2 of 5":       {five, nil, []clockBounds{right, right}, nil},
		"3 of 5":       {five, nil, []clockBounds{ahead, right, behind}, []clockBounds{behind, right, ahead}},
		"4 of 5":       {five, nil, []clockBounds{ahead, right, behind, right}, []clockBounds{right}},
		"joint":        {three, []ReplicaID{1, 4, 2}, []clockBounds{right, behind}, []clockBounds{behind, right}},
		"joint 1 of 3": {three, []ReplicaID{1, 4, 5}, []clockBounds{right, right}, nil},
	} {
		configuration := membership.Configuration{Voters: test.voters, OutgoingVoters: test.outgoingVoters}
		require.Equal(t, test.expected, listMedianClocks(&configuration, func(id ReplicaID) (clockBounds, bool) {
			if int(id) > len(test.clocks) {
				return clockBounds{}, false
			}
			return test.clocks[id-1], true
		}), name)
	}
}

func TestReadingsAcrossAPauseLeaveAClockUnknown(t *testing.T) {
	const second = timestamp(time.Second)
	var clock peerClock
	clock.addReading(int64(9*second), 1*second, 9*second)
	clock.addReading(int64(9*second), 2*second, 9*second)
	require.False(t, clock.isKnown, "the bounds contain a leader's clock that is 7 s ahead")
	clock.addReading(int64(10*second), 9*second, 11*second)
	require.True(t, clock.isKnown, "a slow link must not leave the clock unknown")
	require.Equal(t, clockBounds{0, int64(second)}, clock.clockBounds)

	clock.addReading(int64(5*second), 12*second, 20*second)
	require.False(t, clock.isKnown, "the clock has jumped")
	clock.addReading(int64(5*second), 20*second-timestamp(maxReadingDelay), 20*second)
	require.True(t, clock.isKnown)
}
