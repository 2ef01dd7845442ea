package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench"
)

const (
	maxBatchResponses = 64
	// maxRangeReadsPerCluster is shared by all consumers, because etcd admits any number and holds their responses in memory.
	maxRangeReadsPerCluster = 6
)

func newClient(endpoints []string, dial func(context.Context, string) (net.Conn, error)) (*clientv3.Client, error) {
	options := []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{
		Backoff: backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second}, MinConnectTimeout: 20 * time.Second,
	})}
	if dial != nil {
		options = append(options, grpc.WithContextDialer(dial))
	}
	return clientv3.New(clientv3.Config{Endpoints: endpoints, DialOptions: options, Logger: zap.NewNop(), MaxCallSendMsgSize: 2 * maxTransactionBytes})
}

// connection implements bench.Connection.
type connection struct {
	store   *store
	options bench.ConnectOptions
	// ctx ends with Close.
	ctx    context.Context
	cancel context.CancelFunc
	// lanes is indexed by cluster*laneCount + lane, and filled by the first write.
	lanes      []lane
	startLanes sync.Once
	senders    sync.WaitGroup
	// leaders has the last known leader of each cluster.
	leaders []atomic.Pointer[member]

	mutex sync.Mutex
	// clients has one for each member that was a leader, which spares writes a forwarding hop.
	clients map[*member]*clientv3.Client
}

func (s *store) Connect(options bench.ConnectOptions) (bench.Connection, error) {
	c := &connection{store: s, options: options, clients: map[*member]*clientv3.Client{}, leaders: make([]atomic.Pointer[member], len(s.clusters))}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c, nil
}

func (c *connection) connectToLeader(leader *member) (*clientv3.Client, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.clients[leader] == nil {
		etcd, err := newClient([]string{leader.endpoint}, c.options.Dial)
		if err != nil {
			return nil, err
		}
		c.clients[leader] = etcd
	}
	return c.clients[leader], nil
}

func (c *connection) Close() error {
	c.cancel()
	c.senders.Wait()
	for _, etcd := range c.clients {
		_ = etcd.Close()
	}
	return nil
}

// Watch is never called, because the store reports that it has no doorbells.
func (c *connection) Watch(context.Context, client.WatchOptions, func(context.Context, []client.Doorbell) error) error {
	return errors.New("etcd has no doorbells")
}

// Follow calls handler concurrently for different shards. A cursor is a revision.
func (c *connection) Follow(ctx context.Context, options client.FollowOptions, handler func(context.Context, *client.Batch) error) error {
	cursors, err := options.LoadCursors(ctx)
	if err != nil {
		return err
	}
	followers, ctx := errgroup.WithContext(ctx)
	for _, shard := range options.Shards {
		f := &shardFollower{rangeReads: c.store.rangeReads[shard], handler: handler, oldValues: options.OldValues, batch: client.Batch{Shard: shard, Cursor: cursors[shard]}}
		if len(options.Prefixes) > 0 {
			f.prefix = string(options.Prefixes[0])
		}
		followers.Go(func() (err error) {
			// The client balances over the members, which spreads the watchers, and fails over between them.
			f.etcd, err = newClient(listEndpoints(c.store.clusters[shard]), c.options.Dial)
			if err != nil {
				return err
			}
			defer f.etcd.Close()
			return f.followShard(ctx, c.store.config.catchesUpByRange)
		})
	}
	return followers.Wait()
}

// shardFollower delivers the keys with prefix of one cluster.
type shardFollower struct {
	etcd       *clientv3.Client
	handler    func(context.Context, *client.Batch) error
	prefix     string
	oldValues  bool
	rangeReads *semaphore.Weighted
	// revision is the last that was delivered completely.
	revision int64
	batch    client.Batch
}

