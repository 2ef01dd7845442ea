package catchup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

const valueBytes = 1000

// testShard is a replica on a real store. It stands for every shard of its service.
type testShard struct {
	t         testing.TB
	service   *Service
	store     *history.Store
	random    *rand.ChaCha8
	clockMs   uint64
	ageMs     uint64
	retention wire.RetentionPolicy
	// isCutOff fails ReadCurrentRoot. catchUp, if set, runs while a request waits for a position.
	isCutOff, failsReads              atomic.Bool
	controller                        admission.Controller
	catchUp                           func()
	confirmationDelay                 time.Duration
	confirmationCount, readErrorCount atomic.Int64
}

func (s *testShard) GetStore() *history.Store           { return s.store }
func (s *testShard) GetRetention() wire.RetentionPolicy { return s.retention }
func (s *testShard) GetRecoveryGeneration() uint64      { return 0 }
func (s *testShard) GetAgeMs(uint64) (uint64, bool)     { return s.ageMs, s.ageMs > 0 }
func (s *testShard) GetClockMs() uint64                 { return s.clockMs }
func (s *testShard) ReportReadError(error)              { s.readErrorCount.Add(1) }

func (s *testShard) AwaitPosition(position wire.Position, _ time.Duration, done func(error)) {
	if s.catchUp != nil {
		s.catchUp()
	}
	if position.Compare(s.store.GetCurrentRoot().Position) > 0 {
		done(apierror.New(apierror.Unavailable, "the replica is behind"))
		return
	}
	done(nil)
}

func (s *testShard) ReadCurrentRoot(done func(wire.Root, error)) {
	s.confirmationCount.Add(1)
	if s.isCutOff.Load() {
		done(wire.Root{}, apierror.New(apierror.Unavailable, "the shard has no leader"))
		return
	}
	if s.confirmationDelay > 0 {
		time.AfterFunc(s.confirmationDelay, func() { done(s.store.GetCurrentRoot(), nil) })
		return
	}
	done(s.store.GetCurrentRoot(), nil)
}

func newTestShard(t testing.TB, config Config) *testShard {
	s := &testShard{t: t, retention: wire.RetentionPolicy{Period: 24 * time.Hour}, random: rand.NewChaCha8([32]byte{1})}
	filesystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if s.failsReads.Load() && operation.Kind == errorfs.OpFileReadAt {
			return errors.New("injected read failure")
		}
		return nil
	}))
	environment := history.NewEnvironment(history.Config{FS: filesystem})
	var err error
	s.store, _, err = environment.Open("/shard")
	require.NoError(t, err)
	config.CacheBytes, config.MaxUndeliveredBytes = cmp.Or(config.CacheBytes, 64<<20), cmp.Or(config.MaxUndeliveredBytes, 256<<20)
	config.Logger = slog.New(slog.DiscardHandler)
	config.GetShard = func(uint32) (Shard, error) { return s, nil }
	config.GetMinimumDepth = func(uint32, uint64) uint8 { return 0 }
	config.Scheduler = admission.NewScheduler(t.Context(), &s.controller, 8, nil)
	s.service = NewService(config)
	t.Cleanup(func() {
		s.service.Close()
		require.NoError(t, environment.Close())
	})
	return s
}

// runShard runs test in a synctest bubble, in which synctest.Wait returns once the service is idle.
func runShard(t *testing.T, config Config, test func(*testing.T, *testShard)) {
	virtualtime.RunTest(t, func(t *testing.T) { test(t, newTestShard(t, config)) })
}

func formatKey(index int) []byte { return fmt.Appendf(nil, "key/%05d", index) }

// publishKeys rewrites keyCount keys and publishes a root entryCount log entries and 1 s later.
func (s *testShard) publishKeys(keyCount int, entryCount uint64) *rootdiffv1.Root {
	value := make([]byte, valueBytes)
	for index := range keyCount {
		_, _ = s.random.Read(value)
		_, err := s.store.Put(formatKey(index), value, 0)
		require.NoError(s.t, err)
	}
	s.clockMs += 1000
	root, _, err := s.store.Publish(wire.Position{Epoch: 1, Generation: s.store.GetCurrentRoot().Generation + entryCount}, s.clockMs)
	require.NoError(s.t, err)
	return root.ToProto()
}

