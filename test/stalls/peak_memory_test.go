package stalls

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net"
	"net/http"
	"path"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/metadata"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

// slowClientCount clients would hold three times the node's memory limit.
const slowClientCount = 3 * memoryLimitBytes / wire.MaxValueBytes

// maxExecutableBytes bounds the resident pages of the program, which the memory limit does not count.
const maxExecutableBytes = 64 << 20

// encodeIncompleteGRPCMessage returns what a gRPC client of method has sent just before the end of a message of 1 MiB.
func (f *fixture) encodeIncompleteGRPCMessage(t *testing.T, method string) []byte {
	output, framer := f.encodeStreamStart(t, method, nil)
	require.NoError(t, framer.WriteData(1, false, binary.BigEndian.AppendUint32([]byte{0}, wire.MaxValueBytes+1)))
	for range wire.MaxValueBytes >> 14 {
		require.NoError(t, framer.WriteData(1, false, make([]byte, 1<<14)))
	}
	return output.Bytes()
}

// encodeIncompleteFramedMessage returns what a Go client has sent of a message of 1 MiB before it waits for credit.
func (f *fixture) encodeIncompleteFramedMessage(t *testing.T, method string) []byte {
	const announcementID, typeOpen, typeData, channelID = 0xf7d1, 0xf0, 0xf2, 7
	output, framer := f.encodeStreamStart(t, method, []http2.Setting{{ID: announcementID, Val: 1}}, [2]string{"rootdiff-channel", strconv.Itoa(channelID)})
	require.NoError(t, framer.WriteData(1, true, nil))
	require.NoError(t, framer.WriteRawFrame(typeOpen, 0, channelID, binary.BigEndian.AppendUint32(nil, 1<<20)))
	require.NoError(t, framer.WriteRawFrame(typeData, 0, channelID, append(binary.BigEndian.AppendUint32(nil, wire.MaxValueBytes), make([]byte, 4000)...)))
	return output.Bytes()
}

func (f *fixture) encodeStreamStart(t *testing.T, method string, settings []http2.Setting, extraFields ...[2]string) (*bytes.Buffer, *http2.Framer) {
	topology, err := rootdiffv1.NewReplicaClient(f.dialGRPC(t)).GetTopology(t.Context(), &rootdiffv1.GetTopologyRequest{})
	require.NoError(t, err)
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	for _, field := range append([][2]string{
		{":method", "POST"}, {":scheme", "http"}, {":authority", "localhost"}, {":path", method}, {"content-type", "application/grpc"},
		{wire.ClusterIDHeader, hex.EncodeToString(topology.ClusterId)},
	}, extraFields...) {
		require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	output := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(output, nil)
	require.NoError(t, framer.WriteSettings(settings...))
	require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: headers.Bytes(), EndHeaders: true}))
	return output, framer
}

// sendAndStall sends request on count connections, and keeps them open and unread until ctx ends.
func sendAndStall(ctx context.Context, t *testing.T, address string, request []byte, count int) (wait func()) {
	var clients sync.WaitGroup
	for range count {
		connection, err := net.Dial("tcp", address)
		require.NoError(t, err)
		require.NoError(t, connection.(*net.TCPConn).SetReadBuffer(16<<10))
		context.AfterFunc(ctx, func() { _ = connection.Close() })
		clients.Go(func() { _, _ = connection.Write(request) }) // The node may refuse it.
	}
	return clients.Wait
}

// readMemory returns the heap in use and the resident memory. heapBytes omits the memory limit that
// goheap.AdviseHugePages briefly allocates and never touches, but that subtraction never takes it below residentBytes.
func (f *fixture) readMemory(t *testing.T) (heapBytes, residentBytes int) {
	heapBytes, residentBytes = f.readNumber(t, "/metrics", "go_memstats_heap_inuse_bytes"), f.readNumber(t, "/metrics", "process_resident_memory_bytes")
	if heapBytes > max(residentBytes, memoryLimitBytes) {
		return max(heapBytes-memoryLimitBytes, residentBytes), residentBytes
	}
	return heapBytes, residentBytes
}

