package bench

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

// callbackConnection keeps the callbacks of its puts.
type callbackConnection struct {
	memoryStore
	callbacks []func(client.WriteResult, error)
}

func (c *callbackConnection) PutAsync(_ context.Context, _, _ []byte, done func(client.WriteResult, error), _ ...client.WriteOption) error {
	c.callbacks = append(c.callbacks, done)
	return nil
}

// acknowledgeInReverse sends one update of a key per generation, from version 1 on, and runs their callbacks backward.
func acknowledgeInReverse(t *testing.T, generations ...uint64) *writerPool {
	options, connection := newTestOptions(t, "real-size"), &callbackConnection{}
	definition, err := options.resolveDefaults()
	require.NoError(t, err)
	runPlan, err := newPlan(definition, options, connection.GetInfo())
	require.NoError(t, err)
	pool, err := newWriterPool(t.Context(), runPlan, time.Now(), connection)
	require.NoError(t, err)
	w := pool.writers[0]
	pool.hasJournal, w.connection = true, connection
	for version := range uint32(len(generations)) {
		w.sendWrite(t.Context(), w.newWrite([]dataset.Operation{{PreviousVersion: version + 1, Version: version + 2}}, nil, 0))
	}
	for index := len(generations) - 1; index >= 0; index-- {
		connection.callbacks[index](client.WriteResult{Position: client.Position{Generation: generations[index]}, Changed: true}, nil)
	}
	require.NoError(t, w.flush(t.Context()))
	return pool
}

func TestDiffIsCheckedInTheOrderOfSendingNotOfCallbacks(t *testing.T) {
	pool := acknowledgeInReverse(t, 7, 7, 7)
	require.EqualValues(t, 2, pool.reorderedCount.Load())
	for version, expectedExactCount := range map[uint32]int{2: 0, 3: 0, 4: 1} {
		var diff diffInProgress
		diff.addChanges(pool.data, []client.Change{{Kind: client.ChangeUpdate, Key: pool.data.AppendKey(nil, 0), Value: pool.data.AppendValue(nil, 0, version)}}, false)
		var exactCount int
		require.NoError(t, pool.CheckDiffs([]DiffDigest{{FromGeneration: 6, ToGeneration: 7, Digests: diff.digests}}, &exactCount))
		require.Equal(t, expectedExactCount, exactCount, "version %d", version)
	}
}

func TestGenerationThatDecreasesInTheOrderOfSendingIsAViolation(t *testing.T) {
	require.Empty(t, acknowledgeInReverse(t, 7, 8, 9).violations.listExamples())
	violations := acknowledgeInReverse(t, 7, 9, 8).violations.listExamples()
	require.Len(t, violations, 1)
	require.Contains(t, violations[0], "expected at least generation 9")
}
