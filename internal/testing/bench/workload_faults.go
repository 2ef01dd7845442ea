package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

const (
	largeClusterZoneCount = 10
	zoneLatestRootDetail  = "zone_latest_root_seconds"
	// largeClusterRepairGrace replaces a default of minutes, during which the run would only wait.
	largeClusterRepairGrace = 15 * time.Second
	// minFaultDelay lets the previous phase's writes complete. If the fault delayed one of them, the write
	// gap would count toward that phase.
	minFaultDelay = 500 * time.Millisecond
)

var faultNames = []string{"kill", "pause", "isolate"}

var stormWorkload = workload{
	name: "storm", description: "3,000 consumers drop out, every node restarts, and all reconnect at once",
	rate: 100_000, recordCount: peakRecordCount, consumerCount: peakConsumerCount, duration: time.Minute, trafficShape: peakTraffic, httpShare: 0.1, needsCluster: true,
	getCluster: getPeakCluster,
	execute: func(r *run, ctx context.Context) error {
		return r.runPeakTraffic(ctx, func() error { return r.runStormPhases(ctx) })
	},
	listTargets: func(result *Result) []Target {
		return []Target{
			result.newDetailCeiling("first_doorbells_seconds", 2),
			result.newDetailCeiling(catchUpDetail, 15),
			newLatencyCeiling("write p99", result.WriteP99Ms, 100),
			newMemoryTarget(result),
		}
	},
}

var failoverWorkload = workload{
	name: "failover", description: "peak's traffic while a node is killed, then paused, then isolated",
	rate: peakRate, recordCount: peakRecordCount, consumerCount: peakConsumerCount, duration: defaultDuration, trafficShape: peakTraffic, needsCluster: true,
	getCluster: func(options *Options) ClusterSpec {
		spec := getPeakCluster(options)
		spec.NeedsIsolation = slices.Contains(options.Faults, "isolate")
		return spec
	},
	execute: func(r *run, ctx context.Context) error {
		return r.runPeakTraffic(ctx, func() error { return r.runFailoverPhases(ctx) })
	},
	listTargets: func(result *Result) (targets []Target) {
		for index, limitMs := range []float64{500, 1200, 1200} {
			name := faultNames[index]
			targets = append(targets, newLatencyCeiling("longest write gap after "+name, result.findPhase(name).LongestWriteGapMs, limitMs),
				result.newDetailCeiling(name+"_latest_root_seconds", 2))
		}
		return targets
	},
}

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

func (r *run) listNodes() (nodes []int) {
	for node := range r.info.NodeCount {
		nodes = append(nodes, node)
	}
	return nodes
}

func (r *run) killNodes(nodes []int) {
	for _, node := range nodes {
		r.store.GetCluster().Kill(node)
	}
}

func (r *run) restartNodes(nodes []int) error {
	for _, node := range nodes {
		if err := r.store.GetCluster().Restart(node); err != nil {
			return err
		}
	}
	return nil
}

// restartAllNodes starts the nodes, which are down, and records the time until every shard has a leader.
func (r *run) restartAllNodes(ctx context.Context) error {
	start := time.Now()
	if err := r.restartNodes(r.listNodes()); err != nil {
		return err
	}
	if err := r.waitForCluster(ctx, Cluster.WaitUntilReady); err != nil {
		return err
	}
	r.recordSeconds("restart_seconds", start)
	return nil
}

// ignoreDisconnects keeps the streams that a fault ends during action from counting against the run.
func (r *run) ignoreDisconnects(action func() error) error {
	before := r.disconnectCount.Load()
	defer r.disconnectCount.Store(before)
	return action()
}

