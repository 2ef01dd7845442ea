package admission

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

var testCadence = Cadence{Busy: 10 * time.Millisecond, Overloaded: 40 * time.Millisecond}

// simulatedNode observes one latency per millisecond of virtual time, for each of its paths.
type simulatedNode struct {
	controller Controller
	scheduler  *Scheduler
	baselines  [2]wait.Baseline
	random     *rand.Rand
}

func runNode(t *testing.T, test func(*testing.T, *simulatedNode)) {
	virtualtime.RunTest(t, func(t *testing.T) {
		n := &simulatedNode{random: rand.New(rand.NewPCG(1, 2))}
		n.scheduler = NewScheduler(t.Context(), &n.controller, 32, nil)
		test(t, n)
	})
}

// observeFor gives each path its floor, plus exponentially distributed queueing with the mean that getDelay returns.
func (n *simulatedNode) observeFor(duration time.Duration, stage Stage, getDelay func() time.Duration, floors ...time.Duration) {
	for range duration / time.Millisecond {
		time.Sleep(time.Millisecond)
		for index, floor := range floors {
			now, latency := time.Now(), floor+time.Duration(n.random.ExpFloat64()*float64(getDelay()))
			n.controller.Observe(now, stage, n.baselines[index].Observe(time.Duration(now.UnixNano()), latency))
		}
	}
}

func newConstantDelay(delay time.Duration) func() time.Duration {
	return func() time.Duration { return delay }
}

func (n *simulatedNode) requireIdle(t *testing.T) {
	t.Helper()
	require.Equal(t, 24.0, n.scheduler.GetCoreLimit(Bulk))
	require.Equal(t, messageCost, n.controller.GetInterval(time.Now(), testCadence, 1))
	require.Equal(t, testCadence.Busy, n.controller.GetInterval(time.Now(), testCadence, ManyMessages))
}

func TestDistanceIsNotLoadEvenAfterARestart(t *testing.T) {
	for _, floor := range []time.Duration{2, 10, 20, 35, 200} {
		runNode(t, func(t *testing.T, n *simulatedNode) {
			n.requireIdle(t)
			for range 100 {
				// One shard has a quorum nearby, and the other does not.
				n.observeFor(300*time.Millisecond, CommitStage, newConstantDelay(time.Millisecond), floor*time.Millisecond, time.Millisecond)
				n.requireIdle(t)
			}
		})
	}
}

func TestLongerDistanceBecomesTheBaseline(t *testing.T) {
	runNode(t, func(t *testing.T, n *simulatedNode) {
		n.observeFor(time.Second, CommitStage, newConstantDelay(0), 2*time.Millisecond)
		n.observeFor(21*time.Second, CommitStage, newConstantDelay(0), 35*time.Millisecond)
		n.requireIdle(t)
	})
}

func TestEachStageRaisesTheSignalAndReleasesIt(t *testing.T) {
	for stage := range stageCount {
		runNode(t, func(t *testing.T, n *simulatedNode) {
			n.observeFor(time.Second, stage, newConstantDelay(0), 20*time.Millisecond)
			n.observeFor(500*time.Millisecond, stage, newConstantDelay(50*time.Millisecond), 20*time.Millisecond)
			require.Equal(t, 32*minBulkShare, n.scheduler.GetCoreLimit(Bulk))
			require.Greater(t, n.controller.GetInterval(time.Now(), testCadence, ManyMessages), 2*testCadence.Busy)
			n.observeFor(time.Second, stage, newConstantDelay(0), 20*time.Millisecond)
			n.requireIdle(t)
			n.observeFor(time.Second, stage, newConstantDelay(50*time.Millisecond), 20*time.Millisecond)
			time.Sleep(signalLifetime + time.Millisecond)
			n.requireIdle(t)
		})
	}
}

func TestIntervalGrowsInProportionToALongDelay(t *testing.T) {
	const ms = time.Millisecond
	now := time.Unix(1000, 0)
	for delay, expected := range map[time.Duration]time.Duration{10 * ms: 10 * ms, 20 * ms: 10 * ms, 50 * ms: 25 * ms, 80 * ms: 40 * ms, 200 * ms: 40 * ms} {
		var controller Controller
		controller.delay.Store(int64(delay))
		controller.updatedAtUnixMs.Store(now.UnixMilli())
		require.Equal(t, expected, controller.GetInterval(now, Cadence{Busy: 10 * ms, Overloaded: 40 * ms}, ManyMessages), "delay %s", delay)
	}
}

