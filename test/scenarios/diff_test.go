//go:build cluster

package scenarios

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/tree"
)

func TestScenarioCatchUpBlocksWrites(t *testing.T) {
	const keyCount, pageChangeCount = 100_000, 100
	c := startParallel(t, localcluster.Config{ShardCount: 1})
	c.PutKeys("parcel/", keyCount, 64)
	from, before := c.ListRoots()[0], c.Model.CopyShard(0)
	for range 4 {
		c.PutKeys("parcel/", keyCount, 64)
	}
	to := c.ListRoots()[0]
	leader, _ := c.FindRoles(0)

	// A page's work follows its size, wherever in the diff it starts.
	readWork := func() float64 {
		return c.ReadMetric(leader, "rootdiff_diff_nodes_read_total") + c.ReadMetric(leader, "rootdiff_diff_change_entries_read_total")
	}
	for _, afterKey := range []string{"", "parcel/0050000", "parcel/0099000"} {
		work := readWork()
		responses, err := c.CallReplica(leader, &rootdiffv1.Requests{Pages: []*rootdiffv1.PageRead{{
			From: convertRoot(from).ToProto(), To: convertRoot(to).ToProto(), AfterKey: []byte(afterKey), MaxChanges: pageChangeCount,
		}}})
		require.NoError(t, err)
		require.Nil(t, responses.Pages[0].Error)
		require.EqualValues(t, pageChangeCount, responses.Pages[0].ChangeCount)
		assert.Less(t, readWork()-work, float64(keyCount/10), "nodes and change entries read for the page after %q", afterKey)
	}

	// Writes commit while every replica serves the whole diff, and while diffs are stalled in the middle.
	load := c.StartLoad("live/", 64)
	for index := range c.Nodes() {
		stalled, err := rootdiffv1.NewStoreClient(c.Dial(c.Nodes()[index].ListenAddress, grpc.WithStaticStreamWindowSize(64<<10))).
			Diff(t.Context(), &rootdiffv1.DiffRequest{From: string(from.Cursor), OldValues: true})
		require.NoError(t, err)
		_, err = stalled.Recv()
		require.NoError(t, err)
		writeCount := load.writeCount.Load()
		c.WaitForDiff(index, 0, convertRoot(from), nil, before)
		assert.Greater(t, load.writeCount.Load(), writeCount, "no write committed during the diff")
	}
	load.WaitForWrites(200)
}

var stormConsumerCount = flag.Int("storm-consumers", 300, "consumers in TestScenarioReconnectStorm, each with its own connections")

func TestScenarioReconnectStorm(t *testing.T) {
	const maxRSSBytes = 1 << 30
	c := startParallel(t, localcluster.Config{ShardCount: 4, MaxRSSBytes: maxRSSBytes, ExtraArguments: []string{"--memory-limit", "512MiB"}})
	type checkpoint struct {
		cursors map[uint32]client.Cursor
		copies  []Contents
	}
	var checkpoints []checkpoint
	for range 30 {
		c.PutKeys("parcel/", 1000, 1024)
		next := checkpoint{cursors: map[uint32]client.Cursor{}}
		for _, root := range c.ListRoots() {
			next.cursors[root.Shard], next.copies = root.Cursor, append(next.copies, c.Model.CopyShard(root.Shard))
		}
		checkpoints = append(checkpoints, next)
	}
	load := c.StartLoad("live/", 64)
	var subscribers []*Subscriber
	for index := range *stormConsumerCount {
		start := checkpoints[index%len(checkpoints)]
		copies := slices.Clone(start.copies)
		for shard := range copies {
			copies[shard] = maps.Clone(copies[shard])
		}
		subscribers = append(subscribers, c.StartFollow(c.NewClient(), start.cursors, copies))
	}
	for index := range 2 {
		c.StartNodes(index)
		load.WaitForWrites(20)
		c.WaitUntilHealthy()
	}
	load.Stop()
	for _, subscriber := range subscribers {
		subscriber.WaitForModel()
	}
}

