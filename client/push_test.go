package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// fakePushes is the part of a fakeCluster that pushes. Unless isEnabled, its nodes refuse that as released ones do.
type fakePushes struct {
	isEnabled bool
	// fault may change each push, and withholds it by returning false.
	fault                        func(*wire.Push) bool
	subscriptionCount, pushCount int
}

type fakePushServer struct {
	rootdiffv1.UnimplementedPushServer
	node *fakeNode
}

// PushChanges sends one push per version, so that a slow consumer falls behind.
func (s fakePushServer) PushChanges(stream grpc.BidiStreamingServer[rootdiffv1.PushRequests, rootdiffv1.Pushes]) error {
	f, subscriptions, isEnabled := s.node.cluster, map[uint64]*rootdiffv1.PushSubscription{}, false
	f.runLocked(func() { isEnabled = f.pushes.isEnabled })
	if !isEnabled {
		return s.UnimplementedPushServer.PushChanges(stream)
	}
	removeSubscription := func(id uint64) {
		if subscriptions[id] != nil {
			delete(subscriptions, id)
			f.pushes.subscriptionCount--
		}
	}
	go func() {
		for requests, err := stream.Recv(); err == nil; requests, err = stream.Recv() {
			f.runLocked(func() {
				for _, request := range requests.Subscriptions {
					subscriptions[request.Id] = request
					f.pushes.subscriptionCount++
				}
				for _, id := range requests.CancelledIds {
					removeSubscription(id)
				}
			})
		}
		f.runLocked(func() {
			for id := range subscriptions {
				removeSubscription(id)
			}
		})
	}()
	for wait.Sleep(stream.Context(), time.Millisecond) {
		var message rootdiffv1.Pushes
		f.runLocked(func() {
			for id, request := range subscriptions {
				shard, generation := f.shards[request.Shard], request.From.Generation
				if generation == shard.getCurrent().root.Generation {
					continue
				}
				next := shard.versions[generation+1]
				page, _ := shard.readPage(&rootdiffv1.PageRead{From: request.From, To: next.root.ToProto(), Prefixes: request.Prefixes})
				push := wire.Push{SubscriptionID: id, IsEnd: !page.Done, FromGeneration: generation, To: next.root, Depth: next.depth, ChangeCount: page.ChangeCount}
				if f.pushes.fault != nil && !f.pushes.fault(&push) {
					continue
				}
				message.Pushes, request.From = wire.AppendPushHeader(message.Pushes, &push, len(page.Changes)), next.root.ToProto()
				if push.IsEnd {
					removeSubscription(id)
				} else {
					message.Pushes, f.pushes.pushCount = append(message.Pushes, page.Changes...), f.pushes.pushCount+1
				}
			}
		})
		if len(message.Pushes) > 0 && stream.Send(&message) != nil {
			break
		}
	}
	return nil
}

// pushFixture follows one shard, and checks every batch against its copy and its cursor.
type pushFixture struct {
	t          *testing.T
	fake       *fakeCluster
	client     *Client
	stop       func()
	writeCount int
	// pageNodeIDs lists the nodes of all page requests. The cluster's mutex guards it.
	pageNodeIDs []uint32

	mutex      sync.Mutex
	contents   map[string]string
	cursor     Cursor
	batchCount int
	// onBatch runs first, without the mutex.
	onBatch func(*Batch) error
}

// startPushFixture returns once the follower has subscribed.
func startPushFixture(t *testing.T) *pushFixture {
	t.Parallel()
	f := &pushFixture{t: t, fake: startFakeCluster(t, 1), contents: map[string]string{}}
	f.fake.runLocked(func() {
		f.fake.pushes.isEnabled = true
		f.fake.pageFault = func(node *fakeNode, _ *rootdiffv1.PageRead) *Error {
			f.pageNodeIDs = append(f.pageNodeIDs, node.id)
			return nil
		}
	})
	f.client = f.fake.newClient(t, Config{})
	options := FollowOptions{ReuseBytes: true, OnError: func(error) {}, LoadCursors: func(context.Context) (map[uint32]Cursor, error) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return map[uint32]Cursor{0: f.cursor}, nil
	}}
	_, f.stop = runInBackground(t, func(ctx context.Context) error { return f.client.Follow(ctx, options, f.applyBatch) })
	f.waitForSubscription()
	return f
}

