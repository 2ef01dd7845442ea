package main

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"sync"

	"github.com/valkey-io/valkey-go"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench"
)

// clientBufferBytes replaces the library's 512 KiB, since the load has thousands of clients.
const clientBufferBytes = 32 << 10

// newClient accepts a nil dial.
func newClient(endpoint string, dial func(context.Context, string) (net.Conn, error)) (valkey.Client, error) {
	option := valkey.ClientOption{InitAddress: []string{endpoint}, ForceSingleClient: true, DisableCache: true, PipelineMultiplex: -1,
		RingScaleEachConn: 6, ReadBufferEachConn: clientBufferBytes, WriteBufferEachConn: clientBufferBytes}
	if dial != nil {
		option.DialCtxFn = func(ctx context.Context, address string, _ *net.Dialer, _ *tls.Config) (net.Conn, error) {
			return dial(ctx, address)
		}
	}
	return valkey.NewClient(option)
}

// getTopic returns the prefix of key that a consumer may follow, or "". Valkey cannot filter a stream or list a prefix
// without a scan of all keys, so each topic has a hash and a stream of its own, and the writer must know the topics.
func getTopic(key string) string {
	firstEnd := strings.IndexByte(key, '/') + 1
	switch first := key[:firstEnd]; {
	case first == "docks/":
		return key[:firstEnd+strings.IndexByte(key[firstEnd:], '/')+1]
	case first == "customs/" || strings.HasPrefix(first, "{depot-"):
		return first
	}
	return ""
}

// connection implements bench.Connection.
type connection struct {
	store   *store
	options bench.ConnectOptions
	// ctx ends with Close.
	ctx     context.Context
	cancel  context.CancelFunc
	lanes   []lane // Indexed by shard.
	senders sync.WaitGroup

	mutex     sync.Mutex
	primaries map[uint32]valkey.Client
}

func (s *store) Connect(options bench.ConnectOptions) (bench.Connection, error) {
	c := &connection{store: s, options: options, lanes: make([]lane, s.getShardCount()), primaries: map[uint32]valkey.Client{}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c, nil
}

func (c *connection) getPrimary(shard uint32) (valkey.Client, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.primaries[shard] == nil {
		primary, err := newClient(c.store.getEndpoint(shard, 0), c.options.Dial)
		if err != nil {
			return nil, err
		}
		c.primaries[shard] = primary
	}
	return c.primaries[shard], nil
}

// Get reads from the primary, which may return a write that no replica has yet.
func (c *connection) Get(ctx context.Context, key []byte) (client.Record, error) {
	primary, err := c.getPrimary(keyspace.LocateKey(key, uint32(len(c.lanes))))
	if err != nil {
		return client.Record{}, err
	}
	value, err := primary.Do(ctx, primary.B().Hget().Key("records:"+getTopic(string(key))).Field(string(key)).Build()).AsBytes()
	if valkey.IsValkeyNil(err) {
		err = client.ErrNotFound
	}
	return client.Record{Key: key, Value: value}, err
}

// Watch is never called, because the store reports that it has no doorbells.
func (c *connection) Watch(context.Context, client.WatchOptions, func(context.Context, []client.Doorbell) error) error {
	return errors.New("valkey has no doorbells")
}

func (c *connection) Close() error {
	c.cancel()
	c.senders.Wait()
	for _, primary := range c.primaries {
		primary.Close()
	}
	return nil
}
