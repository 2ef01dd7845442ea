package client

import (
	"context"
	"errors"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
)

func (f *fakeCluster) getAddresses() (addresses []string) {
	for _, node := range f.nodes {
		addresses = append(addresses, node.address)
	}
	return addresses
}

// newEndpointClient returns a client whose Close may report failed writes.
func newEndpointClient(t *testing.T, endpoints ...string) *Client {
	client, err := New(Config{Endpoints: endpoints, Timeout: testTimeout})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestEveryFlushReportsAFailedWrite(t *testing.T) {
	t.Parallel()
	fake := startFakeCluster(t, 1)
	client := newEndpointClient(t, fake.getAddresses()...)
	require.NoError(t, client.PutAsync(t.Context(), testKey, nil, nil, IfPresent()))
	otherFlush, _ := runInBackground(t, client.Flush)
	require.ErrorIs(t, receive(t, otherFlush), ErrConditionFailed)
	require.ErrorIs(t, client.Flush(t.Context()), ErrConditionFailed)

	fake.setWriteFault(refuseWrites(apierror.PermissionDenied))
	require.NoError(t, client.PutAsync(t.Context(), testKey, nil, nil))
	require.ErrorIs(t, client.Flush(t.Context()), ErrPermissionDenied)
	require.ErrorIs(t, client.Close(), ErrPermissionDenied)
}

func TestFlushWaitsForTheWritesOfAReplacedCluster(t *testing.T) {
	t.Parallel()
	fake := startFakeCluster(t, 1)
	client := newEndpointClient(t, fake.getAddresses()...)
	replacement, err := startFakeCluster(t, 1).newClient(t, Config{}).GetTopology(t.Context())
	require.NoError(t, err)
	var isSent atomic.Bool
	fake.setWriteFault(func(*fakeNode, *shardWrite, func() *writeAnswer) *writeAnswer {
		isSent.Store(true)
		return nil
	})
	require.NoError(t, client.PutAsync(t.Context(), testKey, nil, nil))
	waitUntil(t, "the write is sent", isSent.Load)

	// The writer's mutex suspends the replacement between the swap and the abort.
	replaced := client.cluster.Load()
	writer := replaced.getWriter(0, false)
	writer.mutex.Lock()
	go client.installTopology(replacement)
	<-replaced.lifetime.Done()
	time.AfterFunc(100*time.Millisecond, writer.mutex.Unlock)
	require.ErrorContains(t, client.Flush(t.Context()), "cluster ID changed")
}

func TestOneForeignEndpointDoesNotReplaceAnUnreachableCluster(t *testing.T) {
	t.Parallel()
	for _, ownEndpointCount := range []int{0, 1, fakeNodeCount} {
		own, foreign := startFakeCluster(t, 1), startFakeCluster(t, 1)
		topology, err := own.newClient(t, Config{}).GetTopology(t.Context())
		require.NoError(t, err)
		client := newEndpointClient(t, append(own.getAddresses()[:ownEndpointCount], foreign.nodes[0].address)...)
		client.installTopology(topology)
		for _, node := range own.nodes {
			node.server.Stop()
		}
		_, refusal := client.fetchTopology(t.Context(), 0)
		require.NotNil(t, refusal)
		require.ErrorIs(t, refusal, ErrUnavailable)
	}
}

func TestFirstContactIgnoresAForeignMinority(t *testing.T) {
	t.Parallel()
	own, foreign := startFakeCluster(t, 1), startFakeCluster(t, 1)
	for range 30 {
		putValue(t, newEndpointClient(t, own.nodes[0].address, own.nodes[1].address, foreign.nodes[0].address), "key", "value")
	}
	assert.Empty(t, foreign.getAppliedValues())
	_, refusal := newEndpointClient(t, own.nodes[0].address, foreign.nodes[0].address).fetchTopology(t.Context(), 0)
	require.NotNil(t, refusal)
	require.ErrorContains(t, refusal, "different clusters")
}

func TestFirstCallAfterAReplacementUsesTheNewCluster(t *testing.T) {
	t.Parallel()
	fake, ctx, errDelivered := startFakeCluster(t, 1), t.Context(), errors.New("delivered")
	var roots []ShardRoot
	calls := map[string]func(*Client) error{
		"Get":        func(c *Client) error { _, err := c.Get(ctx, testKey); return err },
		"Put":        func(c *Client) error { _, err := c.Put(ctx, testKey, nil); return err },
		"ListShards": func(c *Client) error { _, err := c.ListShards(ctx); return err },
		"Diff": func(c *Client) error {
			return c.Diff(ctx, DiffOptions{From: roots[0].Cursor}, func(Page) error { return nil })
		},
		"Scan": func(c *Client) (err error) {
			for _, scanError := range c.Scan(ctx, ScanOptions{}) {
				err = scanError
			}
			return err
		},
		"Watch": func(c *Client) error {
			return c.Watch(ctx, WatchOptions{}, func(context.Context, []Doorbell) error { return errDelivered })
		},
		"Follow": func(c *Client) error {
			return c.Follow(ctx, FollowOptions{}, func(context.Context, *Batch) error { return errDelivered })
		},
	}
	clients := map[string]*Client{}
	for name := range calls {
		clients[name] = fake.newClient(t, Config{})
		_, err := clients[name].GetShardCount(ctx)
		require.NoError(t, err)
	}
	fake.runLocked(fake.resetState)
	writer := fake.newClient(t, Config{})
	putValue(t, writer, string(testKey), "value")
	roots, err := writer.ListShards(ctx)
	require.NoError(t, err)
	for name, call := range calls {
		if err := call(clients[name]); !errors.Is(err, errDelivered) {
			assert.NoError(t, err, name)
		}
	}
}

func TestForeignCursorOfAnUnselectedShard(t *testing.T) {
	t.Parallel()
	client, prefix := startFakeCluster(t, 2).newClient(t, Config{}), []byte("{depot}")
	selectedShard := keyspace.LocateKey(prefix, 2)
	for _, vacatedShard := range []uint32{1 - selectedShard, 7} {
		foreignCursor := (&CursorInfo{Shard: vacatedShard}).encode()
		cursors := map[uint32]Cursor{vacatedShard: foreignCursor}
		options := FollowOptions{Prefixes: [][]byte{prefix}, LoadCursors: func(context.Context) (map[uint32]Cursor, error) { return maps.Clone(cursors), nil }}
		var snapshotShards []uint32
		handleBatch := func(_ context.Context, batch *Batch) error {
			assert.Equal(t, cursors[batch.Shard], batch.PreviousCursor)
			cursors[batch.Shard] = batch.Cursor
			if batch.SnapshotBegin && batch.SnapshotEnd {
				snapshotShards = append(snapshotShards, batch.Shard)
			}
			if batch.CaughtUp {
				return StopFollow(nil)
			}
			return nil
		}
		require.ErrorIs(t, client.Follow(t.Context(), options, handleBatch), ErrResnapshotRequired)
		require.ErrorIs(t, client.Diff(t.Context(), DiffOptions{Shard: vacatedShard, From: foreignCursor}, nil), ErrResnapshotRequired)
		require.ErrorIs(t, client.Watch(t.Context(), WatchOptions{Shards: []uint32{vacatedShard}, Cursors: []Cursor{foreignCursor}}, nil), ErrResnapshotRequired)

		options.AllowResnapshot = true
		require.NoError(t, client.Follow(t.Context(), options, handleBatch))
		require.Equal(t, []uint32{vacatedShard, selectedShard}, snapshotShards)
		options.AllowResnapshot = false
		require.NoError(t, client.Follow(t.Context(), options, handleBatch))
		stopWatch := func(context.Context, []Doorbell) error { return assert.AnError }
		require.ErrorIs(t, client.Watch(t.Context(), WatchOptions{Cursors: []Cursor{cursors[vacatedShard]}}, stopWatch), assert.AnError)
	}
}
