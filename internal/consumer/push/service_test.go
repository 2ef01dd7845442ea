package push

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/doorbell"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

const (
	testShardCount = 4
	settleTime     = 2 * wire.MaxEmptyPushDelay
)

// testShard holds the contents at every generation, and diffs them by brute force.
type testShard struct {
	mutex        sync.Mutex
	versions     []map[string]string
	supersededMs []uint64
	closedSlots  map[wire.SlotID]bool
	// readDelay, readError and frozenAt, the last confirmation, are faults.
	readDelay time.Duration
	readError error
	frozenAt  time.Time
}

func getClockMs() uint64 { return uint64(time.Now().UnixMilli()) }

func (s *testShard) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

func (s *testShard) ReadDiffPage(request history.DiffRequest) (page history.DiffPage, err error) {
	var delay time.Duration
	s.update(func() {
		from, to := s.versions[request.From.Generation], s.versions[request.To.Generation]
		delay, err, page.FromSupersededClockMs = s.readDelay, s.readError, s.supersededMs[request.From.Generation]
		keys := slices.AppendSeq(slices.Collect(maps.Keys(from)), maps.Keys(to))
		slices.Sort(keys)
		for _, key := range slices.Compact(keys) {
			if from[key] == to[key] || !keyspace.MatchesKey(request.Prefixes, []byte(key)) {
				continue
			}
			change := wire.Change{Kind: wire.ChangeUpdate, Key: []byte(key), Value: []byte(to[key])}
			if request.OldValues {
				change.OldValue = []byte(from[key])
			}
			page.Changes = wire.AppendChange(page.Changes, change)
		}
		page.Done = len(page.Changes) <= request.MaxBytes
	})
	time.Sleep(delay)
	return page, err
}

type testNode struct {
	rootdiffv1.UnimplementedPushServer
	t         *testing.T
	service   *Service
	slots     *doorbell.Slots
	shards    [testShardCount]testShard
	principal auth.Principal
	listener  *bufconn.Listener
}

type principalStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s principalStream) Context() context.Context { return s.ctx }

func (n *testNode) PushChanges(stream grpc.BidiStreamingServer[rootdiffv1.PushRequests, rootdiffv1.Pushes]) error {
	return n.service.ServeStream(principalStream{stream, auth.WithPrincipal(stream.Context(), n.principal)}, testShardCount)
}

func runNode(t *testing.T, test func(*testing.T, *testNode)) {
	virtualtime.RunTest(t, func(t *testing.T) {
		n := &testNode{t: t, slots: doorbell.NewSlots(testShardCount), principal: auth.Unrestricted, listener: bufconn.Listen(64 << 10)}
		n.service = NewService(Config{
			Slots:  n.slots,
			Budget: admission.NewBudget(admission.BudgetConfig{LimitBytes: 1 << 30, FindConnection: func(_, _ net.Addr) net.Conn { return nil }}),
			GetReplica: func(index uint32) (Replica, error) {
				shard := &n.shards[index]
				replica := Replica{Store: shard, Slots: shard, ClockMs: getClockMs(), ConfirmedAt: time.Now()}
				shard.update(func() {
					if !shard.frozenAt.IsZero() {
						replica.ConfirmedAt = shard.frozenAt
					}
				})
				return replica, nil
			},
		})
		for index := range uint32(testShardCount) {
			n.shards[index].versions, n.shards[index].supersededMs = []map[string]string{{}}, []uint64{0}
			n.slots.Publish(index, wire.Root{}, 0)
		}
		server := grpc.NewServer(rpc.NewServerOptions()...)
		rootdiffv1.RegisterPushServer(server, n)
		go func() { _ = server.Serve(n.listener) }()
		t.Cleanup(func() {
			server.Stop()
			n.service.Close()
			time.Sleep(time.Second) // The budget's timer ends.
		})
		test(t, n)
	})
}

func makeRoot(generation int) wire.Root {
	return wire.Root{Position: wire.Position{Generation: uint64(generation)}}
}

