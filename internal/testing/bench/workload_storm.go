package bench

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// stayingInterval keeps every tenth consumer online throughout a storm.
const stayingInterval = 10

var stormWorkload = workload{
	name: "storm", description: "consumers drop out, every node restarts under load, and all reconnect at once",
	rate: 100_000, recordCount: peakRecordCount, consumerCount: peakConsumerCount, duration: time.Minute,
	trafficShape: peakTraffic, httpShare: 0.1, needsCluster: true,
	getCluster: getPeakCluster,
	execute: func(r *run, ctx context.Context) error {
		return r.runPeakTraffic(ctx, func() error { return r.runStormPhases(ctx) })
	},
	listTargets: func(result *Result) []Target {
		return []Target{
			result.newDetailCeiling("first_doorbells_seconds", result.Details["restart_seconds"]+1),
			result.newDetailCeiling(catchUpDetail, 15),
			newLatencyCeiling("write p99, against that before", result.WriteP99Ms, 2*result.findPhase(steadyPhaseName).Write.P99Ms),
			newLatencyCeiling("apply p99 of the consumers that stayed", result.ApplyP99Ms, syncBoundMs),
			newMemoryTarget(result),
		}
	},
}

func (r *run) runStormPhases(ctx context.Context) error {
	if err := r.runTimedPhase(ctx, phaseSpec{Name: steadyPhaseName, IsSteady: true}, r.options.Duration/6); err != nil {
		return err
	}
	var leaving []*consumer
	for index, c := range r.listHealthyConsumers() {
		if index%stayingInterval != 0 {
			leaving = append(leaving, c)
		}
	}
	if err := r.runPhase(ctx, phaseSpec{Name: "dropping out"}, func() error { return r.disconnectGradually(ctx, leaving) }); err != nil {
		return err
	}
	return r.ignoreDisconnects(func() error { return r.restartAndReconnect(ctx, leaving) })
}

func (r *run) disconnectGradually(ctx context.Context, consumers []*consumer) error {
	rand.New(rand.NewPCG(r.options.Seed, 0)).Shuffle(len(consumers), func(i, j int) { consumers[i], consumers[j] = consumers[j], consumers[i] })
	start := time.Now()
	for index, c := range consumers {
		if err := wait.SleepOrError(ctx, r.options.Duration*time.Duration(index+1)/time.Duration(len(consumers))-time.Since(start)); err != nil {
			return err
		}
		c.stopMeasuring()
		c.disconnect()
	}
	return nil
}

// restartAndReconnect times everything from the start of the nodes' processes, when consumers reconnect too.
// The main phase has the writes that are scheduled once every shard has a leader.
func (r *run) restartAndReconnect(ctx context.Context, consumers []*consumer) error {
	var start time.Time
	var generations []uint64
	// Doorbells do not wait for the readiness probes, so they are timed beside them.
	var doorbells errgroup.Group
	var doorbellTime time.Duration
	if err := r.runPhase(ctx, phaseSpec{Name: "restart", HasFault: true}, func() error {
		if err := wait.SleepOrError(ctx, minFaultDelay); err != nil {
			return err
		}
		r.killNodes(r.listNodes())
		generations = r.recorder.getLastGenerations()
		start = time.Now()
		if err := r.restartNodes(r.listNodes()); err != nil {
			return err
		}
		if err := connectConsumers(ctx, consumers); err != nil {
			return err
		}
		doorbells.Go(func() error {
			defer func() { doorbellTime = time.Since(start) }()
			return r.waitForConsumers(ctx, consumers, generations, findLaggingDoorbell)
		})
		defer r.recordSeconds("restart_seconds", start)
		return r.waitForCluster(ctx, Cluster.WaitUntilReady)
	}); err != nil {
		return err
	}
	return r.runPhase(ctx, phaseSpec{Name: "reconnecting", HasFault: true, IsMain: true}, func() error {
		readyTime := time.Now()
		if err := doorbells.Wait(); err != nil {
			return err
		}
		r.measurement.Details["first_doorbells_seconds"] = doorbellTime.Seconds()
		if err := r.waitForConsumers(ctx, consumers, generations, findLaggingCopy); err != nil {
			return err
		}
		r.recordSeconds(catchUpDetail, start)
		return wait.SleepOrError(ctx, minCatchUpPhase-time.Since(readyTime))
	})
}
