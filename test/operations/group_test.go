//go:build cluster

package operations

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

const eventPrefix = "events/"

// eventLog counts how often the members of a group received each event.
type eventLog struct {
	*cluster
	store        *client.Client
	writtenCount int
	// isFenced applies to the members that start later.
	isFenced bool

	mutex          sync.Mutex // Guards the fields below.
	deliveryCounts map[string]int
	shardsByMember map[string][]uint32
	cursors        map[uint32]string
}

func newEventLog(c *cluster) *eventLog {
	return &eventLog{cluster: c, store: c.newClient(), deliveryCounts: map[string]int{}, shardsByMember: map[string][]uint32{}, cursors: map[uint32]string{}}
}

func (l *eventLog) recordKey(key string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.deliveryCounts[key]++
}

func (l *eventLog) recordShards(member string, shards []uint32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.shardsByMember[member] = shards
}

// writeAndAwaitEvents adds events to every shard, waits for all, and returns how many were delivered repeatedly.
func (l *eventLog) writeAndAwaitEvents() (repeatCount int) {
	for range 200 {
		l.writtenCount++
		require.NoError(l.t, l.store.PutAsync(l.newContext(), fmt.Append(nil, eventPrefix, l.writtenCount), nil, func(_ client.WriteResult, err error) { assert.NoError(l.t, err) }))
	}
	l.waitUntil(func(collect *assert.CollectT) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		assert.Equal(collect, l.writtenCount, len(l.deliveryCounts))
		repeatCount = 0
		for _, count := range l.deliveryCounts {
			repeatCount += count - 1
		}
	})
	return repeatCount
}

// waitForBalance returns the shards of the members once they have equal shares.
func (l *eventLog) waitForBalance(members ...string) (shardsByMember map[string][]uint32) {
	l.waitUntil(func(collect *assert.CollectT) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		var shards []uint32
		for _, member := range members {
			assert.Len(collect, l.shardsByMember[member], l.ShardCount()/len(members), member)
			shards = append(shards, l.shardsByMember[member]...)
		}
		assert.Len(collect, slices.Compact(slices.Sorted(slices.Values(shards))), l.ShardCount())
		shardsByMember = maps.Clone(l.shardsByMember)
	})
	return shardsByMember
}

func (l *eventLog) waitUntilConfirmed() {
	l.waitUntil(func(collect *assert.CollectT) {
		instance := `group ["events/"]`
		assert.Equal(collect, consumerStatus{Name: "billing", Instance: instance, IsOnline: true}, l.listConsumers(collect)["billing:"+instance])
	})
}

func (l *eventLog) startGoMember(member string) (stop func()) {
	options := client.FollowOptions{Group: "billing", Prefixes: [][]byte{[]byte(eventPrefix)}, StoreCursors: true, FencedSink: l.isFenced, Concurrency: 2,
		OnAssign: func(shards []uint32) { l.recordShards(member, shards) }, OnError: func(error) {}}
	return l.startFollower(options, func(_ context.Context, batch *client.Batch) error {
		for _, change := range batch.Changes {
			l.recordKey(string(change.Key))
		}
		return nil
	})
}

func TestGroupKeepsShardsAndCursorsAcrossCoordinators(t *testing.T) {
	c := startCluster(t, localcluster.Config{ShardCount: 12})
	log := newEventLog(c)
	stopFirst, stopSecond := log.startGoMember("a"), log.startGoMember("b")
	require.Zero(t, log.writeAndAwaitEvents())
	stopThird := log.startGoMember("c")
	shardsByMember := log.waitForBalance("a", "b", "c")
	require.Zero(t, log.writeAndAwaitEvents())

	var status struct{ Metadata struct{ Leader uint32 } }
	c.decodeOutput(t, &status, "status")
	c.Kill(c.FindNodeIndex(status.Metadata.Leader))
	require.Zero(t, log.writeAndAwaitEvents())
	c.waitUntil(func(collect *assert.CollectT) {
		output, _ := c.runCommand("consumer", "list")
		assert.Regexp(collect, `billing .* 3 members +12 +0 `, output)
	})
	require.Equal(t, shardsByMember, log.waitForBalance("a", "b", "c"))

	stopFirst()
	log.waitForBalance("b", "c")
	require.Zero(t, log.writeAndAwaitEvents())
	stopSecond()
	stopThird()
	time.Sleep(3 * time.Second) // The next round of the metadata leader replicates the cursors.
	for index := range c.Nodes() {
		require.NoError(t, c.Restart(index))
	}
	stopFourth := log.startGoMember("d")
	require.Zero(t, log.writeAndAwaitEvents())

	stopFourth()
	c.requireExitCode(0, "consumer", "remove", "billing")
	expectedRepeatCount := log.writtenCount
	log.startGoMember("e")
	require.Equal(t, expectedRepeatCount, log.writeAndAwaitEvents())
}

