package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	defaultTimeout = 10 * time.Second
	// idleConnectionTimeout closes a connection without a stream, as to an endpoint after the first
	// topology or to a former relay. Every client would otherwise keep one to the same few nodes.
	idleConnectionTimeout = 2 * time.Second
)

var errClosed = apierror.New(apierror.Unavailable, "client is closed")

// Config configures a Client.
type Config struct {
	// Endpoints lists the gRPC addresses (host:port) of one or more nodes.
	// The client adopts the cluster that answers at, or has nodes at, more than half of them, or that accepts Token.
	Endpoints []string
	// ClusterID, unless zero, is the only cluster that the client adopts. Any one endpoint then suffices.
	ClusterID ClusterID
	// TLS enables TLS if it is not nil.
	TLS *tls.Config
	// Token is a bearer token. Without TLS it is only sent to loopback addresses.
	Token string
	// TLSFiles supplies TLS if that is nil. Each new connection reads the files again, so they can be renewed.
	TLSFiles TLSFiles
	// TokenFile supplies Token if that is empty. When a token is refused, the calls continue with a new one from this file.
	TokenFile string
	// Timeout bounds a call whose context has no deadline: for Diff and Scan each page, and for Watch
	// and Follow the first contact with the cluster. 0 means 10 s.
	Timeout time.Duration
	// Zone is the zone of this process, as in the nodes' --zone. Doorbells, pages and pushes then come from a node in that zone, unless
	// it is down or behind. Writes, gets and doorbells are unaffected.
	Zone string
	// ConsumerName makes Follow report its lag under this name.
	ConsumerName string
	// ReadAheadBytes bounds the pages that all long diffs and scans of the client have requested ahead, beyond
	// the next page of each. 0 means 128 MiB. With less than 2 MiB, each reads one page at a time.
	ReadAheadBytes int64
	// Dial, if set, opens the connections. If they implement syscall.Conn, a process that is short of CPU
	// can tell unread data from a silent node, which it cannot with grpc.WithContextDialer.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// DialOptions are applied last.
	DialOptions []grpc.DialOption
}

// Client is a connection to one cluster, which it never changes. It is safe for concurrent use.
type Client struct {
	config Config
	pool   *rpc.Pool
	// lifetime ends with Close.
	lifetime context.Context
	cancel   context.CancelCauseFunc
	// isClosing refuses asynchronous writes. It is read under the mutex of the queue that would take one, and a flush locks all of those.
	isClosing atomic.Bool
	// cluster is nil until the first topology arrives, and then never changes.
	cluster     atomic.Pointer[cluster]
	completions completionQueue
	batches     batchPool
	// bufferedBytes is the memory charged to writes that are not acknowledged.
	bufferedBytes atomic.Int64
	// readAheadBytes is the used part of Config.ReadAheadBytes.
	readAheadBytes atomic.Int64

	refreshMutex sync.Mutex
	refreshDone  chan struct{} // Not nil while a refresh runs.
	refreshError *Error        // Of the last refresh.
	nextRefresh  time.Duration
}

// New returns a Client without dialling.
func New(config Config) (*Client, error) {
	if len(config.Endpoints) == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "Config.Endpoints is empty: expected at least one host:port")
	}
	if config.Timeout < 0 {
		return nil, apierror.New(apierror.InvalidArgument, "Config.Timeout is %s: expected 0 or more", config.Timeout)
	}
	if err := config.loadCredentialFiles(); err != nil {
		return nil, err
	}
	config.Endpoints, config.Timeout = slices.Compact(slices.Sorted(slices.Values(config.Endpoints))), cmp.Or(config.Timeout, defaultTimeout)
	c := &Client{config: config}
	for _, endpoint := range config.Endpoints {
		if err := c.validateAddress(endpoint); err != nil {
			return nil, err
		}
	}
	options := append(c.newCredentialOptions(), grpc.WithIdleTimeout(idleConnectionTimeout))
	if config.Dial != nil {
		options = append(options, rpc.WithDialer(config.Dial))
	}
	c.pool = rpc.NewPool(append(options, config.DialOptions...)...)
	c.lifetime, c.cancel = context.WithCancelCause(context.Background())
	return c, nil
}

// Close flushes the asynchronous writes, and those that their callbacks add, for at most Config.Timeout, and refuses later
// ones. It returns nil only if every accepted write without a callback is saved. It then fails every pending call, and releases
// the connections once all group members have left. A callback must not call it.
func (c *Client) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), c.config.Timeout)
	defer cancel()
	_ = c.flushWriters(ctx, (*shardWriter).hasAsynchronousWrites) // The second flush repeats the error.
	c.isClosing.Store(true)
	err := c.flushWriters(ctx, (*shardWriter).hasAsynchronousWrites)
	c.refreshMutex.Lock()
	c.cancel(errClosed)
	c.refreshMutex.Unlock()
	current := c.cluster.Load()
	if current != nil {
		current.close(errClosed)
		current.waitForMembers()
	}
	if current == nil || current.memberCount.Load() == 0 {
		c.pool.Close()
		return err
	}
	// A member leaves after its last handler call, which may be the caller.
	go func() {
		for current.memberCount.Load() > 0 {
			current.waitForMembers()
		}
		c.pool.Close()
	}()
	return err
}

// GetShardCount returns the cluster's shard count, from the cache after the first call.
func (c *Client) GetShardCount(ctx context.Context) (uint32, error) {
	cluster, err := c.getCluster(ctx)
	if err != nil {
		return 0, err
	}
	return cluster.shardCount, nil
}

// Locate returns the shard of key.
func (c *Client) Locate(ctx context.Context, key []byte) (uint32, error) {
	if err := wire.ValidateKey(key); err != nil {
		return 0, err
	}
	shardCount, err := c.GetShardCount(ctx)
	if err != nil {
		return 0, err
	}
	return keyspace.LocateKey(key, shardCount), nil
}

// withTimeout applies Config.Timeout unless ctx has a deadline.
func (c *Client) withTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, c.config.Timeout)
}

// validateAddress refuses a malformed address, and one to which the token would travel in plaintext.
func (c *Client) validateAddress(address string) error {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return apierror.New(apierror.InvalidArgument, "endpoint %q: expected host:port", address)
	}
	if c.config.Token == "" {
		return nil
	}
	return rpc.ValidateTokenAddress(address, c.config.TLS != nil)
}

func (c *Client) getConnection(address string) (*grpc.ClientConn, error) {
	if err := c.validateAddress(address); err != nil {
		return nil, err
	}
	return c.pool.Get(address)
}

// resetSilentConnection makes the next request to address dial anew. A handshake in progress is left
// to finish: on a node that thousands of clients dial at once, restarting it only adds load. So is a connection that
// still receives or uploads data, whose other streams would lose their partial messages.
func (c *Client) resetSilentConnection(address string, connection *grpc.ClientConn) {
	if current := c.cluster.Load(); current != nil && current.isUploadingTo(address, getMonotonicTime()) {
		return
	}
	if connection.GetState() == connectivity.Ready && !rpc.HasReceivedWithin(c.pool.GetSocket(address), (exchangeSilenceTicks-1)*monitorInterval) {
		c.pool.Reset(address, connection)
	}
}

// closeUnreachableConnection follows a failed request to a node that the client will not need again soon. gRPC
// would redial for seconds, while the next request goes to yet another node.
func (c *Client) closeUnreachableConnection(address string, connection *grpc.ClientConn) {
	if c.pool.IsUnreachable(address, connection) {
		c.pool.Reset(address, connection)
	}
}
