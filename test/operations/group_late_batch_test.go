//go:build cluster

package operations

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

// sharedRow is the copy of the key "parcel" that the members of the group "dock" share.
type sharedRow struct {
	*cluster
	store    *client.Client
	isFenced bool

	mutex       sync.Mutex // Guards the fields below.
	value       string
	version     uint64
	staleShards []uint32
	blocked     *client.BlockedGroupError
}

func newSharedRow(t *testing.T, isFenced bool) *sharedRow {
	c := startCluster(t, localcluster.Config{ShardCount: 1})
	r := &sharedRow{cluster: c, store: c.newClient(), isFenced: isFenced}
	r.putValue("loaded")
	return r
}

func (r *sharedRow) putValue(value string) {
	_, err := r.store.Put(r.newContext(), []byte("parcel"), []byte(value))
	require.NoError(r.t, err)
}

func (r *sharedRow) applyValue(value []byte, version uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isFenced || version >= r.version {
		r.value, r.version = string(value), version
	}
}

func (r *sharedRow) waitForRow(check func(collect *assert.CollectT)) {
	r.waitUntil(func(collect *assert.CollectT) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		check(collect)
	})
}

func (r *sharedRow) waitForValue(expected string) {
	r.waitForRow(func(collect *assert.CollectT) { assert.Equal(collect, expected, r.value) })
}

// waitUntilBlocked requires that no batch has been applied.
func (r *sharedRow) waitUntilBlocked(member string) {
	r.waitForRow(func(collect *assert.CollectT) {
		assert.Equal(collect, &client.BlockedGroupError{Group: "dock", Member: member, Shards: []uint32{0}}, r.blocked)
		assert.Equal(collect, []uint32{0}, r.staleShards)
	})
	time.Sleep(2 * wire.GroupLeaseDuration)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	require.Empty(r.t, r.value)
}

func (r *sharedRow) startMember(id string) (stop func()) {
	options := client.FollowOptions{Group: "dock", GroupMember: id, StoreCursors: true, FencedSink: r.isFenced,
		OnHeartbeat: func(staleShards []uint32) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.staleShards = staleShards
		},
		OnError: func(err error) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.blocked, _ = errors.AsType[*client.BlockedGroupError](err)
		}}
	return r.startFollower(options, func(_ context.Context, batch *client.Batch) error {
		for _, change := range batch.Changes {
			r.applyValue(change.Value, batch.Version)
		}
		return nil
	})
}

// receiveBatch returns the first batch of a gRPC stream, which it then ends.
func (r *sharedRow) receiveBatch(request *v1.FollowRequest) (member string, _ *v1.ChangeBatch) {
	connection, err := r.Nodes()[0].DialListener()
	require.NoError(r.t, err)
	defer connection.Close()
	request.Group, request.FencedSink = "dock", r.isFenced
	stream, err := v1.NewStoreClient(connection).Follow(r.newContext(), request)
	require.NoError(r.t, err)
	for {
		response, err := stream.Recv()
		require.NoError(r.t, err)
		for _, assignment := range response.Assignments {
			member = assignment.Member
		}
		if len(response.Batches) > 0 {
			return member, response.Batches[0]
		}
	}
}

// readEventLine returns the first line of an HTTP member's stream that contains text, and then ends the stream.
func (r *sharedRow) readEventLine(lastEventID, text string) (eventID, line string) {
	request, err := http.NewRequestWithContext(r.newContext(), http.MethodGet, "http://"+r.Nodes()[1].HTTPAddress+"/v1/follow?group=dock", nil)
	require.NoError(r.t, err)
	request.Header.Set("Last-Event-ID", lastEventID)
	response, err := http.DefaultClient.Do(request)
	require.NoError(r.t, err)
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); !strings.Contains(line, text); line = lines.Text() {
		if id, found := strings.CutPrefix(line, "id: "); found {
			eventID = id
		}
		require.True(r.t, lines.Scan(), "the stream ended after %q", line)
	}
	return eventID, line
}

