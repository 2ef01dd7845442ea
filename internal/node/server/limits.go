package server

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/fourwinds-freight/rootdiff/internal/consumer/catchup"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// The limits of each listener. docs/api.md states them.
const (
	// maxConnectionCount is several times what 1,000 nodes and 3,000 consumers open to one node.
	maxConnectionCount = 20_000
	// maxStreamCount is per connection. A Go client or a node uses fewer than 10, whatever its load, and
	// another client may have one per shard.
	maxStreamCount = 1024
	// maxGRPCHeaderBytes replaces gRPC's 16 MiB, which a caller needs no credential to fill.
	maxGRPCHeaderBytes = 16 << 10
)

func (n *node) newLimitOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.MaxConcurrentStreams(maxStreamCount), grpc.MaxHeaderListSize(maxGRPCHeaderBytes), grpc.ChainUnaryInterceptor(n.trackResponse),
	}
}

// trackResponse counts the response of a unary call, such as a value of 1 MiB, until it is written.
func (n *node) trackResponse(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	response, err := handler(ctx, request)
	if err != nil {
		return nil, err
	}
	return n.budget.OpenAccount(ctx, nil).TrackMessage(response, nil), nil
}

func limitConnections(listener net.Listener, logger *slog.Logger) *rpc.LimitedListener {
	warning := rate.Sometimes{Interval: time.Minute}
	return rpc.LimitConnections(listener, maxConnectionCount, func() {
		warning.Do(func() {
			logger.Warn("refusing connections above the limit", "address", listener.Addr(), "limit", maxConnectionCount)
		})
	})
}

// getClientBudgetBytes returns the limit of what the node holds for its clients.
func (c *Config) getClientBudgetBytes() int64 { return c.MemoryLimitBytes / 4 }

// getMaxUndeliveredBytes returns the size of the unsent pages from which pages become small. It is well
// below getClientBudgetBytes, so that slow consumers get small pages before any is disconnected.
func (c *Config) getMaxUndeliveredBytes() int64 {
	return min(c.getClientBudgetBytes()/2, catchup.DefaultMaxUndeliveredBytes)
}

func (n *node) newBudget(grpcListener, httpListener *rpc.LimitedListener) *admission.Budget {
	return admission.NewBudget(admission.BudgetConfig{
		LimitBytes: n.config.getClientBudgetBytes(), Logger: n.logger,
		FindConnection: func(local, remote net.Addr) net.Conn {
			return cmp.Or(grpcListener.FindConnection(local, remote), httpListener.FindConnection(local, remote))
		},
	})
}

// addPeer identifies an HTTP connection to the budget as gRPC does.
func addPeer(ctx context.Context, connection net.Conn) context.Context {
	return peer.NewContext(ctx, &peer.Peer{Addr: connection.RemoteAddr(), LocalAddr: connection.LocalAddr()})
}