func (f *shardFollower) followShard(ctx context.Context, catchesUpByRange bool) (err error) {
	if f.batch.Cursor != "" {
		f.revision, err = strconv.ParseInt(string(f.batch.Cursor), 10, 64)
		if err != nil {
			return err
		}
	}
	if f.revision == 0 || catchesUpByRange {
		if err := f.readRange(ctx); err != nil {
			return err
		}
	}
	options := []clientv3.OpOption{clientv3.WithPrefix(), clientv3.WithRev(f.revision + 1)}
	if f.oldValues {
		options = append(options, clientv3.WithPrevKV())
	}
	// The buffer lets a slow handler take many responses in one batch.
	responses := make(chan clientv3.WatchResponse, maxBatchResponses)
	go func() {
		defer close(responses)
		for response := range f.etcd.Watch(ctx, f.prefix, options...) {
			select {
			case responses <- response:
			case <-ctx.Done():
			}
		}
	}()
	for response := range responses {
		var revision int64
		for queuedCount := len(responses); ; queuedCount, response = queuedCount-1, <-responses {
			if err := response.Err(); err != nil {
				return err
			}
			for _, event := range response.Events {
				f.addChange(event.Kv, event.PrevKv, event.Type == mvccpb.DELETE, event.IsCreate())
				revision = event.Kv.ModRevision
			}
			if queuedCount == 0 {
				break
			}
		}
		if err := f.deliverBatch(ctx, revision); err != nil {
			return err
		}
	}
	return fmt.Errorf("the watch of cluster %d ended after revision %d", f.batch.Shard, f.revision)
}

// readRange delivers the existing keys that were modified after f.revision.
func (f *shardFollower) readRange(ctx context.Context) error {
	if err := f.rangeReads.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.rangeReads.Release(1)
	var revision int64
	start, end := max(f.prefix, "\x00"), clientv3.GetPrefixRangeEnd(f.prefix)
	// A stream names its revision only at its end, which is too late to resume it on another member.
	if err := retry(ctx, func(ctx context.Context) error {
		response, err := f.etcd.Get(ctx, start, clientv3.WithCountOnly())
		if err == nil {
			revision = response.Header.Revision
		}
		return err
	}); err != nil {
		return err
	}
	var handlerErr error
	if err := retry(ctx, func(ctx context.Context) error {
		chunks, err := f.etcd.GetStream(ctx, start, clientv3.WithRange(end), clientv3.WithRev(revision))
		if err != nil {
			return err
		}
		for chunk := range chunks {
			err = chunk.Err()
			if err != nil || handlerErr != nil || len(chunk.Kvs) == 0 {
				continue // The client's goroutine ends only once chunks is drained.
			}
			for _, record := range chunk.Kvs {
				if record.ModRevision > f.revision {
					f.addChange(record, nil, false, record.CreateRevision > f.revision)
				}
			}
			start, handlerErr = string(chunk.Kvs[len(chunk.Kvs)-1].Key)+"\x00", f.deliverBatch(ctx, 0)
		}
		return err
	}); err != nil || handlerErr != nil {
		return errors.Join(err, handlerErr)
	}
	return f.deliverBatch(ctx, revision)
}

func (f *shardFollower) addChange(record, previous *mvccpb.KeyValue, isDelete, isCreate bool) {
	change := client.Change{Kind: client.ChangeUpdate, Key: record.Key, Value: record.Value, OldValue: previous.GetValue()}
	if isDelete {
		change.Kind = client.ChangeDelete
	} else if isCreate {
		change.Kind = client.ChangeAdd
	}
	f.batch.Changes = append(f.batch.Changes, change)
}

// deliverBatch passes on the added changes, which complete revision unless that is 0.
func (f *shardFollower) deliverBatch(ctx context.Context, revision int64) error {
	f.batch.PreviousCursor, f.batch.Done = f.batch.Cursor, revision > 0
	if f.batch.Done {
		f.revision, f.batch.Cursor = revision, client.Cursor(strconv.FormatInt(revision, 10))
	}
	f.batch.Position.Generation = uint64(f.revision)
	err := f.handler(ctx, &f.batch)
	clear(f.batch.Changes)
	f.batch.Changes = f.batch.Changes[:0]
	return err
}
