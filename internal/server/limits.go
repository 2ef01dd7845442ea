package server

import (
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/fourwinds-freight/rootdiff/internal/rpc"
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

func newLimitOptions() []grpc.ServerOption {
	return []grpc.ServerOption{grpc.MaxConcurrentStreams(maxStreamCount), grpc.MaxHeaderListSize(maxGRPCHeaderBytes)}
}

func limitConnections(listener net.Listener, logger *slog.Logger) net.Listener {
	warning := rate.Sometimes{Interval: time.Minute}
	return rpc.LimitConnections(listener, maxConnectionCount, func() {
		warning.Do(func() {
			logger.Warn("refusing connections above the limit", "address", listener.Addr(), "limit", maxConnectionCount)
		})
	})
}
