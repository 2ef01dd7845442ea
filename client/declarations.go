package client

import (
	"context"
	"crypto/tls"
	"iter"
	"time"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// Config configures a Client.
type Config struct {
	// Endpoints lists the gRPC addresses (host:port) of one or more nodes.
	Endpoints []string
	// TLS enables TLS if it is not nil.
	TLS *tls.Config
	// Token is a bearer token. Without TLS it is only sent to loopback addresses.
	Token string
	// Timeout bounds a call whose context has no deadline; for Diff and Scan, each page. 0 means 10 s.
	Timeout time.Duration
	// ConsumerName makes Follow report its lag under this name.
	ConsumerName string
	// DialOptions are applied last.
	DialOptions []grpc.DialOption
}

// Client is a connection to one cluster.
type Client struct{}

// New returns a Client without dialling.
func New(config Config) (*Client, error) { return nil, ErrUnavailable }

// Close fails every pending call and releases the connections.
func (c *Client) Close() error { return nil }

// Put stores value under key.
func (c *Client) Put(ctx context.Context, key, value []byte, options ...WriteOption) (WriteResult, error) {
	return WriteResult{}, ErrUnavailable
}

// Delete removes key.
func (c *Client) Delete(ctx context.Context, key []byte, options ...WriteOption) (WriteResult, error) {
	return WriteResult{}, ErrUnavailable
}

// Batch applies operations on one shard atomically.
func (c *Client) Batch(ctx context.Context, operations []Operation, options ...WriteOption) (WriteResult, error) {
	return WriteResult{}, ErrUnavailable
}

// PutAsync copies its arguments and blocks only while the buffer is full. If it returns nil, done (which may be nil) is called once, on a client goroutine, and must not block. Cancelling ctx afterwards has no effect; its deadline applies.
func (c *Client) PutAsync(ctx context.Context, key, value []byte, done func(WriteResult, error), options ...WriteOption) error {
	return ErrUnavailable
}

// DeleteAsync is the asynchronous Delete.
func (c *Client) DeleteAsync(ctx context.Context, key []byte, done func(WriteResult, error), options ...WriteOption) error {
	return ErrUnavailable
}

// BatchAsync is the asynchronous Batch.
func (c *Client) BatchAsync(ctx context.Context, operations []Operation, done func(WriteResult, error), options ...WriteOption) error {
	return ErrUnavailable
}

// Flush waits until the callbacks of all earlier writes have returned. It returns the first error since the last Flush of a write without a callback.
func (c *Client) Flush(ctx context.Context) error { return ErrUnavailable }

// Get is a linearizable read. An absent key is ErrNotFound.
func (c *Client) Get(ctx context.Context, key []byte) (Record, error) {
	return Record{}, ErrUnavailable
}

// GetWithProof returns a verified record or absence.
func (c *Client) GetWithProof(ctx context.Context, key []byte) (ProvenRecord, error) {
	return ProvenRecord{}, ErrUnavailable
}

// Scan returns records in key order.
func (c *Client) Scan(ctx context.Context, options ScanOptions) iter.Seq2[Record, error] { return nil }

// ListShards returns roots that cover every acknowledged write; no shards means all.
func (c *Client) ListShards(ctx context.Context, shards ...uint32) ([]ShardRoot, error) {
	return nil, ErrUnavailable
}

// Locate returns the shard of key.
func (c *Client) Locate(ctx context.Context, key []byte) (uint32, error) { return 0, ErrUnavailable }

// GetShardCount returns the cluster's shard count, from the cache after the first call.
func (c *Client) GetShardCount(ctx context.Context) (uint32, error) { return 0, ErrUnavailable }

// GetTopology fetches the topology, which must not be modified.
func (c *Client) GetTopology(ctx context.Context) (*rootdiffv1.Topology, error) {
	return nil, ErrUnavailable
}

// Watch calls handler with doorbells, starting with the current roots, until ctx ends or handler fails. The slice is reused.
func (c *Client) Watch(ctx context.Context, options WatchOptions, handler func(context.Context, []Doorbell) error) error {
	return ErrUnavailable
}

// Diff calls handler with each page of a diff.
func (c *Client) Diff(ctx context.Context, options DiffOptions, handler func(Page) error) error {
	return ErrUnavailable
}

// Follow delivers a snapshot and then diffs until ctx ends.
func (c *Client) Follow(ctx context.Context, options FollowOptions, handler func(context.Context, *Batch) error) error {
	return ErrUnavailable
}

// FollowChanges is Follow with a handler per change. commit, which may be nil, is called after the changes of each batch, to store its cursor.
func (c *Client) FollowChanges(ctx context.Context, options FollowOptions, handler func(ctx context.Context, shard uint32, change *Change) error, commit func(context.Context, *Batch) error) error {
	return ErrUnavailable
}

// StopFollow wraps a handler's error so that Follow returns it instead of reloading cursors.
func StopFollow(err error) error { return err }
