package history

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The keys have long common prefixes, trailing zero bytes, and prefixes that are keys too.
func TestKeyTableSortsBinaryKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table keyTable
	for range 200 {
		table.reset()
		indexes := map[string]int32{}
		for range 1 + random.IntN(1<<random.IntN(12)) {
			key := []byte(strings.Repeat("\x00", random.IntN(3)*random.IntN(20)))
			for range random.IntN(10) {
				key = append(key, []byte{0, 1, 0xff}[random.IntN(3)])
			}
			index, isNew := table.insert(key)
			expected, found := indexes[string(key)]
			require.True(t, isNew != found && (isNew || index == expected), "key %q", key)
			indexes[string(key)] = index
		}
		var actual []string
		for _, index := range table.sortIndexes() {
			actual = append(actual, string(table.getKey(index)))
		}
		require.Equal(t, slices.Sorted(maps.Keys(indexes)), actual)
	}
}