func TestShardWaitsForTheUnconfirmedBatchOfAStream(t *testing.T) {
	for name, endWait := range map[string]func(r *sharedRow, member string, late *v1.ChangeBatch){
		"confirmation": func(r *sharedRow, _ string, late *v1.ChangeBatch) {
			require.NoError(r.t, r.store.ConfirmCursors(r.newContext(),
				client.Confirmation{Group: "dock", Cursors: []client.Cursor{client.Cursor(late.Cursor)}}))
		},
		"departure": func(r *sharedRow, member string, _ *v1.ChangeBatch) {
			response, err := http.PostForm("http://"+r.Nodes()[0].HTTPAddress+"/v1/confirm",
				url.Values{"group": {"dock"}, "member": {member}, "is_leaving": {"true"}})
			require.NoError(r.t, err)
			require.NoError(r.t, response.Body.Close())
			require.Equal(r.t, http.StatusOK, response.StatusCode)
		},
		"removal": func(r *sharedRow, member string, _ *v1.ChangeBatch) {
			command := "rootdiff consumer remove dock --member " + member
			require.Regexp(r.t, `(?s)1 members, BLOCKED.*`+command, r.requireExitCode(0, "consumer", "list"))
			require.Contains(r.t, r.requireExitCode(0, "status"), command)
			require.EqualValues(r.t, 1, r.sumMetric("rootdiff_cluster_blocked_groups"))
			_, heartbeat := r.readEventLine("", `"warning"`)
			require.Regexp(r.t, `"stale_shards":\[0\].*`+command, heartbeat)
			r.requireExitCode(2, "consumer", "remove", "dock", "--member=")
			r.requireExitCode(0, strings.Fields(command)[1:]...)
			require.NotContains(r.t, r.requireExitCode(0, "status"), member)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newSharedRow(t, false)
			member, late := r.receiveBatch(&v1.FollowRequest{})
			r.putValue("delivered")
			r.startMember("")
			r.waitUntilBlocked(member)
			r.applyValue(late.Changes[0].Value, late.Version)
			endWait(r, member, late)
			r.waitForValue("delivered")
			r.waitForRow(func(collect *assert.CollectT) { assert.Empty(collect, r.staleShards) })
		})
	}
}

func TestReopenedStreamContinuesAsItsMember(t *testing.T) {
	r := newSharedRow(t, false)
	eventID, _ := r.readEventLine("", "loaded")
	nextEventID, _ := r.readEventLine(eventID, "loaded")
	require.Equal(t, eventID, nextEventID)
	generated := strings.TrimPrefix(eventID, "member:")
	_, batch := r.receiveBatch(&v1.FollowRequest{Member: generated})
	require.Equal(t, "loaded", string(batch.Changes[0].Value))

	require.NoError(t, r.store.ConfirmCursors(r.newContext(), client.Confirmation{Group: "dock", Member: generated, IsLeaving: true}))
	for range 2 {
		_, batch = r.receiveBatch(&v1.FollowRequest{Member: "chosen", RunId: "first", StoreCursors: true})
		require.Equal(t, "loaded", string(batch.Changes[0].Value))
	}

	departure := client.Confirmation{Group: "dock", Member: "chosen", IsLeaving: true}
	require.ErrorIs(t, r.store.ConfirmCursors(r.newContext(), departure), client.ErrInvalidArgument)
	departure.RunID = "first"
	require.NoError(t, r.store.ConfirmCursors(r.newContext(), departure))
	r.receiveBatch(&v1.FollowRequest{Member: "chosen", RunId: "second", StoreCursors: true})
	require.NoError(t, r.store.ConfirmCursors(r.newContext(), departure))
	r.startMember("")
	r.waitUntilBlocked("chosen")
}

func TestReopenedStreamPassesOnAShardOnlyAfterItsEarlierBatches(t *testing.T) {
	c := startCluster(t, localcluster.Config{ShardCount: 2})
	store := c.newClient()
	// Each member records the last cursor of each shard that it has received.
	startMember := func(id string) (received *sync.Map, stop func()) {
		received = &sync.Map{}
		options := client.FollowOptions{Group: "dock", GroupMember: id, StoreCursors: true, DeferConfirmation: true, OnError: func(error) {}}
		return received, c.startFollower(options, func(_ context.Context, batch *client.Batch) error {
			received.Store(batch.Shard, batch.Cursor)
			return nil
		})
	}
	listCursors := func(received *sync.Map) (cursors []client.Cursor) {
		for _, cursor := range received.Range {
			cursors = append(cursors, cursor.(client.Cursor))
		}
		return cursors
	}
	waitForShards := func(received *sync.Map, shardCount int) {
		c.waitUntil(func(collect *assert.CollectT) { assert.Len(collect, listCursors(received), shardCount) })
	}
	first, stop := startMember("a")
	waitForShards(first, 2)
	stop()
	other, _ := startMember("b")
	reopened, _ := startMember("a")
	waitForShards(reopened, 2)
	time.Sleep(wire.GroupLeaseDuration)
	require.Empty(t, listCursors(other))
	require.NoError(t, store.ConfirmCursors(c.newContext(), client.Confirmation{Group: "dock", Cursors: listCursors(reopened)}))
	waitForShards(other, 1)
}

func TestConfirmedStreamLeavesItsGroupWhenItsNodeStops(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) { testConfirmedStreamLeaves(t, nodeCount) })
	}
}