func TestScenarioLaggingFollower(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 1, Proxies: true})
	c.PutKeys("parcel/", 100, 16)
	c.VerifyReplicas()
	leader, followers := c.FindRoles(0)
	lagging, peers := followers[0], []int{leader, followers[1]}
	c.Network.Partition([]int{lagging}, peers)
	c.PutKeys("parcel/", 200, 16)
	root, contents := c.ListRoots()[0], c.Model.CopyShard(0)

	require.ErrorIs(t, c.DiffOnReplica(lagging, 0, convertRoot(root), nil, maps.Clone(contents)), apierror.Unavailable)
	require.ErrorIs(t, c.DiffOnReplica(lagging, 0, nil, convertRoot(root), Contents{}), apierror.Unavailable)
	responses, err := c.CallReplica(lagging, &rootdiffv1.Requests{Pages: []*rootdiffv1.PageRead{{From: &rootdiffv1.Root{Hash: root.Root[:]}, FromIsBare: true}}})
	require.NoError(t, err)
	require.EqualValues(t, apierror.Unavailable, responses.Pages[0].Error.GetCode())

	// The restarted consumer reaches only the lagging follower, and must wait.
	c.Network.Partition([]int{localcluster.Clients}, peers)
	subscriber := c.StartFollow(c.NewClient(), map[uint32]client.Cursor{0: root.Cursor}, []Contents{contents})
	heartbeatCount := 0
	readEvents(c, lagging, string(root.Cursor), func(event doorbellEvent) bool {
		require.Empty(t, event.Cursor, "a doorbell at or before the cursor")
		heartbeatCount++
		return heartbeatCount < 8
	})
	for _, delivered := range subscriber.ListRoots(0) {
		require.Equal(t, *convertRoot(root), delivered)
	}
	c.Network.Heal()
	c.PutKeys("parcel/", 300, 16)
	subscriber.VerifyConvergence(time.Now())
}

func TestScenarioInterruptedDiff(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 1})
	c.PutKeys("parcel/", 5000, 1024)
	from, contents := c.ListRoots()[0], c.Model.CopyShard(0)
	c.PutKeys("parcel/", 20_000, 1024)
	expected := c.ListRoots()[0]
	var cutter connectionCutter
	consumer, errInterrupted := c.NewClient(cutter.getDialOption()), errors.New("interrupted")

	cursor, lastKey, pageCount, killed := from.Cursor, "", 0, -1
	for isDone := false; !isDone; {
		err := consumer.Diff(t.Context(), client.DiffOptions{From: cursor}, func(page client.Page) error {
			require.Equal(t, expected.Position, page.Position, "the target moved")
			for _, change := range page.Changes {
				require.Greater(t, string(change.Key), lastKey)
				lastKey = string(change.Key)
			}
			require.NoError(t, contents.ApplyChanges(page.Changes))
			cursor, isDone = page.Cursor, page.Done
			c.PutKeys("parcel/", 50, 16)
			c.PutKeys("parcel/002", 50, 16)
			cutter.cutConnections()
			pageCount++
			switch pageCount {
			case 3:
				killed, _ = c.FindRoles(0)
				c.Kill(killed)
			case 6:
				c.StartNodes(killed)
				c.WaitUntilHealthy()
				c.Kill(c.FindNodeIndex(c.GetStatus(killed).Shards[0].NodeIds[1])) // It serves the pages.
			}
			if pageCount%2 == 0 {
				return errInterrupted
			}
			return nil
		})
		if !errors.Is(err, errInterrupted) {
			require.NoError(t, err)
		}
	}
	require.Greater(t, pageCount, 6)
	require.Equal(t, expected.Root, contents.ComputeRoot())
}