// startCLIMember records the keys that the command prints into a pipe. It passes the cursors on to "consumer confirm".
func (l *eventLog) startCLIMember() (kill func()) {
	newCommand := func(arguments ...string) *exec.Cmd {
		return exec.CommandContext(l.t.Context(), clustertest.GetBinary(l.t), append(arguments, "--prefix", eventPrefix, "--endpoints", l.Endpoints()[0])...)
	}
	follow := newCommand("follow", "--group=billing", "--defer-confirmation", fmt.Sprint("--fenced-sink=", l.isFenced))
	confirm := newCommand("consumer", "confirm", "billing")
	lines, err := follow.StdoutPipe()
	require.NoError(l.t, err)
	finishedLines, err := confirm.StdinPipe()
	require.NoError(l.t, err)
	require.NoError(l.t, errors.Join(follow.Start(), confirm.Start()))
	var reader sync.WaitGroup
	reader.Go(func() {
		defer finishedLines.Close()
		for decoder := json.NewDecoder(lines); ; {
			var line struct{ Key, Cursor string }
			if decoder.Decode(&line) != nil {
				return
			} else if line.Key != "" {
				l.recordKey(line.Key)
			} else {
				fmt.Fprintln(finishedLines, line.Cursor)
			}
		}
	})
	return func() {
		require.NoError(l.t, follow.Process.Signal(syscall.SIGKILL))
		reader.Wait()
		require.Error(l.t, follow.Wait())
		require.NoError(l.t, confirm.Wait())
	}
}

func TestKilledCLIMemberIsReplaced(t *testing.T) {
	for name, isFenced := range map[string]bool{"fenced": true, "after its removal": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Config{ShardCount: 12})
			log := newEventLog(c)
			log.isFenced = isFenced
			log.startGoMember("a")
			kill := log.startCLIMember()
			c.waitUntil(func(collect *assert.CollectT) {
				log.mutex.Lock()
				defer log.mutex.Unlock()
				assert.Len(collect, log.shardsByMember["a"], 6)
			})
			require.Zero(t, log.writeAndAwaitEvents())
			log.waitUntilConfirmed()
			time.Sleep(3 * time.Second) // The list may have predated the events.
			kill()
			killedAt := time.Now()
			if !isFenced {
				var removal []string
				c.waitUntil(func(collect *assert.CollectT) {
					_, text, found := strings.Cut(c.requireExitCode(0, "consumer", "list"), "run: rootdiff ")
					assert.True(collect, found)
					removal = strings.Fields(text)
				})
				c.requireExitCode(0, removal...)
			}
			require.Zero(t, log.writeAndAwaitEvents())
			t.Logf("the shards were read again after %s", time.Since(killedAt))
		})
	}
}

// runHTTPMember reads one event stream. A member with an ID swaps its cursors in l, and any other confirms them.
func (l *eventLog) runHTTPMember(ctx context.Context, name string, hasID bool) {
	address := "http://" + l.Nodes()[0].HTTPAddress
	parameters := url.Values{"group": {"billing"}, "prefix": {eventPrefix}}
	if hasID {
		l.mutex.Lock()
		parameters["member"], parameters["cursor"] = []string{name}, slices.Collect(maps.Values(l.cursors))
		l.mutex.Unlock()
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address+"/v1/follow?"+parameters.Encode(), nil)
	require.NoError(l.t, err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		data, isData := strings.CutPrefix(lines.Text(), "data: ")
		var event struct {
			Shards         []uint32
			Shard          uint32
			Cursor         string
			PreviousCursor string `json:"previous_cursor"`
			Changes        []struct{ Key string }
		}
		if !isData || !assert.NoError(l.t, json.Unmarshal([]byte(data), &event)) {
			continue
		}
		if event.Shards != nil {
			l.recordShards(name, event.Shards)
		}
		if event.Cursor == "" {
			continue
		}
		if hasID && !l.swapCursor(event.Shard, event.PreviousCursor, event.Cursor) {
			return
		}
		for _, change := range event.Changes {
			l.recordKey(change.Key)
		}
		confirmation, err := http.PostForm(address+"/v1/confirm", url.Values{"group": {"billing"}, "prefix": {eventPrefix}, "cursor": {event.Cursor}})
		if assert.NoError(l.t, err) {
			body, _ := io.ReadAll(confirmation.Body)
			assert.Equal(l.t, http.StatusOK, confirmation.StatusCode, string(body))
			assert.NoError(l.t, confirmation.Body.Close())
		}
	}
}

func (l *eventLog) swapCursor(shard uint32, previous, next string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isExpected := l.cursors[shard] == previous
	if isExpected {
		l.cursors[shard] = next
	}
	return isExpected
}

// startMember calls run until the returned function is called.
func (l *eventLog) startMember(run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(l.t.Context())
	var member sync.WaitGroup
	member.Go(func() {
		for ctx.Err() == nil {
			run(ctx)
		}
	})
	stop = func() { cancel(); member.Wait() }
	l.t.Cleanup(stop)
	return stop
}

