package shard

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSessionsKeepTheirResultsWhenTheTableGrowsOrShrinks(t *testing.T) {
	const count = 1000
	getID := func(index int) *SessionID { return &SessionID{byte(index), byte(index >> 8)} }
	// The results of the first sessions are inline, and those of the others are not.
	getOutcomes := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, 1+index/10) }
	var table sessionTable
	checkSession := func(index int) {
		found := table.find(getID(index))
		require.EqualValues(t, index, found.openIndex)
		require.EqualValues(t, 1, found.resultCount)
		for _, result := range found.listResults {
			require.Equal(t, getOutcomes(index), result.Outcomes)
		}
		if index < 100 {
			require.Same(t, &found.inlineResults[0], &found.results[0])
		}
	}
	for index := range count {
		require.False(t, table.contains(getID(index)))
		table.insert(*getID(index), uint64(index)).addResult(&Result{Outcomes: getOutcomes(index)})
	}
	for index := range count {
		checkSession(index)
	}
	table.replaceAll(table.list()[:count/2])
	for index := range count / 2 {
		checkSession(index)
		require.Nil(t, table.find(getID(count/2+index)))
	}
}

func TestSessionsWithEqualHashesAreDistinct(t *testing.T) {
	var table sessionTable
	table.insert(SessionID{1}, 1)
	other := SessionID{2}
	hash := table.getHash(&other)
	clear(table.slots)
	table.slots[table.findSlot(hash, hash)] = sessionSlot{hash, 1}
	require.Nil(t, table.find(&other))
	require.Same(t, table.insert(other, 2), table.find(&other))
}
