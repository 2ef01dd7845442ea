package main

import (
	"context"
	"net"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// drainAdmin counts Drain and Remove requests, and reports laterNodes after the first, or fails if that is nil.
type drainAdmin struct {
	rootdiffv1.UnimplementedAdminServer
	requestCount             *atomic.Uint64
	initialNodes, laterNodes []*rootdiffv1.NodeStatus
}

func (a drainAdmin) startServer(t *testing.T) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	registerMockNode(server, a)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func (a drainAdmin) Status(context.Context, *rootdiffv1.StatusRequest) (*rootdiffv1.StatusResponse, error) {
	response := &rootdiffv1.StatusResponse{TopologyVersion: a.requestCount.Load(), Config: mockClusterConfig, Metadata: &rootdiffv1.GroupStatus{Leader: 1}, Nodes: a.initialNodes}
	if response.TopologyVersion > 0 {
		response.Nodes = a.laterNodes
	}
	if response.Nodes == nil {
		return nil, apierror.New(apierror.Unavailable, "the node belongs to no cluster")
	}
	return response, nil
}

func (a drainAdmin) Drain(context.Context, *rootdiffv1.DrainRequest) (*rootdiffv1.DrainResponse, error) {
	a.requestCount.Add(1)
	return &rootdiffv1.DrainResponse{RemainingGroupCount: 1}, nil
}

func (a drainAdmin) Remove(context.Context, *rootdiffv1.RemoveRequest) (*rootdiffv1.RemoveResponse, error) {
	a.requestCount.Add(1)
	return &rootdiffv1.RemoveResponse{RemainingGroupCount: 1}, nil
}

func TestWaitingCommandDoesNotRevertCancellation(t *testing.T) {
	for _, commandLine := range []string{"node drain 2 --wait 2s", "node remove 2 --force --wait 2s"} {
		nodes := []*rootdiffv1.NodeStatus{{Id: 2, State: rootdiffv1.NodeState_NODE_STATE_ACTIVE, ReplicaCount: 1}}
		admin := drainAdmin{requestCount: &atomic.Uint64{}, initialNodes: nodes, laterNodes: nodes}
		_, err := (&mockAdmin{address: admin.startServer(t)}).runCommand("", commandLine)
		require.EqualValues(t, 1, admin.requestCount.Load(), commandLine)
		require.ErrorIs(t, err, apierror.ConditionFailed, commandLine)
	}
}

func TestRemovalOfTheOnlyEndpointIsConfirmedByAnotherMember(t *testing.T) {
	requestCount := &atomic.Uint64{}
	memberAddress := drainAdmin{requestCount: requestCount, laterNodes: []*rootdiffv1.NodeStatus{{Id: 1}}}.startServer(t)
	member := &rootdiffv1.NodeStatus{Id: 1, GrpcAddress: memberAddress, IsLive: true, State: rootdiffv1.NodeState_NODE_STATE_ACTIVE}
	removed := drainAdmin{requestCount: requestCount, initialNodes: []*rootdiffv1.NodeStatus{member, {Id: 2}}}
	output, err := (&mockAdmin{address: removed.startServer(t)}).runCommand("", "node remove 2 --force --wait 10s")
	require.NoError(t, err)
	require.Equal(t, "Node 2 is removed.\n", output)
}

func TestAdminCommandPassesAnUnavailableEndpoint(t *testing.T) {
	wipedAddress := drainAdmin{requestCount: &atomic.Uint64{}}.startServer(t)
	output, err := (&mockAdmin{address: wipedAddress + "," + startMockAdmin(t).address}).runCommand("", "status")
	require.NoError(t, err)
	require.Contains(t, output, "ab, DEGRADED")
}

// With parallel pod management, the StatefulSet controller's rolling update ignores pods that are down.
func TestKubernetesManifestDisablesRollingUpdates(t *testing.T) {
	manifest, err := os.ReadFile("../../deploy/kubernetes.yaml")
	require.NoError(t, err)
	require.Regexp(t, `(?m)^  updateStrategy: \{type: OnDelete\}$`, string(manifest))
}