type testConsumer struct {
	*Consumer
	results chan Result
}

func (s *testShard) openConsumer() testConsumer {
	results := make(chan Result, 64)
	return testConsumer{s.service.OpenConsumer(func(_ uint64, result Result) { results <- result }), results}
}

func (c testConsumer) readPage(request *rootdiffv1.PageRead) Result {
	c.Submit([]*rootdiffv1.PageRead{request})
	result := <-c.results
	defer c.Release(result)
	return proto.CloneOf(result)
}

// requireDiff reads all pages and checks that they hold exactly the first keyCount keys.
func (c testConsumer) requireDiff(t *testing.T, request *rootdiffv1.PageRead, keyCount int) (pageCount int) {
	index := 0
	for isDone := false; !isDone; pageCount++ {
		result := c.readPage(request)
		require.Nil(t, result.Error)
		require.LessOrEqual(t, len(result.Changes), wire.RangeBytes+2*valueBytes)
		var change wire.Change
		for reader := wire.NewChangeReader(result.Changes); reader.Next(&change); index++ {
			require.True(t, bytes.Equal(formatKey(index), change.Key), "change %d has key %q", index, change.Key)
		}
		request, isDone = proto.CloneOf(request), result.Done
		request.AfterKey = result.LastKey
	}
	require.Equal(t, keyCount, index)
	return pageCount
}

func requireCode(t *testing.T, expected apierror.Code, result Result) {
	t.Helper()
	require.Equal(t, string(expected), result.Error.GetCode(), result.Error.GetMessage())
	require.Empty(t, result.Changes)
	require.False(t, result.Done)
}

func TestLivePageIsAnsweredInsideSubmit(t *testing.T) {
	runShard(t, Config{}, func(t *testing.T, s *testShard) {
		from, to := s.publishKeys(5, 1), s.publishKeys(3, 1)
		s.clockMs += 70
		consumer := s.openConsumer()
		consumer.Submit([]*rootdiffv1.PageRead{{Id: 9, From: from, To: to, Prefixes: [][]byte{formatKey(2), formatKey(1), formatKey(2)}}})
		require.Len(t, consumer.results, 1)
		result := <-consumer.results
		require.Equal(t, []uint64{9, 2, 70}, []uint64{result.Id, uint64(result.ChangeCount), result.FromAgeMs})
		require.Zero(t, s.confirmationCount.Load())
	})
}

func TestOldRootIsBulkEvenIfFewEntriesFollowIt(t *testing.T) {
	runShard(t, Config{}, func(t *testing.T, s *testShard) {
		request := &rootdiffv1.PageRead{From: s.publishKeys(5, 1), To: s.publishKeys(5, 100)}
		consumer := s.openConsumer()
		consumer.readPage(request)
		s.clockMs += maxLiveAgeMs + 1
		consumer.readPage(request)
		stats := s.service.Stats()
		require.Equal(t, []uint64{1, 1}, []uint64{stats.LivePages, stats.BulkPages})
	})
}

func TestUnsetAndBareRootsAreResolved(t *testing.T) {
	runShard(t, Config{}, func(t *testing.T, s *testShard) {
		first, second, third := s.publishKeys(5, 1), s.publishKeys(3, 1), s.publishKeys(4, 1)
		consumer := s.openConsumer()
		result := consumer.readPage(&rootdiffv1.PageRead{From: first})
		require.True(t, proto.Equal(third, result.To))
		require.EqualValues(t, 4, result.ChangeCount)

		bareFirst, bareSecond := &rootdiffv1.Root{Hash: first.Hash}, &rootdiffv1.Root{Hash: second.Hash}
		result = consumer.readPage(&rootdiffv1.PageRead{From: bareFirst, FromIsBare: true, To: bareSecond, ToIsBare: true})
		require.True(t, proto.Equal(first, result.From) && proto.Equal(second, result.To))
		require.EqualValues(t, 3, result.ChangeCount)
	})
}

