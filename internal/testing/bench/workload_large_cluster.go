package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

const (
	largeClusterZoneCount = 10
	zoneLatestRootDetail  = "zone_latest_root_seconds"
	// largeClusterRepairGrace replaces a default of minutes, during which the run would only wait.
	largeClusterRepairGrace = 15 * time.Second
)

var largeClusterWorkload = workload{
	name: "large-cluster", description: "1,000 nodes in 10 zones, one of which is killed",
	rate: 2000, recordCount: 500_000, consumerCount: peakConsumerCount, duration: defaultDuration, trafficShape: partitionedTraffic,
	getCluster: func(options *Options) ClusterSpec {
		return ClusterSpec{
			NodeCount: max(scaleCount(1000, options.Scale), largeClusterZoneCount), ShardCount: 512, ZoneCount: largeClusterZoneCount,
			RepairGrace: largeClusterRepairGrace,
		}
	},
	execute: (*run).runLargeCluster,
	listTargets: func(result *Result) []Target {
		return []Target{
			newLatencyCeiling("apply p99", result.ApplyP99Ms, syncBoundMs),
			newLatencyCeiling("doorbell p99.9", result.DoorbellP999Ms, syncBoundMs),
			result.newDetailCeiling("ready_seconds", 60),
			result.newDetailCeiling("idle_node_rss_mb", 50),
			result.newDetailCeiling(zoneLatestRootDetail, 2),
		}
	},
}

// runLargeCluster leaves the fault on an existing cluster to its operator.
func (r *run) runLargeCluster(ctx context.Context) error {
	var fault func() error
	switch hasCluster := r.store.GetCluster() != nil; {
	case hasCluster && !r.options.HealTime.IsZero():
		return newOptionError("--heal-time needs --endpoints")
	case hasCluster:
		if err := r.measureIdleUsage(ctx); err != nil {
			return err
		}
		fault = func() error { return r.replaceZone(ctx) }
	case !r.options.HealTime.IsZero():
		fault = func() error {
			remaining := time.Until(r.options.HealTime)
			if remaining < 0 {
				return fmt.Errorf("the fault phase began %s after --heal-time", -remaining.Round(time.Millisecond))
			}
			return wait.SleepOrError(ctx, remaining)
		}
	}
	return r.runPeakTraffic(ctx, func() error {
		if err := r.runSteadyPhase(ctx); err != nil || fault == nil {
			return err
		}
		if err := r.runFaultPhase(ctx, "zone", fault); err != nil {
			return err
		}
		return r.runTimedPhase(ctx, phaseSpec{Name: "after the fault", IsSteady: true}, r.options.Duration/3)
	})
}

// replaceZone kills a zone, and restarts it once its replicas have been rebuilt elsewhere.
func (r *run) replaceZone(ctx context.Context) error {
	zone := slices.DeleteFunc(r.listNodes(), func(node int) bool { return node%largeClusterZoneCount != 0 })
	start := time.Now()
	r.killNodes(zone)
	if err := r.waitForCluster(ctx, Cluster.WaitUntilReplicated); err != nil {
		return err
	}
	r.recordSeconds("zone_repair_seconds", start)
	return r.restartNodes(zone)
}