func TestOneCommitAfterAFailoverBarelyPaces(t *testing.T) {
	var controller Controller
	now := time.Unix(1000, 0)
	controller.Observe(now, CommitStage, 3*time.Second)
	require.Less(t, controller.GetQueueingDelay(now), fullDelay/2)
}

// The node is a queue whose delay grows without bound as writes and bulk work fill its 32 cores.
func TestBulkWorkTakesTheSpareCoresAtAShortDelay(t *testing.T) {
	for _, writeCores := range []float64{4, 16, 26} {
		runNode(t, func(t *testing.T, n *simulatedNode) {
			getDelay := func() time.Duration {
				utilization := min((writeCores+n.scheduler.GetCoreLimit(Bulk))/32, 0.98)
				return time.Duration(float64(time.Millisecond/2) * utilization / (1 - utilization))
			}
			var meanDelay time.Duration
			var meanCores float64
			for range 100 {
				n.observeFor(samplePeriod, LogStage, getDelay, 10*time.Millisecond)
				meanDelay, meanCores = meanDelay+getDelay()/100, meanCores+n.scheduler.GetCoreLimit(Bulk)/100
			}
			require.Less(t, meanDelay, 15*time.Millisecond, "%v cores of writes", writeCores)
			require.Greater(t, meanCores, (32-writeCores)/2, "%v cores of writes", writeCores)
		})
	}
}

func TestFlowsShareTheBulkCoresByTimeAndLiveWorkPassesThem(t *testing.T) {
	runNode(t, func(t *testing.T, n *simulatedNode) {
		n.observeFor(time.Second, LogStage, newConstantDelay(time.Second), 0)
		n.scheduler = NewScheduler(t.Context(), &n.controller, 4, nil)
		var usedTimes [2]atomic.Int64
		var isStopped atomic.Bool
		for index, cost := range []time.Duration{time.Millisecond, 10 * time.Millisecond} {
			var flow Flow
			go func() {
				for !isStopped.Load() && n.scheduler.AwaitTurn(t.Context(), &flow, cost) == nil {
					usedTimes[index].Add(int64(cost))
				}
			}()
		}
		n.observeFor(4*time.Second, LogStage, newConstantDelay(time.Second), 0)
		for index := range usedTimes {
			require.InEpsilon(t, minBulkCores*4*float64(time.Second)/2, usedTimes[index].Load(), 0.1)
		}

		startedAt, done := time.Now(), make(chan struct{})
		n.scheduler.Submit(Interactive, new(Flow), func() time.Duration { close(done); return 0 })
		<-done
		require.Zero(t, time.Since(startedAt))
		n.scheduler.Yield(t.Context(), 10*time.Millisecond)
		require.Equal(t, maxYieldFactor*10*time.Millisecond, time.Since(startedAt))

		isStopped.Store(true)
		time.Sleep(2 * signalLifetime)
		startedAt = time.Now()
		n.scheduler.Yield(t.Context(), 10*time.Millisecond)
		require.Zero(t, time.Since(startedAt))
	})
}

func TestReservationRaisesTheFloorOfBulkWorkUntilItExpires(t *testing.T) {
	runNode(t, func(t *testing.T, n *simulatedNode) {
		n.observeFor(time.Second, LogStage, newConstantDelay(time.Second), 0)
		for reservedCores, expected := range map[float64]float64{0: 4, 2.5: 6.5, 100: 16} {
			n.scheduler.ReserveBulkCores(reservedCores)
			require.Equal(t, expected, n.scheduler.GetCoreLimit(Bulk))
		}
		n.scheduler.ReserveBulkCores(3)
		n.observeFor(signalLifetime, LogStage, newConstantDelay(time.Second), 0)
		require.Equal(t, 4.0, n.scheduler.GetCoreLimit(Bulk))
	})
}