func (f *pushFixture) applyBatch(_ context.Context, batch *Batch) error {
	f.mutex.Lock()
	onBatch := f.onBatch
	f.mutex.Unlock()
	if onBatch != nil {
		if err := onBatch(batch); err != nil {
			return err
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	assert.Equal(f.t, f.cursor, batch.PreviousCursor)
	for _, change := range batch.Changes {
		_, found := f.contents[string(change.Key)]
		assert.Equal(f.t, change.Kind != ChangeAdd, found, "%s of %s", change.Kind, change.Key)
		f.contents[string(change.Key)] = string(change.Value)
	}
	f.cursor, f.batchCount = batch.Cursor, f.batchCount+1
	return nil
}

func (f *pushFixture) setOnBatch(onBatch func(*Batch) error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.onBatch = onBatch
}

func (f *pushFixture) writeKey() {
	f.writeCount++
	putValue(f.t, f.client, fmt.Sprint("key", f.writeCount%3), fmt.Sprint(f.writeCount))
}

func (f *pushFixture) waitForCopy() {
	f.t.Helper()
	waitUntil(f.t, "the copy is current", func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return maps.Equal(f.fake.getContents(), f.contents)
	})
}

func (f *pushFixture) getPushes() (pushes fakePushes) {
	f.fake.runLocked(func() { pushes = f.fake.pushes })
	return pushes
}

// waitForSubscription writes until a change arrives as a push.
func (f *pushFixture) waitForSubscription() {
	for earlierCount, start := f.getPushes().pushCount, time.Now(); f.getPushes().pushCount == earlierCount; time.Sleep(10 * time.Millisecond) {
		require.Less(f.t, time.Since(start), testTimeout)
		f.writeKey()
		f.waitForCopy()
	}
	f.fake.runLocked(func() { f.pageNodeIDs = nil })
}

func TestCaughtUpFollowerRequestsNoPages(t *testing.T) {
	f := startPushFixture(t)
	f.setOnBatch(func(batch *Batch) error {
		assert.True(t, batch.Done && batch.CaughtUp)
		return nil
	})
	earlierCount := f.getPushes().pushCount
	for range 20 {
		f.writeKey()
		f.waitForCopy()
	}
	require.Equal(t, earlierCount+20, f.getPushes().pushCount)
	f.fake.runLocked(func() { assert.Empty(t, f.pageNodeIDs) })
	f.stop()
	waitUntil(t, "the subscription is cancelled", func() bool { return f.getPushes().subscriptionCount == 0 })
}

func TestSlowFollowerFallsBackToOneNetDiff(t *testing.T) {
	f := startPushFixture(t)
	resume := make(chan struct{})
	f.setOnBatch(func(*Batch) error { <-resume; return nil })
	for range 30 {
		f.writeKey()
	}
	waitUntil(t, "the subscription is cancelled", func() bool { return f.getPushes().subscriptionCount == 0 })
	// Each doorbell that arrived after the handler resumed would cause a diff of its own.
	var latest wire.Root
	f.fake.runLocked(func() { latest = f.fake.shards[0].getCurrent().root })
	hub := &f.client.cluster.Load().hub
	waitUntil(t, "the last doorbell arrives", func() bool {
		hub.mutex.RLock()
		defer hub.mutex.RUnlock()
		return hub.roots[0] == latest
	})
	f.mutex.Lock()
	f.batchCount = 0
	f.mutex.Unlock()
	close(resume)
	f.waitForCopy()
	f.mutex.Lock()
	assert.LessOrEqual(t, f.batchCount, 4)
	f.mutex.Unlock()
	f.waitForSubscription()
}

func TestHandlerErrorDiscardsQueuedPushes(t *testing.T) {
	f := startPushFixture(t)
	earlierCount, resume := f.getPushes().pushCount, make(chan struct{})
	f.setOnBatch(func(*Batch) error {
		<-resume
		f.setOnBatch(nil)
		return errors.New("injected")
	})
	for range 3 {
		f.writeKey()
	}
	waitUntil(t, "the pushes are sent", func() bool { return f.getPushes().pushCount == earlierCount+3 })
	close(resume)
	f.waitForCopy()
	f.waitForSubscription()
}

func TestFaultyPushesFallBackToPages(t *testing.T) {
	for name, scenario := range map[string]struct {
		fault           func(*wire.Push) bool
		expectedNodeIDs []uint32
	}{
		"ended":           {func(push *wire.Push) bool { push.IsEnd = true; return true }, []uint32{2}},
		"not consecutive": {func(push *wire.Push) bool { push.FromGeneration++; return true }, []uint32{2}},
		// Node 2 gets only a probe.
		"withheld": {func(*wire.Push) bool { return false }, []uint32{2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startPushFixture(t)
			f.fake.runLocked(func() { f.fake.pushes.fault = scenario.fault })
			f.writeKey()
			f.waitForCopy()
			waitUntil(t, "the expected nodes got page requests", func() (isEqual bool) {
				f.fake.runLocked(func() { isEqual = slices.Equal(scenario.expectedNodeIDs, slices.Sorted(slices.Values(f.pageNodeIDs))) })
				return isEqual
			})
		})
	}
}

func TestStaleShardEndsItsSubscriptionAndRevealsASilentNode(t *testing.T) {
	f := startPushFixture(t)
	f.fake.runLocked(func() {
		for _, node := range f.fake.nodes {
			node.isStale = true
		}
		f.fake.nodes[1].isSilent = true
	})
	waitUntil(t, "the subscription is cancelled", func() bool { return f.getPushes().subscriptionCount == 0 })
	waitUntil(t, "the node is down", f.client.cluster.Load().getNode(2).isDown)
}
