package gateway_test

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/node/gateway"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

const shardCount = 4

func TestMain(m *testing.M) { clustertest.Main(m) }

// TestGateway runs gateways in this process against one real node. Each subtest uses its own keys.
func TestGateway(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: shardCount})
	embedded, err := client.New(client.Config{Endpoints: cluster.Endpoints()})
	require.NoError(t, err)
	defer embedded.Close()
	for name, test := range map[string]func(*testing.T, *fixture){
		"AnyKeySurvivesRouting": testAnyKeySurvivesRouting, "Conditions": testConditions, "BadRequests": testBadRequests,
		"OversizedBodies": testOversizedBodies, "BatchScanAndProof": testBatchScanAndProof, "Diff": testDiff, "Watch": testWatch,
		"FollowResumesInMidDiff": testFollowResumesInMidDiff, "GRPCRecords": testGRPCRecords, "GRPCStreams": testGRPCStreams,
		"ScansOfAllShardsAreLimited":      testScansOfAllShardsAreLimited,
		"ScanFitsBesideFollowers":         testScanFitsBesideFollowers,
		"MalformedConditionsWriteNothing": testMalformedConditionsWriteNothing,
		"ReportReplacement":               testReportReplacement,
		"ConcurrentLongDiffsAreExact":     testConcurrentLongDiffsAreExact, "Ranges": testRanges, "ReadsOfThePast": testReadsOfThePast,
		"PollSkipsStates": testPollSkipsStates, "PollSurvivesLostResponsesAndOtherNodes": testPollSurvivesLostResponsesAndOtherNodes, "PollOverGRPC": testPollOverGRPC,
		"PollOfMemberHonorsRewoundCursors": testPollOfMemberHonorsRewoundCursors,
		"PollSurvivesALostFirstResponse":   testPollSurvivesALostFirstResponse, "PollContinuation": testPollContinuation,
		"WriteManyHasAResultPerWrite": testWriteManyHasAResultPerWrite, "ManyIsRefusedWhole": testManyIsRefusedWhole,
		"ManyOverGRPCKeepsTheOrder": testManyOverGRPCKeepsTheOrder, "ReverseScansAndCountsMatchAModel": testReverseScansAndCountsMatchAModel,
		"ExpiryRules": testExpiryRules, "Seek": testSeek,
		"GRPCColumns": testGRPCColumns, "Authorization": testAuthorization, "NeverReadingWatcherIsDisconnected": testNeverReadingWatcherIsDisconnected,
	} {
		t.Run(name, func(t *testing.T) { test(t, newFixture(t, embedded, auth.Unrestricted)) })
	}
}

// fixture is a gateway whose requests all have one principal.
type fixture struct {
	t      *testing.T
	ctx    context.Context
	client *client.Client
	server *httptest.Server
	store  rootdiffv1.StoreClient
}

type principalStream struct {
	grpc.ServerStream
	principal auth.Principal
}

func (s principalStream) Context() context.Context {
	return auth.WithPrincipal(s.ServerStream.Context(), s.principal)
}

// newGateway returns a gateway whose budget knows no connection, and has room for 32 scans of all shards and a
// few diffs. test/stalls tests eviction.
func newGateway(embedded *client.Client) *gateway.Gateway {
	const limitBytes = (32*32 + 24) << 20 / 7 * 8
	budget := admission.NewBudget(admission.BudgetConfig{LimitBytes: limitBytes, FindConnection: func(_, _ net.Addr) net.Conn { return nil }})
	getTopology := func() *rootdiffv1.Topology {
		topology, _ := embedded.GetTopology(context.Background()) // A node without a cluster has none either.
		return topology
	}
	return gateway.New(gateway.Config{Client: embedded, GetTopology: getTopology, Budget: budget, Scheduler: admission.NewScheduler(context.Background(), nil, 2, nil)})
}

func newFixture(t *testing.T, embedded *client.Client, principal auth.Principal) *fixture {
	g := newGateway(embedded)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	f := &fixture{t: t, ctx: ctx, client: embedded, server: httptest.NewUnstartedServer(g.Handler())}
	f.server.Config.BaseContext = func(net.Listener) context.Context { return auth.WithPrincipal(context.Background(), principal) }
	f.server.Start()
	t.Cleanup(f.server.Close)

	server := grpc.NewServer(append(rpc.NewServerOptions(),
		grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			return handler(auth.WithPrincipal(ctx, principal), request)
		}),
		grpc.StreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			return handler(service, principalStream{stream, principal})
		}))...)
	g.Register(server)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	// The default options are those of a generated client, with its 4 MiB message limit.
	connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	f.store = rootdiffv1.NewStoreClient(connection)
	return f
}

// putValue writes one key through the client and returns its shard.
func (f *fixture) putValue(key, value string) uint32 {
	result, err := f.client.Put(f.ctx, []byte(key), []byte(value))
	require.NoError(f.t, err)
	return result.Shard
}

type response struct {
	t      *testing.T
	status int
	header http.Header
	body   *bufio.Reader
	// closeBody disconnects.
	closeBody func()
}

// send sends "METHOD target" with headers given as name, value, name, value.
func (f *fixture) send(line, body string, headers ...string) *response {
	method, target, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(f.ctx, method, f.server.URL+target, strings.NewReader(body))
	require.NoError(f.t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	received, err := f.server.Client().Do(request)
	require.NoError(f.t, err)
	closeBody := func() { _ = received.Body.Close() }
	f.t.Cleanup(closeBody)
	return &response{f.t, received.StatusCode, received.Header, bufio.NewReader(received.Body), closeBody}
}

func (r *response) readText() string {
	r.t.Helper()
	body, err := io.ReadAll(r.body)
	require.NoError(r.t, err)
	require.Equal(r.t, http.StatusOK, r.status, "%s", body)
	return string(body)
}

type object = map[string]any

func (r *response) readObjects() (objects []object) {
	r.t.Helper()
	for line := range strings.Lines(r.readText()) {
		var decoded object
		require.NoError(r.t, json.Unmarshal([]byte(line), &decoded))
		objects = append(objects, decoded)
	}
	return objects
}

// requireError returns the error's message.
func (r *response) requireError(expectedStatus int, expectedCode string) string {
	r.t.Helper()
	require.Equal(r.t, expectedStatus, r.status)
	var body struct{ Code, Message string }
	require.NoError(r.t, json.NewDecoder(r.body).Decode(&body))
	require.Equal(r.t, expectedCode, body.Code, body.Message)
	return body.Message
}

// readEvent returns the next server-sent event of a type; "" is the default type.
func (r *response) readEvent(expectedType string) (id string, data object) {
	r.t.Helper()
	require.Equal(r.t, "text/event-stream", r.header.Get("Content-Type"))
	for fields := map[string]string{}; ; {
		line, err := r.body.ReadString('\n')
		require.NoError(r.t, err)
		if name, value, found := strings.Cut(strings.TrimSuffix(line, "\n"), ": "); found {
			fields[name] = value
			continue
		}
		if fields["event"] == expectedType {
			require.NoError(r.t, json.Unmarshal([]byte(fields["data"]), &data))
			return fields["id"], data
		}
		require.NotEqual(r.t, "error", fields["event"], fields["data"])
		clear(fields)
	}
}
