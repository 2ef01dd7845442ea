package limits_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding/gzip"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// makeLargeValue returns a value that compresses best, and that JSON expands most.
func makeLargeValue(key string) []byte {
	return append([]byte(key), make([]byte, wire.MaxValueBytes-len(key))...)
}

// putLargeValues stores one in each shard, and returns their keys by shard.
func (f *fixture) putLargeValues(shardCount int) []string {
	keys := make([]string, shardCount)
	for index := 0; slices.Contains(keys, ""); index++ {
		key := fmt.Sprintf("large/%05d", index)
		shard := keyspace.LocateKey([]byte(key), uint32(shardCount))
		if keys[shard] == "" {
			keys[shard] = key
			_, err := f.client.Put(f.ctx, []byte(key), makeLargeValue(key))
			require.NoError(f.t, err)
		}
	}
	return keys
}

func readOwnLiveHeapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// readOwnEarlierLiveHeapBytes is readOwnLiveHeapBytes without what is allocated during the call.
func readOwnEarlierLiveHeapBytes() int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	liveBytes := readOwnLiveHeapBytes()
	runtime.ReadMemStats(&after)
	return liveBytes - int(after.TotalAlloc-before.TotalAlloc)
}

func TestScanHoldsFewLargeValuesAndReturnsThoseOfItsRoots(t *testing.T) {
	const shardCount = 128
	f := newFixture(t, shardCount)
	expectedKeys := f.putLargeValues(shardCount)
	// These precede or follow the large value of their shard, and each has such a key as its prefix.
	for _, key := range expectedKeys[:shardCount:shardCount] {
		expectedKeys = append(expectedKeys, key+"/small")
		require.NoError(t, f.client.PutAsync(f.ctx, []byte(key+"/small"), nil, nil))
	}
	require.NoError(t, f.client.Flush(f.ctx))
	slices.Sort(expectedKeys)
	for _, reusesBytes := range []bool{false, true} {
		initialBytes := readOwnLiveHeapBytes()
		var actualKeys []string
		for record, err := range f.client.Scan(f.ctx, client.ScanOptions{ReuseBytes: reusesBytes}) {
			require.NoError(t, err)
			key, expected := string(record.Key), []byte(nil)
			if !strings.HasSuffix(key, "/small") {
				expected = makeLargeValue(key)
			}
			require.True(t, bytes.Equal(expected, record.Value), "the value of %s has %d bytes", key, len(record.Value))
			if len(actualKeys) == 0 || len(actualKeys) == len(expectedKeys)-1 {
				// While pages arrive, each thread may also be decompressing one.
				require.Less(t, readOwnEarlierLiveHeapBytes()-initialBytes, 40<<20+runtime.GOMAXPROCS(0)*2*wire.MaxValueBytes)
				// A collection counts the pages that arrive while it runs, even those that the scan discards at once.
				require.EventuallyWithT(t, func(collect *assert.CollectT) {
					assert.Less(collect, readOwnLiveHeapBytes()-initialBytes, 24<<20)
				}, waitTimeout, 10*time.Millisecond)
			}
			if len(actualKeys) == 0 && reusesBytes {
				for _, overwritten := range expectedKeys {
					require.NoError(t, f.client.PutAsync(f.ctx, []byte(overwritten), []byte("later"), nil))
				}
				require.NoError(t, f.client.Flush(f.ctx))
			}
			actualKeys = append(actualKeys, key)
		}
		require.Equal(t, expectedKeys, actualKeys)
	}
}

// requireBoundedMemory runs callerCount requests at once. Each may be refused with overloaded, or be disconnected if the
// test reads slowly, but one must succeed.
func (f *fixture) requireBoundedMemory(callerCount int, sendRequest func(ctx context.Context) error) {
	var (
		callers      sync.WaitGroup
		successCount atomic.Int64
	)
	for range callerCount {
		callers.Go(func() {
			ctx, cancel := context.WithCancel(f.ctx)
			defer cancel()
			err := sendRequest(ctx)
			if err == nil {
				successCount.Add(1)
			} else {
				assert.Contains(f.t, []apierror.Code{apierror.Overloaded, apierror.Unavailable}, apierror.Convert(err).Code, "%.300v", err)
			}
		})
	}
	done := make(chan struct{})
	go func() { callers.Wait(); close(done) }()
	defer func() { <-done }()
	peakBytes, peakChargeBytes := 0, 0
	for isDone := false; !isDone; {
		select {
		case <-done:
			isDone = true
		case <-time.After(20 * time.Millisecond):
		}
		// The first counts untouched memory, and the second that of the race detector.
		peakBytes = max(peakBytes, min(f.readNumber("/metrics", "go_memstats_heap_inuse_bytes"), f.readNumber("/metrics", "process_resident_memory_bytes")))
		peakChargeBytes = max(peakChargeBytes, f.readNumber("/metrics", budgetMetric))
	}
	f.t.Logf("%d of %d requests succeeded; the heap reached %d MiB, and the budget %d MiB", successCount.Load(), callerCount, peakBytes>>20, peakChargeBytes>>20)
	require.Less(f.t, peakBytes, 2*memoryLimitBytes)
	require.Positive(f.t, successCount.Load())
	f.waitForMetric(budgetMetric, isZero)
}

