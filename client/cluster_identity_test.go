package client

import (
	"context"
	"errors"
	"maps"
	"sync"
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

func newEndpointClient(t *testing.T, endpoints ...string) *Client {
	return newUncheckedClient(t, Config{Endpoints: endpoints})
}

// newUncheckedClient returns a client whose Close may report failed writes.
func newUncheckedClient(t *testing.T, config Config) *Client {
	config.Timeout, config.Dial = testTimeout, getFakeDialer()
	client, err := New(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestEveryFlushReportsAFailedWrite(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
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
	})
}

func TestOneForeignEndpointDoesNotReplaceAnUnreachableCluster(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for _, ownEndpointCount := range []int{0, 1, fakeNodeCount} {
			own, foreign := startFakeCluster(t, 1), startFakeCluster(t, 1)
			topology, err := own.newClient(t, Config{}).GetTopology(t.Context())
			require.NoError(t, err)
			client := newEndpointClient(t, append(own.getAddresses()[:ownEndpointCount], foreign.nodes[0].address)...)
			require.Nil(t, client.installTopology(topology))
			for _, node := range own.nodes {
				node.server.Stop()
			}
			_, refusal := client.fetchTopology(t.Context(), 0)
			require.NotNil(t, refusal)
			require.ErrorIs(t, refusal, ErrUnavailable)
		}
	})
}

func TestFirstContactIgnoresAForeignMinority(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		own, foreign := startFakeCluster(t, 1), startFakeCluster(t, 1)
		for range 30 {
			putValue(t, newEndpointClient(t, own.nodes[0].address, own.nodes[1].address, foreign.nodes[0].address), "key", "value")
		}
		assert.Empty(t, foreign.getAppliedValues())
		_, refusal := newEndpointClient(t, own.nodes[0].address, foreign.nodes[0].address).fetchTopology(t.Context(), 0)
		require.NotNil(t, refusal)
		require.ErrorContains(t, refusal, "different clusters")
	})
}

func TestFirstContactThatReachesOnlyAnotherClusterWritesNothing(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		own, foreign := startFakeCluster(t, 1), startFakeCluster(t, 1)
		for _, node := range own.nodes {
			node.server.Stop()
		}
		client := newEndpointClient(t, append(own.getAddresses(), foreign.nodes[0].address)...)
		_, refusal := client.fetchTopology(t.Context(), 0)
		require.NotNil(t, refusal)
		require.ErrorContains(t, refusal, "only 1 of the 4 addresses")
		_, err := client.Put(newShortContext(t), testKey, []byte("value"))
		require.ErrorIs(t, err, ErrUnavailable)
		require.Empty(t, foreign.getAppliedValues())
	})
}

func newShortContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
	t.Cleanup(cancel)
	return ctx
}

func TestOneNodeThatListsTheOtherEndpointsSuffices(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		fake.nodes[1].server.Stop()
		fake.nodes[2].server.Stop()
		putValue(t, newEndpointClient(t, fake.getAddresses()...), "key", "value")
	})
}

func TestClusterIDOrTokenSelectsTheClusterOfAMinority(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		own, foreign := startFakeCluster(t, 1), startFakeCluster(t, 1)
		writeThrough := func(config Config) error {
			config.Endpoints, config.Timeout = append(foreign.getAddresses(), own.nodes[0].address), testTimeout
			config.Dial = getFakeDialer()
			client, err := New(config)
			require.NoError(t, err)
			defer client.Close()
			_, err = client.Put(t.Context(), testKey, []byte("value"))
			return err
		}
		require.NoError(t, writeThrough(Config{ClusterID: own.id}))
		own.runLocked(func() { own.token = "own" })
		foreign.runLocked(func() { foreign.token = "foreign" })
		require.NoError(t, writeThrough(Config{Token: "own"}))
		require.ErrorIs(t, writeThrough(Config{ClusterID: own.id, Token: "foreign"}), ErrUnauthenticated)
		require.ErrorIs(t, writeThrough(Config{Token: "unknown"}), ErrUnauthenticated)
		require.Empty(t, foreign.getAppliedValues())
	})
}

func TestRefusalOfAMinorityIsNoAnswer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		own, foreign := startFakeCluster(t, 1), startFakeCluster(t, 1)
		foreign.runLocked(func() { foreign.token = "foreign" })
		for _, node := range own.nodes {
			node.server.Stop()
		}
		_, refusal := newEndpointClient(t, append(own.getAddresses(), foreign.nodes[0].address)...).fetchTopology(t.Context(), 0)
		require.NotNil(t, refusal)
		require.ErrorIs(t, refusal, ErrUnavailable)
	})
}

func TestRunningClientNeverUsesAClusterThatTakesOverAllAddresses(t *testing.T) {
	runVirtualCluster(t, 1, testTakeoverOfAllAddresses)
}

func testTakeoverOfAllAddresses(t *testing.T, fake *fakeCluster) {
	errDelivered := errors.New("delivered")
	calls := map[string]func(context.Context, *Client) error{
		"Get":         func(ctx context.Context, c *Client) error { _, err := c.Get(ctx, testKey); return err },
		"Put":         func(ctx context.Context, c *Client) error { _, err := c.Put(ctx, testKey, nil); return err },
		"ListShards":  func(ctx context.Context, c *Client) error { _, err := c.ListShards(ctx); return err },
		"GetTopology": func(ctx context.Context, c *Client) error { _, err := c.GetTopology(ctx); return err },
		"PutAsync": func(ctx context.Context, c *Client) error {
			return errors.Join(c.PutAsync(ctx, testKey, nil, nil), c.Flush(t.Context()))
		},
		"Diff": func(ctx context.Context, c *Client) error {
			return c.Diff(ctx, DiffOptions{}, func(Page) error { return errDelivered })
		},
		"Scan": func(ctx context.Context, c *Client) (err error) {
			for _, scanError := range c.Scan(ctx, ScanOptions{}) {
				err = scanError
			}
			return err
		},
		"Watch": func(ctx context.Context, c *Client) error {
			return c.Watch(ctx, WatchOptions{}, func(context.Context, []Doorbell) error { return errDelivered })
		},
		"Follow": func(ctx context.Context, c *Client) error {
			return c.Follow(ctx, FollowOptions{OnError: func(error) {}}, func(context.Context, *Batch) error { return errDelivered })
		},
	}
	clients := map[string]*Client{}
	for name := range calls {
		clients[name] = newUncheckedClient(t, Config{Endpoints: fake.getAddresses()})
		_, err := clients[name].GetShardCount(t.Context())
		require.NoError(t, err)
	}
	fake.runLocked(fake.resetState)
	putValue(t, fake.newClient(t, Config{}), string(testKey), "value")
	var callers sync.WaitGroup
	for name, call := range calls {
		callers.Go(func() {
			if err := call(newShortContext(t), clients[name]); name == "Watch" || name == "Follow" {
				assert.ErrorIs(t, err, context.DeadlineExceeded, name)
			} else {
				assert.ErrorIs(t, err, ErrUnavailable, name)
			}
		})
	}
	callers.Wait()
	require.Equal(t, []string{"value"}, fake.getAppliedValues())
}

func TestForeignCursorOfAnUnselectedShard(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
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
	})
}
