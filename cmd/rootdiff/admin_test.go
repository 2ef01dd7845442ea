package main

import (
	"bytes"
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// mockAdmin records the requests that change something.
type mockAdmin struct {
	rootdiffv1.UnimplementedAdminServer
	address string

	mutex          sync.Mutex
	initRequestIDs []string
	changeCount    int
	authorization  []string
}

type mockDiscovery struct {
	rootdiffv1.UnimplementedDiscoveryServer
}

func (mockDiscovery) IdentifyCluster(context.Context, *rootdiffv1.IdentifyClusterRequest) (*rootdiffv1.IdentifyClusterResponse, error) {
	return &rootdiffv1.IdentifyClusterResponse{ClusterId: bytes.Repeat([]byte{0xab}, 16)}, nil
}

func registerMockNode(server *grpc.Server, admin rootdiffv1.AdminServer) {
	rootdiffv1.RegisterAdminServer(server, admin)
	rootdiffv1.RegisterDiscoveryServer(server, mockDiscovery{})
}

func startMockAdmin(t *testing.T) *mockAdmin {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	mock := &mockAdmin{address: listener.Addr().String()}
	server := grpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		mock.mutex.Lock()
		defer mock.mutex.Unlock()
		mock.authorization = metadata.ValueFromIncomingContext(ctx, "authorization")
		return handle(ctx, request)
	}))
	registerMockNode(server, mock)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return mock
}

func (m *mockAdmin) runCommand(input, commandLine string) (output string, err error) {
	var buffer bytes.Buffer
	root := newRootCommand()
	root.SetArgs(append(strings.Fields(commandLine), "--endpoints", m.address))
	root.SetIn(strings.NewReader(input))
	root.SetOut(&buffer)
	root.SetErr(&bytes.Buffer{})
	err = root.Execute()
	m.mutex.Lock() // Orders the handlers' writes before the test's reads.
	defer m.mutex.Unlock()
	return buffer.String(), err
}

var mockClusterConfig = &rootdiffv1.ClusterConfig{ShardCount: 8, ReplicaCount: 3, RetentionMs: 3_600_000, RepairGraceMs: 60_000}

func (m *mockAdmin) Init(_ context.Context, request *rootdiffv1.InitRequest) (*rootdiffv1.InitResponse, error) {
	m.initRequestIDs = append(m.initRequestIDs, request.RequestId)
	if len(m.initRequestIDs) < 3 {
		return nil, apierror.New(apierror.Unavailable, "waiting for nodes")
	}
	return &rootdiffv1.InitResponse{ClusterId: "ab", Config: request.Config, NodeCount: request.NodeCount}, nil
}

func (m *mockAdmin) Status(context.Context, *rootdiffv1.StatusRequest) (*rootdiffv1.StatusResponse, error) {
	return &rootdiffv1.StatusResponse{
		ClusterId: "ab", Config: mockClusterConfig, LeaderlessShardCount: 1,
		Metadata: &rootdiffv1.GroupStatus{Leader: 1, NodeIds: []uint32{1}},
		Nodes:    []*rootdiffv1.NodeStatus{{Id: 2, GrpcAddress: "b:7400", State: rootdiffv1.NodeState_NODE_STATE_DRAINING}},
		Shards:   []*rootdiffv1.GroupStatus{{Shard: 5, NodeIds: []uint32{1, 2, 3}, Problems: []string{"no leader", "node 2 is down"}}},
	}, nil
}

func (m *mockAdmin) Remove(context.Context, *rootdiffv1.RemoveRequest) (*rootdiffv1.RemoveResponse, error) {
	m.changeCount++
	return &rootdiffv1.RemoveResponse{IsRemoved: true}, nil
}

func (m *mockAdmin) SetConfig(context.Context, *rootdiffv1.SetConfigRequest) (*rootdiffv1.ClusterConfig, error) {
	m.changeCount++
	return mockClusterConfig, nil
}

func (m *mockAdmin) ConfirmDisk(context.Context, *rootdiffv1.ConfirmDiskRequest) (*rootdiffv1.ConfirmDiskResponse, error) {
	m.changeCount++
	return &rootdiffv1.ConfirmDiskResponse{}, nil
}

func (m *mockAdmin) CreateToken(_ context.Context, request *rootdiffv1.CreateTokenRequest) (*rootdiffv1.CreateTokenResponse, error) {
	if request.Name == "unconfirmed" {
		return &rootdiffv1.CreateTokenResponse{Secret: "secret", RemainingWaitMs: 300}, nil
	}
	return nil, apierror.New(apierror.Unavailable, "the metadata group has no reachable leader")
}

func (m *mockAdmin) RevokeToken(context.Context, *rootdiffv1.RevokeTokenRequest) (*rootdiffv1.RevokeTokenResponse, error) {
	m.changeCount++
	return &rootdiffv1.RevokeTokenResponse{IsCertain: true}, nil
}

