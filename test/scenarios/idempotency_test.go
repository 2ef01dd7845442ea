//go:build cluster

package scenarios

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

func TestOneShardRemembersManyIdempotencyKeys(t *testing.T) {
	t.Parallel()
	const keyCount = 110_000
	c, key := Start(t, localcluster.Config{NodeCount: 3, ShardCount: 1}), []byte("counter")
	writeAll := func(store *client.Client) []client.WriteResult {
		results := make([]client.WriteResult, keyCount)
		for index := range keyCount {
			require.NoError(t, store.PutAsync(t.Context(), key, fmt.Append(nil, index), func(result client.WriteResult, err error) {
				results[index] = result
				if err != nil && !t.Failed() {
					assert.NoError(t, err, "write %d", index)
				}
			}, client.WithIdempotencyKey(fmt.Sprint("request-", index))))
		}
		require.NoError(t, store.Flush(t.Context()))
		return results
	}
	first := writeAll(c.Client)
	_, err := c.Client.Put(t.Context(), key, []byte("last"))
	require.NoError(t, err)
	leader, _ := c.FindRoles(0)
	c.Kill(leader)
	require.True(t, slices.Equal(first, writeAll(c.NewClient())), "a repeat has another result")
	record, err := c.Client.Get(t.Context(), key)
	require.NoError(t, err)
	require.Equal(t, "last", string(record.Value))
}