// publishValue sets key, or deletes it if value is empty.
func (n *testNode) publishValue(index uint32, key, value string, depth uint8) {
	shard := &n.shards[index]
	shard.update(func() {
		last := len(shard.versions) - 1
		contents := maps.Clone(shard.versions[last])
		contents[key], shard.supersededMs[last] = value, getClockMs()
		shard.versions, shard.supersededMs = append(shard.versions, contents), append(shard.supersededMs, 0)
		n.slots.Publish(index, makeRoot(last+1), depth)
	})
}

// testCopy applies the pushes of one subscription, and compares the result with the shard after each.
type testCopy struct {
	request    *rootdiffv1.PushSubscription
	contents   map[string]string
	generation uint64
	depth      uint8
	pushCount  int
	isEnded    bool
}

type testConsumer struct {
	slot   wire.SlotID
	node   *testNode
	stream grpc.BidiStreamingClient[rootdiffv1.PushRequests, rootdiffv1.Pushes]

	mutex        sync.Mutex
	copies       []*testCopy
	messageCount int
	err          error
}

func (n *testNode) openStream() *testConsumer {
	pool := rpc.NewPool(rpc.WithDialer(func(ctx context.Context, _ string) (net.Conn, error) { return n.listener.DialContext(ctx) }))
	n.t.Cleanup(pool.Close)
	connection, err := pool.Get("node")
	require.NoError(n.t, err)
	stream, err := rootdiffv1.NewPushClient(connection).PushChanges(n.t.Context())
	require.NoError(n.t, err)
	return &testConsumer{node: n, stream: stream}
}

func (n *testNode) startConsumer() *testConsumer {
	c := n.openStream()
	go c.receivePushes()
	return c
}

func (n *testNode) copyContents(request *rootdiffv1.PushSubscription, generation uint64) (contents map[string]string) {
	shard := &n.shards[request.Shard]
	shard.update(func() { contents = maps.Clone(shard.versions[generation]) })
	maps.DeleteFunc(contents, func(key, value string) bool {
		return value == "" || !keyspace.MatchesKey(request.Prefixes, []byte(key))
	})
	return contents
}

func (c *testConsumer) subscribe(shard uint32, generation int, oldValues bool, prefixes ...string) *testCopy {
	request := &rootdiffv1.PushSubscription{Shard: shard, From: makeRoot(generation).ToProto(), OldValues: oldValues,
		SlotNameHash: c.slot.NameHash, SlotNumber: c.slot.Number}
	for _, prefix := range prefixes {
		request.Prefixes = append(request.Prefixes, []byte(prefix))
	}
	added := &testCopy{request: request, generation: uint64(generation), contents: c.node.copyContents(request, uint64(generation))}
	c.mutex.Lock()
	request.Id, c.copies = uint64(len(c.copies)), append(c.copies, added)
	c.mutex.Unlock()
	require.NoError(c.node.t, c.stream.Send(&rootdiffv1.PushRequests{Subscriptions: []*rootdiffv1.PushSubscription{request}}))
	synctest.Wait()
	return added
}

func (c *testConsumer) receivePushes() {
	for c.getError() == nil {
		message, err := c.stream.Recv()
		c.mutex.Lock()
		for decoder := wire.NewDecoder(message.GetPushes()); err == nil && decoder.Len() > 0; {
			push := decoder.ReadPush()
			err = errors.Join(decoder.Err(), c.applyPush(c.copies[push.SubscriptionID], &push))
		}
		c.err, c.messageCount = err, c.messageCount+1
		c.mutex.Unlock()
	}
}

func (c *testConsumer) getError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.err
}

func (c *testConsumer) applyPush(target *testCopy, push *wire.Push) error {
	if target.isEnded || !push.IsEnd && push.FromGeneration != target.generation {
		return fmt.Errorf("push %+v does not continue %+v", push, target)
	}
	if push.IsEnd {
		target.isEnded = true
		return nil
	}
	var change wire.Change
	for reader := wire.NewChangeReader(push.Changes); reader.Next(&change); push.ChangeCount-- {
		key, expectedOldValue := string(change.Key), ""
		if target.request.OldValues {
			expectedOldValue = target.contents[key]
		}
		if target.contents[key] == string(change.Value) || string(change.OldValue) != expectedOldValue {
			return fmt.Errorf("change %+v does not apply to the value %q", change, target.contents[key])
		}
		target.contents[key] = string(change.Value)
	}
	maps.DeleteFunc(target.contents, func(_, value string) bool { return value == "" })
	target.generation, target.depth, target.pushCount = push.To.Generation, push.Depth, target.pushCount+1
	if expected := c.node.copyContents(target.request, target.generation); push.ChangeCount != 0 || !maps.Equal(expected, target.contents) {
		return fmt.Errorf("generation %d: expected %v, actual %v, %d changes missing", target.generation, expected, target.contents, push.ChangeCount)
	}
	return nil
}

