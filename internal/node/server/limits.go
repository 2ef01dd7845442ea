package server

import (
	"context"
	"log/slog"
	"net"
	"syscall"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/fourwinds-freight/rootdiff/internal/node/health"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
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

// limitConnections reports its refusals to monitor, which may be nil.
func limitConnections(listener net.Listener, descriptorEighths int, monitor *health.Monitor, logger *slog.Logger) *rpc.LimitedListener {
	maxCount := getDescriptorShare(maxConnectionCount, descriptorEighths)
	warning := rate.Sometimes{Interval: time.Minute}
	return rpc.LimitConnections(listener, maxCount, func() {
		monitor.Observe(health.Connections, health.Period)
		warning.Do(func() {
			logger.Warn("refusing connections above the limit", "address", listener.Addr(), "limit", maxCount)
		})
	})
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