func TestScenarioBadCursor(t *testing.T) {
	const retention = 3 * time.Second
	c := startParallel(t, localcluster.Config{ShardCount: 2, Retention: retention})
	c.WriteEveryShard()
	expired := c.ListRoots()[0]
	supersededAfter := time.Now()
	c.WriteEveryShard()
	waitForExpiry(c, 0, expired.Cursor)
	require.GreaterOrEqual(t, time.Since(supersededAfter), retention)
	current := c.ListRoots()
	foreign := Start(t, localcluster.Config{NodeCount: 1, ShardCount: 2}).ListRoots()[0]

	invented := tree.HashValue([]byte("invented"))
	for name, test := range map[string]struct {
		cursor   client.Cursor
		expected apierror.Code
	}{
		"expired cursor":         {expired.Cursor, apierror.Resnapshot},
		"expired root":           {client.NewRootCursor(expired.Root), apierror.Resnapshot},
		"invented root":          {client.NewRootCursor(invented), apierror.Resnapshot},
		"another shard's root":   {client.NewRootCursor(current[1].Root), apierror.Resnapshot},
		"another shard's cursor": {current[1].Cursor, apierror.InvalidArgument},
		"another cluster":        {foreign.Cursor, apierror.Resnapshot},
		"truncated cursor":       {current[0].Cursor[:len(current[0].Cursor)-3], apierror.InvalidArgument},
	} {
		assert.ErrorIs(t, c.Client.Diff(t.Context(), client.DiffOptions{From: test.cursor}, func(client.Page) error { return errors.New("a page was delivered") }), test.expected, name)

		stream, err := rootdiffv1.NewStoreClient(c.GetConnection(1)).Diff(c.newContext(), &rootdiffv1.DiffRequest{From: string(test.cursor)})
		require.NoError(t, err)
		_, err = stream.Recv()
		if assert.Error(t, err, name) {
			assert.Equal(t, test.expected, apierror.Convert(err).Code, name)
		}
		_, err = c.Nodes()[2].Fetch(c.newContext(), "/v1/shards/0/diff?from="+url.QueryEscape(string(test.cursor)))
		assert.ErrorContains(t, err, `"`+string(test.expected)+`"`, name)
	}
	for cursor, expected := range map[client.Cursor]apierror.Code{
		expired.Cursor: apierror.Resnapshot, foreign.Cursor: apierror.Resnapshot, current[1].Cursor: apierror.InvalidArgument,
	} {
		options := client.FollowOptions{Shards: []uint32{0}, LoadCursors: func(context.Context) (map[uint32]client.Cursor, error) {
			return map[uint32]client.Cursor{0: cursor}, nil
		}}
		assert.ErrorIs(t, c.Client.Follow(c.newContext(), options, func(context.Context, *client.Batch) error {
			return client.StopFollow(errors.New("a batch was delivered"))
		}), expected, "cursor %s", cursor)
	}

	// Cursors are checksummed, so only the routed protocol can name an invented position.
	root := *convertRoot(current[0])
	futureGeneration, futureEpoch, wrongHash := root, root, root
	futureGeneration.Generation += 1000
	futureEpoch.Epoch += 1000
	wrongHash.Hash = invented
	for index := range c.Nodes() {
		for _, from := range []wire.Root{futureGeneration, futureEpoch, wrongHash} {
			assert.ErrorIs(t, c.DiffOnReplica(index, 0, &from, nil, Contents{}), apierror.Resnapshot, "from %s", from)
		}
	}
}

// replyDropper discards the responses of a client's Exchange streams while isDropping is set.
type replyDropper struct {
	grpc.ClientStream
	isDropping *atomic.Bool
}

func (d replyDropper) RecvMsg(message any) error {
	if handler, isHandler := message.(rpc.MessageHandler); isHandler {
		return d.ClientStream.RecvMsg(func(encoded []byte) error {
			if d.isDropping.Load() {
				return nil
			}
			return handler(encoded)
		})
	}
	for {
		if err := d.ClientStream.RecvMsg(message); err != nil || !d.isDropping.Load() {
			return err
		}
	}
}

