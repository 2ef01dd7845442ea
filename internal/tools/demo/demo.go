// Package demo shows the product on a temporary cluster: parcel traffic, consumers, an outage of one
// consumer, the loss of a node, and a check of every copy.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

const (
	nodeCount       = 3
	shardCount      = 16
	writesPerSecond = 3000
	phaseDuration   = 1500 * time.Millisecond
	scenarioTimeout = time.Minute
)

// Summary is the result of a scenario in which every check held.
type Summary struct {
	NodeCount         int     `json:"node_count"`
	ShardCount        int     `json:"shard_count"`
	WriteCount        int64   `json:"write_count"`
	RecordCount       int     `json:"record_count"`
	KilledNode        uint32  `json:"killed_node"`
	MissedWriteCount  int64   `json:"missed_write_count"`
	CatchUpSeconds    float64 `json:"catch_up_seconds"`
	VerifiedCopyCount int     `json:"verified_copy_count"`
	Passed            bool    `json:"passed"`
}

// Demo is a running temporary cluster with a writer.
type Demo struct {
	Cluster  *localcluster.Cluster
	traffic  traffic
	display  *display
	progress io.Writer
}

// Start starts the cluster and the dock display's web server. The caller must call Close.
func Start(ctx context.Context, progress io.Writer) (*Demo, error) {
	page, err := startDisplay()
	if err != nil {
		return nil, err
	}
	serveArguments := []string{"--allow-origin", page.origin}
	cluster, err := localcluster.Start(ctx, localcluster.Config{Temporary: true, NodeCount: nodeCount, ShardCount: shardCount, ExtraArguments: serveArguments})
	if err != nil {
		return nil, errors.Join(err, page.server.Close())
	}
	writer, err := client.New(client.Config{Endpoints: cluster.Endpoints()})
	if err != nil {
		return nil, errors.Join(err, page.server.Close(), cluster.Stop())
	}
	fmt.Fprintf(progress, "Started %d nodes with %d shards on %v. Their data is temporary.\n", nodeCount, shardCount, cluster.Endpoints())
	return &Demo{Cluster: cluster, display: page, progress: progress, traffic: traffic{client: writer, random: rand.New(rand.NewPCG(1, 2)), expected: map[string][]byte{}}}, nil
}

// Close stops the cluster and deletes its data.
func (d *Demo) Close() error {
	return errors.Join(d.display.server.Close(), d.traffic.client.Close(), d.Cluster.Stop())
}

func (d *Demo) runPhase(ctx context.Context, format string, arguments ...any) error {
	fmt.Fprintf(d.progress, format+"\n", arguments...)
	return d.traffic.writeFor(ctx, phaseDuration, writesPerSecond)
}

// RunScenario runs the faults and checks. It leaves one node dead.
func (d *Demo) RunScenario(ctx context.Context) (summary Summary, err error) {
	ctx, cancel := context.WithTimeout(ctx, scenarioTimeout)
	defer cancel()
	consumers := []*consumer{{name: "billing"}, {name: "search"}, {name: "customs"}}
	for _, current := range consumers {
		if err := current.connect(ctx, d.Cluster.Endpoints()); err != nil {
			return summary, err
		}
	}
	if err := d.runPhase(ctx, "Writing %d parcel updates a second; billing, search and customs follow every shard.", writesPerSecond); err != nil {
		return summary, err
	}
	offline, writeCountBeforeOutage := consumers[2], d.traffic.acknowledgedCount.Load()
	if err := errors.Join(offline.disconnect(), d.runPhase(ctx, "Took %s offline.", offline.name)); err != nil {
		return summary, err
	}
	target := d.Cluster.Nodes()[0]
	kill := time.AfterFunc(phaseDuration/5, func() { d.Cluster.Kill(0) })
	defer kill.Stop()
	if err := d.runPhase(ctx, "Killing node %d under load.", target.ID); err != nil {
		return summary, err
	}
	roots, err := d.traffic.client.ListShards(ctx)
	if err != nil {
		return summary, err
	}

	reconnectedAt := time.Now()
	if err := offline.connect(ctx, d.Cluster.Endpoints()); err != nil {
		return summary, err
	}
	if err := offline.waitForRoots(ctx, roots); err != nil {
		return summary, err
	}
	writeCount := d.traffic.acknowledgedCount.Load()
	summary = Summary{
		NodeCount: nodeCount, ShardCount: shardCount, WriteCount: writeCount, RecordCount: len(d.traffic.expected), KilledNode: target.ID,
		MissedWriteCount: writeCount - writeCountBeforeOutage, CatchUpSeconds: time.Since(reconnectedAt).Seconds(),
	}
	fmt.Fprintf(d.progress, "%s caught up on %d missed writes in %.0f ms by diffing its old roots.\n", offline.name, summary.MissedWriteCount, summary.CatchUpSeconds*1000)
	for _, current := range consumers {
		if err := current.waitForRoots(ctx, roots); err != nil {
			return summary, err
		}
		if err := errors.Join(current.compareRecords(d.traffic.expected), current.disconnect()); err != nil {
			return summary, err
		}
		summary.VerifiedCopyCount++
	}
	summary.Passed = true
	return summary, nil
}

// restartAndPrintEndpoints restarts the dead node and prints how to reach the nodes and the dock display.
func (d *Demo) restartAndPrintEndpoints(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, scenarioTimeout)
	defer cancel()
	if err := d.Cluster.Restart(0); err != nil {
		return err
	}
	if err := d.Cluster.WaitUntilReady(ctx); err != nil {
		return err
	}
	pageURL, err := d.createDisplayURL(ctx)
	if err != nil {
		return err
	}
	fmt.Fprintln(d.progress, "\nAll nodes are running again. Kill one to see the dock display move to another.")
	for _, node := range d.Cluster.Nodes() {
		fmt.Fprintf(d.progress, "  node %d: process %d, http://%s\n", node.ID, node.PID, node.HTTPAddress)
	}
	fmt.Fprintf(d.progress, "Connect with: export ROOTDIFF_ENDPOINTS=%s\nDock display: %s\nPress Ctrl-C to stop.\n", strings.Join(d.Cluster.Endpoints(), ","), pageURL)
	return nil
}

// RunTraffic restarts the dead node, prints the dock display's URL, and writes at a low rate until ctx
// ends. Failed writes are reported and do not stop it, so that a user can kill nodes.
func (d *Demo) RunTraffic(ctx context.Context) error {
	if err := d.restartAndPrintEndpoints(ctx); err != nil && ctx.Err() == nil {
		return err
	}
	for {
		if err := d.traffic.writeFor(ctx, time.Second, 100); ctx.Err() != nil {
			return nil
		} else if err != nil {
			fmt.Fprintln(d.progress, err)
			d.traffic.firstFailure.Store(nil)
		}
	}
}