func (m *mockAdmin) SafeToStop(context.Context, *rootdiffv1.SafeToStopRequest) (*rootdiffv1.SafeToStopResponse, error) {
	return &rootdiffv1.SafeToStopResponse{Reasons: []string{"shard 5 has no leader"}}, nil
}

func TestClusterInitRepeatsOneRequest(t *testing.T) {
	mock := startMockAdmin(t)
	output, err := mock.runCommand("", "cluster init --nodes 4 --shards 8 -o json")
	require.NoError(t, err)
	require.JSONEq(t, `{"cluster_id": "ab", "node_count": 4,
		"config": {"shard_count": 8, "replica_count": 3, "retention_ms": 86400000, "repair_grace_ms": 900000, "primary_site": "", "standby_site": ""}}`, output)
	require.NotEmpty(t, mock.initRequestIDs[0])
	require.Equal(t, mock.initRequestIDs[0], mock.initRequestIDs[2])
}

func TestTokenCreateWaitsForUnconfirmedNodes(t *testing.T) {
	mock := startMockAdmin(t)
	startedAt := time.Now()
	output, err := mock.runCommand("", "token create unconfirmed")
	require.NoError(t, err)
	require.Equal(t, "secret\n", output)
	require.GreaterOrEqual(t, time.Since(startedAt), 300*time.Millisecond)
}

func TestStatusNamesStalledShard(t *testing.T) {
	t.Setenv("ROOTDIFF_TOKEN", "secret")
	mock := startMockAdmin(t)
	output, err := mock.runCommand("", "status")
	require.NoError(t, err)
	require.Contains(t, output, "ab, DEGRADED")
	require.Regexp(t, `2 +b:7400 +- +down +draining`, output)
	require.Regexp(t, `5 +- +1,2,3 +- +- +- +0 +no leader; node 2 is down`, output)
	require.Equal(t, []string{"Bearer secret"}, mock.authorization)

	output, err = mock.runCommand("", "status --check -o json")
	require.Equal(t, 4, getExitCode(err))
	require.Contains(t, output, `"state":"draining"`)
	output, err = mock.runCommand("", "node safe-to-stop 1")
	require.Equal(t, 4, getExitCode(err))
	require.Equal(t, "shard 5 has no leader\n", output)
}

func TestDestructiveAdminCommandsAskFirst(t *testing.T) {
	for _, commandLine := range []string{"node remove 2", "node confirm-disk 2", "token revoke billing", "cluster set --retention 30m"} {
		mock := startMockAdmin(t)
		for _, input := range []string{"", "n\n"} {
			_, err := mock.runCommand(input, commandLine)
			require.ErrorContains(t, err, "not confirmed", commandLine)
		}
		require.Zero(t, mock.changeCount)
		_, err := mock.runCommand("y\n", commandLine)
		require.NoError(t, err)
		_, err = mock.runCommand("", commandLine+" --force")
		require.NoError(t, err)
		require.Equal(t, 2, mock.changeCount)
	}
	_, err := startMockAdmin(t).runCommand("", "cluster set --retention 2h")
	require.NoError(t, err)
}

func TestLostAdminResponseExitCodes(t *testing.T) {
	for commandLine, expected := range map[string]int{
		"node drain 2": 7, "node remove 2 --force": 7, "node confirm-disk 2 --force": 7, "cluster set --repair-grace 5m": 7,
		"token create billing": 7, "token revoke billing --force": 7,
		"status": 5, "node list": 5, "node safe-to-stop 2": 5, "token list": 5, "consumer list": 5,
	} {
		t.Run(commandLine, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			var server *grpc.Server
			server = grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
				go server.Stop()
				<-stream.Context().Done()
				return stream.Context().Err()
			}))
			rootdiffv1.RegisterDiscoveryServer(server, mockDiscovery{})
			go func() { _ = server.Serve(listener) }()
			t.Cleanup(server.Stop)
			_, err = (&mockAdmin{address: listener.Addr().String()}).runCommand("", commandLine)
			require.Equal(t, expected, getExitCode(err), "%v", err)
		})
	}
}

func TestUnsentOrRefusedAdminChangeIsUnavailable(t *testing.T) {
	// No server reads from listener, so the handshake never completes.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, err = (&mockAdmin{address: listener.Addr().String()}).runCommand("", "token create billing --timeout 100ms")
	require.ErrorIs(t, err, apierror.Unavailable)

	_, err = startMockAdmin(t).runCommand("", "token create billing")
	require.ErrorIs(t, err, apierror.Unavailable)
}

func TestAdminUsageErrors(t *testing.T) {
	mock := startMockAdmin(t)
	for _, commandLine := range []string{
		"node drain", "node drain 4294967296", "node remove 0", "node unknown", "cluster set", "cluster set --retention -1h", "cluster init --shards 0", "token create",
	} {
		_, err := mock.runCommand("", commandLine)
		require.Equal(t, 2, getExitCode(err), "%s: %v", commandLine, err)
	}
}
