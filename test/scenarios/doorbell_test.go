//go:build cluster

package scenarios

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

func ignorePage(client.Page) error { return nil }

// waitForExpiry waits until a diff from cursor is refused with resnapshot.
func waitForExpiry(c *Cluster, shard uint32, cursor client.Cursor) {
	c.t.Helper()
	WaitUntil(c.t, Timeout, func() error {
		err := c.Client.Diff(c.t.Context(), client.DiffOptions{Shard: shard, From: cursor, KeysOnly: true}, ignorePage)
		if err == nil {
			return fmt.Errorf("shard %d: the root has not expired", shard)
		}
		require.ErrorIs(c.t, err, client.ErrResnapshotRequired)
		return nil
	})
}

func TestScenarioSilentGap(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 512, Retention: 2 * time.Second})
	c.PutKeys("seed/", 2000, 16)
	oldRoots := c.ListRoots()

	// Both consumers stop inside their first handler call.
	resume := make(chan struct{})
	var blocked sync.WaitGroup
	newBlocker := func() func() {
		blocked.Add(1)
		return sync.OnceFunc(func() {
			blocked.Done()
			select {
			case <-resume:
			case <-t.Context().Done():
			}
		})
	}
	subscriber, consumer, blockWatch, blockFollow := c.NewSubscriber(), c.NewClient(), newBlocker(), newBlocker()
	c.RunInBackground(func(ctx context.Context) error {
		return consumer.Watch(ctx, client.WatchOptions{}, func(_ context.Context, doorbells []client.Doorbell) error {
			for _, doorbell := range doorbells {
				subscriber.RecordRoot(doorbell.Shard, wire.Root{Position: doorbell.Position, Hash: doorbell.Root})
			}
			blockWatch()
			return nil
		})
	})
	followError := make(chan error, 1)
	followContext := c.newContext()
	go func() {
		followError <- consumer.Follow(followContext, client.FollowOptions{Shards: []uint32{0}}, func(context.Context, *client.Batch) error {
			blockFollow()
			return nil
		})
	}()
	blocked.Wait()

	flood := c.StartLoad(c.GetShardPrefix(0), 64)
	flood.WaitForWrites(100)
	midRoot := c.ListRoots()[0]
	c.PutKeys("gap/", 2000, 16)
	waitForExpiry(c, 0, oldRoots[0].Cursor)
	waitForExpiry(c, 0, midRoot.Cursor)
	flood.Stop()

	close(resume)
	subscriber.VerifyConvergence(time.Now())
	require.ErrorIs(t, <-followError, client.ErrResnapshotRequired)
}

func TestScenarioResumeDuplicate(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 2})
	var cutter connectionCutter
	consumer := c.NewClient(cutter.getDialOption())
	subscribers := []*Subscriber{c.StartWatch(consumer), c.StartFollow(consumer, nil, nil)}
	var last doorbellEvent
	for round := range 6 {
		c.WriteEveryShard()
		for _, subscriber := range subscribers {
			subscriber.WaitForModel()
		}
		cutter.cutConnections()

		// Each HTTP stream goes to another node. The first ends just after a doorbell.
		expected := c.ListRoots()[0]
		readEvents(c, round%3, last.Cursor, func(event doorbellEvent) bool {
			if event.Cursor != "" {
				position := wire.Position{Epoch: event.Epoch, Generation: event.Generation}
				require.True(t, last.Cursor == "" || position.Compare(wire.Position{Epoch: last.Epoch, Generation: last.Generation}) > 0, "%v follows %v", event, last)
				require.Equal(t, last.Root, event.PriorRoot)
				last = event
			}
			return last.Root != expected.Root.String()
		})
		heartbeatCount := 0
		readEvents(c, (round+1)%3, last.Cursor, func(event doorbellEvent) bool {
			require.Empty(t, event.Cursor, "a doorbell was repeated")
			heartbeatCount++
			return heartbeatCount < 2
		})
		cutter.cutConnections()

		if round%2 == 1 {
			leader, _ := c.FindRoles(0)
			c.StartNodes(leader)
			c.WaitUntilHealthy()
		}
	}
	c.WriteEveryShard()
	for _, subscriber := range subscribers {
		subscriber.WaitForModel()
	}
}

// startSubscribers returns enough subscribers that every node is likely to relay for one.
func startSubscribers(c *Cluster) (subscribers []*Subscriber) {
	for range 4 {
		subscribers = append(subscribers, c.StartWatch(c.NewClient()), c.StartFollow(c.NewClient(), nil, nil))
	}
	for _, subscriber := range subscribers {
		subscriber.WaitForModel()
	}
	return subscribers
}