// newGRPCRequest returns a function that reads the messages of a call until it has minBytes.
func (f *fixture) newGRPCRequest(method string, request rpc.Encodable, minBytes int, options ...grpc.CallOption) func(context.Context) error {
	encoded := rpc.Raw(rpc.AppendMessage(nil, request))
	var lastIndex atomic.Int64
	connections := make([]*grpc.ClientConn, 32)
	for index := range connections {
		connections[index] = f.dialGRPC(rpc.NewDialOptions()...)
	}
	return func(ctx context.Context) error {
		connection := connections[int(lastIndex.Add(1))%len(connections)]
		stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, method, options...)
		if err != nil {
			return err
		}
		_ = stream.SendMsg(encoded) // RecvMsg returns the error.
		for byteCount := 0; err == nil && byteCount < minBytes; {
			err = stream.RecvMsg(func(response []byte) error { byteCount += len(response); return nil })
		}
		return err
	}
}

// newHTTPRequest returns a function that reads minBytes of a response.
func (f *fixture) newHTTPRequest(method, path string, body []byte, minBytes int64) func(context.Context) error {
	return func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, method, "http://"+f.node.HTTPAddress+path, bytes.NewReader(body))
		if err != nil {
			return err
		}
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return apierror.New(apierror.Unavailable, "%.200v", err)
		}
		defer response.Body.Close()
		if response.StatusCode == http.StatusTooManyRequests {
			return apierror.New(apierror.Overloaded, "status 429")
		}
		if response.StatusCode != http.StatusOK {
			text, _ := io.ReadAll(response.Body)
			return apierror.New(apierror.Internal, "status %d: %s", response.StatusCode, text)
		}
		_, err = io.CopyN(io.Discard, response.Body, minBytes)
		if err != nil {
			return apierror.New(apierror.Unavailable, "%v", err)
		}
		return nil
	}
}

func TestReadsOfTheLargestValuesStayWithinTheMemoryLimit(t *testing.T) {
	const shardCount, minBytes = 64, wire.MaxValueBytes
	f := newFixture(t, shardCount)
	key := f.putLargeValues(shardCount)[0]
	for name, testCase := range map[string]struct {
		callerCount int
		method      string
		request     rpc.Encodable
		path        string
	}{
		"Get":        {200, rootdiffv1.Store_Get_FullMethodName, &rootdiffv1.GetRequest{Key: []byte(key)}, "/v1/kv/" + key},
		"Proof":      {200, rootdiffv1.Store_Get_FullMethodName, &rootdiffv1.GetRequest{Key: []byte(key), WithProof: true}, "/v1/kv/" + key + "?proof=true"},
		"Scan":       {8, rootdiffv1.Store_Scan_FullMethodName, &rootdiffv1.ScanRequest{}, "/v1/scan"},
		"Diff":       {200, rootdiffv1.Store_Diff_FullMethodName, &rootdiffv1.DiffRequest{}, "/v1/shards/0/diff"},
		"ReadRanges": {200, rootdiffv1.Store_ReadRanges_FullMethodName, &rootdiffv1.ReadRangesRequest{Ranges: []*rootdiffv1.KeyRange{{}}}, "/v1/shards/0/ranges"},
		"Follow":     {200, rootdiffv1.Store_Follow_FullMethodName, &rootdiffv1.FollowRequest{}, "/v1/follow"},
	} {
		t.Run(name+"/gRPC", func(t *testing.T) {
			f := f.withTest(t)
			f.requireBoundedMemory(testCase.callerCount, f.newGRPCRequest(testCase.method, testCase.request, minBytes))
		})
		t.Run(name+"/HTTP", func(t *testing.T) {
			f := f.withTest(t)
			f.requireBoundedMemory(testCase.callerCount, f.newHTTPRequest(http.MethodGet, testCase.path, nil, minBytes))
		})
	}
}

func TestLargestWritesAndListsStayWithinTheMemoryLimit(t *testing.T) {
	const callerCount = 200
	f := newFixture(t, 256)
	value := bytes.Repeat([]byte("v"), wire.MaxValueBytes-8)
	batch := &rootdiffv1.BatchRequest{}
	for _, key := range []string{"{tag}1", "{tag}2"} {
		batch.Operations = append(batch.Operations, &rootdiffv1.Operation{Kind: rootdiffv1.Operation_KIND_PUT, Key: []byte(key), Value: value})
	}
	jsonBatch := fmt.Appendf(nil, `{"operations":[{"kind":"put","key":"{tag}1","value":%[1]q},{"kind":"put","key":"{tag}2","value":%[1]q}]}`, value)
	for name, sendRequest := range map[string]func(context.Context) error{
		"Put/gRPC":   f.newGRPCRequest(rootdiffv1.Store_Put_FullMethodName, &rootdiffv1.PutRequest{Key: []byte("key"), Value: value}, 1),
		"Put/HTTP":   f.newHTTPRequest(http.MethodPut, "/v1/kv/key", value, 1),
		"Batch/gRPC": f.newGRPCRequest(rootdiffv1.Store_Batch_FullMethodName, batch, 1),
		"Batch/gzip": f.newGRPCRequest(rootdiffv1.Store_Batch_FullMethodName, batch, 1, grpc.UseCompressor(gzip.Name)),
		"Batch/HTTP": f.newHTTPRequest(http.MethodPost, "/v1/batch", jsonBatch, 1),
		"List/gRPC":  f.newGRPCRequest(rootdiffv1.Store_ListShards_FullMethodName, &rootdiffv1.ListShardsRequest{}, 1),
		"List/HTTP":  f.newHTTPRequest(http.MethodGet, "/v1/shards", nil, 1),
		"Watch/gRPC": f.newGRPCRequest(rootdiffv1.Store_Watch_FullMethodName, &rootdiffv1.WatchRequest{}, 1),
		"Watch/HTTP": f.newHTTPRequest(http.MethodGet, "/v1/watch", nil, 1),
	} {
		t.Run(name, func(t *testing.T) { f.withTest(t).requireBoundedMemory(callerCount, sendRequest) })
	}
}
