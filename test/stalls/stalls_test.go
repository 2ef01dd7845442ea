// Package stalls tests a real node's memory while many clients leave their responses unread.
package stalls

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

const (
	memoryLimitBytes = 256 << 20
	maxStalledBytes  = memoryLimitBytes / 4
	connectionCount  = 200
	recordCount      = 6000
	valueBytes       = 4 << 10
	largeKey         = "large"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// fixture is a node with 24 MB of records, and a healthy client.
type fixture struct {
	node   localcluster.Node
	client *client.Client
}

func newFixture(t *testing.T) *fixture { return newShardedFixture(t, 1) }

func newShardedFixture(t *testing.T, shardCount int) *fixture {
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: shardCount, ExtraArguments: []string{"--memory-limit", strconv.Itoa(memoryLimitBytes)}})
	healthy, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Timeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(func() { _ = healthy.Close() })
	for index := range recordCount {
		require.NoError(t, healthy.PutAsync(t.Context(), makeKey(index), bytes.Repeat([]byte("v"), valueBytes), nil))
	}
	require.NoError(t, healthy.PutAsync(t.Context(), []byte(largeKey), make([]byte, wire.MaxValueBytes), nil))
	require.NoError(t, healthy.Flush(t.Context()))
	return &fixture{cluster.Nodes()[0], healthy}
}

func makeKey(index int) []byte { return fmt.Appendf(nil, "key/%05d", index) }

// readNumber returns the number that follows label at the start of a line of the node's page at path.
func (f *fixture) readNumber(t require.TestingT, path, label string) int {
	response, err := http.Get("http://" + f.node.HTTPAddress + path)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	match := regexp.MustCompile(`\n` + label + ` (\S+)`).FindSubmatch(body)
	require.NotNil(t, match, "%s has no %q", path, label)
	number, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(t, err)
	return int(number)
}

func (f *fixture) readLiveHeapBytes(t require.TestingT) int {
	return f.readNumber(t, "/debug/pprof/heap?gc=1&debug=1", "# HeapAlloc =")
}

func (f *fixture) readDisconnectCount(t require.TestingT) int {
	return f.readNumber(t, "/metrics", "rootdiff_stalled_reader_disconnects_total")
}

func (f *fixture) readStalledBytes(t require.TestingT) int {
	return f.readNumber(t, "/metrics", "rootdiff_stalled_response_bytes")
}

// dialGRPC returns a new connection whose streams accept 64 KiB without being read.
func (f *fixture) dialGRPC(t *testing.T) *grpc.ClientConn {
	connection, err := grpc.NewClient("passthrough:///"+f.node.GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// sendGRPC sends request on a new connection, and reads no response.
func (f *fixture) sendGRPC(t *testing.T, method string, request any) {
	connection := f.dialGRPC(t)
	topology, err := rootdiffv1.NewReplicaClient(connection).GetTopology(t.Context(), &rootdiffv1.GetTopologyRequest{})
	require.NoError(t, err)
	ctx := metadata.AppendToOutgoingContext(t.Context(), wire.ClusterIDHeader, hex.EncodeToString(topology.ClusterId))
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, method)
	require.NoError(t, err)
	require.NoError(t, stream.SendMsg(request))
}

// sendHTTP requests path on a new connection, and reads no response.
func (f *fixture) sendHTTP(t *testing.T, path string) {
	connection, err := net.Dial("tcp", f.node.HTTPAddress)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_, err = fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", path)
	require.NoError(t, err)
}

// requireSmallDiff writes one key and reads the diff that holds it, with the Go client and through the gateway.
func (f *fixture) requireSmallDiff(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	shard, err := f.client.Locate(ctx, []byte("healthy"))
	require.NoError(t, err)
	roots, err := f.client.ListShards(ctx, shard)
	require.NoError(t, err)
	expected := []byte(roots[0].Cursor)
	_, err = f.client.Put(ctx, []byte("healthy"), expected)
	require.NoError(t, err)
	start := time.Now()
	require.NoError(t, f.client.Diff(ctx, client.DiffOptions{Shard: shard, From: roots[0].Cursor}, func(page client.Page) error {
		require.Len(t, page.Changes, 1)
		require.Equal(t, expected, page.Changes[0].Value)
		return nil
	}))
	clientDuration := time.Since(start)
	stream, err := rootdiffv1.NewStoreClient(f.dialGRPC(t)).Diff(ctx, &rootdiffv1.DiffRequest{Shard: shard, From: string(roots[0].Cursor)})
	require.NoError(t, err)
	response, err := stream.Recv()
	require.NoError(t, err)
	require.True(t, response.Done)
	require.Len(t, response.Changes, 1)
	require.Equal(t, expected, response.Changes[0].Value)
	t.Logf("small diff: Go client %s, gateway %s", clientDuration, time.Since(start)-clientDuration)
}

func TestUnreadResponsesAreBoundedPerNode(t *testing.T) {
	f := newFixture(t)
	for name, sendRequest := range map[string]func(t *testing.T, index int){
		"HTTPDiff":   func(t *testing.T, _ int) { f.sendHTTP(t, "/v1/shards/0/diff") },
		"HTTPFollow": func(t *testing.T, _ int) { f.sendHTTP(t, "/v1/follow") },
		"GRPCDiff": func(t *testing.T, _ int) {
			f.sendGRPC(t, rootdiffv1.Store_Diff_FullMethodName, &rootdiffv1.DiffRequest{})
		},
		"GRPCFollow": func(t *testing.T, _ int) {
			f.sendGRPC(t, rootdiffv1.Store_Follow_FullMethodName, &rootdiffv1.FollowRequest{})
		},
		// The handler returns at once, and only gRPC's queue holds the value.
		"GRPCGet": func(t *testing.T, _ int) {
			f.sendGRPC(t, rootdiffv1.Store_Get_FullMethodName, &rootdiffv1.GetRequest{Key: []byte(largeKey)})
		},
		"Exchange": func(t *testing.T, index int) {
			requests := &rootdiffv1.Requests{Reads: []*rootdiffv1.KeyRead{{Id: 8, Key: []byte(largeKey)}}}
			for id := range 8 {
				requests.Pages = append(requests.Pages, &rootdiffv1.PageRead{Id: uint64(id), AfterKey: makeKey(8*index + id)})
			}
			f.sendGRPC(t, rootdiffv1.Replica_Exchange_FullMethodName, requests)
		},
	} {
		t.Run(name, func(t *testing.T) {
			// The connections of the previous case are closed, so nothing may remain counted for them.
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				assert.Zero(t, f.readStalledBytes(t))
				assert.Zero(t, f.readNumber(t, "/metrics", "rootdiff_diff_undelivered_bytes"))
			}, time.Minute, 50*time.Millisecond)
			initialHeapBytes, initialDisconnectCount := f.readLiveHeapBytes(t), f.readDisconnectCount(t)
			for index := range connectionCount {
				sendRequest(t, index)
			}
			f.requireSmallDiff(t)
			var growthBytes int
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				require.Greater(t, f.readDisconnectCount(t)-initialDisconnectCount, connectionCount/2)
				require.InDelta(t, maxStalledBytes*3/4, f.readStalledBytes(t), maxStalledBytes/4, "the connections within the limit stay open")
				growthBytes = f.readLiveHeapBytes(t) - initialHeapBytes
				require.Less(t, growthBytes, 2*maxStalledBytes)
			}, time.Minute, 200*time.Millisecond)
			t.Logf("live heap grew by %d MiB; %d connections closed", growthBytes>>20, f.readDisconnectCount(t)-initialDisconnectCount)
			f.requireSmallDiff(t)
		})
	}
}
