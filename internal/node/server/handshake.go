package server

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// newHandshakeHandle refuses a gRPC call of another protocol version, or one that is meant for another cluster or node. It precedes
// authentication, since a caller takes the refusal of its credential as final.
func (n *node) newHandshakeHandle() tap.ServerInHandle {
	logger, warning := n.config.Logger, rate.Sometimes{Interval: time.Minute}
	return func(ctx context.Context, call *tap.Info) (context.Context, error) {
		if err := rpc.CheckProtocolVersion(call.FullMethodName, call.Header); err != nil {
			sender, _ := peer.FromContext(ctx)
			warning.Do(func() {
				logger.Warn("refusing a node or Go client of another release", "address", sender.Addr, "error", err)
			})
			return ctx, err
		}
		recipient := rpc.Recipient{ClusterID: n.agent.GetClusterID(), Address: n.config.AdvertiseAddress}
		if len(recipient.ClusterID) > 0 {
			recipient.NodeID = n.agent.GetIdentity().NodeID
		}
		return ctx, recipient.CheckHeaders(call.Header)
	}
}

// requireOwnCluster refuses an HTTP request that is meant for another cluster.
func (n *node) requireOwnCluster(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if err := rpc.CheckClusterHeader(request.Header[clusterIDHTTPHeader], n.agent.GetClusterID()); err != nil {
			apierror.WriteHTTP(response, err)
			return
		}
		next.ServeHTTP(response, request)
	})
}

// clusterIDHTTPHeader is the canonical form of wire.ClusterIDHeader.
const clusterIDHTTPHeader = "Rootdiff-Cluster"

// nameOwnCluster is a grpc.UnaryClientInterceptor for the gateway's client, which is created before the node has a cluster
// ID. It keeps that client from adopting another cluster that answers at the advertised address.
func (n *node) nameOwnCluster(ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	clusterID := n.agent.GetClusterID()
	if len(clusterID) == 0 {
		return errStarting
	}
	return invoke(rpc.WithClusterID(ctx, clusterID), method, request, response, connection, options...)
}
