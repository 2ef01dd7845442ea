package server

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	"github.com/fourwinds-freight/rootdiff/internal/node/health"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
	"github.com/fourwinds-freight/rootdiff/internal/security/certificate"
)

// The limits of each listener. docs/api.md states them.
const (
	// maxConnectionCount is several times what 1,000 nodes and 3,000 consumers open to one node.
	maxConnectionCount = 20_000
	// maxOpenFileCount bounds the cache of open history files.
	maxOpenFileCount = 8192
	// maxStreamCount is per connection. A Go client or a node uses fewer than 10, whatever its load, and
	// another client may have one per shard.
	maxStreamCount = 1024
	// maxGRPCHeaderBytes replaces gRPC's 16 MiB, which a caller needs no credential to fill.
	maxGRPCHeaderBytes = 16 << 10
)

func (n *node) newLimitOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.MaxConcurrentStreams(maxStreamCount), grpc.MaxHeaderListSize(maxGRPCHeaderBytes), grpc.ChainUnaryInterceptor(n.budget.TrackResponse),
	}
}

// getDescriptorShare returns maxCount, or eighths/8 of the process's descriptors if that is less, so that no
// one use can take those that the log and the peers need.
func getDescriptorShare(maxCount, eighths int) int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return maxCount
	}
	return int(min(uint64(maxCount), limit.Cur/8*uint64(eighths)))
}

// limitConnections reports its refusals to monitor, which may be nil. It accepts an eighth more, for other nodes and for probes.
func limitConnections(listener net.Listener, descriptorEighths int, monitor *health.Monitor, logger *slog.Logger) *rpc.LimitedListener {
	maxCount := getDescriptorShare(maxConnectionCount, descriptorEighths)
	warning := rate.Sometimes{Interval: time.Minute}
	return rpc.LimitConnections(listener, maxCount, maxCount/8, func() {
		monitor.Observe(health.Connections, health.Period)
		warning.Do(func() {
			logger.Warn("refusing connections above the limit", "address", listener.Addr(), "limit", maxCount)
		})
	})
}

// nodeUserAgent marks a node's connections where no certificate does.
const nodeUserAgent, userAgentHeader = "rootdiff-node", "user-agent"

// newConnectionHandle identifies the connection of each authenticated call to listener. A health check needs no credential.
func newConnectionHandle(listener *rpc.LimitedListener) tap.ServerInHandle {
	return func(ctx context.Context, call *tap.Info) (context.Context, error) {
		sender, _ := peer.FromContext(ctx)
		isNode := isNodeCall(sender, call.FullMethodName, call.Header[userAgentHeader])
		if !isNode && strings.HasPrefix(call.FullMethodName, auth.HealthMethodPrefix) || listener.IdentifyConnection(sender.Addr, isNode) {
			return ctx, nil
		}
		return ctx, errConnectionLimit
	}
}

var errConnectionLimit = apierror.New(apierror.Unavailable, "this node has reached its limit of connections")

// identifyHTTPClients applies the limit of listener to the connections on which next gets a request.
func identifyHTTPClients(listener *rpc.LimitedListener, next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if sender, _ := peer.FromContext(request.Context()); listener.IdentifyConnection(sender.Addr, false) {
			next.ServeHTTP(response, request)
		} else {
			apierror.WriteHTTP(response, errConnectionLimit)
		}
	})
}

// isNodeStream reports whether the stream with context ctx is that of a node's gateway.
func isNodeStream(ctx context.Context) bool {
	sender, found := peer.FromContext(ctx)
	return found && isNodeCall(sender, "", metadata.ValueFromIncomingContext(ctx, userAgentHeader))
}

func isNodeCall(sender *peer.Peer, method string, agents []string) bool {
	encrypted, isEncrypted := sender.AuthInfo.(credentials.TLSInfo)
	if isEncrypted {
		chains := encrypted.State.VerifiedChains
		return len(chains) > 0 && certificate.HasRole(chains[0][0], certificate.RoleNode)
	}
	return strings.HasPrefix(method, auth.PeerMethodPrefix) || len(agents) > 0 && strings.HasPrefix(agents[0], nodeUserAgent+" ")
}

// getClientBudgetBytes returns the limit of what the node holds for its clients. Most of a large limit belongs to the trees.
func (c *Config) getClientBudgetBytes() int64 {
	return min(c.MemoryLimitBytes/4, 1<<30+c.MemoryLimitBytes/16)
}

// getMaxUndeliveredBytes returns the size of the unsent pages from which pages become small. It is well
// below getClientBudgetBytes, so that slow consumers get small pages before any is disconnected.
func (c *Config) getMaxUndeliveredBytes() int64 { return c.getClientBudgetBytes() / 4 }

// getReadAheadBytes returns the budget of the pages that the gateway's long diffs request ahead of time.
func (c *Config) getReadAheadBytes() int64 { return c.getClientBudgetBytes() / 8 }

// addPeer identifies an HTTP connection to the budget as gRPC does.
func addPeer(ctx context.Context, connection net.Conn) context.Context {
	return peer.NewContext(ctx, &peer.Peer{Addr: connection.RemoteAddr(), LocalAddr: connection.LocalAddr()})
}
