package history

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestChangeLogSnapshotsAreUnaffectedByLaterSets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var log changeLog
	var expectedSets [][]change
	var readers sync.WaitGroup
	defer readers.Wait()
	for ordinal := range 500 {
		// The sets are empty, small, or larger than a shared chunk, and reserve more than they use.
		changes, keyBytes := make([]change, []int{0, 1, 30, 7, 20}[ordinal%5]+ordinal%100/99*2000), 0
		for index := range changes {
			key := bytes.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(1+ordinal%60))
			changes[index], keyBytes = change{key: key, transition: transition{depth: uint8(random.Uint32())}}, keyBytes+len(key)
		}
		log.appendSet(wire.Root{}, 0, len(changes)+ordinal%3, keyBytes+ordinal%4, func(list *changeList) {
			for _, next := range changes {
				list.appendChange(next.key, next.transition)
			}
		})
		expectedSets = append(expectedSets, changes)
		if ordinal%50 != 49 {
			continue
		}
		snapshot, snapshotSets := log, expectedSets
		readers.Go(func() {
			for ordinal, expected := range snapshotSets {
				list, actual := snapshot.getChanges(ordinal), []change{}
				for _, entry := range list.entries {
					actual = append(actual, change{key: list.getKey(&entry), transition: transition{depth: entry.depth}})
				}
				assert.Equal(t, expected, actual, "set %d", ordinal)
			}
		})
	}
	require.Less(t, len(log.chunks), len(log.sets)/5, "sets share chunks")
}
