package placement

import (
	"context"
	"encoding/hex"
	"errors"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

const (
	// forwardedHeader holds the cluster ID on a request that a node passed to the leader. Such a request
	// is not passed on again.
	forwardedHeader = "rootdiff-forwarded"
	// leaderWaitTimeout covers an election and the search for its winner.
	leaderWaitTimeout = 3 * time.Second
	// forwardTimeout bounds a request whose caller set no deadline.
	forwardTimeout = time.Hour
)

func isForwarded(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, forwardedHeader)) > 0
}

// getLeaderID returns the metadata leader according to the local replica or the last heartbeat, or 0.
func (a *Agent) getLeaderID() uint32 {
	if host := a.host.Load(); host != nil {
		if group := host.GetGroup(multiraft.MetadataGroup); group != nil && group.GetStatus().Leader != 0 {
			return group.GetStatus().Leader
		}
	}
	return a.leaderID.Load()
}

// callLeader runs handle on the metadata leader: here, or by calling method there with the node's own credential.
func callLeader[Request, Response any](ctx context.Context, a *Agent, method string, request *Request,
	handle func(*leader, context.Context, *Request) (*Response, error)) (*Response, error) {
	const retryInterval = 20 * time.Millisecond
	defer a.leaderCalls.beginCall()() // A node without a leader then searches for one at once.
	for waited := time.Duration(0); ; waited += retryInterval {
		response, err := tryLeader(ctx, a, forwardTimeout, method, request, handle)
		if !errors.Is(err, apierror.NotLeader) || isForwarded(ctx) {
			return response, err
		}
		if waited >= leaderWaitTimeout || !wait.Sleep(ctx, retryInterval) {
			return nil, apierror.New(apierror.Unavailable, `the metadata group has no reachable leader; "rootdiff status" says why`)
		}
	}
}

// tryLeader is one attempt of callLeader. It returns not_leader if the request reached no leader.
func tryLeader[Request, Response any](ctx context.Context, a *Agent, timeout time.Duration, method string, request *Request,
	handle func(*leader, context.Context, *Request) (*Response, error)) (*Response, error) {
	state, err := a.getMemberState()
	if err != nil {
		return nil, err
	}
	clusterID := hex.EncodeToString(state.ClusterId)
	forwardedFrom := metadata.ValueFromIncomingContext(ctx, forwardedHeader)
	if l := a.leader.Load(); l != nil && (len(forwardedFrom) == 0 || forwardedFrom[0] == clusterID) {
		return handle(l, ctx, request)
	}
	leaderID := a.getLeaderID()
	address, found := a.ResolveAddress(leaderID)
	if len(forwardedFrom) > 0 || !found || leaderID == a.identity.Load().NodeID {
		return nil, errNotLeader
	}
	defer a.leaderCalls.beginCall()()
	connection, err := a.pool.Get(address)
	if err != nil {
		return nil, err
	}
	// A request that was never sent is safe to repeat; one that failed on a broken connection may not be.
	if !waitUntilConnected(ctx, connection) {
		return nil, errNotLeader
	}
	ctx = rpc.WithNodeID(rpc.WithClusterID(metadata.NewOutgoingContext(ctx, metadata.Pairs(forwardedHeader, clusterID)), state.ClusterId), leaderID)
	response, err := call[Response](ctx, a.pool, address, timeout, method, request)
	if errors.Is(err, errMisdirected) {
		return nil, errNotLeader
	}
	return response, err
}