func TestHTTPMembersWithOwnCursorsApplyEachEventOnce(t *testing.T) {
	log := newEventLog(startCluster(t, localcluster.Config{ShardCount: 12}))
	stopFirst := log.startMember(func(ctx context.Context) { log.runHTTPMember(ctx, "a", true) })
	require.Zero(t, log.writeAndAwaitEvents())
	log.startMember(func(ctx context.Context) { log.runHTTPMember(ctx, "b", true) })
	require.Zero(t, log.writeAndAwaitEvents())
	log.waitForBalance("a", "b")
	require.Zero(t, log.writeAndAwaitEvents())
	stopFirst()
	require.Zero(t, log.writeAndAwaitEvents())
	log.waitUntilConfirmed()
}

func TestHTTPAndGRPCMembersShareStoredCursors(t *testing.T) {
	log := newEventLog(startCluster(t, localcluster.Config{ShardCount: 12}))
	connection, err := log.Nodes()[1].DialListener()
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	prefixes := [][]byte{[]byte(eventPrefix)}
	stopHTTP := log.startMember(func(ctx context.Context) { log.runHTTPMember(ctx, "http", false) })
	log.startMember(func(ctx context.Context) {
		stream, err := v1.NewStoreClient(connection).Follow(ctx, &v1.FollowRequest{Group: "billing", Prefixes: prefixes})
		for err == nil {
			var response *v1.FollowResponse
			response, err = stream.Recv()
			confirmation := &v1.ConfirmCursorsRequest{Group: "billing", Prefixes: prefixes}
			for _, batch := range response.GetBatches() {
				for _, change := range batch.Changes {
					log.recordKey(string(change.Key))
				}
				confirmation.Cursors = append(confirmation.Cursors, batch.Cursor)
			}
			for _, assignment := range response.GetAssignments() {
				log.recordShards("grpc", assignment.Shards)
			}
			if len(confirmation.Cursors) > 0 {
				_, err = v1.NewGroupsClient(connection).ConfirmCursors(ctx, confirmation)
			}
		}
	})
	log.waitForBalance("http", "grpc")
	require.Zero(t, log.writeAndAwaitEvents())
	time.Sleep(2 * time.Second) // The list may have predated the events.
	log.waitUntilConfirmed()
	stopHTTP()
	log.waitForBalance("grpc")
	require.Zero(t, log.writeAndAwaitEvents())
}

func TestHTTPMemberWithoutKeepAlivesLosesItsShards(t *testing.T) {
	log := newEventLog(startCluster(t, localcluster.Config{ShardCount: 12}))
	log.isFenced = true
	log.startGoMember("a")
	address := "http://" + log.Nodes()[0].HTTPAddress
	request, err := http.NewRequestWithContext(log.newContext(), http.MethodGet, address+"/v1/follow?group=billing&prefix=events/&keep_alive=true&fenced_sink=true", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var assignment struct{ Member string }
	for lines := bufio.NewScanner(response.Body); assignment.Member == "" && lines.Scan(); {
		if data, isData := strings.CutPrefix(lines.Text(), "data: "); isData {
			require.NoError(t, json.Unmarshal([]byte(data), &assignment))
		}
	}
	stopKeepAlives := log.startMember(func(context.Context) {
		confirmation, err := http.PostForm(address+"/v1/confirm", url.Values{"group": {"billing"}, "prefix": {eventPrefix}, "member": {assignment.Member}})
		if assert.NoError(t, err) {
			assert.NoError(t, confirmation.Body.Close())
		}
		time.Sleep(200 * time.Millisecond)
	})
	log.waitUntil(func(collect *assert.CollectT) {
		log.mutex.Lock()
		defer log.mutex.Unlock()
		assert.Len(collect, log.shardsByMember["a"], 6)
	})
	stopKeepAlives() // The stream stays open and unread.
	pausedAt := time.Now()
	require.Zero(t, log.writeAndAwaitEvents())
	t.Logf("the shards were read again after %s", time.Since(pausedAt))
}

func TestGroupWithoutMembersIsOfflineAndBehind(t *testing.T) {
	log := newEventLog(startCluster(t, localcluster.Config{ShardCount: 1}))
	stop := log.startGoMember("a")
	log.writeAndAwaitEvents()
	log.waitUntilConfirmed()
	stop()
	require.Regexp(t, `billing .* offline `, log.requireExitCode(0, "consumer", "list"))
	_, err := log.store.Put(log.newContext(), []byte(eventPrefix+"late"), nil)
	require.NoError(t, err)
	log.waitUntil(func(collect *assert.CollectT) {
		assert.Regexp(collect, `billing .* offline +1 +1 `, log.requireExitCode(0, "consumer", "list"))
	})
}
