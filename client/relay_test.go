package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAllClientsFallBackToTheSameRelays(t *testing.T) {
	table := &routingTable{relayIDs: []uint32{1, 2}}
	for id := range uint32(1002) {
		table.nodeIDs = append(table.nodeIDs, id+1)
	}
	for range 100 {
		relays := table.listRelays(1)
		require.Len(t, relays, 6)
		require.Equal(t, []uint32{2, 1}, []uint32{relays[0], relays[5]})
		require.ElementsMatch(t, []uint32{3, 253, 503, 753}, relays[1:5])
	}
	require.ElementsMatch(t, []uint32{1, 2}, (&routingTable{nodeIDs: []uint32{1, 2}, relayIDs: []uint32{1, 2}}).listRelays(0))
}
