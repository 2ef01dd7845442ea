package security

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
)

// loadRecords writes recordCount keys under prefix, with values of valueBytes.
func loadRecords(t *testing.T, store *client.Client, prefix string, recordCount, valueBytes int) {
	ctx := newContext(t)
	for index := range recordCount {
		require.NoError(t, store.PutAsync(ctx, fmt.Appendf(nil, "%s%07d", prefix, index), fmt.Appendf(nil, "%0*d", valueBytes, index), nil))
	}
	require.NoError(t, store.Flush(ctx))
}

// TestLimitedTokenSeesNoOtherKeyInCursors reads a prefix of several pages that lies in front of a much larger
// one, so that a key range that is estimated from the whole tree ends outside it.
func TestLimitedTokenSeesNoOtherKeyInCursors(t *testing.T) {
	t.Parallel()
	const prefix, recordCount = "a/", 3000
	c := startCluster(t)
	sender, target := c.createToken(t, "tenant", "read", prefix), c.nodes[0]
	for _, n := range c.nodes {
		n.waitForPath(t, sender, "/metrics")
	}
	administrator, ctx := target.newClient(t, c.admin), newContext(t)
	emptyRoots, err := administrator.ListShards(ctx)
	require.NoError(t, err)
	loadRecords(t, administrator, prefix, recordCount, 300)
	loadRecords(t, administrator, "b/", 600_000, 1)

	store, prefixes := target.newClient(t, sender), [][]byte{[]byte(prefix)}
	readers := map[string]func(t *testing.T, from client.Cursor, handle func(cursor client.Cursor, changeCount int)){
		"Diff": func(t *testing.T, from client.Cursor, handle func(client.Cursor, int)) {
			require.NoError(t, store.Diff(ctx, client.DiffOptions{From: from, Prefixes: prefixes}, func(page client.Page) error {
				handle(page.Cursor, len(page.Changes))
				return nil
			}))
		},
		"Follow": func(t *testing.T, from client.Cursor, handle func(client.Cursor, int)) {
			loadCursors := func(context.Context) (map[uint32]client.Cursor, error) { return map[uint32]client.Cursor{0: from}, nil }
			require.NoError(t, store.Follow(ctx, client.FollowOptions{Prefixes: prefixes, LoadCursors: loadCursors}, func(_ context.Context, batch *client.Batch) error {
				handle(batch.Cursor, len(batch.Changes))
				if batch.CaughtUp {
					return client.StopFollow(nil)
				}
				return nil
			}))
		},
		"GRPC": func(t *testing.T, from client.Cursor, handle func(client.Cursor, int)) {
			stream, err := v1.NewStoreClient(target.dial(t, sender)).Diff(ctx, &v1.DiffRequest{From: string(from), Prefixes: prefixes})
			require.NoError(t, err)
			for response, err := stream.Recv(); !errors.Is(err, io.EOF); response, err = stream.Recv() {
				require.NoError(t, err)
				handle(client.Cursor(response.Cursor), len(response.Changes))
			}
		},
		"HTTP": func(t *testing.T, from client.Cursor, handle func(client.Cursor, int)) {
			changeCount := 0
			for line := range strings.Lines(target.fetchBody(t, sender, "/v1/shards/0/diff?prefix="+prefix+"&from="+string(from))) {
				var decoded struct{ Cursor client.Cursor }
				require.NoError(t, json.Unmarshal([]byte(line), &decoded))
				if decoded.Cursor == "" {
					changeCount++
					continue
				}
				handle(decoded.Cursor, changeCount)
				changeCount = 0
			}
		},
	}
	t.Run("Ranges", func(t *testing.T) {
		for _, query := range []string{"", "&hash_ratio=1", "&hash_ratio=512"} {
			body := target.fetchBody(t, sender, "/v1/shards/0/ranges?prefix="+prefix+query)
			assert.Contains(t, body, `"done":true`)
			assert.NotContains(t, body, `"b/`)
		}
	})
	for name, read := range readers {
		t.Run(name, func(t *testing.T) {
			for _, from := range []client.Cursor{"", emptyRoots[0].Cursor} {
				totalCount := 0
				read(t, from, func(cursor client.Cursor, changeCount int) {
					totalCount += changeCount
					info, err := client.ParseCursor(cursor)
					require.NoError(t, err)
					assert.True(t, len(info.LastKey) == 0 || bytes.HasPrefix(info.LastKey, prefixes[0]), "the cursor holds key %q", info.LastKey)
				})
				assert.Equal(t, recordCount, totalCount)
			}
		})
	}
}