func verifyConvergence(subscribers []*Subscriber, healedAt time.Time) {
	for _, subscriber := range subscribers {
		subscriber.VerifyConvergence(healedAt)
	}
}

func waitUntilStale(t *testing.T, subscriber *Subscriber, shard uint32) {
	t.Helper()
	WaitUntil(t, Timeout, func() error {
		if !subscriber.IsStale(shard) {
			return fmt.Errorf("shard %d is not reported stale", shard)
		}
		return nil
	})
}

func TestScenarioIsolatedReplica(t *testing.T) {
	t.Parallel()
	t.Run("from_peers", func(t *testing.T) {
		c := startParallel(t, localcluster.Config{ShardCount: 3, Proxies: true})
		subscribers := startSubscribers(c)
		for index, node := range c.Nodes() {
			pinned := c.StartStoreWatch(node.GRPCAddress)
			pinned.WaitForModel()
			c.Network.Partition([]int{index}, c.ListOtherNodes(index))
			c.WriteEveryShard()
			// The Go client moves to another relay; a stream that cannot move reports staleness.
			for _, subscriber := range subscribers {
				subscriber.WaitForModel()
			}
			waitUntilStale(t, pinned, 0)
			c.Network.Heal()
			pinned.VerifyConvergence(time.Now())
			c.WaitUntilHealthy()
		}
	})
	t.Run("from_subscriber", func(t *testing.T) {
		c := startParallel(t, localcluster.Config{ShardCount: 3, Proxies: true})
		subscribers := startSubscribers(c)
		c.Network.Partition([]int{localcluster.Clients}, c.ListOtherNodes(-1))
		for shard := range uint32(3) {
			key, value := c.GetShardPrefix(shard), NewValue(16)
			_, err := rootdiffv1.NewStoreClient(c.GetConnection(0)).Put(c.newContext(), &rootdiffv1.PutRequest{Key: []byte(key), Value: value})
			require.NoError(t, err)
			c.Model.Record(key, value)
		}
		waitUntilStale(t, subscribers[0], 0)
		time.Sleep(5 * time.Second)
		c.Network.Heal()
		verifyConvergence(subscribers, time.Now())
	})
}

// The partition outlasts every backoff limit. test/netns has the five-minute form with dropped packets.
func TestScenarioLongOutageBackoff(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 6, Proxies: true})
	subscribers := append(startSubscribers(c), c.StartStoreWatch(c.Nodes()[0].ListenAddress))
	load := c.StartLoad("", 64)
	load.WaitForWrites(100)
	c.Network.Isolate(0)
	time.Sleep(20 * time.Second)
	load.WaitForWrites(100)
	load.Stop()
	c.Network.Heal()
	verifyConvergence(subscribers, time.Now())
	c.VerifyReplicas()
}

func TestLeaderDiesBetweenAcknowledgementAndDoorbell(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 1})
	subscribers := startSubscribers(c)
	// The last write of a burst comes within the publish interval, so the leader has not published it.
	// A stopped process, unlike a killed one, gives its peers no connection reset.
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGKILL} {
		leader, _ := c.FindRoles(0)
		for index := range 5 {
			c.Put(fmt.Sprint("key/", index), NewValue(16))
		}
		if signal == syscall.SIGKILL {
			c.Kill(leader)
		} else {
			require.NoError(t, c.Pause(leader))
		}
		failedAt := time.Now()
		for _, subscriber := range subscribers {
			subscriber.WaitForModel()
		}
		for index := 0; index < len(subscribers); index += 2 {
			subscribers[index].VerifyConvergence(failedAt)
		}
		c.StartNodes(leader)
		c.WaitUntilHealthy()
	}
}

