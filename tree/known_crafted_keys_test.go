package tree

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

type nodeCounter struct{ count int }

func (c *nodeCounter) WriteNode([]byte) (Locator, error) {
	c.count++
	return Locator(c.count), nil
}

func TestInsertAmongCraftedKeysRewritesFewNodes(t *testing.T) {
	const keyCount, maxNodeCount = 800, 8
	// Ascending priorities have no local minimum, so every leaf ends at maxFanout.
	var keys [][]byte
	for nonce := 0; len(keys) < keyCount; nonce++ {
		key := fmt.Appendf(nil, "%04d/%d", len(keys), nonce)
		if int(uint64(computePriority(0, key))*keyCount>>32) == len(keys) {
			keys = append(keys, key)
		}
	}
	crafted, random := New(), newRandom(1)
	var counter nodeCounter
	insertKeys := func(keys [][]byte) (nodeCount int) {
		previousCount := counter.count
		require.NoError(t, crafted.Apply(generatePuts(random, keys)))
		_, err := crafted.Flush(&counter)
		require.NoError(t, err)
		return counter.count - previousCount
	}
	insertKeys(slices.Delete(slices.Clone(keys), 20, 21))
	var violation error
	if nodeCount := insertKeys(keys[20:21]); nodeCount > maxNodeCount {
		violation = fmt.Errorf("expected at most %d new nodes, actual %d", maxNodeCount, nodeCount)
	}
	knownbug.ExpectFailure(t, "K9", violation)
}
