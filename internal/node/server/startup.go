package server

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// A restarted node accepts peers and watches once it has read its log, and writes and reads once its
// shards have recovered. Otherwise the backlog of the first shards would take the processors from the
// replay of the others.
const (
	// maxStartupHold is how long an early call waits before it is refused, which spaces the retries of
	// thousands of clients. It is below their silence limits.
	maxStartupHold = 400 * time.Millisecond
	// maxRecoveryWait keeps a shard without a quorum, or with a long replay, from delaying the others further.
	maxRecoveryWait      = 1500 * time.Millisecond
	recoveryPollInterval = 10 * time.Millisecond
)

var (
	errStarting   = apierror.New(apierror.Unavailable, `this node is starting or has not joined a cluster; a new cluster needs "rootdiff cluster init"`)
	errRecovering = apierror.New(apierror.Unavailable, "this node has restarted and is recovering its shards")
)

// startupGates holds a channel for each phase of the start, which is closed when that phase has ended.
type startupGates struct {
	started, recovered chan struct{}
	// isMember is false while the node waits to join a cluster, which can take any time.
	isMember atomic.Bool
}

func newStartupGates() *startupGates {
	return &startupGates{started: make(chan struct{}), recovered: make(chan struct{})}
}

func hasEnded(phase <-chan struct{}) bool {
	select {
	case <-phase:
		return true
	default:
		return false
	}
}

// getRefusal returns the error for a call that arrives before its phase has ended.
func (g *startupGates) getRefusal() error {
	if g.isMember.Load() {
		return errRecovering
	}
	return errStarting
}

// isRecovering reports whether group has yet to be current. Followers count, because their leaders'
// nodes may still replay, and would have to store this node's backlog.
func isRecovering(group *multiraft.Group) bool { return group.GetStatus().ConfirmedAt.IsZero() }

// awaitRecovery runs once the data path has started. restartedGroups excludes replicas that are created later.
func (g *startupGates) awaitRecovery(ctx context.Context, restartedGroups []*multiraft.Group) {
	defer close(g.recovered)
	ctx, cancel := context.WithTimeout(ctx, maxRecoveryWait)
	defer cancel()
	for ctx.Err() == nil && slices.ContainsFunc(restartedGroups, isRecovering) {
		wait.Sleep(ctx, recoveryPollInterval)
	}
}

// awaitAdmission returns nil once the node can serve method, or else a refusal.
func (g *startupGates) awaitAdmission(ctx context.Context, method string) error {
	gate := g.started
	if method == rootdiffv1.Replica_Exchange_FullMethodName {
		gate = g.recovered
	}
	if hasEnded(gate) || method == rootdiffv1.Discovery_IdentifyCluster_FullMethodName {
		return nil
	}
	for _, prefix := range []string{"/grpc.", "/" + rootdiffv1.Admin_ServiceDesc.ServiceName + "/", "/" + peerpb.Placement_ServiceDesc.ServiceName + "/"} {
		if strings.HasPrefix(method, prefix) {
			return nil
		}
	}
	if !g.isMember.Load() {
		return errStarting
	}
	select {
	case <-gate:
		return nil
	case <-time.After(maxStartupHold):
	case <-ctx.Done():
	}
	return errRecovering
}

func (n *node) newStartupInterceptors() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			if err := n.gates.awaitAdmission(ctx, info.FullMethod); err != nil {
				return nil, err
			}
			return handler(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			if err := n.gates.awaitAdmission(stream.Context(), info.FullMethod); err != nil {
				return err
			}
			return handler(service, stream)
		}),
	}
}