func testConfirmedStreamLeaves(t *testing.T, nodeCount int) {
	t.Parallel()
	r := &sharedRow{cluster: &cluster{clustertest.Start(t, localcluster.Config{NodeCount: nodeCount, ShardCount: 1}), t}}
	r.store = r.newClient()
	for index := range r.Nodes() {
		connection, err := r.Nodes()[index].DialListener()
		require.NoError(t, err)
		stream, err := v1.NewStoreClient(connection).Follow(r.newContext(), &v1.FollowRequest{Group: "dock"})
		require.NoError(t, err)
		var response *v1.FollowResponse
		for len(response.GetBatches()) == 0 {
			response, err = stream.Recv()
			require.NoError(t, err)
		}
		confirmation := client.Confirmation{Group: "dock", Cursors: []client.Cursor{client.Cursor(response.Batches[0].Cursor)}}
		require.NoError(t, r.store.ConfirmCursors(r.newContext(), confirmation))
		require.NoError(t, r.Terminate(index))
		require.NoError(t, errors.Join(connection.Close(), r.Restart(index), r.WaitUntilReplicated(r.newContext())))
	}
	r.putValue("delivered")
	r.startMember("")
	r.waitForValue("delivered")
}

func TestFencedSinkIgnoresTheLateBatchOfAStream(t *testing.T) {
	r := newSharedRow(t, true)
	_, late := r.receiveBatch(&v1.FollowRequest{})
	r.putValue("delivered")
	r.startMember("")
	r.waitForValue("delivered")
	r.applyValue(late.Changes[0].Value, late.Version)
	require.Equal(t, "delivered", r.value)
	err := r.store.Follow(r.newContext(), client.FollowOptions{Group: "dock", StoreCursors: true}, nil)
	require.ErrorIs(t, err, client.ErrConditionFailed)
}

func TestShardWaitsForADisconnectedGoMemberUntilItsRestart(t *testing.T) {
	r := newSharedRow(t, false)
	var isCutOff atomic.Bool
	dropHeartbeats := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker,
		options ...grpc.CallOption) error {
		if _, isHeartbeat := request.(*v1.GroupHeartbeat); isHeartbeat && isCutOff.Load() {
			return net.ErrClosed
		}
		return invoke(ctx, method, request, response, connection, options...)
	}
	late, err := client.New(client.Config{Endpoints: r.Endpoints(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(dropHeartbeats)}})
	require.NoError(t, err)
	defer late.Close()
	result := make(chan error, 1)
	go func() {
		options := client.FollowOptions{Group: "dock", GroupMember: "dock-1", StoreCursors: true, OnError: func(error) {}}
		result <- late.Follow(t.Context(), options, func(ctx context.Context, _ *client.Batch) error {
			isCutOff.Store(true)
			<-ctx.Done()
			return ctx.Err()
		})
	}()
	r.waitUntil(func(collect *assert.CollectT) { assert.True(collect, isCutOff.Load()) })
	r.putValue("delivered")
	r.startMember("dock-2")
	r.waitUntilBlocked("dock-1")
	r.requireExitCode(4, "consumer", "remove", "dock", "--member=dock-2")

	r.startMember("dock-1")
	r.waitForValue("delivered")
	isCutOff.Store(false)
	require.ErrorIs(t, <-result, client.ErrConditionFailed)
}

func TestMemberOfAClosedClientLeavesItsGroup(t *testing.T) {
	r := newSharedRow(t, false)
	closed, isHandled := r.newClient(), make(chan struct{})
	signalBatch := sync.OnceFunc(func() { close(isHandled) })
	go func() {
		_ = closed.Follow(t.Context(), client.FollowOptions{Group: "dock", StoreCursors: true}, func(context.Context, *client.Batch) error {
			signalBatch()
			return nil
		})
	}()
	<-isHandled
	require.NoError(t, closed.Close())
	r.putValue("delivered")
	r.startMember("")
	r.waitForValue("delivered")
}

func TestFencedGroupGetsRevertedKeysInEveryDiff(t *testing.T) {
	r := newSharedRow(t, true)
	// The follower reads only the diff of the first write ahead, so the next one has a key that changed and changed back.
	const roundCount = 5
	var deliveredVersions []uint64
	options := client.FollowOptions{Group: "dock", StoreCursors: true, FencedSink: true}
	require.NoError(t, r.store.Follow(r.newContext(), options, func(ctx context.Context, batch *client.Batch) error {
		if len(batch.Changes) == 0 || string(batch.Changes[len(batch.Changes)-1].Value) != "loaded" {
			return nil
		}
		deliveredVersions = append(deliveredVersions, batch.Version)
		if len(deliveredVersions) == roundCount {
			return client.StopFollow(nil)
		}
		_, err := r.store.Put(ctx, []byte("other"), fmt.Append(nil, batch.Version), client.WithDepth(0))
		time.Sleep(wire.GroupHeartbeatInterval / 2)
		r.putValue("returned")
		r.putValue("loaded")
		time.Sleep(wire.GroupHeartbeatInterval / 2)
		return err
	}))
	require.True(t, slices.IsSorted(deliveredVersions))
}