func TestScenarioNeverReadingSubscriber(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 256})
	healthy := c.StartWatch(c.NewClient())
	healthy.WaitForModel()
	node := c.Nodes()[0]
	// The smallest flow-control window. The transport still answers pings, so the connection stays alive.
	smallWindow := grpc.WithStaticStreamWindowSize(64 << 10)
	frames, err := rootdiffv1.NewReplicaClient(c.Dial(node.ListenAddress, smallWindow)).WatchFrames(c.AddClusterID(t.Context()), &rootdiffv1.WatchFramesRequest{})
	require.NoError(t, err)
	doorbells, err := rootdiffv1.NewStoreClient(c.Dial(node.ListenAddress, smallWindow)).Watch(t.Context(), &rootdiffv1.WatchRequest{})
	require.NoError(t, err)
	events, err := net.Dial("tcp", node.HTTPAddress)
	require.NoError(t, err)
	defer events.Close()
	_, err = fmt.Fprintf(events, "GET /v1/watch HTTP/1.1\r\nHost: %s\r\n\r\n", node.HTTPAddress)
	require.NoError(t, err)

	// countHandlers counts the goroutines that serve the stalled subscribers, which hold their memory.
	countHandlers := func() int {
		stacks, err := node.Fetch(t.Context(), "/debug/pprof/goroutine?debug=2")
		require.NoError(t, err)
		return strings.Count(string(stacks), "client.(*Client).Watch(")
	}
	WaitUntil(t, Timeout, func() error {
		if count := countHandlers(); count != 2 {
			return fmt.Errorf("expected 2 gateway watches, actual %d", count)
		}
		return nil
	})
	// Every round of writes must succeed while the subscribers' buffers fill.
	WaitUntil(t, Timeout, func() error {
		c.PutKeys("key/", 1000, 8)
		if disconnects, handlers := c.ReadMetric(0, "rootdiff_slow_subscriber_disconnects_total"), countHandlers(); disconnects < 1 || handlers > 0 {
			return fmt.Errorf("%g relay disconnects, %d gateway watches remain", disconnects, handlers)
		}
		return nil
	})
	healthy.VerifyConvergence(time.Now())

	for err = nil; err == nil; {
		_, err = frames.Recv()
	}
	assert.Equal(t, apierror.SlowSubscriber, apierror.Convert(err).Code, "%v", err)
	for err = nil; err == nil; {
		_, err = doorbells.Recv()
	}
	assert.Equal(t, apierror.SlowSubscriber, apierror.Convert(err).Code, "%v", err)
	require.NoError(t, events.SetReadDeadline(time.Now().Add(Timeout)))
	_, err = io.Copy(io.Discard, events)
	assert.NotErrorIs(t, err, os.ErrDeadlineExceeded, "the HTTP connection is still open")
}

func TestScenarioCallbackWriteBack(t *testing.T) {
	t.Parallel()
	// follow calls handle with each change of the keys with prefix, in its own client.
	follow := func(c *Cluster, prefix string, handle func(context.Context, *client.Client, *client.Change) error) {
		consumer := c.NewClient()
		c.RunInBackground(func(ctx context.Context) error {
			return consumer.FollowChanges(ctx, client.FollowOptions{Prefixes: [][]byte{[]byte(prefix)}}, func(ctx context.Context, _ uint32, change *client.Change) error {
				return handle(ctx, consumer, change)
			}, nil)
		})
	}
	t.Run("same_value", func(t *testing.T) {
		c := startParallel(t, localcluster.Config{ShardCount: 1})
		subscriber, results := c.StartWatch(c.NewClient()), make(chan client.WriteResult, 100)
		follow(c, "parcel/", func(ctx context.Context, consumer *client.Client, change *client.Change) error {
			result, err := consumer.Put(ctx, change.Key, change.Value)
			results <- result
			return err
		})
		written := c.Put("parcel/1", NewValue(16))
		select {
		case result := <-results:
			require.Equal(t, client.WriteResult{Position: written.Position}, result)
		case <-time.After(Timeout):
			t.Fatal("the write-back did not return")
		}
		time.Sleep(ConvergenceBound)
		roots := subscriber.ListRoots(0)
		assert.Equal(t, written.Position, roots[len(roots)-1].Position)
		assert.Empty(t, results, "the unchanged write was delivered")
	})
	t.Run("two_consumers_on_a_busy_shard", func(t *testing.T) {
		c := startParallel(t, localcluster.Config{ShardCount: 1})
		load := c.StartLoad("a/outside/", 32)
		var writeBackCount atomic.Int64
		refusals := make(chan error, 100)
		for source, destination := range map[string]string{"a/": "b/", "b/": "a/"} {
			follow(c, source, func(ctx context.Context, consumer *client.Client, change *client.Change) error {
				if string(change.Key) != source+"loop" {
					return nil
				}
				if _, err := consumer.Put(ctx, []byte(destination+"loop"), NewValue(16)); err != nil {
					refusals <- err
				} else {
					writeBackCount.Add(1)
				}
				return nil
			})
		}
		c.Put("a/loop", NewValue(16))
		select {
		case err := <-refusals:
			require.ErrorIs(t, err, client.ErrWriteLoop)
		case <-time.After(Timeout):
			t.Fatalf("the loop has not ended after %d write-backs", writeBackCount.Load())
		}
		load.WaitForWrites(200)
		assert.EqualValues(t, wire.MaxDepth, writeBackCount.Load())
	})
}
