package gateway_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// The diffs share one client, and so its messages and recycled buffers. The Go client's must not be recycled.
func testConcurrentLongDiffsAreExact(t *testing.T, f *fixture) {
	const prefix, recordCount = "{long}/", 1000
	expected, prefixes := map[string]string{}, [][]byte{[]byte(prefix)}
	for index := range recordCount {
		key := fmt.Appendf(nil, "%s%04d", prefix, index)
		value := bytes.Repeat(key, 400)
		expected[string(key)] = string(value)
		require.NoError(t, f.client.PutAsync(f.ctx, key, value, nil))
	}
	require.NoError(t, f.client.Flush(f.ctx))
	shard, err := f.client.Locate(f.ctx, prefixes[0])
	require.NoError(t, err)
	for name, readRecords := range map[string]func(*fixture, map[string]string){
		"Client": func(f *fixture, actual map[string]string) {
			var retained []client.Change
			require.NoError(f.t, f.client.Diff(f.ctx, client.DiffOptions{Shard: shard, Prefixes: prefixes}, func(page client.Page) error {
				retained = append(retained, page.Changes...)
				return nil
			}))
			for _, change := range retained {
				actual[string(change.Key)] = string(change.Value)
			}
		},
		"GRPC": func(f *fixture, actual map[string]string) {
			pages, err := receiveAll(f.store.Diff(f.ctx, &rootdiffv1.DiffRequest{Shard: shard, Prefixes: prefixes}))
			require.NoError(f.t, err)
			for _, page := range pages {
				for _, change := range page.Changes {
					actual[string(change.Key)] = string(change.Value)
				}
			}
		},
		"HTTP": func(f *fixture, actual map[string]string) {
			for _, line := range f.send(fmt.Sprintf("GET /v1/shards/%d/diff?prefix=%s", shard, prefix), "").readObjects() {
				if key, isChange := line["key"].(string); isChange {
					actual[key] = line["value"].(string)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, f.client, auth.Unrestricted)
			for range 5 {
				actual := map[string]string{}
				readRecords(f, actual)
				require.Equal(t, expected, actual)
			}
		})
	}
}