func TestSlowClientsKeepTheNodeWithinItsMemoryLimit(t *testing.T) {
	almostWholeValue := make([]byte, wire.MaxValueBytes-1)
	for name, testCase := range map[string]struct {
		request    []byte
		grpcMethod string
	}{
		"HTTPUpload":        {request: fmt.Appendf(nil, "PUT /v1/kv/slow HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", wire.MaxValueBytes, almostWholeValue)},
		"ChunkedHTTPUpload": {request: fmt.Appendf(nil, "PUT /v1/kv/slow HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s", wire.MaxValueBytes, almostWholeValue)},
		"HTTPFollow":        {request: []byte("GET /v1/follow HTTP/1.1\r\nHost: localhost\r\n\r\n")},
		"GRPCUpload":        {grpcMethod: rootdiffv1.Store_Put_FullMethodName},
		"ExchangeUpload":    {grpcMethod: rootdiffv1.Replica_Exchange_FullMethodName},
	} {
		t.Run(name, func(t *testing.T) {
			f := newShardedFixture(t, 16)
			address, request := f.node.HTTPAddress, testCase.request
			if testCase.grpcMethod != "" {
				address, request = f.node.GRPCAddress, f.encodeIncompleteGRPCMessage(t, testCase.grpcMethod)
			}
			ctx, disconnect := context.WithCancel(t.Context())
			defer sendAndStall(ctx, t, address, request, slowClientCount)()
			defer disconnect()
			var peakBytes, peakResidentBytes int
			for index := range 30 {
				if index == 20 {
					f.requireSmallDiff(t)
					f.requirePut(t, 100)
					_, err := rootdiffv1.NewStoreClient(f.dialGRPC(t)).Put(t.Context(), &rootdiffv1.PutRequest{Key: []byte("prompt")})
					require.NoError(t, err)
					disconnect()
				}
				heapBytes, residentBytes := f.readMemory(t)
				peakBytes, peakResidentBytes = max(peakBytes, heapBytes), max(peakResidentBytes, residentBytes)
				time.Sleep(100 * time.Millisecond)
			}
			t.Logf("the heap reached %d MiB, and the resident memory %d MiB", peakBytes>>20, peakResidentBytes>>20)
			require.Less(t, peakBytes, memoryLimitBytes*5/4)
			require.Less(t, peakResidentBytes, memoryLimitBytes*5/4+maxExecutableBytes)
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				assert.Zero(t, f.readNumber(t, "/metrics", "rootdiff_client_memory_bytes"))
			}, time.Minute, 50*time.Millisecond)
			f.requirePut(t, wire.MaxValueBytes)
		})
	}
}

func TestStalledStreamUploadsAreEvictedAndAnIdleStreamIsNot(t *testing.T) {
	for _, method := range []string{rootdiffv1.Replica_Exchange_FullMethodName, rootdiffv1.Push_PushChanges_FullMethodName} {
		t.Run(path.Base(method), func(t *testing.T) { testStalledStreamUploads(t, method, (*fixture).encodeIncompleteGRPCMessage) })
	}
	t.Run("Frames", func(t *testing.T) {
		testStalledStreamUploads(t, rootdiffv1.Replica_Exchange_FullMethodName, (*fixture).encodeIncompleteFramedMessage)
	})
}

func testStalledStreamUploads(t *testing.T, method string, encodeRequest func(*fixture, *testing.T, string) []byte) {
	f := newFixture(t)
	connection := f.dialGRPC(t)
	topology, err := rootdiffv1.NewReplicaClient(connection).GetTopology(t.Context(), &rootdiffv1.GetTopologyRequest{})
	require.NoError(t, err)
	idle, err := rootdiffv1.NewReplicaClient(connection).Exchange(metadata.AppendToOutgoingContext(t.Context(), wire.ClusterIDHeader, hex.EncodeToString(topology.ClusterId)))
	require.NoError(t, err)
	requireResponse := func(keyBytes int) {
		require.NoError(t, idle.Send(&rootdiffv1.Requests{Reads: []*rootdiffv1.KeyRead{{Key: make([]byte, keyBytes)}}}))
		for responses := new(rootdiffv1.Responses); len(responses.Reads) == 0; { // Heartbeats are empty.
			responses, err = idle.Recv()
			require.NoError(t, err)
		}
	}
	requireResponse(wire.MaxValueBytes)

	ctx, disconnect := context.WithCancel(t.Context())
	request := encodeRequest(f, t, method)
	defer sendAndStall(ctx, t, f.node.GRPCAddress, request, connectionCount)()
	defer disconnect()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Positive(t, f.readDisconnectCount(t))
	}, time.Minute, 50*time.Millisecond)
	requireResponse(1)
	_, err = f.client.Put(t.Context(), []byte(largeKey), make([]byte, wire.MaxValueBytes))
	require.NoError(t, err)
}

func (f *fixture) requirePut(t *testing.T, valueBytes int) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://"+f.node.HTTPAddress+"/v1/kv/prompt", bytes.NewReader(make([]byte, valueBytes)))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func TestGOMEMLIMITIsNotExceeded(t *testing.T) {
	for _, arguments := range [][]string{nil, {"--memory-limit=1GiB"}} {
		cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: 1, Environment: []string{"GOMEMLIMIT=300MiB"}, ExtraArguments: arguments})
		f := &fixture{node: cluster.Nodes()[0]}
		require.Equal(t, 300<<20, f.readNumber(t, "/metrics", "go_gc_gomemlimit_bytes"))
		require.Equal(t, 100<<20, f.readNumber(t, "/metrics", "rootdiff_cache_limit_bytes"))
	}
}