func TestScenarioRetriedWrite(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 1})
	var isDropping atomic.Bool
	first := c.NewClient(grpc.WithChainStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn,
		method string, streamer grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := streamer(ctx, description, connection, method, options...)
		return replyDropper{stream, &isDropping}, err
	}))
	_, err := first.Delete(t.Context(), []byte("session"))
	require.NoError(t, err)
	putOverHTTP := func(index int) {
		request, err := http.NewRequestWithContext(c.newContext(), http.MethodPut, "http://"+c.Nodes()[index].HTTPAddress+"/v1/kv/http", strings.NewReader("first"))
		require.NoError(t, err)
		request.Header.Set("Idempotency-Key", "request-1")
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
	leader, followers := c.FindRoles(0)
	putOverHTTP(leader)

	isDropping.Store(true)
	var result client.WriteResult
	resultError := make(chan error, 1)
	go func() {
		var err error
		result, err = first.Put(t.Context(), []byte("parcel"), []byte("first"), client.IfAbsent())
		resultError <- err
	}()
	WaitUntil(t, Timeout, func() error {
		_, err := c.Client.Get(t.Context(), []byte("parcel"))
		return err
	})
	committed := c.ListRoots()[0]
	c.Kill(leader)
	c.Put("parcel", []byte("second"))
	c.Put("http", []byte("second"))
	require.Empty(t, resultError, "the first client received a reply")
	isDropping.Store(false)

	require.NoError(t, <-resultError)
	assert.Equal(t, client.WriteResult{Position: committed.Position, Changed: true}, result)
	putOverHTTP(followers[0])
	c.VerifyReplicas(followers...)
}

func TestScenarioOversizedMessage(t *testing.T) {
	const keyCount = 40
	c := startParallel(t, localcluster.Config{ShardCount: 1})
	c.PutKeys("parcel/", keyCount, wire.MaxValueBytes)
	from, before := c.ListRoots()[0], c.Model.CopyShard(0)
	_, followers := c.FindRoles(0)
	// One follower catches up from the log, and is then rebuilt from a snapshot.
	c.Kill(followers[0])
	c.PutKeys("parcel/", keyCount, wire.MaxValueBytes)
	c.Put(strings.Repeat("k", wire.MaxKeyBytes), NewValue(wire.MaxValueBytes))
	c.StartNodes(followers[0])
	c.VerifyReplicas()
	eraseNode(c, followers[0])
	c.WaitForMetric(followers[0], "rootdiff_snapshots_received_total", 1)
	c.WaitForDiff(followers[0], 0, convertRoot(from), nil, before)

	// A generated client with gRPC's default 4 MiB limit reads the diff, with old values.
	store := rootdiffv1.NewStoreClient(c.Dial(c.Nodes()[0].ListenAddress, grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(4<<20))))
	stream, err := store.Diff(c.newContext(), &rootdiffv1.DiffRequest{From: string(from.Cursor), OldValues: true})
	require.NoError(t, err)
	changeCount := 0
	for response := (&rootdiffv1.DiffResponse{}); !response.Done; changeCount += len(response.Changes) {
		response, err = stream.Recv()
		require.NoError(t, err)
	}
	assert.Equal(t, keyCount+1, changeCount)

	oversized := NewValue(wire.MaxValueBytes + 1)
	_, err = c.Client.Put(t.Context(), []byte("oversized"), oversized)
	assert.ErrorIs(t, err, client.ErrTooLarge)
	_, err = store.Put(c.newContext(), &rootdiffv1.PutRequest{Key: []byte("oversized"), Value: oversized})
	assert.Equal(t, apierror.TooLarge, apierror.Convert(err).Code)
	var batch []wire.Operation
	for index := range 2 {
		batch = append(batch, wire.Operation{Kind: wire.OperationPut, Key: fmt.Append(nil, "oversized/", index), Value: oversized[1:]})
	}
	// The node refuses what a client did not check.
	for _, operations := range [][]wire.Operation{batch, {{Kind: wire.OperationPut, Key: []byte("oversized"), Value: oversized}}} {
		leader, _ := c.FindRoles(0)
		_, err := c.SendShardWrite(leader, &wire.ShardWrite{Command: wire.Command{
			Session: wire.SessionID(NewValue(16)), Sequence: 1, Transactions: wire.AppendTransaction(nil, 0, operations),
		}})
		assert.ErrorIs(t, err, apierror.TooLarge)
	}
	c.VerifyReplicas()
}