func TestBadRootsAreRefused(t *testing.T) {
	runShard(t, Config{}, func(t *testing.T, s *testShard) {
		expired, older, newer := s.publishKeys(2, 1), s.publishKeys(2, 1), s.publishKeys(2, 1)
		requireCode(t, apierror.InvalidArgument, s.openConsumer().readPage(&rootdiffv1.PageRead{From: newer, FromIsBare: true, To: older}))
		s.store.SetHorizon(s.clockMs - 1)
		invented := &rootdiffv1.Root{Epoch: older.Epoch, Generation: older.Generation, Hash: make([]byte, 32)}
		future := &rootdiffv1.Root{Epoch: 1, Generation: 99, Hash: newer.Hash}
		consumer := s.openConsumer()
		for _, request := range []*rootdiffv1.PageRead{
			{From: expired, To: newer}, {From: invented, To: newer}, {From: invented, FromIsBare: true, To: newer},
			{From: future}, {From: older, To: future}, {To: invented}, {To: invented, ToIsBare: true},
			// The same contents may have occurred in the expired history.
			{From: newer, FromIsBare: true, To: older},
		} {
			s.isCutOff.Store(true)
			requireCode(t, apierror.Unavailable, consumer.readPage(request))
			s.isCutOff.Store(false)
			requireCode(t, apierror.Resnapshot, consumer.readPage(request))
		}
		for _, request := range []*rootdiffv1.PageRead{
			{From: newer, To: older}, {From: newer, To: older, ToIsBare: true}, {From: &rootdiffv1.Root{}},
		} {
			requireCode(t, apierror.InvalidArgument, consumer.readPage(request))
		}
		requireCode(t, apierror.TooLarge, consumer.readPage(&rootdiffv1.PageRead{AfterKey: make([]byte, wire.MaxKeyBytes+1)}))
		require.Zero(t, consumer.pendingBytes+consumer.runningCount)
	})
}

func TestScenarioLaggingFollower(t *testing.T) {
	runShard(t, Config{}, func(t *testing.T, follower *testShard) {
		leader := newTestShard(t, Config{})
		from, to := leader.publishKeys(5, 1), leader.publishKeys(3, 1)
		follower.publishKeys(5, 1)
		follower.isCutOff.Store(true)
		consumer := follower.openConsumer()
		for _, request := range []*rootdiffv1.PageRead{{From: from, To: to}, {From: to}, {From: to, FromIsBare: true}} {
			requireCode(t, apierror.Unavailable, consumer.readPage(request))
		}
		requireCode(t, apierror.InvalidArgument, consumer.readPage(&rootdiffv1.PageRead{From: to, To: from}))

		follower.catchUp = func() { follower.publishKeys(3, 1) }
		consumer.requireDiff(t, &rootdiffv1.PageRead{From: from, To: to}, 3)
	})
}

func TestReplicaThatIsCatchingUpRefusesATargetThatItLacks(t *testing.T) {
	runShard(t, Config{}, func(t *testing.T, follower *testShard) {
		leader := newTestShard(t, Config{})
		from, to := leader.publishKeys(5, 1), leader.publishKeys(3, 1)
		follower.publishKeys(5, 1)
		follower.confirmationDelay = 3 * time.Second
		consumer, start := follower.openConsumer(), time.Now()
		requireCode(t, apierror.Unavailable, consumer.readPage(&rootdiffv1.PageRead{From: from, To: to}))
		require.Equal(t, confirmationTimeout, time.Since(start))
		time.Sleep(2 * follower.confirmationDelay)
		require.Empty(t, consumer.results, "the late confirmation must not answer the request again")
		require.Zero(t, consumer.pendingBytes)
	})
}