func (r *run) runStormPhases(ctx context.Context) error {
	consumers := r.listHealthyConsumers()
	for _, c := range consumers {
		c.stopMeasuring()
	}
	rand.New(rand.NewPCG(r.options.Seed, 0)).Shuffle(len(consumers), func(i, j int) { consumers[i], consumers[j] = consumers[j], consumers[i] })
	if err := r.runPhase(ctx, phaseSpec{Name: "dropping out"}, func() error {
		start := time.Now()
		for index, c := range consumers {
			if err := wait.SleepOrError(ctx, r.options.Duration*time.Duration(index+1)/time.Duration(len(consumers))-time.Since(start)); err != nil {
				return err
			}
			c.disconnect()
		}
		return nil
	}); err != nil {
		return err
	}
	if err := r.stopLoad(); err != nil {
		return err
	}
	r.setStage("restarting every node")
	r.killNodes(r.listNodes())
	if err := r.restartAllNodes(ctx); err != nil {
		return err
	}
	start := time.Now()
	return r.recordCounters(ctx, "", func() error {
		return r.runPhase(ctx, phaseSpec{Name: "reconnecting", IsMain: true}, func() error {
			generations := r.recorder.getLastGenerations()
			if err := connectConsumers(ctx, consumers); err != nil {
				return err
			}
			if err := r.waitForConsumers(ctx, consumers, generations, findLaggingDoorbell); err != nil {
				return err
			}
			r.recordSeconds("first_doorbells_seconds", start)
			if err := r.waitForConsumers(ctx, consumers, generations, findLaggingCopy); err != nil {
				return err
			}
			r.recordSeconds(catchUpDetail, start)
			return wait.SleepOrError(ctx, minCatchUpPhase-time.Since(start))
		})
	})
}

// runFaultPhase runs fault, which injects a fault and heals it, under load. It records how long after
// healing every healthy consumer had doorbells for the writes acknowledged until then, and when all
// replicas were current again.
func (r *run) runFaultPhase(ctx context.Context, name string, fault func() error) error {
	return r.ignoreDisconnects(func() error {
		return r.runPhase(ctx, phaseSpec{Name: name, HasFault: true}, func() error {
			if err := wait.SleepOrError(ctx, minFaultDelay+min(time.Second, r.options.Duration/12)); err != nil {
				return err
			}
			if err := fault(); err != nil {
				return err
			}
			healed, consumers := time.Now(), r.listHealthyConsumers()
			if err := r.waitForConsumers(ctx, consumers, r.recorder.getLastGenerations(), findLaggingDoorbell); err != nil {
				return err
			}
			r.recordSeconds(formatDetailName(name, "latest_root_seconds"), healed)
			if r.store.GetCluster() == nil {
				return r.synchronizeConsumers(ctx, consumers)
			}
			if err := r.waitForCluster(ctx, Cluster.WaitUntilReady); err != nil {
				return err
			}
			if err := r.waitForCluster(ctx, Cluster.WaitUntilReplicated); err != nil {
				return err
			}
			r.recordSeconds(formatDetailName(name, "recovery_seconds"), healed)
			return r.synchronizeConsumers(ctx, consumers)
		})
	})
}

func (r *run) runFailoverPhases(ctx context.Context) error {
	cluster, period := r.store.GetCluster(), r.options.Duration/6
	if err := r.runTimedPhase(ctx, phaseSpec{Name: "steady", IsSteady: true, IsMain: true}, period); err != nil {
		return err
	}
	for index, name := range faultNames {
		if !slices.Contains(r.options.Faults, name) {
			continue
		}
		node := index % r.info.NodeCount
		inject, heal := func() error { cluster.Kill(node); return nil }, func() error { return cluster.Restart(node) }
		switch name {
		case "pause":
			inject, heal = func() error { return cluster.Pause(node) }, func() error { return cluster.Resume(node) }
		case "isolate":
			inject, heal = func() error { return cluster.Isolate(node) }, cluster.Heal
		}
		if err := r.runFaultPhase(ctx, name, func() error {
			if err := inject(); err != nil {
				return fmt.Errorf("%s node %d: %w", name, node, err)
			}
			if err := wait.SleepOrError(ctx, period); err != nil {
				return err
			}
			return heal()
		}); err != nil {
			return err
		}
	}
	return nil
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
