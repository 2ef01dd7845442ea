// Package limits_test checks what one node does with requests at or above its limits.
package limits_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

const (
	budgetMetric     = "rootdiff_client_memory_bytes"
	stalledMetric    = "rootdiff_stalled_response_bytes"
	disconnectMetric = "rootdiff_stalled_reader_disconnects_total"
	memoryLimitBytes = 256 << 20
	budgetBytes      = memoryLimitBytes / 4
	waitTimeout      = 30 * time.Second
)

func TestMain(m *testing.M) { clustertest.Main(m) }

type fixture struct {
	t          *testing.T
	ctx        context.Context
	node       localcluster.Node
	connection *grpc.ClientConn
	client     *client.Client
}

func newFixture(t *testing.T, shardCount int) *fixture {
	return newFixtureWithMemoryLimit(t, shardCount, memoryLimitBytes)
}

func newFixtureWithMemoryLimit(t *testing.T, shardCount, limitBytes int) *fixture {
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: shardCount, ExtraArguments: []string{"--memory-limit", strconv.Itoa(limitBytes)}})
	goClient, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Timeout: time.Minute, ReadAheadBytes: 8 << 20})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(func() { cancel(); _ = goClient.Close() })
	f := &fixture{t: t, ctx: ctx, node: cluster.Nodes()[0], client: goClient}
	f.connection = f.dialGRPC()
	return f
}

// dialGRPC returns a connection whose streams accept 64 KiB without being read.
func (f *fixture) dialGRPC(options ...grpc.DialOption) *grpc.ClientConn {
	options = append(options, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	connection, err := grpc.NewClient("passthrough:///"+f.node.GRPCAddress, options...)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// withTest returns the fixture of a subtest.
func (f fixture) withTest(t *testing.T) *fixture {
	f.t = t
	return &f
}

func (f *fixture) readNumber(path, label string) int {
	body, err := f.node.Fetch(f.ctx, path)
	require.NoError(f.t, err)
	match := regexp.MustCompile("(?m)^" + label + " (.+)").FindSubmatch(body)
	require.NotNil(f.t, match, label)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(f.t, err)
	return int(value)
}

// waitForMetric returns the first value of the metric name that isExpected accepts.
func (f *fixture) waitForMetric(name string, isExpected func(value int) bool) int {
	f.t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for {
		value := f.readNumber("/metrics", name)
		if isExpected(value) {
			return value
		}
		require.True(f.t, time.Now().Before(deadline), "%s is still %d after %s", name, value, waitTimeout)
		time.Sleep(20 * time.Millisecond)
	}
}

func isZero(value int) bool { return value == 0 }

func TestOversizedHealthRequestIsRefused(t *testing.T) {
	f := newFixture(t, 1)
	health := grpc_health_v1.NewHealthClient(f.connection)
	_, err := health.Check(f.ctx, &grpc_health_v1.HealthCheckRequest{Service: strings.Repeat("s", 1<<20)})
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	_, err = health.Check(f.ctx, &grpc_health_v1.HealthCheckRequest{})
	require.NoError(t, err)
}

func TestLargeHeadersAreChargedUntilTheyEnd(t *testing.T) {
	const headerBytes = 200_000
	f := newFixture(t, 1)
	connection, err := net.Dial("tcp", f.node.HTTPAddress)
	require.NoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "GET /livez HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nPadding: %s\r\n", strings.Repeat("p", headerBytes))
	require.NoError(t, err)
	f.waitForMetric(budgetMetric, func(usedBytes int) bool { return usedBytes >= headerBytes })
	_, err = io.WriteString(connection, "\r\n")
	require.NoError(t, err)
	response, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Contains(t, string(response), "200 OK")
	f.waitForMetric(budgetMetric, func(usedBytes int) bool { return usedBytes < headerBytes })
}

func TestOversizedParameterListIsRefused(t *testing.T) {
	f := newFixture(t, 1)
	response, err := http.Post("http://"+f.node.HTTPAddress+"/v1/watch", "application/x-www-form-urlencoded", strings.NewReader("cursor="+strings.Repeat(",", 1<<20)))
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusRequestEntityTooLarge, response.StatusCode)
}

func TestUnfinishedUnaryRequestIsChargedAtItsSize(t *testing.T) {
	for _, valueBytes := range []int{64 << 10, 15 << 20} {
		f := newFixture(t, 1)
		stream, err := f.connection.NewStream(f.ctx, &grpc.StreamDesc{ClientStreams: true}, rootdiffv1.Store_Put_FullMethodName)
		require.NoError(t, err)
		require.NoError(t, stream.SendMsg(&rootdiffv1.PutRequest{Value: make([]byte, valueBytes)}))
		stalledBytes := f.waitForMetric(stalledMetric, func(stalledBytes int) bool { return stalledBytes >= valueBytes })
		require.Less(t, stalledBytes, valueBytes+3<<19)
		require.Less(t, f.readNumber("/metrics", budgetMetric), valueBytes+3<<19)
	}
}
