package wire

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAddedRelayTakesAnEvenShareAndNothingElseMoves(t *testing.T) {
	relayIDs, counts := []uint32{3, 7, 8, 500}, map[uint32]int{}
	for key := range uint64(4000) {
		before, after := slices.MinFunc(relayIDs[:3], OrderRelays(key)), slices.MinFunc(relayIDs, OrderRelays(key))
		require.Contains(t, []uint32{before, 500}, after)
		counts[after]++
	}
	for _, id := range relayIDs {
		require.InDelta(t, 1000, counts[id], 100)
	}
}