// waitAndVerify lets duration pass. The copies may then be read until the next wait.
func (c *testConsumer) waitAndVerify(duration time.Duration) {
	c.node.t.Helper()
	require.NoError(c.node.t, c.getError()) // The lock orders the earlier reads.
	time.Sleep(duration)
	synctest.Wait()
	require.NoError(c.node.t, c.getError())
}

func TestPushesEqualBruteForceDiffs(t *testing.T) {
	for seed := range uint64(5) {
		runNode(t, func(t *testing.T, n *testNode) {
			random := rand.New(rand.NewPCG(seed, 0))
			drawKey := func(length int) (key string) {
				for range length {
					key += []string{"a", "b", "\xff"}[random.IntN(3)]
				}
				return key
			}
			consumers, generations := []*testConsumer{n.startConsumer(), n.startConsumer(), n.startConsumer()}, [testShardCount]int{}
			for range 1000 {
				shard := random.Uint32N(testShardCount)
				if random.IntN(8) > 0 {
					n.publishValue(shard, drawKey(1+random.IntN(3)), []string{"", "1", "2"}[random.IntN(3)], 0)
					generations[shard]++
					time.Sleep(time.Duration(random.IntN(3)) * time.Millisecond)
					continue
				}
				var prefixes []string
				for range random.IntN(3) {
					prefixes = append(prefixes, drawKey(random.IntN(4)))
				}
				consumers[random.IntN(3)].subscribe(shard, max(0, generations[shard]-random.IntN(4)), random.IntN(2) == 0, prefixes...)
			}
			for _, c := range consumers {
				c.waitAndVerify(settleTime)
				for _, actual := range c.copies {
					require.EqualValues(t, generations[actual.request.Shard], actual.generation, "seed %d", seed)
				}
			}
		})
	}
}

func TestBusyNodeReadsEachShardOnceAndSendsOneMessagePerTick(t *testing.T) {
	const consumerCount, tickCount = 150, 10
	runNode(t, func(t *testing.T, n *testNode) {
		var consumers []*testConsumer
		for index := range consumerCount {
			consumers = append(consumers, n.startConsumer())
			for shard := range uint32(testShardCount) {
				consumers[index].subscribe(shard, 0, false, "shared", fmt.Sprint(index, "/"))
			}
		}
		for step := range tickCount * 10 {
			for shard := range uint32(testShardCount) {
				n.publishValue(shard, "shared", fmt.Sprint(step), 0)
			}
			time.Sleep(admission.FrameCadence.Busy / 10)
		}
		for _, c := range consumers {
			c.waitAndVerify(admission.FrameCadence.Busy / consumerCount)
			require.InDelta(t, tickCount, c.messageCount, 3)
		}
		require.LessOrEqual(t, n.service.Stats().ReadCount, uint64((tickCount+3)*testShardCount))
	})
}

func TestQuietNodeAddsNoDelayAndWithholdsOnlyEmptyPushes(t *testing.T) {
	runNode(t, func(t *testing.T, n *testNode) {
		c := n.startConsumer()
		matching, other := c.subscribe(0, 0, false, "a"), c.subscribe(0, 0, false, "b")
		for index, depth := range []uint8{1, 7, 3, 9} {
			n.publishValue(0, "a", fmt.Sprint(index), depth)
			c.waitAndVerify(time.Millisecond)
			require.Equal(t, []any{uint64(index + 1), depth, uint64(1)}, []any{matching.generation, matching.depth, other.generation})
		}
		c.waitAndVerify(wire.MaxEmptyPushDelay - 4*time.Millisecond)
		require.Equal(t, []any{uint64(4), uint8(3), 2}, []any{other.generation, other.depth, other.pushCount})
	})
}