func TestIdenticalPagesAreReadOnce(t *testing.T) {
	runShard(t, Config{}, func(t *testing.T, s *testShard) {
		from, to := s.publishKeys(1, 1), s.publishKeys(3000, 10_000)
		request := &rootdiffv1.PageRead{From: from, To: to}
		first := s.openConsumer()
		pageCount := first.requireDiff(t, request, 3000)
		synctest.Wait()
		before := s.service.Stats()
		for range 4 {
			s.openConsumer().requireDiff(t, request, 3000)
		}
		synctest.Wait()
		after := s.service.Stats()
		require.NotZero(t, before.ChangeEntriesRead+before.NodesRead)
		require.Equal(t, before.ChangeEntriesRead+before.NodesRead, after.ChangeEntriesRead+after.NodesRead)
		require.EqualValues(t, 4*pageCount, after.SharedPages-before.SharedPages)
		require.Less(t, len(first.readPage(&rootdiffv1.PageRead{From: from, To: to, KeysOnly: true}).Changes), 3000*100)

		s.store.SetHorizon(s.clockMs + 1)
		time.Sleep(longDiffLifetime + pageLifetime + time.Millisecond)
		requireCode(t, apierror.Resnapshot, first.readPage(request))
		require.Zero(t, s.service.Stats().CacheBytes)
	})
}

func TestCacheStaysWithinItsBudget(t *testing.T) {
	runShard(t, Config{CacheBytes: 2 << 20}, func(t *testing.T, s *testShard) {
		s.openConsumer().requireDiff(t, &rootdiffv1.PageRead{To: s.publishKeys(5000, 1)}, 5000)
		require.LessOrEqual(t, s.service.Stats().CacheBytes, int64(2<<20))
	})
}

func TestReadFailureIsAnError(t *testing.T) {
	runShard(t, Config{}, func(t *testing.T, s *testShard) {
		request := &rootdiffv1.PageRead{To: s.publishKeys(500, 1)}
		s.store.Flush(nil, func(error) {})
		time.Sleep(time.Minute)
		s.failsReads.Store(true)
		consumer := s.openConsumer()
		requireCode(t, apierror.Unavailable, consumer.readPage(request))
		require.EqualValues(t, 1, s.readErrorCount.Load())
		s.failsReads.Store(false)
		consumer.requireDiff(t, request, 500)
	})
}

func TestScenarioDiffSlotHog(t *testing.T) {
	const budgetBytes, hogCount = 16 << 20, 3000
	runShard(t, Config{MaxUndeliveredBytes: budgetBytes}, func(t *testing.T, s *testShard) {
		from, to := s.publishKeys(2000, 1), s.publishKeys(3, 1)
		var hogs []testConsumer
		for index := range hogCount {
			var requests []*rootdiffv1.PageRead
			for shard := range max(4, 512>>index) {
				requests = append(requests, &rootdiffv1.PageRead{Shard: uint32(shard), To: to})
			}
			hogs = append(hogs, s.openConsumer())
			hogs[index].Submit(requests)
		}
		healthy := s.openConsumer()
		healthy.requireDiff(t, &rootdiffv1.PageRead{From: from, To: to}, 3)
		time.Sleep(time.Second) // Workers stay occupied for the cost of sending.
		stats := s.service.Stats()
		require.NotZero(t, stats.QueuedRequestCount)
		require.False(t, s.service.config.Scheduler.HasBacklog(bulk), "a consumer that does not read waits for no worker")
		require.Zero(t, s.service.reservedBytes, "a consumer that does not read holds no worker")
		require.Less(t, stats.UndeliveredBytes, int64(2*budgetBytes+hogCount*2*smallPageBytes))
		healthy.requireDiff(t, &rootdiffv1.PageRead{To: to}, 2000)

		for _, hog := range hogs {
			hog.Close()
		}
		stats = s.service.Stats()
		require.Equal(t, []int{1, 0, 0}, []int{stats.ConsumerCount, stats.QueuedRequestCount, int(stats.UndeliveredBytes)})
		require.LessOrEqual(t, healthy.requireDiff(t, &rootdiffv1.PageRead{To: to}, 2000), 3)
	})
}

