package gateway_test

import (
	"bufio"
	"bytes"
	"fmt"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

func collectRecords(lines []object, records map[string]string) {
	for _, line := range lines {
		if key, isRecord := line["key"].(string); isRecord {
			records[key] = line["value"].(string)
		}
	}
}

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
		"GRPCWithGzip": func(f *fixture, actual map[string]string) {
			responses, err := receiveAll(f.store.Scan(f.ctx, &rootdiffv1.ScanRequest{Prefix: prefixes[0]}, grpc.UseCompressor("gzip")))
			require.NoError(f.t, err)
			for _, response := range responses {
				for _, record := range response.Records {
					actual[string(record.Key)] = string(record.Value)
				}
			}
		},
		"HTTPWithZstandard": func(f *fixture, actual map[string]string) {
			response := f.send(fmt.Sprintf("GET /v1/shards/%d/diff?prefix=%s&compression=zstd", shard, prefix), "")
			require.Equal(f.t, "zstd", response.header.Get("Content-Encoding"))
			decoder, err := zstd.NewReader(response.body)
			require.NoError(f.t, err)
			defer decoder.Close()
			response.body = bufio.NewReader(decoder)
			collectRecords(response.readObjects(), actual)
		},
		"HTTPScan": func(f *fixture, actual map[string]string) {
			collectRecords(f.send("GET /v1/scan?prefix="+prefix, "", "Accept-Encoding", "zstd").readObjects(), actual)
		},
		"HTTP": func(f *fixture, actual map[string]string) {
			collectRecords(f.send(fmt.Sprintf("GET /v1/shards/%d/diff?prefix=%s", shard, prefix), "").readObjects(), actual)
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