func TestUnusualCasesEndOnlyTheirSubscription(t *testing.T) {
	for name, inject := range map[string]func(*testNode){
		"read error": func(n *testNode) { n.shards[0].update(func() { n.shards[0].readError = history.ErrRootNotRetained }) },
		"old confirmation": func(n *testNode) {
			n.shards[0].update(func() { n.shards[0].frozenAt = time.Now().Add(-2 * time.Second) })
		},
		"long diff":      func(n *testNode) { n.publishValue(0, "large", strings.Repeat("v", wire.MaxPushBytes), 0) },
		"very long diff": func(n *testNode) { n.publishValue(0, "large", strings.Repeat("v", maxDiffBytes), 0) },
	} {
		t.Run(name, func(t *testing.T) {
			runNode(t, func(t *testing.T, n *testNode) {
				c := n.startConsumer()
				affected, other := c.subscribe(0, 0, false), c.subscribe(1, 0, false)
				inject(n)
				n.publishValue(0, "key", "1", 0)
				n.publishValue(1, "key", "1", 0)
				c.waitAndVerify(settleTime)
				require.Equal(t, []any{true, 0, false, 1}, []any{affected.isEnded, affected.pushCount, other.isEnded, other.pushCount})
				require.Equal(t, 1, n.service.Stats().SubscriptionCount)
			})
		})
	}
}

func TestOldRootIsRefused(t *testing.T) {
	runNode(t, func(t *testing.T, n *testNode) {
		c := n.startConsumer()
		n.publishValue(0, "key", "1", 0)
		time.Sleep((maxFromAgeMs + 1) * time.Millisecond)
		refused := c.subscribe(0, 0, false)
		c.waitAndVerify(settleTime)
		require.Equal(t, []any{true, 0}, []any{refused.isEnded, refused.pushCount})
	})
}

func TestStalledReadDelaysOtherShardsByOneTick(t *testing.T) {
	runNode(t, func(t *testing.T, n *testNode) {
		c := n.startConsumer()
		stalled, other := c.subscribe(0, 0, false), c.subscribe(1, 0, false)
		n.shards[0].update(func() { n.shards[0].readDelay = 5 * time.Second })
		for index := range 20 {
			n.publishValue(0, "key", fmt.Sprint(index), 0)
			n.publishValue(1, "key", fmt.Sprint(index), 0)
			c.waitAndVerify(admission.FrameCadence.Busy + time.Millisecond)
			require.EqualValues(t, index+1, other.generation)
		}
		c.waitAndVerify(10 * time.Second)
		require.Equal(t, []any{true, 0}, []any{stalled.isEnded, stalled.pushCount}, "the confirmation has aged during the read")
	})
}

func TestStreamThatIsNotReadEndsAndDelaysNobody(t *testing.T) {
	runNode(t, func(t *testing.T, n *testNode) {
		stalled, healthy := n.openStream(), n.startConsumer()
		stalled.subscribe(0, 0, false)
		actual := healthy.subscribe(0, 0, false)
		for index := range 60 {
			n.publishValue(0, "key", fmt.Sprint(index, strings.Repeat("v", 200<<10)), 0)
			healthy.waitAndVerify(50 * time.Millisecond)
			require.EqualValues(t, index+1, actual.generation)
		}
		require.Equal(t, 1, n.service.Stats().SubscriptionCount)
		stalled.receivePushes()
		require.Equal(t, apierror.SlowSubscriber, apierror.Convert(stalled.err).Code)
	})
}

func TestFilterOutsideTheCredentialEndsTheStream(t *testing.T) {
	for _, prefixes := range [][]string{nil, {"a/", "b/"}, {"a"}} {
		runNode(t, func(t *testing.T, n *testNode) {
			n.principal = auth.Principal{Rights: auth.Read, Prefixes: [][]byte{[]byte("a/")}}
			n.publishValue(0, "b/secret", "1", 0)
			c := n.startConsumer()
			refused := c.subscribe(0, 0, false, prefixes...)
			time.Sleep(settleTime)
			require.Equal(t, apierror.PermissionDenied, apierror.Convert(c.getError()).Code)
			require.Zero(t, refused.pushCount)
		})
	}
}
