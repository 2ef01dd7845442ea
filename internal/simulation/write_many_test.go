//go:build simulation

package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// The writer acts as the Python and TypeScript packages do through the gateways: it repeats the failed writes with another client.
// Each write has the key's previous value as its condition, so one that applies twice or out of order fails.
func TestRepeatedWriteManyAppliesEachWriteOnceAndInOrder(t *testing.T) {
	RunTest(t, Options{SeedCount: 1}, func(t *testing.T) {
		cluster := StartCluster(t, Config{})
		stores, expected := []*client.Client{cluster.NewClient(), cluster.NewClient()}, map[string][]byte{}
		ctx, stopWriter := context.WithCancel(t.Context())
		var writer sync.WaitGroup
		repeatCount := 0
		writer.Go(func() {
			for writeCount := 0; wait.Sleep(ctx, 200*time.Millisecond); {
				// A few requests need several batches for a shard.
				writes, valueBytes := make([]client.Write, 40), []int{10, 100_000}[rand.IntN(20)/19]
				for index := range writes {
					writeCount++
					key := fmt.Sprint("key", rand.IntN(8))
					operation := client.Operation{Kind: client.OperationPut, Condition: client.ConditionAbsent, Key: []byte(key), Value: fmt.Appendf(nil, "%0*d", valueBytes, writeCount)}
					if previous := expected[key]; previous != nil {
						operation.Condition, operation.ValueHash = client.ConditionValueHash, tree.HashValue(previous)
					}
					writes[index], expected[key] = client.Write{Operations: []client.Operation{operation}, IdempotencyKey: fmt.Sprint(writeCount)}, operation.Value
				}
				for ; len(writes) > 0; repeatCount += len(writes) {
					attempt, cancel := context.WithTimeout(t.Context(), time.Duration(1+rand.IntN(300))*time.Millisecond)
					var failed []client.Write
					for index, outcome := range stores[rand.IntN(len(stores))].WriteMany(attempt, writes) {
						if outcome.Err != nil && assert.Contains(t, []client.Code{client.ErrOutcomeUnknown, client.ErrUnavailable, client.ErrOverloaded}, apierror.Convert(outcome.Err).Code) {
							failed = append(failed, writes[index])
						}
					}
					cancel()
					writes = failed
					time.Sleep(20 * time.Millisecond)
				}
			}
		})
		cluster.InjectFaults(30*time.Second, "kill", "pause", "partition", "power_loss")
		stopWriter()
		writer.Wait()
		require.NotZero(t, repeatCount)

		var keys [][]byte
		for record, err := range stores[0].Scan(t.Context(), client.ScanOptions{Reverse: true}) {
			require.NoError(t, err)
			keys = append(keys, record.Key)
		}
		require.Len(t, keys, len(expected))
		require.True(t, slices.IsSortedFunc(keys, func(first, second []byte) int { return slices.Compare(second, first) }))
		records, err := stores[1].GetMany(t.Context(), keys)
		require.NoError(t, err)
		for _, record := range records {
			require.Equal(t, tree.HashValue(expected[string(record.Key)]), record.ValueHash)
		}
	})
}
