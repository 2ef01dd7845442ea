package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

const (
	// minFaultDelay lets the previous phase's writes complete. If the fault delayed one of them, the write
	// gap would count toward that phase.
	minFaultDelay = 500 * time.Millisecond

	// A stuttering node is never paused for as long as an election timeout.
	stutterPause, stutterRun = 400 * time.Millisecond, 100 * time.Millisecond
	slowSyncDelay            = 100 * time.Millisecond
	packetLossPercent        = 5
	// onsetSuffix ends the name of the phase in which the store may still be adapting to a degradation.
	onsetSuffix = " onset"
)

// The outages stop a node, and the degradations slow it down. Fault i applies to node i, modulo the number of nodes.
var (
	outageNames      = []string{"kill", "pause", "isolate"}
	degradationNames = []string{"stutter", "slow-disk", "packet-loss"}
	faultNames       = slices.Concat(outageNames, degradationNames)
)

// HasNetworkFault reports whether failover needs to drop a node's packets.
func (o *Options) HasNetworkFault() bool {
	return slices.Contains(o.Faults, "isolate") || slices.Contains(o.Faults, "packet-loss")
}

var failoverWorkload = workload{
	name: "failover", description: "peak's traffic while a node is killed, paused or isolated, and while one is slow",
	rate: peakRate, recordCount: peakRecordCount, consumerCount: peakConsumerCount, duration: defaultDuration, trafficShape: peakTraffic,
	hasGroups: true, needsCluster: true,
	getCluster: func(options *Options) ClusterSpec {
		spec := getPeakCluster(options)
		spec.NeedsIsolation = options.HasNetworkFault()
		if slices.Contains(options.Faults, "slow-disk") {
			spec.SlowDiskNodes = []int{slices.Index(faultNames, "slow-disk") % cmp.Or(options.NodeCount, spec.NodeCount)}
		}
		return spec
	},
	execute: func(r *run, ctx context.Context) error {
		return r.runPeakTraffic(ctx, func() error { return r.runFailoverPhases(ctx) })
	},
	listTargets: func(result *Result) (targets []Target) {
		for index, limitMs := range []float64{300, 900, 900} {
			name := outageNames[index]
			targets = append(targets, newLatencyCeiling("longest write gap after "+name, result.findPhase(name).LongestWriteGapMs, limitMs),
				result.newDetailCeiling(name+"_latest_root_seconds", 2))
		}
		for _, name := range degradationNames {
			targets = append(targets, newLatencyCeiling("longest write gap in "+name, result.findPhase(name+onsetSuffix).LongestWriteGapMs, 900),
				newLatencyCeiling("write p99 after 10 s of "+name, result.findPhase(name).Write.P99Ms, 2*result.WriteP99Ms))
		}
		return targets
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

// ignoreDisconnects keeps the streams that a fault ends during action from counting against the run.
func (r *run) ignoreDisconnects(action func() error) error {
	before := r.disconnectCount.Load()
	defer r.disconnectCount.Store(before)
	return action()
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
	if err := r.runTimedPhase(ctx, phaseSpec{Name: steadyPhaseName, IsSteady: true, IsMain: true}, r.options.Duration/3); err != nil {
		return err
	}
	for index, name := range faultNames {
		if !slices.Contains(r.options.Faults, name) {
			continue
		}
		node := index % r.info.NodeCount
		inject, heal := r.prepareFault(ctx, name, node)
		var err error
		if inject == nil {
			printProgress(&r.options, "the fault %s is not possible on this cluster", name)
		} else if slices.Contains(outageNames, name) {
			err = r.runFaultPhase(ctx, name, func() error {
				return errors.Join(inject(), wait.SleepOrError(ctx, r.options.Duration/6), heal())
			})
		} else {
			err = r.runDegradationPhases(ctx, name, inject, heal)
		}
		if err != nil {
			return fmt.Errorf("%s node %d: %w", name, node, err)
		}
	}
	return nil
}

// prepareFault returns nil functions if the cluster cannot have the fault.
func (r *run) prepareFault(ctx context.Context, name string, node int) (inject, heal func() error) {
	cluster := r.store.GetCluster()
	degrader, canDegrade := cluster.(Degrader)
	switch {
	case name == "kill":
		return func() error { cluster.Kill(node); return nil }, func() error { return cluster.Restart(node) }
	case name == "pause":
		return func() error { return cluster.Pause(node) }, func() error { return cluster.Resume(node) }
	case name == "isolate":
		return func() error { return cluster.Isolate(node) }, cluster.Heal
	case name == "stutter":
		ctx, cancel := context.WithCancel(ctx)
		var stutter errgroup.Group
		return func() error { stutter.Go(func() error { return stutterNode(ctx, cluster, node) }); return nil },
			func() error { cancel(); return stutter.Wait() }
	case name == "slow-disk" && canDegrade:
		return func() error { degrader.SetSyncDelay(slowSyncDelay); return nil }, func() error { degrader.SetSyncDelay(0); return nil }
	case name == "packet-loss" && canDegrade && degrader.CanLosePackets():
		return func() error { return degrader.LosePackets(node, packetLossPercent) }, cluster.Heal
	}
	return nil, nil
}

// stutterNode keeps node paused for 80% of the time, until ctx ends.
func stutterNode(ctx context.Context, cluster Cluster, node int) error {
	for {
		if err := cluster.Pause(node); err != nil {
			return err
		}
		wait.Sleep(ctx, stutterPause)
		if err := cluster.Resume(node); err != nil || !wait.Sleep(ctx, stutterRun) {
			return err
		}
	}
}

// runDegradationPhases gives the store a third of the run's duration to adapt, and then measures it for a sixth.
func (r *run) runDegradationPhases(ctx context.Context, name string, inject, heal func() error) error {
	return r.ignoreDisconnects(func() error {
		if err := r.runPhase(ctx, phaseSpec{Name: name + onsetSuffix, HasFault: true}, func() error {
			return errors.Join(wait.SleepOrError(ctx, minFaultDelay), inject(), wait.SleepOrError(ctx, r.options.Duration/3))
		}); err != nil {
			return errors.Join(err, heal())
		}
		if err := errors.Join(r.runTimedPhase(ctx, phaseSpec{Name: name, HasFault: true}, r.options.Duration/6), heal()); err != nil {
			return err
		}
		return r.runFaultPhase(ctx, name+"-healed", func() error { return nil })
	})
}