func TestTooManyRequestsAreOverloaded(t *testing.T) {
	runShard(t, Config{}, func(t *testing.T, s *testShard) {
		request := &rootdiffv1.PageRead{To: s.publishKeys(1100, 1)}
		var overloadedCount atomic.Int64
		consumer := s.service.OpenConsumer(func(_ uint64, result Result) {
			if result.Error.GetCode() == string(apierror.Overloaded) {
				overloadedCount.Add(1)
			}
		})
		for range maxConsumerBytes / admission.MessageOverheadBytes {
			consumer.Submit([]*rootdiffv1.PageRead{request})
		}
		synctest.Wait()
		require.NotZero(t, overloadedCount.Load())
		require.LessOrEqual(t, s.service.Stats().UndeliveredBytes, int64(maxConsumerBytes+wire.RangeBytes))
	})
}

func TestBulkWorkIsSharedFairlyAndYieldsToCommits(t *testing.T) {
	runShard(t, Config{}, func(t *testing.T, s *testShard) {
		request := &rootdiffv1.PageRead{To: s.publishKeys(1000, 1)}
		var greedy *Consumer
		var greedyPageCount atomic.Int64
		greedy = s.service.OpenConsumer(func(_ uint64, result Result) {
			greedyPageCount.Add(1)
			greedy.Release(result)
		})
		modest := s.openConsumer()
		modest.readPage(request)
		for range 500 {
			time.Sleep(time.Millisecond)
			s.controller.Observe(time.Now(), admission.CommitStage, time.Second)
		}
		scheduler := s.service.config.Scheduler
		require.LessOrEqual(t, scheduler.GetCoreLimit(bulk), 1.0)

		for range 1000 {
			greedy.Submit([]*rootdiffv1.PageRead{request})
		}
		time.Sleep(20 * time.Millisecond)
		countBefore := greedyPageCount.Load()
		for range 10 {
			modest.readPage(request)
		}
		require.InDelta(t, 10, greedyPageCount.Load()-countBefore, 5)

		time.Sleep(time.Second + 20*time.Millisecond) // The signal expires after a second.
		require.EqualValues(t, 1000, greedyPageCount.Load())
		require.Greater(t, scheduler.GetCoreLimit(bulk), 1.0)
	})
}

func TestLongDiffsFromOneRootShareATarget(t *testing.T) {
	runShard(t, Config{}, func(t *testing.T, s *testShard) {
		from, earlier := s.publishKeys(50, 1), s.publishKeys(50, farDistance+1)
		consumer := s.openConsumer()
		requireTarget := func(expected *rootdiffv1.Root, isEarlier bool, request *rootdiffv1.PageRead) {
			t.Helper()
			result := consumer.readPage(request)
			require.True(t, proto.Equal(expected, result.To), "expected target %v, actual %v", expected, result.To)
			require.Equal(t, isEarlier, result.IsToEarlier)
		}
		long := &rootdiffv1.PageRead{From: from, MaxBytes: 10 * valueBytes, AcceptsEarlierTo: true}
		short := &rootdiffv1.PageRead{From: from, AcceptsEarlierTo: true}
		requireTarget(earlier, false, long)
		requireTarget(earlier, false, long)
		requireTarget(earlier, false, short)
		current := s.publishKeys(1, 1)
		requireTarget(earlier, true, long)
		requireTarget(current, false, short)
		requireTarget(current, false, &rootdiffv1.PageRead{From: from, MaxBytes: long.MaxBytes})
		time.Sleep(longDiffLifetime + time.Millisecond)
		requireTarget(current, false, long)

		s.store.SetHorizon(s.clockMs)
		requireCode(t, apierror.Resnapshot, consumer.readPage(long))
	})
}

func TestRequestForZeroRootDoesNotReadSharedTarget(t *testing.T) {
	runShard(t, Config{}, func(t *testing.T, s *testShard) {
		initial := s.store.GetCurrentRoot().ToProto()
		s.publishKeys(50, farDistance+1)
		consumer := s.openConsumer()
		require.False(t, consumer.readPage(&rootdiffv1.PageRead{From: initial, MaxBytes: 10 * valueBytes, AcceptsEarlierTo: true}).Done)
		result := consumer.readPage(&rootdiffv1.PageRead{From: initial, To: wire.Root{}.ToProto(), MaxBytes: 10 * valueBytes})
		requireCode(t, apierror.Resnapshot, result)
	})
}
