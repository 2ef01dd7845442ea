package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

var siteIndexes = map[string][]int{"a": {0, 1, 2}, "b": {3, 4, 5}}

// localRun is a cluster of two sites on this machine, whose proxies add the distance.
type localRun struct {
	ctx     context.Context
	cluster *localcluster.Cluster
	probe   *probe
}

// runLocalCluster builds a standby site, cuts the link, switches over, and then loses the primary site.
func runLocalCluster(ctx context.Context) (err error) {
	cluster, err := localcluster.Start(ctx, localcluster.Config{
		Binary: *binaryFlag, Temporary: true, Proxies: true, JoinInOrder: true, Sites: []string{"a", "b"}, NodeCount: len(siteIndexes["a"]), ShardCount: *shardsFlag,
		ExtraArguments: flag.Args(),
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	cluster.Network.SetDistance(siteIndexes["a"], siteIndexes["b"], *roundTripFlag)
	r := &localRun{ctx: ctx, cluster: cluster}
	if r.probe, err = startProbe(ctx, client.Config{Endpoints: cluster.Endpoints()}); err != nil {
		return err
	}
	hold := func() error { return wait.SleepOrError(ctx, *phaseFlag) }
	for _, phase := range []struct {
		name string
		run  func() error
	}{
		{"no standby", hold},
		{"build the standby", func() error {
			return errors.Join(r.runCommand("a", "cluster", "set", "--standby-site", "b"), r.waitUntilHealthy("a"))
		}},
		{"standby", hold},
		{"cut link", func() error { cluster.Network.Partition(siteIndexes["a"], siteIndexes["b"]); return hold() }},
		{"catch up", func() error { cluster.Network.Heal(); return r.waitUntilHealthy("a") }},
		{"switchover", func() error { return r.runCommand("a", "cluster", "switchover", "--to", "b") }},
		{"standby", hold},
		{"recover", r.losePrimarySite},
		{"rebuild", func() error { return r.waitUntilHealthy("a") }},
		{"no standby", hold},
	} {
		if err := r.runPhase(phase.name, phase.run); err != nil {
			return fmt.Errorf("%s: %w", phase.name, err)
		}
	}
	return r.probe.finish()
}

func (r *localRun) runPhase(name string, run func() error) error {
	startedAt, proposals, slowProposals := time.Now(), r.readMetric("proposals_total"), r.readMetric("slow_path_proposals_total")
	r.probe.takeLatencies()
	if err := run(); err != nil {
		return err
	}
	var count, slowCount float64
	for index, value := range r.readMetric("proposals_total") {
		count += value - proposals[index]
	}
	for index, value := range r.readMetric("slow_path_proposals_total") {
		slowCount += value - slowProposals[index]
	}
	lag := 0.0
	for _, value := range r.readMetric("standby_lag_seconds") {
		lag = max(lag, value)
	}
	log.Printf("%s: %.1f s; %s; slow path %.2f%%; lag %.2f s", name, time.Since(startedAt).Seconds(), r.probe.takeLatencies(), 100*slowCount/max(count, 1), lag)
	return nil
}

// losePrimarySite silences site b before it kills its nodes, as a power loss would.
func (r *localRun) losePrimarySite() error {
	for _, index := range siteIndexes["b"] {
		r.cluster.Network.Isolate(index)
	}
	for _, index := range siteIndexes["b"] {
		r.cluster.Kill(index)
	}
	return r.runCommand("a", "cluster", "recover", "--lost-site", "b", "--force")
}

func (r *localRun) runCommand(site string, arguments ...string) error {
	arguments = slices.Concat(arguments, []string{"--endpoints", r.cluster.Nodes()[siteIndexes[site][0]].ListenAddress})
	if output, err := exec.CommandContext(r.ctx, *binaryFlag, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return nil
}

func (r *localRun) waitUntilHealthy(site string) error {
	for deadline := time.Now().Add(outageTimeout); ; {
		if err := r.runCommand(site, "status", "--check"); err == nil || time.Now().After(deadline) || !wait.Sleep(r.ctx, 500*time.Millisecond) {
			return err
		}
	}
}

// readMetric returns the values of the nodes that answer, by index.
func (r *localRun) readMetric(name string) map[int]float64 {
	values, pattern := map[int]float64{}, regexp.MustCompile(`(?m)^rootdiff_`+name+` (\S+)$`)
	for index, node := range r.cluster.Nodes() {
		text, _ := node.Fetch(r.ctx, "/metrics")
		if match := pattern.FindSubmatch(text); match != nil {
			values[index], _ = strconv.ParseFloat(string(match[1]), 64)
		}
	}
	return values
}
